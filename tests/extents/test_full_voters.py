"""Full voters keep their reserve while other nodes take uploads."""

import pytest

from fedpace.extents.config import StorageConfig
from fedpace.extents.store import DiskFullError
from tests.support.extent_cluster import VOTERS


async def start_with_full_nodes(start_stores, node_count, full_names):
    cluster = await start_stores(node_count)
    for name in full_names:
        await cluster.stop_node(name)
        await cluster.start_node(name, StorageConfig(reserved_disk_bytes=1 << 60))
    for node in cluster.nodes.values():  # As the heartbeats report.
        node.store.locations.peer_available_bytes.update(dict.fromkeys(full_names, 0))
    return cluster


@pytest.mark.parametrize("kind", ["model", "ledger"])
@pytest.mark.parametrize("node_count", [5, 6])
async def test_full_voter_neither_gets_nor_fetches_a_new_file(start_stores, kind, node_count):
    cluster = await start_with_full_nodes(start_stores, node_count, VOTERS)
    extent = await cluster.append_to_all_holders("node1", kind, [b"weights"])
    failures = await cluster["node2"].repairer.repair_extents([extent])
    assert isinstance(failures.get(extent), DiskFullError)
    assert cluster.list_copies(extent) == list(cluster.members)[len(VOTERS) :]


async def test_voters_use_their_reserve_once_uploads_have_stopped(start_stores):
    cluster = await start_with_full_nodes(start_stores, 4, VOTERS)
    extent = await cluster.append_to_all_holders("node1", "model", [b"weights"])
    assert cluster.list_copies(extent) == VOTERS
    cluster.corrupt_copy("node2", extent)
    assert await cluster["node2"].repairer.repair_extents([extent]) == {}
