"""Trials of probes: what devices and the policy see, and what replay and other records do."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedpace.errors import CorruptionError
from fedpace.ledger import records
from fedpace.ledger.check_in import get_job_terms
from fedpace.ledger.settings import Settings, ValidationSettings
from fedpace.ledger.snapshot import encode_snapshot
from fedpace.ledger.updates import Outcome
from fedpace.policy.interface import PolicySpec
from fedpace.protocol.messages import Feature
from fedpace.serving.hold import get_hold
from fedpace.serving.requests import can_probe
from tests.support.core import MEAN_POLICY, MemoryCoordinator
from tests.support.validation import replay_log

DEVICE_COUNT = 12


class ProbedFleet(MemoryCoordinator):
    """All devices train on each version. Their optimum is 1, and the last value is frozen."""

    def __init__(self, *, reports_loss=True, sign=1, work_fraction=1.0):
        settings = Settings(MEAN_POLICY, validation=ValidationSettings(probes="on"))
        super().__init__(settings, weights=np.float32([0, 0, 0, 0.1]))
        self._generator = np.random.default_rng(0)
        self._reports_loss, self._sign, self._work_fraction = reports_loss, sign, work_fraction

    def train_version(self):
        """Return the updates."""
        entry, weights = self.state.get_current_entry(), self.read_checkpoint().training
        errors = (self._generator.normal(1, 0.05, (DEVICE_COUNT, 4)) - weights) * [1, 1, 1, 0]
        names, updates = [f"meter-{index}" for index in range(DEVICE_COUNT)], 0.05 * errors
        for name in names:
            self.start_job(name)
        segment = self.prepare_segment(
            [
                (name, entry.version, self._sign * item)
                for name, item in zip(names, updates, strict=True)
            ]
        )
        losses = (
            np.square(errors).sum(axis=1).tolist() if self._reports_loss else [None] * len(names)
        )
        headers = [
            replace(header, training_loss=loss, work_fraction=self._work_fraction)
            for header, loss in zip(segment.headers, losses, strict=True)
        ]
        assert self.apply_record(replace(segment, headers=headers))
        self.publish_version()
        return updates

    def train_versions(self, count):
        for _ in range(count):
            self.train_version()

    def train_until_probe(self, arm):
        for _ in range(100):
            self.train_version()
            if (probe := self.state.get_current_entry().probe) and probe.arm == arm:
                return
        raise AssertionError(f"no probe of arm={arm} was published")

    def read_candidate(self):
        return self.read_checkpoint(
            self.state.versions[self.state.gate.trial.candidate.version]
        ).inference


@pytest.mark.parametrize("reports_loss", [True, False])
def test_gains_are_served_and_a_frozen_value_keeps_its_bits(reports_loss):
    fleet = ProbedFleet(reports_loss=reports_loss)
    for _ in range(120):
        fleet.train_version()
        assert fleet.read_checkpoint().training[3] == np.float32(0.1)
    assert fleet.read_served_weights()[:3] == pytest.approx([1, 1, 1], abs=0.05)
    assert {decision.evidence for decision in fleet.state.gate.decisions} == {"probes"}


def test_losses_withhold_what_the_slopes_of_faulty_firmware_favour():
    fleet = ProbedFleet(sign=-1)
    fleet.train_versions(60)
    decision = fleet.state.gate.decisions[-1]
    assert (decision.reason, decision.slope_score < -10) == ("worse", True)
    assert fleet.state.inference_version == 0
    assert get_hold(fleet.state.metadata).cause == "worse"


@pytest.mark.parametrize(("arm", "position"), [(0, 0), (1, 0.5), (2, 1)])
def test_probe_measures_a_slope_and_leaves_training_unchanged(arm, position):
    fleet = ProbedFleet()
    fleet.train_until_probe(arm)
    served, candidate, probe = (
        fleet.read_served_weights(),
        fleet.read_candidate(),
        fleet.read_checkpoint(),
    )
    np.testing.assert_allclose(probe.training, served + position * (candidate - served), rtol=1e-6)
    version, updates = fleet.state.version, fleet.train_version()
    slopes = [slope for _, slope in fleet.log[-1].probe_slopes]
    assert slopes == pytest.approx(updates @ (served - candidate), rel=1e-4)
    assert fleet.get_update("meter-0", version)["weight"] == 0
    # This policy's inference weights are its training weights.
    np.testing.assert_array_equal(fleet.read_checkpoint().training, probe.inference)


@pytest.mark.timeout(60)
def test_candidate_whose_probes_are_refused_on_a_quarter_of_the_fleet_is_withheld():
    """A node refuses an upload with a non-finite loss, so the ledger has only the job's start."""

    class FailingFleet(ProbedFleet):
        def prepare_segment(self, uploads):
            is_trained = bool(self.read_checkpoint().training[0])
            return super().prepare_segment(uploads[3 * is_trained :])

        def train_version(self):
            updates = 0.05 * (
                self._generator.normal(1, 0.05, (DEVICE_COUNT, 4)) - self.read_checkpoint().training
            )
            names = [f"meter-{index}" for index in range(DEVICE_COUNT)]
            for name in names:
                self.start_job(name)
            uploads = [
                (name, self.state.version, item) for name, item in zip(names, updates, strict=True)
            ]
            assert self.apply_record(self.prepare_segment(uploads))
            self.publish_version()

    fleet = FailingFleet()
    fleet.train_versions(300)
    assert fleet.state.inference_version == 0


