"""The reported trend agrees with generated loss curves, whichever source reports the loss."""

import msgspec
import numpy as np
import pytest

from fedpace.ledger import records
from fedpace.ledger.settings import EvaluationSettings, Settings
from fedpace.ledger.timeline.periods import limit_periods
from fedpace.ledger.timeline.state import LossSum, Period, SpeedTotals
from fedpace.monitoring.chart import build_chart
from fedpace.monitoring.progress import assess_progress
from tests.support.core import MEAN_POLICY, MemoryCoordinator
from tests.support.monitoring import TimelineDriver, assess_quality
from tests.support.validation import GateDriver, create_validators

SOURCES = ["training", "hook", "validation"]


def create_periods(source, curve, generator):
    """Each version has 20 updates. A device's loss scatters by 30%, and the hook's by 0.1%."""
    periods = []
    for version, level in enumerate(curve, 1):
        reports = level * generator.lognormal(0, 0.3, 20)
        score, mean = level * generator.normal(1, 0.001), reports.mean()
        speeds = {0: SpeedTotals(20, 0, 0, 1.0, LossSum(20, 20, reports.sum(), reports @ reports))}
        period = Period(
            *(5.0 * version, 5.0 * version, version, version, 0, speeds),
            hook_loss=LossSum(1, 1, score, score**2) if source == "hook" else None,
            validation_loss=LossSum(1, 20, 20 * mean, 20 * mean**2),
        )
        periods = limit_periods([*periods, period])
    return periods


def create_curve(generator, final_ratio):
    """Fall from 1 to a random level, and later move to `final_ratio` times that level."""
    level, rise_start = 10 ** generator.uniform(-3, -0.3), generator.uniform(0.5, 0.85)
    positions = [0, generator.uniform(0.05, 0.35), rise_start, generator.uniform(rise_start, 0.9)]
    levels = np.log([1, level, level, final_ratio * level])
    return np.exp(np.interp(np.linspace(0, 1, generator.integers(100, 600)), positions, levels))


@pytest.mark.parametrize("device_count", [20, 120_000])
@pytest.mark.parametrize("source", SOURCES)
def test_generated_curve_is_rising_only_if_it_rose(source, device_count):
    generator = np.random.default_rng(0)
    for ratio in [0.5, 1, 1, 1, 1.05, 2, 3.5, 7, 20, 2000] * 3:
        periods = create_periods(source, create_curve(generator, ratio), generator)
        expected = ["rising"] if ratio >= 2 else ["improving", "converged"]
        assert assess_progress(periods, source, device_count).trend in expected, ratio


@pytest.mark.parametrize(("final_loss", "has_new_devices"), [(0.35, False), (0.7, True)])
def test_training_loss_that_rises_after_a_fall_is_a_problem(final_loss, has_new_devices):
    driver = TimelineDriver()
    for version, loss in enumerate([1.0] * 25 + [0.1] * 20 + [final_loss] * 35):
        device_ids = [f"meter-{version * has_new_devices}-{index}" for index in range(10)]
        driver.publish_version([loss] * 10, device_ids=device_ids)
    quality, problems = assess_quality(driver.state)
    assert quality.trend == "rising"
    assert problems == {"training_stalled": f"the loss rose from 0.1 to {final_loss}"}


@pytest.mark.parametrize(("fast_count", "expected"), [(0, "rising"), (10, "unknown")])
def test_rise_is_not_hidden_by_jobs_that_became_slower(fast_count, expected):
    def create_totals(loss, count):
        return SpeedTotals(count, 0, 0, 1.0, LossSum(count, count, count * loss, count * loss**2))

    speeds = [{0: create_totals(0.1 + 0.9 * 0.85**index, 100)} for index in range(45)]
    speeds += [{0: create_totals(0.1, fast_count), 2: create_totals(3.0, 100 - fast_count)}] * 10
    periods = [Period(index, index, index, index, 0, item) for index, item in enumerate(speeds, 1)]
    progress = assess_progress(periods, "training", 100)
    assert progress.trend == expected
    assert "rose" in progress.explanation


@pytest.mark.parametrize("final_loss", [0.05, 0.2])
def test_gain_of_a_minority_with_high_losses_is_no_rise(final_loss):
    driver = TimelineDriver()
    for loss in np.geomspace(3.0, final_loss, 80):
        driver.publish_version([0.01] * 21 + [float(loss)] * 4)
    quality, problems = assess_quality(driver.state)
    assert quality.trend in ("improving", "converged")
    assert not problems


