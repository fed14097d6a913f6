"""Derives, from the records alone, which update went into which version."""

from collections.abc import AsyncGenerator
from contextlib import aclosing
from typing import NamedTuple

import msgspec
import numpy as np

from fedpace.errors import InputError
from fedpace.history.device_names import DeviceIds, get_device_ids, read_device_ids
from fedpace.history.reader import (
    HistorySource,
    read_sealed_state,
    replay_record,
)
from fedpace.ledger import records
from fedpace.ledger.machine import decode_resolutions
from fedpace.ledger.records import Record, Seal, VersionEntry
from fedpace.ledger.state import LedgerState
from fedpace.ledger.updates import Outcome, UpdateNumbers
from fedpace.policy.interface import PolicySpec


class VersionSummary(msgspec.Struct, frozen=True):
    """`max_staleness` and `policy` are the settings under which the version was published."""

    version: int
    digest: str
    inference_digest: str
    time_seconds: float
    restored_version: int | None
    max_staleness: int
    policy: PolicySpec
    applied_count: int
    rejected_count: int
    is_abort: bool = False  # It restores only the served weights, and training continues.


class UpdateSummary(msgspec.Struct, frozen=True):
    device_id: str
    base_version: int
    digest: str
    sample_count: int
    work_fraction: float
    norm: float
    training_loss: float | None
    arrival_time_seconds: float
    delay_seconds: float
    gap_seconds: float | None
    status: str
    version: int | None
    staleness: int | None
    weight: float | None
    reason: str | None


class LineageStep(NamedTuple):
    """A record, the version that it published, and the updates that it resolved.

    The first step has no record, and names the start version. The last has neither a record nor a
    version, and lists the updates that are still pending.
    """

    sequence: int
    record: Record | None
    version: VersionSummary | None
    updates: list[UpdateSummary]


async def trace_lineage(
    source: HistorySource, start_seal: Seal
) -> AsyncGenerator[LineageStep, None]:
    state = await read_sealed_state(source.read_extent, start_seal)
    device_ids = await read_device_ids(source, state.metadata.segments)
    yield LineageStep(start_seal.sequence, None, _summarize_version(state), [])
    async for sequence, record in source.read_records(state):
        previous_version, numbers = state.metadata.version, np.empty(0, np.int64)
        match record:
            case records.SegmentRecord() | records.BatchRecord():
                device_ids |= get_device_ids(record, sequence)
            case records.PublicationRecord():
                numbers = decode_resolutions(record)[0]
            case records.RollbackRecord() | records.RestoreRecord() | records.SkipVersionsRecord():
                numbers = state.updates.get_pending_numbers()
        replay_record(state, sequence, record)
        if state.metadata.version == previous_version:
            yield LineageStep(sequence, record, None, [])
            continue
        if isinstance(record, records.ChannelRecord):  # An abort publishes two versions.
            summary = _summarize_version(state, state.version - 1)
            yield LineageStep(sequence, None, msgspec.structs.replace(summary, is_abort=True), [])
        updates = _summarize_updates(state, numbers, device_ids)
        yield LineageStep(sequence, record, _summarize_version(state), updates)
        device_ids = {key: device_ids[key] for key in state.metadata.segments}
    pending = _summarize_updates(state, state.updates.get_pending_numbers(), device_ids)
    yield LineageStep(state.metadata.sequence, None, None, pending)


async def find_lineage(source: HistorySource, version: int) -> LineageStep:
    """Return the step that published `version`."""
    start_seal = await source.find_start_seal(version - 1 if version else 0)
    if version <= source.history.version and (version == 0 or version > start_seal.version):
        async with aclosing(trace_lineage(source, start_seal)) as steps:
            async for step in steps:
                if step.version is not None and step.version.version == version:
                    return step
    raise InputError(
        f"version={version} was not published, or its history was pruned; "
        f"the current version is {source.history.version}"
    )


def _summarize_version(state: LedgerState, version: int | None = None) -> VersionSummary:
    entry: VersionEntry = state.versions[state.version if version is None else version]
    return VersionSummary(
        version=entry.version,
        digest=entry.training.digest.hex(),
        inference_digest=entry.inference.digest.hex(),
        time_seconds=state.metadata.clock.convert_to_wall_time(entry.time_seconds),
        restored_version=entry.restored_version,
        max_staleness=state.metadata.settings.max_staleness,
        policy=state.metadata.settings.policy,
        applied_count=entry.applied_count,
        rejected_count=entry.rejected_count,
    )


def _summarize_updates(
    state: LedgerState, numbers: UpdateNumbers, device_ids: DeviceIds
) -> list[UpdateSummary]:
    rows, summaries = state.updates.copy_rows(numbers), []
    for values in rows.tolist():
        row = dict(zip(rows.dtype.names or (), values, strict=True))
        outcome = Outcome(row["outcome"])
        is_resolved = outcome is not Outcome.PENDING
        staleness = state.metadata.get_staleness(row["base_version"], row["version"] - 1)
        summaries.append(
            UpdateSummary(
                device_id=device_ids[row["segment"]][row["offset"]],
                base_version=row["base_version"],
                digest=row["digest"].hex(),
                sample_count=row["sample_count"],
                work_fraction=row["work_fraction"],
                norm=row["norm"],
                training_loss=_replace_nan(row["training_loss"]),
                arrival_time_seconds=state.metadata.clock.convert_to_wall_time(
                    row["arrival_time_seconds"]
                ),
                delay_seconds=row["delay_seconds"],
                gap_seconds=_replace_nan(row["gap_seconds"]),
                status=outcome.get_status(),
                version=row["version"] if is_resolved else None,
                staleness=staleness if is_resolved else None,
                weight=row["weight"] if outcome is Outcome.APPLIED else None,
                reason=outcome.get_reason(),
            )
        )
    return summaries


def _replace_nan(value: float) -> float | None:
    return None if np.isnan(value) else value
