"""The membership protocol on real etcd members: the model's counterexamples lose nothing."""

import asyncio
import contextlib
import signal
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from fedpace.errors import UnavailableError
from fedpace.log.etcd import keyspace, membership
from fedpace.log.etcd.candidacy import Candidacy
from fedpace.log.etcd.directory import MemberDirectory
from fedpace.log.etcd.gate_client import GateClient
from fedpace.log.etcd.gate_messages import RosterMessage, StartCommand, SupervisorStatus
from fedpace.log.etcd.gateway import RangeResponse
from fedpace.log.etcd.roster import create_roster, read_roster_file, write_roster_file
from fedpace.log.etcd.roster_tracker import RosterTracker
from fedpace.log.etcd.voter_changes import Membership, VoterChanges
from fedpace.log.ledger_log import Manifest
from tests.support.etcd_cluster import NAMES, EtcdCluster, create_voter
from tests.support.etcd_damage import shift_applied_index, start_on_full_disk
from tests.support.etcd_rosters import assert_no_member_starts, read_stored_names, replace_voter
from tests.support.waiting import poll_until, wait_until_async


@pytest.fixture
async def cluster(tmp_path):
    async with contextlib.aclosing(EtcdCluster(tmp_path, spare_count=2)) as cluster:
        await cluster.initialize_log()
        await cluster.append_records(10)
        yield cluster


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


async def remove_spares_from_roster(cluster):
    changes = cluster.create_changes()

    async def update_roster():
        state = (await changes.finish_change()).state
        roster = state.roster.replace_nodes(state.roster.voters, state.roster.voter_names)
        await changes.update_nodes(state, roster)
        return roster

    roster = await poll_until(update_roster)
    for name in roster.voter_names:
        await cluster.wait_for_status(name, lambda status: status.roster_epoch == roster.epoch)
    return roster


@pytest.mark.parametrize("disk", ["empty", "old"])
async def test_cold_start_informs_a_voter_that_knows_only_former_voters(cluster, disk):
    """node1 answers from the start, so the other two have no absent voter to search for."""
    await remove_spares_from_roster(cluster)
    cluster.save_running_disk("node1")
    await replace_voter(cluster, "node3", "node4")
    await replace_voter(cluster, "node2", "node5")
    roster = await remove_spares_from_roster(cluster)
    cluster.kill_nodes(*roster.voter_names)
    cluster.erase_disk("node1") if disk == "empty" else cluster.restore_disk("node1")
    cluster.start_nodes("node4", "node5")
    await assert_no_member_starts(cluster, ["node4", "node5"], "needs node1 (")
    cluster.signal_nodes(signal.SIGSTOP, "node4", "node5")
    cluster.start_nodes("node1")
    await assert_no_member_starts(cluster, ["node1"], "needs node2 and node3 (")
    cluster.signal_nodes(signal.SIGCONT, "node4", "node5")
    await cluster.verify_recovery(roster.voter_names)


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


async def test_starting_member_reports_the_nodes_that_are_declared_lost(cluster):
    cluster.kill_nodes("node3", "node1", "node2")
    cluster.start_nodes("node2")
    client = GateClient("client", [cluster.voters["node2"]], cluster._peer_client, {})
    report = await poll_until(lambda: client.stop_member("node2"))
    cluster.get_directory("node2").lost_nodes_path.write_text("node5")
    await client.start_member("node2", StartCommand(report.nonce, is_first=True))
    await cluster.wait_for_status("node2", lambda status: status.process_id is not None)
    assert (await cluster.read_status("node2")).lost_names == ["node5"]


async def test_pair_commits_during_the_removal_of_a_member_whose_stream_is_full(cluster):
    """The leader's write to the paused member blocks for 5 s, and a barrier's timeout is 3 s."""
    leader_name = await cluster.find_leader()
    silent_name, follower_name = (name for name in NAMES if name != leader_name)
    cluster.signal_nodes(signal.SIGSTOP, silent_name)
    request = {"key": bytes(1 << 19)}  # It deletes nothing. 8 MiB exceed both socket buffers.
    leader = cluster.voters[leader_name]
    for _ in range(16):
        await cluster.gateway.call(leader, "kv/deleterange", request, RangeResponse)
    removal = asyncio.create_task(cluster.remove_voter(silent_name))
    while not removal.done():
        for name in (leader_name, follower_name):
            await keyspace.commit_barrier(cluster.gateway, cluster.voters[name])
        await asyncio.sleep(0.05)
    await removal
    await cluster.verify_recovery(sorted([leader_name, follower_name]))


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

    async def isolate_pair():
        return await changes.isolate_pair(await changes.finish_change(), pair)

    await poll_until(isolate_pair)  # A node also repeats it if etcd does not answer.
    await cluster.wait_for_status("node3", lambda status: not status.is_running)
    await asyncio.sleep(2)  # The remaining steps take this long between distant sites.
    await cluster.remove_voter("node3")
    await cluster.wait_for_status("node3", lambda status: "to be invited" in status.reason)
    assert "etcd is joining" not in (cluster.directory / "node3.log").read_text()


