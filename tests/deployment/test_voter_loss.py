"""Service after the permanent loss of a voter, without an operator."""

import contextlib
import time

import pytest

from fedpace.deployment.launcher import LocalCluster
from tests.support.installations import create_test_installation, send_request
from tests.support.traffic import FAST_SETTINGS
from tests.support.waiting import wait_until

pytestmark = [
    pytest.mark.timeout(240),
    pytest.mark.xfail(strict=True, raises=AssertionError, reason="the voters are fixed"),
]


@contextlib.contextmanager
def start_cluster_and_lose_voter(directory, node_count):
    settings = [*FAST_SETTINGS, "repair.rebuild_after_seconds=1"]
    create_test_installation(directory, node_count=node_count, settings=settings)
    with LocalCluster(directory) as cluster:
        try:
            cluster.kill_node("node3")
            time.sleep(8)  # The absence takes 1 s, and a rejoin up to about 4 s.
            wait_for_check_in(cluster, timeout_seconds=60)  # Its TimeoutError is not expected.
            yield cluster
        finally:
            for name in list(cluster.processes):  # Without a quorum, a drain is slow.
                cluster.kill_node(name)


def wait_for_check_in(cluster, timeout_seconds):
    """A check-in is answered only after a barrier, so it shows that the ledger has a quorum."""
    connection = cluster.connection

    def is_answered():
        token = connection.get_device_token("meter")
        return send_request(connection, "check-in/meter", token=token).status == 200

    wait_until(is_answered, timeout_seconds)


def assert_check_in_succeeds(cluster):
    try:
        wait_for_check_in(cluster, timeout_seconds=8)
    except TimeoutError as error:
        raise AssertionError("node1 answers no check-in") from error


def test_spare_nodes_keep_the_quorum_through_two_successive_losses(tmp_path):
    with start_cluster_and_lose_voter(tmp_path / "site", node_count=4) as cluster:
        cluster.kill_node("node2")
        assert_check_in_succeeds(cluster)


def test_voter_restarts_beside_a_dead_one(tmp_path):
    with start_cluster_and_lose_voter(tmp_path / "site", node_count=3) as cluster:
        cluster.stop_nodes(["node2"])
        cluster.start_node("node2")
        assert_check_in_succeeds(cluster)
