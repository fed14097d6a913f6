"""The ledger's three etcd keys, and the operations on them at a single member.

The log is the history of `HEAD_KEY`: an append overwrites it, and etcd's `version` of each value
numbers that record. Compaction is therefore trimming, and nothing else may compact this etcd.
Initialization writes version 1, which stands for the first manifest's sequence number. From
format 4 on, the value of `MANIFEST_KEY` also holds the state of the voters.
"""

import asyncio
import contextlib
import itertools
from collections.abc import Sequence
from typing import NamedTuple

from fedpace.errors import CorruptionError, UnavailableError
from fedpace.ledger.records import Member
from fedpace.log.etcd.gateway import (
    CompactedError,
    Gateway,
    Header,
    KeyValue,
    RangeResponse,
    Request,
    ResponseSizeError,
    TransactionResponse,
)
from fedpace.log.etcd.roster import VoterState, join_manifest_data, split_manifest_data
from fedpace.log.ledger_log import Manifest
from fedpace.log.log_encoding import (
    add_checksum,
    decode_manifest,
    encode_manifest,
    verify_checksum,
)

HEAD_KEY = b"fedpace/head"
MANIFEST_KEY = b"fedpace/manifest"
BASE_KEY = b"fedpace/base"

# Deleting an absent key goes through Raft but stores nothing. etcd's own linearizable reads can be
# stale after a process pause before 3.4.42 and 3.5.28.
_BARRIER_KEY = b"fedpace/absent"
BARRIER_REQUEST: Request = {"key": _BARRIER_KEY}
_BARRIER: Request = {"request_delete_range": BARRIER_REQUEST}
# The head and the manifest, without their values. Only a barrier or a write needs a quorum.
_READ_VERSIONS: Request = {
    "request_range": {
        "key": HEAD_KEY,
        "range_end": MANIFEST_KEY + b"\0",
        "keys_only": True,
        "serializable": True,
    }
}
# In the order of the keys.
_READ_ROOT: list[Request] = [
    {"request_range": {"key": BASE_KEY}},
    {"request_range": {"key": HEAD_KEY, "keys_only": True}},
    {"request_range": {"key": MANIFEST_KEY}},
]
# etcd's default limit is 128 operations per transaction, and one reads the versions.
_MAX_READ_COUNT = 127
_TARGET_READ_BYTES = 1 << 20


class Position(NamedTuple):
    """A value of `HEAD_KEY`: its version, and the revision that wrote it."""

    version: int
    revision: int


class LogRoot(NamedTuple):
    head: Position
    # A record's sequence number is its version plus this.
    sequence_offset: int
    manifest: Manifest
    manifest_version: int
    voter_state: VoterState | None = None

    @property
    def trimmed_version(self) -> int:
        return self.manifest.sequence - self.sequence_offset


def get_position(value: KeyValue) -> Position:
    return Position(value.version, value.mod_revision)


def decode_record(value: KeyValue, voter: Member) -> bytes:
    description = f"etcd revision {value.mod_revision} on node={voter.name}"
    # A member that starts from this copy would not count the value as a version of the head.
    if value.key != HEAD_KEY:
        raise CorruptionError(f"{description} has key={value.key!r}, expected {HEAD_KEY!r}")
    return verify_checksum(value.value, description)


async def commit_barrier(gateway: Gateway, voter: Member, absent_key: bytes = _BARRIER_KEY) -> None:
    """Return once `voter` has applied a new Raft entry. Unlike a transaction, it needs no quota."""
    await gateway.call(voter, "kv/deleterange", {"key": absent_key}, RangeResponse)


async def select_committing_voters(gateway: Gateway, voters: Sequence[Member]) -> list[Member]:
    """Return those of `voters` that commit a barrier."""

    async def try_barrier(voter: Member) -> bool:
        with contextlib.suppress(UnavailableError):
            await commit_barrier(gateway, voter)
            return True
        return False

    return list(itertools.compress(voters, await asyncio.gather(*map(try_barrier, voters))))


