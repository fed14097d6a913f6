import asyncio
from itertools import pairwise
from types import SimpleNamespace

import pytest

from fedpace.protocol.reasons import Reason, RefusedError
from fedpace.server.http import request_queue
from fedpace.server.http.request_queue import RequestQueue

LIMIT = request_queue._MAX_QUOTA


@pytest.fixture(autouse=True)
def clock(monkeypatch):
    clock = SimpleNamespace(seconds=0.0)
    monkeypatch.setattr(request_queue, "time", SimpleNamespace(monotonic=lambda: clock.seconds))
    return clock


async def test_each_iteration_starts_a_bounded_number_in_order():
    queue = RequestQueue()
    turns = [queue.request_turn() for _ in range(3 * LIMIT + 1)]
    for started_count in (LIMIT, 2 * LIMIT, 3 * LIMIT, 3 * LIMIT + 1):
        is_started = [turn is None or turn.done() for turn in turns]
        assert is_started == [index < started_count for index in range(len(turns))]
        await asyncio.sleep(0)
    assert queue.request_turn() is None


async def test_quota_halves_after_long_iterations_and_recovers_after_short_ones(clock):
    queue = RequestQueue()
    turns = [queue.request_turn() for _ in range(5 * LIMIT)]
    started_counts = [LIMIT]
    for iteration_seconds in [0.1] * 5 + [0.001] * 2:
        clock.seconds += iteration_seconds
        await asyncio.sleep(0)
        started_counts.append(sum(turn is None or turn.done() for turn in turns))
    assert [last - first for first, last in pairwise(started_counts)] == [8, 4, 2, 1, 1, 2, 3]


async def test_cancelled_request_does_not_block_later_ones():
    queue = RequestQueue()
    *_, cancelled, last = [queue.request_turn() for _ in range(LIMIT + 2)]
    cancelled.cancel()
    await last


async def test_long_wait_refuses_new_requests_until_the_queue_drains(monkeypatch):
    monkeypatch.setattr(request_queue, "_MAX_WAIT_SECONDS", -1.0)
    queue = RequestQueue()
    *_, last = [queue.request_turn() for _ in range(LIMIT + 1)]
    with pytest.raises(RefusedError) as refusal:
        queue.request_turn()
    assert refusal.value.reason is Reason.OVERLOADED
    await last
    assert queue.request_turn() is None
