"""Receives upload bodies in bounded memory.

A body is read only once it has memory; until then TCP blocks the device. A slow body releases its
memory as soon as another upload waits for some, and continues into the spool.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import TypeVar

import numpy as np

from fedpace.errors import FedpaceError
from fedpace.model.encoding import ByteBuffer
from fedpace.protocol.messages import UploadProgress
from fedpace.server.config import Limits
from fedpace.server.ingest import calls
from fedpace.server.ingest.calls import PartialUpload
from fedpace.server.ingest.memory_budget import MemoryBudget
from fedpace.server.ingest.spool_files import SpoolFiles
from fedpace.server.ingest.upload_request import UploadRequest, check_body_length
from fedpace.transport.channel import Channel
from fedpace.transport.http.messages import Body, BodyInterruptedError

_Result = TypeVar("_Result")

# How long a body may hold contended memory while it arrives: this plus its time at the rate below.
_SLOW_BODY_SECONDS = 0.25
_FAST_BYTES_PER_SECOND = 10e6
# A spooled body is written when it has this many new bytes, or after this long. A burst of 15,000
# occupies 470 MiB, over all nodes.
_SPOOL_BUFFER_BYTES = 32 << 10
_SPOOL_FLUSH_SECONDS = 4.0


class Receiver:
    def __init__(
        self,
        limits: Limits,
        files: SpoolFiles,
        ledger: Channel,
        check_free_space: Callable[[], None],
    ) -> None:
        self._limits, self._files, self._ledger = limits, files, ledger
        self._check_free_space = check_free_space
        self._memory = MemoryBudget(limits.upload_memory_bytes)

    async def receive_payload(
        self,
        upload: UploadRequest,
        body: Body,
        commit: Callable[[UploadRequest, ByteBuffer], Awaitable[_Result]],
    ) -> _Result | UploadProgress:
        """Return the result of `commit` for the whole payload, or how much of it is held."""
        offset = length = upload.start
        if not upload.is_ranged:
            await self._memory.acquire_bytes(upload.payload_length, is_body_complete=False)
            try:
                payload, offset = await self._read_into_memory(upload, body)
                if payload is not None:
                    return await commit(upload, payload)
            finally:
                self._memory.release_bytes(upload.payload_length)
        elif offset > 0:
            length = await self._ledger.call(calls.FIND_PARTIAL, _describe_partial(upload, offset))
            if length < offset:
                return UploadProgress("incomplete", length)
        length = await self._read_into_spool(upload, body, offset, max(length, offset))
        if length < upload.payload_length:
            return UploadProgress("incomplete", length)
        await self._memory.acquire_bytes(upload.payload_length, is_body_complete=True)
        try:
            # Meanwhile one duplicate may have discarded the file, and another begun it again.
            data = await self._files.read_bytes(upload.compute_spool_key())
            if len(data) == upload.payload_length:
                return await commit(upload, data)
        finally:
            self._memory.release_bytes(upload.payload_length)
        # The device resumes at this offset, so the index must not keep a greater one.
        await self._ledger.call(calls.RECORD_PARTIAL, _describe_partial(upload, len(data)))
        return UploadProgress("incomplete", len(data))

    async def _read_into_memory(
        self, upload: UploadRequest, body: Body
    ) -> tuple[memoryview | None, int]:
        """Return the payload, or None and the number of bytes moved to the spool."""
        # The extra byte detects a chunked body that is too long.
        buffer, length = np.empty(upload.stop + 1, np.uint8).data, 0
        timeout_seconds = _SLOW_BODY_SECONDS + upload.stop / _FAST_BYTES_PER_SECOND
        progress_time = time.monotonic()
        try:
            while True:
                count = await body.read_into(buffer[length:], timeout_seconds)
                length += count
                if body.is_finished() or length > upload.stop:
                    check_body_length(length, upload.stop)
                    return buffer[:length], length
                progress_time = self._check_progress(count or body.is_arriving(), progress_time)
                # A lost radio link closes nothing, and the device may soon resume elsewhere.
                if self._memory.is_contended() or (length and not count):
                    await self._write_partial(upload, 0, buffer[:length])
                    return None, length
        except BodyInterruptedError:
            with suppress(FedpaceError):
                await self._write_partial(upload, 0, buffer[:length])
            raise

    async def _read_into_spool(
        self, upload: UploadRequest, body: Body, offset: int, held_length: int
    ) -> int:
        """Return the held length after the last write."""
        buffer, progress_time = np.empty(_SPOOL_BUFFER_BYTES, np.uint8).data, time.monotonic()
        while not body.is_finished():
            count = await body.read_into(buffer, _SPOOL_FLUSH_SECONDS)
            if offset + count > upload.stop:
                check_body_length(offset + count - upload.start, upload.stop - upload.start)
            if count:
                held_length = await self._write_partial(upload, offset, buffer[:count])
            else:
                await asyncio.sleep(0)
            offset += count
            progress_time = self._check_progress(
                count or body.is_finished() or body.is_arriving(), progress_time
            )
        check_body_length(offset - upload.start, upload.stop - upload.start)
        return held_length

    async def _write_partial(self, upload: UploadRequest, offset: int, data: memoryview) -> int:
        if not data:
            return 0
        self._check_free_space()  # The spool may be larger than reserved_disk_bytes.
        length = await self._files.write_bytes(upload.compute_spool_key(), offset, data)
        await self._ledger.call(calls.RECORD_PARTIAL, _describe_partial(upload, length))
        return length

    def _check_progress(self, count: int, progress_time: float) -> float:
        """Return when input last arrived, given that it just has unless `count` is 0."""
        now = time.monotonic()
        if not count and now - progress_time >= self._limits.body_idle_timeout_seconds:
            raise BodyInterruptedError
        return now if count else progress_time


def _describe_partial(upload: UploadRequest, length: int) -> PartialUpload:
    key = upload.compute_spool_key()
    return PartialUpload(key, upload.device_id, upload.base_version, length, upload.payload_length)
