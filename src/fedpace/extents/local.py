"""Extents in one directory. Every method blocks and is thread-safe.

Each operation opens its own descriptor. Linux reports a writeback error once per descriptor, so
with a shared one a thread could consume the error that belongs to another thread's write.
"""

import contextlib
import errno
import math
import os
import tempfile
import threading
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from itertools import groupby
from pathlib import Path
from typing import TypeVar

from fedpace.errors import CorruptionError
from fedpace.extents.checksum import compute_checksum, create_hasher
from fedpace.extents.names import has_kind, parse_file_name
from fedpace.extents.runs import (
    ByteRange,
    Span,
    build_span,
    extract_verified_extents,
    split_into_contiguous_runs,
    split_into_reads,
)
from fedpace.ledger.records import Extent
from fedpace.model.encoding import ByteBuffer
from fedpace.runtime.durability import create_directory, sync_path
from fedpace.transport.buffers import (
    BLOCK_BYTES,
    CHUNK_BYTES,
    allocate_aligned,
    round_up_to_block,
)

_Range = TypeVar("_Range", bound=ByteRange)
_Result = TypeVar("_Result")

# Forgetting a name costs only one more fsync of the directory.
_MAX_DURABLE_NAME_COUNT = 1024
# For each file. Forgetting one only lowers the count of copies in status.
_MAX_SPARSE_RANGE_COUNT = 4096
_ZERO_PROBE_BYTES = 128 << 10
# Buffers of varying sizes fragment the heap, so a scrub raises resident memory by several of these.
MAX_CHECK_BYTES = 1 << 20


