"""Extents in one directory. Every method blocks and is thread-safe.

Each operation opens its own descriptor. Linux reports a writeback error once per descriptor, so
with a shared one a thread could consume the error that belongs to another thread's write.
"""

import contextlib
import errno
import os
from collections import defaultdict
from collections.abc import Iterator, Mapping
from pathlib import Path

from fedpace.errors import CorruptionError
from fedpace.ledger.records import Extent
from fedpace.model.encoding import ByteBuffer
from fedpace.storage.durability import create_directory, sync_path
from fedpace.storage.extents.buffers import (
    BLOCK_BYTES,
    CHUNK_BYTES,
    allocate_aligned,
    round_up_to_block,
)
from fedpace.storage.extents.checksum import compute_checksum, create_hasher, matches_checksum
from fedpace.storage.extents.names import parse_file_name

# Forgetting a name costs only one more fsync of the directory.
_MAX_DURABLE_NAME_COUNT = 1024


class LocalFiles:
    """Writes raise OSError unless the bytes and the file's directory entry are durable."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        create_directory(directory)
        self._direct_flag = getattr(os, "O_DIRECT", 0)
        self._durable_names: set[str] = set()

    def read_extent(self, extent: Extent) -> memoryview | None:
        """Return the verified bytes, or None if they are missing, unreadable or corrupt."""
        data = self.read_range(extent.file_name, extent.offset, extent.length)
        if data is None or not matches_checksum(compute_checksum(data), extent.checksum):
            return None
        return data

    def read_range(self, file_name: str, offset: int, length: int) -> memoryview | None:
        """Return unverified bytes, or None if they are unreadable or past the end of the file."""
        skipped_bytes = offset % BLOCK_BYTES
        blocks, position = allocate_aligned(round_up_to_block(skipped_bytes + length)), 0
        try:
            with self._open_file(file_name, os.O_RDONLY | self._direct_flag) as descriptor:
                while position < skipped_bytes + length:
                    block_offset = offset - skipped_bytes + position
                    read_bytes = os.preadv(descriptor, [blocks[position:]], block_offset)
                    position += read_bytes
                    if read_bytes == 0 or read_bytes % BLOCK_BYTES:
                        break
        except OSError as error:
            if error.errno in (errno.EMFILE, errno.ENFILE, errno.ENOMEM):
                raise  # This says nothing about the copy.
            return None
        if position < skipped_bytes + length:
            return None
        return blocks[skipped_bytes : skipped_bytes + length]

    def has_range(self, extent: Extent) -> bool:
        """Return whether the extent's range exists and has no holes. It reads no data."""
        try:
            with self._open_file(extent.file_name, os.O_RDONLY) as descriptor:
                hole_offset = os.lseek(descriptor, extent.offset, os.SEEK_HOLE)
        except OSError:
            return extent.length == 0
        return hole_offset >= extent.offset + extent.length

    def verify_extent(self, extent: Extent) -> bool:
        """Return whether the copy is correct, using one chunk of memory."""
        hasher, end = create_hasher(), extent.offset + extent.length
        for offset in range(extent.offset, end, CHUNK_BYTES):
            data = self.read_range(extent.file_name, offset, min(CHUNK_BYTES, end - offset))
            if data is None:
                return False
            hasher.update(data)
        return hasher.intdigest() == extent.checksum

    def sync_file(self, file_name: str) -> None:
        """A process that was killed before its fsync leaves bytes that are not durable."""
        self._write_ranges(file_name, [], os.O_WRONLY)

    def write_extents(self, contents: Mapping[Extent, ByteBuffer]) -> None:
        """Write exactly the extents' bytes, at any alignment, with one fsync per file."""
        ranges: defaultdict[str, list[tuple[int, ByteBuffer]]] = defaultdict(list)
        for extent, data in contents.items():
            if compute_checksum(data) != extent.checksum:
                raise CorruptionError(f"the data for {describe_extent(extent)} fails its checksum")
            ranges[extent.file_name].append((extent.offset, data))
        for file_name, file_ranges in ranges.items():
            self._write_ranges(file_name, file_ranges, os.O_WRONLY)

    def write_blocks(self, file_name: str, offset: int, blocks: memoryview) -> None:
        """Write whole blocks from aligned memory, bypassing the page cache where possible."""
        self._write_ranges(file_name, [(offset, blocks)], os.O_WRONLY | self._direct_flag)

    def list_files(self) -> list[str]:
        return os.listdir(self.directory)

    def delete_file(self, file_name: str) -> int:
        """Return the number of bytes freed."""
        path = self.directory / file_name
        try:
            freed_bytes = path.stat().st_blocks * 512
            path.unlink()
        except FileNotFoundError:
            return 0
        return freed_bytes

    def sync_all_files(self) -> None:
        """Make durable the files that were copied into the directory by other means."""
        for file_name in self.list_files():
            sync_path(self.directory / file_name)
        sync_path(self.directory)

    def _write_ranges(
        self, file_name: str, ranges: list[tuple[int, ByteBuffer]], flags: int
    ) -> None:
        with self._open_file(file_name, flags) as descriptor:
            try:
                for offset, data in ranges:
                    remainder = memoryview(data)
                    while remainder:
                        written_bytes = os.pwrite(descriptor, remainder, offset)
                        remainder, offset = remainder[written_bytes:], offset + written_bytes
                getattr(os, "fdatasync", os.fsync)(descriptor)
            except OSError:
                # After a failed fsync the cached pages look clean, and a read would trust them.
                if hasattr(os, "posix_fadvise"):
                    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
                raise
        if file_name not in self._durable_names:
            sync_path(self.directory)
            if len(self._durable_names) >= _MAX_DURABLE_NAME_COUNT:
                self._durable_names.clear()
            self._durable_names.add(file_name)

    @contextlib.contextmanager
    def _open_file(self, file_name: str, flags: int) -> Iterator[int]:
        if parse_file_name(file_name) is None:
            raise CorruptionError(f"file_name={file_name!r} is not the name of an extent file")
        descriptor = self._open_descriptor(file_name, flags)
        try:
            yield descriptor
        finally:
            os.close(descriptor)

    def _open_descriptor(self, file_name: str, flags: int) -> int:
        try:
            return os.open(f"{self.directory}/{file_name}", flags, 0o600)
        except OSError as error:
            direct_flag = flags & getattr(os, "O_DIRECT", 0)
            if error.errno == errno.EINVAL and direct_flag:
                self._direct_flag = 0  # The file system does not support it.
                return self._open_descriptor(file_name, flags & ~direct_flag)
            if error.errno == errno.ENOENT and flags & (os.O_WRONLY | os.O_CREAT) == os.O_WRONLY:
                self._durable_names.discard(file_name)
                return self._open_descriptor(file_name, flags | os.O_CREAT)
            raise


def describe_extent(extent: Extent) -> str:
    return f"file={extent.file_name} offset={extent.offset} length={extent.length}"
