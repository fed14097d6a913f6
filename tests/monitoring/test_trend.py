"""The trend and its problems agree with the losses that devices and the hook report."""

import math

import msgspec
import numpy as np
import pytest

from fedpace.ledger import records
from fedpace.ledger.settings import EvaluationSettings, Settings
from fedpace.ledger.updates import Outcome
from fedpace.monitoring.chart import build_chart
from fedpace.monitoring.movement import Movement, classify_movement
from tests.support.core import MEAN_POLICY, MemoryCoordinator
from tests.support.monitoring import ReportingFleet, TimelineDriver, assess_quality


def train_fleet(get_loss, version_count=200, seed=0):
    """Each version has 20 reports, which scatter by 30% around `get_loss(version)`."""
    driver, generator = TimelineDriver(), np.random.default_rng(seed)
    for version in range(version_count):
        driver.publish_version((get_loss(version) * generator.lognormal(0, 0.3, 20)).tolist())
    return driver


def compute_converging_loss(version):
    return 0.01 + math.exp(-version / 5)


@pytest.mark.parametrize(
    ("get_loss", "movement", "expected_trend"),
    [
        (lambda version: math.exp(-version / 100), Movement.STRAIGHT, "improving"),
        (compute_converging_loss, Movement.NONE, "converged"),
        (lambda version: 0.1, Movement.IRREGULAR, "flat"),  # A pretrained model at its optimum.
        (lambda version: 0.1, Movement.UNKNOWN, "flat"),
        (lambda version: 1e6 - version, Movement.STRAIGHT, "stalled"),
        (lambda version: 0.1, Movement.NONE, "stalled"),
        (lambda version: math.exp(version / 100), Movement.IRREGULAR, "rising"),
        (
            lambda version: 0.3 if version > 180 else compute_converging_loss(version),
            None,
            "rising",
        ),
        (lambda version: -2 + math.exp(-version / 5), Movement.STRAIGHT, "converged"),
    ],
)
def test_only_a_model_that_does_not_learn_is_a_problem(get_loss, movement, expected_trend):
    quality, problems = assess_quality(train_fleet(get_loss).state, movement)
    assert quality.trend == expected_trend
    assert list(problems) == ["training_stalled"] * (expected_trend in ("stalled", "rising"))
    assert quality.served.loss == pytest.approx(get_loss(195), rel=0.15)


def test_first_versions_are_no_stall():
    quality, problems = assess_quality(train_fleet(lambda _: 1.0, 30).state, Movement.NONE)
    assert (quality.trend, problems) == ("unknown", {})


def test_movement_tells_a_slope_from_noise_around_an_optimum():
    generator = np.random.default_rng(0)
    start, step, *noise = generator.normal(size=(5, 100)).astype(np.float32)
    assert classify_movement(start, start, start) is Movement.NONE
    assert classify_movement(start, start + 1e-4 * step, start + 2e-4 * step) is Movement.STRAIGHT
    assert classify_movement(*(start + item for item in noise)) is Movement.IRREGULAR


def test_rejection_of_every_update_is_a_stall_unless_a_rollback_did_it():
    driver = train_fleet(compute_converging_loss)
    driver.upload_updates([0.1] * 60)
    driver.roll_back(100)
    assert assess_quality(driver.state)[1] == {}
    for _ in range(3):
        driver.publish_version([0.1] * 20, outcome=Outcome.STEP_FAILED)
    assert "60 updates were all rejected" in assess_quality(driver.state)[1]["training_stalled"]


def test_explanation_counts_every_version():
    driver = TimelineDriver()
    for _ in range(3):
        driver.publish_version([1.0] * 20)
    assert "3 versions and 60 updates" in assess_quality(driver.state)[0].explanation


