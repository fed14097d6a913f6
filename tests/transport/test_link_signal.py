"""What counts as congestion of a node's link, and what does not."""

import asyncio
import contextlib
import socket
import sys
import time

import pytest

from fedpace.ledger.records import Member
from fedpace.transport.link_probe import LinkProbe, LinkState, PathDelay
from fedpace.transport.link_signal import LinkSignal
from fedpace.transport.send_monitor import SendMonitor
from fedpace.transport.tcp_info import TcpInfo, read_tcp_info
from tests.support.waiting import wait_until_async

needs_linux = pytest.mark.skipif(sys.platform != "linux", reason="TCP_INFO is Linux's")


def measure_path(round_trips):
    path = PathDelay()
    for index, seconds in enumerate(round_trips):
        path.add_sample(now := 0.05 * index, seconds)
    return path.compute_delay_seconds(now)


@pytest.mark.parametrize(
    ("round_trips", "expected_seconds"),
    [
        pytest.param([0.08] * 20, 0, id="distant_site"),
        pytest.param([0.002, 0.3] * 10, 0, id="jitter"),
        pytest.param([0.08] + [0.13] * 20, 0.05, id="standing_queue"),
        pytest.param([0.002] + [0.08] * 6100, 0, id="new_route"),
        pytest.param([0.002] + ([0.05] * 3000 + [0.004]) * 4 + [0.05] * 9, 0.048, id="long_load"),
    ],
)
def test_delay_is_the_standing_queue(round_trips, expected_seconds):
    assert measure_path(round_trips) == pytest.approx(expected_seconds)


def test_silent_peer_has_no_delay():
    path = PathDelay()
    path.add_sample(0.0, 0.5)
    assert path.compute_delay_seconds(2.0) is None


def record_copy(monitor, node_name, network_seconds, lost_count, byte_count=100_000):
    infos = iter([TcpInfo(), TcpInfo(lost_count, 1000, 0.001, network_seconds)])
    with monitor.measure_send(node_name, byte_count, lambda: next(infos)):
        pass


@pytest.mark.parametrize(
    ("delay_seconds", "copies", "is_congested"),
    [
        pytest.param(0.05, [], True, id="long_queue"),
        pytest.param(0.005, [(1.0, 0), (1.0, 0)], True, id="short_queue"),
        pytest.param(0.0, [(1.0, 150), (1.0, 150)], True, id="policer"),
        pytest.param(0.005, [(0.01, 0), (0.01, 0)], False, id="copies_on_time"),
        pytest.param(0.0, [(1.0, 20), (1.0, 20)], False, id="random_loss"),
        pytest.param(0.005, [(5.0, 100), (0.01, 0)], False, id="one_bad_peer"),
        pytest.param(0.005, [(0.5, 0, 8 << 20)], False, id="large_model"),
    ],
)
def test_congestion_needs_a_queue_or_late_copies(delay_seconds, copies, is_congested):
    monitor = SendMonitor(lambda: 100.0)
    for index, copy in enumerate(copies):
        record_copy(monitor, f"node{index}", *copy)
    signal = LinkSignal(LinkState(delay_seconds, update_time=100.0), monitor)
    assert (signal.read_congestion(100.0) > 1) == is_congested
    assert signal.read_congestion(102.0) == 0  # No peer has answered a probe.


@needs_linux
def test_receiver_that_does_not_read_makes_no_copy_late():
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as sender,
    ):
        sender.setblocking(False)
        with contextlib.suppress(BlockingIOError):
            while True:
                sender.send(bytes(1 << 20))
        time.sleep(0.5)
        start = read_tcp_info(sender)
        time.sleep(1.0)
        assert start.segment_count > 0
        assert read_tcp_info(sender).network_seconds - start.network_seconds < 0.4


@needs_linux
async def test_probe_measures_a_paused_peer_beside_a_dead_one():
    with socket.create_server(("127.0.0.1", 0)) as paused, socket.socket() as dead:
        dead.bind(("127.0.0.1", 0))
        members = [
            Member(name=name, host="127.0.0.1", port=0, peer_port=item.getsockname()[1])
            for name, item in [("dead", dead), ("paused", paused)]
        ]
        state = LinkState(delay_seconds=1.0)
        task = asyncio.create_task(LinkProbe(state, lambda: members).run())
        await wait_until_async(lambda: state.update_time > 0)
        task.cancel()
        await asyncio.wait([task])
    assert state.delay_seconds == 0
