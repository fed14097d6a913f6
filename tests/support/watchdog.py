"""A pytest plugin that ends a hung test process, after printing its threads and asyncio tasks.

pytest-timeout raises only once, and not after a failure. An event loop that catches the exception,
or a cleanup that waits again, would then hang for ever.
"""

import asyncio
import contextlib
import faulthandler
import gc
import os
import threading

import psutil
import pytest

# Multiples of the `timeout` option. A worker exits first, so that xdist names its test.
WORKER_TIMEOUT_RATIO, CONTROLLER_TIMEOUT_RATIO = 1.1, 1.5
# faulthandler needs no GIL, so it ends the process if the timer thread cannot run for this long.
FALLBACK_DELAY_SECONDS = 30


def pytest_configure(config):
    if timeout_seconds := float(config.getini("timeout") or 0):
        ratio = WORKER_TIMEOUT_RATIO if hasattr(config, "workerinput") else CONTROLLER_TIMEOUT_RATIO
        config.pluginmanager.register(Watchdog(ratio * timeout_seconds))


class Watchdog:
    def __init__(self, timeout_seconds):
        self._timeout_seconds, self._stderr, self._timer = timeout_seconds, os.dup(2), None

    @pytest.hookimpl(trylast=True)  # After a failure, pytest first cancels faulthandler's timer.
    def pytest_runtest_logstart(self):
        self.pytest_unconfigure()
        faulthandler.dump_traceback_later(
            self._timeout_seconds + FALLBACK_DELAY_SECONDS, file=self._stderr, exit=True
        )
        self._timer = threading.Timer(self._timeout_seconds, self._abort_process)
        self._timer.daemon = True
        self._timer.start()

    pytest_sessionstart = pytest_exception_interact = pytest_runtest_logstart

    def pytest_unconfigure(self):
        faulthandler.cancel_dump_traceback_later()
        if self._timer is not None:
            self._timer.cancel()

    def _abort_process(self):
        try:
            test_name = os.environ.get("PYTEST_CURRENT_TEST")
            header = f"\nStill running after {self._timeout_seconds:g} s: {test_name}"
            os.write(self._stderr, "\n".join([header, *format_tasks(), ""]).encode())
            faulthandler.dump_traceback(self._stderr)
            kill_process_tree(psutil.Process())
        finally:
            os._exit(1)


def format_tasks():
    for task in gc.get_objects():
        if type(task) is asyncio.Task and not task.done():
            yield task.get_name()
            awaited = task.get_coro()
            while frame := getattr(awaited, "cr_frame", None):
                yield f"  {frame.f_code.co_filename}:{frame.f_lineno} in {frame.f_code.co_name}"
                awaited = awaited.cr_await


def kill_process_tree(root):
    for process in [*root.children(recursive=True), root]:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()
