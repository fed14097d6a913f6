"""Drives the validation gate of a `MemoryCoordinator` with devices whose losses a test chooses."""

import asyncio
import heapq
import itertools
import random
from dataclasses import dataclass

import msgspec

from fedpace.aggregation.replay import replay_publication, select_logged_updates
from fedpace.ledger import records
from fedpace.ledger.machine import apply_record, get_rules
from fedpace.ledger.settings import Settings, ValidationSettings
from fedpace.ledger.snapshot import decode_snapshot, encode_snapshot
from tests.support.core import MEAN_POLICY, MemoryCoordinator


@dataclass(frozen=True)
class Validator:
    device_id: str
    cohort: str = ""
    latency_seconds: float = 2.0


def create_validators(count, name="meter", **options):
    return [Validator(f"{name}-{index}", **options) for index in range(count)]


class GateDriver:
    """`get_loss(validator, version)` is a true loss. Reports add row and model noise."""

    def __init__(
        self,
        validators,
        get_loss,
        *,
        noise=0.02,
        seed=0,
        settings=None,
        format_version=records.FORMAT_VERSION,
        **options,
    ):
        settings = settings or Settings(
            policy=MEAN_POLICY, validation=ValidationSettings(**options)
        )
        self.coordinator = MemoryCoordinator(settings, format_version=format_version)
        self._is_announced = format_version < 4
        self.validators, self.get_loss, self.noise = validators, get_loss, noise
        self.now_seconds, self.request_count = 1000.0, 0
        self.served_versions = [0]
        self._generator, self._reports, self._order = random.Random(seed), [], itertools.count()

    @property
    def metadata(self):
        return self.coordinator.state.metadata

    @property
    def gate(self):
        return self.metadata.gate

    def publish_version(self):
        segment = self.coordinator.prepare_segment([("trainer", self.metadata.version, 1.0)])
        assert self.apply_record(msgspec.structs.replace(segment, time_seconds=self.now_seconds))
        record = self.coordinator.prepare_publication()
        entry = msgspec.structs.replace(record.entry, time_seconds=self.now_seconds)
        assert self.apply_record(msgspec.structs.replace(record, entry=entry))

    def check_in(self, validator):
        """Return the trial that the validator is asked for, and schedule its report."""
        self.announce_validators()
        if not self._log_request(validator):
            return None
        if trial := self.gate.find_requested_trial(validator.device_id, self.now_seconds):
            self.request_count += 1
            time_seconds = self.now_seconds + validator.latency_seconds
            losses = self.compute_losses(validator, trial)
            record = records.ValidationReportRecord(
                time_seconds, trial.number, validator.device_id, *losses, 16
            )
            heapq.heappush(self._reports, (time_seconds, next(self._order), record))
        return trial

    def announce_validators(self):
        """Let the census know all validators at once, so that no trial waits for new devices."""
        if not self._is_announced:
            self._is_announced, candidate, self.gate.candidate = True, self.gate.candidate, None
            for validator in self.validators:
                self._log_request(validator)
            self.gate.candidate = candidate

    def _log_request(self, validator):
        state, arguments = self.coordinator.state, (validator.device_id, validator.cohort)
        if not get_rules(self.metadata).should_log_validator(state, *arguments, self.now_seconds):
            return False
        assert self.apply_record(records.ValidationRequestRecord(self.now_seconds, *arguments))
        return True

    def compute_losses(self, validator, trial):
        scale = self._generator.uniform(0.8, 1.2)
        return [
            self.get_loss(validator, version) * scale * self._generator.gauss(1, self.noise)
            for version in (trial.served_version, trial.candidate.version)
        ]

    def run_fleet(self, duration_seconds, *, check_in_seconds=2.5, version_seconds=None):
        """Random validators check in at a fixed interval, and versions follow at another."""
        stop_seconds, version_time = self.now_seconds + duration_seconds, self.now_seconds
        while self.now_seconds < stop_seconds:
            self.now_seconds += check_in_seconds
            while self._reports and self._reports[0][0] <= self.now_seconds:
                self.apply_record(heapq.heappop(self._reports)[2])
            if version_seconds and self.now_seconds >= version_time + version_seconds:
                self.publish_version()
                version_time = self.now_seconds
            self.check_in(self._generator.choice(self.validators))

    def run_trial(self, duration_seconds=3600, **options):
        """Publish one version, and return the last decision after `duration_seconds`."""
        self.check_in(self.validators[0])
        self.publish_version()
        self.run_fleet(duration_seconds, **options)
        return self.gate.decisions[-1]

    def apply_record(self, record):
        is_valid = self.coordinator.apply_record(record)
        if self.metadata.inference_version != self.served_versions[-1]:
            assert self.metadata.inference_version > self.served_versions[-1]
            self.served_versions.append(self.metadata.inference_version)
        return is_valid

    def change_settings(self, **options):
        settings = self.metadata.settings
        validation = msgspec.structs.replace(settings.validation, **options)
        settings = msgspec.structs.replace(settings, validation=validation)
        assert self.apply_record(records.SettingsRecord(self.metadata.control_epoch, settings))


def replay_log(coordinator, log):
    async def compute_totals(plan):
        return coordinator.compute_totals(plan)

    state, selections = coordinator.create_initial_state(), []
    checkpoint = coordinator.read_checkpoint(state.get_current_entry())
    for sequence, record in enumerate(log, 1):
        if isinstance(record, records.PublicationRecord):
            selections.append(selection := select_logged_updates(state, record))
            checkpoint = coordinator.add_served_weights(selection, checkpoint)
            checkpoint = asyncio.run(
                replay_publication(selection, record, checkpoint, compute_totals)
            )
        apply_record(state, sequence, record)
        if sequence % 7 == 0:
            state = decode_snapshot(b"".join(encode_snapshot(state)))
    return state, selections
