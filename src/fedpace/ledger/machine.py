"""The deterministic state machine. It alone decides whether a record is valid.

Invariants: versions and `minimum_base_version` only increase; an identity is accepted at most
once; an update leaves PENDING exactly once, in the record that publishes its version.
"""

import msgspec
import numpy as np

from fedpace.errors import InvariantError
from fedpace.ledger import absences, records
from fedpace.ledger.arrivals import add_updates
from fedpace.ledger.census_updates import apply_presence
from fedpace.ledger.containment import contain_defect
from fedpace.ledger.records import Record, Seal, VersionEntry
from fedpace.ledger.rows import Rows
from fedpace.ledger.rules import Rules
from fedpace.ledger.runs import ExportEnd, RunHistory
from fedpace.ledger.seal_pages import replace_with_page
from fedpace.ledger.state import LedgerState, Metadata
from fedpace.ledger.step_numbers import find_oldest_base
from fedpace.ledger.timeline import machine as timeline
from fedpace.ledger.updates import RESOLUTION_DTYPE, Outcome, UpdateNumbers
from fedpace.ledger.voters import apply_voters
from fedpace.released.rules import RELEASED_RULES
from fedpace.rollout import channels, exclusion, stage_trials
from fedpace.rollout.failures import apply_failure_record
from fedpace.rollout.labels import apply_label_record
from fedpace.rollout.state import Offer
from fedpace.serving import trials
from fedpace.serving.step_inputs import observe_served_weights

_MAX_ARCHIVE_GAP_COUNT = 1024
_CURRENT_RULES = Rules()


def get_rules(metadata: Metadata) -> Rules:
    return RELEASED_RULES.get(metadata.format_version, _CURRENT_RULES)


def apply_record(state: LedgerState, sequence: int, record: Record) -> bool:
    """Apply the next record in place. Return False if it is invalid and was ignored.

    The caller may skip only records that are known to be invalid, as sealed history does.
    """
    metadata = state.metadata
    if sequence <= metadata.sequence:
        raise InvariantError(f"sequence must exceed {metadata.sequence}, got {sequence}")
    metadata.sequence = sequence
    if (
        isinstance(record, records.WriterRecord)
        and metadata.incarnations.get(record.node) != record.incarnation
    ):
        return False
    if isinstance(record, (records.SegmentRecord, records.BatchRecord)):
        closed_number = metadata.closed_file_numbers.get(record.node)
        if closed_number is not None and any(
            extent.file_number < closed_number for extent in record.get_extents()
        ):
            return False
        add_updates(state, record, get_rules(metadata))
        return True
    previous_settings, step_key = metadata.settings, (metadata.version, metadata.control_epoch)
    is_event = get_rules(metadata).is_event(state, record)
    is_valid = _apply_other_record(state, record)
    if step_key != (metadata.version, metadata.control_epoch):
        channels.discard_unapproved_offer(metadata)
        observe_served_weights(metadata)
    if is_valid and is_event and metadata.timeline is not None:
        with contain_defect(metadata):
            timeline.observe_record(metadata, metadata.timeline, record, previous_settings)
    return is_valid


def _apply_other_record(state: LedgerState, record: Record) -> bool:
    match record:
        case records.PublicationRecord():
            return _apply_publication(state, record)
        case (
            records.RollbackRecord()
            | records.ChannelRecord()
            | records.SettingsRecord()
            | records.PauseRecord()
            | records.MemberRecord()
            | records.DomainLossRecord()
        ):
            return _apply_control_record(state, record)
        case records.LabelRecord():
            return apply_label_record(state, record)
        case records.SkipVersionsRecord():
            return _apply_skip(state, record)
        case records.SealRecord():
            return add_seal(state, record.seal)
        case records.RestoreRecord():
            _apply_restore(state, record)
        case (
            records.RefusalRecord()
            | records.PresenceRecord()
            | records.FailureRecord()
            | records.StageRequestRecord()
            | records.ValidationRequestRecord()
            | records.ValidationReportRecord()
            | records.JobRecord()
            | records.EvaluationStartRecord()
            | records.EvaluationRecord()
        ):
            with contain_defect(state.metadata):
                return _apply_evidence_record(state, record)
        case records.JobBatchRecord():
            return sum(_apply_other_record(state, job) for job in record.jobs) > 0
        case _:
            return _apply_metadata_record(state.metadata, record)
    return True


