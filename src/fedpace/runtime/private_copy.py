"""Copies a directory that may be read-only or public, such as a backup, for this user's writes."""

import shutil
from pathlib import Path


def copy_private_tree(source: Path, target: Path, ignored_suffix: str | None = None) -> None:
    """Create `target` with the contents of `source`, but with the modes 0700 and 0600."""
    target.mkdir(mode=0o700, parents=True)
    for path in source.iterdir():
        if path.is_dir():
            copy_private_tree(path, target / path.name, ignored_suffix)
        elif path.suffix != ignored_suffix:
            (target / path.name).touch(mode=0o600)
            shutil.copyfile(path, target / path.name)
