"""A node counts as slow only if it stays much slower than most of its peers."""

import asyncio
import math
import os
import threading
import time
from unittest.mock import Mock

import pytest

from fedpace.deployment.certificates import create_authority
from fedpace.ledger.records import Member
from fedpace.runtime import delay_probe
from fedpace.server.replica import slowness
from fedpace.server.replica.slowness import SlownessState, select_peers
from tests.support.waiting import wait_until

FAST_PEERS = {"second": 0.004, "first": 0.002}


def add_comparisons(state, count, delay_seconds, peer_delays=FAST_PEERS, now=0.0):
    for _ in range(count):
        state.add_comparison(delay_seconds, peer_delays, now)
    return state.faster_names


@pytest.mark.parametrize(
    ("delay_seconds", "peer_delays", "is_slow"),
    [
        (0.3, [0.002, 0.004], True),
        (0.3, [0.3, 0.3], False),
        (0.3, [0.1, 0.1], False),
        (0.02, [0.001, 0.001], False),
        (0.3, [0.002, 0.3], False),
        (0.3, [0.002, math.inf], False),
        (0.3, [0.002], False),
        (0.3, [0.002, 0.002, 0.3, 0.3], False),
        (0.3, [0.002, 0.002, 0.002, 0.3], True),
    ],
)
def test_node_is_slow_only_beside_a_faster_majority(delay_seconds, peer_delays, is_slow):
    state = SlownessState()
    add_comparisons(state, 20, delay_seconds, dict(zip("abcd", peer_delays, strict=False)))
    assert state.is_slow == is_slow


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it begins like a lasting load")
def test_load_of_a_few_seconds_does_not_make_a_node_slow():
    state = SlownessState()
    add_comparisons(state, round(3 / slowness._INTERVAL_SECONDS), 0.3)
    add_comparisons(state, 1, 0.002)
    assert not state.is_slow


def test_brief_changes_of_the_delay_change_nothing():
    state = SlownessState()
    for _ in range(5):
        add_comparisons(state, 2, 0.3)
        assert not state.is_slow
        add_comparisons(state, 1, 0.002)
    assert add_comparisons(state, 3, 0.3) == ["first", "second"]
    for _ in range(5):
        add_comparisons(state, 7, 0.002)
        assert state.is_slow
        add_comparisons(state, 1, 0.04)  # Too little to become slow, but enough to stay slow.
    add_comparisons(state, 8, 0.002)
    assert not state.is_slow


def test_delay_that_follows_a_role_stops_moving_it():
    states, holder, move_times = {name: SlownessState() for name in "abc"}, "a", []
    for now in (index / 2 for index in range(7200)):
        delays = {name: 0.3 if name == holder else 0.002 for name in states}
        for name, state in states.items():
            peer_delays = {
                other: max(delays[other], states[other].get_held_delay(now))
                for other in states.keys() - {name}
            }
            state.add_comparison(delays[name], dict(sorted(peer_delays.items())), now)
            if state.faster_names and name == holder:
                holder = state.faster_names[0]
                move_times.append(now)
    assert move_times[0] < 3
    assert 0 < sum(now > 1800 for now in move_times) <= 1800 / 600


def test_voters_compare_with_voters_and_other_nodes_with_their_successors():
    members = [Member(name, "localhost", 1, 2, 3, 4) for name in "abc"]
    members += [Member(name, "localhost", 1, 2) for name in "defgh"]
    assert [member.name for member in select_peers(members, "b")] == ["a", "c"]
    assert [member.name for member in select_peers(members, "e")] == ["f", "g", "h", "a"]


async def test_fastest_peer_is_asked_to_take_the_roles_while_the_main_loop_is_blocked(
    tmp_path, monkeypatch
):
    requests = []

    async def answer_call(_, member, call, request, timeout_seconds):
        if call.name == "read_delay":
            return FAST_PEERS[member.name]
        requests.append((member.name, call.name, request))

    monkeypatch.setattr(slowness, "send_call", answer_call)
    monkeypatch.setattr(slowness, "_INTERVAL_SECONDS", 0.01)
    monkeypatch.setattr(delay_probe.DelayProbe, "get_typical_seconds", lambda _: 0.3)
    members = [Member(name, "localhost", 1, 2, 3, 4) for name in ("slow", *FAST_PEERS)]
    tls = create_authority().issue_node_files(tmp_path, "slow", [])
    monitor = slowness.SlownessMonitor(
        "slow", lambda: members, tmp_path, tls, Mock(), Mock(), None, Mock()
    )
    task = asyncio.create_task(monitor.run())
    await asyncio.sleep(0)
    wait_until(lambda: requests, timeout_seconds=30)
    task.cancel()
    await asyncio.wait([task])
    assert requests[0] == ("first", "take_roles", "slow")
    wait_until(lambda: all(item.name != "slowness" for item in threading.enumerate()))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a node measures only its machine")
async def test_node_with_a_slow_link_gives_up_its_roles(tmp_path, monkeypatch):
    call_names = []

    async def answer_late(_, member, call, request, timeout_seconds):
        await asyncio.sleep(0.1)
        call_names.append(call.name)
        return FAST_PEERS[member.name]

    monkeypatch.setattr(slowness, "send_call", answer_late)
    monkeypatch.setattr(delay_probe.DelayProbe, "get_typical_seconds", lambda _: 0.002)
    members = [Member(name, "localhost", 1, 2, 3, 4) for name in ("slow", *FAST_PEERS)]
    tls = create_authority().issue_node_files(tmp_path, "slow", [])
    monitor = slowness.SlownessMonitor(
        "slow", lambda: members, tmp_path, tls, Mock(), Mock(), None, Mock()
    )
    for _ in range(10):
        await monitor._compare_delays()
    assert "take_roles" in call_names


def test_probe_reports_slow_and_hung_fsyncs(tmp_path, monkeypatch):
    probe, is_released = delay_probe.DelayProbe(tmp_path, lambda: None), threading.Event()
    monkeypatch.setattr(delay_probe, "_NORMAL_INTERVAL_RANGE", (0, 0))
    monkeypatch.setattr(delay_probe, "_FAST_INTERVAL_RANGE", (0, 0))
    monkeypatch.setattr(os, "fsync", lambda _: time.sleep(0.1))
    with probe.run_thread():
        wait_until(lambda: probe.get_typical_seconds() >= 0.1)
        monkeypatch.setattr(os, "fsync", lambda _: is_released.wait())
        wait_until(lambda: probe.get_typical_seconds() >= 1)
    is_released.set()
    assert not list(tmp_path.iterdir())