@pytest.mark.parametrize(
    ("final_loss", "expected"), [(5.0, "improving"), (9.0, "unknown"), (50.0, "rising")]
)
def test_gain_of_the_majority_does_not_hide_the_mean_of_high_losses(final_loss, expected):
    driver = TimelineDriver()
    for common, rare in np.geomspace([0.2, 5.0], [0.04, final_loss], 80).tolist():
        driver.publish_version([common] * 23 + [rare] * 2)
    quality, problems = assess_quality(driver.state)
    assert (quality.trend, bool(problems)) == (expected, expected == "rising")
    assert "far above the median (8% of the reports)" in quality.explanation


@pytest.mark.parametrize("final_loss", [0.016, 0.05])
def test_gain_of_high_losses_does_not_excuse_a_rise_of_the_others(final_loss):
    driver = TimelineDriver()
    for common, rare in np.geomspace([0.01, 90.0], [final_loss, 3.0], 80).tolist():
        driver.publish_version([common] * 21 + [rare] * 4)
    quality, problems = assess_quality(driver.state)
    assert (quality.trend, list(problems)) == ("unknown", ["majority_regressed"])


@pytest.mark.parametrize("first_loss", [0.01, 0.1])
def test_mean_that_rises_after_the_gain_of_high_losses_is_rising(first_loss):
    driver = TimelineDriver()
    for common, rare in [(first_loss, 90.0)] * 10 + [(0.02, 0.03)] * 50 + [(0.2, 0.3)] * 20:
        driver.publish_version([common] * 21 + [rare] * 4)
    quality, problems = assess_quality(driver.state)
    assert (quality.trend, list(problems)) == ("rising", ["training_stalled"])


@pytest.mark.parametrize(("high_count", "expected"), [(8, 0.92 + 8), (1, 0.99 + 0.1)])
def test_served_loss_and_chart_count_high_losses_only_of_a_group(high_count, expected):
    driver = TimelineDriver()
    for _ in range(20):
        driver.publish_version([1.0] * (100 - high_count) + [100.0] * high_count)
    assert assess_quality(driver.state)[0].served.loss == pytest.approx(expected)
    ticks = [
        float(tick.label) for tick in build_chart(driver.state.timeline.periods, []).loss_ticks
    ]
    assert min(ticks) <= expected <= max(ticks)


def test_group_that_falls_from_absurd_losses_is_never_a_rise():
    driver = TimelineDriver()
    for loss in np.geomspace(1000, 0.03, 80):
        driver.publish_version([0.01] * 21 + [float(loss)] * 4)
        quality, problems = assess_quality(driver.state)
        assert quality.trend not in ("flat", "rising") and not problems
    for _ in range(20):
        driver.publish_version([0.1] * 25)
    assert assess_quality(driver.state)[0].trend == "rising"


@pytest.mark.parametrize(
    ("first_rare_loss", "final_loss", "expected"),
    [(1e9, 0.5, "improving"), (1e9, 2.0, "rising"), (1.0, 0.5, "unknown")],
)
def test_discarded_losses_are_named(first_rare_loss, final_loss, expected):
    driver = TimelineDriver()
    for common, rare in np.geomspace([1.0, first_rare_loss], [final_loss, 1e9], 80).tolist():
        driver.publish_version([common] * 24 + [rare])
    quality, _ = assess_quality(driver.state)
    assert quality.trend == expected
    assert "omits 4% of the latest losses" in quality.explanation


@pytest.mark.parametrize(("interval_seconds", "is_rise"), [(60, False), (1000, True)])
def test_high_losses_that_begin_late_are_a_rise_only_after_a_round_trip(interval_seconds, is_rise):
    driver = TimelineDriver()
    for index, loss in enumerate(np.geomspace(1, 0.5, 80).tolist()):
        losses = [loss] * 42 + [loss * (100 if index >= 10 else 1)] * 8
        driver.publish_version(losses, interval_seconds=interval_seconds)
    assert (assess_quality(driver.state)[0].trend == "rising") == is_rise


def test_growing_share_of_a_slow_group_is_no_rise():
    driver = TimelineDriver()
    for high_count in [0] * 30 + [7] * 2 + [1] * 15 + [7] * 15:
        driver.publish_version([1.0] * (50 - high_count) + [100.0] * high_count)
    assert assess_quality(driver.state)[0].trend != "rising"


def test_uncertain_gain_of_high_losses_is_not_flat():
    driver = TimelineDriver()
    for loss in [3.0] * 4 + [1.8] * 60:
        driver.publish_version([0.01] * 23 + [loss] * 2)
    assert assess_quality(driver.state)[0].trend == "unknown"


