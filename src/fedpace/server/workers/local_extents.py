"""A worker answers `verify` and `export` from the node's own disk.

The ledger process checks the credential, and handles every request that needs another source.
Through its event loop, a node sent at most 780 MB/s; see journal/parallel-verification.md.
"""

import asyncio
import io
from dataclasses import replace

from fedpace.extents.disk import LocalDisk
from fedpace.extents.runs import build_span, extract_verified_extents, split_into_reads
from fedpace.ledger.records import Extent
from fedpace.log.ledger_log import MAX_RECORD_BYTES
from fedpace.server.http.extent_messages import (
    ACCESS_PATTERN,
    EXTENTS_PATTERN,
    build_contents_response,
    decode_extent_list,
)
from fedpace.server.workers.forwarding import Forwarder
from fedpace.transport.background_window import BackgroundWindow
from fedpace.transport.http.messages import Request, Response

# An export or a verification must leave threads and disk time for the devices.
_MAX_CONCURRENT_READS = 2


class _ReceivedBody:
    def __init__(self, content: bytes) -> None:
        self._stream, self._length = io.BytesIO(content), len(content)

    async def read_into(self, buffer: memoryview, timeout_seconds: float) -> int:
        return self._stream.readinto(buffer)

    def is_finished(self) -> bool:
        return self._stream.tell() == self._length

    def is_arriving(self) -> bool:
        return False


class LocalExtents:
    def __init__(self, disk: LocalDisk, forwarder: Forwarder, window: BackgroundWindow) -> None:
        self._disk, self._forwarder, self._window = disk, forwarder, window
        self._read_slots = asyncio.Semaphore(_MAX_CONCURRENT_READS)

    async def handle_request(self, request: Request) -> Response:
        access_path = request.path.removesuffix(EXTENTS_PATTERN) + ACCESS_PATTERN
        await self._forwarder.call_endpoint(replace(request, path=access_path))
        body = await request.read_body(MAX_RECORD_BYTES)
        extents = decode_extent_list(body)
        async with self._read_slots:
            contents = await self._disk.run_read(self._read_extents, extents)
        if contents is None:
            request = replace(request, body=_ReceivedBody(body))
            response = await self._forwarder.forward_request(request)
        else:
            response = build_contents_response(contents)
        return response._replace(window=self._window)

    def _read_extents(self, extents: list[Extent]) -> list[memoryview] | None:
        """Return None unless the disk has an intact copy of each."""
        contents: dict[Extent, memoryview] = {}
        for run in split_into_reads(extents):
            data = self._disk.files.read_span(build_span(run))
            contents |= {} if data is None else extract_verified_extents(run, data)
            if not all(extent in contents for extent in run):
                return None
        return [contents[extent] for extent in extents]
