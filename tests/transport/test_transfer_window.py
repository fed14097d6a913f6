"""The limit of devices' transfers, on a simulated link."""

import asyncio
import math
import random
from collections import Counter

import numpy as np
import pytest

from fedpace.protocol.reasons import Reason, RefusedError
from fedpace.transport import transfer_window
from fedpace.transport.plateau import PlateauDetector, Traffic
from fedpace.transport.transfer_window import TransferKind, TransferWindow
from tests.support.shared_link import BODY_BYTES, Flow, SharedLink


async def offer_load(link, seconds, *loads):
    """Each load is the transfers per second, and the arguments of `start_transfer`.

    Return the completions per second by label, and the most transfers at once.
    """
    link.completed_labels.clear()
    max_flow_count = 0
    for index in range(10 * seconds):
        for rate, *arguments in loads:
            for _ in range(int((index + 1) * rate / 10) - int(index * rate / 10)):
                link.start_transfer(*arguments)
        await link.run_poll_interval()
        max_flow_count = max(max_flow_count, len(link.flows))
    counts = Counter(link.completed_labels)
    return Counter({label: count / seconds for label, count in counts.items()}), max_flow_count


@pytest.mark.parametrize("capacity", [4, 40, 400])
async def test_five_times_the_capacity_leaves_the_link_full_and_its_transfers_few(capacity):
    link = SharedLink(capacity)
    await offer_load(link, 12, (5 * capacity,))
    rates, max_flow_count = await offer_load(link, 10, (5 * capacity,))
    assert rates[None] >= 0.9 * capacity
    assert max_flow_count <= max(capacity, 10)


async def test_slow_devices_fill_the_link_without_overloading_it():
    link, load = SharedLink(40, 60), (200, None, TransferKind.UPLOAD, BODY_BYTES, 31_250)
    await offer_load(link, 30, load)
    rates, max_flow_count = await offer_load(link, 40, load)
    assert rates[None] >= 0.8 * 40
    assert max_flow_count <= 2 * 40 * BODY_BYTES / 31_250


async def test_thousands_of_very_slow_devices_do_not_occupy_the_window():
    link, fast = SharedLink(400, 600), (50, "fast")
    slow = 100, "slow", TransferKind.UPLOAD, BODY_BYTES, 500
    await offer_load(link, 3, slow, fast)
    link.false_congestion = 5.0  # As from a step's totals.
    await offer_load(link, 1, slow, fast)
    link.false_congestion = 0.0
    rates, max_flow_count = await offer_load(link, 16, slow, fast)
    assert rates["fast"] >= 50
    assert max_flow_count >= 1990
    assert not link.refusals


async def test_false_signal_does_not_throttle_fast_transfers():
    link, load = SharedLink(4000), (500, None, TransferKind.UPLOAD, BODY_BYTES, 1e6)
    link.false_congestion = 100.0
    await offer_load(link, 4, load)
    assert (await offer_load(link, 4, load))[0][None] >= 495
    assert not link.refusals
    assert link.window.compute_job_wait_seconds() == 0


_SLOW_COMMITS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the floor allows only 0.5 s and six round trips"
)


@pytest.mark.parametrize("seconds", [0.8, pytest.param(1.25, marks=_SLOW_COMMITS)])
async def test_false_signal_does_not_throttle_commits_between_sites(seconds):
    link, load = (
        SharedLink(4000),
        (100, None, TransferKind.UPLOAD, BODY_BYTES, BODY_BYTES / seconds),
    )
    link.window.limit.set_round_trip(0.08)
    await offer_load(link, 4, load)
    link.false_congestion = 3.0
    assert (await offer_load(link, 10, load))[0][None] >= 99


async def test_burst_of_each_step_makes_no_job_wait():
    link, load = SharedLink(4000), (50, None, TransferKind.UPLOAD, BODY_BYTES, 125_000)
    for second in range(20):
        link.false_congestion = 2.5 * (second % 4 == 3)
        await offer_load(link, 1, load)
        assert link.window.compute_job_wait_seconds() == 0


