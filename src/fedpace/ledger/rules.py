"""The state transitions of the current format that an earlier format defines differently.

`fedpace.released.rules` overrides them for each earlier format, and the state machine selects one
class by `Metadata.format_version`. It therefore compares no format versions itself.
"""

import zlib
from collections.abc import Collection

import msgspec

from fedpace.ledger import census_updates, records
from fedpace.ledger.clock import get_reading_interval
from fedpace.ledger.data_usage import Month, compute_month_age, get_latest_month
from fedpace.ledger.records import ClockRecord, Extent, Record, VersionEntry
from fedpace.ledger.repetitions import is_repetition
from fedpace.ledger.rounding_trial import RoundingLimit, record_reports
from fedpace.ledger.rows import Rows
from fedpace.ledger.settings import Settings
from fedpace.ledger.state import LedgerState, Metadata
from fedpace.ledger.timeline import machine as timeline_machine
from fedpace.ledger.timeline.events import count_versions_after
from fedpace.ledger.timeline.state import Timeline
from fedpace.ledger.updates import UpdateNumbers
from fedpace.released import clock_rules
from fedpace.released.erasure_clock import sum_periods
from fedpace.serving import machine as gate
from fedpace.serving import requests, trials
from fedpace.serving.step_inputs import StepInputs, get_step_inputs