class LocalFiles:
    """Writes raise OSError unless the bytes and the file's directory entry are durable."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        create_directory(directory)
        self._direct_flag = getattr(os, "O_DIRECT", 0)
        self._durable_names: set[str] = set()
        # By file name, the start and end of intact extents whose zeros are holes.
        self._sparse_ranges: dict[str, list[tuple[int, int]]] = {}
        self._sparse_lock = threading.Lock()
        self._stores_zeros_as_holes = False

    def read_extent(self, extent: Extent) -> memoryview | None:
        """Return the verified bytes, or None if they are missing, unreadable or corrupt."""
        data = self.read_range(extent.file_name, extent.offset, extent.length)
        if data is None or compute_checksum(data) != extent.checksum:
            return None
        return data

    def read_span(self, span: Span) -> memoryview | None:
        return self.read_range(span.file_name, span.offset, span.length)

    def read_range(self, file_name: str, offset: int, length: int) -> memoryview | None:
        """Return unverified bytes, or None if they are unreadable or past the end of the file."""
        skipped_bytes = offset % BLOCK_BYTES
        blocks = allocate_aligned(round_up_to_block(skipped_bytes + length))

        def read_blocks(direct_flag: int) -> int:
            position = 0
            with self._open_file(file_name, os.O_RDONLY | direct_flag) as descriptor:
                while position < skipped_bytes + length:
                    block_offset = offset - skipped_bytes + position
                    read_bytes = os.preadv(descriptor, [blocks[position:]], block_offset)
                    position += read_bytes
                    if read_bytes == 0 or read_bytes % BLOCK_BYTES:
                        break
            return position

        try:
            position = self._run_direct_io(read_blocks)
        except OSError as error:
            if error.errno in (errno.EMFILE, errno.ENFILE, errno.ENOMEM):
                raise  # This says nothing about the copy.
            return None
        if position < skipped_bytes + length:
            return None
        return blocks[skipped_bytes : skipped_bytes + length]

    def find_incomplete_ranges(self, ranges: Iterable[_Range]) -> list[_Range]:
        """Return the ranges that do not exist or have a hole, without reading any data."""
        return [
            item
            for file_name, file_ranges in _group_by_file(ranges)
            for item in self._find_holes(file_name, file_ranges)
        ]

    def list_stored_ranges(self, span: Span) -> list[tuple[int, int]]:
        """Return the start and end of each part of `span` that is data, or a verified hole."""
        ranges, end, span_end = list[tuple[int, int]](), span.offset, span.offset + span.length
        # Past the last data, SEEK_DATA fails too.
        with contextlib.suppress(OSError), self._open_file(span.file_name, os.O_RDONLY) as file:
            stored_end = min(span_end, round_up_to_block(os.fstat(file).st_size))
            ranges += [
                (max(first, span.offset), min(last, stored_end))
                for first, last in self._sparse_ranges.get(span.file_name, ())
                if max(first, span.offset) < min(last, stored_end)
            ]
            while (start := os.lseek(file, end, os.SEEK_DATA)) < span_end:
                end = min(os.lseek(file, start, os.SEEK_HOLE), span_end)
                ranges.append((start, end))
        return _merge_ranges(ranges)

    def find_damaged_extents(self, extents: Iterable[Extent]) -> dict[Extent, bool]:
        """Read the extents. Map each one that is missing to False, and each corrupt one to True.

        An extent is corrupt if one file had no hole in its range and then failed to return it.
        Comparing two files of the same name would report an intact disk:

        1. The check for holes finds the extent complete.
        2. Garbage collection deletes the file, so the read fails.
        3. A late third copy or a repair creates the file again.
        """
        damaged = {}
        for file_name, file_extents in _group_by_file(extents):
            with self._watch_file(file_name) as is_same_file:
                incomplete = set(self._find_holes(file_name, file_extents))
                # A hole may be a good copy: sparse copies and compression turn zeros into holes.
                for extent in self.find_incorrect_extents(file_extents):
                    damaged[extent] = (
                        extent not in incomplete
                        and not self._has_unwritten_end(extent)
                        and is_same_file()
                    )
                intact = incomplete.difference(damaged) if is_same_file() else ()
                self._update_sparse_ranges(
                    file_name,
                    [(item.offset, item.offset + item.length) for item in intact],
                    [extent for extent in file_extents if extent in damaged],
                )
        return damaged

    def detect_compression(self) -> None:
        """Find out whether written zeros become holes, as on ZFS with compression."""
        with contextlib.suppress(OSError), tempfile.TemporaryFile(dir=self.directory) as file:
            byte_count = os.pwrite(file.fileno(), bytes(_ZERO_PROBE_BYTES), 0)
            self._stores_zeros_as_holes = os.lseek(file.fileno(), 0, os.SEEK_HOLE) < byte_count

    def record_write(self, file_name: str, offset: int, length: int) -> None:
        """Count holes in this range as stored, if the file system turns written zeros into them."""
        if self._stores_zeros_as_holes:
            self._update_sparse_ranges(file_name, [(offset, offset + length)], [])

    def _update_sparse_ranges(
        self, file_name: str, added: list[tuple[int, int]], damaged: list[Extent]
    ) -> None:
        """`damaged` are in the order of their offsets. All that lies between them is forgotten."""
        with self._sparse_lock:
            ranges = self._sparse_ranges.get(file_name, [])
            if damaged:
                first, last = damaged[0].offset, damaged[-1].offset + damaged[-1].length
                parts = [(start, min(end, first)) for start, end in ranges]
                parts += [(max(start, last), end) for start, end in ranges]
                ranges = [(start, end) for start, end in parts if start < end]
            # In whole blocks, like data: a count of copies includes the padding.
            ranges = ranges + [(start, round_up_to_block(end)) for start, end in added]
            if ranges or file_name in self._sparse_ranges:
                self._sparse_ranges[file_name] = _merge_ranges(ranges)[:_MAX_SPARSE_RANGE_COUNT]

    def _has_unwritten_end(self, extent: Extent) -> bool:
        """In a block above BLOCK_BYTES, writing an extent turns adjacent holes into zeros."""
        if os.statvfs(self.directory).f_bsize <= BLOCK_BYTES:
            return False
        length = min(extent.length, BLOCK_BYTES)
        return any(
            self.read_range(extent.file_name, offset, length) == memoryview(bytes(length))
            for offset in (extent.offset, extent.offset + extent.length - length)
        )

    def find_incorrect_extents(self, extents: Iterable[Extent]) -> list[Extent]:
        """Return the extents that are missing or fail their checksum, with one read per run."""
        runs = split_into_reads((extent for extent in extents if extent.length), MAX_CHECK_BYTES)
        return [extent for run in runs for extent in self._check_run(run)]

    def _check_run(self, run: list[Extent]) -> list[Extent]:
        """Return the incorrect extents. The run's buffer is freed before the next is allocated."""
        size = self._get_size(run[0].file_name)
        existing = [extent for extent in run if extent.offset + extent.length <= size]
        data = self.read_span(build_span(existing)) if len(existing) > 1 else None
        # After a read error, only the extents on the failing blocks are incorrect.
        correct = (
            set(filter(self._verify_extent, existing))
            if data is None
            else extract_verified_extents(existing, data).keys()
        )
        return [extent for extent in run if extent not in correct]

    def _verify_extent(self, extent: Extent) -> bool:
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
        """Write the extents, at any alignment, with one fsync per file."""
        for extent, data in contents.items():
            if compute_checksum(data) != extent.checksum:
                raise CorruptionError(f"the data for {describe_extent(extent)} fails its checksum")
        ranges: defaultdict[str, list[tuple[int, ByteBuffer]]] = defaultdict(list)
        for run in split_into_contiguous_runs(contents):
            ranges[run[0].file_name] += _join_run(run, contents)
        for file_name, file_ranges in ranges.items():
            self._write_ranges(file_name, file_ranges, os.O_WRONLY)
            for offset, data in file_ranges:
                self.record_write(file_name, offset, len(data))

    def write_blocks(self, file_name: str, offset: int, blocks: memoryview) -> None:
        """Write whole blocks from aligned memory, bypassing the page cache where possible."""
        self._run_direct_io(
            lambda flag: self._write_ranges(file_name, [(offset, blocks)], os.O_WRONLY | flag)
        )

    def iterate_file_names(self) -> Iterator[str]:
        with os.scandir(self.directory) as entries:
            yield from (entry.name for entry in entries)

    def delete_file(self, file_name: str) -> int:
        """Return the number of bytes freed."""
        path = self.directory / file_name
        self._sparse_ranges.pop(file_name, None)
        try:
            freed_bytes = path.stat().st_blocks * 512
            path.unlink()
        except FileNotFoundError:
            return 0
        return freed_bytes

    def read_write_time(self, file_name: str) -> float | None:
        with contextlib.suppress(FileNotFoundError):
            return (self.directory / file_name).stat().st_mtime
        return None

    def clear_other_ranges(self, kept_extents: Iterable[ByteRange], clears_end: bool) -> None:
        """Overwrite with zeros what lies before and between these extents of one file.

        The file keeps its modification time, which says when its newest data was written.
        """
        extents = sorted(kept_extents, key=_get_position)
        file_name, start, ranges = extents[0].file_name, 0, list[tuple[int, int]]()
        with contextlib.suppress(FileNotFoundError):
            status = (self.directory / file_name).stat()
            for extent in extents:
                ranges.append((start, min(extent.offset, status.st_size)))
                start = max(start, extent.offset + extent.length)
            if clears_end:
                ranges.append((start, status.st_size))
            for start, end in ranges:
                self._clear_range(file_name, start, end)
            os.utime(self.directory / file_name, ns=(status.st_atime_ns, status.st_mtime_ns))

    def _clear_range(self, file_name: str, start: int, end: int) -> None:
        for offset in range(start, end, MAX_CHECK_BYTES):
            zeros = bytes(min(MAX_CHECK_BYTES, end - offset))
            data = self.read_range(file_name, offset, len(zeros))
            if data is None or bytes(data) != zeros:
                self._write_ranges(file_name, [(offset, zeros)], os.O_RDWR)

    def sync_all_files(self) -> None:
        """Make durable the files that were copied into the directory by other means."""
        for file_name in self.iterate_file_names():
            sync_path(self.directory / file_name)
        sync_path(self.directory)

    def _run_direct_io(self, operation: Callable[[int], _Result]) -> _Result:
        """Call `operation` with the flag O_DIRECT, or with 0 once the file system has refused it.

        EINVAL comes from `open` where the flag is unsupported, and from a read or write where
        sectors are larger than BLOCK_BYTES.
        """
        if direct_flag := self._direct_flag:
            try:
                return operation(direct_flag)
            except OSError as error:
                if error.errno != errno.EINVAL:
                    raise
                self._direct_flag = 0
        return operation(0)

    def _find_holes(self, file_name: str, ranges: list[_Range]) -> list[_Range]:
        """`ranges` are in the order of their offsets."""
        incomplete: list[_Range] = []
        checked_count = data_start = data_end = 0
        # Past the last data, SEEK_DATA fails too.
        with contextlib.suppress(OSError), self._open_file(file_name, os.O_RDONLY) as descriptor:
            for item in ranges:
                if item.offset >= data_end:
                    data_start = os.lseek(descriptor, item.offset, os.SEEK_DATA)
                    data_end = os.lseek(descriptor, data_start, os.SEEK_HOLE)
                if item.offset < data_start or item.offset + item.length > data_end:
                    incomplete.append(item)
                checked_count += 1
        return incomplete + ranges[checked_count:]

    def _get_size(self, file_name: str) -> float:
        """Return infinity if it is unknown, which leaves the decision to a read."""
        try:
            return (self.directory / file_name).stat().st_size
        except FileNotFoundError:
            return 0
        except OSError:
            return math.inf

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
    def _watch_file(self, file_name: str) -> Iterator[Callable[[], bool]]:
        """Yield a function that returns whether the file existed at entry and is not deleted."""
        with contextlib.ExitStack() as stack:
            try:
                descriptor = stack.enter_context(self._open_file(file_name, os.O_RDONLY))
            except OSError:
                descriptor = None
            yield lambda: descriptor is not None and os.fstat(descriptor).st_nlink > 0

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
            if error.errno == errno.ENOENT and flags & (os.O_WRONLY | os.O_CREAT) == os.O_WRONLY:
                self._durable_names.discard(file_name)
                return self._open_descriptor(file_name, flags | os.O_CREAT)
            raise


