"""A node serves whatever happens to its log, and stops if a background task fails."""

import contextlib
import os
import signal
import subprocess
import sys
import urllib.request
from pathlib import Path

import pytest

from tests.support.installations import create_test_installation
from tests.support.raw_device import IMMEDIATE_PUBLICATION, RawDevice, create_payload
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

FAILING_ACCEPT_TASK = """
from fedpace.transport.connection_queue import ConnectionQueue
ConnectionQueue.take_sockets = lambda *_: 1 / 0
"""
HUNG_THREAD = """
import threading
from fedpace.server import node
node._SHUTDOWN_SECONDS = 1.0
threading.Thread(target=threading.Event().wait).start()
"""
# The download then has no deadline, except that of the final close.
LONG_DRAIN = """
from fedpace.server import node
from fedpace.transport.http import server
node._DRAIN_SECONDS = node._SHUTDOWN_SECONDS = 600.0
server._SHUTDOWN_SECONDS = 0.0
"""
# Another user's terminal cannot be opened again.
FOREIGN_TERMINAL = "import os; os.ttyname = lambda _: '/'"
TRUNCATED_LOG_LINE = """
import resource, sys
from fedpace.deployment.logs import ignore_standard_error_failures
ignore_standard_error_failures()
limits = resource.getrlimit(resource.RLIMIT_FSIZE)
resource.setrlimit(resource.RLIMIT_FSIZE, (5, limits[1]))
sys.stderr.write("truncated\\n")
sys.stderr.write("dropped\\n")
resource.setrlimit(resource.RLIMIT_FSIZE, limits)
sys.stderr.write("complete\\n")
"""


@contextlib.contextmanager
def run_node(directory, *, preamble="", log_path=None, worker_count=1, **options):
    """Run `preamble` and then a node. Yield once the node is ready or has exited."""
    connection = create_test_installation(
        directory / "site", settings=IMMEDIATE_PUBLICATION, **options
    )
    program = f"{preamble}\nfrom fedpace.cli.main import main\nmain()"
    with (
        (log_path or directory / "log").open("wb") as log_file,
        subprocess.Popen(
            [sys.executable, "-c", program, "serve", directory / "site"],
            stderr=log_file,
            env=os.environ | {"FEDPACE_WORKER_COUNT": str(worker_count)},
        ) as node,
    ):
        try:
            wait_until(lambda: node.poll() is not None or connection.is_node_ready("node1"), 60)
            yield node, connection
        finally:
            node.kill()


def test_node_serves_and_stops_cleanly_with_its_log_on_a_full_disk(tmp_path):
    with run_node(tmp_path, log_path=Path("/dev/full")) as (node, connection):
        RawDevice(connection).publish_update(create_payload())
        node.terminate()
        assert node.wait(TIMEOUT_SECONDS) == 0


@pytest.mark.parametrize(
    ("preamble", "expected_status"),
    [("", 0), (HUNG_THREAD, -signal.SIGALRM)],
    ids=["clean", "hung"],
)
def test_node_serves_and_stops_with_its_log_on_a_full_pipe(tmp_path, preamble, expected_status):
    os.mkfifo(log_path := tmp_path / "pipe")
    with open(os.open(log_path, os.O_RDWR | os.O_NONBLOCK), "wb", buffering=0) as pipe:
        while pipe.write(bytes(4096)):
            pass
        with run_node(tmp_path, preamble=preamble, log_path=log_path) as (node, connection):
            RawDevice(connection).publish_update(create_payload())
            node.terminate()
            assert node.wait(60) == expected_status


@pytest.mark.parametrize("preamble", ["", FOREIGN_TERMINAL], ids=["own", "foreign"])
def test_log_does_not_block_on_an_unread_terminal(preamble):
    program = (
        f"{preamble}\n"
        "import sys; from fedpace.deployment import logs; logs.ignore_standard_error_failures()\n"
        "for _ in range(1000): sys.stderr.write(3000 * 'x' + '\\n')"
    )
    master, slave = os.openpty()
    with open(master, "rb", buffering=0) as reader, open(slave, "wb") as terminal:
        subprocess.run([sys.executable, "-c", program], stderr=terminal, check=True, timeout=60)
        os.set_blocking(master, False)
        assert reader.read(100) == 100 * b"x"


def test_truncated_log_line_does_not_corrupt_the_next(tmp_path):
    with (tmp_path / "log").open("wb") as log_file:
        subprocess.run([sys.executable, "-c", TRUNCATED_LOG_LINE], stderr=log_file, check=True)
    assert (tmp_path / "log").read_text() == "trunc\ncomplete\n"


@pytest.mark.parametrize("worker_count", [0, 1])
def test_failed_accept_task_stops_the_node(tmp_path, worker_count):
    with run_node(tmp_path, preamble=FAILING_ACCEPT_TASK, worker_count=worker_count) as (node, _):
        assert node.returncode == 1
    assert "task=accept failed: ZeroDivisionError" in (tmp_path / "log").read_text()


def test_workers_start_on_a_python_without_memfd_create(tmp_path):
    preamble = "import os; vars(os).pop('memfd_create', None)"
    with run_node(tmp_path, preamble=preamble) as (_, connection):
        RawDevice(connection).publish_update(create_payload())
        assert RawDevice(connection).check_in()["version"] == 1


@pytest.mark.parametrize("failure", ["", FAILING_ACCEPT_TASK], ids=["signal", "failure"])
def test_shutdown_ends_at_its_deadline(tmp_path, failure):
    with run_node(tmp_path, preamble=HUNG_THREAD + failure) as (node, _):
        if not failure:
            node.terminate()
        assert node.wait(60) == 1
    assert "most recent call first" in (tmp_path / "log").read_text()


@pytest.mark.parametrize("worker_count", [0, 1])
def test_shutdown_waits_for_a_running_download(tmp_path, worker_count):
    options = {"worker_count": worker_count, "parameter_count": 5_000_000}
    with run_node(tmp_path, preamble=LONG_DRAIN, **options) as (node, connection):
        request = urllib.request.Request(
            f"{connection.urls[0]}/v1/models/default/versions/0/training",
            headers={"authorization": f"Bearer {connection.get_device_token('meter')}"},
        )
        with connection.create_url_opener().open(request, timeout=60) as response:
            node.terminate()
            with pytest.raises(subprocess.TimeoutExpired):
                node.wait(2)
            assert len(response.read()) == 4 * options["parameter_count"]
        assert node.wait(TIMEOUT_SECONDS) == 0
