"""Wrong verdicts on releases. Each test's passing case omits the trigger."""

import math
import random

import pytest

from fedpace.ledger import records
from fedpace.protocol.messages import Feature
from fedpace.serving.check_ins import should_ask_device
from fedpace.serving.state import FailureHistory, FailureKind
from tests.rollout.test_stage_trials import PILOTS, collect_uneven_reports, start_pilot_release
from tests.support.detection import DetectorDriver
from tests.support.expected_failures import convert_setup_errors, expect_failure
from tests.support.rollout import change_channels, change_settings, store_labels
from tests.support.stages import (
    NORTH,
    SOUTH,
    STAGE_SECONDS,
    apply_due_record,
    build_report,
    collect_losses,
    collect_reports,
    create_fleet,
    request_validations,
)
from tests.support.validation import GateDriver, Validator, create_validators


@pytest.mark.parametrize(
    "period_ratio", [1, expect_failure(72, reason="the first reports can abort a release")]
)
def test_harm_to_frequent_devices_does_not_abort_a_gain_of_the_mean(period_ratio):
    """The two halves' losses change by +30% and -60%."""
    with convert_setup_errors():
        coordinator = start_pilot_release(PILOTS[:1])
        collect_uneven_reports(
            coordinator, SOUTH[:400], period_ratio, lambda is_frequent: 1.3 if is_frequent else 0.4
        )
        action = apply_due_record(coordinator, STAGE_SECONDS)
        assert action is not None
    assert action == "promote"


@pytest.mark.parametrize(
    "downtime_seconds",
    [0.0, expect_failure(STAGE_SECONDS, reason="downtime counts toward a stage's time")],
)
def test_frequent_devices_do_not_decide_a_stage_after_downtime(downtime_seconds):
    """The two halves' losses change by -30% and +60%. The second half checks in later."""
    with convert_setup_errors():
        coordinator = start_pilot_release(PILOTS[:1])
        collect_reports(coordinator, lambda _: 0.7, SOUTH[1::2])
        coordinator.get_time = lambda: len(coordinator.log) + downtime_seconds
        now_seconds = coordinator.get_time()
        reading = records.ClockRecord(now_seconds, now_seconds, follows_downtime=True)
        assert coordinator.apply_record(reading)
        if (action := apply_due_record(coordinator)) is None:
            collect_reports(coordinator, lambda _: 1.6, SOUTH[::2])
            action = apply_due_record(coordinator, STAGE_SECONDS)
        assert action is not None
    assert action == "abort"


@pytest.mark.parametrize(
    "has_started", [False, expect_failure(True, reason="a stage checks no detection metric")]
)
def test_version_below_a_new_bound_does_not_become_stable(has_started):
    with convert_setup_errors():
        driver = DetectorDriver()
        coordinator = driver.coordinator
        store_labels(coordinator, {"canary": ("region=north",)})
        change_settings(coordinator, "rollout.stages=['region=north']")
        assert driver.decide_version().reason == "accepted"  # Its recall is 0.5.
        if has_started:
            assert apply_due_record(coordinator) == "promote"
        change_settings(coordinator, "detection.minimum.recall=0.9")
        coordinator.get_time = lambda: driver.now_seconds
        for _ in range(2):
            collect_reports(coordinator, lambda _: 0.5, [v.device_id for v in driver.validators])
            apply_due_record(coordinator, 10**6)
    assert driver.metadata.inference.digest != driver.metadata.versions[1].inference.digest


