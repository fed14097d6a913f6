"""When a receipt waits for the single voter outside the domain of the other two."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock, create_autospec

import pytest

from fedpace.errors import UnavailableError
from fedpace.extents.placement import Placement
from fedpace.ledger.records import Member
from fedpace.log.etcd.log import EtcdLog
from fedpace.protocol.admin_messages import ActionReport
from fedpace.server.api.admin import run_command
from fedpace.server.audit import AuditLog
from fedpace.server.replica.replica import Replica


@contextlib.asynccontextmanager
async def open_replica(domains, format_version):
    """The first three of `domains` are those of the voters."""
    members = {}
    for index, domain in enumerate(domains):
        member = Member(f"n{index}", "", 0, 0, failure_domain=domain)
        members[member.name] = member.add_etcd_ports() if index < 3 else member
    store = SimpleNamespace(locations=SimpleNamespace(placement=Placement(members)))
    log = create_autospec(EtcdLog, instance=True)
    replica = Replica("n0", log, store, Mock(), is_embedded=False)
    metadata = SimpleNamespace(members=members, format_version=format_version)
    replica.state = SimpleNamespace(metadata=metadata, sequence=1, format_version=format_version)
    task = asyncio.create_task(replica.ledger_copies.run())
    try:
        yield replica
    finally:
        task.cancel()


@pytest.mark.parametrize(("domains", "format_version"), [("aabb", 3), ("aabb", 4), ("aabc", 4)])
async def test_receipt_is_refused_without_that_voter(domains, format_version):
    async with open_replica(domains, format_version) as replica:
        replica.log.wait_for_voter.side_effect = UnavailableError("it is down")
        with pytest.raises(UnavailableError, match="n2 did not confirm"):
            await replica.confirm_applied_records()


@pytest.mark.parametrize("is_silent", [False, True])
async def test_three_domains_with_fixed_voters_wait_only_while_it_works(is_silent):
    async def fail_request(*_):
        await asyncio.sleep(3600 * is_silent)
        raise UnavailableError("it is down")

    async with open_replica("aabc", format_version=3) as replica:
        await replica.confirm_applied_records()
        assert replica.log.wait_for_voter.await_count == 1
        replica.state.sequence, replica.log.wait_for_voter.side_effect = 2, fail_request
        await replica.confirm_applied_records()


@pytest.mark.xfail(strict=True, raises=UnavailableError, reason="only a voter stores the ledger")
async def test_receipt_needs_no_voter_while_its_domain_has_another_node():
    """Until n3 has the vote of n2, which takes about 10 s if n2 is silent."""
    async with open_replica("aabb", format_version=4) as replica:
        replica.log.wait_for_voter.side_effect = UnavailableError("it is down")
        await replica.confirm_applied_records()


async def test_command_is_committed_but_not_confirmed_in_one_of_two_domains():
    async with open_replica("aabb", format_version=3) as replica:
        services, commit_record = SimpleNamespace(replica=replica), AsyncMock(return_value=True)
        replica.log.wait_for_voter.side_effect = UnavailableError("it is down")
        with pytest.raises(UnavailableError, match=r"declare-lost.*n2 did not confirm"):
            await run_command(services, Mock(), None, commit_record)
        assert commit_record.await_count == 1
        assert await run_command(services, Mock(), None, commit_record, needs_confirmation=False)
        replica.log.wait_for_voter.side_effect = None
        assert await run_command(services, Mock(), None, commit_record)


async def test_reported_action_is_not_confirmed_by_a_format_without_an_audit():
    async with open_replica("abc", format_version=3) as replica:
        with pytest.raises(UnavailableError, match="format_version=3"):
            await AuditLog(replica).log_reported_action("alice", ActionReport("token", "Issued"))
