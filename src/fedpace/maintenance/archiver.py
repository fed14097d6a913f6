"""Copies the history to the archive, one seal at a time.

A share is the extents of a seal with the same first recorded holder. That node archives it from
its own disk, and its successors take over if it is late. Shares do not depend on the current
members, so a change of members cannot leave an extent in nobody's share.

A directory that the nodes do not share would leave one copy, on one node. So the node that
completes a seal must see every share, and also another node's marker: it may have uploaded all
the shares itself. The marker must be of that node's current incarnation, since an earlier one may
have been copied with the directory, or written when that node ran on this host. A copy under
running nodes has current markers, so a missing object is replaced only after a peer reads a probe.

An extent that cannot be read does not stop the archive. It is logged as a gap first, so the nodes
keep its file, and it is archived once a read succeeds or an operator has restored the file.
"""

import asyncio
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterator
from contextlib import suppress
from functools import partial

from fedpace.errors import CorruptionError, UnavailableError
from fedpace.extents.archive import Archive, build_marker
from fedpace.extents.names import parse_file_name
from fedpace.extents.runs import build_span, group_into_runs
from fedpace.extents.store import ExtentStore
from fedpace.history.reader import LedgerView, read_sealed_records
from fedpace.history.retention import get_retention_start_sequence, iterate_history_extents
from fedpace.history.seal_index import open_seal_index
from fedpace.ledger.records import ALL_NODES, ArchiveGapRecord, ArchiveRecord, Extent, Member, Seal
from fedpace.maintenance.archive_scrubber import commit_gap, is_loss_limit_reached, report_loss
from fedpace.runtime.failpoints import reach_failpoint

_IDLE_SECONDS = 0.5
_POLL_SECONDS = 0.05
_GAP_INTERVAL_FACTOR = 20
# An idle node notices a seal, and writes its marker, up to _IDLE_SECONDS later.
_MARKER_TIMEOUT_SECONDS = 4 * _IDLE_SECONDS
_MAX_CACHED_MARKER_COUNT = 1024
# Bounds memory, apart from a single larger extent.
_MAX_OBJECT_BYTES = 32 << 20
_MAX_GAP_BYTES = 1 << 20


