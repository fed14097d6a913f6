"""The limit of background transfers, on a simulated link with a virtual clock."""

import asyncio
import math
from collections import deque

import pytest

from fedpace.transport.background_window import LEASE_SECONDS, BackgroundWindow
from fedpace.transport.link_probe import TARGET_DELAY_SECONDS

STEP_SECONDS, STEPS_PER_UPDATE = 0.005, 10


class SimulatedLink:
    """One queue that serves `bytes_per_second`, and windows that always have a piece waiting."""

    def __init__(self, bytes_per_second, round_trip_seconds=0.0, window_count=1, minimum_rate=0.0):
        self.bytes_per_second, self._round_trip_seconds = bytes_per_second, round_trip_seconds
        self.now = self._idle_time = 0.0
        self.other_delay_seconds = 0.0  # What devices add to the queue.
        self.other_variation = 0.1  # As a share of that delay.
        self.max_signal_seconds = float("inf")  # A short queue drops the rest.
        self.other_flow_count = 0  # Each takes as much of the link as one piece in flight.
        self._arrivals, self._delays = deque(), deque(maxlen=3)
        self.windows = [
            BackgroundWindow(lambda: minimum_rate, lambda: self.now) for _ in range(window_count)
        ]
        for window in self.windows:
            window.update_limit(0.0, 0.0)
        self._tasks = [asyncio.create_task(self._send_pieces(item)) for item in self.windows]

    async def _send_pieces(self, window):
        while True:
            byte_count = window.compute_piece_bytes()
            release_slot = await window.acquire_slot(byte_count)
            rate = self.bytes_per_second / (1 + self.other_flow_count / (len(self._arrivals) + 1))
            self._idle_time = max(self._idle_time, self.now) + byte_count / rate
            arrival_time = self._idle_time + self._round_trip_seconds + self.other_delay_seconds
            self._arrivals.append((arrival_time, byte_count, release_slot))

    async def measure_traffic(self, seconds):
        """Return the bytes per second, and the mean delay that the transfers cause."""
        arrived_bytes, delay_sum, step_count = 0, 0.0, round(seconds / STEP_SECONDS)
        for step in range(step_count):
            await asyncio.sleep(0)
            self.now += STEP_SECONDS
            while self._arrivals and self._arrivals[0][0] <= self.now:
                _, byte_count, release_slot = self._arrivals.popleft()
                arrived_bytes += byte_count
                release_slot(True)
            delay_sum += (delay_seconds := max(0.0, self._idle_time - self.now))
            if step % STEPS_PER_UPDATE == 0:
                self._delays.append(min(delay_seconds, self.max_signal_seconds))
                variation = self.other_variation * math.sin(10 * self.now)
                other_seconds = self.other_delay_seconds * (1 + variation)
                congestion = (min(self._delays) + other_seconds) / TARGET_DELAY_SECONDS
                for window in self.windows:
                    window.update_limit(self.now, congestion)
        return arrived_bytes / seconds, delay_sum / step_count


@pytest.mark.parametrize("window_count", [1, 6])
@pytest.mark.parametrize(
    ("bytes_per_second", "round_trip_seconds"), [(1e6, 0), (2.5e6, 0.08), (12e6, 0.02), (1e8, 0.08)]
)
async def test_transfers_use_the_link_and_keep_its_queue_short(
    bytes_per_second, round_trip_seconds, window_count
):
    link = SimulatedLink(bytes_per_second, round_trip_seconds, window_count)
    await link.measure_traffic(5)
    rate, delay_seconds = await link.measure_traffic(10)
    assert rate > 0.6 * bytes_per_second
    assert delay_seconds < 0.08


@pytest.mark.parametrize("minimum_rate", [0, 4e6])
async def test_devices_leave_transfers_their_minimum_and_an_idle_link_all(minimum_rate):
    link = SimulatedLink(12e6, minimum_rate=minimum_rate)
    for _ in range(3):  # The devices' window lets the queue drain now and then.
        link.other_delay_seconds = 0.04
        await link.measure_traffic(2)
        rate, _ = await link.measure_traffic(2.5)
        link.other_delay_seconds = 0.0
        await link.measure_traffic(0.2)
    assert 0.8 * minimum_rate + 1e5 < rate < 1.3 * minimum_rate + 3e5
    await link.measure_traffic(3)
    assert (await link.measure_traffic(3))[0] > 9e6