def _apply_evidence_record(state: LedgerState, record: Record) -> bool:
    match record:
        case records.RefusalRecord():
            get_rules(state.metadata).observe_refusals(state.metadata, record)
        case records.PresenceRecord():
            apply_presence(state.metadata, record)
        case records.FailureRecord():
            return apply_failure_record(state.metadata, record)
        case records.StageRequestRecord():
            return stage_trials.apply_request(state, record)
        case records.ValidationReportRecord() if record.trial >= stage_trials.FIRST_TRIAL_NUMBER:
            return stage_trials.apply_report(state.metadata, record)
        case _:
            return get_rules(state.metadata).apply_gate_record(state, record)
    return True


def add_seal(state: LedgerState, seal: Seal) -> bool:
    """Add the seal if it follows the last one, and drop from memory what it holds."""
    seals = state.metadata.seals
    if seals and seal.previous_sequence != seals[-1].sequence:
        # A node that started from this seal's snapshot meets its record afterwards.
        return seal in reversed(seals)
    seals.append(seal)
    for page in seal.pages:
        replace_with_page(seals, page)
    discard_history(state, update_count=seal.update_count, version=seal.version)
    return True


def discard_history(state: LedgerState, *, update_count: int, version: int) -> None:
    """Drop the updates below `update_count` that were resolved by `version`, and old versions."""
    metadata = state.metadata
    state.updates.discard_resolved(update_count, version)
    first_version = min(version, metadata.minimum_base_version)
    metadata.versions = {
        number: entry for number, entry in metadata.versions.items() if number >= first_version
    }


def is_prunable(metadata: Metadata, sequence: int, version: int) -> bool:
    """Return whether the settings allow replay to start at the seal with these numbers."""
    retention = metadata.settings.retention
    version_count = get_rules(metadata).count_versions_after(metadata, version)
    return (
        0 < retention.prune_after_versions <= version_count
        and sequence <= metadata.seals[-1].sequence
        and (not retention.archive_url or _is_kept_in_archive(metadata, sequence))
    )


def is_restorable(metadata: Metadata, version: int) -> bool:
    return get_rules(metadata).is_restorable(metadata, version)


def is_expired(metadata: Metadata, since_seconds: float) -> bool:
    """Return whether data of this ledger time has reached `retention.erase_after_days`."""
    age_seconds = metadata.settings.retention.erase_after_seconds
    return age_seconds > 0 and get_rules(metadata).has_reached_age(
        metadata, since_seconds, age_seconds
    )


def is_erasable(metadata: Metadata, record: records.EraseRecord) -> bool:
    upload_seconds = max(record.upload_time_seconds, record.version_time_seconds)
    return (
        is_expired(metadata, record.version_time_seconds)
        and metadata.erased_sequence < record.sequence <= metadata.seals[-1].sequence
        and (record.sequence >= metadata.pruned_sequence or is_expired(metadata, upload_seconds))
    )


def _release_erased_upload(metadata: Metadata) -> None:
    if not metadata.is_erased_upload_kept:
        return
    if metadata.settings.retention.erase_after_days:
        metadata.erased_upload_age_seconds = metadata.settings.retention.erase_after_seconds
    metadata.is_erased_upload_kept = not get_rules(metadata).has_reached_age(
        metadata, metadata.erased_upload_seconds, metadata.erased_upload_age_seconds
    )


def _is_kept_in_archive(metadata: Metadata, sequence: int) -> bool:
    """It lacks its gaps, and need not keep an update that was pending at the last erased seal."""
    return (
        sequence <= metadata.archived_sequences.get(records.ALL_NODES, 0)
        and all(sequence < gap_sequence for gap_sequence, _ in metadata.list_archive_gaps())
        and not metadata.is_erased_upload_kept
    )


def decode_resolutions(record: records.PublicationRecord) -> tuple[UpdateNumbers, Rows]:
    resolutions = np.frombuffer(record.resolutions, RESOLUTION_DTYPE)
    return resolutions["offset"].astype(np.int64) + record.first_update, resolutions


