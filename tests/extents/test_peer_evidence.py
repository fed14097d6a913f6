"""The publisher's decisions that need what other nodes can reach or store."""

import asyncio
from unittest.mock import Mock

import msgspec
import pytest

from fedpace.deployment.ports import find_free_ports
from fedpace.server.publication.missing_segments import MissingSegments
from fedpace.server.replica.heartbeats import HeartbeatMonitor
from tests.support.maintained_cluster import StartMaintained
from tests.support.waiting import wait_until_async


async def test_segment_is_found_through_another_voter(start_maintained: StartMaintained) -> None:
    cluster = await start_maintained(6)
    store, extent = cluster.stores["node1"], await cluster.upload_update("node4")
    members, (sequence,) = dict(cluster.stores.members), cluster.metadata.segments
    for name, closed_port in zip(("node4", "node5", "node6"), find_free_ports(3), strict=True):
        members[name] = msgspec.structs.replace(members[name], peer_port=closed_port)
    store.set_members(members)
    missing = MissingSegments(cluster.get_replica(), store)
    missing.add_sequences([sequence])
    await missing.search_segments()
    assert await missing.fetch_segment(sequence, extent) == await cluster.stores["node4"].read(
        extent
    )


async def test_full_disk_of_another_node_makes_a_seal_due(
    start_maintained: StartMaintained, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster, monitors = await start_maintained(), {}
    for name, node in cluster.stores.nodes.items():
        monitors[name] = HeartbeatMonitor(cluster.get_replica(name), node.client, node.store)
        monitors[name].register_handler(node.server, lambda: True)
    store = cluster.stores["node1"]
    assert not store.is_disk_space_low(1000)
    monkeypatch.setattr(
        cluster.stores["node3"].locations.disk.space, "has_free_space", lambda: False
    )
    task = asyncio.create_task(monitors["node1"].run())
    try:
        await wait_until_async(lambda: store.is_disk_space_low(1000))
    finally:
        task.cancel()
        await asyncio.wait([task])


async def test_segment_is_lost_only_after_it_was_unreadable_for_the_whole_deadline(
    start_maintained: StartMaintained, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster, clock = await start_maintained(1), Mock(monotonic=Mock(return_value=0.0))
    monkeypatch.setattr("fedpace.server.publication.missing_segments.time", clock)
    cluster.stores.corrupt_copy("node1", await cluster.upload_update())
    missing = MissingSegments(cluster.get_replica(), cluster.stores["node1"])
    missing.add_sequences(sequences := set(cluster.metadata.segments))
    deadline_seconds = cluster.metadata.settings.payload_deadline_seconds
    for seconds, expected in ((deadline_seconds - 1, set()), (deadline_seconds, sequences)):
        clock.monotonic.return_value = seconds
        await missing.search_segments()
        assert missing.get_lost_sequences() == expected