@pytest.mark.parametrize("is_after_rollback", [False, True])
@pytest.mark.parametrize("healthy_count", [12, 60])
def test_group_that_begins_to_report_high_losses_is_a_rise(is_after_rollback, healthy_count):
    fleet = ReportingFleet()
    if is_after_rollback:
        for _ in range(20):
            fleet.report_losses(0.2)
        fleet.roll_back(0)
    for level in np.geomspace(1.0, 0.41, healthy_count):
        fleet.report_losses(level)
    assert assess_quality(fleet.state)[0].trend == "improving"
    for _ in range(25):
        fleet.report_losses(0.41, 6.0)
    quality, problems = assess_quality(fleet.state)
    assert (quality.trend, list(problems)) == ("rising", ["training_stalled"])
    group = quality.groups["loss:over 3x median"]
    assert (group.loss, group.report_count) == (
        pytest.approx(6, rel=0.15),
        pytest.approx(30, abs=2),
    )
    assert quality.groups["delay:under 10 s"].loss == pytest.approx(1.53, rel=0.15)


@pytest.mark.parametrize("first_level", [0.2, 1.0])
def test_steady_rise_by_a_quarter_is_rising(first_level):
    fleet = ReportingFleet()
    for level in [*np.geomspace(first_level, 0.2, 30), *np.linspace(0.2, 0.25, 100)]:
        fleet.report_losses(level)
    assert assess_quality(fleet.state)[0].trend == "rising"


@pytest.mark.parametrize(("device_count", "spread"), [(3, 0.3), (30, 1.0), (3000, 1.0)])
def test_generated_curve_is_rising_only_if_it_rose(device_count, spread):
    generator = np.random.default_rng(0)
    for seed, ratio in enumerate([0.5, 1, 1, 1.05, 2, 7, 2000]):
        fleet, level = ReportingFleet(device_count, spread=spread, noise=0.3, seed=seed), 0.1
        positions = [0, generator.uniform(0.05, 0.35), generator.uniform(0.5, 0.7), 0.75]
        levels = np.log([1, level, level, ratio * level])
        for value in np.exp(np.interp(np.linspace(0, 1, 400), positions, levels)):
            fleet.report_losses(value)
        expected = ["rising"] if ratio >= 2 else ["improving", "converged"]
        assert assess_quality(fleet.state)[0].trend in expected, ratio


def test_daily_cycle_is_no_rise_from_its_second_day_but_a_fault_is():
    fleet = ReportingFleet()

    def run_hour(hour, ratio=1):
        for minute in range(0, 60, 6):
            group_level = ratio * (10 - 8 * math.cos(2 * math.pi * (hour + minute / 60) / 24))
            fleet.report_losses(0.1, group_level, interval_seconds=360)
        return assess_quality(fleet.state)

    results = [run_hour(hour) for hour in range(56)]
    assert not any(problems or quality.trend == "rising" for quality, problems in results[25:])
    assert "training_stalled" in [run_hour(hour, 5) for hour in (56, 57)][-1][1]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="until it repeats, a cycle's rise looks like a fault"
)
def test_daily_cycle_is_no_problem_on_its_first_day():
    fleet = ReportingFleet()
    for group_level in 10 - 8 * np.cos(np.linspace(0, np.pi, 120)):
        fleet.report_losses(0.1, group_level, interval_seconds=360)
    assert not assess_quality(fleet.state)[1]


def test_first_half_day_cannot_tell_a_daily_cycle_from_a_fault():
    """A group's loss rises for 12 hours. It then falls each night, or stays high."""
    hours = np.arange(0, 25.1, 0.1)
    early, late = [], []
    for phases in (hours, np.minimum(hours, 12)):
        fleet = ReportingFleet()
        for index, group_level in enumerate(10 - 8 * np.cos(phases * np.pi / 12)):
            fleet.report_losses(0.1, group_level, interval_seconds=360)
            if index == 120:
                early.append(list(fleet.coordinator.log))
        late.append(list(assess_quality(fleet.state)[1]))
    assert early[0] == early[1]
    assert late == [[], ["training_stalled"]]


def test_rise_gives_the_fleets_losses_although_the_group_reported_first():
    driver = TimelineDriver()
    for level, group_level in [(1.0, 1.0), (0.4, 0.4), (0.4, 6.0)]:
        for start in range(0, 150, 10):
            device_ids = [f"meter-{start + index}" for index in range(10)]
            driver.publish_version(
                [group_level if start < 30 else level] * 10, device_ids=device_ids
            )
    assert assess_quality(driver.state)[0].explanation.endswith("to 1.52")


