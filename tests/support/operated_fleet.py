"""A small fleet that runs in rounds on a `MemoryCoordinator`, and the commands of its operator."""

import copy
from contextlib import suppress

import msgspec
import numpy as np

from fedpace.deployment.overrides import override_settings
from fedpace.errors import InputError
from fedpace.ledger import records
from fedpace.ledger.devices import compute_device_key
from fedpace.ledger.settings import Settings
from fedpace.ledger.snapshot import decode_snapshot, encode_snapshot
from fedpace.model.encoding import decode_vector
from fedpace.protocol.messages import Feature
from fedpace.rollout import membership, stage_trials
from fedpace.rollout.promotion import build_due_record
from fedpace.server.publication.upgrader import build_upgrade_record
from fedpace.server.settings_check import validate_policy
from fedpace.serving.check_ins import build_job_record, should_ask_device
from fedpace.serving.hook import is_evaluation_due
from fedpace.serving.hook_review import review_version
from tests.support.core import SCHEMA, MemoryCoordinator
from tests.support.rollout import prepare_channel_record, store_labels

DEVICE_IDS = [f"meter-{index}" for index in range(24)]
ROUND_SECONDS = 60.0


class OperatedFleet(MemoryCoordinator):
    """Updates lead to `target`, and the loss is lowest at `optimum`. Reports take one round."""

    def __init__(self, assignments, format_version, *, has_validators):
        self.now_seconds, self.target, self.optimum = 1.0, 2.0, 2.0
        self.has_validators, self._reports = has_validators, []
        self._generator = np.random.default_rng(0)
        settings = override_settings(Settings(), assignments).resolve_defaults(format_version)
        super().__init__(settings, SCHEMA, np.ones(SCHEMA.size, np.float32), format_version)
        self._label_devices(0)

    def copy_fleet(self):
        """Return an independent fleet. Records and stored bytes are immutable and shared."""
        fleet = copy.copy(self)
        vars(fleet).update({name: copy.copy(value) for name, value in vars(self).items()})
        fleet._generator = copy.deepcopy(self._generator)
        fleet.state = decode_snapshot(b"".join(encode_snapshot(self.state)))
        return fleet

    def get_time(self):
        return self.now_seconds

    def compute_loss(self, stored):
        weights = decode_vector(self.schema, self.contents[stored.extent])
        return 0.01 + float(np.mean((weights - self.optimum) ** 2))

    def run_round(self):
        """Half of the devices check in, and then the publisher's jobs run."""
        self.now_seconds += ROUND_SECONDS
        reports, self._reports = self._reports, []
        for report in reports:
            self.apply_record(msgspec.structs.replace(report, time_seconds=self.now_seconds))
        self._check_in(DEVICE_IDS[int(self.now_seconds / ROUND_SECONDS) % 2 :: 2])
        if self.state.updates.pending_count:
            self.publish_version()
        metadata = self.state.metadata
        if is_evaluation_due(metadata):
            self._evaluate_version(self.state.get_current_entry())
        incarnation = metadata.incarnations["first"]
        if record := build_due_record(metadata, "first", incarnation, self.now_seconds):
            assert self.apply_record(record)

    def run_until(self, predicate, max_round_count):
        for _ in range(max_round_count):
            if predicate():
                return True
            self.run_round()
        return predicate()

    def _check_in(self, device_ids):
        state, uploads, entry = self.state, [], self.state.get_current_entry()
        features = {Feature.VALIDATION} if self.has_validators else set()
        weights = decode_vector(self.schema, self.contents[entry.training.extent])
        for name in device_ids:
            if features:
                self._validate_model(name, features)
            if state.is_paused or membership.is_excluded(state, compute_device_key(name)):
                continue
            if record := build_job_record(state, name, "", features, self.now_seconds):
                self.apply_record(record)
            noise = self._generator.normal(0, 0.02, SCHEMA.size)
            uploads.append((name, entry.version, 0.1 * (self.target - weights + noise)))
        if uploads:
            segment = self.prepare_segment(uploads)
            segment.headers[:] = [
                msgspec.structs.replace(item, training_loss=self._measure_loss(entry.training))
                for item in segment.headers
            ]
            assert self.apply_record(segment)

    def _measure_loss(self, stored):
        return self.compute_loss(stored) * self._generator.uniform(0.98, 1.02)

    def _validate_model(self, device_id, features):
        state, now_seconds, trial = self.state, self.now_seconds, None
        if request := stage_trials.build_request(state, device_id, features, now_seconds):
            assert self.apply_record(request)
            trial = stage_trials.find_comparison(state.metadata, request)
        elif should_ask_device(state, device_id, "", features, now_seconds):
            self.apply_record(records.ValidationRequestRecord(now_seconds, device_id, ""))
            trial = state.gate.find_requested_trial(device_id, now_seconds)
        if trial is not None:
            assert trial.served_version == state.inference_version
            losses = map(self._measure_loss, (state.inference, trial.candidate.weights))
            self._reports.append(
                records.ValidationReportRecord(0.0, trial.number, device_id, *losses, 16)
            )

    def _evaluate_version(self, entry):
        metadata = self.state.metadata
        served_losses = 12 * (self.compute_loss(metadata.inference),)
        losses = records.HookLosses(metadata.inference_version, served_losses)
        scores = {"loss": self.compute_loss(entry.inference)}
        verdict = review_version(metadata, entry.version, scores, losses)
        hook = metadata.settings.evaluation.hook
        record = records.EvaluationRecord(entry.version, entry.inference, *verdict, hook, losses)
        assert self.apply_record(record)

    def _label_devices(self, shift):
        regions = ("north", "south", "west")
        store_labels(
            self,
            {
                name: (f"region={regions[(index // 2 + shift) % len(regions)]}",)
                for index, name in enumerate(DEVICE_IDS)
            },
        )

    def change_settings(self, *assignments):
        state = self.state
        settings = override_settings(state.settings, assignments)
        settings = settings.resolve_defaults(state.format_version)
        pace = validate_policy(settings.policy, state.format_version)
        assert self.apply_record(records.SettingsRecord(state.control_epoch, settings, pace))

    def change_channels(self, action, **options):
        with suppress(InputError):  # A node refuses such a command before it logs anything.
            assert self.apply_record(prepare_channel_record(self, action, **options))

    def upgrade_format(self):
        if self.state.format_version < records.FORMAT_VERSION:
            assert self.apply_record(build_upgrade_record(self.state.metadata))

    def restart_node(self):
        self.state = decode_snapshot(b"".join(encode_snapshot(self.state)))
        assert self.apply_record(records.StartRecord("first"))

    def set_paused(self, is_paused):
        assert self.apply_record(records.PauseRecord(self.state.control_epoch, is_paused))

    def roll_back(self):
        entry = self.state.versions[self.state.inference_version]
        record = msgspec.structs.replace(self.prepare_rollback(entry), training=entry.inference)
        assert self.apply_record(record)

    def relabel_devices(self):
        self._label_devices(self.state.metadata.labels.revision)
