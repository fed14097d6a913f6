"""The timeline's transitions. `fedpace.ledger.machine` calls them after each valid record."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedpace.ledger import records
from fedpace.ledger.records import LOSS_NAME, DecisionReason, RefusalRecord, VersionEntry
from fedpace.ledger.rows import Rows
from fedpace.ledger.settings import Settings
from fedpace.ledger.state import Metadata
from fedpace.ledger.timeline import updates
from fedpace.ledger.timeline.events import append_event, describe_record
from fedpace.ledger.timeline.loss_panel import record_losses
from fedpace.ledger.timeline.periods import limit_periods
from fedpace.ledger.timeline.state import (
    Event,
    EventKind,
    LossPanel,
    LossSum,
    Period,
    SpeedTotals,
    Timeline,
)
from fedpace.ledger.updates import Outcome
from fedpace.protocol.reasons import Reason
from fedpace.rollout import channels
from fedpace.serving.estimates import limit_loss
from fedpace.serving.history import list_decisions

HARMFUL_REASONS = (DecisionReason.WORSE, DecisionReason.GROUP_WORSE)


def start_timeline(metadata: Metadata) -> None:
    """Begin the timeline at an upgrade, with the last rollback if it is still a base version."""
    timeline = metadata.timeline = Timeline()
    # Which older entries are in memory depends on when this node applied the last seal.
    entry = metadata.versions.get(metadata.minimum_base_version)
    if entry is not None and entry.restored_version is not None:
        _add_restart(timeline, entry, EventKind.ROLLBACK)


def observe_version(metadata: Metadata, timeline: Timeline, rows: Rows) -> None:
    """`rows` are the updates that the current version resolved."""
    entry, is_applied = (
        metadata.versions[metadata.version],
        rows["outcome"] == Outcome.APPLIED.value,
    )
    if entry.restored_version is not None:
        timeline.restart_version, timeline.recent_losses = entry.version, []
        timeline.recent_norms, timeline.peak_norm = [], 0.0
        timeline.loss_panel = None
    if entry.restored_version is not None or not (
        entry.pace.held_seconds or entry.pace.is_model_held
    ):
        timeline.held_version, timeline.held_losses = None, []
    elif timeline.held_version is None and metadata.format_version >= 3:
        # After a hook or the gate, the policy holds the served weights, not the previous version's.
        is_served = metadata.inference.digest == entry.inference.digest
        timeline.held_version = metadata.inference_version if is_served else entry.version - 1
        timeline.hold_start_version = entry.version
    applied, applied_count = rows.compress(is_applied), metadata.outcome_counts.get("applied", 0)
    rows, is_probe = rows.copy(), _find_probe_updates(metadata, rows)
    rows["training_loss"][is_probe] = np.nan
    trained = rows.compress(is_applied & ~is_probe)
    _add_period(
        metadata,
        timeline,
        **updates.sum_speeds(timeline, rows, is_applied, metadata.format_version)._asdict(),
        staleness_counts=updates.count_staleness(
            metadata.compute_staleness(applied["base_version"], entry.version - 1)
        ),
        abnormal_count=updates.track_suspects(timeline, trained, entry.version, applied_count),
    )


def _find_probe_updates(metadata: Metadata, rows: Rows) -> NDArray[np.bool_]:
    """A probe's loss is that of other weights, and its update is short and gets no weight."""
    # Which older entries are in memory depends on when this node applied the last seal.
    versions = [
        version
        for version in np.unique(rows["base_version"]).tolist()
        if version >= metadata.minimum_base_version
        and (entry := metadata.versions.get(version))
        and entry.probe is not None
    ]
    return np.isin(rows["base_version"], versions)


def record_panel_losses(metadata: Metadata, timeline: Timeline, rows: Rows) -> None:
    is_report = (rows["outcome"] == Outcome.APPLIED.value) & np.isfinite(rows["training_loss"])
    is_report &= ~_find_probe_updates(metadata, rows)
    if is_report.any():
        panel = timeline.loss_panel = timeline.loss_panel or LossPanel()
        record_losses(
            panel,
            rows.compress(is_report),
            metadata.version,
            metadata.time_seconds,
            metadata.format_version,
        )


def record_refusal_reasons(metadata: Metadata, timeline: Timeline, record: RefusalRecord) -> None:
    """Call this before `observe_record`, which marks the record's counts as logged."""
    if counts := count_unlogged_refusals(timeline, record)[0]:
        _add_period(metadata, timeline, time_seconds=record.time_seconds, refusal_counts=counts)