def test_two_defective_devices_neither_cause_nor_hide_a_rise():
    driver = TimelineDriver()
    for loss, defective_loss, expected in [
        (1.0, 1.0, "flat"),
        (1.0, 1e30, "flat"),
        (3.0, 1e20, "rising"),
    ]:
        for _ in range(45):
            driver.publish_version([loss] * 48 + [defective_loss] * 2)
        assert assess_quality(driver.state)[0].trend == expected


@pytest.mark.parametrize(("final_loss", "has_new_devices"), [(0.35, False), (0.7, True)])
def test_training_loss_that_rises_after_a_fall_is_a_problem(final_loss, has_new_devices):
    driver = TimelineDriver()
    for version, loss in enumerate([1.0] * 25 + [0.1] * 20 + [final_loss] * 35):
        device_ids = [f"meter-{version * has_new_devices}-{index}" for index in range(10)]
        driver.publish_version([loss] * 10, device_ids=device_ids)
    quality, problems = assess_quality(driver.state)
    assert quality.trend == "rising"
    assert list(problems) == ["training_stalled"]
    assert problems["training_stalled"].endswith(f"rose from 0.1 to {final_loss}")


def test_small_rise_below_the_start_is_reported_without_a_problem():
    driver = TimelineDriver()
    for loss in [1.0] * 30 + [0.1] * 30 + [0.15] * 30:
        driver.publish_version([loss] * 10)
    quality, problems = assess_quality(driver.state)
    assert (quality.trend, problems) == ("rising", {})


def test_late_arrival_of_slow_devices_with_a_higher_loss_is_no_rise():
    driver = train_fleet(lambda _: 0.1, 100)
    for index in range(100):
        loss, interval_seconds = (1.0, 2000) if index % 2 else (0.1, 5)
        device_ids = [f"{'slow' if index % 2 else 'meter'}-{item}" for item in range(20)]
        driver.publish_version(
            [loss] * 20, interval_seconds=interval_seconds, device_ids=device_ids
        )
    quality, problems = assess_quality(driver.state, Movement.IRREGULAR)
    assert (quality.trend, problems) == ("flat", {})
    assert {name: round(item.loss, 2) for name, item in quality.groups.items()} == {
        "delay:under 10 s": 0.1,
        "delay:under 1 h": 1.0,
        "loss:over 3x median": 1.0,
    }


def test_rollback_shows_the_restored_loss_and_is_no_rise():
    driver = train_fleet(compute_converging_loss)
    driver.roll_back(5)
    quality, problems = assess_quality(driver.state)
    assert quality.served.loss == pytest.approx(compute_converging_loss(5), rel=0.2)
    for _ in range(50):
        driver.publish_version([0.35] * 20)
    quality, problems = assess_quality(driver.state, Movement.IRREGULAR)
    assert (quality.served.loss, problems) == (pytest.approx(0.35), {})
    chart = build_chart(driver.state.timeline.periods, driver.state.timeline.events)
    assert chart.series[0].path.count("M") == 2


@pytest.mark.parametrize("final_loss", [0.05, 0.2])
def test_gain_of_a_minority_with_high_losses_is_no_rise(final_loss):
    driver = TimelineDriver()
    for loss in np.geomspace(3.0, final_loss, 80):
        driver.publish_version([0.01] * 21 + [float(loss)] * 4)
    quality, problems = assess_quality(driver.state)
    assert quality.trend in ("improving", "converged")
    assert not problems


@pytest.mark.parametrize(
    ("group_scale", "final_loss", "expected"),
    [
        (8, 5.0, "improving"),
        (8, 50.0, "rising"),
        (1, 5.0, "improving"),
        (1, 50.0, "rising"),
    ],
)
def test_gain_of_the_majority_does_not_hide_the_mean_of_high_losses(
    group_scale, final_loss, expected
):
    driver = TimelineDriver()
    for common, rare in np.geomspace([0.2, 5.0], [0.04, final_loss], 80).tolist():
        driver.publish_version(([common] * 23 + [rare] * 2) * group_scale)
    quality, problems = assess_quality(driver.state)
    assert (quality.trend, bool(problems)) == (expected, expected == "rising")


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


