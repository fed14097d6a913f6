"""What counts as congestion of a node's link, and what does not."""

import asyncio
import contextlib
import itertools
import socket
import sys
import time

import pytest

from fedpace.ledger.records import Member
from fedpace.transport.byte_counters import InterfaceCounter
from fedpace.transport.link_probe import LinkProbe, LinkState, PathDelay
from fedpace.transport.link_signal import LinkSignal
from fedpace.transport.plateau import PlateauDetector, Traffic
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


@pytest.mark.parametrize(
    ("own_bytes", "late_seconds", "is_congested"),
    [
        pytest.param([80_000] * 100, 0.5, False, id="other_program"),
        pytest.param([80_000] * 50 + [600_000] * 50, 0.5, False, id="devices_beside_it"),
        pytest.param(
            [430_000] * 100,
            0.5,
            False,
            id="devices_with_under_half_from_the_start",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="above 35%, the queue counts as own"
            ),
        ),
        pytest.param([80_000] * 100, 2.0, True, id="starved_copies"),
        pytest.param([900_000] * 100, 0.0, True, id="own_traffic"),
        pytest.param([10**6] * 20 + [10**8] + [0] * 79, 0.0, True, id="own_backlog"),
    ],
)
def test_queue_of_another_program_is_no_congestion(own_bytes, late_seconds, is_congested):
    """In each interval the link carries 1 MB, behind a queue of 50 ms."""
    monitor = SendMonitor(lambda: 10.0)
    record_copy(monitor, "node2", late_seconds, 0)
    signal = LinkSignal(LinkState(0.05, update_time=10.0), monitor)
    for index, total in enumerate(itertools.accumulate(own_bytes)):
        signal.foreign_traffic.add_sample(index / 10, 2.5, total, index * 10**6)
    assert (signal.read_congestion(10.0) > 1) == is_congested


@pytest.mark.parametrize(("own_bytes", "is_congested"), [(100_000, False), (900_000, True)])
def test_burst_beside_steady_traffic_is_a_plateau_only_of_own_bytes(own_bytes, is_congested):
    state, traffic = LinkState(), Traffic()
    signal, detector = LinkSignal(state, None), PlateauDetector(traffic, 1)
    for index in range(50):
        if index == 40:
            traffic.active_count, traffic.started_bytes = 120, 120 * 200_000
        state.own_bytes += own_bytes
        ratio = signal.measure_plateau(index / 10, [detector], [index * 10**6])
    assert (ratio > 1) == is_congested


def test_interface_counter_leaves_out_loopback_and_repeated_bytes(tmp_path):
    counter = InterfaceCounter(path := tmp_path / "dev")
    assert counter.read_totals() == (0, 0)
    for factor in (1, 2):
        rows = [
            f"{name}:{factor * count} 1 0 0 0 0 0 0 {2 * factor * count} 1 0 0 0 0 0 0"
            for name, count in [("    lo", 100), (" bond0", 11), ("enp0s31f6", 10)]
        ]
        path.write_text("\n".join(["Inter-|", " face |", *rows]))
        totals = counter.read_totals()
    assert totals == (11, 22)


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


@pytest.mark.parametrize(
    ("fields", "is_delayed"),
    [
        pytest.param({"congestion_time": 100.0, "step_seconds": 1.0}, False, id="other_program"),
        pytest.param({"overload_time": 99.0}, True, id="uploads_wait"),
        pytest.param({"step_seconds": 5.0}, True, id="slow_step"),
        pytest.param({"step_seconds": 60.0}, False, id="stuck_publication"),
        pytest.param({"join_time": 99.0}, True, id="join"),
    ],
)
def test_service_is_delayed_by_waiting_uploads_a_slow_step_or_a_join(fields, is_delayed):
    assert LinkState(**fields).is_service_delayed(100.0) == is_delayed
