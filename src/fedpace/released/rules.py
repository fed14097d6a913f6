"""How each earlier format's state machine differs from that of the next format."""

import math
from collections.abc import Collection

from fedpace.ledger import records
from fedpace.ledger.data_usage import MIN_MONTH_SECONDS, Month, get_month
from fedpace.ledger.records import ClockRecord, Extent, Record, VersionEntry
from fedpace.ledger.rounding_trial import RoundingLimit
from fedpace.ledger.rows import Rows
from fedpace.ledger.rules import Rules
from fedpace.ledger.settings import Settings
from fedpace.ledger.state import LedgerState, Metadata
from fedpace.ledger.timeline import machine as timeline_machine
from fedpace.ledger.timeline.state import Timeline
from fedpace.ledger.updates import UpdateNumbers
from fedpace.released import clock_rules
from fedpace.released.gate import evaluations
from fedpace.released.gate import machine as validation
from fedpace.released.gate.migration import derive_validators_refusal, migrate_gate
from fedpace.released.gate.requests import should_log_request
from fedpace.released.timeline import add_held_losses
from fedpace.serving.step_inputs import StepInputs


class Format4Rules(Rules):
    """Release 0.4.0. Nodes also apply these rules during a rolling upgrade from it."""

    def get_usage_month(self, metadata: Metadata) -> Month:
        return get_month(metadata.clock, metadata.time_seconds)

    def compute_max_usage_age(self, metadata: Metadata) -> float:
        return MIN_MONTH_SECONDS

    def migrate_state(self, metadata: Metadata, format_version: int) -> None:
        if format_version >= 5:
            derive_validators_refusal(metadata)


class Format3Rules(Format4Rules):
    """Release 0.3.0. Nodes also apply these rules during a rolling upgrade from it."""

    has_run_ids = False
    keeps_earlier_usage = False
    logs_hook_losses = False
    logs_validation_metrics = False

    def select_sketched_numbers(
        self, state: LedgerState, numbers: UpdateNumbers, rows: Rows
    ) -> UpdateNumbers:
        return numbers[:0]

    def observe_updates(
        self, state: LedgerState, record: records.PublicationRecord, rows: Rows
    ) -> None:
        """There is no census and no trial of rounding."""

    def select_rounding_limit(self, metadata: Metadata) -> RoundingLimit:
        return RoundingLimit.UNCHANGED

    def apply_clock_record(self, metadata: Metadata, record: Record) -> bool:
        return clock_rules.apply_clock_record(metadata, record)

    def build_clock_records(self, metadata: Metadata, reading: ClockRecord) -> list[Record]:
        return clock_rules.build_clock_records(metadata, reading)

    def build_lag_records(
        self, reading: ClockRecord, start_seconds: float, lag_seconds: float
    ) -> list[Record]:
        return clock_rules.build_lag_records(reading, start_seconds, lag_seconds)

    def has_reached_age(self, metadata: Metadata, time_seconds: float, age_seconds: float) -> bool:
        return clock_rules.has_reached_age(metadata, time_seconds, age_seconds)

    def confirm_downtime(self, metadata: Metadata) -> None:
        metadata.erasure_clock, metadata.clock_jumps = None, []

    def observe_import_time(self, metadata: Metadata, time_seconds: float) -> None:
        clock_rules.apply_import_time(metadata, time_seconds)

    def convert_clock_state(self, metadata: Metadata) -> None:
        pass

    def observe_refusals(self, metadata: Metadata, record: records.RefusalRecord) -> None:
        """The periods have no counts by reason."""

    def observe_version(self, metadata: Metadata, timeline: Timeline, rows: Rows) -> None:
        timeline_machine.observe_version(metadata, timeline, rows)
        add_held_losses(metadata, timeline, rows)

    def apply_gate_record(self, state: LedgerState, record: Record) -> bool:
        match record:
            case records.ValidationRequestRecord():
                return validation.apply_request(state, record)
            case records.ValidationReportRecord():
                return validation.apply_report(state.metadata, record)
            case records.EvaluationStartRecord() | records.EvaluationRecord():
                return evaluations.apply_evaluation(state.metadata, record)
        return False

    def observe_publication(
        self, state: LedgerState, record: records.PublicationRecord, rows: Rows
    ) -> None:
        validation.apply_publication(state.metadata, record, len(state.devices))

    def migrate_state(self, metadata: Metadata, format_version: int) -> None:
        if format_version >= 4:
            migrate_gate(metadata)
        super().migrate_state(metadata, format_version)

    def observe_settings(self, state: LedgerState, previous_settings: Settings) -> None:
        evaluations.apply_settings(state.metadata, previous_settings.evaluation)
        validation.apply_settings(state.metadata, previous_settings)

    def observe_restart(self, metadata: Metadata) -> None:
        validation.cancel_trial(metadata)

    def is_gating(self, metadata: Metadata) -> bool:
        return validation.is_gating(metadata)

    def should_log_validator(
        self, state: LedgerState, device_id: str, cohort: str, now_seconds: float
    ) -> bool:
        return should_log_request(state.metadata, device_id, cohort, now_seconds)

    def should_log_job(self, state: LedgerState, record: records.JobRecord) -> bool:
        return False

    def get_step_inputs(self, state: LedgerState) -> StepInputs:
        metadata, gate = state.metadata, state.metadata.validation
        is_protected = gate.is_gated or bool(metadata.settings.evaluation.hook)
        served = None if is_protected or metadata.format_version < 3 else metadata.inference
        if gate.is_check_starting:
            served = metadata.inference
        elif gate.has_few_validators and not metadata.settings.evaluation.hook:
            served = state.get_current_entry().inference  # The policy checks the candidates.
        is_sufficient = not gate.has_few_validators
        return StepInputs(
            gate.is_validated and is_sufficient, gate.is_gated and is_sufficient, served
        )


class Format2Rules(Format3Rules):
    """Release 0.2.0."""

    def get_max_update_norm(self, metadata: Metadata) -> float:
        return math.inf

    def is_event(self, state: LedgerState, record: Record) -> bool:
        return True

    def count_versions_after(self, metadata: Metadata, version: int) -> int:
        return metadata.version - version

    def is_restorable(self, metadata: Metadata, version: int) -> bool:
        return version >= metadata.pruned_version

    def list_archives_after_import(self, metadata: Metadata) -> list[str]:
        return metadata.former_archive_urls

    def observe_import_time(self, metadata: Metadata, time_seconds: float) -> None:
        pass


class Format1Rules(Format2Rules):
    """Release 0.1.0."""

    counts_data_usage = False
    keeps_policy_state_at_rollback = False

    def select_kept_segments(
        self, metadata: Metadata, pending_ids: Collection[int]
    ) -> dict[int, Extent]:
        first_id = min(pending_ids, default=math.inf)
        return {key: extent for key, extent in metadata.segments.items() if key >= first_id}

    def select_restart_weights(self, entry: VersionEntry) -> records.StoredWeights:
        return entry.training

    def select_imported_entry(
        self, metadata: Metadata, record: records.RestoreRecord, entry: VersionEntry
    ) -> VersionEntry:
        return entry


RELEASED_RULES = {1: Format1Rules(), 2: Format2Rules(), 3: Format3Rules(), 4: Format4Rules()}
