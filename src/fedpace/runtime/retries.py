"""Repeats an operation until the quorum, peer or disk that it needs is available."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

from fedpace.errors import UnavailableError

_Result = TypeVar("_Result")


async def retry_until_available(
    operation: Callable[[], Awaitable[_Result]],
    interval_seconds: float = 0.05,
    on_failure: Callable[[UnavailableError], object] = lambda _: None,
) -> _Result:
    """Call `operation`, which must be safe to repeat, until it raises no UnavailableError."""
    while True:
        try:
            return await operation()
        except UnavailableError as error:
            on_failure(error)
            await asyncio.sleep(interval_seconds)
