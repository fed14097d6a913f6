from types import SimpleNamespace

import pytest

from fedpace.server.ingest import throttle
from fedpace.server.ingest.throttle import CommitThrottle
from tests.support.core import MemoryCoordinator


class Node:
    """One update is pending. Sleeping advances the clock, and calls `handle_sleep`."""

    def __init__(self):
        self.coordinator = MemoryCoordinator()
        self.coordinator.apply_record(self.coordinator.prepare_segment([("device", 0, 1)]))
        self.state, self.clock = self.coordinator.state, self
        self.due_time = self.seconds = 1e6 - self.state.compute_overdue_seconds(1e6)
        self.handle_sleep = lambda: None

    def get_time(self):
        return self.seconds

    async def sleep(self, seconds):
        self.seconds += max(seconds, 1e-6)
        self.handle_sleep()

    async def measure_spacing(self, overdue_seconds, commit_seconds):
        self.seconds = start_seconds = self.due_time + overdue_seconds
        commit_throttle = CommitThrottle(self)
        await commit_throttle.wait_before_commit()
        commit_throttle.record_commit(commit_seconds)
        await commit_throttle.wait_before_commit()
        return self.seconds - start_seconds


@pytest.fixture
def node(monkeypatch):
    node = Node()
    monkeypatch.setattr(throttle, "time", SimpleNamespace(monotonic=node.get_time))
    monkeypatch.setattr(throttle, "asyncio", SimpleNamespace(sleep=node.sleep))
    return node


@pytest.mark.parametrize(
    ("overdue_seconds", "commit_seconds", "expected_seconds"),
    [(2, 0.25, 0), (4, 0.25, 1), (4, 60, 2), (3600, 0.01, 0.04)],
)
async def test_commits_are_spaced_only_while_a_version_is_overdue(
    node, overdue_seconds, commit_seconds, expected_seconds
):
    spacing_seconds = await node.measure_spacing(overdue_seconds, commit_seconds)
    assert spacing_seconds == pytest.approx(expected_seconds, abs=1e-3)


async def test_new_version_ends_the_wait(node):
    node.handle_sleep = node.coordinator.publish_version
    assert await node.measure_spacing(4, 60) == pytest.approx(0.1)