async def test_lasting_false_signal_throttles_slow_devices_only_for_a_while():
    link, load = SharedLink(4000, 60), (50, None, TransferKind.UPLOAD, BODY_BYTES, 31_250)
    await offer_load(link, 5, load)
    link.false_congestion = 2.0
    await offer_load(link, 40, load)
    assert (await offer_load(link, 10, load))[0][None] >= 49
    assert not link.window.is_limited()


@pytest.mark.parametrize("device_rate", [math.inf, 31_250])
async def test_embedded_node_keeps_its_goodput(device_rate):
    link = SharedLink(40, 20, has_peers=False)
    load = 200, None, TransferKind.UPLOAD, BODY_BYTES, device_rate
    await offer_load(link, 30, load)
    assert (await offer_load(link, 90, load))[0][None] >= 0.8 * 40


@pytest.mark.parametrize("fast_rate", [0, 50])
@pytest.mark.parametrize("device_rate", [500, 31_250])
async def test_slow_devices_are_no_plateau(fast_rate, device_rate):
    link, fast = SharedLink(400, 600, has_peers=False), (fast_rate, "fast")
    await offer_load(link, 2, fast)
    for _ in range(20):
        await offer_load(link, 1, fast, (100, "slow", TransferKind.UPLOAD, BODY_BYTES, device_rate))
        assert not link.window.is_limited()


def test_other_programs_traffic_is_no_plateau():
    detector = PlateauDetector(traffic := Traffic(), 1)
    for index in range(100):
        traffic.active_count += 10
        traffic.started_bytes += 10 * BODY_BYTES
        assert detector.compute_congestion(index / 10, index * 10**7) == 0


async def test_limit_ends_after_the_congestion():
    link = SharedLink(40)
    await offer_load(link, 5, (200,))
    assert link.window.compute_job_wait_seconds() >= 1
    await offer_load(link, 15)
    assert not link.window.is_limited()
    assert link.window.compute_job_wait_seconds() == 0


async def test_overload_of_uploads_starves_no_other_transfer():
    link = SharedLink(40, 60)
    loads = [
        (200, "upload"),
        (4, "download", TransferKind.DOWNLOAD),
        (0.25, "large", TransferKind.DOWNLOAD, 10 * BODY_BYTES),
        (50, "range", TransferKind.DOWNLOAD, 2048, math.inf, 2048),
    ]
    await offer_load(link, 16, *loads)
    rates, _ = await offer_load(link, 20, *loads)
    for rate, label, *_ in loads[1:]:
        assert rates[label] == pytest.approx(rate, rel=0.2)


_SLOW_FLOOR = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the limit falls only as the step becomes late"
)


@pytest.mark.parametrize("max_seconds", [7, pytest.param(5, marks=_SLOW_FLOOR)])
async def test_totals_cross_an_overloaded_link_of_20_megabits_in_time(max_seconds):
    """An interval has 5 s, and the deadline allows a step about 8."""
    link, load = SharedLink(25), (60, None, TransferKind.UPLOAD, 2 * BODY_BYTES)
    await offer_load(link, 20, load)
    totals = Flow(3_700_000, math.inf, math.inf, asyncio.get_running_loop().create_future())
    link.flows.append(totals)
    for seconds in range(max_seconds):
        link.window.limit.set_ledger_demand(seconds + 0.5, False)
        await offer_load(link, 1, load)
    assert totals.is_complete.done()


async def test_refusals_spread_the_retries():
    link = SharedLink(40)
    await offer_load(link, 20, (200,))
    assert {error.reason for error in link.refusals} == {Reason.OVERLOADED}
    delays = [error.minimum_retry_seconds for error in link.refusals]
    assert delays[0] < 1
    assert 10 < max(delays) <= 120
    assert min(delays[-1000:]) < 5  # Some return before the queue is empty.


async def fill_window(window):
    window.update_limit(0.0, 2.0)
    count = int(window.limit.count)
    return [await window.acquire_slot(TransferKind.UPLOAD, 0, 10**9, 10**9) for _ in range(count)]


async def test_waiter_is_refused_before_the_timeout_of_a_proxy():
    window = TransferWindow(lambda: 0.0)
    await fill_window(window)
    waiter = asyncio.create_task(window.acquire_slot(TransferKind.DOWNLOAD, 0, 1, 1))
    await asyncio.sleep(0)
    window.update_limit(15.0, 2.0)
    with pytest.raises(RefusedError, match="overloaded"):
        await waiter