class Rules:
    counts_data_usage = True
    has_run_ids = True
    keeps_earlier_usage = True
    keeps_policy_state_at_rollback = True
    logs_hook_losses = True
    logs_validation_metrics = True

    def get_max_update_norm(self, metadata: Metadata) -> float:
        """A node that lags the ledger may have checked an update against an earlier setting."""
        return metadata.settings.max_update_norm

    def get_usage_month(self, metadata: Metadata) -> Month:
        """Return the month at whose start a device's usage becomes its earlier usage."""
        return get_latest_month(metadata.clock, metadata.time_seconds)

    def compute_max_usage_age(self, metadata: Metadata) -> float:
        """Return the age in seconds up to which a device's usage of an earlier month is kept."""
        return compute_month_age(metadata.clock, metadata.time_seconds)

    def is_event(self, state: LedgerState, record: Record) -> bool:
        """Return whether the timeline observes `record`, given the state before it."""
        return not is_repetition(state, record)

    def count_versions_after(self, metadata: Metadata, version: int) -> int:
        if metadata.timeline is None:
            return metadata.version - version
        return count_versions_after(metadata.timeline, version, metadata.version)

    def is_restorable(self, metadata: Metadata, version: int) -> bool:
        """Return whether pruning has kept the inference weights of `version` for a rollback."""
        return version >= metadata.pruned_version or version in metadata.list_live_inference()

    def select_kept_segments(
        self, metadata: Metadata, pending_ids: Collection[int]
    ) -> dict[int, Extent]:
        return {key: extent for key, extent in metadata.segments.items() if key in pending_ids}

    def select_restart_weights(self, entry: VersionEntry) -> records.StoredWeights:
        """Return the training weights of a version that a rollback or an import republishes."""
        return entry.inference

    def select_imported_entry(
        self, metadata: Metadata, record: records.RestoreRecord, entry: VersionEntry
    ) -> VersionEntry:
        """Return `entry` with the weights that an import republishes, which are the served ones."""
        version, weights = record.fallback or (metadata.inference_version, metadata.inference)
        return msgspec.structs.replace(entry, inference=weights, restored_version=version)

    def list_archives_after_import(self, metadata: Metadata) -> list[str]:
        keeps_archive = bool(metadata.settings.retention.archive_url)
        return metadata.list_known_archive_urls() if keeps_archive else []

    def select_sketched_numbers(
        self, state: LedgerState, numbers: UpdateNumbers, rows: Rows
    ) -> UpdateNumbers:
        return census_updates.select_sketched_numbers(state, numbers, rows)

    def observe_updates(
        self, state: LedgerState, record: records.PublicationRecord, rows: Rows
    ) -> None:
        """`record` has resolved `rows`. The gate observes it next."""
        census_updates.record_updates(state, record, rows)
        metadata = state.metadata
        metadata.rounding = record_reports(
            metadata.rounding, rows, metadata.versions, metadata.minimum_base_version
        )

    def select_rounding_limit(self, metadata: Metadata) -> RoundingLimit:
        return metadata.rounding.select_limit(metadata.version + 1, metadata.serving.is_gated)

    def apply_clock_record(self, metadata: Metadata, record: Record) -> bool:
        """Return False if the record is invalid, as a delayed one of format 3 is."""
        if not isinstance(record, ClockRecord):
            return False
        clock, is_step = metadata.clock, metadata.clock.is_offset_changed(record)
        if not clock.add_reading(
            record, metadata.time_seconds, is_cluster=len(metadata.members) > 1
        ):
            return False
        if is_step:  # A virtual machine that is reverted with its memory has no other start.
            metadata.runs.add_run(metadata.sequence, zlib.crc32(records.encode_value(record)))
        metadata.time_seconds = max(metadata.time_seconds, record.time_seconds)
        return True

    def build_clock_records(self, metadata: Metadata, reading: ClockRecord) -> list[Record]:
        """Return the records that are due at the time of `reading`."""
        history, interval_seconds = (
            metadata.clock,
            get_reading_interval(metadata.settings.retention),
        )
        is_due = (
            history.reading is None
            or reading.time_seconds >= history.reading.time_seconds + interval_seconds
            or history.is_offset_changed(reading)
        )
        return [reading] if is_due else []

    def build_lag_records(
        self, reading: ClockRecord, start_seconds: float, lag_seconds: float
    ) -> list[Record]:
        """A node's ledger time may have trailed the others' since `start_seconds`.

        `ClockHistory` allows for that without a record.
        """
        return []

    def has_reached_age(self, metadata: Metadata, time_seconds: float, age_seconds: float) -> bool:
        """Return whether data of the ledger time `time_seconds` is certainly that old."""
        jump_seconds = sum_periods(metadata.clock_jumps, time_seconds)
        return metadata.clock.has_reached_age(time_seconds, age_seconds, jump_seconds)

    def confirm_downtime(self, metadata: Metadata) -> None:
        """By turning erasure off, the operator confirms all downtime so far as age."""
        metadata.clock.confirmed_seconds, metadata.clock_jumps = metadata.time_seconds, []

    def observe_import_time(self, metadata: Metadata, time_seconds: float) -> None:
        """An import's time is ledger time, so it needs no correction."""

    def convert_clock_state(self, metadata: Metadata) -> None:
        """The format has just been raised to this one."""
        clock_rules.convert_to_format_4(metadata)

    def apply_gate_record(self, state: LedgerState, record: Record) -> bool:
        """Apply a record that only the gate reads. Return False if it is invalid."""
        match record:
            case records.ValidationRequestRecord():
                return gate.apply_request(state, record)
            case records.ValidationReportRecord():
                return gate.apply_report(state, record)
            case records.JobRecord():
                return gate.apply_job(state, record)
            case records.EvaluationStartRecord() | records.EvaluationRecord():
                return gate.apply_evaluation(state.metadata, record)
        return False

    def observe_refusals(self, metadata: Metadata, record: records.RefusalRecord) -> None:
        if metadata.timeline is not None:
            timeline_machine.record_refusal_reasons(metadata, metadata.timeline, record)

    def observe_version(self, metadata: Metadata, timeline: Timeline, rows: Rows) -> None:
        """`rows` are the updates that the current version has resolved."""
        timeline_machine.observe_version(metadata, timeline, rows)
        timeline_machine.record_panel_losses(metadata, timeline, rows)

    def observe_publication(
        self, state: LedgerState, record: records.PublicationRecord, rows: Rows
    ) -> None:
        gate.apply_publication(state, record, rows)

    def migrate_state(self, metadata: Metadata, format_version: int) -> None:
        """Convert the state before `Metadata.format_version` is raised to `format_version`."""

    def observe_settings(self, state: LedgerState, previous_settings: Settings) -> None:
        """The rules of the new format observe the record that raises the format."""
        gate.apply_settings(state, previous_settings)

    def observe_restart(self, metadata: Metadata) -> None:
        """A rollback or an import is about to replace the served weights."""
        trials.restart_gate(metadata)

    def is_gating(self, metadata: Metadata) -> bool:
        """Return whether a version needs the devices' evidence to be served."""
        return requests.is_gating(metadata)

    def should_log_validator(
        self, state: LedgerState, device_id: str, cohort: str, now_seconds: float
    ) -> bool:
        return requests.should_log_validator(state, device_id, cohort, now_seconds)

    def should_log_job(self, state: LedgerState, record: records.JobRecord) -> bool:
        return requests.should_log_job(state, record)

    def get_step_inputs(self, state: LedgerState) -> StepInputs:
        return get_step_inputs(state.metadata)
