"""A coordinator without I/O: the real ledger and publication step, driven by the engine's clock.

An upload is admitted from its header, and trained only when its version is published. Its sample
count, norm and loss are filled in then. An update above `max_update_norm` is therefore rejected by
that version, where a real node refuses it on arrival.
"""

from collections.abc import Iterable, Mapping, Set
from dataclasses import replace

import msgspec
import numpy as np

from fedpace.aggregation.checkpoint import Checkpoint
from fedpace.aggregation.segments import join_totals
from fedpace.aggregation.selection import Selection, select_updates
from fedpace.aggregation.step import Publication, StepFailedError, finish_step, plan_step, skip_step
from fedpace.errors import InvariantError
from fedpace.ledger import records
from fedpace.ledger.census_updates import find_presence_key, needs_check_in_count
from fedpace.ledger.check_in import compute_wait_seconds
from fedpace.ledger.devices import compute_device_key
from fedpace.ledger.machine import apply_record, discard_history
from fedpace.ledger.settings import EvaluationSettings, Settings
from fedpace.ledger.state import create_state
from fedpace.ledger.updates import Outcome
from fedpace.model.compact import round_weights
from fedpace.model.encoding import Encoding
from fedpace.model.schema import ModelSchema, Vector
from fedpace.policy.admission import JobAdmission
from fedpace.policy.registry import create_policy
from fedpace.protocol.labels import LabelSet
from fedpace.protocol.messages import Feature
from fedpace.rollout import membership, stage_trials
from fedpace.rollout.channels import describe_record
from fedpace.rollout.labels import build_label_records
from fedpace.rollout.promotion import build_due_record
from fedpace.rollout.state import StageComparison
from fedpace.serving.census.check_in_rate import compute_interval_seconds
from fedpace.serving.census.sketch import compute_sketch
from fedpace.serving.check_ins import build_job_record, build_refusal_record, should_ask_device
from fedpace.serving.state import Comparison
from fedpace.simulation.tasks.interface import TrainingJob
from fedpace.simulation.virtual.trainer import HEADER_COLUMNS, Trainer

_NODE = "virtual"
_NO_EXTENT = records.Extent("", 0, 0, 0, ())
_NO_DIGEST = bytes(32)
_NO_WEIGHTS = records.StoredWeights(_NO_DIGEST, _NO_EXTENT)
_DISCARD_UPDATE_COUNT = 50_000


