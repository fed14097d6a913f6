"""Cancels work whose precondition no longer holds."""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

_Result = TypeVar("_Result")

_POLL_SECONDS = 0.1


async def run_while(
    condition: Callable[[], bool], coroutine: Coroutine[Any, Any, _Result]
) -> _Result | None:
    """Return the result of `coroutine`, or cancel it and return None once `condition` is false."""
    task = asyncio.create_task(coroutine)
    try:
        while not (await asyncio.wait([task], timeout=_POLL_SECONDS))[0]:
            if not condition():
                return None
        return task.result()
    finally:
        task.cancel()
        del task  # Its exception would otherwise form a cycle with this frame, and keep the step.
