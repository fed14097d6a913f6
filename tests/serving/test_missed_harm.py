"""Worse candidates that the gate accepts. Each test's passing case omits the trigger."""

import math

import pytest

from fedpace.ledger import records
from fedpace.protocol.messages import FailureCode
from fedpace.rollout.failures import FailureTally
from fedpace.serving.hook_review import review_version
from tests.rollout.test_waiting_versions import HOOK, publish_loss
from tests.serving.test_earlier_gains import start_after_gain
from tests.support.core import MemoryCoordinator
from tests.support.expected_failures import convert_setup_errors, expect_failure
from tests.support.rollout import change_settings, publish_update, store_labels
from tests.support.validation import GateDriver, create_validators


@pytest.mark.parametrize(
    "delay_seconds", [600, expect_failure(1200, reason="a trial waits only for the timeout")]
)
def test_cohort_with_a_late_check_in_withholds_a_candidate(delay_seconds):
    """Version 2 raises the fleet's mean loss ten times. `report_timeout_seconds` is 900."""
    with convert_setup_errors():
        driver, rare = start_after_gain(600, 1000)
        driver.run_fleet(delay_seconds, check_in_seconds=1)
        driver.check_in(rare[0])
        driver.run_fleet(1800, check_in_seconds=1)
        assert driver.gate.decisions[-1].candidate_version == 2
    assert driver.served_versions == [0, 1]


@pytest.mark.parametrize(
    "cohort", ["rural", expect_failure("", reason="a sample can end without their reports")]
)
def test_harm_to_a_slow_tenth_of_the_fleet_withholds_a_candidate(cohort):
    fleet = create_validators(450) + create_validators(
        50, "slow", cohort=cohort, latency_seconds=500
    )

    def get_loss(validator, version):
        return (2.6 if validator.latency_seconds > 100 else 0.5) ** version

    with convert_setup_errors():
        drivers = [GateDriver(fleet, get_loss, seed=seed) for seed in range(12)]
        reasons = {driver.run_trial(1500).reason for driver in drivers}
    assert "accepted" not in reasons


class FailureReportDriver(GateDriver):
    """A device that cannot run the candidate reports the failure `inference`, and no losses."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._tally = FailureTally()

    def apply_record(self, record):
        if isinstance(record, records.ValidationReportRecord) and math.isnan(record.candidate_loss):
            state = self.coordinator.state
            self._tally.add_failure(state, record.device_id, FailureCode.INFERENCE)
            record = self._tally.take_record("first", state.incarnations["first"], self.now_seconds)
        return super().apply_record(record)


@pytest.mark.parametrize(
    "driver_type",
    [GateDriver, expect_failure(FailureReportDriver, reason="the gate ignores that failure")],
)
def test_candidate_that_many_validators_cannot_run_is_withheld(driver_type):
    def get_loss(validator, version):
        return math.nan if version and validator.device_id[-1] in "0123" else 0.8**version

    with convert_setup_errors():
        driver = driver_type(create_validators(500), get_loss)
        driver.run_trial()
    assert driver.served_versions == [0]


@pytest.mark.parametrize(
    "check_in_count", [0, expect_failure(24, reason="an open trial keeps their reports")]
)
def test_gains_of_excluded_devices_do_not_outweigh_harm_to_the_others(check_in_count):
    """The exclusion follows `check_in_count` check-ins of the faulty devices."""
    faulty, others = create_validators(200, "faulty"), create_validators(100)
    with convert_setup_errors():
        driver = GateDriver(faulty + others, lambda item, n: (0.1 if item in faulty else 1.2) ** n)
        store_labels(driver.coordinator, {item.device_id: ("firmware=2",) for item in faulty})
        driver.announce_validators()
        driver.publish_version()
        for validator in faulty[:check_in_count]:
            assert driver.check_in(validator)
        driver.validators = others
        driver.run_fleet(2.5)
        change_settings(driver.coordinator, "jobs.excluded=['firmware=2']")
        assert not driver.gate.decisions
        driver.run_fleet(3600)
        assert driver.gate.decisions
    assert driver.served_versions == [0]


@pytest.mark.parametrize(
    "next_version", [None, expect_failure(100, reason="the republished version has no scores")]
)
def test_import_keeps_the_best_loss_of_the_hook(next_version):
    """The hook's limit is 5%, and its losses are 1, 1.04 and 1.08."""
    with convert_setup_errors():
        coordinator = MemoryCoordinator()
        metadata = coordinator.state.metadata
        change_settings(coordinator, HOOK, "evaluation.max_regression_ratio=0.05")
        publish_loss(coordinator, 1.0)
        assert publish_loss(coordinator, 1.04) == metadata.inference_version
        members = list(metadata.members.values())
        record = records.RestoreRecord(coordinator.get_time(), members, next_version)
        assert coordinator.apply_record(record)
        assert coordinator.apply_record(records.StartRecord("first"))
        publish_update(coordinator)
        losses = records.HookLosses(metadata.inference_version, (1.04,))
        verdict = review_version(metadata, metadata.version, {"loss": 1.08}, losses)
    assert not verdict.is_accepted
