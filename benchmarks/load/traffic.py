"""Which device acts next, and what it uploads."""

import hashlib
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from fedpace.model.encoding import Encoding, encode_vector
from fedpace.model.schema import ModelSchema, TensorSpec
from fedpace.protocol.messages import CheckIn

# With this log-normal shape, the busiest 1% of the devices make about 20% of the check-ins.
_ACTIVITY_SIGMA = 1.5
_SAMPLE_BATCH_SIZE = 4096
_PAYLOAD_POOL_BYTES = 4 << 20
_MAX_POOL_SIZE = 64
_VALUE_SCALE = 1e-3
_SUFFIX_BYTES = 16


class Payload(NamedTuple):
    parts: tuple[memoryview, memoryview]
    digest: str
    encoding_name: str


def generate_device_indexes(indexes: range, generator: np.random.Generator) -> Iterator[int]:
    """Yield members of `indexes` forever, a few of them far more often than the rest."""
    cumulative = np.cumsum(generator.lognormal(0.0, _ACTIVITY_SIGMA, len(indexes)))
    while True:
        positions = np.searchsorted(
            cumulative, generator.random(_SAMPLE_BATCH_SIZE) * cumulative[-1]
        )
        yield from (indexes[position] for position in positions.tolist())


def choose_encoding_name(check_in: CheckIn, is_compact: bool) -> str:
    """Release 0.1.0 recommends no encoding, and int8 is its most compact one."""
    return (check_in.upload_encoding or "int8") if is_compact else "float32"


def generate_payloads(
    value_count: int, generator: np.random.Generator, encoding_name: str = "float32"
) -> Iterator[Payload]:
    """Yield distinct updates: one of several random prefixes, and new last values.

    The hash state of each prefix is kept, so a digest costs one SHA-256 block.
    """
    schema = ModelSchema((TensorSpec("weights", (value_count,)),))
    encoding = Encoding[encoding_name.upper()]
    pool_size = min(max(2, _PAYLOAD_POOL_BYTES // (4 * value_count)), _MAX_POOL_SIZE)
    values = generator.normal(0.0, _VALUE_SCALE, (pool_size, value_count)).astype("<f4")
    # With another mean, the weights would grow without bound, until float16 is too coarse for them.
    values -= values.mean(axis=0)
    prefixes = [memoryview(encode_vector(schema, row, encoding))[:-_SUFFIX_BYTES] for row in values]
    pool, name = [(prefix, hashlib.sha256(prefix)) for prefix in prefixes], encoding.name.lower()
    while True:
        suffixes = (
            generator.integers(-64, 64, (pool_size, _SUFFIX_BYTES), np.int8)
            if encoding is not Encoding.FLOAT32
            else generator.normal(0.0, _VALUE_SCALE, (pool_size, _SUFFIX_BYTES // 4)).astype("<f4")
        )
        for (prefix, prefix_hash), suffix in zip(pool, map(bytes, suffixes), strict=True):
            payload_hash = prefix_hash.copy()
            payload_hash.update(suffix)
            yield Payload((prefix, memoryview(suffix)), payload_hash.hexdigest(), name)
