"""Atomic, durable writes of files that only their owner may read."""

import contextlib
import os
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import TextIO

from fedpace.runtime.durability import sync_path


@contextlib.contextmanager
def open_private_file(path: Path) -> Iterator[TextIO]:
    """Replace `path` with a file of mode 0600. A failure or crash leaves the old content."""
    descriptor, temporary_path = tempfile.mkstemp(dir=path.parent, prefix=f".{path.name}.")
    try:
        with open(descriptor, "w", encoding="utf-8", newline="") as file:
            yield file
            file.flush()
            os.fsync(descriptor)
        os.replace(temporary_path, path)
    except BaseException:
        os.unlink(temporary_path)
        raise
    sync_path(path.parent)


def write_private_file(path: Path, content: str) -> None:
    with open_private_file(path) as file:
        file.write(content)