def test_loss_has_not_converged_while_high_losses_fall():
    driver = TimelineDriver()
    for index, loss in enumerate(np.geomspace(30, 0.3, 80).tolist()):
        driver.publish_version([0.1 if index < 5 else 0.01] * 21 + [loss] * 4)
    assert assess_quality(driver.state)[0].trend == "improving"


@pytest.mark.parametrize("source", ["training", "hook"])
@pytest.mark.parametrize(
    ("final_loss", "expected"), [(1.15, "began at 1"), (1.0, "began at 1"), (0.95, "fell by 5%")]
)
def test_reversal_of_an_early_rise_is_no_gain(source, final_loss, expected):
    losses = [1.0] * 4 + [1.8] * 12 + [final_loss] * 40
    if source == "hook":
        publish_and_evaluate(driver := create_hook_driver(), losses)
    else:
        driver = TimelineDriver()
        for loss in losses:
            driver.publish_version([loss] * 40)
    quality, _ = assess_quality(driver.state)
    assert (quality.trend == "flat") == (final_loss >= 1)
    assert expected in quality.explanation


def test_rise_that_five_validators_report_is_not_improving():
    losses = [1.0, 0.107]
    driver = GateDriver(
        create_validators(5),
        lambda _, version: losses[min(version, 1)],
        maximum_interval_seconds=600,
    )
    driver.run_trial(900)
    driver.run_trial(900)
    losses[1] = 5.0
    driver.run_trial(900)
    quality, _ = assess_quality(driver.coordinator.state)
    assert quality.trend in ("rising", "unknown")
    assert "rose" in quality.explanation


def test_small_rise_below_the_start_is_reported_without_a_problem():
    driver = TimelineDriver()
    for loss in [1.0] * 30 + [0.1] * 30 + [0.15] * 30:
        driver.publish_version([loss] * 10)
    quality, problems = assess_quality(driver.state)
    assert (quality.trend, problems) == ("rising", {})


def test_served_validation_loss_that_rises_after_an_accepted_gain_is_a_problem():
    losses = [1.0, 0.107]
    driver = GateDriver(
        create_validators(200),
        lambda _, version: losses[min(version, 1)],
        maximum_interval_seconds=600,
    )
    driver.run_trial(900)
    driver.run_trial(900)
    losses[1] = 2.0
    driver.run_trial(900)
    quality, problems = assess_quality(driver.coordinator.state)
    assert (quality.trend, list(problems)) == ("rising", ["training_stalled"])


@pytest.mark.parametrize("source", SOURCES)
def test_late_steep_fall_is_no_rise(source):
    curve = [1.0] * 100 + np.geomspace(1, 0.1, 8).tolist()
    periods = create_periods(source, curve, np.random.default_rng(0))
    assert assess_progress(periods, source, 1000).trend == "improving"


def test_early_gain_of_a_quarter_is_not_flat():
    for seed in range(30):
        periods = create_periods("training", [1.0] * 5 + [0.75] * 995, np.random.default_rng(seed))
        assert assess_progress(periods, "training", 20).trend in ("converged", "improving")


def publish_and_evaluate(driver, losses):
    """A loss of None stands for a version that the hook skips."""
    for loss in losses:
        driver.publish_version([None] * 20)
        if loss is not None:
            driver.evaluate_version(loss)


def create_hook_driver():
    settings = Settings(policy=MEAN_POLICY, evaluation=EvaluationSettings("hooks:first"))
    return TimelineDriver(MemoryCoordinator(settings))


def test_gain_that_a_slow_hook_measured_is_not_flat():
    publish_and_evaluate(driver := create_hook_driver(), [1.0, *[None] * 60, 0.09, *[None] * 60])
    assert "the loss fell by 91%" in assess_quality(driver.state)[0].explanation


def test_losses_of_a_replaced_hook_are_no_baseline():
    publish_and_evaluate(driver := create_hook_driver(), [0.1] * 50)
    evaluation = EvaluationSettings("hooks:second")
    settings = msgspec.structs.replace(driver.state.settings, evaluation=evaluation)
    assert driver.coordinator.apply_record(
        records.SettingsRecord(driver.state.control_epoch, settings)
    )
    publish_and_evaluate(driver, [100.0 - index for index in range(50)])
    assert assess_quality(driver.state)[0].trend == "improving"


