"""Derives from the WAL, which has checksums, the versions that the database must have.

A running member regularly commits two entries that store nothing: a marker, which reads the
versions, and an anchor, which names the marker and what it read. From the last such marker on,
every write is in the WAL. A member uses only its own, so that another's damage cannot discredit it,
unless it holds an unchecked snapshot.
"""

import secrets
import struct
from collections.abc import Iterable
from typing import Any, NamedTuple

from fedpace.ledger.records import Member
from fedpace.log.etcd import keyspace
from fedpace.log.etcd.gateway import Gateway
from fedpace.log.etcd.protobuf import decode_fields
from fedpace.log.etcd.raft_log import MEMBERSHIP_ENTRY, Entry, LogTail

_MARKER_PREFIX = b"fedpace/absent/"
_VERSIONS = struct.Struct(">QQ")

# Field numbers in etcd's `raft_internal.proto` and `rpc.proto`.
_REQUEST_DELETE, _REQUEST_TRANSACTION, _REQUEST_ALARM, _REQUEST_HEADER = 5, 6, 10, 100
_TRANSACTION_COMPARE, _TRANSACTION_SUCCESS, _TRANSACTION_FAILURE = 1, 2, 3
_OPERATION_PUT = 2
_COMPARE_VERSION = 4
_KEY = _ALARM_ACTION = 1


class Versions(NamedTuple):
    """Of the two keys that change. The defaults are those before initialization."""

    head: int = 0
    manifest: int = 0


def get_versions(root: keyspace.LogRoot | None) -> Versions:
    return Versions() if root is None else Versions(root.head.version, root.manifest_version)


async def commit_anchor(gateway: Gateway, voter: Member) -> None:
    """Raise NoSpaceError during a quota alarm, so that no marker lies inside of one."""
    marker = _get_marker_prefix(voter) + secrets.token_bytes(16)
    root = await keyspace.read_root(gateway, voter, {"request_put": {"key": marker}})
    await keyspace.commit_barrier(gateway, voter, marker + _VERSIONS.pack(*get_versions(root)))


def compute_versions(tail: LogTail, voter: Member | None) -> Versions | None:
    """Return the versions after `tail`, or None if it has no anchor since the last alarm.

    Only anchors of `voter` count, unless that is None.
    """
    prefix = _get_marker_prefix(voter) if voter else _MARKER_PREFIX
    anchors: dict[bytes, bytes] = {}
    # The writes after the current entry, last first: the manifest version that each requires.
    conditions: list[int | None] = []
    for entry in reversed(tail.entries):
        request = _decode_request(entry)
        if _get_field(request, _REQUEST_ALARM, _ALARM_ACTION):
            return None  # etcd refuses writes during an alarm, although they are in its log.
        key = _get_field(request, _REQUEST_DELETE, _KEY)
        if key and key.startswith(prefix):
            anchors[key[: -_VERSIONS.size]] = key[-_VERSIONS.size :]
        transaction = decode_fields(request.get(_REQUEST_TRANSACTION, b""))
        marker = _get_field(transaction, _TRANSACTION_FAILURE, _OPERATION_PUT, _KEY)
        if marker in anchors:
            return _apply_writes(Versions(*_VERSIONS.unpack(anchors[marker])), conditions[::-1])
        if _get_field(transaction, _TRANSACTION_SUCCESS, _OPERATION_PUT):
            condition = _get_field(transaction, _TRANSACTION_COMPARE, _COMPARE_VERSION)
            if condition is None and _TRANSACTION_COMPARE in transaction:
                return None  # The outcome of any other condition is unknown.
            conditions.append(condition)
    return _apply_writes(Versions(), conditions[::-1]) if tail.base == (0, 0) else None


def _get_marker_prefix(voter: Member) -> bytes:
    return _MARKER_PREFIX + f"{voter.name}/".encode()


def _apply_writes(versions: Versions, conditions: Iterable[int | None]) -> Versions:
    """An append has no condition. The first manifest is written together with an empty head."""
    head, manifest = versions
    for condition in conditions:
        if condition is None:
            head += 1
        elif condition == manifest:
            head, manifest = max(head, 1), manifest + 1
    return Versions(head, manifest)


def _decode_request(entry: Entry) -> dict[int, Any]:
    """Return no fields for a request of etcd's v2 API, which has no header and other numbers."""
    fields = {} if entry.entry_type == MEMBERSHIP_ENTRY else decode_fields(entry.data)
    return fields if _REQUEST_HEADER in fields else {}


def _get_field(fields: dict[int, Any], *numbers: int) -> Any:
    """Return the value at a path through nested messages, or None."""
    for number in numbers[:-1]:
        fields = decode_fields(fields.get(number, b""))
    return fields.get(numbers[-1])
