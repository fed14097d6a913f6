"""Makes files and directory entries survive a power loss."""

import os
import secrets
from pathlib import Path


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
        temporary_path.write_bytes(data)
        sync_path(temporary_path)
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)
    sync_path(path.parent)
