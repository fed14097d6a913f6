import math
import random

import pytest

from fedpace.ledger.records import Decision, DecisionReason
from fedpace.released.gate.hypotheses import is_better
from fedpace.released.gate.state import Gate
from fedpace.released.gate.statistics import estimate_losses
from fedpace.serving.estimates import MAX_LOSS, limit_loss
from fedpace.serving.state import Estimate


def create_pairs(ratio, count=60, seed=0):
    generator = random.Random(seed)
    served = [generator.uniform(0.5, 1.5) for _ in range(count)]
    return [(loss, loss * ratio * generator.gauss(1, 0.01)) for loss in served]


def test_estimate_is_the_paired_mean_and_its_standard_error():
    # The differences are -1, -2 and -3: their mean is -2, and their deviation 1.
    estimate = estimate_losses([(4.0, 3.0), (5.0, 3.0), (9.0, 6.0)])
    assert (estimate.served_loss, estimate.candidate_loss) == (6, 4)
    assert estimate.standard_error == pytest.approx(1 / math.sqrt(3))
    assert (estimate.report_count, estimate.median_difference, estimate.worse_count) == (3, -2, 0)


@pytest.mark.parametrize(
    "absurd_pair",
    [
        (1e30, 1e30),
        (1e30, 0.9),
        (0.9, 1e30),
        (math.nan, math.nan),
        (1.0, math.nan),
        (-math.inf, 1.0),
        (-1.0, -3.0),
        (1.0, -99.9),
        (1.0, -1e30),
        (0.0, 0.0),
        (7.0, 7.0),
        (3.0, 0.1),
    ],
)
def test_a_quarter_of_absurd_reports_does_not_change_the_estimate(absurd_pair):
    pairs = create_pairs(0.995)
    absurd_pairs = [tuple(map(limit_loss, absurd_pair))] * 20
    assert estimate_losses(absurd_pairs + pairs) == estimate_losses(pairs)


def test_negative_losses_count_if_most_devices_report_them():
    pairs = [(served - 5, candidate - 5) for served, candidate in create_pairs(0.9)]
    estimate = estimate_losses(pairs)
    assert estimate.report_count == len(pairs)
    assert estimate.difference == pytest.approx(-0.1, abs=0.01)


def test_candidate_that_is_not_finite_on_most_devices_is_worse():
    pairs = [(served, MAX_LOSS) for served, _ in create_pairs(1, 40)] + create_pairs(0.5, 20, 1)
    estimate = estimate_losses(pairs)
    assert estimate.difference > 5 * estimate.standard_error


def test_real_regression_on_a_tenth_of_the_devices_is_not_trimmed():
    estimate = estimate_losses(create_pairs(0.95, 90) + create_pairs(4, 10, seed=1))
    assert estimate.difference == pytest.approx(0.9 * -0.05 + 0.1 * 3, abs=0.05)


@pytest.mark.parametrize(
    ("format_version", "gain_credit", "error", "expected"),
    [
        (2, 0.0, 0.03, False),
        (2, 0.2, 0.03, True),
        (3, 0.2, 0.03, False),
        (3, 0.0, 0.02, False),
        (3, 0.2, 0.02, True),
    ],
)
def test_insignificant_gain_is_accepted_only_at_the_risk_of_earlier_gains(
    format_version, gain_credit, error, expected
):
    earlier = Decision(0, 0.0, 1, 0, DecisionReason.NOT_BETTER, None, 40, 1.0, 0.95, 0.03)
    gate = Gate(decisions=[earlier] * 5, gain_credit=gain_credit)
    estimate = Estimate(40, 1.0, 0.975, error, median_difference=0.0, worse_count=20)
    options = {"tolerance": 0.02, "is_complete": True, "format_version": format_version}
    assert is_better(estimate, gate, **options) == expected
