"""Frees the disk space of a finished test, and keeps the logs that explain a failure."""

import contextlib
import os
from pathlib import Path

_MAX_RETAINED_BYTES = 256 << 10


def delete_large_files(directory: Path) -> None:
    for parent, _, names in os.walk(directory):
        for path in (Path(parent, name) for name in names):
            with contextlib.suppress(OSError):  # A process that is still stopping may delete it.
                if path.suffix != ".log" and 512 * path.lstat().st_blocks > _MAX_RETAINED_BYTES:
                    path.unlink()
