"""All first voters have been replaced, and return with two old disks: one beyond the fault bound.

node3 is replaced first, so its own disk knows no later voter either.
"""

import asyncio
import contextlib
import filecmp
import shutil
import signal

import pytest

from fedpace.log.etcd.roster import read_roster_file
from tests.support.etcd_cluster import NAMES, EtcdCluster
from tests.support.etcd_rosters import assert_no_member_starts, replace_voter

CURRENT_NAMES = ("node4", "node5", "node6")


class SecondClusterError(Exception):
    pass


@pytest.fixture
async def cluster(tmp_path):
    async with contextlib.aclosing(EtcdCluster(tmp_path, spare_count=3)) as cluster:
        await cluster.initialize_log()
        await cluster.append_records(10)
        yield cluster


async def replace_all_voters(cluster):
    for name, spare_name in zip(reversed(NAMES), CURRENT_NAMES, strict=True):
        await replace_voter(cluster, name, spare_name)
    for name in ("node1", "node2"):
        cluster.restore_disk(name)


async def wait_for_start_or_refusal(cluster):
    """Return whether the first voters run."""
    await cluster.wait_for_status(
        "node1", lambda status: status.is_running or "also needs" in status.reason
    )
    return (await cluster.read_status("node1")).is_running


async def test_old_disks_of_an_idle_cluster_do_not_start_while_the_current_voters_answer(cluster):
    """The three logs can be equal, so only the other nodes' rosters show that they are old."""
    for name in ("node1", "node2"):
        cluster.save_running_disk(name)
    await replace_all_voters(cluster)
    cluster.start_nodes(*NAMES)
    await assert_no_member_starts(cluster, NAMES, "to be invited")


async def test_old_disks_from_different_times_wait_for_a_spare_node(cluster):
    for name in ("node1", "node2"):
        cluster.save_running_disk(name)
    await cluster.append_records(5)
    await replace_all_voters(cluster)
    cluster.signal_nodes(signal.SIGSTOP, *CURRENT_NAMES)
    cluster.start_nodes(*NAMES)
    await assert_no_member_starts(cluster, NAMES, "also needs 1 of node4 and node5 and node6")
    cluster.signal_nodes(signal.SIGCONT, *CURRENT_NAMES)
    await assert_no_member_starts(cluster, NAMES, "to be invited")
    await cluster.verify_recovery(CURRENT_NAMES)


@pytest.mark.parametrize("is_declared_lost", [False, True])
async def test_one_old_disk_beside_a_lagging_voter_starts_with_one_spare(cluster, is_declared_lost):
    cluster.save_running_disk("node1")
    cluster.kill_nodes("node2")
    await cluster.append_records(5)
    cluster.kill_nodes("node1", "node3")
    cluster.restore_disk("node1")
    cluster.start_nodes(*NAMES)
    assert not await wait_for_start_or_refusal(cluster)
    if is_declared_lost:
        cluster.get_directory("node3").lost_nodes_path.write_text("node4")
    else:
        cluster.start_nodes("node4")
    await cluster.verify_recovery()


@pytest.mark.xfail(
    strict=True, raises=SecondClusterError, reason="no evidence: see the test's docstring"
)
async def test_old_disks_from_one_instant_form_no_second_cluster(cluster):
    """Two histories leave the same bytes on the three disks, and no other node answers in either.

    In the first, all nodes have crashed and only the voters are back, so guarantee 16 requires a
    start. In the second, that start forms a second cluster, which must exit once it can know.
    """
    cluster.signal_nodes(signal.SIGSTOP, *NAMES)
    crashed_directory = cluster.directory / "node-copies"
    for name in NAMES:
        shutil.copytree(cluster.directories[name], crashed_directory / name)
    for name in ("node1", "node2"):
        cluster.save_disk(name)
    cluster.kill_nodes("node3")
    cluster.signal_nodes(signal.SIGCONT, "node1", "node2")
    await replace_all_voters(cluster)
    paths = [path for path in crashed_directory.rglob("*") if path.is_file()]
    for path in paths:
        assert filecmp.cmp(path, cluster.directory / path.relative_to(crashed_directory), False)
    assert sum(path.suffix == ".wal" for path in paths) == len(NAMES)

    cluster.signal_nodes(signal.SIGSTOP, *CURRENT_NAMES)
    cluster.start_nodes(*NAMES)
    if not await wait_for_start_or_refusal(cluster):
        return
    await cluster.wait_until_running()
    cluster.signal_nodes(signal.SIGCONT, *CURRENT_NAMES)
    rosters = cluster.create_rosters()
    rosters.stored = read_roster_file(cluster.get_directory("node6").roster_path)
    rosters.adopt_roster(rosters.stored)
    await asyncio.gather(*(rosters.send_roster(cluster.voters[name]) for name in NAMES))
    for name in NAMES:
        assert await cluster.wait_for_exit(name) == 1
        assert "formed a second cluster" in (cluster.directory / f"{name}.log").read_text()
    raise SecondClusterError


async def test_voters_that_crashed_at_one_instant_start_without_a_spare_node(cluster):
    """The first history of the test above."""
    cluster.signal_nodes(signal.SIGSTOP, *NAMES)
    cluster.kill_nodes(*NAMES)
    cluster.start_nodes(*NAMES)
    await cluster.verify_recovery()
