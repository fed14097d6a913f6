"""Whole histories from a seed: a fleet on a virtual clock, and an operator who acts at random.

The fleet minimizes a quadratic loss. The seed selects its size, settings, noise, reported losses,
validators and outage, so plateaus, equal weights and degenerate losses are frequent.
"""

import heapq
import itertools
import math
import random
from contextlib import suppress

import msgspec
import numpy as np

from fedpace.client.job import ValidationResult
from fedpace.deployment.overrides import override_settings
from fedpace.errors import InputError
from fedpace.ledger import records
from fedpace.ledger.census_updates import find_presence_key, needs_check_in_count
from fedpace.ledger.devices import compute_device_key
from fedpace.ledger.settings import Settings
from fedpace.model.compact import round_weights
from fedpace.model.encoding import compute_digest, decode_vector
from fedpace.protocol.messages import Feature
from fedpace.rollout import membership, stage_trials
from fedpace.rollout.promotion import build_due_record
from fedpace.server.settings_check import validate_policy
from fedpace.serving.check_ins import build_job_record, should_ask_device
from fedpace.serving.hook import is_evaluation_due
from fedpace.serving.hook_review import MissingLossError, review_version
from tests.support.core import SCHEMA, MemoryCoordinator
from tests.support.rollout import prepare_channel_record, prepare_label_records

REGION_COUNT = 4
_HOOK = "evaluation.hook=tests.support.hooks:measure_distance"  # It only has to be importable.
_STAGES = 'rollout.stages=["region=r0", "50%"]'
_DETECTOR = ["validation.mode=required", "detection.false_alarm_rate=0.1"]
_INITIAL_SETTINGS = [
    [],
    [],
    ["scheduling.inference_encoding=float16"],
    [_HOOK],
    [_STAGES],
    [_STAGES, "scheduling.inference_encoding=float16"],
    ["validation.mode=required"],
    ["policy.name=fedbuff", _STAGES],
    _DETECTOR,
    [*_DETECTOR, _STAGES],
]
_SETTING_CHANGES = [
    _HOOK,
    "evaluation.hook=",
    _STAGES,
    "rollout.stages=[]",
    "rollout.promotion=manual",
    "rollout.promotion=evidence",
    *(f"validation.mode={mode}" for mode in ("auto", "required", "off")),
    *(f"validation.probes={mode}" for mode in ("auto", "on", "off")),
    *(f"policy.name={name}" for name in ("fedpace", "fedpace", "fedbuff", "fedasync")),
    *(f"scheduling.inference_encoding={name}" for name in ("float16", "float32")),
    *(f"max_staleness={count}" for count in (3, 5000, 5000)),
    *(f"minimum_device_count={count}" for count in (1, 1, 5)),
    'jobs.excluded=["region=r1"]',
    "jobs.excluded=[]",
]
_REPORTED_LOSSES = {
    "true": lambda loss, generator: loss,
    "none": lambda loss, generator: None,
    "rare": lambda loss, generator: loss if generator.random() < 0.1 else None,
    "zero": lambda loss, generator: 0.0,
    "negative": lambda loss, generator: loss - 1,
    "heavy": lambda loss, generator: loss * generator.paretovariate(1.2),
    "absurd": lambda loss, generator: loss if generator.random() < 0.9 else 1e38,
}


