"""This node's copy of the ledger state: it follows the log, appends, and runs read barriers."""

import asyncio
import itertools
import random
import secrets
import sys
import time
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import aclosing, suppress
from dataclasses import dataclass
from functools import partial
from typing import NoReturn

import msgspec
import structlog

from fedpace.errors import CorruptionError, FedpaceError, UnavailableError
from fedpace.extents.store import ExtentStore
from fedpace.history.reader import EncodedRecords, read_sealed_state
from fedpace.history.sealing import Root
from fedpace.ledger import records
from fedpace.ledger.absences import list_absent_nodes
from fedpace.ledger.machine import apply_record, decode_resolutions, get_rules
from fedpace.ledger.records import Record, decode_record, decode_value, encode_record
from fedpace.ledger.runs import RUN_ID_BITS
from fedpace.ledger.segments import Segment, build_segment_records
from fedpace.ledger.state import LedgerState
from fedpace.ledger.voters import is_minority_voter_required
from fedpace.log.etcd.gateway import NoSpaceError
from fedpace.log.etcd.log import EtcdLog
from fedpace.log.ledger_log import LedgerLog, Manifest, TrimmedError
from fedpace.runtime.retries import retry_until_available
from fedpace.server.activity import Activity
from fedpace.server.replica.batching import (
    BURST_COUNT,
    Batcher,
    LatencyFloor,
    LoadInterval,
    compute_batch_interval,
)
from fedpace.server.replica.clock import LedgerClock
from fedpace.server.replica.delegation import Delegation
from fedpace.server.replica.ledger_copies import LedgerCopies
from fedpace.transport.background_transfers import run_in_background

RETRY_SECONDS = 0.2
_APPLY_TIMEOUT_SECONDS = 5.0
# The snapshot's transfer yields to other traffic only down to the rate that takes this long.
_MAX_LOADING_SECONDS = 30.0
# With one, a request would wait for the rest of an operation's round trip and then for its own.
# With more, batches would not grow on a busy node. Between sites that wait is idle time.
_MAX_CONCURRENT_OPERATIONS, _MAX_DISTANT_OPERATIONS = 2, 6
_DISTANT_OPERATION_SECONDS = 0.03
# An operation costs three nodes and etcd about 6 ms of CPU time, whatever its size. So a node with
# this many uploads per second waits this long between two.
_BUSY_NODE_RATE, _BUSY_INTERVAL_SECONDS = 800.0, 0.03
_EMBEDDED_BUSY_INTERVAL_SECONDS = 0.015  # There it costs about 1 ms.
# A node that has had no answer from the ledger for the interval asks, and after the timeout counts
# as cut off. The timeout is longer than an election.
_PROBE_INTERVAL_SECONDS, _PROBE_TIMEOUT_SECONDS = 0.5, 2.0
_CUT_OFF_TIMEOUT_SECONDS = 0.7
# The nodes that do not vote together probe as often as this many voters.
_PROBING_NODE_COUNT = 3
# Until a node has the state, it cannot know how many others are starting with it.
_LOADING_INTERVAL_FACTOR = 8.0

_logger = structlog.get_logger()


@dataclass(slots=True)
class _SegmentCommit:
    incarnation: int
    segment: Segment
    error: FedpaceError | None = None
    is_fully_accepted: bool = False


# None is a barrier. An append that starts later is a barrier too, so one operation on the log
# serves a whole batch.
_Operation = _SegmentCommit | tuple[records.JobRecord, ...] | None


def _list_new_extents(state: LedgerState, record: Record) -> Sequence[records.Extent]:
    """A seal also lists the table blocks that it shares with the last one."""
    if not isinstance(record, records.SealRecord):
        return record.get_extents()
    shared_extents = set(state.get_last_seal().get_table_extents())
    return [extent for extent in record.get_extents() if extent not in shared_extents]


