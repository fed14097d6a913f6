"""Replays a history from its payloads, and compares every version with the ledger."""

import asyncio
import os
from collections.abc import Callable
from functools import partial

import msgspec
import numpy as np

from fedpace.aggregation.replay import replay_publication
from fedpace.aggregation.segments import (
    SegmentTask,
    build_segment_tasks,
    slice_payload,
    sum_segments,
)
from fedpace.aggregation.step import StepPlan
from fedpace.aggregation.sums import IntegerArray
from fedpace.errors import CorruptionError
from fedpace.ledger.records import PublicationRecord
from fedpace.model.encoding import compute_digest
from fedpace.storage.checkpoints import read_checkpoint
from fedpace.storage.history import HistorySource, group_extents, read_sealed_state, require_content

# Each holds one group of segments in memory. Hashing and summation release the interpreter lock.
_MAX_CONCURRENT_GROUPS = min(8, (os.cpu_count() or 1) + 1)


class VerificationReport(msgspec.Struct):
    """The counts include `first_version`, which is read and not recomputed."""

    first_version: int
    last_version: int
    version_count: int = 1
    verified_version_count: int = 1
    update_count: int = 0


async def verify_history(
    source: HistorySource,
    *,
    from_version: int = 0,
    on_progress: Callable[[VerificationReport], None] | None = None,
) -> VerificationReport:
    """Raise CorruptionError at the first missing payload or differing version."""
    seal = source.history.find_start_seal(from_version)
    state = await read_sealed_state(source.read_extent, seal)
    entry, schema = state.get_current_entry(), state.metadata.schema
    checkpoint = await read_checkpoint(
        source.read_extent, schema, entry.training, entry.inference, seal.policy_state
    )
    report = VerificationReport(entry.version, entry.version)
    async for sequence, record in source.read_records(seal):
        if isinstance(record, PublicationRecord):
            checkpoint = await replay_publication(
                state, record, checkpoint, partial(_compute_totals, source)
            )
        source.apply_record(state, sequence, record)
        if state.metadata.version == report.last_version:
            continue
        entry = state.get_current_entry()
        # This also checks that the stored weights, which devices download, have their digests.
        stored = await read_checkpoint(source.read_extent, schema, entry.training, entry.inference)
        if entry.restored_version is not None:
            checkpoint = stored
        report.last_version = entry.version
        report.version_count += 1
        report.verified_version_count += 1
        report.update_count += entry.applied_count
        if on_progress is not None:
            on_progress(report)
    if report.last_version != source.history.version:
        raise CorruptionError(
            f"the records end at version={report.last_version}, expected {source.history.version}"
        )
    return report


async def _compute_totals(source: HistorySource, plan: StepPlan) -> IntegerArray:
    schema, rows = plan.selection.schema, plan.rows
    digests = {
        (sequence, offset): digest
        for sequence, offset, digest in rows[["segment", "offset", "digest"]].tolist()
    }
    totals = np.zeros((len(plan.fixed_point.integers), schema.size), np.int64)
    groups = group_extents(build_segment_tasks(plan), lambda task: task.extent)

    def sum_group(tasks: list[SegmentTask], contents: list[bytes | memoryview]) -> IntegerArray:
        for task, segment in zip(tasks, contents, strict=True):
            for offset, encoding in zip(task.offsets, task.encodings, strict=True):
                digest = compute_digest(slice_payload(schema, segment, offset, encoding))
                if digest != digests[task.sequence, offset]:
                    raise CorruptionError(
                        f"the payload at offset={offset} of the segment with "
                        f"sequence={task.sequence} does not have its logged digest"
                    )
        segments = {task.extent: segment for task, segment in zip(tasks, contents, strict=True)}
        return sum_segments(schema, tasks, segments.get)[0]

    async def sum_remaining_groups() -> None:
        for tasks in groups:
            extents = [task.extent for task in tasks]
            contents = list(map(require_content, extents, await source.read_extents(extents)))
            np.add(totals, await asyncio.to_thread(sum_group, tasks, contents), out=totals)

    await asyncio.gather(*(sum_remaining_groups() for _ in range(_MAX_CONCURRENT_GROUPS)))
    return totals
