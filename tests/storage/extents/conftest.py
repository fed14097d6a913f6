from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

import pytest

from fedpace.storage.config import StorageConfig
from tests.support.extent_cluster import ExtentCluster, StartStores


@pytest.fixture
async def start_stores(tmp_path: Path) -> AsyncIterator[StartStores]:
    """Start `node_count` stores. Keyword arguments are StorageConfig fields."""
    clusters = []

    async def start_cluster(node_count: int = 3, **config: Any) -> ExtentCluster:
        cluster = ExtentCluster(
            tmp_path, node_count, StorageConfig(reserved_disk_bytes=0, **config)
        )
        clusters.append(cluster)
        for name in cluster.members:
            await cluster.start_node(name)
        return cluster

    yield start_cluster
    for cluster in clusters:
        await cluster.close()
