"""Ctrl-C while a command's child processes start."""

import os
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import psutil
import pytest

from tests.support.waiting import wait_until


def has_importing_child(process_id):
    """A child has its Python signal handler once it has loaded NumPy."""
    with suppress(psutil.Error, OSError):
        return any(
            "spawn_main" in " ".join(child.cmdline())
            and "numpy" in Path(f"/proc/{child.pid}/maps").read_text()
            for child in psutil.Process(process_id).children()
        )


@pytest.mark.parametrize("arguments", [("simulate", "--workers=2"), ("compare", "--processes=2")])
def test_interrupt_during_the_start_prints_no_traceback(tmp_path, arguments):
    with subprocess.Popen(
        [sys.executable, "-m", "fedpace", *arguments, "correlated"],
        cwd=tmp_path,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        text=True,
        start_new_session=True,
    ) as process:
        try:
            wait_until(lambda: has_importing_child(process.pid))
            for child in psutil.Process(process.pid).children():
                child.send_signal(signal.SIGINT)
            time.sleep(1)  # Otherwise the parent could end a child before that one prints.
            os.killpg(process.pid, signal.SIGINT)
            output = process.communicate(timeout=60)[1]
        finally:
            process.kill()
    assert "Traceback" not in output
    assert process.returncode == 130