def test_only_a_probe_has_the_shortest_deadline():
    fleet = ProbedFleet()
    fleet.train_until_probe(0)
    assert get_job_terms(fleet.state, {Feature.DEADLINE}).deadline_seconds == 0.001
    assert get_job_terms(fleet.state, set()).deadline_seconds == 0
    fleet.train_version()
    assert get_job_terms(fleet.state, {Feature.DEADLINE}).deadline_seconds == 0


def test_rollback_during_a_probe_continues_from_the_restored_weights():
    fleet = ProbedFleet()
    fleet.train_versions(20)
    fleet.train_until_probe(1)
    assert fleet.apply_record(fleet.prepare_rollback(fleet.state.versions[0]))
    assert fleet.state.gate.decisions[-1].reason == "cancelled"
    fleet.train_version()
    assert fleet.read_checkpoint().training[:3] == pytest.approx([0.05] * 3, abs=0.01)


def test_lost_candidate_ends_its_trial_and_training_continues():
    fleet = ProbedFleet()
    fleet.train_until_probe(1)
    extent = fleet.state.gate.trial.candidate.weights.extent
    content, fleet.contents[extent] = fleet.contents[extent], b"damaged"
    fleet.train_version()
    assert fleet.state.gate.decisions[-1].reason == "cancelled"
    fleet.contents[extent] = content
    fleet.train_versions(40)
    assert fleet.state.inference_version > 0
    replay_log(fleet, fleet.log)


@pytest.mark.filterwarnings("error::RuntimeWarning")
def test_work_fraction_that_rounds_to_zero_is_measured():
    fleet = ProbedFleet(work_fraction=1e-300)
    fleet.train_versions(30)
    assert fleet.state.inference_version > 0


def test_replay_through_snapshots_gives_the_same_decisions():
    fleet = ProbedFleet()
    fleet.train_versions(60)
    state, _ = replay_log(fleet, fleet.log)
    assert fleet.state.gate.logged_decision_count >= 2
    assert encode_snapshot(state)[0] == encode_snapshot(fleet.state)[0]


def test_replay_detects_an_altered_slope():
    fleet = ProbedFleet()
    fleet.train_until_probe(1)
    fleet.train_version()
    (index, slope), *others = fleet.log[-1].probe_slopes
    altered = replace(fleet.log[-1], probe_slopes=((index, -slope), *others))
    with pytest.raises(CorruptionError, match="probe slopes"):
        replay_log(fleet, [*fleet.log[:-1], altered])


def test_repeated_job_record_changes_nothing():
    fleet = ProbedFleet()
    fleet.train_until_probe(1)
    record = records.JobRecord(fleet.get_time(), "meter-0", fleet.state.version, "", False)
    assert [fleet.apply_record(record) for _ in range(2)] == [True, False]


@pytest.mark.parametrize(
    ("policy", "options", "expected"),
    [
        (PolicySpec(), {}, True),
        (PolicySpec(), {"mode": "off"}, True),
        (PolicySpec(), {"mode": "required"}, False),
        (PolicySpec(), {"probes": "off"}, False),
        (PolicySpec(options={"divergence_guard": False}), {}, False),
        (PolicySpec("fedbuff"), {}, False),
        (PolicySpec("fedbuff"), {"probes": "on"}, True),
    ],
)
def test_only_the_default_policy_is_probed_by_default(policy, options, expected):
    settings = Settings(policy, validation=ValidationSettings(**options)).resolve_defaults()
    assert can_probe(MemoryCoordinator(settings).state.metadata) == expected


def test_probe_update_that_a_raised_staleness_bound_rescues_has_no_weight():
    fleet = ProbedFleet()
    fleet.train_until_probe(0)
    state, probe_version = fleet.state, fleet.state.version
    fleet.train_versions(2)
    fleet.upload_updates(("late-meter", probe_version, 1.0))
    for max_staleness in (1, 1000):
        settings = replace(state.settings, max_staleness=max_staleness)
        assert fleet.apply_record(records.SettingsRecord(state.control_epoch, settings))
    assert state.metadata.minimum_base_version > probe_version
    [number] = state.updates.get_pending_numbers()
    fleet.publish_version()
    [row] = state.updates.copy_rows(np.array([number]))
    assert (row["outcome"], row["weight"]) == (Outcome.APPLIED, 0)


def test_device_that_checks_in_but_never_uploads_does_not_hold_a_trial():
    fleet = ProbedFleet()
    for _ in range(40):
        for name in ("display-0", "display-1", "display-2"):
            fleet.start_job(name)
        fleet.train_version()
    assert fleet.state.inference_version > 0
