"""Blocking steps on a member's files, which must end before the next activity starts."""

import asyncio
from collections.abc import Callable
from typing import TypeVar

_Result = TypeVar("_Result")


async def run_to_completion(function: Callable[[], _Result]) -> _Result:
    """Run `function` in a thread. Cancellation waits for it, so no later step can overlap it."""
    task = asyncio.ensure_future(asyncio.to_thread(function))
    try:
        return await asyncio.shield(task)
    finally:
        await asyncio.wait([task])
