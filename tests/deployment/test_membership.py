"""Membership changes and a rolling restart, on a cluster under load."""

import asyncio
import contextlib
import itertools
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import pytest

from fedpace.deployment.connection import load_connection
from fedpace.deployment.readiness import wait_for_redundancy
from fedpace.ledger.records import MemberRecord
from tests.support.installations import restart_node, run_fedpace
from tests.support.traffic import (
    FAST_SETTINGS,
    call_admin,
    open_device,
    run_json,
    upload_and_resolve,
    upload_constant,
)
from tests.support.waiting import wait_until

SETTINGS = [*FAST_SETTINGS, "minimum_interval_seconds=0.2", "seal_bytes=8192"]


@contextlib.contextmanager
def upload_continuously(connection):
    """Upload in the background. Fails if an upload does, or if a receipt is missing afterwards."""
    is_stopped = threading.Event()

    def upload_until_stopped():
        receipts = {}
        for index in itertools.count():
            device_id = f"load-{index}"
            receipts[device_id] = upload_constant(connection, device_id)
            if is_stopped.wait(0.1):
                return receipts

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(upload_until_stopped)
        try:
            yield
        finally:
            is_stopped.set()
    for device_id, receipt in future.result().items():
        with open_device(connection, device_id) as device:
            assert device.get_receipt(receipt.base_version).digest == receipt.digest


def wait_for_nodes(cluster):
    cluster.wait_until_ready()
    asyncio.run(wait_for_redundancy(load_connection(cluster.directory), 200))


def get_metadata(cluster):
    return call_admin(cluster.connection, lambda client: client.get_metadata())


def get_error(*arguments):
    return run_fedpace("node", *arguments, expected_status=1).stderr


def assert_history_replays(cluster):
    report = run_json("verify", cluster.directory)
    assert report["verified_version_count"] == report["version_count"] > 1


def test_rolling_restart_fails_no_upload(start_cluster):
    cluster = start_cluster(node_count=3, settings=SETTINGS)
    with upload_continuously(cluster.connection):
        for name in cluster.connection.node_urls:
            process = cluster.processes[name]
            restart_node(cluster, name)
            assert process.returncode == 0
            run_fedpace("node", "wait", cluster.directory)
    assert_history_replays(cluster)


def test_added_node_serves_and_its_removal_loses_nothing(start_cluster):
    cluster = start_cluster(node_count=3, settings=SETTINGS)
    directory = cluster.directory
    assert "is taken" in get_error("add", directory, "node1")
    assert "node name" in get_error("add", directory, "../node4")
    assert "is a voter" in get_error("remove", directory, "node1", "--yes")
    assert "must be one of" in get_error("remove", directory, "node4", "--yes")
    run_fedpace("node", "add", directory, "node4", "--base-port", 0)
    assert "node4 is not serving" in get_error("wait", directory, "--timeout", 0)
    cluster.start_node("node4")
    wait_for_nodes(cluster)
    connection = load_connection(directory)
    with open_device(connection, "a", [connection.node_urls["node4"]]) as device:
        check_in = device.check_in()
        device.upload_update(check_in, np.ones(64, np.float32), sample_count=1)

    cluster.kill_node("node3")
    assert "node3 is not serving" in get_error("remove", directory, "node4", "--yes")
    cluster.start_node("node3")
    wait_for_nodes(cluster)
    run_fedpace("node", "remove", directory, "node4", "--yes")
    cluster.kill_node("node4")
    shutil.rmtree(directory / "node4")
    wait_for_nodes(cluster)
    assert len(load_connection(directory).urls) == 3
    assert upload_and_resolve(load_connection(directory), "b").status == "applied"
    assert_history_replays(cluster)


