"""Copies a directory that may be read-only or public, such as a backup, for this user's writes."""

import os
from pathlib import Path

_CHUNK_BYTES = 64 << 10


def copy_private_tree(source: Path, target: Path, ignored_suffix: str | None = None) -> None:
    """Create `target` with the contents of `source`, but with the modes 0700 and 0600."""
    target.mkdir(mode=0o700, parents=True)
    for path in source.iterdir():
        if path.is_dir():
            copy_private_tree(path, target / path.name, ignored_suffix)
        elif path.suffix != ignored_suffix:
            (target / path.name).touch(mode=0o600)
            _copy_sparse_file(path, target / path.name)


def _copy_sparse_file(source: Path, target: Path) -> None:
    """An export's files keep each extent at its own offset, and can be almost all holes."""
    empty_chunk = bytes(_CHUNK_BYTES)
    with source.open("rb") as source_file, target.open("wb") as target_file:
        while chunk := source_file.read(_CHUNK_BYTES):
            if chunk == empty_chunk:
                target_file.seek(_CHUNK_BYTES, os.SEEK_CUR)
            else:
                target_file.write(chunk)
        target_file.truncate()
