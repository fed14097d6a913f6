"""Measures how long this machine takes to wake a thread and to make a write durable.

A thread takes the samples, so a busy event loop does not count. The load follows the requests
and the publisher's role, and moving a role would only move that delay to another node.
"""

import errno
import os
import random
import statistics
import tempfile
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

# A working disk and scheduler stay below this, so the probe then runs rarely.
NORMAL_DELAY_SECONDS = 0.025
_SAMPLE_COUNT = 5
# The intervals are random, because a fixed one can coincide with the period of a CPU quota.
_NORMAL_INTERVAL_RANGE, _FAST_INTERVAL_RANGE = (0.4, 1.2), (0.02, 0.3)
# A sample that has not ended after this long counts alone, since no other can follow it.
_HUNG_SECONDS = 1.0
_HUNG_WRITE_SECONDS = 10.0
_BLOCK = bytes(4096)


class DelayProbe:
    def __init__(self, directory: Path, call_dependency: Callable[[], None]) -> None:
        """`call_dependency` is a blocking call of a local process, and is part of each sample."""
        self._directory, self._call_dependency = directory, call_dependency
        self._samples = deque([0.0] * _SAMPLE_COUNT, _SAMPLE_COUNT)
        self._due_time: float | None = None
        self._has_failed_write = False
        self._write_start_time: float | None = None

    def can_write(self) -> bool:
        """Return False if the last write hangs, or has failed although the disk had space."""
        start_time = self._write_start_time
        is_hung = start_time is not None and time.monotonic() - start_time > _HUNG_WRITE_SECONDS
        return not (self._has_failed_write or is_hung)

    def get_typical_seconds(self) -> float:
        """Return the median of the recent samples, which ignores a single pause."""
        seconds = statistics.median(self._samples.copy())
        pending_seconds = self._get_pending_seconds()
        return max(seconds, pending_seconds) if pending_seconds > _HUNG_SECONDS else seconds

    def get_upper_seconds(self) -> float:
        """As `get_typical_seconds`, but it rises with the first long sample."""
        return max(self.get_typical_seconds(), self._samples[-1], self._get_pending_seconds())

    @contextmanager
    def run_thread(self) -> Iterator[None]:
        """The thread is not joined, because a hung disk must not block the node's exit."""
        is_stopped = threading.Event()
        threading.Thread(
            target=self._take_samples, args=[is_stopped], name="delay-probe", daemon=True
        ).start()
        try:
            yield
        finally:
            is_stopped.set()

    def _get_pending_seconds(self) -> float:
        due_time = self._due_time
        return 0.0 if due_time is None else time.monotonic() - due_time

    def _take_samples(self, is_stopped: threading.Event) -> None:
        with ExitStack() as stack:
            descriptor = None
            while True:
                is_normal = max(self._samples) < NORMAL_DELAY_SECONDS
                interval = _NORMAL_INTERVAL_RANGE if is_normal else _FAST_INTERVAL_RANGE
                self._due_time = time.monotonic() + (wait_seconds := random.uniform(*interval))
                if is_stopped.wait(wait_seconds):
                    return
                self._write_start_time = time.monotonic()
                try:
                    if descriptor is None:
                        file = stack.enter_context(tempfile.TemporaryFile(dir=self._directory))
                        descriptor = file.fileno()
                    os.pwrite(descriptor, _BLOCK, 0)
                    os.fsync(descriptor)
                    self._has_failed_write = False
                except OSError as error:  # The writers of real data report a full or failed disk.
                    self._has_failed_write = error.errno not in (errno.ENOSPC, errno.EDQUOT)
                    descriptor = None  # It may stay unusable after the disk's repair.
                    with suppress(OSError):
                        stack.close()
                self._write_start_time = None
                self._call_dependency()
                self._samples.append(self._get_pending_seconds())
