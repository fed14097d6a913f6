"""Keeps generated rows, job streams and the compiled kernel between runs: about 3.6 GB in all."""

import hashlib
import os
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
from filelock import FileLock
from numpy.typing import NDArray

from benchmarks.policy.cache import DEFAULT_CACHE_DIRECTORY


def get_cached_path(name: str, fingerprint: bytes, create: Callable[[Path], object]) -> Path:
    """Return the file for `name` and `fingerprint`. Only one process calls `create` to write it."""
    directory = Path(os.environ.get("FEDPACE_SCALE_CACHE", DEFAULT_CACHE_DIRECTORY / "scale"))
    path = directory / f"{hashlib.sha256(fingerprint).hexdigest()[:12]}-{name}"
    if not path.exists():
        directory.mkdir(parents=True, exist_ok=True)
        with FileLock(f"{path}.lock"):
            if not path.exists():
                partial_path = path.with_name(f"partial-{path.name}")
                create(partial_path)
                partial_path.replace(path)
    return path


def load_cached_array(
    name: str, fingerprint: bytes, create: Callable[[], NDArray[Any]]
) -> NDArray[Any]:
    path = get_cached_path(f"{name}.npy", fingerprint, lambda path: np.save(path, create()))
    return np.asarray(np.load(path, mmap_mode="r"))
