import asyncio
import math
from types import SimpleNamespace

import pytest

from fedpace.runtime.slots import NewestFirstSlots


async def test_newest_waiter_is_first_and_no_slot_is_lost(monkeypatch):
    monkeypatch.setattr("fedpace.runtime.slots._ORDERED_WAIT_SECONDS", 0)
    slots, order = NewestFirstSlots(1), []

    async def record_index(index):
        async with slots.hold_slot(math.inf):
            order.append(index)

    async with slots.hold_slot(math.inf):
        tasks = [asyncio.create_task(record_index(index)) for index in range(5)]
        with pytest.raises(TimeoutError):
            async with slots.hold_slot(asyncio.get_running_loop().time() + 0.01):
                pass
        tasks[3].cancel()
    tasks[4].cancel()  # After it was granted the slot.
    await asyncio.wait(tasks)
    await record_index(5)
    assert order == [2, 1, 0, 5]


async def test_recent_waiters_start_in_order_before_delayed_ones(monkeypatch):
    clock, slots, order = SimpleNamespace(), NewestFirstSlots(1), []
    monkeypatch.setattr("fedpace.runtime.slots.time", clock, raising=False)

    async def record_time(arrival_time):
        clock.monotonic = lambda: arrival_time
        async with slots.hold_slot(math.inf):
            order.append(arrival_time)

    async with slots.hold_slot(math.inf):
        tasks = [asyncio.create_task(record_time(time)) for time in (0, 1, 2.1, 2.2, 2.3, 2.4)]
        await asyncio.sleep(0)
        tasks[3].cancel()
    await asyncio.wait(tasks)
    assert order == [2.1, 2.3, 2.4, 1, 0]


async def test_delayed_waiters_get_a_share_while_recent_ones_keep_arriving(monkeypatch):
    clock, slots, order = SimpleNamespace(), NewestFirstSlots(1), []
    monkeypatch.setattr("fedpace.runtime.slots.time", clock, raising=False)

    async def record_time(arrival_time):
        clock.monotonic = lambda: arrival_time
        async with slots.hold_slot(math.inf):
            order.append(arrival_time)

    async with slots.hold_slot(math.inf):
        tasks = [asyncio.create_task(record_time(time)) for time in (0, 1, *[2] * 8)]
        await asyncio.sleep(0)
    await asyncio.wait(tasks)
    assert order == [2, 2, 2, 1, 2, 2, 2, 0, 2, 2]
