"""Guarantee 28: once any devices validate, probes alone serve no version."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from fedpace.ledger import records
from fedpace.ledger.devices import compute_device_key
from fedpace.ledger.snapshot import encode_snapshot
from fedpace.protocol.messages import Feature
from fedpace.rollout.promotion import build_due_record
from fedpace.serving.census import panel
from fedpace.serving.census.coverage import represents_fleet
from fedpace.serving.census.state import Census, Trait
from fedpace.serving.check_ins import build_job_record, should_ask_device
from fedpace.serving.requests import is_confirming
from tests.rollout.test_pins import prepare_pin
from tests.serving.test_probes import DEVICE_COUNT, ProbedFleet
from tests.support.validation import replay_log

DEVICE_IDS = [f"meter-{index}" for index in range(DEVICE_COUNT)]


class ValidatingFleet(ProbedFleet):
    """Probes show a gain. A validator reports the loss `ratio`^version, or nothing without it."""

    def __init__(self, validator_count=0, ratio=None, **options):
        super().__init__()
        self.validator_ids, self.ratio = DEVICE_IDS[:validator_count], ratio
        self.unlogged_ids, self.fixed_losses = [], {}
        self.change_settings(**options)

    def change_settings(self, **options):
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
            losses = self.fixed_losses.get(device_id, losses)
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


@pytest.mark.parametrize("validator_count", [1, 3])
@pytest.mark.parametrize(("ratio", "is_served"), [(0.98, True), (1.05, False)])
def test_few_validators_that_leave_hold_gains_only_after_finding_harm(
    ratio, is_served, validator_count
):
    # A gain must be served long before the default timeout, and harm not even after it.
    options = {} if is_served else {"validator_timeout_seconds": 200}
    fleet = ValidatingFleet(validator_count, ratio, maximum_interval_seconds=100, **options)
    while not fleet.list_evidence("accepted" if is_served else "worse"):
        fleet.train_version()
    fleet.validator_ids, version = [], fleet.state.inference_version
    fleet.train_versions(300)
    assert (fleet.state.inference_version > version) == is_served


def test_few_validators_in_the_canary_channel_are_not_silent():
    fleet = ValidatingFleet(3, 0.98, maximum_interval_seconds=100)
    settings = fleet.state.settings
    settings = replace(settings, rollout=replace(settings.rollout, stages=("99%",)))
    assert fleet.apply_record(records.SettingsRecord(fleet.state.control_epoch, settings))
    while not fleet.list_evidence("accepted"):
        fleet.train_version()
    incarnation = fleet.state.metadata.incarnations["first"]
    record = build_due_record(fleet.state.metadata, "first", incarnation, fleet.get_time())
    assert fleet.apply_record(record) and fleet.state.metadata.channels.release is not None
    fleet.train_versions(200)
    assert set(fleet.list_evidence("accepted")) == {"validation"}


def test_refusal_outlasts_a_pin_of_the_served_weights():
    fleet = ValidatingFleet(3, 1.05, maximum_interval_seconds=100)
    while not fleet.list_evidence("worse"):
        fleet.train_version()
    fleet.validator_ids = []
    assert fleet.apply_record(prepare_pin(fleet))
    fleet.train_versions(200)
    assert not fleet.list_evidence("accepted")


@pytest.mark.parametrize("has_refused", [True, False])
@pytest.mark.parametrize("validator_count", [3, 10])
def test_slow_validator_is_awaited(validator_count, has_refused):
    fleet = ValidatingFleet(validator_count, 0.999, report_timeout_seconds=5)
    slow_id = fleet.validator_ids[0]
    fleet.fixed_losses = {slow_id: (10.0, 30.0)}
    fleet.train_version()
    while has_refused and not fleet.list_evidence("worse"):
        fleet.train_version()
    fleet.unlogged_ids = [slow_id]  # Its uploads show that it is online.
    fleet.train_versions(60)
    assert fleet.state.inference_version == 0
    fleet.unlogged_ids, fleet.fixed_losses = [], {}
    fleet.train_versions(30)
    assert fleet.state.inference_version > 0


def test_validator_outside_the_panel_that_has_left_holds_no_gain():
    fleet = ValidatingFleet(0, 0.98, report_timeout_seconds=2)
    fleet.state.metadata.census.level = 1
    first, second = [name for name in DEVICE_IDS if compute_device_key(name)[0] % 2][:2]
    fleet.validator_ids = [first, second]
    fleet.train_versions(5)
    fleet.validator_ids = [first]
    fleet.train_versions(60)
    assert fleet.state.inference_version > 0


def test_missed_request_does_not_end_validation():
    fleet = ValidatingFleet(1, 0.98, report_timeout_seconds=20)
    while not fleet.state.inference_version:
        fleet.train_version()
    fleet.ratio, version = None, fleet.state.inference_version
    while not fleet.list_evidence("too_few_reports"):
        fleet.train_version()
    fleet.validator_ids = []
    fleet.train_versions(60)
    assert fleet.state.inference_version == version


@pytest.mark.parametrize(("ratio", "reason"), [(0.98, "accepted"), (1.05, "worse")])
def test_two_validators_decide_while_the_third_is_offline(ratio, reason):
    fleet = ValidatingFleet(2, ratio, report_timeout_seconds=20)
    fleet.validate_candidate("offline")
    fleet.train_versions(100)
    assert set(fleet.list_evidence(reason)) == {"validation"}
    assert (fleet.state.inference_version > 0) == (ratio < 1)


@pytest.mark.parametrize("validator_count", [1, 2])
def test_unusable_report_confirms_nothing(validator_count):
    fleet = ValidatingFleet(validator_count, 1.05)
    fleet.fixed_losses = {DEVICE_IDS[0]: (math.nan, math.nan)}
    fleet.train_versions(40)
    assert fleet.state.gate.has_reports and fleet.state.inference_version == 0


@pytest.mark.parametrize("losses", [(math.nan, 1.0), (-1.0, -1.0), (2e-6, 2.01e-6)])
def test_defect_of_one_of_two_validators_does_not_hide_harm(losses):
    fleet = ValidatingFleet(2, 1.05)
    fleet.fixed_losses = {DEVICE_IDS[0]: losses}
    fleet.train_versions(40)
    assert fleet.list_evidence("worse") and fleet.state.inference_version == 0


def test_first_of_the_validators_outside_the_panel_does_not_decide_alone():
    fleet = ValidatingFleet(0, 0.98)
    fleet.state.metadata.census.level = 1
    first, second = [name for name in DEVICE_IDS if compute_device_key(name)[0] % 2][:2]
    fleet.validator_ids, fleet.fixed_losses = [first], {second: (1.0, 3.0)}
    while not fleet.state.gate.has_reports:
        fleet.train_version()
    fleet.validator_ids.append(second)
    fleet.train_versions(10)
    assert fleet.state.inference_version == 0


def test_rare_validator_outside_the_panel_is_awaited():
    fleet = ValidatingFleet(0, 0.999, report_timeout_seconds=2)
    fleet.state.metadata.census.level = 1
    frequent, rare = [name for name in DEVICE_IDS if compute_device_key(name)[0] % 2][:2]
    fleet.fixed_losses = {rare: (10.0, 30.0)}

    def run_cycles(count):
        for _ in range(count):
            fleet.train_versions(30)
            fleet.validate_candidate(rare)

    fleet.validate_candidate(rare)
    run_cycles(1)
    fleet.validator_ids = [frequent]
    run_cycles(5)
    assert fleet.list_evidence("worse") and fleet.state.inference_version == 0
    fleet.fixed_losses = {}
    run_cycles(4)
    assert fleet.state.inference_version > 0


def test_required_mode_cancels_an_open_confirmation():
    """A confirmation checks neither the bounds on the metrics nor the threshold."""
    fleet = ValidatingFleet(3)
    while not is_confirming(fleet.state.gate):
        fleet.train_version()
    fleet.change_settings(mode="required")
    assert fleet.state.gate.trial is None


@pytest.mark.parametrize("is_exclusion", [False, True], ids=["upgrade", "exclusion"])
def test_device_that_has_only_uploaded_does_not_count_against_the_validators(is_exclusion):
    """An upgrade or an exclusion empties the census while jobs are in progress."""
    fleet = ValidatingFleet(DEVICE_COUNT, 1.02)
    fleet.train_versions(5)
    census = fleet.state.metadata.census
    if is_exclusion:  # It keeps the clusterings and the other devices.
        keys = [compute_device_key(name)[0] for name in DEVICE_IDS[4:]]
        panel.remove_devices(census, np.isin(panel.get_rows(census)["key"], keys))
    else:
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
