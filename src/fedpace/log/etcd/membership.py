"""Reads and changes etcd's own list of members."""

import re
import secrets
from collections.abc import Sequence

import msgspec
from yarl import URL

from fedpace.errors import UnavailableError
from fedpace.ledger.records import Member
from fedpace.log.etcd.gateway import Gateway, Header, decode_response, get_peer_url
from fedpace.log.etcd.protobuf import encode_fields

# The types of a Raft `ConfChange`.
_ADD_NODE, _REMOVE_NODE = 0, 1


class EtcdMember(msgspec.Struct, frozen=True, rename={"peer_urls": "peerURLs"}):
    id: int
    peer_urls: tuple[str, ...]
    # Empty until the member has started.
    name: str = ""
    is_learner: bool = msgspec.field(default=False, name="isLearner")

    def belongs_to(self, voter: Member) -> bool:
        return self.name == voter.name or str(get_peer_url(voter)) in self.peer_urls


class Alarm(msgspec.Struct):
    member_id: int = msgspec.field(name="memberID")
    alarm: str


class MemberStatus(msgspec.Struct, rename="camel"):
    header: Header
    leader: int = 0
    db_size: int = 0
    raft_term: int = 0
    raft_index: int = 0
    raft_applied_index: int = 0


class _EmptyResponse(msgspec.Struct):
    pass


class _AddedMember(msgspec.Struct):
    id: int = msgspec.field(name="ID")


class _AddResponse(msgspec.Struct):
    member: _AddedMember


class _VersionResponse(msgspec.Struct):
    etcdserver: str


class _AlarmResponse(msgspec.Struct):
    alarms: list[Alarm] = []


async def list_members(gateway: Gateway, voter: Member) -> list[EtcdMember]:
    """Return the list as `voter` has applied it. Unlike the client port, this needs no quorum."""
    data = await gateway.send_request("GET", get_peer_url(voter) / "members")
    return decode_response(data, list[EtcdMember])


async def read_applied_index(gateway: Gateway, metrics_url: URL) -> int:
    """Return the last applied Raft index. Without a quorum, only the metrics tell it."""
    return await _read_metric(gateway, metrics_url, b"etcd_server_proposals_applied_total")


async def read_received_snapshot_count(gateway: Gateway, metrics_url: URL) -> int:
    """Return how many databases the process has received. Each counts before it is installed."""
    name = b"etcd_snap_db_save_total_duration_seconds_count"
    return await _read_metric(gateway, metrics_url, name)


async def _read_metric(gateway: Gateway, metrics_url: URL, name: bytes) -> int:
    data = await gateway.send_request("GET", metrics_url)
    match = re.search(rb"^%b (\S+)" % name, data, re.MULTILINE)
    return int(float(match[1])) if match else 0


async def is_peer_url_responsive(gateway: Gateway, peer_url: str) -> bool:
    try:
        await gateway.send_request("GET", URL(peer_url) / "version", timeout_seconds=1.0)
    except UnavailableError:
        return False
    return True


async def read_server_release(gateway: Gateway, voter: Member) -> str:
    """Return the release of the etcd program that `voter` runs, such as "3.5"."""
    data = await gateway.send_request("GET", get_peer_url(voter) / "version")
    return ".".join(decode_response(data, _VersionResponse).etcdserver.split(".")[:2])


async def add_learner(gateway: Gateway, voter: Member, new_voter: Member) -> int:
    """Return the learner's member ID."""
    request = {"peerURLs": [str(get_peer_url(new_voter))], "isLearner": True}
    return (await gateway.call(voter, "cluster/member/add", request, _AddResponse)).member.id


async def remove_member(gateway: Gateway, voter: Member, member_id: int) -> None:
    await gateway.call(voter, "cluster/member/remove", {"ID": str(member_id)}, _EmptyResponse)


async def promote_member(gateway: Gateway, voter: Member, member_id: int) -> None:
    await gateway.call(voter, "cluster/member/promote", {"ID": str(member_id)}, _EmptyResponse)


async def read_member_status(gateway: Gateway, voter: Member) -> MemberStatus:
    return await gateway.call(voter, "maintenance/status", {}, MemberStatus, timeout_seconds=1.0)


async def transfer_leadership(gateway: Gateway, voter: Member, target_id: int) -> None:
    request = {"targetID": str(target_id)}
    await gateway.call(voter, "maintenance/transfer-leadership", request, _EmptyResponse)


async def find_leader(gateway: Gateway, pair: Sequence[Member]) -> Member:
    status = await read_member_status(gateway, pair[0])
    return pair[0] if status.leader == status.header.member_id else pair[1]


async def swap_leader(gateway: Gateway, pair: Sequence[Member]) -> None:
    """Make the follower of `pair` the leader."""
    leader = await find_leader(gateway, pair)
    follower = next(other for other in pair if other != leader)
    status = await read_member_status(gateway, follower)
    await transfer_leadership(gateway, leader, status.header.member_id)


async def list_alarms(gateway: Gateway, voter: Member) -> list[Alarm]:
    response = await gateway.call(voter, "maintenance/alarm", {"action": "GET"}, _AlarmResponse)
    return response.alarms


async def disarm_alarm(gateway: Gateway, voter: Member, alarm: Alarm) -> None:
    request = {"action": "DEACTIVATE", "memberID": str(alarm.member_id), "alarm": alarm.alarm}
    await gateway.call(voter, "maintenance/alarm", request, _EmptyResponse)


async def defragment_member(gateway: Gateway, voter: Member) -> None:
    await gateway.call(voter, "maintenance/defragment", {}, _EmptyResponse, timeout_seconds=300.0)


def encode_voter_addition(members: Sequence[EtcdMember], new_voter: Member) -> list[bytes]:
    """Return the data of the Raft entries that remove all learners and add `new_voter`."""
    member_id = secrets.randbits(62) + 1
    context = msgspec.json.encode({"id": member_id, "peerURLs": [str(get_peer_url(new_voter))]})
    removals = [encode_fields({2: _REMOVE_NODE, 3: item.id}) for item in members if item.is_learner]
    return [*removals, encode_fields({2: _ADD_NODE, 3: member_id, 4: context})]


def map_peer_urls(members: Sequence[EtcdMember], voters: Sequence[Member]) -> dict[str, str]:
    """Return the `--initial-cluster` with which an empty member can join `members`."""
    return {
        next((voter.name for voter in voters if member.belongs_to(voter)), f"{member.id:x}"): url
        for member in members
        for url in member.peer_urls
    }