@pytest.mark.parametrize("host", ["127.0.0.1", "127.0.0.2"])
def test_replaced_voter_catches_up_and_votes(start_cluster, host):
    cluster = start_cluster(node_count=3, settings=SETTINGS)
    directory = cluster.directory
    upload_and_resolve(cluster.connection, "a")
    assert "still serving" in get_error("replace", directory, "node2", "--yes")
    cluster.kill_node("node2")
    run_fedpace("node", "replace", directory, "node2", "--host", host, "--yes")
    assert not (directory / "node2" / "data").exists()
    assert len(list((directory / "retired").iterdir())) == 1
    cluster.start_node("node2")
    wait_for_nodes(cluster)
    cluster.kill_node("node1")  # The quorum now needs the replacement.
    assert upload_and_resolve(load_connection(directory), "b").status == "applied"
    assert_history_replays(cluster)
    shutil.rmtree(directory / "retired")


def test_all_voters_move_without_a_seal_between_the_moves(start_cluster):
    cluster = start_cluster(node_count=3, settings=FAST_SETTINGS)
    for number in (1, 2, 3):
        name, host = f"node{number}", f"127.0.0.{number + 1}"
        cluster.stop_nodes([name])
        run_fedpace("node", "replace", cluster.directory, name, "--host", host, "--yes")
        shutil.rmtree(cluster.directory / "retired")
        cluster.start_node(name)
        wait_for_nodes(cluster)
    assert upload_and_resolve(load_connection(cluster.directory), "a").status == "applied"


def test_old_machine_of_a_moved_node_does_not_fence_the_replacement(start_cluster, tmp_path):
    cluster = start_cluster(node_count=3, settings=SETTINGS)
    directory, old_directory = cluster.directory, tmp_path / "old"
    cluster.kill_node("node2")
    (directory / "node2").rename(old_directory)
    run_fedpace("node", "replace", directory, "node2", "--host", "127.0.0.2", "--yes")
    cluster.start_node("node2")
    wait_for_nodes(cluster)
    expected = get_metadata(cluster).incarnations
    assert "node2 was replaced" in run_fedpace("serve", old_directory, expected_status=1).stderr
    assert get_metadata(cluster).incarnations == expected
    cluster.stop_nodes(timeout_seconds=0)  # Later starts must fail without a quorum, too.
    assert "node2 was replaced" in run_fedpace("serve", old_directory, expected_status=1).stderr
    shutil.rmtree(old_directory)


def test_removed_node_does_not_fence_its_successor_on_the_same_host(start_cluster, tmp_path):
    cluster = start_cluster(node_count=3, settings=SETTINGS)
    directory, old_directory = cluster.directory, tmp_path / "old"
    run_fedpace("node", "add", directory, "node4", "--base-port", 0)
    run_fedpace("node", "remove", directory, "node4", "--force", "--yes")
    (directory / "node4").rename(old_directory)
    run_fedpace("node", "add", directory, "node4", "--base-port", 0)
    cluster.start_node("node4")
    wait_for_nodes(cluster)
    expected = get_metadata(cluster).incarnations["node4"]

    def is_fenced():
        return get_metadata(cluster).incarnations["node4"] != expected

    old_directory.rename(directory / "old")
    cluster.start_node("old")
    wait_until(lambda: cluster.processes["old"].poll() is not None or is_fenced())
    assert not is_fenced()
    assert "node4 was replaced" in cluster.get_log_path("old").read_text()


def test_running_node_exits_when_its_name_moves(start_cluster):
    """`node replace` cannot tell a node behind a partition from a stopped one."""
    cluster = start_cluster(node_count=3, settings=SETTINGS)
    metadata = get_metadata(cluster)
    member = msgspec.structs.replace(metadata.members["node2"], host="127.0.0.2")

    def build_record(current):
        is_moved = current.members["node2"] == member
        return None if is_moved else MemberRecord(current.control_epoch, "node2", member)

    call_admin(cluster.connection, lambda client: client.change_metadata(build_record))
    assert cluster.processes["node2"].wait(60) == 1
    assert "node2 was replaced" in cluster.get_log_path("node2").read_text()


def test_embedded_node_has_no_membership(start_cluster):
    assert "fedpace import --nodes 3" in get_error("add", start_cluster().directory, "node2")
