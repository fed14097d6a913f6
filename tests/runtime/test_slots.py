import asyncio
import math

import pytest

from fedpace.runtime.slots import NewestFirstSlots


async def test_newest_waiter_is_first_and_no_slot_is_lost():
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
