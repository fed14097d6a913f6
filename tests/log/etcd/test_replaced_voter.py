"""The old machine of a replaced voter forms no second cluster, although it still runs."""

import asyncio
import contextlib
import shutil
import signal

import pytest

from fedpace.log.etcd.gate_client import GateClient
from fedpace.log.etcd.gateway import get_peer_url
from fedpace.log.etcd.log import EtcdLog
from tests.support.etcd_cluster import EtcdCluster, create_voter
from tests.support.waiting import poll_until

# More than ten election timeouts.
_OBSERVATION_SECONDS = 8


def replace_paused_node(cluster: EtcdCluster, name: str) -> None:
    """As `node replace --host`: give `name` a new address, directory and certificate."""
    cluster.processes["old_machine"] = cluster.processes.pop(name)
    cluster.voters[name] = create_voter(name)
    cluster.directories[name] = cluster.directory / f"{name}-replacement"
    credentials_directory = cluster.directory / "credentials" / f"{name}-replacement"
    cluster._node_tls[name] = cluster._authority.issue_node_files(credentials_directory, name, [])
    cluster.log.set_voters(list(cluster.voters.values()))


async def test_old_machine_forms_no_quorum_with_an_old_disk(cluster: EtcdCluster):
    await check_no_second_quorum(cluster, _OBSERVATION_SECONDS)


async def test_old_machine_forms_no_quorum_with_a_copied_certificate(cluster: EtcdCluster):
    await check_no_second_quorum(cluster, _OBSERVATION_SECONDS, shares_certificate=True)


async def test_old_machine_forms_no_quorum_beside_a_voter_of_release_0_3_0(cluster: EtcdCluster):
    await check_no_second_quorum(cluster, _OBSERVATION_SECONDS, first_flag="TEST_NO_CERTIFICATE")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="that release accepts any member")
async def test_old_machine_forms_no_quorum_with_an_old_disk_of_release_0_3_0(cluster: EtcdCluster):
    await check_no_second_quorum(cluster, 60, second_flag="TEST_NO_ISOLATION")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="that release pins node certificates")
async def test_copied_certificate_forms_no_quorum_beside_a_voter_of_release_0_4_0(
    cluster: EtcdCluster,
):
    flag = "TEST_NO_TEMPORARY_CERTIFICATE"
    await check_no_second_quorum(cluster, 60, first_flag=flag, shares_certificate=True)


async def check_no_second_quorum(
    cluster: EtcdCluster,
    observation_seconds: float,
    first_flag: str = "TEST_DEFAULT",
    second_flag: str = "TEST_DEFAULT",
    shares_certificate: bool = False,
) -> None:
    """Each flag is an environment variable of that member of the cold start."""
    old_voter = cluster.voters["node3"]
    cluster.save_running_disk("node2")
    # The pause stands for a partition. The records exceed the sockets' buffers, so that the old
    # machine does not receive its removal afterwards.
    cluster.signal_nodes(signal.SIGSTOP, "node3")
    await cluster.append_records(20, record_bytes=1 << 20)
    if shares_certificate:  # With the first member. etcd reads the files for each handshake.
        directories = (cluster._node_tls[name].directory for name in ("node1", "node3"))
        shutil.copytree(*directories, dirs_exist_ok=True)
    replace_paused_node(cluster, "node3")
    await cluster.crash_at_failpoint("node3", "gate.after_add")
    await cluster.append_records(5)
    # The cold start chooses node1 and the old disk of node2. Then node1 crashes.
    cluster.kill_nodes("node1", "node2")
    cluster.restore_disk("node2")
    cluster.start_nodes("node2", **{second_flag: "1"})
    cluster.start_nodes("node3")
    await cluster.crash_at_failpoint("node1", "gate.after_second_start", **{first_flag: "1"})

    async def has_old_member() -> bool:
        members = await client.list_members("node2")
        return any(str(get_peer_url(old_voter)) in member.peer_urls for member in members)

    async with contextlib.AsyncExitStack() as stack:
        # An isolated member accepts its own supervisor.
        client = GateClient("client", [cluster.voters["node2"]], cluster._peer_client, {})
        stale_log = EtcdLog([old_voter], "client", cluster.tls)
        stack.push_async_callback(stale_log.close)
        await poll_until(has_old_member)
        cluster.signal_nodes(signal.SIGCONT, "old_machine")
        sequence = None
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(observation_seconds):
                sequence = await poll_until(lambda: stale_log.append_record(b"second cluster"))
    assert sequence is None, f"sequence={sequence} was reused, of {max(cluster.acknowledged)}"
    cluster.kill_nodes("old_machine")
    cluster.start_nodes("node1")
    await cluster.verify_recovery()
