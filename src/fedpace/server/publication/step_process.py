"""Runs the policy's part of a large step in a child process.

In a thread, each of its thousands of NumPy calls would take the GIL from a busy event loop; see
journal/ledger-path.md. The child keeps no state, so a thread can repeat any call.
"""

import asyncio
import math
import time
from collections.abc import Callable
from multiprocessing.connection import Connection
from typing import TypeVar

import structlog
from threadpoolctl import threadpool_limits

from fedpace.aggregation.selection import Selection
from fedpace.runtime.child_process import ChildExitedError, ChildProcess, serve_calls

_Result = TypeVar("_Result")

# A node with fewer updates per step has an idle loop, and saves the child's memory.
_MINIMUM_UPDATE_COUNT = 200
# Each call copies the policy's state, about 110 bytes per value, in both directions.
_MAX_MODEL_SIZE = 250_000
_TIMEOUT_SECONDS = 5.0
# On a starved node the next child would be late too, and each one wastes the timeout.
_BACKOFF_SECONDS = 60.0

_logger = structlog.get_logger()


class StepProcess:
    """The child starts on first use, and is replaced if it dies. Calls must not overlap."""

    def __init__(self, start_process: Callable[..., ChildProcess] | None = None) -> None:
        """Without `start_process`, every call runs in a thread."""
        self._start_process = start_process
        self._idle_process: ChildProcess | None = None
        self._retry_time = -math.inf

    async def run_function(
        self, selection: Selection, function: Callable[..., _Result], *arguments: object
    ) -> _Result:
        """Return the result of `function`, a part of the step of `selection`."""
        is_usable = time.monotonic() >= self._retry_time
        if self._start_process is not None and is_usable and _is_worth_a_process(selection):
            try:
                async with asyncio.timeout(_TIMEOUT_SECONDS):
                    return await self._call_child(self._start_process, function, arguments)
            except (ChildExitedError, OSError) as error:
                if isinstance(error, TimeoutError):
                    self._retry_time = time.monotonic() + _BACKOFF_SECONDS
                _logger.warning("stepping in a thread, since the child process died or is late")
        return await asyncio.to_thread(function, *arguments)

    def close(self) -> None:
        if (process := self._idle_process) is not None:
            self._idle_process = None
            process.close()

    async def _call_child(
        self,
        start_process: Callable[..., ChildProcess],
        function: Callable[..., _Result],
        arguments: tuple[object, ...],
    ) -> _Result:
        process, self._idle_process = self._idle_process, None
        process = process or await asyncio.to_thread(start_process, "fedpace-step", _serve_steps)
        try:
            result: _Result = await process.call(function, *arguments)
        except BaseException:
            process.close()
            raise
        self._idle_process = process
        return result


def _is_worth_a_process(selection: Selection) -> bool:
    """A custom policy's objects need not be picklable."""
    return (
        len(selection.numbers) >= _MINIMUM_UPDATE_COUNT
        and selection.schema.size <= _MAX_MODEL_SIZE
        and ":" not in selection.settings.policy.name
    )


def _serve_steps(connection: Connection) -> None:
    with threadpool_limits(1):
        serve_calls(connection, lambda function, *arguments: function(*arguments))