async def create_root(
    gateway: Gateway, voter: Member, manifest: Manifest, voter_state: VoterState | None = None
) -> None:
    values = {
        HEAD_KEY: b"",
        BASE_KEY: encode_manifest(Manifest(manifest.sequence, b"")),
        MANIFEST_KEY: _encode_manifest_value(manifest, voter_state),
    }
    await _write_values(gateway, voter, values, manifest_version=0)


async def replace_manifest(
    gateway: Gateway, voter: Member, root: LogRoot, manifest: Manifest
) -> bool:
    """Store `manifest` and the root's `voter_state`. False: they changed since `root` was read."""
    values = {MANIFEST_KEY: _encode_manifest_value(manifest, root.voter_state)}
    return await _write_values(gateway, voter, values, manifest_version=root.manifest_version)


async def append_value(gateway: Gateway, voter: Member, record: bytes) -> Position:
    put = {"request_put": {"key": HEAD_KEY, "value": add_checksum(record)}}
    return (await _run_transaction(gateway, voter, [put]))[1]


async def read_head(gateway: Gateway, voter: Member) -> Position:
    return (await _run_transaction(gateway, voter, [], is_barrier=True))[1]


async def read_local_head(gateway: Gateway, voter: Member) -> Position:
    """Return the member's own head, which is committed but possibly stale."""
    return (await _run_transaction(gateway, voter, []))[1]


async def read_root(gateway: Gateway, voter: Member, write: Request = _BARRIER) -> LogRoot | None:
    """Return the current root, or None before initialization.

    `write` is never executed. It makes etcd pass the transaction through Raft.
    """
    request = {"success": _READ_ROOT, "failure": [write]}
    response = await gateway.call(voter, "kv/txn", request, TransactionResponse)
    return _parse_root(gateway, voter, response.header, response.get_values())


async def read_local_root(gateway: Gateway, voter: Member) -> LogRoot | None:
    """Return the member's own, possibly stale root. It works on a learner and above the quota."""
    request = {"key": b"fedpace/", "range_end": b"fedpace0", "serializable": True}
    response = await gateway.call(voter, "kv/range", request, RangeResponse)
    if not response.kvs and response.header.revision > 1:
        raise CorruptionError(f"etcd on node={voter.name} has revisions but no ledger keys")
    return _parse_root(gateway, voter, response.header, response.kvs)


async def read_position(gateway: Gateway, voter: Member, revision: int) -> Position | None:
    """Return the head's position as of `revision` on this member, or None if it has none."""
    request = _create_read(revision) | {"keys_only": True}
    values = (await gateway.call(voter, "kv/range", request, RangeResponse)).kvs
    return get_position(values[0]) if values else None


async def find_position(gateway: Gateway, voter: Member, version: int, later: Position) -> Position:
    """Return the position of `version`, given a `later` one.

    Each revision writes the head or the manifest. So the first estimate is too high by the number
    of manifests since `version`, and no estimate is too low.
    """
    error = CorruptionError(f"etcd on node={voter.name} lacks head version={version}")
    while True:
        revision = later.revision - (later.version - version)
        position = await read_position(gateway, voter, revision)
        if position is not None and position == (version, revision):
            break
        if position is None or not (version, 0) < position < later or position.revision > revision:
            raise error
        later = position
    # No checksum covers a position, and a compaction at a wrong one would delete records.
    with contextlib.suppress(CompactedError):
        previous = await read_position(gateway, voter, revision - 1)
        if (previous.version if previous else 0) != version - 1:
            raise error
    await read_local_root(gateway, voter)  # It verifies the member's numbering.
    return position


