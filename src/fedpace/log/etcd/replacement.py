"""Replaces a stopped voter's etcd member by a learner, through the two members that run."""

import asyncio

from fedpace.errors import UnavailableError
from fedpace.ledger.records import Member
from fedpace.log.etcd import keyspace, membership
from fedpace.log.etcd.gateway import Gateway, get_peer_url
from fedpace.log.etcd.process import InitialCluster
from fedpace.runtime.failpoints import reach_failpoint


async def find_leader(gateway: Gateway, others: list[Member]) -> Member:
    status = await membership.read_member_status(gateway, others[0])
    return others[0] if status.leader == status.header.member_id else others[1]


async def swap_leader(gateway: Gateway, others: list[Member]) -> None:
    """Make the follower of `others` the leader, from which a learner gets its database."""
    leader = await find_leader(gateway, others)
    follower = next(other for other in others if other != leader)
    status = await membership.read_member_status(gateway, follower)
    await membership.transfer_leadership(gateway, leader, status.header.member_id)


async def list_own_members(
    gateway: Gateway, voter: Member, others: list[Member]
) -> list[membership.EtcdMember]:
    """Return the members that are not `others`: those of `voter`, at any of its addresses."""
    await keyspace.commit_barrier(gateway, others[0])
    members = await membership.list_members(gateway, others[0])
    own_members = [item for item in members if not any(map(item.belongs_to, others))]
    other_count = sum(not item.is_learner for item in members if item not in own_members)
    if other_count != len(others):
        raise UnavailableError(f"etcd has {other_count} other voters, expected {len(others)}")
    for url in (url for member in own_members for url in member.peer_urls):
        is_elsewhere = url != str(get_peer_url(voter))
        if is_elsewhere and await membership.is_peer_url_responsive(gateway, url):
            raise UnavailableError(f"another node={voter.name} is running at {url}")
    return own_members


async def replace_members(
    gateway: Gateway, voter: Member, others: list[Member], own_members: list[membership.EtcdMember]
) -> tuple[int, InitialCluster]:
    """Return the new learner's ID and the member list that includes it."""
    for member in own_members:
        await membership.remove_member(gateway, others[0], member.id)
        reach_failpoint("gate.after_remove")
    await membership.add_learner(gateway, others[0], voter)
    reach_failpoint("gate.after_add")
    # etcd compares its `--initial-cluster` with the list of either peer.
    await asyncio.gather(*(keyspace.commit_barrier(gateway, other) for other in others))
    members = await membership.list_members(gateway, others[0])
    learners = [item for item in members if item.is_learner and item.belongs_to(voter)]
    if not learners:
        raise UnavailableError(f"the learner of node={voter.name} was removed again")
    return learners[0].id, InitialCluster(membership.map_peer_urls(members, [voter, *others]))


async def promote_learner(gateway: Gateway, member_id: int, others: list[Member]) -> None:
    members = await membership.list_members(gateway, others[0])
    if not any(member.id == member_id and not member.is_learner for member in members):
        await membership.promote_member(gateway, others[0], member_id)