async def test_restarted_voter_does_not_rejoin_while_another_node_removes_it():
    voters = {name: create_voter(name) for name in NAMES}
    client = AsyncMock(node_name="node1", voters=voters)
    client.get_other_voters = lambda: [voters["node1"], voters["node2"]]
    changes = VoterChanges(None, client, Mock(list_voters=lambda: list(voters.values())), None)
    current = Membership(None, [])
    candidacy = Candidacy(voters["node3"], AsyncMock(), client, Mock(), AsyncMock(state=None))
    candidacy._changes.finish_change.return_value = current
    client.read_statuses.side_effect = lambda: dict.fromkeys(
        NAMES[:2], SupervisorStatus("running", "", "", removed_name=changes.removed_name)
    )

    async def fail_during_removal():
        assert await candidacy.read_quorum_of_others() is None
        raise UnavailableError("no quorum")

    changes.finish_change = fail_during_removal
    with pytest.raises(UnavailableError):
        await changes.remove_voter("node3", {})
    assert await candidacy.read_quorum_of_others() is current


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


async def test_removed_voter_replaces_a_full_disk_of_the_pair_in_a_cold_start(cluster):
    cluster.kill_nodes("node3")
    await cluster.remove_voter("node3")
    cluster.kill_nodes("node1", "node2")
    start_on_full_disk(cluster, "node2")
    cluster.save_disk("node1")
    cluster.start_nodes("node1")
    await cluster.wait_for_status("node1", lambda status: "only node=node1 has" in status.reason)
    assert read_stored_names(cluster, "node1") == ["node1", "node2"]
    cluster.start_nodes("node3")
    await cluster.wait_until_running(["node1", "node3"])
    await cluster.append_records(5)

    # Only node3 has these records now, and only node2's file says so.
    cluster.kill_nodes(*NAMES)
    cluster.restore_disk("node1")
    cluster.start_nodes("node1", "node2")
    await assert_no_member_starts(cluster, ["node1", "node2"], "needs node3 (")
    cluster.start_nodes("node3", "node4")
    await cluster.verify_recovery()


async def test_removed_voter_gets_no_vote_unless_the_full_disk_stores_that(cluster):
    cluster.kill_nodes("node3")
    await cluster.remove_voter("node3")
    cluster.kill_nodes("node1", "node2")
    path = cluster.get_directory("node2").roster_path.with_suffix(".next")
    path.unlink()
    path.mkdir()
    start_on_full_disk(cluster, "node2")
    cluster.start_nodes("node1", "node3")
    await cluster.wait_for_status("node1", lambda status: "cannot store the" in status.reason)
    assert not cluster.list_children("node3")


async def test_etcd_supersedes_a_provisional_roster_that_no_cold_start_used(cluster):
    cluster.kill_nodes("node3")
    await cluster.remove_voter("node3")
    state = (await cluster.create_changes().read_membership()).state
    cluster.kill_nodes("node1", "node2")
    provisional = state.build_cold_start_roster(["node1", "node2"], "node3")
    write_roster_file(cluster.get_directory("node2").roster_path, provisional)
    cluster.start_nodes(*NAMES)
    await cluster.verify_recovery()
    for name in NAMES:
        roster = read_roster_file(cluster.get_directory(name).roster_path)
        assert (roster.epoch > provisional.epoch, roster.is_provisional) == (True, False)


async def test_cold_start_restores_a_voter_whose_successor_no_file_names(cluster):
    """etcd's roster already has node4 as a learner in place of node3. node2's disk is then full."""
    paths = [cluster.get_directory(name).roster_path for name in ("node1", "node2")]
    content = paths[0].read_bytes()
    cluster.kill_nodes("node3")
    await cluster.remove_voter("node3")
    cluster.start_nodes("node4", FEDPACE_FAILPOINT="gate.before_promote")
    await cluster.invite_node("node4")
    assert await cluster.wait_for_exit("node4") == -signal.SIGKILL
    cluster.kill_nodes("node1", "node2", "node4")
    for path in paths:
        path.write_bytes(content)
    start_on_full_disk(cluster, "node2")
    cluster.start_nodes("node1", "node3")
    await cluster.wait_until_running(["node1", "node3"])
    state = (await poll_until(cluster.create_changes().finish_change)).state
    assert state.roster.voter_names == list(NAMES)
    assert {tuple(read_stored_names(cluster, name)) for name in NAMES} == {NAMES}


async def test_moved_voter_with_an_empty_disk_accepts_a_roster_with_its_old_address(tmp_path):
    voters = [create_voter(name) for name in NAMES]
    moved, roster = msgspec.structs.replace(voters[0], host="127.0.0.2"), create_roster(voters)
    rosters = RosterTracker(MemberDirectory(tmp_path), moved, [moved, *voters[1:]], None, Mock())
    for caller, is_accepted in ((create_voter("node2"), False), (voters[1], True)):
        message = RosterMessage(caller, roster, roster.cluster_token)
        await rosters.answer_call(msgspec.msgpack.encode(message))
        assert (rosters.newest == roster) == is_accepted


def test_roster_file_is_replaced_without_allocating_space(tmp_path):
    path, roster = tmp_path / "roster", create_roster(map(create_voter, NAMES))
    write_roster_file(path, roster)
    reserve = path.with_suffix(".next").stat()
    write_roster_file(path, roster.raise_epoch())
    assert read_roster_file(path) == roster.raise_epoch()
    assert path.stat().st_ino == reserve.st_ino
    assert path.stat().st_size < 512 * reserve.st_blocks