@pytest.mark.parametrize(
    "has_silent_device",
    [False, expect_failure(True, reason="they wait for the silent one's retry")],
)
def test_new_validators_in_the_canary_withhold_every_later_version(has_silent_device):
    """Each version is worse. One canary device has announced validation, and never reports."""
    validators, silent = create_validators(8, "lab"), Validator("silent")
    promoted_versions = []

    def check_in(device):
        if (trial := driver.check_in(device)) and device != silent:
            losses = driver.compute_losses(device, trial)
            driver.apply_record(build_report(coordinator, device.device_id, trial.number, losses))

    def run_steps(step_count, devices):
        for _ in range(step_count):
            driver.now_seconds += 250
            driver.publish_version()
            if apply_due_record(coordinator) == "promote" and not driver.metadata.channels.release:
                promoted_versions.append(driver.metadata.inference_version)
            for device in devices:
                arguments = device.device_id, "", {Feature.VALIDATION}, driver.now_seconds
                if should_ask_device(coordinator.state, *arguments):
                    check_in(device)

    with convert_setup_errors():
        driver = GateDriver([], lambda _, version: 1.0 + version, maximum_interval_seconds=2000)
        coordinator, silent_devices = driver.coordinator, [silent] * has_silent_device
        coordinator.get_time = lambda: driver.now_seconds
        store_labels(coordinator, {item.device_id: ("ring=lab",) for item in [*validators, silent]})
        plan = "rollout.stages=['ring=lab']", "rollout.stage_seconds=1000", "rollout.report_count=0"
        change_settings(coordinator, *plan)
        run_steps(60, silent_devices)
        last_version = driver.metadata.version + 1
        run_steps(60, silent_devices + validators)
        assert driver.gate.has_reports
    assert not [item for item in promoted_versions if item > last_version]


@pytest.mark.parametrize("served_count", [0, 1024])
@pytest.mark.parametrize(
    "failure_share", [0.0, expect_failure(0.03, reason="they can look like a surplus")]
)
def test_random_non_finite_losses_abort_no_better_release(failure_share, served_count):
    """The gate's earlier trials have `served_count` reports. With 1024, 1 of 100 seeds fails."""
    generator = random.Random(97)

    def draw_losses(_):
        scale = generator.uniform(1, 2)
        return [
            math.nan
            if generator.random() < failure_share
            else scale * loss * generator.gauss(1, 0.02)
            for loss in (1.0, 0.9)
        ]

    with convert_setup_errors():
        coordinator = create_fleet("rollout.stages=['region=north']")
        change_channels(coordinator, "promote")
        history = FailureHistory(served=(failure_share * served_count, served_count))
        coordinator.state.gate.failures[FailureKind.NON_FINITE_REPORT] = history
        collect_losses(coordinator, draw_losses, SOUTH[:600])
        action = apply_due_record(coordinator, 10 * STAGE_SECONDS)
        assert action is not None
    assert action == "promote"


@pytest.mark.parametrize(
    "initial_budget", [3000, expect_failure(1, reason="the stage keeps its debt at the old rate")]
)
def test_raised_budget_ends_the_wait_of_a_stage(initial_budget):
    with convert_setup_errors():
        coordinator = create_fleet(f"validation.max_reports_per_hour={initial_budget}")
        change_channels(coordinator, "promote")
        assert len(collect_reports(coordinator, lambda _: 0.9)) >= 32
        change_settings(coordinator, "validation.max_reports_per_hour=3000")
        action = apply_due_record(coordinator, 10 * STAGE_SECONDS)
    assert action == "promote"


@pytest.mark.parametrize(
    "budget", [3000, expect_failure(20, reason="each repeated request restarts the stage's time")]
)
def test_silent_devices_do_not_keep_a_stage_open(budget):
    """Two thirds of the devices never report. All check in once per interval."""
    interval_seconds, silent_ids = 6 * 3600, set(NORTH[200:])
    with convert_setup_errors():
        coordinator = create_fleet(
            f"validation.max_reports_per_hour={budget}", f"rollout.stage_seconds={interval_seconds}"
        )
        change_channels(coordinator, "promote")
        now_seconds, action = coordinator.get_time(), None
        coordinator.get_time = lambda: now_seconds
        for _ in range(60):
            for device_id, number in request_validations(coordinator, NORTH):
                if device_id not in silent_ids:
                    report = build_report(coordinator, device_id, number, (1.0, 0.9))
                    assert coordinator.apply_record(report)
            now_seconds += interval_seconds
            if action := apply_due_record(coordinator):
                break
        assert action or coordinator.state.metadata.channels.release.trial.is_worse is False
    assert action == "promote"
