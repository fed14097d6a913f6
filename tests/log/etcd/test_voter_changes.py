"""The membership protocol on real etcd members: the model's counterexamples lose nothing."""

import asyncio
import contextlib
import signal

import pytest

from fedpace.errors import UnavailableError
from fedpace.log.etcd import membership
from fedpace.log.etcd.roster import read_roster_file
from fedpace.log.ledger_log import Manifest
from tests.support.etcd_cluster import NAMES, EtcdCluster
from tests.support.etcd_damage import shift_applied_index, start_on_full_disk
from tests.support.waiting import poll_until, wait_until_async


@pytest.fixture
async def cluster(request, tmp_path):
    spare_count = getattr(request, "param", 2)
    async with contextlib.aclosing(EtcdCluster(tmp_path, spare_count=spare_count)) as cluster:
        await cluster.initialize_log()
        await cluster.append_records(10)
        yield cluster


def read_stored_names(cluster, name):
    roster = read_roster_file(cluster.get_directory(name).roster_path)
    return roster and roster.voter_names


async def replace_voter(cluster, name, spare_name):
    cluster.start_nodes(spare_name)
    await cluster.wait_for_status(spare_name, lambda status: status.roster_epoch)
    cluster.kill_nodes(name)
    await cluster.remove_voter(name)
    await cluster.invite_node(spare_name)
    await cluster.wait_for_status(spare_name, lambda status: status.is_running)
    await cluster.append_records(5)


async def assert_no_member_starts(cluster, names, expected_reason):
    for name in names:
        await cluster.wait_for_status(name, lambda status: expected_reason in status.reason)
    assert not any(map(cluster.list_children, names))


async def test_pair_restarts_with_an_old_disk_and_the_removed_voter_returns(cluster):
    cluster.save_running_disk("node1")
    cluster.kill_nodes("node3")
    await cluster.remove_voter("node3")
    await cluster.append_records(5)
    cluster.kill_nodes("node1", "node2")
    cluster.restore_disk("node1")
    # These two would be a majority of the only roster that they know.
    cluster.start_nodes("node1", "node3")
    await assert_no_member_starts(cluster, ["node1", "node3"], "needs node2 (")
    cluster.kill_nodes("node3")
    cluster.start_nodes("node2")
    await cluster.verify_recovery(["node1", "node2"])
    assert read_stored_names(cluster, "node1") == ["node1", "node2"]
    cluster.start_nodes("node3")
    await cluster.verify_recovery()


async def test_pair_restarts_with_a_database_on_which_etcd_hangs(cluster):
    cluster.kill_nodes("node3")
    await cluster.remove_voter("node3")
    await cluster.append_records(5)
    cluster.kill_nodes("node1", "node2")
    shift_applied_index(cluster.get_directory("node2").snapshot_directory / "db", 1 << 40)
    cluster.start_nodes("node1", "node2", TEST_START_TIMEOUT_SECONDS="8")
    await cluster.verify_recovery(["node1", "node2"])


async def test_former_voters_do_not_impersonate_the_cluster(cluster):
    """The three look like the first cluster with one empty disk, and lack later records."""
    cluster.save_running_disk("node1")
    await replace_voter(cluster, "node3", "node4")
    await replace_voter(cluster, "node2", "node5")
    cluster.kill_nodes("node1", "node4", "node5")
    cluster.restore_disk("node1")
    cluster.erase_disk("node2")
    cluster.start_nodes(*NAMES)
    await assert_no_member_starts(cluster, NAMES, "also needs node4 and node5")
    cluster.start_nodes("node4", "node5")
    await cluster.verify_recovery(["node1", "node4", "node5"])
    for name in ("node2", "node3"):
        await cluster.wait_for_status(name, lambda status: "to be invited" in status.reason)
        assert not cluster.list_children(name)


