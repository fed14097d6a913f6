"""Atomic, durable writes of files that only their owner may read."""

import os
import tempfile
from pathlib import Path


def write_private_file(path: Path, content: bytes | str) -> None:
    """Replace `path` with a file of mode 0600. A crash leaves the old or the new content."""
    descriptor, temporary_path = tempfile.mkstemp(dir=path.parent, prefix=f".{path.name}.")
    try:
        with open(descriptor, "wb") as file:
            file.write(content.encode() if isinstance(content, str) else content)
            file.flush()
            os.fsync(descriptor)
        os.replace(temporary_path, path)
    except OSError:
        os.unlink(temporary_path)
        raise
    synchronize_directory(path.parent)


def synchronize_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