@pytest.mark.parametrize("usual_count", range(7))
def test_one_more_high_loss_does_not_double_the_served_loss(usual_count):
    driver, estimates = TimelineDriver(), []
    for high_count in [usual_count] * 5 + [usual_count + 1]:
        driver.publish_version([1.0] * (200 - high_count) + [1000.0] * high_count)
        estimates.append(assess_quality(driver.state)[0].served.loss)
    assert estimates[-1] < 2 * estimates[-2]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="few reports leave a rare group's share uncertain"
)
def test_one_more_high_loss_does_not_double_the_served_loss_of_the_first_reports():
    driver, estimates = TimelineDriver(), []
    for high_count in (4, 5):
        driver.publish_version([1.0] * (200 - high_count) + [1000.0] * high_count)
        estimates.append(assess_quality(driver.state)[0].served.loss)
    assert estimates[1] < 2 * estimates[0]


@pytest.mark.parametrize("share", [0.01, 0.015, 0.02, 0.03, 0.08])
def test_served_loss_is_steady_while_a_random_share_of_the_losses_is_high(share):
    driver, generator, estimates = TimelineDriver(), np.random.default_rng(0), []
    for _ in range(120):
        driver.publish_version(np.where(generator.random(50) < share, 1000.0, 1.0).tolist())
        estimates.append(assess_quality(driver.state)[0].served.loss)
    assert np.abs(np.diff(np.log2(estimates[40:]))).max() < 1.5
    if share >= 0.03:
        assert np.mean(estimates[40:]) == pytest.approx(1 + 999 * share, rel=0.2)


@pytest.mark.parametrize("high_counts", [[2, 7], [0, 9]])
def test_loss_of_held_weights_does_not_follow_the_count_of_a_rare_group(high_counts):
    driver, estimates = TimelineDriver(), []
    for index, high_count in enumerate(high_counts * 8):
        losses = [1.0] * (200 - high_count) + [1000.0] * high_count
        driver.publish_version(losses, held_seconds=max(index - 9, 0), is_probe=True)
        estimates.append(assess_quality(driver.state)[0].served.loss)
    assert driver.state.timeline.held_losses
    assert estimates[11:] == pytest.approx([23.5] * 5, rel=0.1)


@pytest.mark.parametrize("high_count", [32, 200])
def test_loss_of_held_weights_forgets_the_high_losses_of_a_large_group(high_count):
    driver = TimelineDriver()
    for index, count in enumerate([high_count] * 14 + [0]):
        losses = [1.0] * (200 - count) + [1000.0] * count
        driver.publish_version(losses, held_seconds=max(index - 9, 0), is_probe=True)
    assert assess_quality(driver.state)[0].served.loss == pytest.approx(1.0)


@pytest.mark.parametrize(("before", "after"), [(1.0, 1000.0), (1000.0, 1.0)])
def test_served_loss_follows_a_large_group_within_300_reports(before, after):
    driver = TimelineDriver()
    for loss in [before] * 60 + [after] * 5:
        driver.publish_version([1.0] * 42 + [loss] * 8)
    for _ in range(45):
        driver.publish_version([1.0] * 42 + [after] * 8)
        assert assess_quality(driver.state)[0].served.loss == pytest.approx(0.84 + 0.16 * after)


def test_fitting_a_faulty_group_at_the_cost_of_the_others_is_a_problem():
    driver = TimelineDriver()
    for common, faulty in np.geomspace([0.04, 20.0], [0.064, 0.7], 80).tolist():
        driver.publish_version([common] * 21 + [faulty] * 4)
    problems = assess_quality(driver.state)[1]
    assert list(problems) == ["majority_regressed"]
    assert "are cut, the loss rose" in problems["majority_regressed"]


def test_growing_share_of_an_improving_group_is_no_regression_of_the_majority():
    driver = TimelineDriver()
    for index, loss in enumerate(np.geomspace(90, 0.5, 80).tolist()):
        high_count = 5 if index < 40 else 8
        driver.publish_version([0.01] * (25 - high_count) + [loss] * high_count)
    quality, problems = assess_quality(driver.state)
    assert (quality.trend, problems) == ("unknown", {})


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the group's share of few reports moves the cut mean"
)
@pytest.mark.parametrize("high_count", [48, 90])
def test_improving_group_raises_no_problem_while_the_others_are_constant(high_count):
    driver, generator = TimelineDriver(), np.random.default_rng(0)
    sizes = generator.lognormal(0, 1, 300)
    for loss in np.geomspace(500, 30, 50):
        indexes = generator.choice(300, 25, replace=False)
        losses = sizes[indexes] * np.where(indexes < high_count, loss, 1)
        driver.publish_version((losses * generator.lognormal(0, 0.3, 25)).tolist())
        assert not assess_quality(driver.state)[1]