@pytest.mark.parametrize("cluster", [3], indirect=True)
async def test_two_old_disks_start_only_if_no_node_knows_better_and_then_exit(cluster):
    """This exceeds the fault bound. node3 was lost first, so its roster is the first one too."""
    current_names = ["node4", "node5", "node6"]
    for name in ("node1", "node2"):
        cluster.save_running_disk(name)
    for name, spare_name in zip(reversed(NAMES), current_names, strict=True):
        await replace_voter(cluster, name, spare_name)
    for name in ("node1", "node2"):
        cluster.restore_disk(name)
    for name in NAMES:
        cluster.save_disk(name)
    cluster.start_nodes(*NAMES)
    await assert_no_member_starts(cluster, NAMES, "to be invited")

    cluster.kill_nodes(*NAMES)
    cluster.signal_nodes(signal.SIGSTOP, *current_names)
    for name in NAMES:
        cluster.restore_disk(name)
    cluster.start_nodes(*NAMES)
    await cluster.wait_until_running()
    cluster.signal_nodes(signal.SIGCONT, *current_names)
    rosters = cluster.create_rosters()
    rosters.stored = read_roster_file(cluster.get_directory("node6").roster_path)
    rosters.adopt_roster(rosters.stored)
    await asyncio.gather(*(rosters.send_roster(cluster.voters[name]) for name in NAMES))
    for name in NAMES:
        assert await cluster.wait_for_exit(name) == 1
        assert "formed a second cluster" in (cluster.directory / f"{name}.log").read_text()


async def test_pair_with_an_empty_disk_starts_once_the_others_are_declared_lost(cluster):
    cluster.kill_nodes("node3")
    await cluster.remove_voter("node3")
    await cluster.append_records(5)
    cluster.kill_nodes("node1", "node2")
    cluster.erase_disk("node1")
    cluster.start_nodes("node1", "node2", "node4")
    await assert_no_member_starts(cluster, ["node1", "node2"], "also needs node3 and node5")
    path = cluster.get_directory("node2").lost_nodes_path
    path.write_text("node3, node5\r\n")
    await cluster.verify_recovery(["node1", "node2"])
    assert not path.exists()


async def test_concurrent_removals_leave_two_voters(cluster):
    changes = [cluster.create_changes() for _ in NAMES]
    removals = (item.remove_voter(name, {}) for item, name in zip(changes, NAMES, strict=True))
    await asyncio.gather(*removals, return_exceptions=True)
    current = await poll_until(cluster.create_changes().finish_change)
    names = sorted(member.name for member in current.voting_members)
    assert len(names) >= 2
    assert set(names) <= set(current.state.roster.voter_names)
    await cluster.append_records(1)


async def test_voter_that_was_removed_while_paused_waits_for_an_invitation(cluster):
    cluster.signal_nodes(signal.SIGSTOP, "node3")
    await cluster.remove_voter("node3")
    await cluster.append_records(5)
    cluster.signal_nodes(signal.SIGCONT, "node3")
    await cluster.wait_for_status("node3", lambda status: "to be invited" in status.reason)
    await asyncio.sleep(1)
    assert not cluster.list_children("node3")
    with pytest.raises(UnavailableError, match="cannot leave the voters"):
        await cluster.create_changes().remove_voter("node2", {})
    await cluster.invite_node("node3")
    await cluster.verify_recovery()


async def test_working_voter_does_not_rejoin_while_it_is_being_removed(cluster):
    changes = cluster.create_changes()
    pair = [cluster.voters[name] for name in ("node1", "node2")]
    await changes.isolate_pair(await changes.finish_change(), pair)
    await cluster.wait_for_status("node3", lambda status: not status.is_running)
    await asyncio.sleep(2)  # The remaining steps take this long between distant sites.
    await cluster.remove_voter("node3")
    await cluster.wait_for_status("node3", lambda status: "to be invited" in status.reason)
    assert "etcd is joining" not in (cluster.directory / "node3.log").read_text()


