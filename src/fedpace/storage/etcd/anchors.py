"""Derives from the WAL, which has checksums, the revisions that the database must have.

A running member regularly commits two entries that store nothing: a marker, which reads the
revisions, and an anchor, which names the marker and what it read. From the last such marker on,
every write is in the WAL.
"""

import secrets
import struct
from collections.abc import Iterable
from typing import Any, NamedTuple

from fedpace.ledger.records import Member
from fedpace.storage.etcd import keyspace
from fedpace.storage.etcd.gateway import Gateway
from fedpace.storage.etcd.protobuf import decode_fields
from fedpace.storage.etcd.raft_log import MEMBERSHIP_ENTRY, Entry, LogTail

_MARKER_PREFIX = b"fedpace/absent/"
_REVISIONS = struct.Struct(">QQ")

# Field numbers in etcd's `raft_internal.proto` and `rpc.proto`.
_REQUEST_DELETE, _REQUEST_TRANSACTION, _REQUEST_ALARM, _REQUEST_HEADER = 5, 6, 10, 100
_TRANSACTION_COMPARE, _TRANSACTION_SUCCESS, _TRANSACTION_FAILURE = 1, 2, 3
_OPERATION_PUT = 2
_COMPARE_MOD_REVISION = 6
_KEY = _ALARM_ACTION = 1


class Revisions(NamedTuple):
    """etcd's revision and the manifest's. The defaults are those before initialization."""

    store: int = 1
    manifest: int = 0


def get_revisions(root: keyspace.Root | None) -> Revisions:
    if root is None:
        return Revisions()
    return Revisions(max(root.head.revision, root.manifest_revision), root.manifest_revision)


async def commit_anchor(gateway: Gateway, voter: Member) -> None:
    """Raise NoSpaceError during a quota alarm, so that no marker lies inside of one."""
    marker = _MARKER_PREFIX + secrets.token_bytes(16)
    root = await keyspace.read_root(gateway, voter, {"request_put": {"key": marker}})
    await keyspace.commit_barrier(gateway, voter, marker + _REVISIONS.pack(*get_revisions(root)))


def compute_revisions(tail: LogTail) -> Revisions | None:
    """Return the revisions after `tail`, or None if it has no anchor since the last alarm."""
    anchors: dict[bytes, bytes] = {}
    # The writes after the current entry, last first: the manifest revision that each requires.
    conditions: list[int | None] = []
    for entry in reversed(tail.entries):
        request = _decode_request(entry)
        if _get_field(request, _REQUEST_ALARM, _ALARM_ACTION):
            return None  # etcd refuses writes during an alarm, although they are in its log.
        if key := _get_field(request, _REQUEST_DELETE, _KEY):
            anchors[key[: -_REVISIONS.size]] = key[-_REVISIONS.size :]
        transaction = decode_fields(request.get(_REQUEST_TRANSACTION, b""))
        marker = _get_field(transaction, _TRANSACTION_FAILURE, _OPERATION_PUT, _KEY)
        if marker in anchors:
            return _apply_writes(Revisions(*_REVISIONS.unpack(anchors[marker])), conditions[::-1])
        if _get_field(transaction, _TRANSACTION_SUCCESS, _OPERATION_PUT):
            conditions.append(_get_field(transaction, _TRANSACTION_COMPARE, _COMPARE_MOD_REVISION))
    return _apply_writes(Revisions(), conditions[::-1]) if tail.base == (0, 0) else None


def _apply_writes(revisions: Revisions, conditions: Iterable[int | None]) -> Revisions:
    """An append has no condition. A manifest is written if no other has preceded it."""
    store, manifest = revisions
    for condition in conditions:
        if condition is None:
            store += 1
        elif condition == manifest:
            store = manifest = store + 1
    return Revisions(store, manifest)


def _decode_request(entry: Entry) -> dict[int, Any]:
    """Return no fields for a request of etcd's v2 API, which has no header and other numbers."""
    fields = {} if entry.entry_type == MEMBERSHIP_ENTRY else decode_fields(entry.data)
    return fields if _REQUEST_HEADER in fields else {}


def _get_field(fields: dict[int, Any], *numbers: int) -> Any:
    """Return the value at a path through nested messages, or None."""
    for number in numbers[:-1]:
        fields = decode_fields(fields.get(number, b""))
    return fields.get(numbers[-1])