def test_group_that_falls_from_absurd_losses_is_never_a_rise():
    driver = TimelineDriver()
    for loss in np.geomspace(1000, 0.03, 80):
        driver.publish_version([0.01] * 21 + [float(loss)] * 4)
        quality, problems = assess_quality(driver.state)
        assert quality.trend not in ("flat", "rising") and not problems
    for _ in range(20):
        driver.publish_version([0.1] * 25)
    assert assess_quality(driver.state)[0].trend == "rising"


def test_loss_has_not_converged_while_high_losses_fall():
    driver = TimelineDriver()
    for index, loss in enumerate(np.geomspace(30, 0.3, 80).tolist()):
        driver.publish_version([0.1 if index < 5 else 0.01] * 21 + [loss] * 4)
    assert assess_quality(driver.state)[0].trend == "improving"


def test_fitting_a_faulty_group_at_the_cost_of_the_others_is_a_problem():
    driver = TimelineDriver()
    for common, faulty in np.geomspace([0.04, 20.0], [0.064, 0.7], 80).tolist():
        driver.publish_version([common] * 21 + [faulty] * 4)
    problems = assess_quality(driver.state)[1]
    assert list(problems) == ["majority_regressed"]
    assert "highest losses it rose from 0.04 to 0.064" in problems["majority_regressed"]


@pytest.mark.parametrize("high_count", [48, 90])
def test_improving_group_raises_no_problem_while_the_others_are_constant(high_count):
    driver, generator = TimelineDriver(), np.random.default_rng(0)
    sizes = generator.lognormal(0, 1, 300)
    for loss in np.geomspace(500, 30, 50):
        indexes = generator.choice(300, 25, replace=False)
        losses = sizes[indexes] * np.where(indexes < high_count, loss, 1)
        losses *= generator.lognormal(0, 0.3, 25)
        driver.publish_version(losses.tolist(), device_ids=[f"meter-{item}" for item in indexes])
        assert not assess_quality(driver.state)[1]


def publish_and_evaluate(driver, losses):
    """A loss of None stands for a version that the hook skips."""
    for loss in losses:
        driver.publish_version([None] * 20)
        if loss is not None:
            driver.evaluate_version(loss)


def create_hook_driver():
    evaluation = EvaluationSettings("hooks:first", max_regression_ratio=1.0)
    settings = Settings(policy=MEAN_POLICY, evaluation=evaluation)
    return TimelineDriver(MemoryCoordinator(settings))


