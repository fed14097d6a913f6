"""Checks one member's copy of the log. A joining member inherits the leader's, damage included.

A checksum covers a record, but not its number. A starting member derives the next number from the
keys in its database, and replays the WAL from an index that is stored there. Damage to either
renumbers the log on that member, which a comparison of fingerprints or an anchor reveals.
"""

import asyncio
import contextlib
from collections.abc import Sequence

import msgspec
from yarl import URL

from fedpace.errors import CorruptionError, FedpaceError, UnavailableError
from fedpace.ledger.records import Member
from fedpace.log.etcd import keyspace, membership
from fedpace.log.etcd.gateway import (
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


class MinorityError(FedpaceError):
    """The member's records are intact, but its database differs from two that agree."""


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


async def verify_received_data(
    gateway: Gateway, receiver: Member, peer_url: URL, others: Sequence[Member]
) -> None:
    """Raise CorruptionError unless `receiver` has the same data as an intact one of `others`.

    It must have installed its snapshot. It may be a learner, which refuses the transactions of
    `verify_records`. UnavailableError means that it lags, or that a trim interfered.
    """
    voters = await keyspace.select_committing_voters(gateway, others)
    if not voters:
        raise UnavailableError("no other member has a quorum")
    # Unless the comparison covers the whole snapshot, it misses a last record that was dropped.
    statuses = await asyncio.gather(
        *(membership.read_member_status(gateway, item) for item in voters)
    )
    minimum_revision = max(status.header.revision for status in statuses)
    minimum_index = max(status.raft_index for status in statuses)
    while (
        await membership.read_member_status(gateway, receiver)
    ).raft_applied_index < minimum_index:
        await asyncio.sleep(_POLL_SECONDS)
    await keyspace.read_local_root(gateway, receiver)
    own = await _read_local_fingerprint(gateway, receiver, peer_url, _CURRENT_REVISION)
    if own.revision < minimum_revision:
        raise CorruptionError(f"the received data has {own}, expected revision={minimum_revision}")

    async def read_voter_fingerprint(voter: Member) -> Fingerprint:
        await keyspace.commit_barrier(gateway, voter)
        return await _read_local_fingerprint(gateway, voter, get_peer_url(voter), own.revision)

    found = await asyncio.gather(*map(read_voter_fingerprint, voters))
    own_fingerprints = [own]
    if any(item.compact_revision != own.compact_revision for item in found):
        # Between distant sites, a new attempt would often meet the next trim.
        own_fingerprints.append(
            await _read_local_fingerprint(gateway, receiver, peer_url, own.revision)
        )
    if {item.compact_revision for item in found} - {
        item.compact_revision for item in own_fingerprints
    }:
        raise UnavailableError(f"etcd was compacted after compact_revision={own.compact_revision}")
    equal_voters = [
        voter for voter, item in zip(voters, found, strict=True) if item in own_fingerprints
    ]
    if not equal_voters:
        raise CorruptionError(f"the received data has {own}, but the other members' has {found}")
    if len(equal_voters) < len(others):
        # The equal one may have sent the snapshot, and be damaged.
        await verify_records(gateway, equal_voters[0])
        if await read_voter_fingerprint(equal_voters[0]) not in own_fingerprints:
            raise UnavailableError(f"the data of node={equal_voters[0].name} changed in its check")


async def verify_running_member(gateway: Gateway, voter: Member, others: Sequence[Member]) -> None:
    """Raise CorruptionError if the copy of `voter` is damaged, or MinorityError.

    Comparing etcd's hashes with `others` is fast, but cannot tell which copy is wrong, and misses
    damage that one inherited from the other. Unless all that answer agree, the checksums decide.
    """
    revision = (await membership.read_member_status(gateway, voter)).header.revision

    async def read_optional_hash(member: Member) -> tuple[int, int] | None:
        try:
            await keyspace.commit_barrier(gateway, member)  # It may not have applied `revision`.
            result = await _read_hash(gateway, get_peer_url(member), revision, 3.0)
        except UnavailableError:
            return None
        return result.compact_revision, result.hash

    own, *hashes = await asyncio.gather(*map(read_optional_hash, (voter, *others)))
    if set(filter(None, hashes)) == {own}:
        return
    await verify_records(gateway, voter)
    if len(hashes) < 2:  # One other member is no majority.
        return
    first, second = hashes
    if own and first and first == second and first[0] == own[0]:
        raise MinorityError(
            f"etcd on node={voter.name} has hash={own[1]} at revision={revision}, "
            f"but both other members have hash={first[1]}"
        )


async def verify_records(gateway: Gateway, voter: Member) -> None:
    """Raise CorruptionError unless every record after the manifest passes its checks."""
    root = await keyspace.read_local_root(gateway, voter)
    if root is None:
        return
    head = root.head
    # etcd 3.4's refusal of all transactions above its quota is no evidence of corruption, and must
    # not keep a member from starting.
    with contextlib.suppress(NoSpaceError):
        while root is not None and root.trimmed_version <= head.version:
            try:
                await _verify_range(gateway, voter, root.trimmed_version, head)
                return
            except CompactedError as error:
                manifest_version = root.manifest_version
                root = await keyspace.read_local_root(gateway, voter)
                if root is None or root.manifest_version == manifest_version:
                    raise CorruptionError(
                        f"etcd on node={voter.name} was compacted beyond its manifest"
                    ) from error


async def _verify_range(
    gateway: Gateway, voter: Member, after_version: int, head: keyspace.Position
) -> None:
    position = await keyspace.find_position(gateway, voter, after_version, head)
    read_count = 1
    while position.version < head.version:
        records, position = await keyspace.read_records(gateway, voter, position, head, read_count)
        read_count = keyspace.compute_read_count(records)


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
