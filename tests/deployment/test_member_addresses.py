"""A member's address must not lead to another node, whose disk would count as the member's."""

import shutil
import socket

import pytest

from fedpace.deployment.launcher import LocalCluster
from fedpace.deployment.node_files import load_node_config
from fedpace.ledger.records import Member, MemberRecord
from fedpace.protocol.reasons import RefusedError
from fedpace.server.directory import NodeDirectory
from tests.support.installations import run_fedpace
from tests.support.traffic import call_admin, run_json


def get_members(cluster):
    return call_admin(cluster.connection, lambda client: client.get_metadata()).members


def commit_member(cluster, member):
    def build_record(metadata):
        is_committed = metadata.members.get(member.name) == member
        return None if is_committed else MemberRecord(metadata.control_epoch, member.name, member)

    call_admin(cluster.connection, lambda client: client.change_metadata(build_record))


def create_linked_installation(cluster, directory):
    """Return its node4."""
    options = ["--name=second", "--nodes=4", "--base-port=0", "--parameter-count=4"]
    run_fedpace("init", directory, *options, "--credentials-from", cluster.directory)
    return load_node_config(NodeDirectory(directory / "node4")).get_own_member()


def test_occupied_address_is_refused(start_cluster, tmp_path):
    cluster = start_cluster(node_count=3)
    members = get_members(cluster)

    def get_error(command, *arguments):
        return run_fedpace("node", command, cluster.directory, *arguments, expected_status=1).stderr

    linked_member = create_linked_installation(cluster, tmp_path / "second")
    assert "the linked" in get_error("add", "node4", "--base-port", linked_member.port)
    with pytest.raises(RefusedError, match="node1 already has port"):
        commit_member(cluster, Member("node4", "127.0.0.1", 1, members["node1"].peer_port))

    run_fedpace("node", "add", cluster.directory, "node4", "--host=127.0.0.2")
    added = get_members(cluster)["node4"]
    assert added.port == min(member.port for member in members.values())
    assert "already has port" in get_error("replace", "node4", "--host=127.0.0.1", "--yes")
    with socket.create_server(("127.0.0.3", added.port)):
        assert "is in use" in get_error("replace", "node4", "--host=127.0.0.3", "--yes")
    assert get_members(cluster) == members | {"node4": added}


def test_node_of_a_linked_installation_does_not_count_as_a_member(start_cluster, tmp_path):
    cluster = start_cluster(node_count=3)
    linked_member = create_linked_installation(cluster, tmp_path / "second")
    with LocalCluster(tmp_path / "second"):
        commit_member(cluster, linked_member)
        status = run_json("status", cluster.directory)
    shutil.rmtree(tmp_path / "second")
    assert [name for name, node in status["nodes"].items() if node is None] == ["node4"]
