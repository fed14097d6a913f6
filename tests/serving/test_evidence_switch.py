"""Guarantee 28: once any devices validate, probes alone serve no version."""

import pytest
from msgspec.structs import replace

from fedpace.ledger import records
from fedpace.ledger.snapshot import encode_snapshot
from fedpace.protocol.messages import Feature
from fedpace.serving.census.coverage import represents_fleet
from fedpace.serving.census.state import Census, Trait
from fedpace.serving.check_ins import build_job_record, should_ask_device
from tests.serving.test_probes import DEVICE_COUNT, ProbedFleet
from tests.support.validation import replay_log

DEVICE_IDS = [f"meter-{index}" for index in range(DEVICE_COUNT)]


class ValidatingFleet(ProbedFleet):
    """Probes show a gain. A validator reports the loss `ratio`^version, or nothing without it."""

    def __init__(self, validator_count=0, ratio=None, **options):
        super().__init__()
        self.validator_ids, self.ratio = DEVICE_IDS[:validator_count], ratio
        self.unlogged_ids = []
        validation = replace(self.state.settings.validation, **options)
        settings = replace(self.state.settings, validation=validation)
        assert self.apply_record(records.SettingsRecord(self.state.control_epoch, settings))

    def start_job(self, device_id):
        if device_id in self.unlogged_ids:
            return
        features = {Feature.VALIDATION} if device_id in self.validator_ids else set()
        if features:
            self.validate_candidate(device_id)
        if record := build_job_record(self.state, device_id, "", features, self.get_time()):
            self.apply_record(record)

    def validate_candidate(self, device_id):
        now_seconds = self.get_time()
        if not should_ask_device(self.state, device_id, "", set(), now_seconds):
            return
        assert self.apply_record(records.ValidationRequestRecord(now_seconds, device_id, ""))
        if self.ratio and (trial := self.state.gate.find_requested_trial(device_id, now_seconds)):
            versions = trial.served_version, trial.candidate.version
            losses = [self._generator.normal(1, 0.001) * self.ratio**item for item in versions]
            report = records.ValidationReportRecord(
                now_seconds, trial.number, device_id, *losses, 16
            )
            assert self.apply_record(report)

    def list_evidence(self, reason):
        return [item.evidence for item in self.state.gate.decisions if item.reason == reason]


@pytest.mark.parametrize("validator_count", [DEVICE_COUNT, 2])
@pytest.mark.parametrize("mode", ["auto", "required"])
def test_open_trial_of_probes_serves_nothing_once_devices_validate(mode, validator_count):
    fleet = ValidatingFleet(mode=mode)
    fleet.train_versions(8)  # In mode "auto", version 8 starts the first trial of probes.
    assert (fleet.state.gate.trial is not None) == (mode == "auto")
    fleet.validator_ids = DEVICE_IDS[:validator_count]
    fleet.train_versions(30)
    assert fleet.state.inference_version == 0, fleet.state.gate.decisions


@pytest.mark.parametrize("validator_count", [1, 3, 8])
def test_few_validators_withhold_what_probes_favour(validator_count):
    fleet = ValidatingFleet(validator_count, 1.02)
    fleet.train_versions(80)
    assert "probes" in fleet.list_evidence("cancelled")
    assert fleet.state.inference_version == 0


@pytest.mark.parametrize("ratio", [0.98, 1.0])
@pytest.mark.parametrize("validator_count", [1, 3, 8])
def test_few_validators_confirm_what_probes_favour(validator_count, ratio):
    fleet = ValidatingFleet(validator_count, ratio)
    fleet.train_versions(120)
    assert fleet.read_served_weights()[:3] == pytest.approx([1, 1, 1], abs=0.05)
    assert set(fleet.list_evidence("accepted")) == {"validation"}
    state, _ = replay_log(fleet, fleet.log)
    assert encode_snapshot(state)[0] == encode_snapshot(fleet.state)[0]


def test_tolerated_regressions_of_few_validators_do_not_add_up():
    fleet = ValidatingFleet(3, 1.001)
    fleet.train_versions(150)
    assert 1 < 1.001**fleet.state.inference_version < 1.025


def test_few_validators_do_not_serve_what_probes_refuse():
    fleet = ValidatingFleet(3, 0.9)
    fleet._sign = -1
    fleet.train_versions(60)
    assert fleet.state.inference_version == 0


@pytest.mark.parametrize(("ratio", "is_served"), [(0.98, True), (1.05, False)])
def test_few_validators_that_leave_hold_gains_only_after_finding_harm(ratio, is_served):
    fleet = ValidatingFleet(3, ratio, maximum_interval_seconds=1000)
    while not {"accepted", "worse"} & {item.reason for item in fleet.state.gate.decisions}:
        fleet.train_version()
    fleet.validator_ids, version = [], fleet.state.inference_version
    for _ in range(100):
        fleet.state.metadata.time_seconds += 20
        fleet.train_version()
    assert (fleet.state.inference_version > version) == is_served


def test_device_that_has_only_uploaded_does_not_count_against_the_validators():
    """An upgrade or an exclusion empties the census while jobs are in progress."""
    fleet = ValidatingFleet(DEVICE_COUNT, 1.02)
    fleet.train_versions(5)
    census = fleet.state.metadata.census = Census()
    fleet.unlogged_ids = DEVICE_IDS[4:]
    fleet.train_versions(30)
    assert {item.evidence for item in fleet.state.gate.decisions} == {"validation"}
    assert represents_fleet(census, Trait.VALIDATES)
    fleet.unlogged_ids, fleet.validator_ids = [], DEVICE_IDS[:4]
    fleet.train_version()
    assert not represents_fleet(census, Trait.VALIDATES)


def test_trial_without_reports_does_not_replace_the_validators():
    fleet = ValidatingFleet(DEVICE_COUNT, 1.02, report_timeout_seconds=1)
    fleet.train_versions(5)
    fleet.ratio = None
    fleet.train_versions(60)
    assert fleet.list_evidence("too_few_reports")
    assert {item.evidence for item in fleet.state.gate.decisions} == {"validation"}