class Archiver:
    def __init__(self, store: ExtentStore, ledger: LedgerView) -> None:
        self._store, self._ledger = store, ledger
        # Nodes whose previous share this node took over. It does not wait for them again.
        self._absent_nodes: set[str] = set()
        self._owner_markers: set[tuple[str, str]] = set()  # Written: the URL and the name.

    async def archive_next_seal(self) -> float:
        """Return once the oldest unarchived seal is complete, with the seconds until the next."""
        metadata, status = self._ledger.state.metadata, self._store.status
        url, retention_start_sequence = (
            metadata.settings.retention.archive_url,
            get_retention_start_sequence(metadata),
        )
        index = open_seal_index(metadata.seals, self._store.read)
        status.archived_sequence = metadata.archived_sequences.get(ALL_NODES, 0)
        archives = self._store.locations.archives
        for unused_url in archives.keys() - metadata.list_used_archive_urls():
            del archives[unused_url]  # Such as a mistyped one, which would fail reads forever.
        status.unarchived_seal_count = (
            await index.count_seals_after(retention_start_sequence) if url else 0
        )
        if not url:
            return _IDLE_SECONDS
        seal = await index.find_first_seal(lambda entry: entry.sequence > retention_start_sequence)
        if seal is None:
            # An operator may copy an earlier archive into this one before a seal is due.
            if url not in metadata.archive_urls and (
                metadata.archive_urls or metadata.former_archive_urls
            ):
                await self._open_archive(url)
            return _IDLE_SECONDS
        archive = await self._open_archive(url)
        shares = await self._read_shares(seal)
        await self._archive_shares(archive, seal, shares)
        # Only one node needs to go on; the delay usually lets the others see its record.
        await asyncio.sleep(2 * _POLL_SECONDS * self._get_rank(ALL_NODES))
        if self._is_pending(ALL_NODES, archive, seal):
            await self._check_markers(archive)
            for node_name, extents in shares.items():
                if not await self._complete_share(archive, seal, node_name, extents):
                    return 0.0
            await self._ledger.commit_record(ArchiveRecord(ALL_NODES, seal.sequence, url))
            reach_failpoint("archive.after_record")
        return 0.0

    async def _open_archive(self, url: str) -> Archive:
        """Log the URL once it is writable, since erasure must know it before it holds a payload."""
        archive = self._store.locations.add_archive(url)
        await self._write_marker(archive)
        if url not in self._ledger.state.archive_urls:
            await self._ledger.commit_record(ArchiveRecord(self._store.locations.node_name, 0, url))
        return archive

    async def fill_gaps(self) -> float:
        """Only the publisher does this. It also reports what is still lost, after a restart."""
        metadata, start_time = self._ledger.state.metadata, time.monotonic()
        failure = None
        if metadata.publisher in (None, self._store.locations.node_name):
            for sequence, file_name in metadata.list_archive_gaps():
                failure = await self._fill_gap(sequence, file_name) or failure
        self._store.unarchived_extent_count = 0
        if failure is not None:
            raise failure
        return max(_IDLE_SECONDS, _GAP_INTERVAL_FACTOR * (time.monotonic() - start_time))

    async def _fill_gap(self, sequence: int, file_name: str) -> UnavailableError | None:
        """Return the error of a read, since an unreadable object must not block the other gaps."""
        metadata, lost_extents = self._ledger.state.metadata, list[Extent]()
        index = open_seal_index(metadata.seals, self._store.read)
        if (seal := await index.find_first_seal(lambda entry: entry.sequence >= sequence)) is None:
            return None
        runs = [
            run
            for share in (await self._read_shares(seal)).values()
            for run in split_into_objects({item for item in share if item.file_name == file_name})
        ]
        for run in runs:
            try:
                contents = zip(run, await self._store.read_extents(run), strict=True)
            except UnavailableError as error:
                return error
            lost_extents += [extent for extent, data in contents if data is None]
            if lost_extents and is_loss_limit_reached(self._store):
                return None
        for extent in lost_extents:
            report_loss(self._store, seal, extent)
        if (
            lost_extents
            or (url := metadata.settings.retention.archive_url) not in metadata.archive_urls
        ):
            return None
        archive = self._store.locations.add_archive(url)
        self._store.unarchived_extent_count = sum(map(len, runs))
        await self._probe_storage(archive)
        for run in runs:
            await self._archive_run(archive, run, self._store.read)
        await self._ledger.commit_record(ArchiveGapRecord(sequence, file_name, url, is_filled=True))
        return None

    async def _read_shares(self, seal: Seal) -> dict[str, set[Extent]]:
        extents = seal.get_extents()
        records = await read_sealed_records(self._store.read, seal)
        async for batch in iterate_history_extents(records):
            extents += batch
        shares: defaultdict[str, set[Extent]] = defaultdict(set)
        for extent in extents:
            if extent.length:
                shares[extent.holders[0]].add(extent)
        return shares

    async def _archive_shares(
        self, archive: Archive, seal: Seal, shares: dict[str, set[Extent]]
    ) -> None:
        start_time, taken_over = time.monotonic(), set()
        table_extents = set(seal.get_table_extents())
        while pending := [name for name in shares if self._is_pending(name, archive, seal)]:
            node_name = min(pending, key=self._get_delay_seconds)
            if time.monotonic() < start_time + self._get_delay_seconds(node_name):
                await asyncio.sleep(_POLL_SECONDS)
                continue
            for run in split_into_objects(shares[node_name]):
                if not self._is_pending(node_name, archive, seal):
                    break
                if run[0] in table_extents and await archive.has_object(build_span(run)):
                    continue  # It was archived with an earlier seal.
                await self._archive_run(archive, run, partial(self._read_best_copy, seal))
            else:
                reach_failpoint("archive.before_record")
                await self._ledger.commit_record(
                    ArchiveRecord(node_name, seal.sequence, archive.url)
                )
                taken_over.add(node_name)
        self._absent_nodes = taken_over - {self._store.locations.node_name}

    async def _archive_run(
        self,
        archive: Archive,
        run: list[Extent],
        read_extent: Callable[[Extent], Awaitable[memoryview]],
    ) -> None:
        """Read adjacent extents together, since each read waits for a busy event loop."""
        start = run[0].offset
        if len(run) == 1:
            data = await read_extent(run[0])
        else:
            data = memoryview(bytearray(build_span(run).length))
            for extent, content in zip(run, await self._store.read_extents(run), strict=True):
                position = extent.offset - start
                data[position : position + extent.length] = content or await read_extent(extent)
        await self._write_owner_marker(archive, run[0].file_name)
        window = self._store.background_window
        async with window.hold_slot(len(data)):
            await archive.write_range(
                run[0].file_name, start, data, is_sequential=window.was_congested()
            )
        self._store.status.archived_bytes += len(data)

    async def _read_best_copy(self, seal: Seal, extent: Extent) -> memoryview:
        """An extent with no intact copy is archived with its damaged bytes, as a gap."""
        try:
            return await self._store.read(extent)
        except CorruptionError:
            if not await commit_gap(self._store, self._ledger, seal, extent):
                raise
        disk = self._store.locations.disk
        data = await disk.run_read(disk.files.read_span, build_span([extent]))
        return data or memoryview(bytes(extent.length))

    async def _complete_share(
        self, archive: Archive, seal: Seal, node_name: str, extents: set[Extent]
    ) -> bool:
        """Upload what was damaged since its upload, or went to an earlier, maybe unshared, URL.

        Return False if the seal stopped being pending first.
        """
        locations = self._store.locations
        is_peer = node_name != locations.node_name and node_name in locations.placement.members
        needs_probe = True
        for run in split_into_objects(extents):
            if not self._is_pending(ALL_NODES, archive, seal):
                return False
            if await archive.has_object(build_span(run)):
                continue
            if is_peer and await archive.read_extent(build_marker(archive, node_name)) is None:
                raise UnavailableError(
                    f"this node cannot see what was archived for node={node_name}; "
                    f"archive_url={archive.url} must be the same storage on every node"
                )
            if needs_probe:
                await self._probe_storage(archive)
                needs_probe = False
            await self._archive_run(archive, run, partial(self._read_best_copy, seal))
        return True

    async def _probe_storage(self, archive: Archive) -> None:
        """Raise unless another node, if there is one, reads what this node writes now."""
        if not (others := self._list_other_members()):
            return
        async with archive.write_probe() as probe:
            for member in others:
                with suppress(UnavailableError):
                    peers = self._store.locations.peers
                    if await peers.has_archived_extent(member, archive.url, probe):
                        return
        raise UnavailableError(
            "no other node can read what this node has just archived; "
            f"archive_url={archive.url} must be the same storage on every node"
        )

    def _list_other_members(self) -> list[Member]:
        members, own_name = self._store.locations.placement.members, self._store.locations.node_name
        return [member for name, member in members.items() if name != own_name]

    async def _write_marker(self, archive: Archive) -> None:
        locations = self._store.locations
        marker = build_marker(archive, locations.node_name)
        await archive.write_range(marker.file_name, 0, memoryview(archive.url.encode()))
        incarnation = self._get_incarnation(locations.node_name)
        if len(locations.placement.members) > 1:
            member = locations.get_member(locations.node_name)
            await archive.write_incarnation_marker(member, incarnation)

    def _get_incarnation(self, node_name: str) -> int:
        return self._ledger.state.metadata.incarnations.get(node_name, 0)

    async def _write_owner_marker(self, archive: Archive, file_name: str) -> None:
        """Erasure needs it for objects whose records are lost, as in a recovery from an export."""
        if (name := parse_file_name(file_name)) is None:
            return
        installation_id = self._ledger.state.metadata.installation_id
        if (archive.url, name.process_name) not in self._owner_markers:
            await archive.write_owner_marker(installation_id, name.process_name)
            if len(self._owner_markers) >= _MAX_CACHED_MARKER_COUNT:
                self._owner_markers.clear()
            self._owner_markers.add((archive.url, name.process_name))

    async def _check_markers(self, archive: Archive) -> None:
        deadline = time.monotonic() + _MARKER_TIMEOUT_SECONDS
        while not await self._is_storage_shared(archive):
            if time.monotonic() >= deadline:
                raise UnavailableError(
                    "this node cannot see any other node's marker yet; "
                    f"archive_url={archive.url} must be the same storage on every node"
                )
            await asyncio.sleep(4 * _POLL_SECONDS)

    async def _is_storage_shared(self, archive: Archive) -> bool:
        others = self._list_other_members()
        for member in others:
            if await archive.has_incarnation_marker(member, self._get_incarnation(member.name)):
                return True
        return not others

    def _is_pending(self, node_name: str, archive: Archive, seal: Seal) -> bool:
        """A change of `archive_url` ends the work too; records with the old one are invalid."""
        metadata = self._ledger.state.metadata
        archived = metadata.archived_sequences.get(node_name, 0)
        return (
            metadata.settings.retention.archive_url == archive.url
            and max(archived, get_retention_start_sequence(metadata)) < seal.sequence
        )

    def _get_delay_seconds(self, node_name: str) -> float:
        if node_name in self._absent_nodes:
            return _POLL_SECONDS  # After this node's own share.
        return self._get_rank(node_name) * self._store.config.archive_takeover_seconds

    def _get_rank(self, node_name: str) -> int:
        locations = self._store.locations
        return [*locations.placement.list_successors(node_name), locations.node_name].index(
            locations.node_name
        )


def split_into_objects(extents: set[Extent]) -> Iterator[list[Extent]]:
    return group_into_runs(extents, max_run_bytes=_MAX_OBJECT_BYTES, max_gap_bytes=_MAX_GAP_BYTES)
