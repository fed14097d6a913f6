"""What a released version stored must open and replay in this one.

A failure after a change to a built-in policy means that the change needs a new policy name.
"""

import shutil
import tarfile
import time

import msgspec
import pytest

from fedpace.deployment.launcher import LocalCluster
from fedpace.protocol.messages import Receipt
from tests.compatibility.create_fixture import RELEASES_DIRECTORY
from tests.server.test_wrong_clock import start_with_clock_ahead
from tests.support.installations import create_test_installation, run_fedpace
from tests.support.traffic import call_admin, open_device, run_json, upload_and_resolve

RELEASES = ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"]


def install_data(data_directory, installation):
    create_test_installation(installation)
    shutil.rmtree(installation / "node1" / "data")
    shutil.move(data_directory, installation / "node1")


@pytest.mark.parametrize("source", ["data", "export"])
@pytest.mark.parametrize("release", RELEASES)
def test_release_opens_with_its_receipts_and_replays(tmp_path, release, source):
    with tarfile.open(RELEASES_DIRECTORY / f"{release}.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    content = (tmp_path / "receipts.json").read_bytes()
    receipts = msgspec.json.decode(content, type=list[tuple[str, Receipt]])
    last_version, installation = receipts[0][1].current_version, tmp_path / "installation"
    if source == "data":
        install_data(tmp_path / "data", installation)
    else:
        run_fedpace("import", tmp_path / "export", installation, "--base-port", 0, "--keep-version")

    with LocalCluster(installation) as cluster:
        for device_id, expected in receipts:
            with open_device(cluster.connection, device_id) as device:
                assert device.get_receipt(expected.base_version) == expected
        run_fedpace("resume", installation)
        assert upload_and_resolve(cluster.connection, "new meter").version == last_version + 1
        report = run_json("verify", installation)
    assert report["verified_version_count"] == last_version + 2
    assert report["update_count"] == 1 + sum(item.status == "applied" for _, item in receipts)


def test_restored_version_of_an_earlier_release_keeps_its_rounded_form(tmp_path):
    with tarfile.open(RELEASES_DIRECTORY / "0.2.0.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    run_fedpace(
        "import", tmp_path / "export", tmp_path / "new", "--base-port=0", "--next-version=999"
    )
    with LocalCluster(tmp_path / "new") as cluster:
        imported = call_admin(cluster.connection, lambda client: client.get_metadata()).inference
        assert imported.compact is not None
        for version in (100, 999):
            run_fedpace("rollback", cluster.directory, version, "--yes")
            served = call_admin(cluster.connection, lambda client: client.get_metadata()).inference
            assert served.compact is not None
            assert (served.compact == imported.compact) == (version == 999)
        run_fedpace("verify", cluster.directory)


def test_wrong_clock_at_the_first_start_with_this_release_moves_no_ledger_time(tmp_path):
    with tarfile.open(RELEASES_DIRECTORY / "0.2.0.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    install_data(tmp_path / "data", tmp_path / "installation")
    cluster = LocalCluster(tmp_path / "installation")
    try:
        start_with_clock_ahead(cluster, tmp_path, lead_days=4000)
        metadata = call_admin(cluster.connection, lambda client: client.get_metadata())
    finally:
        cluster.stop_nodes()
    assert metadata.time_seconds < time.time()
    assert round((metadata.clock.reading.wall_seconds - time.time()) / 86400) == 4000
