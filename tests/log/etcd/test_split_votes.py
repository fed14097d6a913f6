"""Exactly one of two candidates pauses after a split vote, as a real etcd member reports it."""

import contextlib
import signal
import subprocess
import sys
import threading

import pytest

from fedpace.log.etcd import membership, split_votes, wal
from fedpace.log.etcd.directory import MemberDirectory
from fedpace.log.etcd.gateway import get_peer_url
from fedpace.log.etcd.process import EtcdProcess
from fedpace.log.etcd.protobuf import encode_fields
from tests.log.membership_model.test_etcd_assumptions import PlainCluster
from tests.support.waiting import poll_until

_VOTE_MESSAGE_TYPE, _HIGHEST_ID = 5, (1 << 64) - 1


@pytest.mark.parametrize(
    ("own_id", "vote", "message_type", "other_id", "expected_result"),
    [
        ("f", "f", "MsgVote", "1a", True),
        ("1a", "1a", "MsgVote", "f", False),
        ("f", "f", "MsgPreVote", "1a", False),
        ("f", "0", "MsgVote", "1a", False),
        ("2f", "f", "MsgVote", "1a", False),
    ],
)
def test_only_the_candidate_with_the_lower_id_yields(
    own_id, vote, message_type, other_id, expected_result
):
    line = (
        f'"msg":"{own_id} [logterm: 3, index: 9, vote: {vote}] rejected {message_type} '
        f'from {other_id} [logterm: 3, index: 9] at term 4"'
    )
    assert split_votes.has_lost_tie(line) == expected_result


@pytest.mark.parametrize(("next_line", "pause_count"), [("", 2), ("f became leader at term 4", 1)])
async def test_candidate_pauses_again_unless_the_tie_has_ended(
    tmp_path, monkeypatch, next_line, pause_count
):
    output = f"f [logterm: 3, index: 9, vote: f] rejected MsgVote from 1a [logterm: 3]\n{next_line}"
    signal_numbers, timers = [], []
    monkeypatch.setattr(
        subprocess.Popen, "send_signal", lambda _, item: signal_numbers.append(item)
    )
    monkeypatch.setattr(threading.Timer, "start", lambda timer: timers.append(timer))
    command = [sys.executable, "-c", f"print({output!r})"]
    await EtcdProcess(command, tmp_path / "etcd.log").wait_for_exit()
    for timer in timers:
        timer.run()
    assert signal_numbers == [signal.SIGSTOP, signal.SIGCONT] * pause_count


async def test_candidate_pauses_when_another_campaigns_in_its_term(tmp_path, monkeypatch):
    async with contextlib.aclosing(PlainCluster(tmp_path)) as cluster:
        cluster.start_member("node1", **{"pre-vote": "false"})  # So it campaigns alone.
        directory, process = MemberDirectory(tmp_path / "node1"), cluster.processes["node1"]
        signal_numbers, send_signal = [], process._process.send_signal

        def record_signal(signal_number):
            send_signal(signal_number)
            signal_numbers.append(signal_number)

        async def request_vote():
            if (state := wal.read_wal_state(directory.wal_directory)) is None:
                return False
            fields = {1: _VOTE_MESSAGE_TYPE, 2: state.member_id, 3: _HIGHEST_ID, 4: state.term}
            headers = {"X-Etcd-Cluster-ID": f"{state.cluster_id:x}", "X-Server-Version": "3.4.0"}
            await cluster.gateway._get_session().post(
                get_peer_url(cluster.voters["node1"]) / "raft",
                data=encode_fields(fields),
                headers=headers,
                ssl=cluster.gateway._context.get_current(),
            )
            return len(signal_numbers) >= 2

        monkeypatch.setattr(process._process, "send_signal", record_signal)
        await poll_until(lambda: membership.list_members(cluster.gateway, cluster.voters["node1"]))
        await poll_until(request_vote)
    assert signal_numbers[:2] == [signal.SIGSTOP, signal.SIGCONT]
    lines = directory.log_path.read_text().splitlines()
    info_lines = [line for line in lines if '"level":"info"' in line]
    assert info_lines
    assert all("rejected MsgVote" in line for line in info_lines)