def _apply_publication(state: LedgerState, record: records.PublicationRecord) -> bool:
    metadata, updates = state.metadata, state.updates
    numbers, resolutions = decode_resolutions(record)
    if (
        record.parent_version != metadata.version
        or record.entry.version != metadata.version + 1
        or record.control_epoch != metadata.control_epoch
        or len(numbers) == 0
        or np.any(np.diff(numbers) <= 0)
        or not updates.has_numbers(numbers)
    ):
        return False
    rows, outcomes = updates.copy_rows(numbers), resolutions["outcome"]
    staleness = metadata.compute_staleness(rows["base_version"], metadata.version)
    is_stale = staleness > metadata.settings.max_staleness
    # Labels can change during a step. One that affects none of its updates does not void it.
    is_excluded = exclusion.find_excluded_updates(state, rows) & ~is_stale
    if (
        np.any(rows["outcome"] != Outcome.PENDING)
        or np.any(outcomes == Outcome.PENDING)
        or np.any(is_stale != (outcomes == Outcome.TOO_STALE))
        or np.any(is_excluded != (outcomes == Outcome.FORBIDDEN))
    ):
        return False
    _publish_version(state, record.entry, numbers, resolutions)
    with contain_defect(metadata):
        get_rules(metadata).observe_updates(state, record, rows)
    with contain_defect(metadata):
        get_rules(metadata).observe_publication(state, record, rows)
        stage_trials.observe_version(state)
    return True


def _apply_control_record(
    state: LedgerState,
    record: records.RollbackRecord
    | records.ChannelRecord
    | records.SettingsRecord
    | records.PauseRecord
    | records.MemberRecord
    | records.DomainLossRecord,
) -> bool:
    metadata = state.metadata
    if record.control_epoch != metadata.control_epoch or (
        isinstance(record, records.RollbackRecord)
        and not is_restorable(metadata, record.restored_version)
    ):
        return False
    if isinstance(record, records.ChannelRecord) and not (
        channels.is_valid_record(metadata, record)
        and (record.version is None or is_restorable(metadata, record.version))
    ):
        return False
    metadata.control_epoch += 1
    match record:
        case records.RollbackRecord():
            entry = msgspec.structs.replace(
                state.get_current_entry(),
                version=metadata.version + 1,
                time_seconds=record.time_seconds,
                training=record.training,
                inference=record.inference,
                restored_version=record.restored_version,
            )
            keeps_state = get_rules(metadata).keeps_policy_state_at_rollback
            _restart_from_version(state, entry, keeps_policy_state=keeps_state)
            channels.set_pin(metadata, record.time_seconds, is_pinned=record.is_pinned)
        case records.ChannelRecord():
            if not record.stage:  # The gate compares with the stable weights, and no others.
                trials.observe_channel_record(metadata, record)
            channels.apply_record(state, record)
            _raise_minimum_base_version(metadata)
        case records.SettingsRecord():
            if record.initial_pace and record.settings.policy != metadata.settings.policy:
                metadata.versions[metadata.version] = msgspec.structs.replace(
                    state.get_current_entry(), pace=record.initial_pace
                )
            if metadata.settings.retention.erase_after_days and not (
                record.settings.retention.erase_after_days
            ):
                get_rules(metadata).confirm_downtime(metadata)
            previous_settings, metadata.settings = metadata.settings, record.settings
            if isinstance(record, records.UpgradeRecord):
                get_rules(metadata).migrate_state(metadata, record.format_version)
                metadata.format_version = max(metadata.format_version, record.format_version)
                get_rules(metadata).convert_clock_state(metadata)
                if metadata.timeline is None:
                    timeline.start_timeline(metadata)
            _raise_minimum_base_version(metadata)
            _release_erased_upload(metadata)
            with contain_defect(metadata):
                exclusion.update_census(state)
                get_rules(metadata).observe_settings(state, previous_settings)
            with contain_defect(metadata):
                channels.observe_settings(state, previous_settings)
        case records.PauseRecord():
            metadata.is_paused = record.is_paused
            stage_trials.observe_pause(metadata, record)
        case records.MemberRecord(member=member) if member is not None:
            metadata.members[record.name] = member
            absences.discard_former_members(metadata)
        case records.MemberRecord():
            metadata.members.pop(record.name, None)
            metadata.incarnations.pop(record.name, None)
            absences.discard_former_members(metadata)
        case records.DomainLossRecord():
            absences.apply_domain_loss(metadata, record)
    return True


