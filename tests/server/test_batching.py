import asyncio

import pytest

from fedpace.server.replica.batching import Batcher


@pytest.mark.parametrize("burst_count", [1, 4])
async def test_idle_batcher_starts_only_its_burst_without_the_interval(burst_count):
    batches = []

    async def process_batch(items):
        batches.append(items)

    batcher = Batcher(
        process_batch,
        max_batch_size=100,
        max_concurrent_batches=100,
        get_interval_seconds=lambda: 5.0,
        burst_count=burst_count,
    )
    task = asyncio.create_task(batcher.run())
    for index in range(burst_count):
        await batcher.submit(index)
    assert batcher.is_idle()
    await asyncio.wait([batcher.submit(burst_count)], timeout=0.1)
    assert batches == [[index] for index in range(burst_count)]
    assert not batcher.is_idle()
    task.cancel()
