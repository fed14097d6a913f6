"""Between trials of probes, the losses of ordinary updates serve candidates."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedpace.errors import CorruptionError
from fedpace.ledger import records
from fedpace.ledger.snapshot import encode_snapshot
from fedpace.serving import loss_review, trials
from fedpace.serving.census import absence, panel
from fedpace.serving.census.absence import has_cohort_departed
from fedpace.serving.census.state import Census
from fedpace.serving.loss_level import is_rise_excluded
from fedpace.serving.state import Candidate, QueuedCandidate
from tests.policy.properties.fleets import ControlledFleet
from tests.policy.properties.quadratic_task import QuadraticTask
from tests.rollout.test_pins import prepare_pin
from tests.serving.test_verification import list_valid_records, verify_log
from tests.support.validation import replay_log


class SwitchableTask(QuadraticTask):
    """Each update is multiplied by `sign`."""

    sign = 1

    def __init__(self, reporting):
        super().__init__(0, reporting, distance=10.0, noise=1.0)

    def train(self, jobs):
        return [item._replace(delta=self.sign * item.delta) for item in super().train(jobs)]


class BusyFleet(ControlledFleet):
    _TICK_SECONDS, _DEVICE_COUNT, _RUNNING_JOB_COUNT = 2.0, 1000, 60


def list_decisions(fleet, evidence):
    publications = (item for item in fleet.log if isinstance(item, records.PublicationRecord))
    return [
        item for record in publications for item in record.decisions if item.evidence == evidence
    ]


@pytest.fixture
def fleet():
    """The losses have just served a candidate."""
    fleet = BusyFleet(SwitchableTask("loss"))
    for _ in range(200):
        fleet.run_ticks(10)
        if fleet.state.gate.baseline is not None:
            return fleet
    raise AssertionError("the losses served no candidate in 2,000 ticks")


def test_trials_verify_the_weights_that_the_losses_have_served(fleet):
    baseline = fleet.state.gate.baseline
    assert baseline.version < fleet.state.inference_version
    assert baseline.version in fleet.state.list_live_inference()
    losses = fleet.run_ticks(1500)
    assert (losses / np.minimum.accumulate(losses)).max() <= 1.05
    served = {item.candidate_version for item in list_decisions(fleet, "losses")}
    verified = [
        item for item in list_decisions(fleet, "probes") if item.candidate_version in served
    ]
    assert verified[0].served_version < verified[0].candidate_version
    assert verified[0].candidate_loss < verified[0].served_loss
    state, _ = replay_log(fleet, fleet.log)
    assert encode_snapshot(state)[0] == encode_snapshot(fleet.state)[0]


def test_slow_trial_does_not_replace_better_weights_that_the_losses_have_served(monkeypatch):
    """The wait for a large panel's contacts lets the losses overtake a trial's baseline."""
    monkeypatch.setattr(absence, "_MIN_PRESENCE_COUNT", 512)
    fleet = BusyFleet(SwitchableTask("loss"))
    while fleet.state.gate.baseline is None:
        fleet.run_ticks(10)
    test_rising_losses_serve_no_harmful_candidate(fleet)


def test_rising_losses_serve_no_harmful_candidate(fleet):
    fleet._task.sign = -1
    losses = fleet.run_ticks(300)
    assert fleet._task.evaluate(fleet.read_checkpoint().inference).loss > 1.5 * losses[-1]
    assert (losses / np.minimum.accumulate(losses)).max() <= 1.05


@pytest.mark.parametrize(("later_ratio", "is_served"), [(1.0, True), (1.3, False)])
def test_losses_of_earlier_versions_do_not_hide_those_of_the_candidate(
    fleet, later_ratio, is_served
):
    """With long jobs, most arriving losses are those of versions before the candidate."""
    metadata, gate = fleet.state.metadata, fleet.state.gate
    gate.queue = [QueuedCandidate(gate.candidate)]
    version, loss = gate.candidate.version, gate.loss_level.reference
    loss_review.record_reports(metadata, [(version, 1.0, later_ratio * loss)] * 32)
    loss_review.record_reports(metadata, [(version - 1, 1.0, loss)] * 200)
    assert is_rise_excluded(gate.loss_level)
    loss_review.review_losses(fleet.state, has_lagging_statistics=False)
    assert (fleet.state.inference_version == version) == is_served


@pytest.mark.parametrize("is_equal", [True, False], ids=["equal_weights", "earlier_version"])
def test_losses_leave_no_outdated_candidate(fleet, is_equal):
    metadata, gate = fleet.state.metadata, fleet.state.gate
    queued = gate.candidate
    gate.queue = [QueuedCandidate(queued)]
    loss_review.record_reports(metadata, [(queued.version, 1.0, gate.loss_level.reference)] * 232)
    gate.candidate = replace(queued, version=queued.version + 1) if is_equal else gate.baseline
    loss_review.review_losses(fleet.state, has_lagging_statistics=False)
    assert (fleet.state.inference_version, gate.candidate) == (queued.version, None)


def test_no_trial_starts_between_equal_weights(fleet):
    metadata, gate = fleet.state.metadata, fleet.state.gate
    trials.cancel_trial(metadata)
    gate.candidate, gate.probe_credit = Candidate(metadata.version, metadata.inference), 1.0
    trials.start_trial_if_due(metadata, records.Evidence.PROBES)
    assert (gate.trial, gate.candidate) == (None, None)


@pytest.mark.parametrize(
    ("reason", "slope_score", "expected"),
    [("not_better", -0.1, True), ("not_better", -4.0, False), ("worse", 0.0, False)],
)
def test_only_a_trial_without_a_finding_keeps_the_trust(fleet, reason, slope_score, expected):
    gate = fleet.state.gate
    loss_review.record_reports(fleet.state.metadata, [(0, 1.0, gate.loss_level.reference)] * 200)
    decision = replace(gate.decisions[-1], reason=reason, slope_score=slope_score)
    assert loss_review.is_trial_undecided(gate, decision) == expected


def test_losses_serve_nothing_after_a_rollback_until_a_trial_gains(fleet):
    fleet.roll_back(fleet.state.versions[fleet.state.inference_version])
    assert fleet.state.gate.list_retained() == []
    version = fleet.state.inference_version
    while fleet.state.inference_version == version and fleet.get_time() < 86400:
        fleet.run_ticks(1)
    assert fleet.state.gate.decisions[-1].evidence == "probes"


@pytest.mark.parametrize(
    ("table", "fields"),
    [("rollout", {"promotion": "manual"}), ("validation", {"mode": "required"})],
)
def test_losses_bypass_neither_a_promotion_nor_required_validation(fleet, table, fields):
    settings, version = fleet.state.settings, fleet.state.inference_version
    settings = replace(settings, **{table: replace(getattr(settings, table), **fields)})
    assert fleet.apply_record(records.SettingsRecord(fleet.state.control_epoch, settings))
    fleet.run_ticks(300)
    assert fleet.state.inference_version == version


@pytest.mark.parametrize(
    ("tables", "is_served"),
    [
        pytest.param({}, True, id="unchanged"),
        pytest.param({"rollout": {"stages": ("10%",)}}, False, id="stages"),
        pytest.param({"evaluation": {"hook": "hooks:score"}}, False, id="hook"),
        pytest.param(
            {"validation": {"mode": "required"}, "detection": {"false_alarm_rate": 0.01}},
            False,
            id="threshold",
        ),
    ],
)
def test_losses_bypass_no_stage_hook_or_threshold(fleet, tables, is_served):
    settings, version = fleet.state.settings, fleet.state.inference_version
    changes = {name: replace(getattr(settings, name), **fields) for name, fields in tables.items()}
    settings = replace(settings, **changes)
    assert fleet.apply_record(records.SettingsRecord(fleet.state.control_epoch, settings))
    fleet.run_ticks(300)
    assert (fleet.state.inference_version > version) == is_served


def test_losses_serve_nothing_under_a_pin_after_a_trial_gains(fleet):
    version = fleet.state.inference_version
    assert fleet.apply_record(prepare_pin(fleet))
    fleet.run_ticks(1000)
    assert fleet.state.gate.trust_end_seconds > fleet.get_time()
    assert fleet.state.inference_version == version


def test_verification_detects_an_altered_decision_of_the_losses(fleet):
    fleet.run_ticks(30)
    decision, log = list_decisions(fleet, "losses")[0], list_valid_records(fleet)
    index = next(i for i, item in enumerate(log) if decision in getattr(item, "decisions", ()))
    altered = replace(decision, candidate_version=decision.candidate_version + 1)
    decisions = tuple(altered if item == decision else item for item in log[index].decisions)
    log[index] = replace(log[index], decisions=decisions)
    with pytest.raises(CorruptionError, match="validation decisions"):
        verify_log(fleet, log)


def test_only_trials_serve_a_fleet_without_losses():
    fleet = BusyFleet(SwitchableTask("nothing"))
    fleet.run_ticks(1000)
    assert fleet.state.inference_version > 0
    assert list_decisions(fleet, "losses") == []


@pytest.mark.parametrize(("later_count", "expected"), [(8, False), (24, True)])
def test_declared_cohort_departs_once_it_has_missed_several_contacts(later_count, expected):
    census = Census()
    for index in range(100 + later_count):
        cohort = "north" if index % 4 == 3 and index < 100 else ""
        panel.record_profile(census, index, cohort, False, float(index))
    assert has_cohort_departed(census, 0.0) == expected
    assert not has_cohort_departed(census, 100.0)
