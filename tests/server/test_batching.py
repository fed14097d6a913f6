import asyncio

import pytest

from fedpace.server.replica.batching import Batcher, LatencyFloor, LoadInterval


def test_latency_floor_follows_a_lasting_delay_but_not_a_busy_minute():
    floor = LatencyFloor()
    assert not floor.exceeds(0.03)
    floor.add_duration(0.003, now=1000)
    for now in range(1001, 1300):
        floor.add_duration(0.16, now)
        # It doubles each minute, and 0.003 * 2 ** (200 / 60) is just over 0.03.
        assert floor.exceeds(0.03) == (now >= 1200)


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


def test_load_interval_follows_the_rate_of_uploads():
    interval = LoadInterval(max_seconds=0.04, max_rate=200)
    assert interval.compute_seconds(now=1000) == 0
    for start, rate, expected_seconds in [(1000, 50, 0.0025), (1010, 900, 0.04), (1020, 100, 0.01)]:
        for index in range(10 * rate):
            interval.add_uploads(1, start + index / rate)
        assert interval.compute_seconds(start + 10) == pytest.approx(expected_seconds, rel=0.05)
    assert interval.compute_seconds(now=1035) < 1e-5
