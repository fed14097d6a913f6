"""Reads an extent from the first source that has a good copy.

The next source starts when one fails, or when none has made progress for HEDGE_SECONDS. A source
serves a few reads at a time. A read that waits its turn at a working source is not hedged, or a
bulk reader such as an export would multiply its own load.

A *lookup* is a small read of a ledger file, such as a bucket of receipts. Its time is mostly the
round trip, so a peer serves many at a time, apart from the bulk reads.
"""

import asyncio
import contextlib
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from functools import partial

from fedpace.errors import CorruptionError, FedpaceError, UnavailableError
from fedpace.extents.archive import MissingArchiveError
from fedpace.extents.checksum import compute_checksum, create_hasher
from fedpace.extents.copy_locations import CopyLocations
from fedpace.extents.holder_latencies import HolderLatencies
from fedpace.extents.local import describe_extent
from fedpace.extents.names import has_kind
from fedpace.extents.runs import (
    MAX_READ_BYTES,
    ByteRange,
    Span,
    build_span,
    extract_verified_extents,
)
from fedpace.ledger.records import Extent
from fedpace.transport.background_transfers import is_in_background
from fedpace.transport.background_window import BackgroundWindow
from fedpace.transport.buffers import CHUNK_BYTES, allocate_aligned

HEDGE_SECONDS = 0.25
# No request waits for a repair. On busy nodes every read takes longer than HEDGE_SECONDS, and a
# hedge would transfer it twice and close the slower connection; see journal/bugs/slow-restore.md.
_REPAIR_HEDGE_SECONDS = 3.0
# Other large background reads, such as that of a starting node's state, may pause between pieces.
_BACKGROUND_HEDGE_SECONDS = 1.0
_MAX_READS_PER_SOURCE = 8
# That allows 800 per second from a site 80 ms away.
MAX_LOOKUPS_PER_PEER = 64
# On a slow link they queue in the network, so they get this long while the peer answers others.
_MAX_LOOKUP_HEDGE_SECONDS = 1.5
# A longer read measures the bandwidth rather than the latency.
_MAX_SMALL_READ_BYTES = 256 << 10
# A local read is one call, which is given this long before it counts as stalled.
_LOCAL_BYTES_PER_SECOND = 100 << 20
# A source that failed or stalled is asked after the others for this long.
_DEMOTION_SECONDS = 5.0
_RETRY_SECONDS = 1.0


def _create_semaphore() -> asyncio.Semaphore:
    return asyncio.Semaphore(_MAX_READS_PER_SOURCE)


@dataclass
class _Source:
    """A node or an archive."""

    semaphore: asyncio.Semaphore = field(default_factory=_create_semaphore)
    # A rebuild queues thousands of reads, which a device's download must not wait behind.
    repair_semaphore: asyncio.Semaphore = field(default_factory=_create_semaphore)
    lookup_semaphore: asyncio.Semaphore = field(
        default_factory=lambda: asyncio.Semaphore(MAX_LOOKUPS_PER_PEER)
    )
    background_count: int = 0  # Of the background reads that wait or run.
    answer_time: float = 0.0
    demotion_end_time: float = 0.0

    def demote_source(self) -> None:
        self.demotion_end_time = time.monotonic() + _DEMOTION_SECONDS


@dataclass
class _Attempt:
    name: str
    source: _Source
    is_repair: bool = False
    measures_latency: bool = False
    is_lookup: bool = False
    progress_time: float = field(default_factory=time.monotonic)
    is_queued: bool = True
    window: BackgroundWindow | None = None  # Of a background read from a peer.
    hedge_seconds: float = HEDGE_SECONDS

    def get_semaphore(self) -> asyncio.Semaphore:
        if self.is_repair or self.window is not None:
            return self.source.repair_semaphore
        return self.source.lookup_semaphore if self.is_lookup else self.source.semaphore

    def get_hedge_time(self) -> float:
        if self.is_lookup and not self.is_queued:
            hedge_time = max(self.progress_time, self.source.answer_time) + HEDGE_SECONDS
            return min(hedge_time, self.progress_time + _MAX_LOOKUP_HEDGE_SECONDS)
        answer_time = self.source.answer_time if self.is_queued else 0.0
        piece_time = self.window.completion_time if self.window else 0.0
        return max(self.progress_time, answer_time, piece_time) + self.hedge_seconds

    def count_until_done(self, task: asyncio.Task[memoryview | None]) -> None:
        def remove_read(_: object) -> None:
            self.source.background_count -= 1

        if self.window is not None:
            self.source.background_count += 1
            task.add_done_callback(remove_read)


# Reads from the node or archive of the given name, or returns None if that has no good copy.
_ReadFunction = Callable[[str, _Attempt], Awaitable[memoryview | None]]


