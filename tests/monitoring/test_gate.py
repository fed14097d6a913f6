"""Status reports the gate's evidence: its decisions, its losses, and the cause of a hold."""

import re
from itertools import groupby

import msgspec
import numpy as np
import pytest

from fedpace.ledger import records
from fedpace.model.schema import TensorSpec
from fedpace.monitoring.chart import build_chart
from fedpace.serving.census.state import Absence
from tests.policy.properties.fleets import ControlledFleet
from tests.policy.properties.quadratic_task import QuadraticTask
from tests.support.monitoring import ReportingFleet, TimelineDriver, assess_quality
from tests.support.rollout import change_channels, change_settings
from tests.support.validation import GateDriver, create_validators


def run_gate(get_loss, version_count=8):
    validators = create_validators(150, cohort="urban") + create_validators(50, "r", cohort="rural")
    driver = GateDriver(validators, get_loss, noise=0.005, maximum_interval_seconds=600)
    for _ in range(version_count):
        driver.run_trial(900)
    return driver


def run_trials(losses):
    driver = GateDriver(
        create_validators(200), lambda _, version: losses[version], maximum_interval_seconds=600
    )
    for _ in losses[1:]:
        driver.run_trial(900)
    return driver.coordinator


def test_validation_gives_the_served_loss_by_group_and_the_decisions():
    driver = run_gate(lambda device, version: 0.5**version * (3 if device.cohort == "rural" else 1))
    quality, problems = assess_quality(driver.coordinator.state)
    assert (quality.served.source, quality.served.version) == ("validation", 8)
    assert quality.served.loss == pytest.approx(1.5 * 0.5**8, rel=0.3)
    assert quality.groups["cohort:urban"].loss == pytest.approx(0.5**8, rel=0.3)
    assert quality.groups["cohort:rural"].loss > 2 * quality.groups["cohort:urban"].loss
    assert [item.candidate_version for item in quality.decisions] == [8, 7, 6, 5, 4]
    assert (quality.trend, problems) == ("improving", {})
    assert driver.metadata.timeline.decision_counts == {"accepted": 8}


@pytest.mark.parametrize(
    ("get_loss", "expected_codes", "expected_text"),
    [
        (lambda device, version: 1 + version, ["training_stalled"], "8 worse"),
        (lambda device, version: 1.05 if version else 1, [], "8 worse"),
        (
            lambda device, version: (0.2 if device.cohort == "urban" else 1.5) if version else 1,
            ["group_regressed"],
            "8 group_worse for cohort:rural",
        ),
    ],
)
def test_gate_explains_a_served_model_that_stays(get_loss, expected_codes, expected_text):
    quality, problems = assess_quality(run_gate(get_loss).coordinator.state)
    assert list(problems) == expected_codes
    assert f"serves version 0; withheld since then: {expected_text}" in quality.gate_explanation


def test_silent_validators_are_first_a_hold_and_then_named():
    driver = GateDriver(
        create_validators(200), lambda _, version: 0.5**version, maximum_interval_seconds=600
    )
    driver.run_trial(900)
    codes = []
    for _ in range(35):
        driver.now_seconds += 100
        driver.publish_version()
        codes.append(list(assess_quality(driver.coordinator.state)[1]))
    assert [item for item, _ in groupby(codes)] == [
        [],
        ["served_model_held"],
        ["validators_silent"],
    ]


def test_scale_of_the_chart_includes_withheld_losses():
    timeline = run_trials([1.0, 9.1]).state.timeline
    chart = build_chart(timeline.periods, timeline.events)
    assert float(chart.loss_ticks[-1].label) == pytest.approx(9.1, rel=0.1)


def test_restored_model_keeps_its_validation_loss_when_training_losses_arrive():
    driver = TimelineDriver(run_trials([1.0, 0.5, 0.25]))
    driver.roll_back(1)
    driver.publish_version([1.5] * 20)
    assert assess_quality(driver.state)[0].served.loss == pytest.approx(0.5, rel=0.1)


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


def test_status_gives_measured_losses_instead_of_a_product_of_gains():
    driver = run_gate(lambda _, version: 0.7**version)
    explanation = assess_quality(driver.coordinator.state)[0].explanation
    losses = re.findall(r"([\d.]+) on version (\d+)", explanation)
    assert [float(loss) / 0.7 ** int(version) for loss, version in losses] == pytest.approx(
        [1, 1], rel=0.1
    )
    assert "%" not in explanation


def test_open_trial_says_what_it_waits_for():
    validators = create_validators(200, latency_seconds=3000)
    driver = GateDriver(validators, lambda _, version: 0.5**version)
    driver.check_in(validators[0])
    driver.publish_version()
    driver.run_fleet(1200)
    quality, problems = assess_quality(driver.coordinator.state)
    assert (quality.hold.cause, problems) == ("awaiting_reports", {})
    assert quality.gate_explanation.endswith("0 reports so far; the trial needs more reports")