async def read_records(
    gateway: Gateway, voter: Member, after: Position, head: Position, revision_count: int
) -> tuple[list[bytes], Position]:
    """Return the records in up to `revision_count` revisions after `after`, and the last position.

    Committed revisions never change, so any member that has them may answer without a quorum.
    """
    records: list[bytes] = []
    revision = after.revision
    while not records:
        if revision >= head.revision:
            raise CorruptionError(f"etcd on node={voter.name} lacks head version={head.version}")
        revisions = range(revision + 1, min(revision + revision_count, head.revision) + 1)
        reads = [{"request_range": _create_read(revision)} for revision in revisions]
        try:
            values, _ = await _run_transaction(gateway, voter, reads)
        except ResponseSizeError:
            if revision_count == 1:
                raise
            revision_count = max(1, revision_count // 4)
            continue
        for revision, value in zip(revisions, values, strict=False):
            if get_position(value) == (after.version + 1, revision):
                records.append(decode_record(value, voter))
                after = get_position(value)
            elif get_position(value) != after:  # A manifest's revision repeats the head.
                raise CorruptionError(
                    f"etcd on node={voter.name} has {get_position(value)} at revision={revision}, "
                    f"after {after}"
                )
        revision = revisions[-1]
    return records, after


def compute_read_count(records: list[bytes], previous_count: int = 0) -> int:
    """Return the `revision_count` for the read that follows the one that returned `records`."""
    mean_bytes = 1 + sum(map(len, records)) // len(records)
    count = max(4 * len(records), previous_count)
    return max(1, min(_MAX_READ_COUNT, count, _TARGET_READ_BYTES // mean_bytes))


async def compact_records(gateway: Gateway, voter: Member, root: LogRoot) -> None:
    """Delete the records that the manifest of `root` covers, on every member."""
    try:
        position = await find_position(gateway, voter, root.trimmed_version, root.head)
        await gateway.call(voter, "kv/compaction", {"revision": position.revision}, RangeResponse)
    except CompactedError:
        return  # This or a newer manifest was compacted already.


def _encode_manifest_value(manifest: Manifest, voter_state: VoterState | None) -> bytes:
    return encode_manifest(manifest._replace(data=join_manifest_data(manifest.data, voter_state)))


def _create_read(revision: int) -> Request:
    return {"key": HEAD_KEY, "revision": revision, "serializable": True}


async def _run_transaction(
    gateway: Gateway, voter: Member, operations: list[Request], *, is_barrier: bool = False
) -> tuple[list[KeyValue], Position]:
    """Return what `operations` found and the head's position, after `_verify_numbering`."""
    request = {"success": [*operations, _READ_VERSIONS]}
    if is_barrier:
        request["failure"] = [_BARRIER]
    response = await gateway.call(voter, "kv/txn", request, TransactionResponse)
    values = response.get_values()
    if not values:
        raise UnavailableError("the ledger is not initialized")
    _verify_numbering(gateway, voter, response.header, values[-2:])
    return values[:-2], get_position(values[-2])


def _verify_numbering(
    gateway: Gateway, voter: Member, header: Header, values: list[KeyValue]
) -> None:
    """Raise CorruptionError unless the versions in `values`, the head and the manifest, add up.

    Revision 2 writes version 1 of both, and each later revision writes one of them. No checksum
    covers a version, and a member that loads a database with a damaged key counts one too few.
    """
    versions = [value.version for value in values]
    revisions = [value.mod_revision for value in values]
    if len(values) != 2 or (
        gateway.verifies_numbering and not sum(versions) == max(revisions) == header.revision
    ):
        raise CorruptionError(
            f"etcd on node={voter.name} has revision={header.revision}, "
            f"but the head and the manifest have versions={versions} and revisions={revisions}"
        )


async def _write_values(
    gateway: Gateway, voter: Member, values: dict[bytes, bytes], *, manifest_version: int
) -> bool:
    """The condition is a version, since `_verify_numbering` covers only the last revision."""
    request = {
        "compare": [{"key": MANIFEST_KEY, "target": "VERSION", "version": manifest_version}],
        "success": [{"request_put": {"key": key, "value": data}} for key, data in values.items()],
    }
    return (await gateway.call(voter, "kv/txn", request, TransactionResponse)).succeeded


def _parse_root(
    gateway: Gateway, voter: Member, header: Header, values: list[KeyValue]
) -> LogRoot | None:
    if not values:
        return None
    if len(values) != len(_READ_ROOT):
        raise CorruptionError(f"etcd on node={voter.name} has {len(values)} of 3 ledger keys")
    base, head, manifest = values
    _verify_numbering(gateway, voter, header, [head, manifest])
    sequence, stored_data = decode_manifest(manifest.value)
    data, voter_state = split_manifest_data(stored_data)
    return LogRoot(
        get_position(head),
        decode_manifest(base.value).sequence - 1,
        Manifest(sequence, data),
        manifest.version,
        voter_state,
    )
