"""Runs a coroutine on an event loop of its own, where a busy main loop cannot delay it."""

import asyncio
import threading
from collections.abc import Callable, Coroutine
from concurrent.futures import Future
from contextlib import suppress
from typing import Any


async def run_in_loop_thread(name: str, function: Callable[[], Coroutine[Any, Any, None]]) -> None:
    """Raise what `function` raises. A cancellation cancels it, and does not wait for its end."""
    result: Future[None] = Future()
    result.set_running_or_notify_cancel()
    loop = asyncio.new_event_loop()
    task = loop.create_task(function())

    def run_loop() -> None:
        with asyncio.Runner(loop_factory=lambda: loop):
            try:
                result.set_result(loop.run_until_complete(task))
            except BaseException as error:
                result.set_exception(error)

    threading.Thread(target=run_loop, name=name, daemon=True).start()
    try:
        await asyncio.wrap_future(result)
    finally:
        with suppress(RuntimeError):  # The loop is closed.
            loop.call_soon_threadsafe(task.cancel)
