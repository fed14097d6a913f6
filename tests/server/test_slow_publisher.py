"""A disk or a publisher that answers heartbeats, but makes no progress, delays no version long."""

import asyncio
import threading
from contextlib import closing
from types import SimpleNamespace

import numpy as np
import pytest

from fedpace.aggregation.segments import SegmentTask, sum_segments
from fedpace.aggregation.selection import select_updates
from fedpace.aggregation.step import plan_step
from fedpace.errors import UnavailableError
from fedpace.ledger.records import ClaimRecord, decode_value, encode_value
from fedpace.ledger.updates import Outcome
from fedpace.server.publication import leadership, sum_scheduler, summation
from fedpace.server.publication.missing_segments import MissingSegments
from fedpace.server.publication.publisher import Publisher
from fedpace.server.publication.sum_process import SumProcesses
from tests.support.core import NODE_NAMES, MemoryCoordinator
from tests.support.waiting import TIMEOUT_SECONDS, wait_until_async

LOCAL_NAME, PEER_NAME = NODE_NAMES
MONITOR = SimpleNamespace(
    is_reachable=lambda _: True, can_publish=lambda _: True, is_stopped=lambda _: False
)
_TWO_SLOW_STEPS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="steps are sequential, so the update waits for two"
)


class Holders:
    """The store and the peer client of a node whose disk hangs until `is_disk_working` is set."""

    def __init__(self, coordinator):
        self.coordinator, self.is_peer_working = coordinator, True
        self.is_disk_working, self.local_read_count = threading.Event(), 0
        self.peer_call_count = 0

    def get_holders(self, _):
        return list(NODE_NAMES)

    def read_local(self, extent):
        self.local_read_count += 1
        self.is_disk_working.wait()
        return self.coordinator.contents[extent]

    async def read_from_node(self, name, extent):
        if not self.is_peer_working:
            raise UnavailableError("the peer failed")
        return self.coordinator.contents[extent]

    async def call_with_buffers(self, member, name, parts, timeout_seconds, progress):
        self.peer_call_count += 1
        if not self.is_peer_working:
            raise UnavailableError("the peer failed")
        tasks, coordinator = decode_value(parts[0], list[SegmentTask]), self.coordinator
        totals, unreadable = sum_segments(coordinator.schema, tasks, coordinator.contents.get)
        return encode_value(summation._Reply(totals.data.cast("B"), unreadable))


@pytest.fixture
def coordinator():
    coordinator = MemoryCoordinator()
    for index in range(4):
        coordinator.apply_record(coordinator.prepare_segment([(f"device-{index}", 0, index + 1)]))
    return coordinator


@pytest.fixture
def holders(coordinator):
    holders = Holders(coordinator)
    yield holders
    holders.is_disk_working.set()


@pytest.fixture
def check_totals(coordinator, holders, tmp_path, monkeypatch):
    monkeypatch.setattr(sum_scheduler, "_BASE_HEDGE_SECONDS", 0.3)
    monkeypatch.setattr(sum_scheduler, "_SLOW_HOLDER_SECONDS", 1e6)
    plan = plan_step(select_updates(coordinator.state, 10.0), coordinator.read_checkpoint())
    replica = SimpleNamespace(node_name=LOCAL_NAME, state=coordinator.state)
    with closing(SumProcesses(tmp_path, coordinator.schema, None)) as sum_process:
        node = summation.Summation(replica, holders, MONITOR, None, sum_process, holders)

        async def check_totals():
            totals, unreadable_sequences = await node.compute_totals(plan)
            assert not unreadable_sequences
            np.testing.assert_array_equal(totals, coordinator.compute_totals(plan))

        yield check_totals


async def test_peer_sums_the_share_of_a_hung_local_disk(check_totals, holders):
    for _ in range(3):
        await check_totals()
    holders.is_disk_working.set()
    await asyncio.get_running_loop().shutdown_default_executor()
    assert holders.local_read_count == 1


@pytest.mark.parametrize("is_peer_working", [True, False])
async def test_publisher_fetches_a_share_that_is_smaller_than_the_totals(
    check_totals, holders, monkeypatch, is_peer_working
):
    monkeypatch.setattr(summation, "_MINIMUM_SAVED_BYTES", 0)
    holders.is_peer_working = is_peer_working
    holders.is_disk_working.set()
    await check_totals()
    assert holders.peer_call_count == 0
    assert holders.local_read_count >= (2 if is_peer_working else 4)


async def test_slow_local_disk_is_awaited_when_no_peer_can_sum(check_totals, holders):
    holders.is_peer_working = False
    check = asyncio.create_task(check_totals())
    await wait_until_async(lambda: holders.peer_call_count == 2)  # Its share, and the hedge.
    holders.is_disk_working.set()
    await check


