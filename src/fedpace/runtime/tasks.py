"""Background tasks that no TaskGroup owns."""

import asyncio
from collections.abc import Coroutine
from typing import Any, TypeVar

from fedpace.errors import InvariantError
from fedpace.runtime.handler_errors import report_handler_error

_Result = TypeVar("_Result")


def start_supervised_task(
    name: str, coroutine: Coroutine[Any, Any, _Result]
) -> asyncio.Task[_Result]:
    """As `asyncio.create_task`, but an exception in the task stops the node."""
    task = asyncio.create_task(coroutine, name=name)
    task.add_done_callback(_report_task_failure)
    return task


def _report_task_failure(task: asyncio.Task[Any]) -> None:
    if not task.cancelled() and (cause := task.exception()) is not None:
        error = InvariantError(f"background task={task.get_name()} failed: {cause!r}")
        error.__cause__ = cause
        report_handler_error(task.get_name(), error)
