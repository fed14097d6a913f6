"""A fault must have taken effect when its injection returns, and be logged at that time."""

import signal
import sys
import threading
import time
from pathlib import Path

import pytest

from fedpace.log.etcd.process import has_terminated
from tests.faults.injection.faults import crash_at_failpoint
from tests.faults.scenario import Scenario, create_cluster
from tests.support.waiting import wait_until

_SERVER_CODE = """
import os, signal, sys
from fedpace.runtime import failpoints
if sys.argv[1] != "child" or os.fork() == 0:
    failpoints.reach_failpoint("point")
    if sys.argv[1] == "child":
        os._exit(0)
signal.pause()
"""


def test_stop_waits_for_a_child_that_outlives_the_killed_server(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    [node] = create_cluster(Scenario(faults=[], node_count=1), tmp_path, seed=1).nodes
    code = "import os, time; os.fork(); time.sleep(120)"
    monkeypatch.setattr(node, "_command", [sys.executable, "-c", code])
    node.start()
    wait_until(lambda: len(node.get_processes()) == 2)
    server, child = node.get_processes()
    node.send_signal(signal.SIGKILL, "server")
    wait_until(lambda: has_terminated(server))
    threading.Timer(0.5, child.kill).start()  # As if an fsync delayed its exit.
    node.stop()
    assert has_terminated(child)


@pytest.mark.parametrize("crashed_process", ["server", "restarted_server", "child"])
def test_crash_during_a_trigger_is_downtime_until_it_is_noticed(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, crashed_process: str
) -> None:
    cluster, times = create_cluster(Scenario(faults=[], node_count=1), tmp_path, seed=1), []
    [node] = cluster.nodes
    monkeypatch.setattr(node, "_command", [sys.executable, "-c", _SERVER_CODE, crashed_process])

    def reach_failpoint() -> None:
        times.append(time.monotonic())
        node.start()
        while (tmp_path / "control/point.SIGKILL").exists():
            assert time.monotonic() < times[0] + 60
            time.sleep(0.01)
        times.append(time.monotonic())
        if crashed_process == "restarted_server":
            node.stop()
            node.start()
        time.sleep(0.1)
        times.append(time.monotonic())

    try:
        assert crash_at_failpoint(cluster, "point", reach_failpoint)
    finally:
        node.stop()
    [event], [downtime] = cluster.run.events, cluster.run.downtimes
    assert times[0] < downtime.start < times[1] < times[2] <= event.start
    if crashed_process == "server":
        assert times[2] <= downtime.end <= event.start
    elif crashed_process == "restarted_server":
        assert times[1] < downtime.end < times[2] - 0.1
    else:
        assert downtime.end == downtime.start
