"""An operator's promise: some time after a device's last upload, no file has its update."""

import numpy as np
import pytest

from tests.support.installations import run_fedpace
from tests.support.traffic import (
    FAST_SETTINGS,
    call_admin,
    open_device,
    run_json,
    upload_and_resolve,
)
from tests.support.waiting import wait_until

VALUE = 0.123456


def find_copies(directories):
    paths = []
    for path in (path for directory in directories for path in directory.rglob("payload-*")):
        for file_path in path.iterdir() if path.is_dir() else [path]:
            if np.full(64, VALUE, np.float32).tobytes() in file_path.read_bytes():
                paths.append(file_path)
    return paths


def is_erased(directories):
    try:
        return not find_copies(directories)
    except FileNotFoundError:  # A node deleted it during the search.
        return False


@pytest.mark.parametrize(("node_count", "has_archive"), [(1, False), (3, True)])
def test_update_of_an_idle_installation_is_erased(start_cluster, tmp_path, node_count, has_archive):
    settings = [*FAST_SETTINGS, "retention.erase_after_days=1"]
    cluster = start_cluster(
        node_count=node_count,
        settings=settings + [f"retention.archive_url={tmp_path}"] * has_archive,
        node_assignments=["storage.max_file_age_seconds=0.5"],
    )
    connection, directories = cluster.connection, [cluster.directory, tmp_path]
    receipt = upload_and_resolve(connection, "household", VALUE)
    upload_and_resolve(connection, "neighbour")
    assert not is_erased(directories)

    run_fedpace(
        "config", "set", cluster.directory, f"retention.erase_after_days={6 / 86400}", "--yes"
    )
    wait_until(lambda: is_erased(directories))
    wait_until(
        lambda: call_admin(connection, lambda client: client.get_metadata()).pruned_version == 2
    )
    with open_device(connection, "household") as device:
        assert device.get_receipt(0).digest == receipt.digest
    run_fedpace("config", "set", cluster.directory, "retention.erase_after_days=0", "--yes")
    assert upload_and_resolve(connection, "neighbour").version == 3
    assert run_json("verify", cluster.directory)["last_version"] == 3