def observe_record(
    metadata: Metadata, timeline: Timeline, record: records.Record, previous_settings: Settings
) -> None:
    entry = metadata.versions[metadata.version]
    match record:
        case records.TimedRecord():
            time_seconds = max(metadata.time_seconds, record.event_time_seconds)
            kind, description = describe_record(record, previous_settings, metadata.format_version)
            append_event(timeline.events, Event(time_seconds, entry.version, kind, description))
        case records.RollbackRecord():
            _add_restart(timeline, entry, EventKind.ROLLBACK, is_pinned=record.is_pinned)
        case records.ChannelRecord(time_seconds=time_seconds):
            kind, description = EventKind(record.action), channels.describe_record(metadata, record)
            time_seconds = max(metadata.time_seconds, time_seconds)
            append_event(timeline.events, Event(time_seconds, entry.version, kind, description))
        case records.SkipVersionsRecord():
            _add_restart(timeline, entry, EventKind.VERSION_SKIP)
        case records.RestoreRecord() if record.version == entry.version and (
            entry.restored_version is not None
        ):
            _add_restart(timeline, entry, EventKind.IMPORT)
        case records.RestoreRecord(time_seconds):
            event = Event(time_seconds, entry.version, EventKind.IMPORT, "An export was imported")
            append_event(timeline.events, event)
        case records.PublicationRecord(is_policy_reset=True):
            description = "The policy's state was lost, and it started afresh"
            event = Event(entry.time_seconds, entry.version, EventKind.POLICY_RESET, description)
            append_event(timeline.events, event)
        case records.EvaluationRecord(scores=scores) if LOSS_NAME in scores:
            loss = _observe_loss(scores[LOSS_NAME], 1)
            accepted, withheld = (loss, None) if record.is_accepted else (None, loss)
            _add_period(metadata, timeline, hook_loss=accepted, withheld_loss=withheld)
        case records.PruneRecord() | records.EraseRecord():
            verb = "pruned" if isinstance(record, records.PruneRecord) else "erased"
            description = f"Payloads and models before version {record.version} were {verb}"
            event = Event(metadata.time_seconds, entry.version, EventKind.RETENTION, description)
            append_event(timeline.events, event)
        case RefusalRecord():
            _add_refusals(metadata, timeline, record)
            _store_check_ins(metadata, timeline, record)
    gate, counts = metadata.gate, timeline.decision_counts
    for decision in list_decisions(gate, sum(counts.values()), gate.decision_count):
        counts[decision.reason.value] = counts.get(decision.reason.value, 0) + 1
        if decision.report_count and decision.evidence != records.Evidence.LOSSES:
            _add_decision(metadata, timeline, decision)


def count_unlogged_refusals(
    timeline: Timeline, record: RefusalRecord
) -> tuple[dict[str, int], dict[int, int]]:
    """Return what `record` adds to the timeline, by reason and by delay bucket."""
    logged = timeline.refusal_records.get(record.node)
    if logged is None or logged.first_incarnation != record.first_incarnation:
        return record.reason_counts, record.delay_counts
    return (
        _subtract_counts(record.reason_counts, logged.reason_counts),
        _subtract_counts(record.delay_counts, logged.delay_counts),
    )


def _subtract_counts(counts: dict[Any, int], earlier: dict[Any, int]) -> dict[Any, int]:
    differences = {key: count - earlier.get(key, 0) for key, count in counts.items()}
    return {key: count for key, count in differences.items() if count > 0}


def _add_refusals(metadata: Metadata, timeline: Timeline, record: RefusalRecord) -> None:
    reason_counts, delay_counts = count_unlogged_refusals(timeline, record)
    if not reason_counts and not delay_counts:  # A repeated or overtaken append.
        return
    timeline.refusal_records = {
        name: item
        for name, item in (timeline.refusal_records | {record.node: record}).items()
        if name in metadata.members
    }
    for reason, count in reason_counts.items():
        timeline.refusal_counts[reason] = timeline.refusal_counts.get(reason, 0) + count
    # Until the bound is reached again, a rollback is the cause of every stale upload.
    if (
        metadata.format_version >= 3
        and Reason.TOO_STALE in reason_counts
        and metadata.get_staleness(metadata.minimum_base_version, metadata.version)
        >= metadata.settings.max_staleness
    ):
        timeline.stale_count += reason_counts[Reason.TOO_STALE]
        timeline.stale_time_seconds = record.time_seconds
    if delay_counts:
        speeds = {key: SpeedTotals(refused_count=count) for key, count in delay_counts.items()}
        _add_period(metadata, timeline, time_seconds=record.time_seconds, speeds=speeds)


def _store_check_ins(metadata: Metadata, timeline: Timeline, record: RefusalRecord) -> None:
    if record.check_ins is not None:
        counts = timeline.check_in_counts | {record.node: record.check_ins}
        timeline.check_in_counts = {key: counts[key] for key in counts if key in metadata.members}


def _add_decision(metadata: Metadata, timeline: Timeline, decision: records.Decision) -> None:
    served, candidate = (
        _observe_loss(loss, decision.report_count)
        for loss in (decision.served_loss, decision.candidate_loss)
    )
    withheld = candidate if decision.reason in HARMFUL_REASONS else None
    _add_period(metadata, timeline, validation_loss=served, withheld_loss=withheld)
    if decision.reason == DecisionReason.ACCEPTED and not channels.is_staged(metadata):
        scale = max(abs(decision.served_loss), abs(decision.candidate_loss))
        gain = (decision.served_loss - decision.candidate_loss) / scale if scale else 0.0
        _add_period(metadata, timeline, validation_loss=candidate, validation_gain=gain)


def _observe_loss(loss: float, weight: int) -> LossSum:
    loss = limit_loss(loss)
    return LossSum(1, float(weight), weight * loss, weight * loss * loss)


def _add_period(
    metadata: Metadata, timeline: Timeline, time_seconds: float = 0.0, **totals: Any
) -> None:
    periods, version = timeline.periods, metadata.version
    now = max(metadata.time_seconds, time_seconds, periods[-1].end_seconds if periods else 0.0)
    periods.append(Period(now, now, version, version, timeline.restart_version, **totals))
    timeline.periods = limit_periods(periods)


def _add_restart(
    timeline: Timeline, entry: VersionEntry, kind: EventKind, *, is_pinned: bool = False
) -> None:
    description = (
        f"Version {entry.version} has the weights of version {entry.restored_version}"
        f"{', and is pinned' if is_pinned else ''}; "
        f"pending updates rejected: {entry.rejected_count}"
    )
    timeline.restart_version = entry.version
    event = Event(entry.time_seconds, entry.version, kind, description, entry.restored_version)
    append_event(timeline.events, event)