def _apply_skip(state: LedgerState, record: records.SkipVersionsRecord) -> bool:
    metadata = state.metadata
    if record.control_epoch != metadata.control_epoch or record.version <= metadata.version:
        return False
    metadata.control_epoch += 1
    metadata.runs.last_skip = record
    entry = msgspec.structs.replace(
        state.get_current_entry(),
        version=record.version,
        time_seconds=record.time_seconds,
        inference=metadata.inference,
        restored_version=metadata.inference_version,
    )
    _restart_from_version(state, entry, keeps_policy_state=True)
    return True


def _apply_restore(state: LedgerState, record: records.RestoreRecord) -> None:
    metadata = state.metadata
    metadata.members = {member.name: member for member in record.members}
    metadata.incarnations, metadata.publisher = {}, None
    metadata.absences, metadata.lost_domains, metadata.roster_epoch = {}, [], 0
    if (reading := metadata.clock.reading) is not None:  # From format 4 on, an import logs one.
        end = ExportEnd(metadata.get_import_time(), metadata.version, metadata.inference_version)
        metadata.runs = RunHistory([], reading.wall_seconds, None if record.version else end)
    metadata.former_archive_urls = get_rules(metadata).list_archives_after_import(metadata)
    # The import holds the whole history, and the old archive may be what was lost.
    metadata.archived_sequences, metadata.archive_urls, metadata.archive_gaps = {}, [], []
    metadata.control_epoch += 1
    if record.has_new_credentials:
        metadata.current_key_id, metadata.minimum_key_id, metadata.minimum_generations = 0, 0, {}
        metadata.root_key_time_seconds = record.root_key_time_seconds
    if record.credentials is not None:
        _apply_metadata_record(metadata, record.credentials)
    if record.version is not None and record.version > metadata.version:
        get_rules(metadata).observe_import_time(metadata, record.time_seconds)
        entry = msgspec.structs.replace(
            state.get_current_entry(),
            version=record.version,
            time_seconds=record.time_seconds,
            restored_version=metadata.version,
        )
        entry = get_rules(metadata).select_imported_entry(metadata, record, entry)
        _restart_from_version(state, entry, keeps_policy_state=record.keeps_policy_state)
    if record.replay_start is not None:
        metadata.pruned_sequence, metadata.pruned_version = record.replay_start
    if record.prunes_history:
        metadata.pruned_sequence, metadata.pruned_version = metadata.sequence, metadata.version


def _apply_metadata_record(metadata: Metadata, record: Record) -> bool:
    match record:
        case records.StartRecord() if record.node in metadata.members:
            metadata.incarnations[record.node] = metadata.sequence
            metadata.closed_file_numbers.pop(record.node, None)
            if record.run_id:
                metadata.runs.add_run(metadata.sequence, record.run_id)
            if not record.is_fence:
                metadata.absences.pop(record.node, None)
        case records.ReadRecord():
            pass
        case records.AbsenceRecord():
            return absences.apply_absence(metadata, record)
        case records.VoterRecord():
            return apply_voters(metadata, record)
        case records.CloseRecord():
            closed = metadata.closed_file_numbers
            closed[record.node] = max(closed.get(record.node, 0), record.file_number)
        case records.ClaimRecord() if record.previous_publisher == metadata.publisher:
            metadata.publisher = record.node
        case records.CredentialsRecord():
            metadata.current_key_id = max(metadata.current_key_id, record.current_key_id)
            metadata.minimum_key_id = max(metadata.minimum_key_id, record.minimum_key_id)
            generations = metadata.minimum_generations
            for subject, generation in record.minimum_generations.items():
                generations[subject] = max(generations.get(subject, 0), generation)
        case records.ArchiveRecord() if record.url == metadata.settings.retention.archive_url:
            if record.url not in metadata.archive_urls:
                metadata.archive_urls.append(record.url)
            archived = metadata.archived_sequences
            archived[record.node] = max(archived.get(record.node, 0), record.sequence)
        case records.ArchiveGapRecord():
            return _apply_archive_gap(metadata, record)
        case records.PruneRecord(sequence, version) if (
            sequence > metadata.pruned_sequence and is_prunable(metadata, sequence, version)
        ):
            metadata.pruned_sequence, metadata.pruned_version = sequence, version
        case (
            records.ClockRecord()
            | records.ErasureClockRecord()
            | records.ClockJumpRecord()
            | records.ClockLagRecord()
        ) if get_rules(metadata).apply_clock_record(metadata, record):
            if isinstance(record, (records.ClockRecord, records.ErasureClockRecord)):
                _release_erased_upload(metadata)
        case records.EraseRecord() if is_erasable(metadata, record):
            if metadata.erasure_clock is not None:
                metadata.erasure_clock.discard_periods_before(record.version_time_seconds)
            metadata.erased_sequence = record.sequence
            is_pending = record.upload_time_seconds > record.version_time_seconds
            metadata.erased_upload_seconds = record.upload_time_seconds if is_pending else 0.0
            metadata.is_erased_upload_kept = is_pending
            _release_erased_upload(metadata)
            metadata.pruned_sequence = max(metadata.pruned_sequence, record.sequence)
            metadata.pruned_version = max(metadata.pruned_version, record.version)
        case records.ArchiveErasureRecord(url, sequence) if (
            metadata.get_archive_erasure(url).sequence < sequence <= metadata.erased_sequence
        ):
            metadata.archive_erasures[url] = record
        case _:
            return False
    return True


