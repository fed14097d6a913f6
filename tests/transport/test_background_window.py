"""The limit of repair and export transfers, on a virtual clock."""

import asyncio

from fedpace.transport.background_window import BackgroundWindow


class BackgroundLoad:
    """Always has `waiter_count` transfers, of which each takes `poll_count` polls."""

    def __init__(self, waiter_count, poll_count=5):
        self.now, self.active_count, self._poll_count = 0.0, 0, poll_count
        self.window, self._polled = BackgroundWindow(lambda: self.now), asyncio.Event()
        self.window.update_limit(0.0, 0.0)
        self.tasks = [asyncio.create_task(self._repeat_transfers()) for _ in range(waiter_count)]

    async def _repeat_transfers(self):
        while True:
            async with self.window.hold_slot(1000):
                self.active_count += 1
                for _ in range(self._poll_count):
                    await self._polled.wait()
                self.active_count -= 1

    async def measure_concurrency(self, congestion, poll_count=100):
        total = 0
        for _ in range(poll_count):
            self.now += 0.1
            self.window.update_limit(self.now, congestion)
            self._polled.set()
            self._polled.clear()
            for _ in range(3):
                await asyncio.sleep(0)
            total += self.active_count
        return total / poll_count


async def test_congestion_leaves_half_a_transfer_and_an_idle_link_all():
    load = BackgroundLoad(16)
    await load.measure_concurrency(0.6)
    assert 0.4 <= await load.measure_concurrency(100.0) <= 0.6
    await load.measure_concurrency(0.4)
    assert await load.measure_concurrency(0.4) == 16


async def test_stalled_transfer_does_not_block_the_others():
    load = BackgroundLoad(8, poll_count=10_000)
    await load.measure_concurrency(100.0)
    assert load.active_count == 8


async def test_cancelled_waiter_returns_its_slot():
    window = BackgroundWindow(lambda: 0.0)
    for _ in range(20):
        window.update_limit(0.0, 1.0)
    release_slot = await window.acquire_slot(1)
    waiter = asyncio.create_task(window.acquire_slot(1))
    await asyncio.sleep(0)
    release_slot()
    waiter.cancel()
    await asyncio.wait([waiter])
    assert not window.needs_signal()
