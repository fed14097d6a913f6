"""Polls for a condition, so that tests assert no timing."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

from fedpace.errors import UnavailableError

_Value = TypeVar("_Value")

TIMEOUT_SECONDS = 120.0


def wait_until(
    get_value: Callable[[], _Value | None], timeout_seconds: float = TIMEOUT_SECONDS
) -> _Value:
    """Return the first true result of `get_value`."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := get_value()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{get_value} stayed false for timeout_seconds={timeout_seconds}")
        time.sleep(0.05)
    return value


async def wait_until_async(get_value: Callable[[], object]) -> None:
    """As `wait_until`, while the event loop keeps running."""
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while not get_value():
            await asyncio.sleep(0.05)


async def poll_until(get_value: Callable[[], Awaitable[_Value | None]]) -> _Value:
    """Return the first true result of `get_value`, ignoring UnavailableError."""
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while True:
            with contextlib.suppress(UnavailableError):
                if value := await get_value():
                    return value
            await asyncio.sleep(0.05)
