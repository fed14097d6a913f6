"""The served model's loss, its trend and the problems that follow, from ledger states."""

import math

import numpy as np
import pytest

from fedpace.ledger.updates import Outcome
from fedpace.monitoring.chart import build_chart
from fedpace.monitoring.movement import classify_movement
from fedpace.monitoring.progress import Movement
from tests.support.monitoring import TimelineDriver, assess_quality
from tests.support.validation import GateDriver, create_validators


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


def test_late_arrival_of_slow_devices_with_a_higher_loss_is_no_rise():
    driver = train_fleet(lambda _: 0.1, 100)
    for index in range(100):
        loss, interval_seconds = (1.0, 2000) if index % 2 else (0.1, 5)
        driver.publish_version([loss] * 20, interval_seconds=interval_seconds)
    quality, problems = assess_quality(driver.state, Movement.IRREGULAR)
    assert (quality.trend, problems) == ("flat", {})
    assert {name: round(item.loss, 2) for name, item in quality.groups.items()} == {
        "delay:under 10 s": 0.1,
        "delay:under 1 h": 1.0,
    }


def test_rejection_of_every_update_is_a_stall_unless_a_rollback_did_it():
    driver = train_fleet(compute_converging_loss)
    driver.upload_updates([0.1] * 60)
    driver.roll_back(100)
    assert assess_quality(driver.state)[1] == {}
    for _ in range(3):
        driver.publish_version([0.1] * 20, outcome=Outcome.STEP_FAILED)
    assert "60 updates were all rejected" in assess_quality(driver.state)[1]["training_stalled"]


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


def test_movement_tells_a_slope_from_noise_around_an_optimum():
    generator = np.random.default_rng(0)
    start, step, *noise = generator.normal(size=(5, 100)).astype(np.float32)
    assert classify_movement(start, start, start) is Movement.NONE
    assert classify_movement(start, start + 1e-4 * step, start + 2e-4 * step) is Movement.STRAIGHT
    assert classify_movement(*(start + item for item in noise)) is Movement.IRREGULAR


def test_abnormal_group_is_named_until_it_stops_uploading():
    driver = TimelineDriver()
    driver.publish_version([None] * 60, norms=[1.0] * 59 + [300.0])
    assert assess_quality(driver.state)[1] == {}
    driver.publish_version([None] * 60, norms=[1.0] * 54 + [300.0] * 6)
    message = assess_quality(driver.state)[1]["abnormal_updates"]
    assert message.startswith("6 devices")
    assert all(f"index-{index}" in message for index in range(54, 60))
    for _ in range(4):
        driver.publish_version([None] * 54)
    quality, problems = assess_quality(driver.state)
    assert (quality.abnormal_devices, problems) == ([], {})


def test_small_group_in_a_large_fleet_counts_only_if_it_persists():
    driver = TimelineDriver()
    for expected in [[], [], ["abnormal_updates"]]:
        driver.publish_version([None] * 2000, norms=[1.0] * 1996 + [300.0] * 4)
        assert list(assess_quality(driver.state)[1]) == expected


def run_gate(get_loss, version_count=8):
    validators = create_validators(150, cohort="urban") + create_validators(50, "r", cohort="rural")
    driver = GateDriver(validators, get_loss, noise=0.005, maximum_interval_seconds=600)
    for _ in range(version_count):
        driver.run_trial(900)
    return driver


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
