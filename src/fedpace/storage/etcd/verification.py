"""Checks one member's copy of the log. A joining member inherits the leader's, damage included."""

import asyncio
import contextlib
from collections.abc import Sequence

import msgspec

from fedpace.errors import UnavailableError
from fedpace.ledger.records import Member
from fedpace.storage.etcd import keyspace
from fedpace.storage.etcd.gateway import (
    CompactedError,
    Gateway,
    NoSpaceError,
    decode_response,
    get_peer_url,
)


class _Hash(msgspec.Struct):
    hash: int
    compact_revision: int = 0


async def verify_records(gateway: Gateway, voter: Member, others: Sequence[Member]) -> None:
    """Raise CorruptionError if the copy of `voter` is incomplete or damaged.

    Comparing etcd's hashes with `others` is fast, but cannot tell which copy is wrong. Unless all
    that answer agree, the records' own checksums decide.
    """
    root = await keyspace.read_local_root(gateway, voter)
    if root is None:
        return
    own_hash, *hashes = await asyncio.gather(
        *(_read_hash(gateway, member, root.head.revision) for member in (voter, *others))
    )
    other_hashes = [other_hash for other_hash in hashes if other_hash is not None]
    if other_hashes and all(other_hash == own_hash for other_hash in other_hashes):
        return
    # Neither a concurrent trim nor etcd 3.4's refusal of all transactions above its quota is
    # evidence of corruption, and neither may keep a member from starting.
    with contextlib.suppress(CompactedError, NoSpaceError):
        version = root.manifest.sequence - root.sequence_offset
        position = await keyspace.find_position(gateway, voter, version, root.head)
        read_count = 1
        while position.version < root.head.version:
            records, position = await keyspace.read_records(
                gateway, voter, position, root.head, read_count
            )
            read_count = keyspace.compute_read_count(records)


async def _read_hash(gateway: Gateway, voter: Member, revision: int) -> _Hash | None:
    """Return the hash of all revisions up to `revision`, which only the peer port serves."""
    url, body = get_peer_url(voter) / "members/hashkv", msgspec.json.encode({"revision": revision})
    try:
        await keyspace.commit_barrier(gateway, voter)  # It may not have applied `revision` yet.
        return decode_response(await gateway.send_request("GET", url, body, 3.0), _Hash)
    except UnavailableError:
        return None
