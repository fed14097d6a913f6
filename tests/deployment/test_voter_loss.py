"""Service after the permanent loss of a voter, without an operator."""

import contextlib
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from fedpace.deployment.connection import load_connection
from fedpace.deployment.launcher import LocalCluster
from tests.support.installations import create_test_installation, run_fedpace, send_request
from tests.support.raw_device import RawDevice, create_payload
from tests.support.traffic import FAST_SETTINGS, get_status, run_json
from tests.support.waiting import wait_until

pytestmark = pytest.mark.timeout(240)

SETTINGS = [*FAST_SETTINGS, "repair.rebuild_after_seconds=1"]


@pytest.fixture(autouse=True)
def use_no_worker(monkeypatch):
    monkeypatch.setenv("FEDPACE_WORKER_COUNT", "0")


@contextlib.contextmanager
def start_cluster_and_lose_voter(directory, node_count):
    create_test_installation(directory, node_count=node_count, settings=SETTINGS)
    with LocalCluster(directory) as cluster:
        try:
            cluster.kill_node("node3")
            wait_for_voters(cluster, ["node1", "node2", "node4"][: node_count - 1])
            yield cluster
        finally:
            for name in list(cluster.processes):  # Without a quorum, a drain is slow.
                cluster.kill_node(name)


def wait_for_check_in(cluster):
    """A check-in is answered only after a barrier, so it shows that the ledger has a quorum."""
    connection = cluster.connection

    def is_answered():
        token = connection.get_device_token("meter")
        return send_request(connection, "check-in/meter", token=token).status == 200

    wait_until(is_answered)


def wait_for_voters(cluster, expected_names):
    def are_voting():
        status = get_status(cluster.connection)
        names = [name for name, node in status.nodes.items() if node and node.is_voting]
        return status.redundancy.voters == sorted(names) == expected_names

    wait_until(are_voting, timeout_seconds=90)  # The limit that the manual states.


def test_voter_restarts_beside_a_dead_one(tmp_path):
    with start_cluster_and_lose_voter(tmp_path / "site", node_count=3) as cluster:
        cluster.stop_nodes(["node2"])
        cluster.start_node("node2")
        wait_for_check_in(cluster)


def test_spare_nodes_keep_the_quorum_through_two_successive_losses(tmp_path):
    with start_cluster_and_lose_voter(tmp_path / "site", node_count=4) as cluster:
        cluster.kill_node("node2")
        wait_for_check_in(cluster)


def test_nodes_find_the_cluster_after_every_first_voter_is_lost(start_cluster):
    """node7 has an old roster and node8 has none, and their `node.toml` lists only lost voters."""
    cluster = start_cluster(node_count=8, settings=SETTINGS)
    connection, directory = cluster.connection, cluster.directory
    device = RawDevice(connection, node_name="node6")
    base = device.submit_update(create_payload())
    cluster.stop_nodes(["node7", "node8"])
    shutil.rmtree(directory / "node8" / "data")
    for number in (1, 2, 3):
        cluster.kill_node(f"node{number}")
        wait_for_voters(cluster, [f"node{number + offset}" for offset in (1, 2, 3)])
        wait_until(lambda: is_repaired(cluster))
    for name in list(cluster.processes):
        cluster.kill_node(name)
    for number in range(4, 9):
        cluster.start_node(f"node{number}")
    cluster.wait_until_ready()  # Two voters suffice for the others to serve, so node6 can be last.
    for name in ("node7", "node8"):
        RawDevice(connection, node_name=name).publish_update(create_payload())
    assert device.wait_for_outcome(base)["status"] == "applied"
    metrics = send_request(
        connection, "/metrics", token=connection.monitor_token, node_name="node4"
    )
    assert b"fedpace_voters 3" in metrics.body


def test_nodes_start_after_every_member_of_the_last_seal_was_removed(start_cluster):
    """Both the seal and `node.toml` list only node1 to node3 beside the node itself."""
    cluster = start_cluster(node_count=3, settings=SETTINGS)
    directory, new_names = cluster.directory, ["node4", "node5", "node6"]
    for name in new_names:
        run_fedpace("node", "add", directory, name, "--base-port", 0)
        cluster.start_node(name)
    for name in ("node1", "node2", "node3"):
        run_fedpace("node", "wait", directory)
        run_fedpace("node", "remove", directory, name, "--yes")
        cluster.kill_node(name)
    wait_for_voters(cluster, new_names)
    for name in new_names:
        cluster.kill_node(name)
    shutil.rmtree(directory / "node4" / "data")
    for name in new_names:
        cluster.start_node(name)
    cluster.wait_until_ready()
    RawDevice(cluster.connection, node_name="node4").publish_update(create_payload())


def is_repaired(cluster):
    status = get_status(cluster.connection)
    down_names = {name for name, node in status.nodes.items() if node is None}
    return down_names - {"node7", "node8"} <= set(status.redundancy.absent_nodes) and not any(
        node.storage.is_repairing for node in status.nodes.values() if node
    )


def test_vote_moves_while_both_nodes_stay_ready_and_is_listed_as_an_event(start_cluster):
    cluster = start_cluster(node_count=4, settings=FAST_SETTINGS)
    connection, bodies = cluster.connection, set()
    with ThreadPoolExecutor() as executor:
        removal = executor.submit(
            run_fedpace, "node", "remove", cluster.directory, "node3", "--yes"
        )
        while not (removal.done() or get_status(connection).nodes["node4"].is_voting):
            for name in ("node3", "node4"):
                with contextlib.suppress(OSError):  # node3 exits once it has left the cluster.
                    bodies.add(send_request(connection, "/ready", token="", node_name=name).body)
        removal.result()
    assert bodies
    assert [body for body in bodies if b"etcd member" in body] == []
    assert "The voters are node1, node2, node4" in run_fedpace("events", cluster.directory).stdout


def test_removed_voter_hands_its_vote_to_a_spare_node(start_cluster):
    cluster = start_cluster(node_count=4, settings=FAST_SETTINGS)
    directory = cluster.directory
    RawDevice(cluster.connection).publish_update(create_payload())
    run_fedpace("node", "remove", directory, "node1", "--yes")
    cluster.kill_node("node1")
    run_fedpace("node", "wait", directory)
    assert "node2, node3, node4" in run_fedpace("status", directory).stdout
    cluster.kill_node("node2")
    RawDevice(load_connection(directory), node_name="node4").publish_update(create_payload())
    report = run_json("verify", directory)
    assert report["verified_version_count"] == report["version_count"] > 2
