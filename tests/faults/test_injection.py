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


@pytest.mark.parametrize("crashed_process", ["server", "child"])
def test_process_at_a_failpoint_is_stopped_until_its_crash_is_logged(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, crashed_process: str
) -> None:
    cluster = create_cluster(Scenario(faults=[], node_count=1), tmp_path, seed=1)
    [node], stopped_processes, trigger_end_times = cluster.nodes, [], []
    monkeypatch.setattr(node, "_command", [sys.executable, "-c", _SERVER_CODE, crashed_process])

    def reach_failpoint() -> None:
        node.start()
        stopped_processes.extend(
            wait_until(
                lambda: [item for item in node.get_processes() if item.status() == "stopped"]
            )
        )
        trigger_end_times.append(time.monotonic())

    try:
        assert crash_at_failpoint(cluster, "point", reach_failpoint)
        [event], [process] = cluster.run.events, stopped_processes
        assert has_terminated(process)
        assert trigger_end_times[0] <= event.start
    finally:
        node.stop()
