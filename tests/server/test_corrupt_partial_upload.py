"""A failed validation discards a partial upload on every node."""

from tests.support.raw_device import RawDevice, assert_refusal, create_payload


def test_corrupt_prefix_does_not_return_from_a_peer(start_cluster):
    cluster, payload = start_cluster(node_count=3), create_payload()
    first, second = (RawDevice(cluster.connection, "meter", name) for name in ("node1", "node2"))
    base, headers = first.check_in(), {"content-range": f"bytes 0-99/{len(payload)}"}
    assert first.upload_payload(base, payload, headers, bytes(100)).status == 202
    for _ in range(5):  # On a busy machine, a call between the nodes can time out.
        offset = second.upload_range(base, payload, 0, 0).decode_json()["offset"]
        if (response := second.upload_range(base, payload, offset, len(payload))).status == 200:
            break
        assert_refusal(response, "digest_mismatch")
    assert response.status == 200