def test_absent_group_is_named_and_is_a_problem_after_four_hours():
    driver = run_gate(lambda _, version: 0.5**version, 1)
    state = driver.coordinator.state
    for hours, expected_codes in [(1, []), (5, ["served_model_held"])]:
        start_seconds = state.get_current_entry().time_seconds - hours * 3600
        state.metadata.census.absence = Absence(start_seconds, 50, 200, "rural")
        quality, problems = assess_quality(state)
        assert (quality.hold.cause, quality.hold.group) == ("absent_devices", "cohort:rural")
        assert list(problems) == expected_codes
    for text in (quality.gate_explanation, problems["served_model_held"]):
        assert text.endswith("are absent (cohort:rural, 50 of 200 sampled devices)")


def create_probed_fleet(distance, reporting="loss"):
    tensors = [TensorSpec("weight", (16,))]
    return ControlledFleet(QuadraticTask(0, reporting, tensors=tensors, distance=distance))


def test_model_at_its_optimum_is_no_problem():
    fleet = create_probed_fleet(0.0)
    for _ in range(20):
        fleet.run_ticks(100)
        quality, problems = assess_quality(fleet.state)
        assert not problems
    assert (quality.trend, quality.decisions[0].evidence) == ("flat", "probes")


def test_probes_show_a_gain_without_any_reported_loss():
    fleet = create_probed_fleet(5.0, "nothing")
    fleet.run_ticks(1000)
    quality, problems = assess_quality(fleet.state)
    assert (quality.served, quality.abnormal_devices, problems) == (None, [], {})
    assert quality.trend in ("improving", "converged")


def test_losses_on_probes_are_not_taken_for_training_losses():
    driver = TimelineDriver()
    for index in range(60):
        is_probed = driver.state.get_current_entry().probe is not None
        probe = records.Probe(0, 0) if index % 2 else None
        driver.publish_version([5.0 if is_probed else 1.0] * 20, probe=probe)
    quality, problems = assess_quality(driver.state)
    assert (quality.training.loss, quality.groups["delay:under 10 s"].loss, problems) == (1, 1, {})


def test_candidate_that_a_pin_withholds_is_not_shown_as_served():
    fleet = create_probed_fleet(5.0)
    rollback = fleet.prepare_rollback(fleet.state.get_current_entry())
    assert fleet.apply_record(msgspec.structs.replace(rollback, is_pinned=True))
    fleet.run_ticks(1000)
    state = fleet.state
    assert (state.inference_version, state.metadata.channels.accepted.version > 1) == (1, True)
    losses = [item.validation_loss.mean for item in state.timeline.periods if item.validation_loss]
    quality, problems = assess_quality(state)
    assert (losses, problems) == (pytest.approx([quality.served.loss] * len(losses), rel=0.2), {})


def report_after_trials(losses, levels, group_level=None):
    """Return the trend and the problems after trials with `losses`, and then training losses."""
    fleet = ReportingFleet(coordinator=run_trials(losses))
    fleet.now_seconds = fleet.state.time_seconds
    for level in levels:
        fleet.report_losses(level)
    for _ in range(25 if group_level else 0):
        fleet.report_losses(levels[-1], group_level)
    quality, problems = assess_quality(fleet.state)
    return quality.trend, list(problems)


@pytest.mark.parametrize("ratio", [3.5, 10])
@pytest.mark.parametrize("last_loss", [0.25, 5.0])  # The last trial is accepted, or `worse`.
def test_fifth_with_several_times_its_loss_is_a_problem_after_any_trial(last_loss, ratio):
    levels = [*np.geomspace(1.0, 0.005, 30), *[0.005] * 30]
    result = report_after_trials([1.0, 0.5, last_loss], levels, 0.005 * ratio)
    assert result == ("rising", ["training_stalled"])


@pytest.mark.parametrize("last_loss", [0.25, 5.0])
@pytest.mark.parametrize(("ratio", "expected_trend"), [(1.25, "improving"), (1.8, "rising")])
def test_trend_of_a_small_rise_does_not_depend_on_the_last_trial(last_loss, ratio, expected_trend):
    levels = [*np.geomspace(1.0, 0.01, 30), *[0.01] * 30, *[0.01 * ratio] * 30]
    assert report_after_trials([1.0, 0.5, last_loss], levels) == (expected_trend, [])


def test_tenfold_loss_of_a_converged_fleet_is_a_problem():
    levels = [*np.geomspace(1.0, 0.002, 30), *[0.002] * 30, *[0.02] * 30]
    assert report_after_trials([1.0, 0.5, 5.0], levels) == ("rising", ["training_stalled"])


def test_version_that_never_became_stable_is_no_gain_of_the_served_model():
    driver = GateDriver(
        create_validators(200), lambda _, version: 0.5**version, maximum_interval_seconds=600
    )
    change_settings(driver.coordinator, "rollout.stages=['10%']", "rollout.promotion=manual")
    driver.run_trial(900)
    for action in (None, "promote", "abort"):
        if action:
            change_channels(driver.coordinator, action)
        quality, _ = assess_quality(driver.coordinator.state)
        assert (quality.trend, "version 1 has not replaced" in quality.explanation) == (
            "unknown",
            True,
        )
        assert {item.version for item in quality.groups.values()} == {0}
