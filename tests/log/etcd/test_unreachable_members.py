"""A member is restarted for being unreachable only if the fault is its own."""

import asyncio
import contextlib
import signal
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import psutil
import pytest

from fedpace.deployment.ports import find_free_ports
from fedpace.errors import UnavailableError
from fedpace.log.etcd.cold_start import ColdStartCoordinator
from fedpace.log.etcd.gate_client import GateClient
from fedpace.log.etcd.gate_messages import STATUS_CALL, SupervisorStatus
from fedpace.log.etcd.gateway import Gateway, get_peer_url
from fedpace.log.etcd.health import HealthMonitor
from fedpace.log.etcd.membership import is_peer_url_responsive
from fedpace.log.etcd.process import has_terminated
from fedpace.transport.peers import PeerClient
from tests.support.etcd_cluster import NAMES, EtcdCluster, create_voter
from tests.support.waiting import poll_until, wait_until_async


class WaitingCoordinator(GateClient):
    """The client of node1, whose own member is stopped. It only records stop commands."""

    def __init__(self, voters, peer_client):
        super().__init__("node1", voters, peer_client, {STATUS_CALL: self.handle_status})
        self.poll_count, self.stopped_names = 0, []

    async def handle_status(self, _):
        self.poll_count += 1
        return msgspec.msgpack.encode(SupervisorStatus("waiting", "", ""))

    async def stop_member(self, name):
        self.stopped_names.append(name)
        raise UnavailableError("the test stops no member")


@pytest.mark.parametrize("port_name", ["peer_port", "etcd_peer_port"])
async def test_voter_with_one_unreachable_port_is_listed(cluster: EtcdCluster, port_name):
    voters = cluster.voters | {
        "node2": msgspec.structs.replace(
            cluster.voters["node2"], **{port_name: find_free_ports(1)[0]}
        )
    }
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback((peer_client := PeerClient(cluster.tls)).close)
        client = GateClient("node1", list(voters.values()), peer_client, {})
        monitor = HealthMonitor(SimpleNamespace(voter=voters["node1"]), cluster.gateway, client)
        assert await monitor.list_unreachable_voters(lambda _: 30) == ["node2"]


async def test_etcd_of_a_rejoining_voter_is_not_awaited():
    async def read_status(*_):
        return SupervisorStatus("joining", "", "")

    other = SimpleNamespace(name="node2", host="127.0.0.1", etcd_peer_port=1)
    client = SimpleNamespace(get_other_voters=lambda: [other], read_status=read_status)
    gateway = SimpleNamespace(send_request=lambda *_, **__: asyncio.Event().wait())
    monitor = HealthMonitor(SimpleNamespace(voter=None), gateway, client)
    assert await asyncio.wait_for(monitor.list_unreachable_voters(lambda _: 3600), 60) == []


async def test_unreachable_client_ports_cause_no_cold_start(cluster: EtcdCluster):
    cluster.kill_nodes("node1")
    await cluster.append_records(1)
    closed_port = cluster.voters["node1"].etcd_client_port
    voters = [
        msgspec.structs.replace(voter, etcd_client_port=closed_port, etcd_peer_port=closed_port)
        for voter in cluster.voters.values()
    ]
    peer_client = PeerClient(cluster.tls)
    client = WaitingCoordinator(voters, peer_client)
    task = asyncio.create_task(ColdStartCoordinator(client, AsyncMock()).run())
    try:
        await wait_until_async(lambda: client.stopped_names or client.poll_count > 8)
    finally:
        task.cancel()
        await asyncio.wait([task])
        await peer_client.close()
    assert client.stopped_names == []


@pytest.mark.parametrize("signal_number", [signal.SIGSTOP, signal.SIGKILL])
async def test_firewalled_coordinator_completes_a_cold_start(cluster: EtcdCluster, signal_number):
    """node2's member stalls or exits, and can return only by a cold start."""
    cluster.kill_nodes("node1")
    await cluster.append_records(1)
    cluster.start_nodes("node1", TEST_FIREWALL="1")
    (etcd,) = cluster.list_children("node2")
    etcd.send_signal(signal_number)
    await wait_until_async(lambda: has_terminated(etcd))
    await cluster.append_records(1)
    cluster.kill_nodes("node1")
    await cluster.append_records(1)
    cluster.start_nodes("node1")
    await cluster.verify_recovery()