class ExtentReader:
    def __init__(
        self, locations: CopyLocations, read_local: Callable[[Extent], memoryview | None]
    ) -> None:
        self._locations, self._read_local = locations, read_local
        self._sources: defaultdict[str, _Source] = defaultdict(_Source)  # By node name or URL.
        self._latencies = HolderLatencies()

    async def read(self, extent: Extent, *, includes_local: bool = True) -> memoryview:
        if extent.length == 0:
            return memoryview(b"")
        return await self._read_hedged(extent, partial(self._read_extent, extent), includes_local)

    async def read_through_node(self, name: str, extent: Extent) -> memoryview | None:
        """Have another node read the extent. Return None if it finds no good copy."""
        attempt = _Attempt(name, self._sources[name])
        return await self._read_peer(name, extent, attempt, is_relayed=True)

    async def read_run(
        self, run: Sequence[Extent], *, includes_local: bool = True
    ) -> dict[Extent, memoryview | FedpaceError]:
        """Read a run's whole span at once, and then singly each extent that it got wrong."""
        results: dict[Extent, memoryview | FedpaceError] = {}
        if len(run) > 1:
            with contextlib.suppress(CorruptionError, UnavailableError):
                span = build_span(run)
                data = await self._read_hedged(span, partial(self._read_span, span), includes_local)
                results.update(extract_verified_extents(run, data))

        async def read_singly(extent: Extent) -> None:
            try:
                results[extent] = await self.read(extent, includes_local=includes_local)
            except FedpaceError as error:
                results[extent] = error

        await asyncio.gather(*(read_singly(extent) for extent in run if extent not in results))
        return results

    async def _read_hedged(
        self, extent: ByteRange, read_copy: _ReadFunction, includes_local: bool
    ) -> memoryview:
        names, errors = self._list_sources(extent, is_repair=not includes_local), dict[str, str]()
        archives, retry_time = self._locations.archives, time.monotonic() + _RETRY_SECONDS
        if not includes_local:
            names.remove(self._locations.node_name)
        running: dict[asyncio.Task[memoryview | None], _Attempt] = {}
        try:
            while names or running:
                # An archive can hang for minutes, so nodes that failed are asked again meanwhile.
                running_names = {item.name for item in running.values()}
                if not names and running_names & archives.keys() and time.monotonic() >= retry_time:
                    names = sorted(errors.keys() - archives.keys() - running_names)
                    retry_time = time.monotonic() + _RETRY_SECONDS
                hedge_time = max((item.get_hedge_time() for item in running.values()), default=0.0)
                if names and time.monotonic() >= hedge_time:
                    for attempt in running.values():
                        attempt.source.demote_source()
                        if attempt.measures_latency:  # If it is cancelled, this is its only sample.
                            self._latencies.record_duration(attempt.name, HEDGE_SECONDS)
                    name = names.pop(0)
                    attempt = self._create_attempt(name, extent, is_repair=not includes_local)
                    task = asyncio.create_task(self._read_source(name, read_copy, attempt))
                    running[task] = attempt
                    attempt.count_until_done(task)
                    hedge_time = attempt.get_hedge_time()
                done, _ = await asyncio.wait(
                    running,
                    timeout=hedge_time - time.monotonic() if names else _RETRY_SECONDS,
                    return_when=asyncio.FIRST_COMPLETED,
                )
                for task in done:
                    attempt = running.pop(task)
                    errors.pop(attempt.name, None)
                    if isinstance(error := task.exception(), UnavailableError):
                        attempt.source.demote_source()
                        errors[attempt.name] = str(error)
                    elif (data := task.result()) is not None:
                        return data
        finally:
            for task in running:
                if not task.cancel():
                    task.exception()  # Marks it as retrieved.
        if errors:
            causes = "; ".join(errors.values())
            raise UnavailableError(f"cannot read {describe_extent(extent)}: {causes}")
        # A node may have deleted its copy after an archive answered, but not before it had one.
        for url in self._locations.list_archive_urls(extent):
            data = await self._read_source(url, read_copy, _Attempt(url, self._sources[url]))
            if data is not None:
                return data
        raise CorruptionError(f"every copy of {describe_extent(extent)} is corrupt or missing")

    def _create_attempt(self, name: str, extent: ByteRange, *, is_repair: bool) -> _Attempt:
        is_peer = name != self._locations.node_name and name not in self._locations.archives
        is_large, window = extent.length > _MAX_SMALL_READ_BYTES, None
        hedge_seconds = HEDGE_SECONDS
        if (
            is_in_background()
            and (member := self._locations.placement.members.get(name))
            and is_peer
        ):
            window = self._locations.peers.background.get_window(member)
            hedge_seconds = _BACKGROUND_HEDGE_SECONDS if is_large else HEDGE_SECONDS
        is_small = is_peer and not (is_repair or is_large or window)
        return _Attempt(
            name,
            self._sources[name],
            is_repair=is_repair,
            progress_time=time.monotonic(),
            measures_latency=is_small,
            is_lookup=is_small and has_kind(extent.file_name, "ledger"),
            window=window,
            hedge_seconds=_REPAIR_HEDGE_SECONDS if is_repair else hedge_seconds,
        )

    def _sort_by_load(self, extent: ByteRange, holders: Sequence[str]) -> list[str]:
        """Spread background reads over the holders, and keep them within the failure domain."""
        own_name, domains = self._locations.node_name, self._locations.placement.domains.by_node
        if not has_kind(extent.file_name, "payload"):  # Every starting node reads the same blocks.
            key = f"{own_name}/{extent.file_name}/{extent.offset}"
            holders = sorted(holders, key=lambda name: compute_checksum(f"{key}/{name}".encode()))
        return sorted(
            holders,
            key=lambda name: (
                domains[name] != domains.get(own_name),
                self._sources[name].background_count,
            ),
        )

    def _sort_by_distance(self, holders: Sequence[str]) -> list[str]:
        """Return the other holders: those in this node's failure domain, then by their latency."""
        own_name, domains = self._locations.node_name, self._locations.placement.domains.by_node
        peers = [name for name in holders if name != own_name]
        neighbors = [name for name in peers if domains[name] == domains.get(own_name)]
        others = [name for name in peers if name not in neighbors]
        return neighbors + self._latencies.sort_holders(others)

    def _list_sources(self, extent: ByteRange, *, is_repair: bool) -> list[str]:
        """Order: this node, the holders, the archives, and then nodes that once were holders."""
        locations, now = self._locations, time.monotonic()
        holders, members = locations.placement.get_holders(extent), locations.placement.members
        urls = locations.list_archive_urls(extent)
        serving_urls = [
            url for url in urls if locations.archives[url].has_served_file(extent.file_name)
        ]
        if is_repair or (is_in_background() and extent.length > _MAX_SMALL_READ_BYTES):
            nearest_first = self._sort_by_load(extent, holders)
        else:
            nearest_first = self._sort_by_distance(holders)
        likely = [locations.node_name, *serving_urls, *nearest_first]
        if has_kind(extent.file_name, "ledger") and not locations.is_holder(extent):
            likely.append(likely.pop(0))  # It saves each lookup a failed read in a thread.
        likely.sort(key=lambda name: self._sources[name].demotion_end_time > now)
        absent_nodes = locations.placement.absent_nodes
        others = sorted(
            members, key=lambda name: (name in absent_nodes, not members[name].is_voter)
        )
        return list(dict.fromkeys([*likely, *urls, *others]))

    async def _read_source(
        self, name: str, read_copy: _ReadFunction, attempt: _Attempt
    ) -> memoryview | None:
        async with attempt.get_semaphore():
            start_time = time.monotonic()
            attempt.is_queued, attempt.progress_time = False, start_time
            try:
                data = await read_copy(name, attempt)
            except MissingArchiveError:
                archives, data = self._locations.archives, None
                if name not in archives or not await self._locations.has_copied_marker(
                    archives[name], archives.values()
                ):
                    raise
        attempt.source.answer_time = time.monotonic()
        if attempt.is_lookup:  # After one stall, all lookups would otherwise go to another site.
            attempt.source.demotion_end_time = 0.0
        if attempt.measures_latency:
            self._latencies.record_duration(name, attempt.source.answer_time - start_time)
        return data

    async def _read_extent(self, extent: Extent, name: str, attempt: _Attempt) -> memoryview | None:
        locations = self._locations
        if name in locations.archives:
            return await locations.archives[name].read_extent(extent)
        if name != locations.node_name:
            return await self._read_peer(name, extent, attempt)
        attempt.progress_time += extent.length / _LOCAL_BYTES_PER_SECOND
        return await locations.disk.run_read(self._read_local, extent)

    async def _read_span(self, span: Span, name: str, _: _Attempt) -> memoryview | None:
        """Return unverified bytes."""
        locations = self._locations
        if name in locations.archives:
            return await locations.archives[name].read_span(span)
        if name != locations.node_name:
            return await locations.peers.read_span(locations.get_member(name), span)
        return await locations.disk.run_read(locations.disk.files.read_span, span)

    async def _read_peer(
        self, name: str, extent: Extent, attempt: _Attempt, *, is_relayed: bool = False
    ) -> memoryview | None:
        peers = self._locations.peers
        read_range = peers.relay_range if is_relayed else peers.read_range
        member, hasher = self._locations.get_member(name), create_hasher()
        data = allocate_aligned(extent.length)
        # The pieces of a background read overlap, and show its progress.
        chunk_bytes = MAX_READ_BYTES if attempt.window is None else CHUNK_BYTES
        for start in range(0, extent.length, chunk_bytes):
            length = min(chunk_bytes, extent.length - start)
            chunk = await read_range(member, extent, start, length)
            if len(chunk) != length:
                return None
            attempt.progress_time = time.monotonic()
            data[start : start + length] = chunk
            hasher.update(chunk)
        return data if hasher.intdigest() == extent.checksum else None


class ArchiveReader(ExtentReader):
    """Reads only the archives, so that a node's copy cannot hide a corrupt object."""

    def __init__(self, locations: CopyLocations) -> None:
        super().__init__(locations, lambda _: None)

    def _list_sources(self, extent: ByteRange, *, is_repair: bool) -> list[str]:
        names = super()._list_sources(extent, is_repair=is_repair)
        return [name for name in names if name in self._locations.archives]