class Replica:
    """Implements `LedgerView`. Call `load_state`, then keep `run` running."""

    state: LedgerState

    def __init__(
        self,
        node_name: str,
        log: LedgerLog,
        store: ExtentStore,
        activity: Activity,
        *,
        is_embedded: bool,
    ) -> None:
        self.node_name, self.log, self.is_embedded = node_name, log, is_embedded
        self.clock = LedgerClock()
        self.ledger_copies = LedgerCopies(log, store)
        self.incarnation = 0
        # Whether the last append or barrier succeeded.
        self.has_quorum = False
        self._is_cut_off, self._answer_count = False, 0
        self.unsealed_bytes = 0
        # By node, how often `fedpace node remove` has logged that it is leaving, also repeatedly.
        self.departure_counts: Counter[str] = Counter()
        # From the start of the last version's step until this node applied its record.
        self.last_step_seconds = 0.0
        # Runs when the incarnation, the settings, the members, the credentials or the retained
        # versions may have changed.
        self.on_configuration_change: Callable[[], None] = lambda: None
        self._store, self._activity = store, activity
        self._unsealed_records: EncodedRecords = []
        # For each record being committed, the number of updates that each copy applied so far has
        # added. None stands for an invalid copy.
        self._commit_results: dict[bytes, list[int | None]] = {}
        self._changed, self._answered = asyncio.Event(), asyncio.Event()
        self._latency_floor = LatencyFloor()
        busy_seconds = _EMBEDDED_BUSY_INTERVAL_SECONDS if is_embedded else _BUSY_INTERVAL_SECONDS
        self._load_interval = LoadInterval(busy_seconds, _BUSY_NODE_RATE)
        self._operations = self._create_batcher(is_delegated=False)
        # Separate, so that a failed delegate delays no barrier.
        self._delegated_operations = self._create_batcher(is_delegated=True)
        self.delegation: Delegation | None = None  # Set in a cluster, before the node serves.

    def _create_batcher(self, *, is_delegated: bool) -> Batcher[_Operation]:
        return Batcher(
            partial(self._run_operation, is_delegated=True)
            if is_delegated
            else self._time_operation,
            max_batch_size=sys.maxsize,
            max_concurrent_batches=(
                _MAX_DISTANT_OPERATIONS if is_delegated else _MAX_CONCURRENT_OPERATIONS
            ),
            get_interval_seconds=self._compute_interval_seconds,
            burst_count=BURST_COUNT,
        )

    def _compute_interval_seconds(self) -> float:
        load_seconds = self._load_interval.compute_seconds(time.monotonic())
        return max(compute_batch_interval(len(self.state.members)), load_seconds)

    def get_unsealed_records(self) -> EncodedRecords:
        return list(self._unsealed_records)

    async def load_state(self) -> None:
        """Replace the state with the manifest's snapshot, waiting for a quorum and a copy."""
        known_members = self._store.locations.placement.members
        own_member = known_members.get(self.node_name)
        if isinstance(self.log, EtcdLog) and not (own_member and own_member.is_voter):
            self.log.set_interval_factor(_LOADING_INTERVAL_FACTOR)
        # Without a roster, voters may have moved since the manifest's seal, or since this node
        # last knew the members.
        for prefers_known_members in itertools.cycle((True, False)):
            try:
                manifest = await self._read_manifest()
                root = decode_value(manifest.data, Root)
                self._store.set_members(
                    await self._read_roster_nodes()
                    or (root.members | known_members if prefers_known_members else root.members)
                )
                self._store.set_archive(root.archive_url)
                try:
                    self.state = await self._read_state(root.seal)
                    break
                except CorruptionError:
                    # A snapshot may be deleted once the manifest names a newer one.
                    if await self._read_manifest() == manifest:
                        raise
            except UnavailableError as error:
                _logger.warning("waiting for the ledger", cause=str(error))
                await asyncio.sleep(RETRY_SECONDS)
        self._unsealed_records, self.unsealed_bytes = [], 0
        self._configure_store()
        self._notify_change()

    async def _read_state(self, seal: records.Seal) -> LedgerState:
        byte_count = sum(extent.length for extent in (seal.snapshot, *seal.get_table_extents()))
        background = self._store.locations.peers.background
        with run_in_background(), background.require_rate(byte_count / _MAX_LOADING_SECONDS):
            return await read_sealed_state(self._store.read, seal)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._operations.run())
            if not self.is_embedded:
                group.create_task(self._probe_quorum())
                group.create_task(self._delegated_operations.run())
                group.create_task(self.ledger_copies.run())
            group.create_task(self._follow_log())

    async def start_incarnation(self) -> None:
        """Catch up, fence this node's earlier writes, and allow new ones."""
        run_id = secrets.randbits(RUN_ID_BITS) if get_rules(self.state.metadata).has_run_ids else 0
        is_valid = await retry_until_available(
            lambda: self.commit_record(records.StartRecord(self.node_name, run_id=run_id)),
            RETRY_SECONDS,
            lambda error: _logger.warning("catching up with the ledger", cause=str(error)),
        )
        incarnation = self.state.incarnations.get(self.node_name)
        if not is_valid or incarnation is None:
            raise FedpaceError(
                f"node {self.node_name!r} is not a member of this cluster; "
                f"the members are {sorted(self.state.members)}"
            )
        self.incarnation = incarnation
        self._store.start_writing(incarnation)
        self.on_configuration_change()

    def is_voter(self) -> bool:
        """Return whether this node may publish. An embedded node may."""
        member = self.state.members.get(self.node_name)
        return self.is_embedded or (member is not None and member.is_voter)

    def list_current_voters(self) -> list[records.Member]:
        """Unlike the ledger's members, these omit a removed voter that has no successor yet."""
        return self.log.list_voters() if isinstance(self.log, EtcdLog) else []

    def is_fenced(self) -> bool:
        return self.state.incarnations.get(self.node_name) != self.incarnation

    async def commit_record(self, record: Record) -> bool:
        return await self._commit_and_count(record) is not None

    async def _commit_and_count(self, record: Record, *, is_delegated: bool = False) -> int | None:
        """Return the number of updates that `record` added, or None if it was invalid."""
        if isinstance(record, records.TimedRecord):
            record = msgspec.structs.replace(record, event_time_seconds=self.clock.get_time())
        data = encode_record(record, self.state.format_version)
        results = self._commit_results.setdefault(data, [])
        try:
            if is_delegated and self.delegation is not None:
                sequence = await self.delegation.append_record(list(record.get_extents()), data)
                if self.state.sequence < sequence and isinstance(self.log, EtcdLog):
                    await self.log.observe_sequence(sequence)
            else:
                sequence = await self.log.append_record(data)
            await self._wait_until_applied(sequence)
        except UnavailableError:
            self.has_quorum &= is_delegated
            raise
        finally:
            self._commit_results.pop(data, None)
        if not results:
            raise UnavailableError("the record was sealed before this node applied it")
        return max((count for count in results if count is not None), default=None)

    async def commit_segment(
        self, incarnation: int, segment: Segment, *, is_delegated: bool = False
    ) -> bool:
        """Return once this node has applied a valid record of the segment.

        True: that record added every one of its updates. False: it may have ignored some.
        With `is_delegated`, only this node needs to have fsynced the segment so far.
        """
        operations = self._delegated_operations if is_delegated else self._operations
        self._load_interval.add_uploads(len(segment[1]), time.monotonic())
        await operations.submit(commit := _SegmentCommit(incarnation, segment))
        if commit.error is not None:
            raise type(commit.error)(*commit.error.args)
        return commit.is_fully_accepted

    async def commit_jobs(self, jobs: Sequence[records.JobRecord]) -> None:
        """Append `jobs` in the next operation on the log. Some or all of them may be ignored."""
        await self._operations.submit(tuple(jobs))

    def needs_read_barrier(self) -> bool:
        """An embedded node gave every earlier answer itself, from this state."""
        return not self.is_embedded

    async def run_read_barrier(self) -> None:
        if not self.needs_read_barrier():
            return
        barrier = self._operations.submit(None)
        if not self._is_cut_off:
            return await barrier
        try:
            async with asyncio.timeout(_CUT_OFF_TIMEOUT_SECONDS):
                await barrier
        except TimeoutError:
            raise UnavailableError("the ledger has no quorum that this node can reach") from None

    async def confirm_applied_records(self) -> None:
        """Call it between reading a receipt from the state and sending it."""
        if is_minority_voter_required(self.state.metadata, self._store.locations.placement.domains):
            await self.ledger_copies.confirm_sequence(self.state.sequence)
        else:
            await self.ledger_copies.try_confirming_sequence(self.state.sequence)

    async def confirm_quorum(self) -> None:
        """Return once any operation on the log has succeeded, also one that began earlier.

        Unlike a read barrier, it does not wait behind an overloaded node's operations.
        """
        barrier = asyncio.create_task(self.run_read_barrier())
        answer = asyncio.create_task(self._answered.wait())
        try:
            await asyncio.wait([barrier, answer], return_when=asyncio.FIRST_COMPLETED)
            if barrier.done():
                barrier.result()
        finally:
            barrier.cancel()
            answer.cancel()

    async def catch_up(self) -> None:
        """As `run_read_barrier`, but a starting embedded node also replays its log."""
        await (self._run_barrier() if self.is_embedded else self.run_read_barrier())

    async def read_manifest_sequence(self) -> int:
        return (await self._read_manifest()).sequence

    async def wait_for_change(self, timeout_seconds: float) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                await self._changed.wait()

    async def _read_manifest(self) -> Manifest:
        if (manifest := await self.log.read_manifest()) is None:
            raise UnavailableError("the ledger log has no manifest yet")
        return manifest

    async def _read_roster_nodes(self) -> dict[str, records.Member] | None:
        return await self.log.read_roster_nodes() if isinstance(self.log, EtcdLog) else None

    async def _probe_quorum(self) -> NoReturn:
        """Only a voter acts on `has_quorum` without a request, so another node probes rarely."""
        idle_time = 0.0
        while True:
            count = self._answer_count
            await asyncio.sleep(_PROBE_INTERVAL_SECONDS)
            is_due = time.monotonic() >= idle_time
            if is_due or count != self._answer_count:
                idle_seconds = _PROBE_INTERVAL_SECONDS * (self._compute_interval_factor() - 1)
                idle_time = time.monotonic() + idle_seconds * random.uniform(0.5, 1.5)
            is_needed = is_due or not self._operations.is_idle()
            if is_needed and count == self._answer_count and self.incarnation:
                # Python 3.11's `wait_for` drops a cancellation that coincides with the result.
                with suppress(FedpaceError, TimeoutError):
                    async with asyncio.timeout(_PROBE_TIMEOUT_SECONDS):
                        await self._operations.submit(None)
                if count == self._answer_count:
                    self.has_quorum, self._is_cut_off = False, True

    def _compute_interval_factor(self) -> float:
        members = self.state.members
        if self.node_name in members and members[self.node_name].is_voter:
            return 1.0
        return max(sum(not item.is_voter for item in members.values()) / _PROBING_NODE_COUNT, 1.0)

    async def _time_operation(self, batch: list[_Operation]) -> None:
        start_time, answer_count = time.monotonic(), self._answer_count
        await self._run_operation(batch, is_delegated=False)
        if self._answer_count != answer_count and not self.is_embedded:
            self._latency_floor.add_duration((now := time.monotonic()) - start_time, now)
            is_distant = self._latency_floor.exceeds(_DISTANT_OPERATION_SECONDS)
            self._operations.max_concurrent_batches = (
                _MAX_DISTANT_OPERATIONS if is_distant else _MAX_CONCURRENT_OPERATIONS
            )

    async def _run_operation(self, batch: list[_Operation], *, is_delegated: bool) -> None:
        state, commits = self.state, dict[records.Extent, _SegmentCommit]()
        incarnation = self.incarnation
        closed_number = state.closed_file_numbers.get(self.node_name, 0)
        for commit in (item for item in batch if isinstance(item, _SegmentCommit)):
            extent = commit.segment[0]
            # Such a segment would void the whole record.
            if commit.incarnation != incarnation or extent.file_number < closed_number:
                commit.error = UnavailableError(f"file={extent.file_name} was fenced")
            else:
                commits[extent] = commit

        async def commit_segments(record: Record) -> FedpaceError | None:
            error, own_commits = None, [commits[extent] for extent in record.get_extents()]
            try:
                added_count = await self._commit_and_count(record, is_delegated=is_delegated)
                if added_count is not None:
                    header_count = sum(len(commit.segment[1]) for commit in own_commits)
                    for commit in own_commits:
                        commit.is_fully_accepted = added_count == header_count
                    return None
            except FedpaceError as caught_error:
                error = caught_error.with_traceback(None)
            for commit in own_commits:
                commit.error = error or UnavailableError(
                    f"this node's incarnation={incarnation} or one of its files was fenced"
                )
            return error

        segments, now = [commit.segment for commit in commits.values()], self.clock.get_time()
        batch_records = build_segment_records(self.node_name, incarnation, now, segments)
        appends = list(map(commit_segments, batch_records))
        if jobs := [job for item in batch if isinstance(item, tuple) for job in item]:
            appends.append(self._append_jobs(jobs))
        errors = await asyncio.gather(*appends)
        if None in errors or len(commits) == len(batch):
            return
        # A full log refuses appends, but still runs barriers.
        if errors and errors[0] is not None and not isinstance(errors[0], NoSpaceError):
            raise errors[0]
        await self._run_barrier()

    async def _append_jobs(self, jobs: list[records.JobRecord]) -> FedpaceError | None:
        try:
            await self.commit_record(records.JobBatchRecord(jobs))
        except FedpaceError as error:
            return error.with_traceback(None)
        return None

    async def _run_barrier(self) -> None:
        try:
            await self._wait_until_applied(await self.log.read_head())
        except UnavailableError:
            self.has_quorum = False
            raise

    async def _wait_until_applied(self, sequence: int) -> None:
        try:
            async with asyncio.timeout(_APPLY_TIMEOUT_SECONDS):
                while self.state.sequence < sequence:
                    await self._changed.wait()
        except TimeoutError:
            raise UnavailableError(
                f"this node has applied sequence={self.state.sequence} of {sequence}"
            ) from None
        self.has_quorum, self._is_cut_off = True, False
        self._answer_count += 1
        self._answered.set()
        self._answered.clear()

    async def _follow_log(self) -> NoReturn:
        while True:
            batches = self.log.follow_records(self.state.sequence)
            try:
                async with aclosing(batches):
                    async for batch in batches:
                        for data in batch:
                            self._apply_record(data)
                        self._notify_change()
            except TrimmedError:
                _logger.warning("behind a trim", sequence=self.state.sequence)
                await self.load_state()

    def _apply_record(self, data: bytes) -> None:
        sequence, record = self.state.sequence + 1, decode_record(data)
        first_number, previous_version = self.state.updates.next_number, self.state.version
        extents = _list_new_extents(self.state, record)
        is_valid = apply_record(self.state, sequence, record)
        if (results := self._commit_results.get(data)) is not None:
            results.append(self.state.updates.next_number - first_number if is_valid else None)
        if isinstance(record, records.AbsenceRecord) and record.reason == "leaving":
            self.departure_counts[record.node] += 1
        if not is_valid:
            return
        self._unsealed_records.append((sequence, data))
        self.unsealed_bytes += len(data)
        if self.state.version != previous_version:
            self._reserve_disk_space()
        match record:
            case records.PublicationRecord(entry=entry):
                if self.incarnation:  # Before that, this node replays old records.
                    self.last_step_seconds = max(self.clock.get_time() - entry.time_seconds, 0.0)
                rows = self.state.updates.copy_rows(decode_resolutions(record)[0])
                self._activity.record_publication(self.state.metadata, rows)
            case records.SealRecord(seal=seal):
                self._unsealed_records = [
                    item for item in self._unsealed_records if item[0] > seal.sequence
                ]
                # Without this record, which alone can exceed a small `seal_bytes`.
                self.unsealed_bytes = sum(len(item[1]) for item in self._unsealed_records[:-1])
            case (
                records.MemberRecord()
                | records.VoterRecord()
                | records.AbsenceRecord()
                | records.DomainLossRecord()
                | records.SettingsRecord()
                | records.ArchiveRecord()
            ):
                self._configure_store()
            case records.StartRecord(node) if node in self._store.locations.placement.absent_nodes:
                self._configure_store()
            case (
                records.CredentialsRecord()
                | records.RestoreRecord()
                | records.PruneRecord()
                | records.EraseRecord()
            ):
                self.on_configuration_change()
        self._store.observe_extents(extents)

    def _reserve_disk_space(self) -> None:
        extents = self.state.get_current_entry().get_extents()
        self._store.locations.disk.space.checkpoint_bytes = sum(item.length for item in extents)

    def _configure_store(self) -> None:
        state = self.state
        if isinstance(self.log, EtcdLog):
            self.log.set_interval_factor(self._compute_interval_factor())
        self._reserve_disk_space()
        self._store.set_members(
            dict(state.members), list_absent_nodes(state.metadata), state.metadata.lost_domains
        )
        for url in [*state.metadata.list_used_archive_urls(), state.settings.retention.archive_url]:
            self._store.set_archive(url)
        for url in state.settings.retention.retired_archive_urls:
            self._store.locations.archives.pop(url, None)
        self.on_configuration_change()

    def _notify_change(self) -> None:
        self.clock.advance_to(self.state.metadata.get_latest_time())
        self._changed.set()
        self._changed = asyncio.Event()
