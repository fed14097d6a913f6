"""The fault log must have the times at which the faults took effect."""

import time
from pathlib import Path

import pytest

from tests.faults.injection.faults import crash_at_failpoint
from tests.faults.injection.node import Node
from tests.faults.scenario import Scenario, create_cluster


def test_crash_during_a_trigger_is_logged_at_its_own_time(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Node, "start", lambda _: None)
    cluster, times = create_cluster(Scenario(faults=[], node_count=1), tmp_path, seed=1), []

    def reach_failpoint() -> None:
        time.sleep(0.4)
        times.append(time.monotonic())
        (tmp_path / "control/point.SIGKILL").rename(tmp_path / "control/fired.0")
        times.append(time.monotonic())
        time.sleep(0.4)

    assert crash_at_failpoint(cluster, "point", reach_failpoint)
    [event] = cluster.run.events
    assert times[0] - 0.2 < event.start < times[1] + 0.2
