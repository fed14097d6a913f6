"""Every node acts on a logged change of members at once, and again after each restart."""

import msgspec
import pytest

from fedpace.ledger.records import Member, MemberRecord
from tests.support.installations import send_request
from tests.support.raw_device import assert_refusal, get_admin_json


@pytest.fixture(scope="module")
def connection(start_module_cluster):
    return start_module_cluster(node_count=3).connection


def assert_record_is_refused(connection, name, member, expected_message):
    epoch = get_admin_json(connection, "metadata")["control_epoch"]
    body, token = msgspec.json.encode(MemberRecord(epoch, name, member)), connection.admin_token
    response = send_request(connection, "admin/records", token=token, method="POST", body=body)
    assert expected_message in assert_refusal(response, "invalid_request")["message"]


@pytest.mark.parametrize(
    ("name", "member", "expected_message"),
    [
        ("node4", Member("node4", "node4..invalid", 1, 2), "the host of node4"),
        ("node4", Member("node4", "127.0.0.1", 1, 70_000), "the ports of node4"),
        ("node4", Member("other", "127.0.0.1", 1, 2), "member.name must equal"),
        ("node4", Member("node4", "127.0.0.1", 1, 2, 3, 4), "the voters must stay"),
        ("node2", Member("node2", "127.0.0.1", 1, 2), "the voters must stay"),
        ("node3", None, "the voters must stay"),
    ],
)
def test_unusable_change_is_refused(connection, name, member, expected_message):
    assert_record_is_refused(connection, name, member, expected_message)


def test_embedded_node_cannot_be_removed(start_cluster):
    assert_record_is_refused(start_cluster().connection, "node1", None, "an embedded node")
