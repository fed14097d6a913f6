"""How often a node calls the members while none answers."""

import asyncio
import contextlib
from types import SimpleNamespace

from fedpace.errors import UnavailableError
from fedpace.ledger.records import Member
from fedpace.log.etcd import failover

VOTERS = [Member(name, "localhost", 1, 2, 3, 4) for name in "abc"]


async def test_node_of_a_large_cluster_sends_no_request_until_a_probe_commits(monkeypatch):
    monkeypatch.setattr(failover, "TIMEOUT_SECONDS", 0.2)
    members = SimpleNamespace(is_available=False, request_count=0)

    async def call_member(*_):
        if not members.is_available:
            raise UnavailableError("the member is overloaded")

    async def send_request(voter):
        members.request_count += 1
        await call_member()
        return "answer"

    client = failover.Failover(SimpleNamespace(call=call_member), VOTERS, "spare")
    client.interval_factor = 3

    async def try_request():
        with contextlib.suppress(UnavailableError):
            return await client.run_request(send_request)

    await try_request()
    await asyncio.sleep(0.1)
    members.request_count = 0
    assert await asyncio.gather(*(try_request() for _ in range(5))) == [None] * 5
    assert members.request_count == 0
    members.is_available = True
    async with asyncio.timeout(60):
        while await try_request() is None:
            pass
    assert members.request_count == 1
    client.close()
