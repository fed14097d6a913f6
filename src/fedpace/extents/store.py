"""A node's interface to replicated extents.

An extent is durable when `append` returns, but it is part of the history only once a valid ledger
record refers to it. `fedpace.maintenance.jobs` repairs and deletes by that rule.
"""

import asyncio
import contextlib
import math
from collections.abc import Collection, Iterable, Mapping, Sequence
from pathlib import Path

import msgspec

from fedpace.errors import CorruptionError, FedpaceError, UnavailableError
from fedpace.extents.allocation import FileAllocator
from fedpace.extents.bandwidth import MinimumRate
from fedpace.extents.config import StorageConfig
from fedpace.extents.copy_locations import CopyLocations
from fedpace.extents.disk import LocalDisk
from fedpace.extents.names import FileKind, has_parts
from fedpace.extents.placement import COPY_COUNT, Placement
from fedpace.extents.reader import ExtentReader
from fedpace.extents.remote import RemoteDisks, add_handlers
from fedpace.extents.repair import Repairer, RepairQueue
from fedpace.extents.runs import Span, StoredRanges, extract_verified_extents, split_into_reads
from fedpace.extents.space import DiskFullError
from fedpace.extents.writer import ExtentWriter
from fedpace.ledger.records import Extent, Member
from fedpace.model.encoding import ByteBuffer
from fedpace.protocol.storage_status import StorageStatus
from fedpace.transport.background_transfers import BackgroundTransfers
from fedpace.transport.background_window import BackgroundWindow
from fedpace.transport.peers import PeerClient, PeerServer

__all__ = ["DiskFullError", "ExtentStore", "FileKind", "StorageStatus"]


