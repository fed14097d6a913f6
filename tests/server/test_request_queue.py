import asyncio
from types import SimpleNamespace

import pytest

from fedpace.protocol.reasons import Reason, RefusedError
from fedpace.server.activity import Activity
from fedpace.server.http import request_queue
from fedpace.server.http.request_queue import RequestQueue
from fedpace.server.http.routing import Route, Router
from fedpace.transport.http.messages import Request, build_json_response

LIMIT = request_queue._BATCH_SIZE


@pytest.fixture
def backpressure():
    return SimpleNamespace(is_active=False)


@pytest.fixture
def queue(backpressure):
    return RequestQueue(lambda: backpressure.is_active)


class Clock:
    def __init__(self):
        self.seconds, self.timers = 0.0, []

    def monotonic(self):
        return self.seconds

    async def run_timer(self, lag_seconds=0.0):
        await asyncio.sleep(0)
        delay_seconds, callback = self.timers.pop()
        self.seconds += delay_seconds + lag_seconds
        callback()
        await asyncio.sleep(0)


@pytest.fixture
async def clock(backpressure, monkeypatch):
    """Turn backpressure on, and run the queue's timers on demand."""
    backpressure.is_active, clock = True, Clock()
    monkeypatch.setattr(request_queue, "time", clock)
    loop = asyncio.get_running_loop()
    monkeypatch.setattr(loop, "call_later", lambda *timer: clock.timers.append(timer[:2]))
    return clock


async def test_each_iteration_starts_a_bounded_number_in_order(queue):
    admissions = [queue.acquire_admission() for _ in range(3 * LIMIT + 1)]
    for started_count in (LIMIT, 2 * LIMIT, 3 * LIMIT, 3 * LIMIT + 1):
        is_started = [admission is None or admission.done() for admission in admissions]
        assert is_started == [index < started_count for index in range(len(admissions))]
        await asyncio.sleep(0)
    assert queue.acquire_admission() is None


async def test_cancelled_request_does_not_block_later_ones(queue):
    *_, cancelled, last = [queue.acquire_admission() for _ in range(LIMIT + 2)]
    cancelled.cancel()
    await last


async def test_long_wait_refuses_new_requests_until_the_queue_drains(queue, monkeypatch):
    monkeypatch.setattr(request_queue, "_MAX_WAIT_SECONDS", -1.0)
    *_, last = [queue.acquire_admission() for _ in range(LIMIT + 1)]
    with pytest.raises(RefusedError) as refusal:
        queue.acquire_admission()
    assert refusal.value.reason is Reason.OVERLOADED
    await last
    assert queue.acquire_admission() is None


def list_started_indexes(admissions):
    return [
        index for index, admission in enumerate(admissions) if admission is None or admission.done()
    ]


async def test_backpressure_starts_the_newest_requests_after_each_timer(queue, clock):
    admissions = [queue.acquire_admission() for _ in range(3 * LIMIT)]
    await asyncio.sleep(0)
    assert list_started_indexes(admissions) == list(range(LIMIT))
    await clock.run_timer()
    assert list_started_indexes(admissions) == [*range(LIMIT), *range(2 * LIMIT, 3 * LIMIT)]
    await clock.run_timer()
    assert list_started_indexes(admissions) == list(range(3 * LIMIT))


async def test_late_timers_delay_a_batch_until_the_maximum_period(queue, clock):
    *_, last = [queue.acquire_admission() for _ in range(LIMIT + 1)]
    for _ in range(3):
        await clock.run_timer(lag_seconds=0.2)
        assert not last.done()
    await clock.run_timer(lag_seconds=0.2)
    assert last.done()


async def test_first_punctual_timer_starts_a_batch(queue, clock):
    *_, last = [queue.acquire_admission() for _ in range(LIMIT + 1)]
    await clock.run_timer(lag_seconds=0.2)
    await clock.run_timer(lag_seconds=0.001)
    assert last.done()


async def test_limit_outlasts_backpressure_until_the_queue_is_empty(queue, clock, backpressure):
    admissions = [queue.acquire_admission() for _ in range(2 * LIMIT)]
    backpressure.is_active = False
    admissions.append(queue.acquire_admission())
    await clock.run_timer()
    assert admissions[-1].done() and not admissions[LIMIT].done()
    while clock.timers:
        await clock.run_timer()
    *_, last = [queue.acquire_admission() for _ in range(LIMIT + 1)]
    await asyncio.sleep(0)
    assert last.done()


async def test_backpressure_refuses_the_oldest_requests_instead_of_new_ones(queue, clock):
    *_, cancelled, oldest = [queue.acquire_admission() for _ in range(LIMIT + 2)]
    cancelled.cancel()
    clock.seconds += 15
    newest = queue.acquire_admission()
    await clock.run_timer(lag_seconds=1)
    assert oldest.exception().reason is Reason.OVERLOADED
    assert newest.result() is None


async def test_backlog_extends_the_limit_only_for_a_bounded_time(queue, clock, backpressure):
    for _ in range(LIMIT + 1):
        queue.acquire_admission()
    backpressure.is_active, admissions = False, []
    while clock.seconds < 20:
        admissions += [queue.acquire_admission() for _ in range(LIMIT + 1)]
        await clock.run_timer(lag_seconds=1)
    assert clock.timers
    with pytest.raises(RefusedError):
        queue.acquire_admission()
    await clock.run_timer()
    await asyncio.gather(*admissions, return_exceptions=True)
    assert not clock.timers


async def test_shutdown_refuses_waiting_requests(clock):
    async def handle_request(_):
        return build_json_response("served")

    router = Router(Activity())
    router.open_routes([Route("test", "/", {"GET": handle_request})], lambda: True)
    request = Request("GET", "/", "", {}, None)
    responses = asyncio.gather(*(router.handle_request(request) for _ in range(LIMIT + 1)))
    await asyncio.sleep(0)
    draining = asyncio.create_task(router.drain_requests())
    assert [response.status for response in await responses] == [200] * LIMIT + [503]
    draining.cancel()


@pytest.mark.parametrize("is_limited", [True, False])
async def test_only_a_backlog_under_backpressure_counts_as_held(clock, is_limited):
    queue = RequestQueue(lambda: is_limited)
    for _ in range(2 * LIMIT):
        queue.acquire_admission()
    assert not queue.has_held_requests()
    queue.acquire_admission()
    assert queue.has_held_requests() == is_limited
