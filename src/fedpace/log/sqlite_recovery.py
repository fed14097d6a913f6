"""Reads a stopped embedded node's log through a private copy, for disaster recovery."""

import shutil
import struct
import tempfile
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from pathlib import Path

from fedpace.errors import CorruptionError
from fedpace.log.sqlite_log import SqliteLog, read_committed_head

# The magic number, the page size, the salts and the checksum.
_WAL_HEADER = struct.Struct(">I4xI4x8sII")
# The page number, the database's page count if the frame ends a commit, the salts and the checksum.
_FRAME_HEADER = struct.Struct(">II8sII")
_PAGE_SIZES = [1 << exponent for exponent in range(9, 17)]
_DEFAULT_PAGE_SIZE = 4096


@asynccontextmanager
async def open_offline_database(path: Path) -> AsyncIterator[tuple[SqliteLog, int]]:
    """Yield the log, and the last sequence number that it is known to have committed."""
    committed_head = read_committed_head(path)
    with tempfile.TemporaryDirectory(prefix="fedpace-sqlite-") as directory:
        copy_path = Path(directory, path.name)
        for suffix in ("", "-wal", "-head"):
            with suppress(FileNotFoundError):
                shutil.copyfile(f"{path}{suffix}", f"{copy_path}{suffix}")
        log = SqliteLog(copy_path, is_read_only=True)
        try:
            try:
                await log.read_manifest()
            except CorruptionError:
                await log.close()
                copy_path = copy_path.rename(copy_path.with_name("salvaged.sqlite"))
                with suppress(FileNotFoundError):
                    _apply_frames(Path(f"{path}-wal").read_bytes(), copy_path)
                log = SqliteLog(copy_path, is_read_only=True)
            yield log, committed_head
        finally:
            await log.close()


def _apply_frames(wal: bytes, database_path: Path) -> None:
    """Write every frame up to the last intact commit, also those that follow a damaged one.

    SQLite stops at the first damaged frame, although a later one usually replaces its page. What
    remains of the damage fails the checksum of a record or of the manifest.
    """
    if len(wal) < _WAL_HEADER.size + _FRAME_HEADER.size:
        return
    magic, page_size, salts, *_ = _WAL_HEADER.unpack_from(wal)
    if page_size not in _PAGE_SIZES:
        page_size = _DEFAULT_PAGE_SIZE
    # Frames of an earlier use of the file have other salts. Either copy may be the damaged one.
    current_salts = salts, _FRAME_HEADER.unpack_from(wal, _WAL_HEADER.size)[2]
    frame_size, word_format = _FRAME_HEADER.size + page_size, ">II" if magic & 1 else "<II"
    checksum = _WAL_HEADER.unpack_from(wal)[3:]
    frames: list[tuple[int, bytes]] = []
    committed_count, is_commit_intact = 0, True
    max_page_number = (database_path.stat().st_size + len(wal)) // page_size
    for offset in range(_WAL_HEADER.size, len(wal) - frame_size + 1, frame_size):
        page_number, page_count, salts, *stored = _FRAME_HEADER.unpack_from(wal, offset)
        page = wal[offset + _FRAME_HEADER.size : offset + frame_size]
        first, second = checksum
        for low, high in struct.iter_unpack(word_format, wal[offset : offset + 8] + page):
            first = (first + low + second) & 0xFFFFFFFF
            second = (second + high + first) & 0xFFFFFFFF
        is_commit_intact &= salts in current_salts and [first, second] == stored
        checksum = tuple(stored)
        if 0 < page_number <= max_page_number:
            frames.append((page_number, page))
        if page_count:
            committed_count = len(frames) if is_commit_intact else committed_count
            is_commit_intact = True
    with database_path.open("r+b") as file:
        for page_number, page in frames[:committed_count]:
            file.seek((page_number - 1) * page_size)
            file.write(page)
