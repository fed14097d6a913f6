"""Holds the base weights of jobs in progress once per version, instead of once per device.

At Woodmere's size some 50,000 jobs are in progress, whose 200 KB each would take 10 GB. Every
device still downloads its own copy. The cache is a ring of files that all processes share.
"""

import contextlib
import os
from pathlib import Path

import numpy as np

from fedpace.client.device import Model
from fedpace.model.schema import Vector
from fedpace.protocol.messages import CheckIn

CACHE_BYTES = 512 << 20


class ModelCache:
    """A file starts with the digest of its weights, and is replaced atomically."""

    def __init__(self, directory: Path, model_bytes: int, cache_bytes: int = CACHE_BYTES) -> None:
        self._directory = directory
        self._slot_count = max(cache_bytes // max(model_bytes, 4096), 1)

    def store_model(self, model: Model) -> None:
        path, prefix = self._get_path(model.version), model.digest.encode()
        with contextlib.suppress(FileNotFoundError), path.open("rb", buffering=0) as file:
            if file.read(len(prefix)) == prefix:
                return
        temporary_path = self._directory / f"process-{os.getpid()}"
        temporary_path.write_bytes(prefix + model.weights.tobytes())
        temporary_path.replace(path)

    def load_weights(self, check_in: CheckIn) -> Vector | None:
        """Return the weights of a stored version, or None if another has replaced it."""
        content, prefix = self._get_path(check_in.version).read_bytes(), check_in.digest.encode()
        if not content.startswith(prefix):
            return None
        return np.frombuffer(content, np.float32, offset=len(prefix))

    def _get_path(self, version: int) -> Path:
        return self._directory / str(version % self._slot_count)