class RandomHistory(MemoryCoordinator):
    """`observe_record(history, record, is_valid)` is called after each record."""

    def __init__(self, seed, format_version=records.FORMAT_VERSION, observe_record=None):
        generator = self._generator = random.Random(seed)
        self._noise = np.random.default_rng(seed)
        self.now_seconds, self._observe_record = 0.0, observe_record
        assignments = ["rollout.stage_seconds=1200", *generator.choice(_INITIAL_SETTINGS)]
        settings = override_settings(Settings(), assignments).resolve_defaults(format_version)
        weights = np.full(SCHEMA.size, generator.choice([0.0, 0.1, 0.1, 1.0]), np.float32)
        super().__init__(settings, SCHEMA, weights, format_version)
        self.device_count = generator.choice([3, 7, 30, 100, 100, 300, 1200])
        self._noise_scale = generator.choice([0.0, 0.0, 0.01, 0.3])
        self._optima = 1 + generator.choice([0, 0, 0.5]) * self._noise.standard_normal(
            (REGION_COUNT, SCHEMA.size)
        )
        self._report_loss = _REPORTED_LOSSES[
            generator.choice(["true", "true", "true", "none", *_REPORTED_LOSSES])
        ]
        is_required = settings.validation.mode == "required"
        self._validator_share = 1.0 if is_required else generator.choice([0, 0, 0, 0.1, 1, 1])
        self._has_cohorts, self._faulty_share = generator.random() < 0.3, generator.random() - 0.8
        outage_start = generator.uniform(1500, 1500 + min(30_000, 600_000 / self.device_count))
        self._outage_start = generator.choice([math.inf, outage_start])
        self._command_seconds = generator.choice([math.inf, 600, 3000, 10_000])
        self._events, self._order = [], itertools.count()
        self._check_in_count, self._failure_count, self._entries = 0, 0, []
        self._label_devices(range(self.device_count))
        for index in range(self.device_count):
            self._schedule(generator.uniform(0, 900), self._check_in, index)
        self._schedule(self._command_seconds, self._run_command)
        self._schedule(60, self._run_jobs)

    def get_time(self):
        return self.now_seconds

    def apply_record(self, record):
        is_valid = super().apply_record(record)
        if self._observe_record:
            self._observe_record(self, record, is_valid)
        return is_valid

    def store_weights(self, vector, rounding_tolerance=0.0):
        stored = super().store_weights(vector)
        if (rounded := round_weights(self.schema, vector, rounding_tolerance)) is None:
            return stored
        compact = records.CompactForm(int(rounded.encoding), compute_digest(rounded.payload))
        return msgspec.structs.replace(stored, compact=compact)

    def run_history(self, record_count, max_seconds=3 * 86400):
        """Run until the log has `record_count` records, and then resolve the pending updates."""
        while len(self.log) < record_count and self.now_seconds < max_seconds:
            if self.state.get_publication_time() <= self._events[0][0]:
                self._publish_due_version()
            else:
                seconds, _, function, arguments = heapq.heappop(self._events)
                self.now_seconds = max(self.now_seconds, seconds)
                function(*arguments)
        while self.state.updates.pending_count:
            self._publish_due_version()

    def _publish_due_version(self):
        self.now_seconds = float(max(self.now_seconds, self.state.get_publication_time()))
        self.publish_version()
        self._entries.append(self.state.get_current_entry())

    def _schedule(self, delay_seconds, function, *arguments):
        event = self.now_seconds + delay_seconds, next(self._order), function, arguments
        heapq.heappush(self._events, event)

    def _read_weights(self, stored):
        return decode_vector(self.schema, self.contents[stored.extent])

    def _compute_loss(self, stored, index=None):
        optima = self._optima if index is None else self._optima[index % REGION_COUNT]
        return float(np.mean((optima - self._read_weights(stored)) ** 2))

    def _check_in(self, index):
        state, now, device_id = self.state, self.now_seconds, f"meter-{index}"
        interval_seconds = 300 * 4 ** (index * 0.618 % 1) * self._generator.uniform(0.9, 1.1)
        self._schedule(interval_seconds, self._check_in, index)
        if index % REGION_COUNT == 3 and 0 <= now - self._outage_start < 4 * 3600:
            return
        self._check_in_count += 1
        cohort = f"c{index % REGION_COUNT}" if self._has_cohorts else ""
        features = {Feature.VALIDATION} if index * 0.377 % 1 < self._validator_share else set()
        if features and not state.is_paused:
            self._request_validation(index, cohort, features)
        is_waiting = (
            state.is_paused
            or state.find_base_version(device_id) >= state.version
            or membership.is_excluded(state, compute_device_key(device_id))
        )
        if not is_waiting:
            if record := build_job_record(state, device_id, cohort, features, now):
                self.apply_record(record)
            job_seconds = self._generator.uniform(5, 60) * (30 if index % 10 == 9 else 1)
            self._schedule(job_seconds, self._upload_update, index, state.get_current_entry())
        elif state.find_device(device_id) and (key := find_presence_key(state, device_id, now)):
            self.apply_record(records.PresenceRecord(now, [key]))

    def _upload_update(self, index, entry):
        error = self._optima[index % REGION_COUNT] - self._read_weights(entry.training)
        update = 0.05 * (error + self._noise_scale * self._noise.standard_normal(len(error)))
        if index * 0.727 % 1 < self._faulty_share and self.now_seconds > 7200:
            update = np.full(len(error), 0.5)
        record = self.prepare_segment([(f"meter-{index}", entry.version, update)])
        loss = self._report_loss(self._compute_loss(entry.training, index), self._generator)
        record.headers[0] = msgspec.structs.replace(record.headers[0], training_loss=loss)
        self.apply_record(record)

    def _request_validation(self, index, cohort, features):
        state, now, device_id = self.state, self.now_seconds, f"meter-{index}"
        if request := stage_trials.build_request(state, device_id, features, now):
            self.apply_record(request)
            trial = stage_trials.find_comparison(state.metadata, request)
        elif should_ask_device(state, device_id, cohort, features, now):
            self.apply_record(records.ValidationRequestRecord(now, device_id, cohort))
            trial = state.metadata.serving.find_requested_trial(device_id, now)
        else:
            return
        if trial is not None and self._generator.random() < 0.95:
            models = state.inference, trial.candidate.weights
            latency_seconds = self._generator.uniform(1, 30) * (20 if index % 10 == 9 else 1)
            self._schedule(latency_seconds, self._report_validation, index, trial.number, models)

    def _report_validation(self, index, trial_number, models):
        scale = 1 + self._noise_scale * self._generator.uniform(-1, 1)
        losses = [self._compute_loss(item, index) * scale for item in models]
        losses = [self._report_loss(loss, self._generator) or loss for loss in losses]
        record = records.ValidationReportRecord(
            self.now_seconds, trial_number, f"meter-{index}", *losses, 16
        )
        if self.state.settings.detection.is_enabled and (
            trial_number < stage_trials.FIRST_TRIAL_NUMBER
        ):
            scores = self._noise.uniform(0, 1, 200)
            metrics = tuple(
                ValidationResult(loss, 16, scores * (1 + abs(loss)) % 1e6).build_metrics()
                for loss in losses
            )
            record = msgspec.structs.replace(record, metrics=metrics)
        self.apply_record(record)

    def _run_jobs(self):
        """Log what the publisher's periodic jobs would."""
        self._schedule(60, self._run_jobs)
        metadata, now = self.state.metadata, self.now_seconds
        count, self._check_in_count = self._check_in_count, 0
        if count and needs_check_in_count(metadata):
            self.apply_record(records.PresenceRecord(now, [], count))
        if metadata.settings.evaluation.hook and is_evaluation_due(metadata):
            self._evaluate_version(self.state.get_current_entry())
        if record := build_due_record(metadata, "first", metadata.incarnations["first"], now):
            self.apply_record(record)

    def _evaluate_version(self, entry):
        def score_weights(stored):
            return self._compute_loss(stored) * self._generator.gauss(1, self._noise_scale / 10)

        metadata, scores = self.state.metadata, {"loss": score_weights(entry.inference)}
        served, repeated = [], []
        while True:
            losses = records.HookLosses(metadata.inference_version, (*served,), (*repeated,))
            try:
                verdict = review_version(metadata, entry.version, scores, losses)
                break
            except MissingLossError as missing:
                weights = metadata.inference if missing.is_served else entry.inference
                (served if missing.is_served else repeated).append(score_weights(weights))
        hook = metadata.settings.evaluation.hook
        self.apply_record(
            records.EvaluationRecord(entry.version, entry.inference, *verdict, hook, losses)
        )

    def _run_command(self):
        self._schedule(self._generator.expovariate(1 / self._command_seconds), self._run_command)
        commands = [*[self._change_setting, self._change_channels] * 3, self._roll_back]
        commands += [self._pause, self._restart_node, self._relabel_devices, self._report_failures]
        with suppress(InputError):  # A node refuses such a command before it logs anything.
            self._generator.choice(commands)()

    def _change_setting(self):
        state = self.state
        settings = override_settings(state.settings, [self._generator.choice(_SETTING_CHANGES)])
        settings = settings.resolve_defaults(state.format_version)
        pace = validate_policy(settings.policy, state.format_version)
        self.apply_record(records.SettingsRecord(state.control_epoch, settings, pace))

    def _change_channels(self):
        action = self._generator.choice(["pin", "unpin", "unpin", "promote", "promote", "abort"])
        is_named = action in ("pin", "promote") and self._generator.random() < 0.5
        options = {"version": self.state.version} if is_named else {}
        self.apply_record(
            prepare_channel_record(self, action, is_pinned=action == "pin", **options)
        )

    def _roll_back(self):
        if self._entries:
            entry = self._generator.choice(self._entries)
            record = msgspec.structs.replace(
                self.prepare_rollback(entry),
                training=entry.inference,
                is_pinned=self._generator.random() < 0.3,
            )
            self.apply_record(record)

    def _pause(self, is_paused=True):
        self.apply_record(records.PauseRecord(self.state.control_epoch, is_paused))
        if is_paused:
            self._schedule(self._generator.uniform(10, 2000), self._pause, False)

    def _restart_node(self):
        self.apply_record(records.StartRecord("first"))

    def _relabel_devices(self):
        self._label_devices(range(0, self.device_count, 3), self._generator.randrange(REGION_COUNT))

    def _label_devices(self, indexes, shift=0):
        changes = {
            f"meter-{item}": (f"region=r{(item + shift) % REGION_COUNT}",) for item in indexes
        }
        for record in prepare_label_records(self, changes):
            self.apply_record(record)

    def _report_failures(self):
        metadata = self.state.metadata
        if (release := metadata.channels.release) is not None:
            self._failure_count += 1
            keys = sorted(compute_device_key(f"meter-{index}")[0] for index in range(0, 40, 4))
            writer = "first", metadata.incarnations["first"], self.now_seconds, self._failure_count
            counts = [("", "inference", len(keys))]
            self.apply_record(records.FailureRecord(*writer, counts, release.offer.version, keys))
