"""What the metadata reveals, and what a wrong request for extents can cause."""

import msgspec
import pytest

from fedpace.errors import InputError
from fedpace.ledger.records import CredentialsRecord, Extent, encode_value
from fedpace.ledger.state import Metadata
from fedpace.released.formats import conversion
from fedpace.server.api.metadata_documents import build_metadata_document
from fedpace.server.http.extent_messages import decode_extent_list
from tests.support.core import MemoryCoordinator
from tests.support.installations import send_request
from tests.support.traffic import call_admin, run_json


def test_monitor_reads_no_device_identifier():
    state = MemoryCoordinator().state
    state.metadata.minimum_generations["device:meter-1"] = 1
    state.metadata.serving.unreported_validations["meter-2"] = (0.0, 1)
    state.metadata.validation.recent_validators["meter-3"] = 0.0
    for is_monitor, expected_count in [(False, 3), (True, 0)]:
        document = build_metadata_document(state, is_monitor=is_monitor, max_format_version=5)
        content = msgspec.json.encode(document)
        assert content.count(b"meter-") == expected_count
        assert msgspec.json.decode(content, type=Metadata).settings == state.settings


def test_revocations_are_not_converted_one_by_one(monkeypatch):
    state, values = MemoryCoordinator(format_version=4).state, []
    state.metadata.minimum_generations["device:meter"] = 123_456
    convert_value = conversion.ReleasedFormat.convert_value
    monkeypatch.setattr(
        conversion.ReleasedFormat,
        "convert_value",
        lambda self, value: values.append(value) or convert_value(self, value),
    )
    document = build_metadata_document(state, is_monitor=False, max_format_version=4)
    assert document["minimum_generations"] == {"device:meter": 123_456}
    assert values
    assert 123_456 not in values


@pytest.mark.parametrize(("offset", "length"), [(0, 2**44), (-1, 1), (0, -1), (2**63, 1)])
def test_impossible_extent_is_refused(offset, length):
    with pytest.raises(InputError):
        decode_extent_list(encode_value([Extent("name", offset, length, 0, ())]))


def test_monitor_token_reads_the_settings_but_no_revocation(start_cluster):
    cluster = start_cluster()
    connection, record = cluster.connection, CredentialsRecord(0, 0, {"device:meter": 1})
    call_admin(connection, lambda client: client.commit_record(record))
    response = send_request(connection, "admin/metadata", token=connection.monitor_token)
    assert response.decode_json()["minimum_generations"] == {}
    assert run_json("config", "show", cluster.directory)["max_staleness"]