@pytest.mark.parametrize("event", ["publication", "rollback"])
async def test_publisher_cancels_a_step_that_the_ledger_would_ignore(coordinator, event):
    is_reading = asyncio.Event()

    async def read_forever(_):
        is_reading.set()
        await asyncio.Event().wait()

    replica = SimpleNamespace(
        state=coordinator.state, incarnation=1, clock=SimpleNamespace(get_time=lambda: 100.0)
    )
    store = SimpleNamespace(read=read_forever)
    publisher = Publisher(replica, store, None, MissingSegments(replica, store))
    step = asyncio.create_task(publisher.publish_version())
    await is_reading.wait()
    if event == "publication":
        coordinator.publish_version(node=PEER_NAME)
    else:
        entry = coordinator.state.get_current_entry()
        assert coordinator.apply_record(coordinator.prepare_rollback(entry))
    await wait_until_async(step.done)
    assert step.exception() is None


@pytest.mark.parametrize("step_seconds", [7.0, pytest.param(10.0, marks=_TWO_SLOW_STEPS)])
async def test_update_that_just_misses_a_starved_step_meets_the_deadline(coordinator, step_seconds):
    """Other programs leave so little CPU time that a step takes `step_seconds` of ledger time."""
    clock = SimpleNamespace(seconds=100.0, get_time=lambda: clock.seconds)

    async def compute_totals(plan):
        if coordinator.state.version == 0:
            coordinator.upload_updates(("late", 0, 1))
        clock.seconds += step_seconds
        return coordinator.compute_totals(plan), []

    async def append_parts(kind, parts, reservation):
        return coordinator.store_bytes(b"".join(parts))

    replica = create_standby_replica(coordinator, 0.0)
    replica.clock, replica.incarnation = clock, coordinator.state.incarnations[LOCAL_NAME]
    store = SimpleNamespace(
        read=lambda extent: asyncio.sleep(0, coordinator.contents[extent]),
        writer=SimpleNamespace(append=append_parts),
    )
    node = SimpleNamespace(compute_totals=compute_totals)
    publisher = Publisher(replica, store, node, MissingSegments(replica, store))
    deadline = clock.seconds + coordinator.state.get_pace().maximum_interval_seconds + 15
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while coordinator.state.updates.pending_count:
            await publisher.publish_version()
    assert clock.seconds <= deadline


@pytest.mark.parametrize("winner_index", range(3))
def test_no_schedule_of_steps_spares_every_update_the_wait_for_two(coordinator, winner_index):
    """Three steps run at once, and an update arrives just after the start of each.

    Whichever commits, its update needs a step that starts after that commit. So no schedule meets
    a deadline below two steps, and cores that other programs saturate make a step as long as any.
    """
    records = []
    for index in range(3):
        records.append(coordinator.prepare_publication())
        coordinator.upload_updates((f"late-{index}", 0, 1))
    assert coordinator.apply_record(records.pop(winner_index))
    assert not any(map(coordinator.apply_record, records))
    assert coordinator.get_outcome(f"late-{winner_index}", 0) == Outcome.PENDING


def create_standby_replica(coordinator, last_step_seconds):
    """Give the peer the publisher's role, and return the local replica, with a version overdue."""

    async def commit_record(record):
        return coordinator.apply_record(record)

    coordinator.apply_record(ClaimRecord(PEER_NAME, None))
    return SimpleNamespace(
        node_name=LOCAL_NAME,
        is_voter=lambda: True,
        state=coordinator.state,
        clock=SimpleNamespace(get_time=lambda: 100.0),
        commit_record=commit_record,
        run_read_barrier=lambda: asyncio.sleep(0),
        last_step_seconds=last_step_seconds,
    )


async def measure_takeover_seconds(coordinator, monkeypatch, monitor, last_step_seconds=0.0):
    clock = SimpleNamespace(seconds=0.0)

    def get_time():
        clock.seconds += 0.25
        return clock.seconds

    monkeypatch.setattr(leadership, "time", SimpleNamespace(monotonic=get_time))
    monkeypatch.setattr(leadership, "_POLL_SECONDS", 0)
    replica = create_standby_replica(coordinator, last_step_seconds)
    await leadership.Leadership(replica, monitor, None)._watch_publisher()
    assert coordinator.state.metadata.publisher == LOCAL_NAME
    return clock.seconds


async def test_standby_replaces_a_stalled_publisher_within_the_failover_margin(
    coordinator, monkeypatch
):
    seconds = await measure_takeover_seconds(coordinator, monkeypatch, MONITOR)
    # A sum's timeout comes first. The margin of 15 s also covers the successor's timeout.
    timeout_seconds = sum_scheduler._BASE_HEDGE_SECONDS + sum_scheduler._LATE_CALL_SECONDS
    assert timeout_seconds < seconds < 15 - timeout_seconds


@pytest.mark.parametrize(
    ("last_step_seconds", "is_stopped", "extension_seconds"),
    [(0, False, 0), (2, False, 2), (60, False, 3), (60, True, 0)],
)
async def test_takeover_waits_for_one_step_unless_the_publisher_has_stopped(
    coordinator, monkeypatch, last_step_seconds, is_stopped, extension_seconds
):
    monitor = SimpleNamespace(
        is_reachable=lambda _: False, can_publish=lambda _: False, is_stopped=lambda _: is_stopped
    )
    seconds = await measure_takeover_seconds(coordinator, monkeypatch, monitor, last_step_seconds)
    assert extension_seconds < seconds < extension_seconds + 1.5
