"""A cold start works during the rolling upgrade from release 0.3.0."""

import contextlib

import pytest

from tests.support.etcd_cluster import NAMES, EtcdCluster


@pytest.mark.parametrize("old_release", [3], indirect=True)
@pytest.mark.parametrize(
    ("old_name", "lagging_name"),
    [("node1", "node1"), ("node2", "node1"), ("node2", "node3")],
    ids=["old_coordinator", "old_first_member", "old_second_member"],
)
async def test_cold_start_with_one_old_voter(old_release, tmp_path, old_name, lagging_name):
    """The two members that do not lag have equal logs, and start in the order of their names."""
    new_names = [name for name in NAMES if name != old_name]
    async with contextlib.aclosing(EtcdCluster(tmp_path, has_fixed_voters=True)) as cluster:
        await cluster.initialize_log()
        cluster.kill_nodes(lagging_name)
        await cluster.append_records(10)
        cluster.kill_nodes(*cluster.processes)
        cluster.start_nodes(old_name, TEST_RELEASE_DIRECTORY=str(old_release.directory))
        cluster.start_nodes(*new_names)
        await cluster.verify_recovery()
