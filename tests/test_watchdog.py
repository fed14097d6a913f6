"""A test that defeats pytest-timeout still ends, is named, and leaves no process."""

import contextlib
import subprocess
import sys
from pathlib import Path

import psutil

from fedpace.log.etcd.process import has_terminated
from tests.support.waiting import wait_until

HUNG_TEST = """
import asyncio, pathlib, subprocess
import pytest

async def wait_in_cleanup():
    await asyncio.sleep(100)

@pytest.fixture
def node():
    process = subprocess.Popen(["sleep", "1000"], start_new_session=True)
    pathlib.Path(__file__).with_name("pid").write_text(str(process.pid))
    yield
    asyncio.run(wait_in_cleanup())
    process.kill()

def test_with_hung_cleanup(node):
    raise ValueError("a failure cancels pytest-timeout's timer")
"""


def test_hung_cleanup_is_reported_and_its_processes_are_killed(tmp_path):
    (path := tmp_path / "test_hung.py").write_text(HUNG_TEST)
    result = subprocess.run(
        [sys.executable, "-m", "pytest", "-p", "tests.support.watchdog", "-o", "timeout=10", path],
        cwd=Path(__file__).parents[1],
        capture_output=True,
        text=True,
    )
    assert result.returncode != 0
    assert "test_with_hung_cleanup (teardown)" in result.stderr
    assert "in wait_in_cleanup" in result.stderr  # The task's stack.
    assert "in run_forever" in result.stderr  # The thread's stack.
    with contextlib.suppress(psutil.NoSuchProcess):
        child = psutil.Process(int((tmp_path / "pid").read_text()))
        wait_until(lambda: has_terminated(child))