async def test_leader_that_cannot_commit_loses_its_role(new_cluster: EtcdCluster, tmp_path):
    cluster, path = new_cluster, tmp_path / "stalled"
    path.touch()
    await cluster.initialize_log(TEST_STALL_PATH=str(path))
    name = await cluster.find_leader()
    path.write_text(name)

    async def has_other_leader():
        return await cluster.find_leader() != name

    await poll_until(has_other_leader)
    path.write_text("")
    await cluster.verify_recovery()
    assert not cluster.has_replaced_data(name)


@pytest.mark.parametrize("is_cut_off", [False, True])
async def test_member_that_is_cut_off_from_one_other_is_not_hung(cluster: EtcdCluster, is_cut_off):
    """The member's own check has failed, while node2 commits."""
    own, second, third = cluster.voters.values()
    if is_cut_off:
        third = msgspec.structs.replace(third, etcd_peer_port=create_voter("").etcd_peer_port)
    client = SimpleNamespace(get_other_voters=lambda: [second, third])
    monitor = HealthMonitor(SimpleNamespace(voter=own), cluster.gateway, client)
    if is_cut_off:
        assert not await monitor._is_hung()
    else:
        await poll_until(monitor._is_hung)


@pytest.mark.parametrize(
    ("is_listening", "is_third_committing", "cut_name", "is_stopped"),
    [
        (False, True, "", True),
        (False, False, "", False),
        (True, True, "", False),
        (False, True, "node2", False),
        (False, True, "node3", False),
    ],
)
async def test_refusing_member_is_stopped_only_if_it_is_deaf_and_dispensable(
    is_listening, is_third_committing, cut_name, is_stopped
):
    """Every new connection is refused. If the member listens, a firewall does that.

    The voter `cut_name` reaches only this member.
    """
    voters = {name: create_voter(name) for name in NAMES}
    statuses = dict.fromkeys(NAMES, SupervisorStatus("running", "", ""))
    client = SimpleNamespace(
        voters=voters,
        get_other_voters=lambda: [voters["node2"], voters["node3"]],
        read_statuses=lambda: asyncio.sleep(0, statuses),
        request_barrier=lambda name: asyncio.sleep(0, name == "node2" or is_third_committing),
        list_reachable_names=lambda name: asyncio.sleep(0, NAMES[: 1 if name == cut_name else 3]),
    )
    gateway = SimpleNamespace(
        is_refusing_connections=lambda *_: asyncio.sleep(0, True),
        call=lambda *_, **__: asyncio.sleep(0),
    )
    process = SimpleNamespace(is_listening=lambda _: is_listening)
    member = SimpleNamespace(voter=voters["node1"], process=process)
    with pytest.raises(UnavailableError) if is_stopped else contextlib.nullcontext():
        await HealthMonitor(member, gateway, client)._check_listeners()


async def test_voter_reports_only_the_voters_that_it_reaches(cluster: EtcdCluster):
    own, second, third = cluster.voters.values()
    peer_client = PeerClient(cluster.tls)

    async def reaches_only(names, **ports):
        voters = [own, second, msgspec.structs.replace(third, **ports)]
        client = GateClient("client", voters, peer_client, {})
        monitor = HealthMonitor(SimpleNamespace(voter=own), cluster.gateway, client)
        return await monitor.list_reachable_names() == list(names)

    closed_port = create_voter("").peer_port
    try:
        await poll_until(lambda: reaches_only(NAMES))
        await poll_until(lambda: reaches_only(NAMES[:2], peer_port=closed_port))
        await poll_until(lambda: reaches_only(NAMES[:2], etcd_peer_port=closed_port))
    finally:
        await peer_client.close()


async def test_member_that_stopped_accepting_is_restarted(cluster: EtcdCluster):
    (etcd,) = cluster.list_children("node2")
    limits, voter = etcd.rlimit(psutil.RLIMIT_NOFILE), cluster.voters["node2"]
    etcd.rlimit(psutil.RLIMIT_NOFILE, (3, limits[1]))
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback((gateway := Gateway(cluster.tls)).close)
        assert not await is_peer_url_responsive(gateway, str(get_peer_url(voter)))
        with contextlib.suppress(psutil.NoSuchProcess):  # etcd exits if it needed a file too.
            etcd.rlimit(psutil.RLIMIT_NOFILE, limits)
        await poll_until(lambda: is_peer_url_responsive(gateway, str(get_peer_url(voter))))
    await cluster.verify_recovery()
