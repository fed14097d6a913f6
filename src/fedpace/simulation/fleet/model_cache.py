"""Holds the base weights of jobs in progress once per version and encoding, not once per device.

At Woodmere's size some 50,000 jobs are in progress, whose 200 KB each would take 10 GB. Every
device still downloads its own copy. The cache is a ring of files that all processes share.
"""

import contextlib
import os
from pathlib import Path

import numpy as np

from fedpace.client.payloads import WeightsOffer
from fedpace.model.schema import Vector

CACHE_BYTES = 512 << 20


class ModelCache:
    """A file starts with the digest of its weights, and is replaced atomically."""

    def __init__(self, directory: Path, model_bytes: int, cache_bytes: int = CACHE_BYTES) -> None:
        self._directory = directory
        self._slot_count = max(cache_bytes // max(model_bytes, 4096), 1)

    def store_model(self, offer: WeightsOffer, weights: Vector) -> None:
        path, prefix = self._get_path(offer), offer.payload_digest.encode()
        with contextlib.suppress(FileNotFoundError), path.open("rb", buffering=0) as file:
            if file.read(len(prefix)) == prefix:
                return
        temporary_path = self._directory / f"process-{os.getpid()}"
        temporary_path.write_bytes(prefix + weights.tobytes())
        temporary_path.replace(path)

    def load_weights(self, offer: WeightsOffer) -> Vector | None:
        """Return the weights of a stored version, or None if another has replaced it."""
        content, prefix = self._get_path(offer).read_bytes(), offer.payload_digest.encode()
        if not content.startswith(prefix):
            return None
        return np.frombuffer(content, np.float32, offset=len(prefix))

    def _get_path(self, offer: WeightsOffer) -> Path:
        return self._directory / f"{offer.version % self._slot_count}-{offer.encoding.name}"
