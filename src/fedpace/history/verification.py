"""Replays a history from its payloads, and compares every version with the ledger.

The ledger state does not depend on replay, so one task applies the records ahead of it and starts
the reads that each version will need. Small versions would otherwise cost a round trip each.
"""

import asyncio
from collections import deque
from collections.abc import Callable, Collection, Coroutine, Iterable
from contextlib import aclosing
from dataclasses import replace
from functools import partial
from typing import Any, NamedTuple, TypeVar

import msgspec

from fedpace.aggregation.checkpoint import Checkpoint, decode_policy, encode_policy
from fedpace.aggregation.replay import replay_publication, select_logged_updates
from fedpace.aggregation.segments import build_segment_tasks, slice_payload, sum_segments
from fedpace.aggregation.selection import Selection
from fedpace.aggregation.step import StepPlan
from fedpace.aggregation.sums import IntegerArray
from fedpace.errors import CorruptionError, InputError
from fedpace.history.checkpoints import add_served_weights, read_checkpoint
from fedpace.history.reader import (
    HistorySource,
    group_extents,
    read_sealed_state,
    replay_record,
    require_content,
)
from fedpace.ledger.records import ChannelRecord, Extent, PublicationRecord, Seal, VersionEntry
from fedpace.ledger.snapshot import are_states_equal, decode_snapshot_metadata, encode_snapshot
from fedpace.ledger.state import LedgerState
from fedpace.model.encoding import ByteBuffer, compute_digest
from fedpace.model.schema import ModelSchema
from fedpace.policy.registry import check_policy_is_allowed

_Result = TypeVar("_Result")

# Each read holds one group of segments (8 MiB, or one larger segment) or one version's weights.
# It takes one slot, or three if it is large. Small reads mostly wait for round trips.
_READ_AHEAD_SLOT_COUNT, _LARGE_READ_SLOT_COUNT, _LARGE_READ_BYTES = 48, 3, 2 << 20
# Summation releases the interpreter lock.
_MAX_CONCURRENT_SUMS = 3

# By the sequence of a segment: the offset, encoding and digest of each applied payload.
_PayloadHeaders = dict[int, list[tuple[int, int, bytes]]]


class VerificationReport(msgspec.Struct):
    """The counts include `first_version`, which is read and not recomputed."""

    first_version: int
    last_version: int
    version_count: int = 1
    verified_version_count: int = 1
    update_count: int = 0

    def add_range(self, following: "VerificationReport") -> None:
        """`following` starts at this report's `last_version`."""
        self.last_version = following.last_version
        self.version_count += following.version_count - 1
        self.verified_version_count += following.verified_version_count - 1
        self.update_count += following.update_count


class _Version(NamedTuple):
    """`group_count` reads of segments follow it in the queue, and then the stored weights."""

    entry: VersionEntry
    publication: (
        tuple[Selection, PublicationRecord] | None
    )  # None for a rollback, restore or abort.
    group_count: int


