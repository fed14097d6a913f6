"""Checks one member's copy of the log. A joining member inherits the leader's, damage included.

A checksum covers a record, but not its number. A starting member derives the next number from the
keys in its database, and replays the WAL from an index that is stored there. Damage to either
renumbers the log on that member, which only a comparison of fingerprints reveals.
"""

import asyncio
import contextlib
from collections.abc import Sequence

import msgspec
from yarl import URL

from fedpace.errors import CorruptionError, UnavailableError
from fedpace.ledger.records import Member
from fedpace.storage.etcd import keyspace, membership
from fedpace.storage.etcd.gateway import (
    CompactedError,
    Gateway,
    Header,
    NoSpaceError,
    decode_response,
    get_peer_url,
)

_CURRENT_REVISION = 0
# A cold start needs the hash, also of a database that has reached its quota.
_HASH_TIMEOUT_SECONDS = 300.0
_POLL_SECONDS = 0.02


class _Hash(msgspec.Struct):
    hash: int
    compact_revision: int = 0
    header: Header = msgspec.field(default_factory=Header)


class Fingerprint(msgspec.Struct, frozen=True):
    """Equal on all intact members that have applied the same Raft entries."""

    revision: int
    compact_revision: int
    hash: int
    # The oldest retained value. etcd numbers all later ones from it, but omits it from the hash.
    first_position: keyspace.Position | None


async def read_fingerprint(gateway: Gateway, voter: Member, peer_url: URL) -> Fingerprint:
    """Return the fingerprint after every committed entry. No client may write meanwhile."""
    await keyspace.commit_barrier(gateway, voter)
    return await _read_local_fingerprint(gateway, voter, peer_url, _CURRENT_REVISION)


async def verify_learner(gateway: Gateway, learner: Member, voters: Sequence[Member]) -> None:
    """Raise CorruptionError unless `learner` has the same data as an intact one of two `voters`.

    A learner refuses the transactions of `verify_records`, and so those of clients too. It must
    have installed its snapshot. UnavailableError means that it lags, or that a trim interfered.
    """
    await keyspace.commit_barrier(gateway, voters[0])
    # Unless the comparison covers the whole snapshot, it misses a last record that was dropped.
    minimum_revision = (await membership.read_member_status(gateway, voters[0])).header.revision

    async def read_member_fingerprint(member: Member, revision: int) -> Fingerprint:
        return await _read_local_fingerprint(gateway, member, get_peer_url(member), revision)

    while True:
        own = await read_member_fingerprint(learner, _CURRENT_REVISION)
        if own.revision >= minimum_revision:
            break
        await asyncio.sleep(_POLL_SECONDS)
    await asyncio.gather(*(keyspace.commit_barrier(gateway, voter) for voter in voters))
    found = await asyncio.gather(*(read_member_fingerprint(item, own.revision) for item in voters))
    if any(item.compact_revision != own.compact_revision for item in found):
        raise UnavailableError(f"etcd was compacted after compact_revision={own.compact_revision}")
    equal_voters = [voter for voter, item in zip(voters, found, strict=True) if item == own]
    if not equal_voters:
        raise CorruptionError(f"the learner's data has {own}, but the voters' has {found}")
    if len(equal_voters) < len(voters):
        # One voter is damaged, and it may be the one that sent the snapshot.
        await verify_records(gateway, equal_voters[0], [])
        if await read_member_fingerprint(equal_voters[0], own.revision) != own:
            raise UnavailableError(f"the data of node={equal_voters[0].name} changed in its check")


async def verify_records(gateway: Gateway, voter: Member, others: Sequence[Member]) -> None:
    """Raise CorruptionError if the copy of `voter` is incomplete or damaged.

    Comparing etcd's hashes with `others` is fast, but cannot tell which copy is wrong, and misses
    damage that one inherited from the other. Unless all that answer agree, the checksums decide.
    """
    root = await keyspace.read_local_root(gateway, voter)
    if root is None:
        return
    head = root.head
    # etcd 3.4's refusal of all transactions above its quota is no evidence of corruption, and must
    # not keep a member from starting.
    with contextlib.suppress(NoSpaceError):
        while root is not None and root.trimmed_version <= head.version:
            try:
                await _verify_range(gateway, voter, others, root.trimmed_version, head)
                return
            except CompactedError as error:
                manifest_version = root.manifest_version
                root = await keyspace.read_local_root(gateway, voter)
                if root is None or root.manifest_version == manifest_version:
                    raise CorruptionError(
                        f"etcd on node={voter.name} was compacted beyond its manifest"
                    ) from error


async def _verify_range(
    gateway: Gateway,
    voter: Member,
    others: Sequence[Member],
    after_version: int,
    head: keyspace.Position,
) -> None:
    position = await keyspace.find_position(gateway, voter, after_version, head)
    if others and await _compare_hashes(gateway, voter, others, head.revision):
        return
    read_count = 1
    while position.version < head.version:
        records, position = await keyspace.read_records(gateway, voter, position, head, read_count)
        read_count = keyspace.compute_read_count(records)


async def _compare_hashes(
    gateway: Gateway, voter: Member, others: Sequence[Member], revision: int
) -> bool:
    """Return whether at least one of `others` answers, and all that do agree with `voter`."""

    async def read_optional_hash(member: Member) -> tuple[int, int] | None:
        try:
            await keyspace.commit_barrier(gateway, member)  # It may not have applied `revision`.
            result = await _read_hash(gateway, get_peer_url(member), revision, 3.0)
        except UnavailableError:
            return None
        return result.hash, result.compact_revision

    own_hash, *hashes = await asyncio.gather(*map(read_optional_hash, (voter, *others)))
    return {other_hash for other_hash in hashes if other_hash is not None} == {own_hash}


async def _read_local_fingerprint(
    gateway: Gateway, voter: Member, peer_url: URL, revision: int
) -> Fingerprint:
    """Return the fingerprint as of `revision`, which the member must have applied."""
    result = await _read_hash(gateway, peer_url, revision, _HASH_TIMEOUT_SECONDS)
    first_position = None
    if result.compact_revision > 0:
        first_position = await keyspace.read_position(gateway, voter, result.compact_revision)
    revision = result.header.revision if revision == _CURRENT_REVISION else revision
    return Fingerprint(revision, result.compact_revision, result.hash, first_position)


async def _read_hash(
    gateway: Gateway, peer_url: URL, revision: int, timeout_seconds: float
) -> _Hash:
    """Return the hash of all revisions up to `revision`, which only the peer port serves."""
    url, body = peer_url / "members/hashkv", msgspec.json.encode({"revision": revision})
    return decode_response(await gateway.send_request("GET", url, body, timeout_seconds), _Hash)