def _apply_archive_gap(metadata: Metadata, record: records.ArchiveGapRecord) -> bool:
    gap = record.sequence, record.file_name
    others = [item for item in metadata.list_archive_gaps() if item != gap]
    if record.is_filled and record.url in metadata.archive_urls:
        metadata.archive_gaps = others
    elif not record.is_filled and len(others) < _MAX_ARCHIVE_GAP_COUNT:
        metadata.archive_gaps = [*others, gap]
    else:
        return False
    return True


def _restart_from_version(
    state: LedgerState, entry: VersionEntry, *, keeps_policy_state: bool
) -> None:
    """Publish and serve `entry`, and make every older base version unusable."""
    metadata, numbers = state.metadata, state.updates.get_pending_numbers()
    resolutions = np.zeros(len(numbers), RESOLUTION_DTYPE)
    resolutions["outcome"] = Outcome.ROLLED_BACK
    entry = msgspec.structs.replace(
        entry,
        time_seconds=max(entry.time_seconds, metadata.time_seconds),
        training=get_rules(metadata).select_restart_weights(entry),
        policy_state=entry.policy_state if keeps_policy_state else None,
        applied_count=0,
        rejected_count=len(numbers),
        probe=None,
    )
    _publish_version(state, entry, numbers, resolutions)
    metadata.minimum_base_version = entry.version
    get_rules(metadata).observe_restart(metadata)
    channels.set_stable_version(metadata, Offer(entry.version, entry.inference))


def _publish_version(
    state: LedgerState, entry: VersionEntry, numbers: UpdateNumbers, resolutions: Rows
) -> None:
    metadata, updates = state.metadata, state.updates
    updates.resolve_updates(numbers, resolutions, entry.version)
    for outcome, count in enumerate(np.bincount(resolutions["outcome"]).tolist()):
        if count:
            name = Outcome(outcome).name.lower()
            metadata.outcome_counts[name] = metadata.outcome_counts.get(name, 0) + count
    pending_ids = updates.get_pending_segment_ids()
    metadata.segments = get_rules(metadata).select_kept_segments(metadata, pending_ids)
    metadata.versions[entry.version] = entry
    metadata.version = entry.version
    metadata.time_seconds = max(metadata.time_seconds, entry.time_seconds)
    _release_erased_upload(metadata)
    _raise_minimum_base_version(metadata)
    if metadata.timeline is not None:
        rows = updates.copy_rows(numbers)
        with contain_defect(metadata):
            get_rules(metadata).observe_version(metadata, metadata.timeline, rows)


def _raise_minimum_base_version(metadata: Metadata) -> None:
    version = find_oldest_base(
        metadata.channels.copied_versions, metadata.version, metadata.settings.max_staleness
    )
    metadata.minimum_base_version = max(metadata.minimum_base_version, version)
