"""Receives upload bodies in bounded memory.

A body is read only once it has a memory slot; until then TCP holds the device back. A slow body
gives up its slot as soon as another upload waits for one, and continues into the spool.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

from fedpace.errors import FedpaceError
from fedpace.protocol.reasons import Reason, RefusedError
from fedpace.server.config import Limits
from fedpace.server.http import Body, BodyInterruptedError
from fedpace.server.spool import Spool
from fedpace.server.upload_request import UploadRequest, check_body_length

_SLOT_TIMEOUT_SECONDS = 20.0
# How long a body may hold a contended slot while it arrives: this plus its time at the rate below.
_SLOW_BODY_SECONDS = 0.25
_FAST_BYTES_PER_SECOND = 10e6
_MAX_SLOT_COUNT = 8192
# Slow bodies are polled so that all together cost about this many reads per second. Between reads
# their bytes collect in the kernel, which is far cheaper than a wake-up for every packet.
_SPOOL_READS_PER_SECOND = 8000
_FULL_CHUNK_BYTES = 8192


class Receiver:
    def __init__(self, limits: Limits, spool: Spool, max_payload_length: int) -> None:
        self._limits, self._spool = limits, spool
        slot_count = limits.upload_memory_bytes // max_payload_length
        self._slots = asyncio.Semaphore(min(max(slot_count, 1), _MAX_SLOT_COUNT))
        self._slow_body_seconds = _SLOW_BODY_SECONDS + max_payload_length / _FAST_BYTES_PER_SECOND
        self._spooling_count = 0

    @asynccontextmanager
    async def receive_payload(
        self, upload: UploadRequest, body: Body
    ) -> AsyncIterator[bytes | None]:
        """Yield the whole payload while holding a slot, or None if the spool holds only a part."""
        offset = upload.start
        if not upload.is_ranged:
            async with self._hold_slot():
                payload, offset = await self._read_into_memory(upload, body)
                if payload is not None:
                    yield payload
                    return
        key = upload.compute_spool_key()
        await self._read_into_spool(key, upload, body, offset)
        if self._spool.get_length(key) < upload.payload_length:
            yield None
            return
        async with self._hold_slot():
            yield self._spool.read_bytes(key) or None

    @asynccontextmanager
    async def _hold_slot(self) -> AsyncIterator[None]:
        try:
            async with asyncio.timeout(_SLOT_TIMEOUT_SECONDS if self._slots.locked() else None):
                await self._slots.acquire()
        except TimeoutError:
            raise RefusedError(
                Reason.OVERLOADED,
                f"uploads in progress fill upload_memory_bytes={self._limits.upload_memory_bytes}",
            ) from None
        try:
            yield
        finally:
            self._slots.release()

    async def _read_into_memory(
        self, upload: UploadRequest, body: Body
    ) -> tuple[bytes | None, int]:
        """Return the payload, or None and the number of bytes moved to the spool."""
        chunks: list[bytes] = []
        length, idle_seconds = 0, 0.0
        try:
            while True:
                previous_length = length
                with suppress(TimeoutError):
                    async with asyncio.timeout(self._slow_body_seconds):
                        while length <= upload.stop and (chunk := await body.read_chunk()):
                            chunks.append(chunk)
                            length += len(chunk)
                    check_body_length(length, upload.stop)
                    return b"".join(chunks), length
                idle_seconds = idle_seconds + self._slow_body_seconds
                if length > previous_length:
                    idle_seconds = 0.0
                if idle_seconds >= self._limits.body_idle_timeout_seconds:
                    raise BodyInterruptedError
                # A lost radio link closes nothing, and the device may soon resume elsewhere.
                if self._slots.locked() or (length and idle_seconds):
                    self._spool.write_bytes(upload.compute_spool_key(), 0, b"".join(chunks))
                    return None, length
        except BodyInterruptedError:
            with suppress(FedpaceError):
                self._spool.write_bytes(upload.compute_spool_key(), 0, b"".join(chunks))
            raise

    async def _read_into_spool(
        self, key: str, upload: UploadRequest, body: Body, offset: int
    ) -> None:
        self._spooling_count += 1
        try:
            while chunk := await self._read_chunk(body):
                if offset + len(chunk) > upload.stop:
                    offset += len(chunk)
                    break
                self._spool.write_bytes(key, offset, chunk)
                offset += len(chunk)
                if offset < upload.stop and len(chunk) < _FULL_CHUNK_BYTES:
                    await asyncio.sleep(self._spooling_count / _SPOOL_READS_PER_SECOND)
        finally:
            self._spooling_count -= 1
        check_body_length(offset - upload.start, upload.stop - upload.start)

    async def _read_chunk(self, body: Body) -> bytes:
        try:
            async with asyncio.timeout(self._limits.body_idle_timeout_seconds):
                return await body.read_chunk()
        except TimeoutError:
            raise BodyInterruptedError from None
