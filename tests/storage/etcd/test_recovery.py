"""Disaster recovery reads every record on a single surviving disk."""

from pathlib import Path

import pytest

from fedpace.errors import InputError
from fedpace.storage.etcd.recovery import open_offline_log
from tests.support.etcd_cluster import EtcdCluster, read_records


def list_files(directory: Path) -> dict[Path, int]:
    return {path: path.stat().st_mtime_ns for path in directory.rglob("*")}


async def test_single_disk_yields_all_its_records(cluster: EtcdCluster):
    # The log then holds a removal, a learner and a promotion.
    cluster.kill_nodes("node3")
    cluster.start_nodes("node3")
    await cluster.wait_until_running()
    cluster.kill_nodes("node1")
    await cluster.crash_at_failpoint("node1", "gate.after_add")
    await cluster.append_records(5)
    cluster.kill_nodes("node2", "node3")
    for name in ("node2", "node3"):
        directory = cluster.directory / name
        files = list_files(directory)
        async with open_offline_log(directory, cluster.voters[name], cluster.tls) as log:
            cluster.verify_records(await read_records(log, 0, await log.read_head()))
        assert list_files(directory) == files

    cluster.erase_disk("node1")
    with pytest.raises(InputError, match="holds no etcd log"):
        async with open_offline_log(
            cluster.directory / "node1", cluster.voters["node1"], cluster.tls
        ):
            pass
