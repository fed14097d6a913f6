"""Receives upload bodies in bounded memory.

A body is read only once it has a memory slot; until then TCP holds the device back. A slow body
gives up its slot as soon as another upload waits for one, and continues into the spool.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress

import numpy as np

from fedpace.errors import FedpaceError
from fedpace.model.encoding import ByteBuffer
from fedpace.protocol.reasons import Reason, RefusedError
from fedpace.server.config import Limits
from fedpace.server.ingest.spool import Spool
from fedpace.server.ingest.upload_request import UploadRequest, check_body_length
from fedpace.transport.http.messages import Body, BodyInterruptedError

_Commit = Callable[[UploadRequest, ByteBuffer], Awaitable[None]]

_SLOT_TIMEOUT_SECONDS = 20.0
# How long a body may hold a contended slot while it arrives: this plus its time at the rate below.
_SLOW_BODY_SECONDS = 0.25
_FAST_BYTES_PER_SECOND = 10e6
_MAX_SLOT_COUNT = 8192
# A spooled body is written when it has this many new bytes, or after this long. A burst of 15,000
# occupies 470 MiB, over all nodes.
_SPOOL_BUFFER_BYTES = 32 << 10
_SPOOL_FLUSH_SECONDS = 4.0


class Receiver:
    def __init__(self, limits: Limits, spool: Spool, max_payload_length: int) -> None:
        self._limits, self._spool = limits, spool
        slot_count = limits.upload_memory_bytes // max_payload_length
        self._slots = asyncio.Semaphore(min(max(slot_count, 1), _MAX_SLOT_COUNT))
        self._slow_body_seconds = _SLOW_BODY_SECONDS + max_payload_length / _FAST_BYTES_PER_SECOND

    async def receive_payload(self, upload: UploadRequest, body: Body, commit: _Commit) -> bool:
        """Call `commit` with the whole payload, in a slot. Return False if only a part is held."""
        offset = upload.start
        if not upload.is_ranged:
            await self._acquire_slot()
            try:
                payload, offset = await self._read_into_memory(upload, body)
                if payload is not None:
                    await commit(upload, payload)
                    return True
            finally:
                self._slots.release()
        key = upload.compute_spool_key()
        await self._read_into_spool(key, upload, body, offset)
        if self._spool.get_length(key) < upload.payload_length:
            return False
        await self._acquire_slot()
        try:
            # Meanwhile one duplicate may have discarded the entry, and another begun it again.
            spooled_payload = self._spool.read_bytes(key)
            if is_complete := len(spooled_payload) == upload.payload_length:
                await commit(upload, spooled_payload)
            return is_complete
        finally:
            self._slots.release()

    async def _acquire_slot(self) -> None:
        if not self._slots.locked():
            await self._slots.acquire()
            return
        try:
            async with asyncio.timeout(_SLOT_TIMEOUT_SECONDS):
                await self._slots.acquire()
        except TimeoutError:
            raise RefusedError(
                Reason.OVERLOADED,
                f"uploads in progress fill upload_memory_bytes={self._limits.upload_memory_bytes}",
            ) from None

    async def _read_into_memory(
        self, upload: UploadRequest, body: Body
    ) -> tuple[memoryview | None, int]:
        """Return the payload, or None and the number of bytes moved to the spool."""
        # The extra byte detects a chunked body that is too long.
        buffer, length = np.empty(upload.stop + 1, np.uint8).data, 0
        progress_time = time.monotonic()
        try:
            while True:
                count = await body.read_into(buffer[length:], self._slow_body_seconds)
                length += count
                if body.is_finished() or length > upload.stop:
                    check_body_length(length, upload.stop)
                    return buffer[:length], length
                progress_time = self._check_progress(count, progress_time)
                # A lost radio link closes nothing, and the device may soon resume elsewhere.
                if self._slots.locked() or (length and not count):
                    self._spool.write_bytes(upload.compute_spool_key(), 0, buffer[:length])
                    return None, length
        except BodyInterruptedError:
            with suppress(FedpaceError):
                self._spool.write_bytes(upload.compute_spool_key(), 0, buffer[:length])
            raise

    async def _read_into_spool(
        self, key: str, upload: UploadRequest, body: Body, offset: int
    ) -> None:
        buffer, progress_time = np.empty(_SPOOL_BUFFER_BYTES, np.uint8).data, time.monotonic()
        while not body.is_finished():
            count = await body.read_into(buffer, _SPOOL_FLUSH_SECONDS)
            if offset + count > upload.stop:
                check_body_length(offset + count - upload.start, upload.stop - upload.start)
            if count:
                self._spool.write_bytes(key, offset, buffer[:count])
            offset += count
            progress_time = self._check_progress(count or body.is_finished(), progress_time)
            await asyncio.sleep(0)  # A fast body would otherwise never yield.
        check_body_length(offset - upload.start, upload.stop - upload.start)

    def _check_progress(self, count: int, progress_time: float) -> float:
        """Return when the body last delivered a byte, given that `count` have just arrived."""
        now = time.monotonic()
        if not count and now - progress_time >= self._limits.body_idle_timeout_seconds:
            raise BodyInterruptedError
        return now if count else progress_time
