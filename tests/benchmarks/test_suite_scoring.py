import math

import pytest

from benchmarks.policy.suite.baselines import list_contenders
from benchmarks.policy.suite.catalog import CASE_SETS, list_cases
from benchmarks.policy.suite.curves import Curve
from benchmarks.policy.suite.scoring import score_curve
from fedpace.simulation.comparison.metrics import get_horizons
from fedpace.simulation.scenario import Scenario

HOURS = range(15)


def create_curve(compute_loss):
    losses = [compute_loss(hour) for hour in HOURS]
    return Curve([3600.0 * hour for hour in HOURS], losses, [2 * loss for loss in losses])


# It holds 16 from hour 4 and 8 from hour 12. 90% of its improvement is 9.2, and 98% is 8.24.
BASELINE = create_curve(lambda hour: max(20 - hour, 8))


def score_policy(compute_loss, baselines=(BASELINE,)):
    return score_curve(create_curve(compute_loss), baselines, [20] * 15, get_horizons(Scenario()))


def test_curve_that_falls_twice_as_fast_has_speedup_two():
    score = score_policy(lambda hour: max(20 - 2 * hour, 4))
    assert (score.early_speedup, score.final_speedup, score.missed_count) == (2, 2, 0)
    assert (score.speedup_to_90_percent, score.hours_to_90_percent) == (11 / 6, 6)
    assert (score.final_loss_ratio, score.worst_class_loss_ratio) == (0.5, 0.5)
    assert score.improvement_share == 16 / 12


def test_loss_that_is_not_held_for_two_hours_is_a_miss():
    score = score_policy(lambda hour: 1 if hour in (1, 2) else 25 if hour else 20)
    assert (score.early_speedup, score.final_speedup, score.missed_count) == (0.25, 0.25, 2)
    assert score.hours_to_98_percent == math.inf
    assert score.peak_loss_ratio == 1.25


def test_each_target_is_set_by_the_best_baseline_for_it():
    early_baseline = create_curve(lambda hour: max(20 - 4 * hour, 12))
    score = score_policy(lambda hour: max(20 - 2 * hour, 4), [BASELINE, early_baseline])
    assert (score.early_speedup, score.final_speedup) == (2 / 4, 12 / 6)


@pytest.mark.parametrize("set_name", CASE_SETS)
def test_every_case_has_a_tuned_baseline(set_name):
    assert all(map(list_contenders, list_cases(set_name, includes_skipped=True)))