async def test_transfers_compete_with_a_flow_that_never_yields_until_it_has_ended():
    link = SimulatedLink(6e6)  # One connection's share of 100 Mbit/s.
    link.other_delay_seconds, link.other_variation = 0.04, 0.3
    await link.measure_traffic(6)
    assert (await link.measure_traffic(24))[0] > 3e6
    link.other_delay_seconds = 0.0
    await link.measure_traffic(14)
    assert (await link.measure_traffic(5))[1] < 0.03


@pytest.mark.parametrize("delay_seconds", [0.011, 0.04])
async def test_transfers_get_most_of_a_link_that_one_flow_shares(delay_seconds):
    link = SimulatedLink(12e6)
    link.other_delay_seconds, link.other_variation, link.other_flow_count = delay_seconds, 0.3, 1
    link.max_signal_seconds = 0.01  # The queue is nearly full without the transfers.
    await link.measure_traffic(8)
    assert (await link.measure_traffic(24))[0] > 8e6


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the flow could be the devices'")
async def test_short_transfer_gets_half_of_a_link_that_one_flow_shares():
    link = SimulatedLink(12e6)
    link.other_delay_seconds, link.other_variation, link.other_flow_count = 0.04, 0.3, 1
    assert (await link.measure_traffic(5))[0] > 6e6


async def test_transfers_do_not_compete_while_the_service_waits_for_the_link():
    link = SimulatedLink(12e6, minimum_rate=1e6)
    link.other_delay_seconds, link.windows[0].can_compete = 0.04, False
    await link.measure_traffic(6)
    assert 0.8e6 < (await link.measure_traffic(10))[0] < 1.6e6


async def test_transfers_compete_with_a_flow_behind_a_long_queue():
    link = SimulatedLink(6e6, round_trip_seconds=0.3)  # A piece also waits on its way back.
    link.other_delay_seconds, link.other_variation = 0.25, 0.3
    await link.measure_traffic(6)
    assert (await link.measure_traffic(24))[0] > 5e5


@pytest.mark.parametrize(("variation", "max_seconds"), [(0.0, 2), (0.1, 10)])
async def test_longer_route_throttles_transfers_only_briefly(variation, max_seconds):
    link = SimulatedLink(12e6)
    link.other_delay_seconds, link.other_variation = 0.08, variation
    await link.measure_traffic(max_seconds)
    rate, delay_seconds = await link.measure_traffic(3)
    assert rate > 6e6
    assert delay_seconds < 0.08


@pytest.mark.parametrize(
    ("minimum_rate", "max_signal_seconds"), [(0, 0.004), (1e8, float("inf"))], ids=["loss", "rate"]
)
async def test_bytes_in_flight_are_bounded_without_a_usable_delay(minimum_rate, max_signal_seconds):
    link = SimulatedLink(2.5e6, minimum_rate=minimum_rate)
    link.max_signal_seconds = max_signal_seconds
    await link.measure_traffic(5)
    assert (await link.measure_traffic(10))[1] < 0.6


def create_smallest_window():
    window = BackgroundWindow(lambda: 0.0, lambda: 0.0)
    window.update_limit(0.0, 0.0)
    window.limit_bytes = 1
    return window


async def test_stalled_transfer_does_not_block_the_others():
    window = create_smallest_window()
    await window.acquire_slot(1)
    waiter = asyncio.create_task(window.acquire_slot(10**6))
    for now, is_started in ((LEASE_SECONDS / 2, False), (LEASE_SECONDS, True)):
        await asyncio.sleep(0)
        window.update_limit(now, 1.0)
        await asyncio.sleep(0)
        assert waiter.done() == is_started


async def test_cancelled_waiter_returns_its_slot():
    window = create_smallest_window()
    release_slot = await window.acquire_slot(1)
    waiter = asyncio.create_task(window.acquire_slot(1))
    await asyncio.sleep(0)
    release_slot(False)
    waiter.cancel()
    await asyncio.wait([waiter])
    assert not window.needs_signal()
