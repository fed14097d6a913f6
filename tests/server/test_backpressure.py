from types import SimpleNamespace

import pytest

from fedpace.server import backpressure
from fedpace.server.ingest import throttle
from fedpace.server.ingest.throttle import CommitThrottle
from tests.support.core import MemoryCoordinator


class Node:
    """One update is pending, and its version has just become due."""

    last_step_seconds = 0.0

    def __init__(self, monkeypatch):
        self.coordinator = MemoryCoordinator()
        self.add_update("first")
        self.state = self.coordinator.state
        self.seconds = 1e6 - self.state.compute_overdue_seconds(1e6)
        self.clock = SimpleNamespace(get_time=lambda: self.seconds, monotonic=lambda: self.seconds)
        monkeypatch.setattr(backpressure, "time", self.clock)
        monkeypatch.setattr(backpressure, "_MINIMUM_PENDING_COUNT", 1)
        self.backpressure = backpressure.Backpressure(self)

    def add_update(self, device_id):
        self.coordinator.apply_record(self.coordinator.prepare_segment([(device_id, 0, 1)]))

    def poll_limits(self, poll_count, lag_seconds=0.0):
        for _ in range(poll_count):
            self.seconds += backpressure.POLL_SECONDS + lag_seconds
            self.backpressure._update_limits()
        return self.backpressure.is_limiting_commits, self.backpressure.is_limiting_requests


def test_both_limits_begin_once_a_version_is_overdue(monkeypatch):
    node = Node(monkeypatch)
    assert node.poll_limits(29) == (False, False)
    assert node.poll_limits(11) == (True, True)
    assert node.backpressure.excess_seconds == pytest.approx(1.0, abs=0.01)
    assert node.backpressure.total_seconds == pytest.approx(1.0, abs=0.15)
    node.coordinator.publish_version()
    assert node.poll_limits(1) == (False, False)


@pytest.mark.parametrize(("last_step_seconds", "poll_count"), [(2.0, 49), (60.0, 59)])
def test_long_step_delays_the_limits_by_a_bounded_time(monkeypatch, last_step_seconds, poll_count):
    node = Node(monkeypatch)
    node.last_step_seconds = last_step_seconds
    assert node.poll_limits(poll_count) == (False, False)
    assert node.poll_limits(2) == (True, True)


def test_limit_is_logged_once_per_window(monkeypatch):
    node, messages = Node(monkeypatch), []
    logger = SimpleNamespace(warning=lambda message, **_: messages.append(message))
    monkeypatch.setattr(backpressure, "_logger", logger)
    node.poll_limits(29)
    assert messages == []
    node.poll_limits(150)
    assert messages == ["limiting requests"] * 2


def test_few_pending_updates_do_not_limit_commits(monkeypatch):
    node = Node(monkeypatch)
    monkeypatch.setattr(backpressure, "_MINIMUM_PENDING_COUNT", 2)
    assert node.poll_limits(40) == (False, True)
    node.add_update("second")
    assert node.poll_limits(1) == (True, True)


def test_each_version_unlimits_commits_although_the_next_is_overdue(monkeypatch):
    node = Node(monkeypatch)
    node.seconds += 1e5 + 4
    assert node.poll_limits(1)[0]
    node.coordinator.publish_version()
    node.add_update("second")
    assert node.state.compute_overdue_seconds(node.seconds) > 3
    assert not node.poll_limits(9)[0]
    assert node.poll_limits(3)[0]


def test_stalled_publication_unlimits_commits_periodically(monkeypatch):
    node = Node(monkeypatch)
    assert node.poll_limits(79)[0]
    assert not node.poll_limits(2)[0]
    assert node.poll_limits(10)[0]


def test_only_lasting_saturation_limits_requests_without_an_overdue_version(monkeypatch):
    node = Node(monkeypatch)
    node.coordinator.publish_version()
    assert node.poll_limits(25, lag_seconds=0.2) == (False, False)
    assert node.poll_limits(15, lag_seconds=0.2) == (False, True)
    assert node.poll_limits(20) == (False, False)


def test_periodic_lag_does_not_keep_a_limit_after_an_overload(monkeypatch):
    node = Node(monkeypatch)
    node.coordinator.publish_version()
    assert node.poll_limits(40, lag_seconds=0.2) == (False, True)
    for _ in range(10):
        node.poll_limits(19)
        assert node.poll_limits(1, lag_seconds=0.06) == (False, False)


@pytest.mark.parametrize(
    ("active_seconds", "commit_seconds", "excess_seconds", "expected_seconds"),
    [(0, 0.25, 9, 0), (60, 0.25, 1, 1), (60, 0.25, 3, 1.5), (60, 30, 0, 2), (0.45, 30, 0, 0.5)],
)
async def test_commits_are_spaced_until_backpressure_ends(
    monkeypatch, active_seconds, commit_seconds, excess_seconds, expected_seconds
):
    clock, limits = SimpleNamespace(seconds=0.0), SimpleNamespace(excess_seconds=excess_seconds)

    async def advance_clock(seconds):
        clock.seconds += max(seconds, 1e-6)
        limits.is_limiting_commits = clock.seconds < active_seconds

    monkeypatch.setattr(throttle, "time", SimpleNamespace(monotonic=lambda: 100 + clock.seconds))
    monkeypatch.setattr(throttle, "asyncio", SimpleNamespace(sleep=advance_clock))
    await advance_clock(0)
    commit_throttle = CommitThrottle(limits)
    await commit_throttle.wait_before_commit()
    commit_throttle.record_commit(commit_seconds)
    await commit_throttle.wait_before_commit()
    assert clock.seconds == pytest.approx(expected_seconds, abs=1e-3)


@pytest.mark.parametrize(("lag_seconds", "is_limited"), [(0.08, False), (0.4, True)])
async def test_worker_limits_requests_for_the_lag_of_its_own_loop(
    monkeypatch, lag_seconds, is_limited
):
    clock = SimpleNamespace(seconds=0.0, monotonic=lambda: clock.seconds)

    async def sleep(seconds):
        clock.seconds += seconds + lag_seconds
        if clock.seconds > 20:
            raise TimeoutError

    monkeypatch.setattr(backpressure, "time", clock)
    monkeypatch.setattr(backpressure, "asyncio", SimpleNamespace(sleep=sleep))
    worker = backpressure.WorkerBackpressure(SimpleNamespace(is_limiting_requests=False))
    with pytest.raises(TimeoutError):
        await worker.run()
    assert worker.is_limiting_requests() == is_limited
