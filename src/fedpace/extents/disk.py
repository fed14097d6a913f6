"""This node's copies, as the event loop sees them: disk threads, limits and possession."""

import asyncio
import errno
from collections.abc import AsyncIterator, Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from pathlib import Path
from typing import TypeVar

import structlog

from fedpace.errors import UnavailableError
from fedpace.extents.config import StorageConfig
from fedpace.extents.local import LocalFiles
from fedpace.extents.names import has_kind
from fedpace.extents.runs import Span, StoredRanges
from fedpace.extents.space import DiskFullError, DiskSpace
from fedpace.ledger.records import Extent
from fedpace.model.encoding import ByteBuffer
from fedpace.protocol.storage_status import StorageStatus
from fedpace.runtime.failpoints import reach_failpoint
from fedpace.transport.buffers import CHUNK_BYTES

_Result = TypeVar("_Result")
_logger = structlog.get_logger()

# Concurrent fsyncs share one journal commit, so on a slow disk more threads mean more writes.
_WRITE_THREAD_COUNT = 24
# Writers give up on a stalled disk and send more, so the receiver needs a limit of its own.
_MAX_QUEUED_BYTES = 192 << 20
# Writes whose record has not been applied yet. One that is forgotten is verified by reading it.
_MAX_RECENT_WRITE_COUNT = 8192
_NAMES_PER_BATCH = 2048


def _is_written(extent: Extent, get_length: Callable[[tuple[str, int], int], int]) -> bool:
    end = extent.offset + extent.length
    return all(
        get_length((extent.file_name, offset), 0) >= min(CHUNK_BYTES, end - offset)
        for offset in range(extent.offset, end, CHUNK_BYTES)
    )


class LocalDisk:
    def __init__(self, directory: Path, config: StorageConfig, status: StorageStatus) -> None:
        self.files = LocalFiles(directory)
        self.files.detect_compression()
        self.space = DiskSpace(directory, config.reserved_disk_bytes)
        self._status = status
        # Separate pools, so that a stalled disk blocks no other user of threads.
        self._write_threads = ThreadPoolExecutor(_WRITE_THREAD_COUNT, "extent-write")
        self._read_threads = ThreadPoolExecutor(8, "extent-read")
        self._queued_bytes = 0
        self.new_payload_bytes = 0  # Without repairs.
        self._is_closed = False
        self._recent_writes: dict[tuple[str, int], int] = {}
        self._has_written = asyncio.Event()
        # A worker process replaces this, to report its writes to the ledger process.
        self.on_write: Callable[[str, int, int], None] = self.record_write

    async def run_read(self, function: Callable[..., _Result], *arguments: object) -> _Result:
        try:
            return await self._run_in_pool(self._read_threads, function, *arguments)
        except OSError as error:
            raise UnavailableError(f"cannot access {self.files.directory}: {error}") from error

    async def iterate_file_names(self) -> AsyncIterator[list[str]]:
        """Yield batches that include every file that exists throughout the iteration."""
        names = self.files.iterate_file_names()
        while batch := await self.run_read(lambda: list(islice(names, _NAMES_PER_BATCH))):
            yield batch

    async def list_stored_ranges(self, spans: list[Span]) -> StoredRanges:
        return await self.run_read(lambda: list(map(self.files.list_stored_ranges, spans)))

    async def write_blocks(self, file_name: str, offset: int, blocks: memoryview) -> None:
        """Store one chunk of a new extent durably."""
        await self._run_write(
            file_name, len(blocks), lambda: self.files.write_blocks(file_name, offset, blocks)
        )
        reach_failpoint("extent.after_write")
        self.count_new_blocks(file_name, len(blocks))
        self.on_write(file_name, offset, len(blocks))

    def count_new_blocks(self, file_name: str, byte_count: int) -> None:
        self.new_payload_bytes += byte_count * has_kind(file_name, "payload")

    def record_write(self, file_name: str, offset: int, length: int) -> None:
        """Remember that a process of this node has fsynced these blocks."""
        self.files.record_write(file_name, offset, length)
        self._recent_writes[file_name, offset] = length
        if len(self._recent_writes) > _MAX_RECENT_WRITE_COUNT:
            del self._recent_writes[next(iter(self._recent_writes))]
        self._has_written.set()

    async def wait_for_write(self, extent: Extent) -> None:
        """Return once this node has fsynced the whole extent. No record may refer to it yet."""
        while not _is_written(extent, self._recent_writes.get):
            self._has_written.clear()
            await self._has_written.wait()

    async def write_extents(self, contents: Mapping[Extent, ByteBuffer]) -> None:
        """Store one or more extents of one file durably."""
        file_name, byte_count = next(iter(contents)).file_name, sum(map(len, contents.values()))
        await self._run_write(file_name, byte_count, lambda: self.files.write_extents(contents))

    def check_space_for(self, file_name: str) -> None:
        """Only payloads stop at the watermark; publication and sealing use the reserve."""
        if has_kind(file_name, "payload"):
            self.space.check_free_space()

    def confirm_recent_write(self, extent: Extent) -> bool:
        """Return whether this node has fsynced the whole extent, and forget that it has."""
        return _is_written(extent, self._recent_writes.pop)

    async def delete_file(self, file_name: str) -> None:
        freed_bytes = await self.run_read(self.files.delete_file, file_name)
        self.space.deleted_bytes += freed_bytes
        reach_failpoint("extent.after_delete")

    async def close(self) -> None:
        self._is_closed = True
        for threads in (self._write_threads, self._read_threads):
            await asyncio.to_thread(threads.shutdown, cancel_futures=True)

    def _run_in_pool(
        self, threads: ThreadPoolExecutor, function: Callable[..., _Result], *arguments: object
    ) -> asyncio.Future[_Result]:
        if self._is_closed:
            raise UnavailableError("this node is stopping")
        return asyncio.get_running_loop().run_in_executor(threads, function, *arguments)

    async def _run_write(self, file_name: str, byte_count: int, write: Callable[[], None]) -> None:
        self.check_space_for(file_name)
        if self._queued_bytes > _MAX_QUEUED_BYTES:
            raise UnavailableError(f"the disk is behind by queued_bytes={self._queued_bytes}")
        self._queued_bytes += byte_count
        try:
            await self._run_in_pool(self._write_threads, write)
        except OSError as error:
            self._status.write_error_count += 1
            # Logging at powers of two keeps a failed disk from flooding the log.
            if self._status.write_error_count.bit_count() == 1:
                _logger.error("disk write failed", file=file_name, error=str(error))
            is_full = error.errno in (errno.ENOSPC, errno.EDQUOT)
            error_type = DiskFullError if is_full else UnavailableError
            raise error_type(f"cannot write file={file_name}: {error.strerror}") from error
        finally:
            self._queued_bytes -= byte_count
        self.space.written_bytes += byte_count