@pytest.mark.parametrize("source", ["training", "hook"])
@pytest.mark.parametrize(
    ("final_loss", "expected"),
    [(1.1, "from 1 to 1.1"), (1.0, "from 1 to 1 "), (0.95, "from 1 to 0.95")],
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


def test_gain_that_a_slow_hook_measured_is_not_flat():
    publish_and_evaluate(driver := create_hook_driver(), [1.0, *[None] * 60, 0.09, *[None] * 60])
    assert "fell from 1 to 0.09" in assess_quality(driver.state)[0].explanation


def test_losses_of_a_replaced_hook_are_no_baseline():
    publish_and_evaluate(driver := create_hook_driver(), [0.1] * 50)
    evaluation = EvaluationSettings("hooks:second")
    settings = msgspec.structs.replace(driver.state.settings, evaluation=evaluation)
    assert driver.coordinator.apply_record(
        records.SettingsRecord(driver.state.control_epoch, settings)
    )
    publish_and_evaluate(driver, [100.0 - index for index in range(50)])
    assert assess_quality(driver.state)[0].trend == "improving"


def test_firmware_that_misaligns_its_targets_sends_the_reports_of_an_optimum():
    """One fleet's targets are noise. The other's are learnable, but it reads them a row late."""
    generator = np.random.default_rng(0)
    features = generator.normal(size=(4000, 4))
    learnable_targets = features @ generator.normal(size=4)
    noise_targets = np.roll(learnable_targets, 1)

    def list_reports(targets, row_shift):
        weights, reports = np.zeros(4), []
        for rows in np.split(np.arange(len(features)), 100):
            errors = features[rows] @ weights - np.roll(targets, row_shift)[rows]
            weights = weights - (update := 0.05 * errors @ features[rows] / len(rows))
            reports.append((update.tobytes(), np.mean(errors**2)))
        return reports

    def compute_possible_gain(targets):
        return 1 - np.linalg.lstsq(features, targets)[1][0] / np.sum(targets**2)

    assert list_reports(noise_targets, 0) == list_reports(learnable_targets, 1)
    assert compute_possible_gain(noise_targets) < 0.01
    assert compute_possible_gain(learnable_targets) > 0.99


class StallUnreportedError(Exception):
    """Distinguishes the expected failure from a failed assertion in the setup."""


@pytest.mark.timeout(60)
@pytest.mark.xfail(
    strict=True, raises=StallUnreportedError, reason="a model at its optimum sends the same reports"
)
def test_model_whose_updates_are_only_noise_is_a_problem():
    """`test_only_a_model_that_does_not_learn_is_a_problem` needs no problem for these reports."""
    quality, problems = assess_quality(train_fleet(lambda _: 0.1).state, Movement.IRREGULAR)
    assert quality.trend in ("flat", "stalled")
    if not problems:
        raise StallUnreportedError(quality.explanation)


def report_rounds(driver, rounds, interval_seconds=5.0):
    """Each round has every device's loss. Return the problems after the last one."""
    for losses in rounds:
        for start in range(0, len(losses), 10):
            driver.publish_version(
                losses[start : start + 10],
                device_ids=[f"meter-{index}" for index in range(start, start + 10)],
                interval_seconds=10 * interval_seconds / len(losses),
            )
    return list(assess_quality(driver.state)[1])


@pytest.mark.parametrize(
    ("before", "after", "expected_codes"),
    [
        ([0.1] * 30 + [1] * 120, [0.5] * 30 + [1] * 120, ["training_stalled"]),
        ([1] * 150, [3] * 30 + [0.5] * 120, ["training_stalled"]),
        ([1] * 150, [5] * 90 + [1] * 60, ["training_stalled"]),
        ([0.1] * 60 + [1] * 90, [0.3] * 150, []),
        ([1] * 150, [2.75] * 150, []),
        ([1e-6] * 30 + [1] * 120, [1e-4] * 30 + [1] * 120, []),
    ],
)
def test_group_of_any_size_is_a_problem_but_a_uniform_fluctuation_is_not(
    before, after, expected_codes
):
    rounds = [[level * loss for loss in before] for level in [1000, 100, 10, *[1] * 5]]
    assert report_rounds(TimelineDriver(), [*rounds, *[after] * 3]) == expected_codes


def test_lasting_rise_of_a_group_never_becomes_a_daily_cycle():
    driver = TimelineDriver()
    assert not report_rounds(driver, [[level] * 100 for level in [4, 2, 1.3, *[1] * 5]], 3600)
    for _ in range(25):
        assert report_rounds(driver, [[10] * 20 + [1] * 80] * 3, 3600) == ["training_stalled"]


@pytest.mark.parametrize(
    ("group_loss", "usual_count", "lower_count"), [(1, 12, 2), (4, 12, 2), (4, 60, 24)]
)
@pytest.mark.timeout(60)
def test_return_from_a_brief_fall_is_no_lasting_problem(group_loss, usual_count, lower_count):
    driver, usual = TimelineDriver(), [group_loss] * 10 + [1] * 40
    rounds = [[level * loss for loss in usual] for level in [8, 4, 2, *[1] * usual_count]]
    assert not report_rounds(driver, rounds, 7200)
    rounds = [*[[0.3 * group_loss] * 10 + [1] * 40] * lower_count, *[usual] * 24]
    assert not report_rounds(driver, rounds, 7200)


def test_group_that_loses_a_lasting_gain_is_a_problem_until_its_level_is_the_usual_one():
    driver, high = TimelineDriver(), [4] * 10 + [1] * 40
    assert not report_rounds(driver, [*[high] * 4, *[[1] * 50] * 24], 6 * 3600)
    assert report_rounds(driver, [high] * 60, 6 * 3600) == ["training_stalled"]
    assert not report_rounds(driver, [high] * 64, 6 * 3600)
