"""Which device acts next, and what it uploads."""

import hashlib
import struct
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

# With this log-normal shape, the busiest 1% of the devices make about 20% of the check-ins.
_ACTIVITY_SIGMA = 1.5
_SAMPLE_BATCH_SIZE = 4096
_PAYLOAD_POOL_BYTES = 4 << 20
_MAX_POOL_SIZE = 64
_VALUE_SCALE = 1e-3
_SUFFIX_FORMAT = struct.Struct("<4f")


class Payload(NamedTuple):
    parts: tuple[memoryview, memoryview]
    digest: str


def generate_device_indexes(indexes: range, generator: np.random.Generator) -> Iterator[int]:
    """Yield members of `indexes` forever, a few of them far more often than the rest."""
    cumulative = np.cumsum(generator.lognormal(0.0, _ACTIVITY_SIGMA, len(indexes)))
    while True:
        positions = np.searchsorted(
            cumulative, generator.random(_SAMPLE_BATCH_SIZE) * cumulative[-1]
        )
        yield from (indexes[position] for position in positions.tolist())


def generate_payloads(value_count: int, generator: np.random.Generator) -> Iterator[Payload]:
    """Yield distinct float32 updates: one of several random prefixes, and four new values.

    The hash state of each prefix is kept, so a digest costs one SHA-256 block.
    """
    pool_size = min(max(2, _PAYLOAD_POOL_BYTES // (4 * value_count)), _MAX_POOL_SIZE)
    values = generator.normal(0.0, _VALUE_SCALE, (pool_size, value_count - 4)).astype("<f4")
    prefixes = [memoryview(row.tobytes()) for row in values]
    pool = [(prefix, hashlib.sha256(prefix)) for prefix in prefixes]
    while True:
        suffix_values = generator.normal(0.0, _VALUE_SCALE, (pool_size, 4)).tolist()
        for (prefix, prefix_hash), row in zip(pool, suffix_values, strict=True):
            suffix, payload_hash = _SUFFIX_FORMAT.pack(*row), prefix_hash.copy()
            payload_hash.update(suffix)
            yield Payload((prefix, memoryview(suffix)), payload_hash.hexdigest())
