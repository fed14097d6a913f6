"""Calls to asynchronous clients from synchronous code."""

import asyncio
import concurrent.futures
import os
import queue
import selectors
import threading
from collections.abc import Callable, Coroutine
from typing import Any, Concatenate, ParamSpec, Protocol, TypeVar

_Result = TypeVar("_Result")
_Parameters = ParamSpec("_Parameters")
# Not epoll, whose registrations a forked child shares with its parent and removes when it exits.
_Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)


class CallingThread:
    """Lets a coroutine run functions on the thread that waits for it.

    A training function then sees that thread's thread-local state, and Ctrl-C interrupts it.
    """

    def __init__(self) -> None:
        self._calls: queue.SimpleQueue[
            tuple[Callable[[], Any], concurrent.futures.Future[Any]] | None
        ] = queue.SimpleQueue()

    async def call_function(self, function: Callable[[], _Result]) -> _Result:
        result: concurrent.futures.Future[_Result] = concurrent.futures.Future()
        self._calls.put((function, result))
        return await asyncio.wrap_future(result)

    def serve_calls(self, coroutine_result: concurrent.futures.Future[Any]) -> None:
        """Run functions until the coroutine ends. Their exceptions are raised here."""
        coroutine_result.add_done_callback(lambda _: self._calls.put(None))
        while (call := self._calls.get()) is not None:
            function, result = call
            if result.set_running_or_notify_cancel():
                result.set_result(function())


class LoopThread:
    """An event loop on its own thread, so that it also works where a loop runs (notebooks).

    A forked child has no such thread, so its first call starts another loop.
    """

    def __init__(self) -> None:
        self._start_loop()

    def _start_loop(self) -> None:
        self._process_id = os.getpid()
        self._loop = asyncio.SelectorEventLoop(_Selector())
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()

    def run_coroutine(
        self, coroutine: Coroutine[Any, Any, _Result], thread: CallingThread | None = None
    ) -> _Result:
        if self._process_id != os.getpid() and not self.is_closed():
            self._start_loop()
        future = asyncio.run_coroutine_threadsafe(coroutine, self._loop)
        try:
            if thread is not None:
                thread.serve_calls(future)
            return future.result()
        finally:
            future.cancel()  # After KeyboardInterrupt the coroutine is still running.

    def is_closed(self) -> bool:
        return self._loop.is_closed()

    def close(self) -> None:
        self.run_coroutine(self._loop.shutdown_asyncgens())
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()


class _BlockingClient(Protocol):
    @property
    def _client(self) -> Any: ...

    @property
    def _loop_thread(self) -> LoopThread: ...


def make_blocking(
    method: Callable[Concatenate[Any, _Parameters], Coroutine[Any, Any, _Result]],
) -> Callable[Concatenate[_BlockingClient, _Parameters], _Result]:
    """Return a method that runs `method` of `self._client` on `self._loop_thread`."""

    def call_method(
        self: _BlockingClient, /, *arguments: _Parameters.args, **keywords: _Parameters.kwargs
    ) -> _Result:
        return self._loop_thread.run_coroutine(method(self._client, *arguments, **keywords))

    call_method.__name__, call_method.__doc__ = method.__name__, method.__doc__
    return call_method