@pytest.mark.parametrize("has_slot", [False, True])
async def test_cancelled_waiter_passes_its_slot_on(has_slot):
    window = TransferWindow(lambda: 0.0)
    slots = await fill_window(window)
    first, second = (
        asyncio.create_task(window.acquire_slot(TransferKind.UPLOAD, 0, 1, 1)) for _ in range(2)
    )
    await asyncio.sleep(0)
    for action in (slots[0].release, first.cancel)[:: 1 if has_slot else -1]:
        action()
    await asyncio.wait_for(second, 10)


async def offer_random_load(link, seconds, rate, body_seconds):
    """Return the completions per second of Poisson arrivals, whose devices are slow themselves."""
    link.completed_labels.clear()
    generator = np.random.default_rng(0)
    for _ in range(10 * seconds):
        for _ in range(generator.poisson(rate / 10)):
            link.start_transfer(device_rate=BODY_BYTES / body_seconds * generator.uniform(0.8, 1.2))
        await link.run_poll_interval()
    return len(link.completed_labels) / seconds


@pytest.mark.parametrize(("capacity", "body_seconds"), [(4.4, 3), (4.4, 10), (4.4, 30), (20, 3)])
async def test_slow_uploads_that_the_link_can_copy_are_not_refused(capacity, body_seconds):
    link = SharedLink(3 * capacity, 60, copy_capacity=capacity)
    await offer_random_load(link, 120, 0.8 * capacity, body_seconds)
    assert not link.refusals


@pytest.mark.parametrize(("capacity", "body_seconds"), [(4.4, 3), (4.4, 10), (20, 3), (10, 0.01)])
async def test_overload_of_slow_uploads_accumulates_no_commits(capacity, body_seconds):
    link = SharedLink(3 * capacity, 60, copy_capacity=capacity)
    await offer_random_load(link, 60, 2 * capacity, body_seconds)
    link.max_commit_seconds = 0.0
    assert await offer_random_load(link, 60, 2 * capacity, body_seconds) > 0.9 * capacity
    assert link.max_commit_seconds < 5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no signal precedes the first bodies")
async def test_mass_reconnection_of_slow_devices_starts_without_a_backlog_of_commits():
    link = SharedLink(60, 60, copy_capacity=20)
    await offer_random_load(link, 20, 5 * 20, 3.2)
    assert link.max_commit_seconds < 5


@pytest.mark.parametrize(("is_voter_joining", "expected_count"), [(False, 8), (True, 1)])
async def test_joining_voter_gets_half_of_an_overloaded_link(is_voter_joining, expected_count):
    link, load = SharedLink(25), (60, None, TransferKind.UPLOAD, 2 * BODY_BYTES)
    await offer_load(link, 20, load)
    link.flows.append(Flow(math.inf, math.inf, math.inf, None))
    link.window.limit.set_ledger_demand(0.0, is_voter_joining)
    await offer_load(link, 3, load)
    rates, max_flow_count = await offer_load(link, 5, load)
    assert max_flow_count - 1 == expected_count
    assert rates[None] > 5


@pytest.mark.parametrize(
    ("process_count", "is_voter_joining", "expected_count"),
    [(1, False, 8), (4, False, 8), (16, False, 32), (4, True, 1), (16, True, 1)],
)
async def test_workers_share_the_least_limit(
    monkeypatch, process_count, is_voter_joining, expected_count
):
    """One of the processes runs transfers of 0.6 s, while the others keep the link congested."""
    monkeypatch.setattr(transfer_window, "random", random.Random(0))
    link, load = SharedLink(4000, 60), (20, None, TransferKind.UPLOAD, BODY_BYTES, BODY_BYTES / 0.6)
    link.window.limit.process_count = process_count
    link.window.limit.set_ledger_demand(0.0, is_voter_joining)
    monkeypatch.setattr(link._foreign, "subtract_offset", lambda *_: 3.0)
    await offer_load(link, 30, load)
    rates, _ = await offer_load(link, 120, load)
    assert process_count * rates[None] * 0.6 == pytest.approx(expected_count, rel=0.5)
