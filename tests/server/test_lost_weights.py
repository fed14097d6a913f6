"""A device that repeats the download of lost weights hears of the rollback that replaces them."""

from tests.support.installations import run_fedpace
from tests.support.raw_device import (
    IMMEDIATE_PUBLICATION,
    RawDevice,
    assert_refusal,
    create_payload,
)


def test_download_of_lost_weights_ends_with_the_rollback(start_cluster):
    cluster = start_cluster(settings=IMMEDIATE_PUBLICATION)
    device = RawDevice(cluster.connection)
    device.publish_update(create_payload(0.123))
    weights = device.download_weights().tobytes()
    cluster.stop_nodes()
    paths = cluster.directory.glob("node1/data/files/model-*")
    (path,) = (path for path in paths if weights in path.read_bytes())
    path.write_bytes(path.read_bytes().replace(weights, b"\xff" * len(weights)))
    cluster.start_nodes()
    cluster.wait_until_ready()
    assert_refusal(device.send_request("versions/1/training"), "unavailable")
    run_fedpace("rollback", cluster.directory, 0, "--yes")
    assert_refusal(device.send_request("versions/1/training"), "too_stale")
    assert device.send_request("versions/0/training").status == 200
