"""Makes files and directory entries survive a power loss."""

import os
import secrets
from pathlib import Path

_REWRITE_CHUNK_BYTES = 256 << 10


def sync_path(path: Path) -> None:
    """Make a file's contents, or a directory's entries, durable."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def create_directory(directory: Path) -> None:
    """Create `directory` and its missing parents durably."""
    if not directory.is_dir():
        create_directory(directory.parent)
        directory.mkdir(exist_ok=True)
        sync_path(directory.parent)


def replace_file(path: Path, data: bytes | memoryview) -> None:
    """Write `path` durably. A failure or crash leaves the old content."""
    temporary_path = path.with_name(f".{path.name}.{secrets.token_hex(8)}")
    try:
        # The kernel may forget a writeback error once the file has no open descriptor.
        with temporary_path.open("wb") as file:
            file.write(data)
            file.flush()
            sync_path(temporary_path)
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)
    sync_path(path.parent)


def rewrite_file(path: Path) -> None:
    """Make durable what a read of `path` returns. Nothing else may write the file meanwhile.

    After a failed fsync, Linux keeps the unwritten pages in its cache and marks them clean. Reads
    return them, also in a later process, and no later fsync writes them unless they are rewritten.
    """
    preallocated_chunk = bytes(_REWRITE_CHUNK_BYTES)
    with path.open("r+b") as file:
        while chunk := file.read(_REWRITE_CHUNK_BYTES):
            if chunk != preallocated_chunk:
                file.seek(-len(chunk), os.SEEK_CUR)
                file.write(chunk)
        file.flush()
        os.fsync(file.fileno())
    sync_path(path.parent)
