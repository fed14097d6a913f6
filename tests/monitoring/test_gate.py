"""Status reports the gate's evidence: its decisions, its losses, and the cause of a hold."""

import pytest

from fedpace.model.schema import TensorSpec
from fedpace.monitoring.chart import build_chart
from fedpace.monitoring.policy_hold import find_hold_problems
from tests.policy.properties.fleets import ControlledFleet
from tests.policy.properties.quadratic_task import QuadraticTask
from tests.support.monitoring import TimelineDriver, assess_quality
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


def test_silent_validators_are_a_problem_after_four_trial_intervals():
    driver = run_gate(lambda device, version: 0.5**version, 1)
    driver.publish_version()
    for seconds, expected in [(2300, []), (2500, ["validators_silent"])]:
        now_seconds = driver.now_seconds + seconds
        assert list(assess_quality(driver.coordinator.state, None, now_seconds)[1]) == expected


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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="noisy training looks like slightly harmful training"
)
def test_model_at_its_optimum_is_not_reported_as_held():
    tensors = [TensorSpec("weight", (16,))]
    fleet = ControlledFleet(QuadraticTask(0, "loss", tensors=tensors, distance=0.0))
    for _ in range(20):
        fleet.run_ticks(100)
        assert not list(find_hold_problems(fleet.state))
