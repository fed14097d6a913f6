"""Checksums for the values of a ledger log. Neither SQLite nor etcd checksums its pages."""

import struct

import xxhash

from fedpace.errors import CorruptionError, InputError
from fedpace.log.ledger_log import MAX_RECORD_BYTES, Manifest

_CHECKSUM_BYTES = 8
_SEQUENCE = struct.Struct("<Q")


def add_checksum(data: bytes, *, seed: int = 0) -> bytes:
    """Return `data` behind its checksum. A `seed` binds the value to its sequence number."""
    return xxhash.xxh3_64_digest(data, seed) + data


def verify_checksum(value: object, description: str, *, seed: int = 0) -> bytes:
    """Return the data behind the checksum. A corrupt SQLite row can hold a value of any type."""
    if isinstance(value, bytes):
        data = value[_CHECKSUM_BYTES:]
        if xxhash.xxh3_64_digest(data, seed) == value[:_CHECKSUM_BYTES]:
            return data
    raise CorruptionError(f"{description} fails its checksum")


def encode_manifest(manifest: Manifest) -> bytes:
    return add_checksum(_SEQUENCE.pack(manifest.sequence) + manifest.data)


def decode_manifest(value: object) -> Manifest:
    data = verify_checksum(value, "the ledger's manifest")
    return Manifest(_SEQUENCE.unpack_from(data)[0], data[_SEQUENCE.size :])


def validate_record_size(record: bytes) -> None:
    if len(record) > MAX_RECORD_BYTES:
        raise InputError(
            f"a ledger record must have at most {MAX_RECORD_BYTES} bytes, got {len(record)}"
        )
