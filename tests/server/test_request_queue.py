import asyncio
from types import SimpleNamespace

import pytest

from fedpace.protocol.reasons import Reason, RefusedError
from fedpace.server.http import request_queue
from fedpace.server.http.request_queue import RequestQueue

LIMIT = request_queue._NORMAL_QUOTA.request_count


@pytest.fixture
def backpressure():
    return SimpleNamespace(rate=None)


@pytest.fixture
def queue(backpressure):
    return RequestQueue(lambda: backpressure.rate)


async def test_each_iteration_starts_a_bounded_number_in_order(queue):
    turns = [queue.request_turn() for _ in range(3 * LIMIT + 1)]
    for started_count in (LIMIT, 2 * LIMIT, 3 * LIMIT, 3 * LIMIT + 1):
        is_started = [turn is None or turn.done() for turn in turns]
        assert is_started == [index < started_count for index in range(len(turns))]
        await asyncio.sleep(0)
    assert queue.request_turn() is None


async def test_cancelled_request_does_not_block_later_ones(queue):
    *_, cancelled, last = [queue.request_turn() for _ in range(LIMIT + 2)]
    cancelled.cancel()
    await last


async def test_long_wait_refuses_new_requests_until_the_queue_drains(queue, monkeypatch):
    monkeypatch.setattr(request_queue, "_MAX_WAIT_SECONDS", -1.0)
    *_, last = [queue.request_turn() for _ in range(LIMIT + 1)]
    with pytest.raises(RefusedError) as refusal:
        queue.request_turn()
    assert refusal.value.reason is Reason.OVERLOADED
    await last
    assert queue.request_turn() is None


async def test_backpressure_holds_requests_for_a_period_and_keeps_their_order(
    queue, backpressure, monkeypatch
):
    timers = []
    loop = asyncio.get_running_loop()
    monkeypatch.setattr(loop, "call_later", lambda _, callback: timers.append(callback))
    backpressure.rate = 40
    count = request_queue._LIMITED_REQUEST_COUNT
    turns = [queue.request_turn() for _ in range(2 * count + 1)]

    async def count_started():
        await asyncio.sleep(0)
        return sum(turn is None or turn.done() for turn in turns)

    assert await count_started() == count
    timers.pop()()
    assert await count_started() == 2 * count
    backpressure.rate = None
    assert not (later_turn := queue.request_turn()).done()
    timers.pop()()
    assert turns[-1].done() and later_turn.done()


async def test_backpressure_refuses_only_beyond_the_held_count(queue, backpressure, monkeypatch):
    monkeypatch.setattr(request_queue, "_MAX_WAIT_SECONDS", -1.0)
    backpressure.rate = 40
    for _ in range(request_queue._LIMITED_REQUEST_COUNT + request_queue._LIMITED_HELD_COUNT + 1):
        queue.request_turn()
    with pytest.raises(RefusedError):
        queue.request_turn()
