"""The roster, which names the voters, and its two stored forms. See journal/voter-membership.md.

etcd holds the authoritative `VoterState` beside the ledger's manifest, because every revision must
write the head or the manifest (`keyspace.py`). Each node keeps a copy of the roster in a file, from
which a cold start learns which nodes it needs. The roster always includes etcd's voters: it grows
before a promotion, and shrinks after a removal.
"""

import contextlib
import os
import secrets
import time
from collections.abc import Collection, Iterable
from pathlib import Path
from typing import Literal, Self

import msgspec

from fedpace.errors import CorruptionError
from fedpace.ledger.records import Member
from fedpace.log.log_encoding import add_checksum, verify_checksum
from fedpace.runtime.durability import create_directory, sync_path

# The epoch of the three fixed voters of format 3, which has no VoterState and no roster files.
FIXED_EPOCH = 0
# etcd's rosters are this far apart, so that a provisional one can rank between two of them.
_EPOCH_STEP = 2
# A roster can grow by about 150 nodes before it exceeds the reserve that its predecessor left.
_RESERVE_MARGIN_BYTES = 16 << 10
# Format 4, and then a byte that MessagePack never uses. No manifest's own data starts with both.
_STATE_PREFIX = b"\x04\xc1"


class Roster(msgspec.Struct, frozen=True):
    """`voters` are the two or three nodes that a cold start needs. Any change raises `epoch`."""

    voters: tuple[Member, ...]
    spares: tuple[Member, ...] = ()
    epoch: int = FIXED_EPOCH
    cluster_token: str = ""  # Equal in all rosters of one etcd cluster.
    # A cold start has derived it from etcd's last roster. It exists only in files.
    is_provisional: bool = False

    @property
    def voter_names(self) -> list[str]:
        return sorted(voter.name for voter in self.voters)

    @property
    def nodes(self) -> dict[str, Member]:
        return {node.name: node for node in (*self.spares, *self.voters)}

    def replace_nodes(self, nodes: Iterable[Member], voter_names: Collection[str]) -> Self:
        """Return the roster of `nodes`, with the next epoch unless it equals this one."""
        ordered = sorted(nodes, key=lambda node: node.name)
        voters = tuple(node.add_etcd_ports() for node in ordered if node.name in voter_names)
        spares = tuple(node.remove_etcd_ports() for node in ordered if node.name not in voter_names)
        if (voters, spares) == (self.voters, self.spares):
            return self
        return msgspec.structs.replace(self.raise_epoch(), voters=voters, spares=spares)

    def overrides(self, other: "Roster") -> bool:
        """Return whether this is a provisional roster that etcd's `other` does not succeed."""
        is_same_cluster = self.cluster_token == other.cluster_token
        return self.is_provisional and is_same_cluster and self.epoch > other.epoch

    def raise_epoch(self) -> Self:
        return msgspec.structs.replace(self, epoch=self.epoch + _EPOCH_STEP)


class Change(msgspec.Struct, frozen=True):
    """A call to etcd's membership API that any node may make, and that may be in flight."""

    kind: Literal["removal", "promotion"]
    member_id: int


class VoterState(msgspec.Struct, frozen=True):
    roster: Roster
    revision: int = 0  # Each write raises it, and requires the value that the writer has read.
    change: Change | None = None
    # All three voters have stored a roster, so none still rejoins without a recorded change.
    is_confirmed: bool = True
    # A promotion has ended since the roster last grew, so a rejoin need not have it stored again.
    is_roster_stored: bool = True
    former_voter: Member | None = None  # The last one that left the roster.
    # By node, the ledger times of its recent removals, which delay its next promotion.
    removal_times: dict[str, list[float]] = {}

    def restore_former_voter(self, pair_names: Collection[str]) -> Roster:
        """Return the next roster, in which `former_voter` votes with the nodes `pair_names`."""
        added = {self.former_voter.name: self.former_voter} if self.former_voter else {}
        return self.roster.replace_nodes(
            (self.roster.nodes | added).values(), [*pair_names, *added]
        )

    def build_cold_start_roster(self, pair_names: Collection[str], name: str) -> Roster | None:
        """Return the roster under which a cold start may make `name` the third voter, if any.

        Only `former_voter` is added, so that no two provisional rosters have the same epoch.
        """
        if name in self.roster.voter_names:
            return self.roster
        if self.former_voter is None or self.former_voter.name != name:
            return None
        roster = self.restore_former_voter(pair_names)
        return msgspec.structs.replace(roster, epoch=self.roster.epoch + 1, is_provisional=True)


def create_roster(members: Iterable[Member]) -> Roster:
    """Return the first roster of an etcd cluster.

    Its epoch follows the time, so that it is newer than the rosters on the disks of an installation
    that this one has replaced in a recovery.
    """
    nodes = list(members)
    roster = Roster((), (), _EPOCH_STEP * int(time.time()), secrets.token_hex(16))
    return roster.replace_nodes(nodes, [node.name for node in nodes if node.is_voter])


def join_manifest_data(data: bytes, state: VoterState | None) -> bytes:
    return data if state is None else _STATE_PREFIX + msgspec.msgpack.encode((data, state))


def split_manifest_data(data: bytes) -> tuple[bytes, VoterState | None]:
    if not data.startswith(_STATE_PREFIX):
        return data, None
    return msgspec.msgpack.decode(data[len(_STATE_PREFIX) :], type=tuple[bytes, VoterState])


def read_roster_file(path: Path) -> Roster | None:
    """Return None if the file is missing or damaged. A cold start then needs every node."""
    try:
        return msgspec.msgpack.decode(verify_checksum(path.read_bytes(), str(path)), type=Roster)
    except (OSError, CorruptionError):
        return None


def write_roster_file(path: Path, roster: Roster) -> None:
    """Replace the file durably, also on a full disk: each call allocates the next call's file."""
    create_directory(path.parent)
    path.parent.chmod(0o700)
    data, reserve_path = add_checksum(msgspec.msgpack.encode(roster)), path.with_suffix(".next")
    _overwrite_file(reserve_path, data)
    reserve_path.replace(path)
    sync_path(path.parent)
    with contextlib.suppress(OSError):
        _overwrite_file(reserve_path, bytes(len(data) + _RESERVE_MARGIN_BYTES))


def _overwrite_file(path: Path, data: bytes) -> None:
    """Write into the blocks that the file already has."""
    path.touch()
    with path.open("r+b") as file:
        file.write(data)
        file.truncate()
        os.fsync(file.fileno())