class _ReadAhead:
    """A queue of running tasks, in the order in which replay needs their results."""

    def __init__(
        self,
        source: HistorySource,
        state: LedgerState,
        last_seal: Seal | None,
        allowed_policies: Collection[str],
    ) -> None:
        self._source, self._allowed_policies = source, allowed_policies
        self._queue: asyncio.Queue[tuple[Any, int]] = asyncio.Queue()  # With the item's slots.
        self._slots = asyncio.Semaphore(_READ_AHEAD_SLOT_COUNT)
        self._tasks: set[asyncio.Task[Any]] = set()
        self.start_task(self._produce_items(state, last_seal))

    def start_task(self, coroutine: Coroutine[Any, Any, _Result]) -> asyncio.Task[_Result]:
        self._tasks.add(task := asyncio.create_task(coroutine))
        return task

    async def get_item(self) -> Any:
        """Return the next item, or None at the end. Errors are raised in the order of replay."""
        item, slot_count = await self._queue.get()
        for _ in range(slot_count):
            self._slots.release()
        if isinstance(item, Exception):
            raise item
        return await self.finish_task(item) if isinstance(item, asyncio.Task) else item

    async def finish_task(self, task: asyncio.Task[_Result]) -> _Result:
        self._tasks.discard(task)
        return await task

    async def aclose(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    async def _produce_items(self, state: LedgerState, last_seal: Seal | None) -> None:
        try:
            async for sequence, record in self._source.read_records(state, last_seal):
                publication, version = None, state.metadata.version
                if isinstance(record, PublicationRecord):
                    check_policy_is_allowed(state.settings.policy, self._allowed_policies)
                    publication = select_logged_updates(state, record), record
                replay_record(state, sequence, record)
                if isinstance(record, ChannelRecord) and record.action == "abort":
                    await self._start_reads(state, state.versions[version + 1], None)
                if state.metadata.version != version:
                    await self._start_reads(state, state.get_current_entry(), publication)
        except Exception as error:
            self._queue.put_nowait((error, 0))
        self._queue.put_nowait((None, 0))

    async def _start_reads(
        self,
        state: LedgerState,
        entry: VersionEntry,
        publication: tuple[Selection, PublicationRecord] | None,
    ) -> None:
        schema = state.metadata.schema
        headers: _PayloadHeaders = {}
        segments: dict[int, Extent] = {}
        if publication is not None:
            segments, rows = publication[0].segments, publication[0].get_applied_rows()
            for sequence, *header in rows[["segment", "offset", "encoding", "digest"]].tolist():
                headers.setdefault(sequence, []).append(tuple(header))
        groups = list(group_extents(headers, segments.__getitem__))
        self._queue.put_nowait((_Version(entry, publication, len(groups)), 0))
        for sequences in groups:
            extents = {sequence: segments[sequence] for sequence in sequences}
            await self._add_read(
                partial(self._read_group, schema, extents, headers), extents.values()
            )
        # This also checks that the stored weights, which devices download, have their digests.
        read, weights = self._source.read_extent, (entry.training, entry.inference)
        await self._add_read(
            partial(read_checkpoint, read, schema, *weights), [item.extent for item in weights]
        )

    async def _add_read(
        self, read: Callable[[], Coroutine[Any, Any, object]], extents: Iterable[Extent]
    ) -> None:
        is_large = sum(extent.length for extent in extents) > _LARGE_READ_BYTES
        slot_count = _LARGE_READ_SLOT_COUNT if is_large else 1
        for _ in range(slot_count):
            await self._slots.acquire()
        self._queue.put_nowait((self.start_task(read()), slot_count))

    async def _read_group(
        self, schema: ModelSchema, extents: dict[int, Extent], headers: _PayloadHeaders
    ) -> dict[int, ByteBuffer]:
        """Return the segments by sequence, after checking the digest of each applied payload."""
        contents = await self._source.read_extents(list(extents.values()))
        segments: dict[int, ByteBuffer] = dict(
            zip(extents, map(require_content, extents.values(), contents), strict=True)
        )

        def check_digests() -> None:
            for sequence, segment in segments.items():
                for offset, encoding, digest in headers[sequence]:
                    if compute_digest(slice_payload(schema, segment, offset, encoding)) != digest:
                        raise CorruptionError(
                            f"the payload at offset={offset} of the segment with "
                            f"sequence={sequence} does not have its logged digest"
                        )

        await asyncio.to_thread(check_digests)
        return segments


async def verify_history(
    source: HistorySource,
    *,
    from_version: int = 0,
    on_progress: Callable[[VerificationReport], None] | None = None,
) -> VerificationReport:
    """Raise CorruptionError at the first missing payload or differing version."""
    return await verify_range(
        source, await find_replay_start(source, from_version), None, on_progress
    )


async def find_replay_start(source: HistorySource, from_version: int) -> Seal:
    if not source.history.has_payloads:
        raise InputError("an export that was written with --without-payloads cannot be replayed")
    return await source.find_start_seal(from_version)


async def verify_range(
    source: HistorySource,
    seal: Seal,
    last_seal: Seal | None,
    on_progress: Callable[[VerificationReport], None] | None = None,
    allowed_policies: Collection[str] = (),
) -> VerificationReport:
    """Replay from `seal` to `last_seal`, or to the end of the history.

    The snapshot of `last_seal` must equal the replayed state, so the next range can trust it.
    """
    state = await read_sealed_state(source.read_extent, seal)
    entry, schema = state.get_current_entry(), state.metadata.schema
    checkpoint = await read_checkpoint(
        source.read_extent, schema, entry.training, entry.inference, seal.policy_state
    )
    report = VerificationReport(entry.version, entry.version)
    async with aclosing(_ReadAhead(source, state, last_seal, allowed_policies)) as items:
        while (version := await items.get_item()) is not None:
            if version.publication is not None:
                selection, _ = version.publication
                checkpoint = await add_served_weights(source.read_extent, selection, checkpoint)
            checkpoint = await _replay_version(items, version, checkpoint)
            report.last_version = version.entry.version
            report.version_count += 1
            report.verified_version_count += 1
            report.update_count += version.entry.applied_count
            if on_progress is not None:
                on_progress(report)
    if last_seal is not None:
        await _compare_seal(source, last_seal, state, checkpoint)
    elif report.last_version != source.history.version:
        raise CorruptionError(
            f"the records end at version={report.last_version}, expected {source.history.version}"
        )
    return report


async def _compare_seal(
    source: HistorySource, seal: Seal, state: LedgerState, checkpoint: Checkpoint
) -> None:
    # Invalid records are not sealed, but they advance the sequence number.
    state.metadata.sequence = seal.sequence
    # Decoding the seal converts an integer in a float field, so the replay needs that too.
    state.metadata = decode_snapshot_metadata(encode_snapshot(state, 0)[0])
    if not are_states_equal(state, await read_sealed_state(source.read_extent, seal)):
        raise CorruptionError(f"the snapshot at sequence={seal.sequence} differs from the replay")
    if seal.policy_state is None:
        return  # The next range starts without a state, and fails if a step needs one.
    stored = decode_policy(await source.read_extent(seal.policy_state))
    if checkpoint.policy is None or encode_policy(stored) != encode_policy(checkpoint.policy):
        raise CorruptionError(
            f"the policy state at sequence={seal.sequence} differs from the replay"
        )


async def _replay_version(items: _ReadAhead, version: _Version, parent: Checkpoint) -> Checkpoint:
    group_indexes = iter(range(version.group_count))

    async def compute_totals(plan: StepPlan) -> IntegerArray:
        schema, tasks = (
            plan.selection.schema,
            {task.sequence: task for task in build_segment_tasks(plan)},
        )
        totals = plan.create_totals()
        sums: deque[asyncio.Task[tuple[IntegerArray, list[int]]]] = deque()
        for index in group_indexes:
            segments = await items.get_item()
            contents = {tasks[sequence].extent: segment for sequence, segment in segments.items()}
            group = [tasks[sequence] for sequence in segments]
            sums.append(
                items.start_task(asyncio.to_thread(sum_segments, schema, group, contents.get))
            )
            while len(sums) >= (_MAX_CONCURRENT_SUMS if index + 1 < version.group_count else 1):
                totals += (await items.finish_task(sums.popleft()))[0]
        return totals

    if version.publication is not None:
        parent = await replay_publication(*version.publication, parent, compute_totals)
    for _ in group_indexes:  # Left over only if the step failed before it summed.
        await items.get_item()
    stored: Checkpoint = await items.get_item()
    if version.publication is not None:
        return parent
    return replace(stored, policy=parent.policy if version.entry.policy_state else None)
