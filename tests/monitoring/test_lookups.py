"""A lookup describes the device or the version that it names."""

import asyncio

import pytest
from yarl import URL

from fedpace.client.rollout import abort_release, promote_version
from fedpace.deployment.node_files import load_node_config
from fedpace.errors import UnavailableError
from fedpace.ledger.records import CredentialsRecord
from fedpace.log.etcd.gateway import Gateway, get_client_url
from fedpace.monitoring.tables import build_version_row
from fedpace.server.directory import NodeDirectory
from fedpace.transport.tls import TlsFiles
from tests.support.installations import create_test_installation, run_fedpace, send_request
from tests.support.traffic import FAST_SETTINGS, call_admin, get_status, upload_and_resolve


def test_versions_name_their_channel_and_an_abort_has_the_stable_loss(start_cluster):
    plan = "rollout.stages=['10%']", "rollout.promotion=manual"
    connection = start_cluster(settings=[*FAST_SETTINGS, *plan]).connection

    def list_versions():
        reports = call_admin(connection, lambda client: client.list_versions(100, None))
        return {item.version: item for item in reports}

    for loss in [8, 8, 8, 4, 2, 1]:
        upload_and_resolve(connection, "meter", training_loss=loss)
    call_admin(connection, promote_version)
    rows = {version: build_version_row(item) for version, item in list_versions().items()}
    assert {key: row["served"] for key, row in rows.items() if row["served"]} == {
        0: "stable",
        6: "canary",
    }
    call_admin(connection, abort_release)
    upload_and_resolve(connection, "meter", training_loss=1)
    status = get_status(connection)
    assert list_versions()[status.inference_version].loss.loss == status.quality.served.loss == 8


def test_revoked_and_unknown_devices_do_not_look_healthy(start_cluster):
    cluster = start_cluster(settings=FAST_SETTINGS)
    connection = cluster.connection
    for device_id in ("healthy", "stolen"):
        upload_and_resolve(connection, device_id)
    record = CredentialsRecord(minimum_generations={"device:stolen": 1})
    call_admin(connection, lambda client: client.commit_record(record))
    warnings = {"stolen": "This device was revoked", "mistyped": "Nothing is known"}
    for device_id in ("healthy", *warnings):
        path = f"/dashboard?device={device_id}"
        page = send_request(connection, path, token=connection.monitor_token).body.decode()
        assert [key for key, text in warnings.items() if text in page] == [device_id] * (
            device_id in warnings
        )
        assert "refusals since its start; the last start was at" in page
    assert warnings["stolen"] in run_fedpace("receipt", cluster.directory, "stolen").stdout


async def test_unreachable_etcd_is_described_without_python_objects(tmp_path):
    await asyncio.to_thread(create_test_installation, tmp_path, node_count=3)
    config = load_node_config(directory := NodeDirectory(tmp_path / "node1"))
    gateway = Gateway(TlsFiles(directory.credentials_directory))
    with pytest.raises(UnavailableError, match="cannot connect") as error:
        await gateway.send_request("GET", URL(get_client_url(config.get_own_member())), None, 30)
    await gateway.close()
    assert "SSLContext" not in str(error.value)
