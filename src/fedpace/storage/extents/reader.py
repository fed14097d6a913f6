"""Reads an extent from the first source that has a good copy.

The next source starts when one fails, or when none has made progress for HEDGE_SECONDS.
"""

import asyncio
import functools
import time
from collections.abc import Awaitable, Callable

from fedpace.errors import CorruptionError, UnavailableError
from fedpace.ledger.records import Extent
from fedpace.storage.extents.buffers import allocate_aligned
from fedpace.storage.extents.checksum import create_hasher
from fedpace.storage.extents.local import describe_extent
from fedpace.storage.extents.topology import Topology

HEDGE_SECONDS = 0.25
# One request takes 50 ms at 40 MB/s, so a working peer shows progress well within HEDGE_SECONDS.
_REQUEST_BYTES = 2 << 20
# A local read is one call, which is given this long before it counts as stalled.
_LOCAL_BYTES_PER_SECOND = 100 << 20
# A node that failed or stalled is asked last for this long.
_DEMOTION_SECONDS = 5.0

_ReadFunction = Callable[[], Awaitable[memoryview | None]]


class _Progress:
    def __init__(self) -> None:
        self.hedge_time = 0.0

    def postpone_hedge(self, extra_seconds: float = 0.0) -> None:
        self.hedge_time = time.monotonic() + HEDGE_SECONDS + extra_seconds


class ExtentReader:
    def __init__(
        self, topology: Topology, read_local: Callable[[Extent], memoryview | None]
    ) -> None:
        self._topology, self._read_local = topology, read_local
        self._demotion_end_times: dict[str, float] = {}

    async def read(self, extent: Extent, *, includes_local: bool = True) -> memoryview:
        if extent.length == 0:
            return memoryview(b"")
        progress, errors = _Progress(), []
        sources = self._list_sources(extent, progress, includes_local)
        running: dict[asyncio.Future[memoryview | None], str] = {}
        try:
            while sources or running:
                if sources and (not running or time.monotonic() >= progress.hedge_time):
                    self._demote_sources(*running.values())
                    name, read = sources.pop(0)
                    progress.postpone_hedge()
                    running[asyncio.ensure_future(read())] = name
                done, _ = await asyncio.wait(
                    running,
                    timeout=progress.hedge_time - time.monotonic() if sources else None,
                    return_when=asyncio.FIRST_COMPLETED,
                )
                for task in done:
                    name, progress.hedge_time = running.pop(task), 0.0
                    if isinstance(error := task.exception(), UnavailableError):
                        self._demote_sources(name)
                        errors.append(str(error))
                    elif (data := task.result()) is not None:
                        return data
        finally:
            for task in running:
                if not task.cancel():
                    task.exception()
        # A holder may have deleted its copy after an archive answered, but not before it had one.
        for archive in list(self._topology.archives.values()) if not errors else ():
            if (data := await archive.read_extent(extent)) is not None:
                return data
        if errors:
            raise UnavailableError(f"cannot read {describe_extent(extent)}: {'; '.join(errors)}")
        raise CorruptionError(f"every copy of {describe_extent(extent)} is corrupt or missing")

    def _list_sources(
        self, extent: Extent, progress: _Progress, includes_local: bool
    ) -> list[tuple[str, _ReadFunction]]:
        """Order: this node, the holders, the archives, and then nodes that once were holders."""
        topology, now = self._topology, time.monotonic()
        holders, members = topology.placement.get_holders(extent), topology.placement.members
        likely_nodes = list(dict.fromkeys([topology.node_name, *holders]))
        likely_nodes.sort(key=lambda name: self._demotion_end_times.get(name, 0.0) > now)
        other_nodes = [name for name in members if name not in likely_nodes]
        other_nodes.sort(key=lambda name: not members[name].is_voter)

        def bind_nodes(names: list[str]) -> list[tuple[str, _ReadFunction]]:
            return [
                (name, functools.partial(self._read_node, name, extent, progress))
                for name in names
                if includes_local or name != topology.node_name
            ]

        archives = [
            (url, functools.partial(archive.read_extent, extent))
            for url, archive in topology.archives.items()
        ]
        return [*bind_nodes(likely_nodes), *archives, *bind_nodes(other_nodes)]

    async def _read_node(self, name: str, extent: Extent, progress: _Progress) -> memoryview | None:
        topology = self._topology
        if name == topology.node_name:
            progress.postpone_hedge(extent.length / _LOCAL_BYTES_PER_SECOND)
            return await topology.disk.run_read(self._read_local, extent)
        member, hasher = topology.get_member(name), create_hasher()
        data = allocate_aligned(extent.length)
        for start in range(0, extent.length, _REQUEST_BYTES):
            length = min(_REQUEST_BYTES, extent.length - start)
            chunk = await topology.peers.read_range(member, extent, start, length)
            if len(chunk) != length:
                return None
            progress.postpone_hedge()
            data[start : start + length] = chunk
            hasher.update(chunk)
        return data if hasher.intdigest() == extent.checksum else None

    def _demote_sources(self, *names: str) -> None:
        for name in names:
            self._demotion_end_times[name] = time.monotonic() + _DEMOTION_SECONDS