def _group_by_file(ranges: Iterable[_Range]) -> Iterator[tuple[str, list[_Range]]]:
    """Yield each file's name and its non-empty ranges, in the order of their offsets."""
    ordered = sorted((item for item in ranges if item.length), key=_get_position)
    for file_name, file_ranges in groupby(ordered, key=lambda item: item.file_name):
        yield file_name, list(file_ranges)


def _merge_ranges(ranges: Iterable[tuple[int, int]]) -> list[tuple[int, int]]:
    merged: list[tuple[int, int]] = []
    for start, end in sorted(ranges):
        if merged and start <= merged[-1][1]:
            merged[-1] = merged[-1][0], max(merged[-1][1], end)
        else:
            merged.append((start, end))
    return merged


def _get_position(item: ByteRange) -> tuple[str, int]:
    return item.file_name, item.offset


def _join_run(
    run: list[Extent], contents: Mapping[Extent, ByteBuffer]
) -> list[tuple[int, ByteBuffer]]:
    """Return the offsets and bytes that write a contiguous run, in one piece where that is safe.

    Each system call gives up the interpreter lock, which a busy event loop returns only after
    milliseconds. Payloads and models are only addressed whole, so the bytes between them are
    padding. Between two parts of a seal's extent lies other data, which zeros would destroy.
    """
    is_padded = has_kind(run[0].file_name, "payload") or has_kind(run[0].file_name, "model")
    if len(run) == 1 or not is_padded or any(extent.offset % BLOCK_BYTES for extent in run):
        return [(extent.offset, contents[extent]) for extent in run]
    data = bytearray(build_span(run).length)
    for extent in run:
        start = extent.offset - run[0].offset
        data[start : start + extent.length] = contents[extent]
    return [(run[0].offset, memoryview(data))]


def describe_extent(extent: ByteRange) -> str:
    return f"file={extent.file_name} offset={extent.offset} length={extent.length}"
