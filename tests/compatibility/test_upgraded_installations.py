"""An installation that an earlier release wrote keeps its results and its deployed clients.

The old nodes and clients run the source of that release, taken from the repository's history.
"""

import msgspec
import pytest

from fedpace.ledger.records import FORMAT_VERSION
from tests.compatibility.test_rolling_upgrade import get_metadata, run_traffic, wait_for_seals
from tests.support.installations import run_fedpace
from tests.support.traffic import open_device, run_json
from tests.support.waiting import wait_until

OLD_DEVICE = """
import sys, time
from fedpace.client.device import DeviceClient
model_name, device_id, token, *urls = sys.argv[1:]
with DeviceClient(urls, model_name, device_id, token) as client:
    check_in = client.check_in()
    served, model = client.download_inference_model(check_in), client.download_model(check_in)
    client.upload_update(model, 0.1 * (1 - model.weights), sample_count=8)
    while (receipt := client.get_receipt(model.version)).status == "pending":
        time.sleep(0.05)
print(served.version, served.weights.tobytes().hex(), receipt.status, receipt.version)
"""


def read_receipts(connection, identities):
    receipts = []
    for device_id, base_version in identities:
        with open_device(connection, device_id) as device:
            receipt = device.get_receipt(base_version)
        receipts.append(msgspec.structs.replace(receipt, current_version=0))
    return receipts


def read_served_model(connection):
    with open_device(connection, "reader") as device:
        model = device.download_inference_model(device.check_in())
    return model.version, model.weights.tobytes().hex()


def read_training_weights(connection):
    """Return the bytes of every version."""
    with open_device(connection, "reader") as device:
        versions = range(device.check_in().version + 1)
        return [device.download_version(item, "training").weights.tobytes() for item in versions]


@pytest.mark.parametrize("node_count", [1, 3], ids=["embedded", "three_nodes"])
def test_upgrade_keeps_receipts_versions_served_model_and_clients(
    old_release, tmp_path, node_count
):
    with old_release.start_cluster(tmp_path, node_count) as cluster:
        connection = cluster.connection
        token = old_release.run_fedpace("token", tmp_path, "old meter").strip()
        initial_digest = get_metadata(cluster).inference.digest
        with run_traffic(connection) as identities:
            wait_for_seals(cluster)
            wait_until(lambda: get_metadata(cluster).inference.digest != initial_digest)
        old_release.run_fedpace("pause", tmp_path, "--yes")
        wait_until(
            lambda: all(item.status != "pending" for item in read_receipts(connection, identities))
        )
        receipts, history = read_receipts(connection, identities), read_training_weights(connection)
        served_version, served_weights = read_served_model(connection)

        cluster.stop_nodes()
        cluster.start_nodes()
        cluster.wait_until_ready()
        wait_until(lambda: get_metadata(cluster).format_version == FORMAT_VERSION)
        assert read_receipts(connection, identities) == receipts
        assert read_training_weights(connection) == history
        assert read_served_model(connection) == (served_version, served_weights)

        run_fedpace("resume", tmp_path)
        arguments = connection.model_name, "old meter", token, *connection.urls
        output = old_release.run_python("-c", OLD_DEVICE, *arguments)
        assert output == f"{served_version} {served_weights} applied {len(history)}\n"
        report = run_json("verify", tmp_path)
    assert report["verified_version_count"] == len(history) + 1
    assert report["update_count"] == 1 + sum(item.status == "applied" for item in receipts)