class VirtualCoordinator:
    """Times are on the coordinator's clock. Version 0 is `idle_seconds` old at time 0."""

    def __init__(
        self,
        schema: ModelSchema,
        settings: Settings,
        weights: Vector,
        trainer: Trainer,
        idle_seconds: float,
    ) -> None:
        pace = create_policy(settings.policy).get_initial_pace()
        self.state = create_state(
            installation_id=_NODE,
            model_name=_NODE,
            schema=schema,
            # No hook runs, so the ledger must not wait for one.
            settings=msgspec.structs.replace(settings, evaluation=EvaluationSettings()),
            members=[records.Member(_NODE, "", 0, 0)],
            entry=records.VersionEntry(0, -idle_seconds, _NO_WEIGHTS, _NO_WEIGHTS, None, pace),
        )
        self.state.metadata.timeline = None  # Nothing monitors a simulation.
        self.checkpoint = Checkpoint(weights, weights)
        self._rounded_training = weights
        # By version that is or may be served: its inference weights, and their compact form.
        self._live_weights = {0: (weights, weights)}
        self._admission = JobAdmission()
        self._unlogged_check_in_count, self._next_presence_seconds = 0, 0.0
        self.failed_step_count = 0
        self.channel_events: list[tuple[float, str]] = []
        self.first_step_error: str | None = None
        self._trainer = trainer
        self._pending_device_ids: list[str] = []  # Of the pending updates, in their order.
        self._append_record(records.StartRecord(_NODE))
        self._incarnation = self.state.metadata.incarnations[_NODE]

    def store_labels(self, changes: Mapping[str, LabelSet]) -> None:
        for record in build_label_records(changes, self.state.metadata.labels):
            revision = self.state.metadata.labels.revision
            self._append_record(msgspec.structs.replace(record, revision=revision))

    def find_served_version(self, device_id: str) -> int:
        """Return the version of the device's channel."""
        release = membership.find_release(self.state, compute_device_key(device_id))
        return release.offer.version if release else self.state.inference_version

    def check_in(self, device_id: str, features: Set[Feature], now_seconds: float) -> float:
        """Return the seconds that the device should wait; 0 means train now."""
        device = self.state.find_device(device_id)
        is_excluded = membership.is_excluded(self.state, compute_device_key(device_id))
        seconds = compute_wait_seconds(
            self.state,
            self._admission,
            device,
            features,
            now_seconds,
            is_excluded=is_excluded,
            device_id=device_id,
        )
        if seconds and device and (key := find_presence_key(self.state, device_id, now_seconds)):
            self._append_record(records.PresenceRecord(now_seconds, [key]))
        self._count_check_in(now_seconds)
        return seconds

    def _count_check_in(self, now_seconds: float) -> None:
        self._unlogged_check_in_count += 1
        if now_seconds >= self._next_presence_seconds:
            metadata, count = self.state.metadata, self._unlogged_check_in_count
            timeout_seconds = metadata.settings.validation.report_timeout_seconds
            self._next_presence_seconds = now_seconds + compute_interval_seconds(timeout_seconds)
            self._unlogged_check_in_count = 0
            if needs_check_in_count(metadata):
                self._append_record(records.PresenceRecord(now_seconds, [], count))

    def get_training_weights(self, encoding: int) -> Vector:
        """Return what a device decodes from a download in the `encoding` of its job's terms."""
        return self.checkpoint.training if encoding == Encoding.FLOAT32 else self._rounded_training

    def get_inference_weights(self) -> Vector:
        """Return what a device with compact transfers predicts with."""
        return self._live_weights[self.state.metadata.inference_version][1]

    def get_served_weights(self) -> Vector:
        return self.get_live_weights(self.state.metadata.inference_version, Encoding.FLOAT32)

    def get_live_weights(self, version: int, encoding: int) -> Vector:
        """Return what a device decodes from the served or a candidate version in `encoding`."""
        return self._live_weights[version][encoding != Encoding.FLOAT32]

    def request_validation(
        self, device_id: str, cohort: str, features: Set[Feature], now_seconds: float
    ) -> Comparison | StageComparison | None:
        """Return the trial on which a device that checks in should report."""
        if request := stage_trials.build_request(self.state, device_id, features, now_seconds):
            self._append_record(request)
            return stage_trials.find_comparison(self.state.metadata, request)
        if not should_ask_device(self.state, device_id, cohort, features, now_seconds):
            return None
        self._append_record(records.ValidationRequestRecord(now_seconds, device_id, cohort))
        return self.state.metadata.serving.find_requested_trial(device_id, now_seconds)

    def start_job(
        self, device_id: str, cohort: str, features: Set[Feature], now_seconds: float
    ) -> None:
        if record := build_job_record(self.state, device_id, cohort, features, now_seconds):
            self._append_record(record)

    def report_validation(self, record: records.ValidationReportRecord) -> None:
        """The ledger ignores the report if its trial has expired."""
        apply_record(self.state, self.state.metadata.sequence + 1, record)

    def upload_update(
        self,
        device_id: str,
        base_version: int,
        job: TrainingJob,
        downloaded_bytes: int,
        now_seconds: float,
    ) -> bool:
        """Return whether the update was accepted."""
        pending_count = self.state.updates.pending_count
        header = records.UpdateHeader(
            device_id,
            base_version,
            _NO_DIGEST,
            sample_count=1,
            training_loss=None,
            norm=0.0,
            encoding=job.upload_encoding,
            work_fraction=job.work_fraction,
            downloaded_bytes=downloaded_bytes,
        )
        self._append_record(
            records.SegmentRecord(_NODE, self._incarnation, now_seconds, _NO_EXTENT, [header])
        )
        if self.state.updates.pending_count == pending_count:
            self._trainer.discard_job(job)
            # A node logs this count through the timeline.
            self.state.gate.stale_count += base_version < self.state.minimum_base_version
            return False
        self._trainer.add_job(job)
        self._pending_device_ids.append(device_id)
        return True

    def publish_version(
        self, now_seconds: float, upcoming_jobs: Iterable[TrainingJob]
    ) -> Publication:
        """Resolve every pending update. `upcoming_jobs` will be uploaded soon."""
        selection = self._select_trained_updates(now_seconds)
        publication = self._compute_publication(selection, upcoming_jobs)
        checkpoint, tolerance = publication.checkpoint, publication.rounding_tolerance
        training, self._rounded_training = self._round_weights(checkpoint.training, tolerance)
        inference, rounded_inference = training, self._rounded_training
        if checkpoint.inference is not checkpoint.training:
            inference, rounded_inference = self._round_weights(checkpoint.inference, tolerance)
        metadata = self.state.metadata
        version, digest = metadata.version + 1, metadata.inference.digest
        # The gate uses digests only to skip a copy of the served weights.
        if not np.array_equal(checkpoint.inference, self.get_served_weights()):
            digest = version.to_bytes(len(_NO_DIGEST))
        self._append_record(
            publication.build_record(
                node=_NODE,
                incarnation=self._incarnation,
                training=training,
                inference=msgspec.structs.replace(inference, digest=digest),
                policy_state=None,
            )
        )
        self.checkpoint = checkpoint
        weights = self._live_weights | {version: (checkpoint.inference, rounded_inference)}
        if record := build_due_record(metadata, _NODE, self._incarnation, now_seconds):
            stable_weights = weights[metadata.inference_version]
            self._append_record(record)
            self.channel_events.append((now_seconds, describe_record(metadata, record)))
            weights.setdefault(metadata.inference_version, stable_weights)  # After an abort.
        self._live_weights = {number: weights[number] for number in metadata.list_live_inference()}
        updates = self.state.updates
        if updates.first_pending_number - updates.first_number > _DISCARD_UPDATE_COUNT:
            discard_history(self.state, update_count=updates.first_pending_number, version=version)
        return publication

    def _round_weights(
        self, weights: Vector, tolerance: float
    ) -> tuple[records.StoredWeights, Vector]:
        """Return the ledger's description of `weights`, and the values of their compact form."""
        if (rounded := round_weights(self.state.metadata.schema, weights, tolerance)) is None:
            return _NO_WEIGHTS, weights
        compact = records.CompactForm(rounded.encoding, _NO_DIGEST)
        return records.StoredWeights(_NO_DIGEST, _NO_EXTENT, compact), rounded.decoded

    def _select_trained_updates(self, now_seconds: float) -> Selection:
        updates = self.state.updates
        rows = updates.get_range(updates.first_pending_number, updates.next_number)
        for name, column in zip(HEADER_COLUMNS, self._trainer.finish_jobs().T, strict=True):
            rows[name] = column
        is_bounded = rows["norm"] <= self.state.settings.max_update_norm
        device_ids, self._pending_device_ids = self._pending_device_ids, []
        for index in np.flatnonzero(~is_bounded).tolist():  # A node refuses these uploads.
            job = device_ids[index], int(rows["base_version"][index])
            if record := build_refusal_record(self.state, *job, self.state.time_seconds):
                self._append_record(record)
        selection = select_updates(self.state, now_seconds)
        is_valid = is_bounded & (rows["sample_count"] > 0)
        if is_valid.all():
            return selection
        outcomes = np.where(is_valid, selection.outcomes, Outcome.STEP_FAILED).astype(np.uint8)
        return replace(selection, outcomes=outcomes)

    def _compute_publication(
        self, selection: Selection, upcoming_jobs: Iterable[TrainingJob]
    ) -> Publication:
        is_applied = selection.outcomes == Outcome.APPLIED.value
        trial_weights = {
            weights.digest: self._live_weights[version][0]
            for version, weights in self.state.list_live_inference().items()
        }
        parent = replace(self.checkpoint, trial_weights=trial_weights)
        if selection.served is not None:
            parent = replace(parent, served=self.get_served_weights())
        if is_applied.any():
            try:
                plan = plan_step(selection, parent)
                indexes = np.flatnonzero(is_applied)[selection.find_sketched_indexes()]
                updates = map(self._trainer.get_update, indexes.tolist())
                sketches = [compute_sketch(selection.schema, update) for update in updates]
                totals = self._trainer.sum_updates(is_applied, plan.fixed_point, upcoming_jobs)
                return finish_step(plan, join_totals(totals, sketches))
            except StepFailedError as error:
                self.failed_step_count += 1
                self.first_step_error = self.first_step_error or str(error)
        return skip_step(selection, parent)

    def _append_record(self, record: records.Record) -> None:
        if not apply_record(self.state, self.state.metadata.sequence + 1, record):
            raise InvariantError(f"the ledger ignored a simulated {type(record).__name__}")
