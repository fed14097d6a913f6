from types import SimpleNamespace

import pytest

from fedpace.server.backpressure import Backpressure
from fedpace.server.ingest import throttle
from fedpace.server.ingest.throttle import CommitThrottle
from tests.support.core import MemoryCoordinator


def test_backpressure_lasts_while_load_can_explain_an_overdue_version():
    coordinator = MemoryCoordinator()
    coordinator.apply_record(coordinator.prepare_segment([("device", 0, 1)]))
    due_time = 1e6 - coordinator.state.compute_overdue_seconds(1e6)
    replica = SimpleNamespace(state=coordinator.state)
    backpressure = Backpressure(replica)

    def check_activation(overdue_seconds, has_quorum=True):
        replica.clock = SimpleNamespace(get_time=lambda: due_time + overdue_seconds)
        replica.has_quorum = has_quorum
        backpressure._update_activation()
        return backpressure.is_active

    assert [check_activation(seconds) for seconds in (2, 4, 63, 65)] == [False, True, True, False]
    assert [check_activation(seconds, has_quorum=False) for seconds in (100, 200)] == [True, False]
    assert check_activation(300)  # Devices reconnect after an outage.
    coordinator.publish_version()
    assert not check_activation(301)


@pytest.mark.parametrize(
    ("active_seconds", "commit_seconds", "expected_seconds"),
    [(0, 0.25, 0), (60, 0.25, 1), (60, 30, 2), (0.45, 30, 0.5)],
)
async def test_commits_are_spaced_until_backpressure_ends(
    monkeypatch, active_seconds, commit_seconds, expected_seconds
):
    clock, backpressure = SimpleNamespace(seconds=0.0), SimpleNamespace()

    async def advance_clock(seconds):
        clock.seconds += max(seconds, 1e-6)
        backpressure.is_active = clock.seconds < active_seconds

    monkeypatch.setattr(throttle, "time", SimpleNamespace(monotonic=lambda: clock.seconds))
    monkeypatch.setattr(throttle, "asyncio", SimpleNamespace(sleep=advance_clock))
    await advance_clock(0)
    commit_throttle = CommitThrottle(backpressure)
    await commit_throttle.wait_before_commit()
    commit_throttle.record_commit(commit_seconds)
    await commit_throttle.wait_before_commit()
    assert clock.seconds == pytest.approx(expected_seconds, abs=1e-3)
