"""Polls for a condition, so that tests assert no timing."""

import time
from collections.abc import Callable
from typing import TypeVar

_Value = TypeVar("_Value")


def wait_until(get_value: Callable[[], _Value | None], timeout_seconds: float = 120.0) -> _Value:
    """Return the first true result of `get_value`."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := get_value()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{get_value} stayed false for timeout_seconds={timeout_seconds}")
        time.sleep(0.05)
    return value
