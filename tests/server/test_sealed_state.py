"""Snapshots stay small beside an unreadable payload."""

import numpy as np

from fedpace.history.reader import read_sealed_state
from fedpace.ledger.seal_pages import get_last_seal
from tests.server.test_lost_data import damage_files
from tests.support.installations import restart_node, run_fedpace
from tests.support.traffic import (
    FAST_SETTINGS,
    call_admin,
    open_device,
    run_json,
    upload_and_resolve,
)
from tests.support.waiting import wait_until


async def read_last_snapshot(client):
    source = await client.open_history()
    return await read_sealed_state(source.read_extent, get_last_seal(source.history.seals))


def test_unreadable_payload_keeps_no_later_update_in_the_state(start_cluster):
    held = ["minimum_interval_seconds=300", "maximum_interval_seconds=300", "seal_bytes=1024"]
    cluster = start_cluster(settings=[*FAST_SETTINGS, *held])
    connection = cluster.connection
    with open_device(connection, "meter") as device:
        device.upload_update(device.check_in(), np.ones(64, np.float32), sample_count=1)
        damage_files(cluster, "payload-*")
        run_fedpace("config", "set", cluster.directory, *FAST_SETTINGS, "--yes")
        upload_and_resolve(connection, "other meter")
        receipts = [upload_and_resolve(connection, "meter") for _ in range(10)]
        wait_until(lambda: call_admin(connection, read_last_snapshot).metadata.version >= 9)
        state = call_admin(connection, read_last_snapshot)
        assert (
            len(state.updates) == len(state.metadata.segments) == state.updates.pending_count <= 2
        )

        restart_node(cluster, "node1")
        assert device.get_receipt(0).status == "pending"
        assert [device.get_receipt(item.base_version).version for item in receipts] == [
            *range(2, 12)
        ]
        run_fedpace("config", "set", cluster.directory, "payload_deadline_seconds=0.1", "--yes")
        wait_until(lambda: device.get_receipt(0).status != "pending")
        for _ in range(5):
            upload_and_resolve(connection, "meter")
        wait_until(lambda: call_admin(connection, read_last_snapshot).metadata.version >= 14)
        restart_node(cluster, "node1")
        assert device.get_receipt(0).reason == "payload_unavailable"
    assert run_json("verify", cluster.directory)["update_count"] == 16