async def test_promotion_waits_until_both_voters_store_the_roster(cluster):
    cluster.kill_nodes("node3")
    await cluster.remove_voter("node3")
    path = cluster.get_directory("node2").roster_path
    path.unlink()
    path.mkdir()  # No file can replace a directory.
    cluster.start_nodes("node4")
    await cluster.invite_node("node4")
    log_path = cluster.directory / "node2.log"
    await wait_until_async(lambda: log_path.read_text().count("cannot store the roster") > 40)
    members = await membership.list_members(cluster.gateway, cluster.voters["node1"])
    assert [member.name for member in members if member.is_learner] == ["node4"]
    path.rmdir()
    await cluster.verify_recovery(["node1", "node2", "node4"])


@pytest.mark.parametrize("failpoint", ["gate.before_promotion_record", "gate.before_promote"])
async def test_another_spare_takes_over_an_interrupted_promotion(cluster, failpoint):
    cluster.kill_nodes("node3")
    await cluster.remove_voter("node3")
    cluster.start_nodes("node4", FEDPACE_FAILPOINT=failpoint)
    await cluster.invite_node("node4")
    assert await cluster.wait_for_exit("node4") == -signal.SIGKILL
    await replace_voter(cluster, "node4", "node5")
    cluster.kill_nodes("node1", "node2", "node5")
    cluster.start_nodes("node1", "node2", "node5")
    await cluster.verify_recovery(["node1", "node2", "node5"])


async def test_trim_keeps_the_state_of_the_voters(cluster):
    cluster.kill_nodes("node3")
    await cluster.remove_voter("node3")
    expected = (await cluster.create_changes().read_membership()).state
    await cluster.log.trim_records(Manifest(5, b"second"))
    assert await cluster.log.read_manifest() == Manifest(5, b"second")
    assert (await cluster.create_changes().read_membership()).state == expected


async def test_fixed_voters_rejoin_and_become_removable_once_recorded(tmp_path):
    async with contextlib.aclosing(EtcdCluster(tmp_path, has_fixed_voters=True)) as cluster:
        await cluster.initialize_log()
        changes = cluster.create_changes()
        cluster.kill_nodes("node3")
        await cluster.append_records(5)
        await changes.start_recording(cluster.voters.values())
        with pytest.raises(UnavailableError, match="voters are fixed"):
            await changes.remove_voter("node3", {})
        cluster.start_nodes("node3")
        await cluster.verify_recovery()
        assert [read_stored_names(cluster, name) for name in NAMES] == [None] * 3

        await changes.start_recording(cluster.voters.values())
        with pytest.raises(UnavailableError, match="cannot leave the voters"):
            await changes.remove_voter("node3", {})
        await changes.start_recording(cluster.voters.values())
        cluster.kill_nodes("node3")
        await cluster.remove_voter("node3")
        cluster.kill_nodes("node1", "node2")
        cluster.start_nodes("node1", "node2")
        await cluster.verify_recovery(["node1", "node2"])


async def test_roster_regains_the_removed_voter_that_a_cold_start_needed(cluster):
    """etcd has the smaller roster, but no file has it yet. node2's disk is then full."""
    paths = [cluster.get_directory(name).roster_path for name in ("node1", "node2")]
    content = paths[0].read_bytes()
    cluster.kill_nodes("node3")
    await cluster.remove_voter("node3")
    await cluster.append_records(5)
    cluster.kill_nodes("node1", "node2")
    for path in paths:
        path.write_bytes(content)
    start_on_full_disk(cluster, "node2")
    cluster.start_nodes("node1", "node3")
    await cluster.wait_until_running(["node1", "node3"])
    await cluster.append_records(5)
    assert {tuple(read_stored_names(cluster, name)) for name in ("node1", "node3")} == {NAMES}
    cluster.kill_nodes("node2")
    cluster.start_nodes("node2")
    await cluster.verify_recovery()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a full disk stores no larger roster")
async def test_removed_voter_replaces_a_full_disk_of_the_pair_in_a_cold_start(cluster):
    cluster.kill_nodes("node3")
    await cluster.remove_voter("node3")
    cluster.kill_nodes("node1", "node2")
    start_on_full_disk(cluster, "node2")
    cluster.start_nodes("node1", "node3")
    await cluster.wait_for_status(
        "node1", lambda status: status.is_running or "only node=node1 has" in status.reason
    )
    assert (await cluster.read_status("node1")).is_running
