"""Every voter contacts a logged member at once, so a record must not name an unusable one."""

import msgspec
import pytest

from fedpace.ledger.records import Member, MemberRecord
from tests.support.installations import send_request
from tests.support.raw_device import assert_refusal


@pytest.fixture(scope="module")
def connection(start_module_cluster):
    return start_module_cluster().connection


@pytest.mark.parametrize(
    "member",
    [
        Member("node4", "node4..invalid", 1, 2),
        Member("node4", "127.0.0.1", 1, 70_000),
        Member("other", "127.0.0.1", 1, 2),
    ],
)
def test_unusable_member_is_refused(connection, member):
    body, token = msgspec.json.encode(MemberRecord(0, "node4", member)), connection.admin_token
    response = send_request(connection, "admin/records", token=token, method="POST", body=body)
    assert_refusal(response, "invalid_request")
