from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

import pytest

from fedpace.extents.config import StorageConfig
from tests.support.extent_cluster import ExtentCluster, StartStores
from tests.support.maintained_cluster import MaintainedCluster, StartMaintained


@pytest.fixture
async def start_stores(tmp_path: Path) -> AsyncIterator[StartStores]:
    """Start `node_count` stores. Keyword arguments are StorageConfig fields."""
    clusters = []

    async def start_cluster(node_count: int = 3, domains: str = "", **config: Any) -> ExtentCluster:
        cluster = ExtentCluster(
            tmp_path, node_count, StorageConfig(reserved_disk_bytes=0, **config), domains
        )
        clusters.append(cluster)
        for name in cluster.members:
            await cluster.start_node(name)
        return cluster

    yield start_cluster
    for cluster in clusters:
        await cluster.close()


@pytest.fixture
async def start_maintained(start_stores: StartStores) -> AsyncIterator[StartMaintained]:
    """As `start_stores`, with a ledger and maintenance. Each extent gets its own file."""
    clusters = []

    async def start_cluster(node_count: int = 3, **config: Any) -> MaintainedCluster:
        config.setdefault("max_file_bytes", 1)
        clusters.append(MaintainedCluster(await start_stores(node_count, **config)))
        await clusters[-1].start()
        return clusters[-1]

    yield start_cluster
    for cluster in clusters:
        await cluster.close()
