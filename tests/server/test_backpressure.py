from types import SimpleNamespace

import pytest

from fedpace.server import backpressure
from fedpace.server.ingest import throttle
from fedpace.server.ingest.throttle import CommitThrottle
from tests.support.core import MemoryCoordinator


class Node:
    """One update is pending, and its version has just become due."""

    def __init__(self, monkeypatch):
        self.coordinator = MemoryCoordinator()
        self.add_update("first")
        self.state = self.coordinator.state
        self.seconds = 1e6 - self.state.compute_overdue_seconds(1e6)
        self.clock = SimpleNamespace(get_time=lambda: self.seconds, monotonic=lambda: self.seconds)
        monkeypatch.setattr(backpressure, "time", self.clock)
        self.backpressure = backpressure.Backpressure(self)

    def add_update(self, device_id):
        self.coordinator.apply_record(self.coordinator.prepare_segment([(device_id, 0, 1)]))

    def poll_limits(self, poll_count, lag_seconds=0.0):
        for _ in range(poll_count):
            self.seconds += backpressure.POLL_SECONDS + lag_seconds
            self.backpressure._update_limits()
        return self.backpressure.is_limiting_commits, self.backpressure.is_limiting_requests


def test_requests_are_limited_only_while_overdue_and_saturated(monkeypatch):
    node = Node(monkeypatch)
    assert node.poll_limits(10, lag_seconds=0.1) == (False, False)
    assert node.poll_limits(20) == (True, False)
    assert node.poll_limits(1, lag_seconds=0.1) == (True, True)
    assert node.poll_limits(9) == (True, True)
    assert node.poll_limits(2) == (True, False)
    assert node.backpressure.total_seconds == pytest.approx(2.3, abs=0.15)


def test_each_version_restores_the_full_rate_although_the_next_is_overdue(monkeypatch):
    node = Node(monkeypatch)
    node.seconds += 1e5
    assert node.poll_limits(1) == (True, True)
    node.coordinator.publish_version()
    node.add_update("second")
    assert node.state.compute_overdue_seconds(node.seconds) > 3
    assert node.poll_limits(29) == (False, False)
    assert node.poll_limits(3) == (True, False)


def test_nothing_is_limited_without_a_pending_update(monkeypatch):
    node = Node(monkeypatch)
    node.coordinator.publish_version()
    assert node.poll_limits(100, lag_seconds=100) == (False, False)


@pytest.mark.parametrize(
    ("active_seconds", "commit_seconds", "expected_seconds"),
    [(0, 0.25, 0), (60, 0.25, 1), (60, 30, 2), (0.45, 30, 0.5)],
)
async def test_commits_are_spaced_until_backpressure_ends(
    monkeypatch, active_seconds, commit_seconds, expected_seconds
):
    clock, limits = SimpleNamespace(seconds=0.0), SimpleNamespace()

    async def advance_clock(seconds):
        clock.seconds += max(seconds, 1e-6)
        limits.is_limiting_commits = clock.seconds < active_seconds

    monkeypatch.setattr(throttle, "time", SimpleNamespace(monotonic=lambda: clock.seconds))
    monkeypatch.setattr(throttle, "asyncio", SimpleNamespace(sleep=advance_clock))
    await advance_clock(0)
    commit_throttle = CommitThrottle(limits)
    await commit_throttle.wait_before_commit()
    commit_throttle.record_commit(commit_seconds)
    await commit_throttle.wait_before_commit()
    assert clock.seconds == pytest.approx(expected_seconds, abs=1e-3)
