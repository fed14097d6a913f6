"""The checksum of an extent: XXH3-64."""

import xxhash

from fedpace.model.encoding import ByteBuffer


def compute_checksum(data: ByteBuffer) -> int:
    return xxhash.xxh3_64_intdigest(data)


def create_hasher() -> xxhash.xxh3_64:
    """Return an incremental form of `compute_checksum`; `intdigest()` gives the result."""
    return xxhash.xxh3_64()
