import contextlib
from collections.abc import AsyncIterator
from pathlib import Path

import pytest

from tests.support.etcd_cluster import EtcdCluster


@pytest.fixture
async def new_cluster(tmp_path: Path) -> AsyncIterator[EtcdCluster]:
    async with contextlib.aclosing(EtcdCluster(tmp_path)) as cluster:
        yield cluster


@pytest.fixture
async def cluster(new_cluster: EtcdCluster) -> EtcdCluster:
    await new_cluster.initialize_log()
    await new_cluster.append_records(10)
    return new_cluster