class ExtentStore:
    """`peer_client` is None where it is the only member. It serves peers as soon as it exists."""

    def __init__(
        self,
        directory: Path,
        *,
        node_name: str,
        members: Mapping[str, Member],
        config: StorageConfig,
        peer_server: PeerServer | None,
        peer_client: PeerClient | None,
    ) -> None:
        self.config, self.status = config, StorageStatus(verified_sequence=0)
        disk = LocalDisk(directory, config, self.status)
        # A lower bound on the missing extents, until a walk has finished and counted them.
        self.uncounted_missing_count = int(not any(disk.files.iterate_file_names()))
        self.lost_archived_extents: dict[Extent, int] = {}  # With the sequence of their seal.
        # Of a gap that is readable but not filled yet. No walk repairs those, so they are at risk.
        self.unarchived_extent_count = 0
        # Files in which a walk found a loss. Walks retry them, so a failed read queues no repair.
        self.lost_file_names: set[str] = set()
        get_minimum_rate = MinimumRate(lambda: disk.new_payload_bytes).compute_rate
        peers = RemoteDisks(peer_client, BackgroundTransfers(get_minimum_rate))
        self.locations = CopyLocations(node_name, Placement(members), disk, peers)
        self.background_window = BackgroundWindow(get_minimum_rate)  # For exports and the archive.
        self.writer = ExtentWriter(self.locations, config)
        self._reader = ExtentReader(self.locations, self._read_copy)
        self.repair_queue = RepairQueue(disk.confirm_recent_write)
        self.repairer = Repairer(
            self.locations, self._reader, self.status, config.repair_bytes_per_second
        )
        # Orders confirmations and deletions; see `fedpace.maintenance.surplus`.
        self.surplus_lock = asyncio.Lock()
        if peer_server is not None:
            add_handlers(
                peer_server,
                disk,
                read_local=self._read_copy,
                read_any_copy=self.read,
                verify_copy=self._verify_own_copy,
                list_unconfirmed=self._list_own_unconfirmed,
                archives=self.locations.archives,
            )

    def set_members(
        self,
        members: Mapping[str, Member],
        absent_nodes: Collection[str] = (),
        lost_domains: Collection[str] = (),
    ) -> None:
        old = self.locations.placement
        new = dict(members), frozenset(absent_nodes), frozenset(lost_domains)
        if new != (old.members, old.absent_nodes, old.lost_domains):
            self.locations.placement = Placement(*new)
            self.repair_queue.needs_scan = True

    def set_archive(self, url: str) -> None:
        """Make this the current archive, and keep reading the earlier ones. `url` may be empty."""
        self.locations.current_archive_url = url
        if url:
            self.locations.add_archive(url)

    def start_writing(self, incarnation: int) -> FileAllocator:
        return self.writer.start_writing(incarnation)

    async def append(self, kind: FileKind, parts: Sequence[ByteBuffer]) -> Extent:
        """Store the concatenated `parts` on two holders, in two failure domains if there are two.

        The caller may reuse the memory of `parts` once this has returned or raised. After
        UnavailableError or DiskFullError some copies may exist, but nothing refers to them.
        """
        return await self.writer.append(kind, parts)

    async def read(self, extent: Extent) -> memoryview:
        """Return the verified bytes of an extent, or of any part of one with its own checksum.

        It raises CorruptionError if every node and archive has answered without a good copy, and
        otherwise UnavailableError.
        """
        return await self._reader.read(extent)

    async def read_from_node(self, name: str, extent: Extent) -> memoryview | None:
        """Return one peer's verified copy of a small extent, or None if it has no good one."""
        member = self.locations.get_member(name)
        data = await self.locations.peers.read_range(member, extent, 0, extent.length)
        return extract_verified_extents([extent], data).get(extent)

    async def search_extent(self, extent: Extent) -> memoryview | None:
        """Read here and through every other voter, which may reach other holders."""
        locations = self.locations
        reads = [
            self._reader.read_through_node(name, extent)
            for name, member in locations.placement.members.items()
            if member.is_voter and name != locations.node_name
        ]
        tasks = [asyncio.create_task(read) for read in (self.read(extent), *reads)]
        try:
            for result in asyncio.as_completed(tasks):
                with contextlib.suppress(FedpaceError):
                    if (data := await result) is not None:
                        return data
            return None
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

    async def read_extents(self, extents: Sequence[Extent]) -> list[memoryview | None]:
        """As `read`, with neighbours read together, and None where that raises CorruptionError."""
        contents: dict[Extent, memoryview | None] = {}
        for results in await asyncio.gather(*map(self._reader.read_run, split_into_reads(extents))):
            for extent, result in results.items():
                if isinstance(result, UnavailableError):
                    raise result
                contents[extent] = result if isinstance(result, memoryview) else None
        return [contents[extent] for extent in extents]

    def read_local(self, extent: Extent) -> memoryview | None:
        """Return the verified local copy, or queue a repair. It blocks and is thread-safe."""
        try:
            return self._read_copy(extent)
        except OSError:
            return None

    async def verify_copies(self, extents: Iterable[Extent]) -> dict[Extent, set[str]]:
        """Have each holder read back, or repair, its copies. Return those that did."""
        locations, verified = self.locations, {extent: set[str]() for extent in extents}

        async def verify_holder(holder: str) -> None:
            """Stop at the first failure, so that a paused holder costs one timeout."""
            with contextlib.suppress(FedpaceError):
                for extent in [item for item in verified if holder in self.get_holders(item)]:
                    if holder == locations.node_name:
                        await self.repairer.verify_copy(extent)
                    else:
                        await locations.peers.verify_copy(locations.get_member(holder), extent)
                    verified[extent].add(holder)

        await asyncio.gather(*map(verify_holder, locations.placement.members))
        return verified

    async def _verify_own_copy(self, extent: Extent) -> None:
        """The extent may be erased, or a source unknown, so only the scans report a loss."""
        try:
            await self.repairer.verify_copy(extent)
        except CorruptionError as error:
            raise UnavailableError(
                f"node={self.locations.node_name} finds no copy to repair from"
            ) from error

    async def list_unconfirmed(self, node_name: str, extents: list[Extent]) -> list[Extent]:
        """Return the extents that another node does not confirm as a holder, by reading them."""
        try:
            member = self.locations.get_member(node_name)
            return await self.locations.peers.list_unconfirmed(member, extents)
        except UnavailableError:
            return extents

    async def _list_own_unconfirmed(self, extents: list[Extent]) -> list[Extent]:
        async with self.surplus_lock:
            intact = set(extents).difference(await self.repairer.find_damaged(extents))
            await self.repairer.sync_copies(list(intact))
            is_holder = self.locations.is_holder
            return [extent for extent in extents if not (extent in intact and is_holder(extent))]

    async def list_stored_ranges(self, node_name: str, spans: list[Span]) -> StoredRanges:
        locations = self.locations
        if node_name == locations.node_name:
            return await locations.disk.list_stored_ranges(spans)
        return await locations.peers.list_stored_ranges(locations.get_member(node_name), spans)

    def get_holders(self, extent: Extent) -> list[str]:
        """Return the nodes that should hold the extent now, the writer first if it is one."""
        return list(self.locations.placement.get_holders(extent))

    def observe_extents(self, extents: Iterable[Extent]) -> None:
        """Check possession of the extents of a valid record that was just applied."""
        locations, allocator = self.locations, self.writer.allocator
        for extent in extents:
            if allocator is not None:
                allocator.observe_extent(extent)
            if locations.is_holder(extent) and not locations.disk.confirm_recent_write(extent):
                self.repair_queue.add_extent(extent)

    def has_free_space(self) -> bool:
        return self.locations.disk.space.has_free_space()

    def is_disk_space_low(self, unsealed_payload_bytes: int) -> bool:
        """Return whether to seal early, since only sealed payloads can be archived or pruned."""
        member_count = len(self.locations.placement.members)
        held_bytes = unsealed_payload_bytes * min(1.0, COPY_COUNT / member_count)
        available_bytes = min(
            self.locations.disk.space.get_available_bytes(),
            *(
                self.locations.peer_available_bytes.get(name, math.inf)
                for name in self.locations.placement.members
            ),
        )
        return held_bytes >= max(available_bytes / 2, self.config.max_file_bytes)

    def is_repairing(self) -> bool:
        """Return whether this node has yet to confirm that it holds all that it should."""
        return (
            self.status.is_repairing
            or self.repair_queue.needs_scan
            or self.unarchived_extent_count > 0
        )

    def get_status(self) -> StorageStatus:
        space = self.locations.disk.space
        return msgspec.structs.replace(
            self.status,
            days_until_full=space.compute_days_until_full(),
            free_bytes=space.free_bytes,
            used_bytes=space.used_bytes,
            write_bytes_per_second=space.compute_write_rate(),
            deleted_bytes=space.deleted_bytes,
            failing_nodes=self.writer.list_failing_nodes(),
            missing_count=max(self.status.missing_count, self.uncounted_missing_count)
            + self.repair_queue.count_overdue_extents()
            + self.unarchived_extent_count,
            lost_count=self.status.lost_count + len(self.lost_archived_extents),
            is_repairing=self.is_repairing(),
            errors=dict(self.status.errors),
        )

    async def close(self) -> None:
        await self.writer.close()
        await self.locations.peers.background.close()
        await self.locations.disk.close()

    def _read_copy(self, extent: Extent) -> memoryview | None:
        """Raise OSError where a lack of descriptors or memory leaves the copy's state unknown."""
        files = self.locations.disk.files
        data = files.read_extent(extent)
        is_known_loss = extent.file_name in self.lost_file_names
        if data is None and not is_known_loss and self.locations.is_holder(extent):
            if has_parts(extent.file_name) and files.find_incomplete_ranges([extent]):
                self.repair_queue.add_incomplete_range(extent)
            else:
                self.repair_queue.add_extent(extent)
        return data
