"""A semaphore for work whose clients give up."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager


class NewestFirstSlots:
    """Serves the newest waiter first.

    In arrival order, a queue longer than the clients' timeout would serve only clients that have
    left, while their retries keep it that long.
    """

    def __init__(self, slot_count: int) -> None:
        self._free_count = slot_count
        self._waiters: dict[asyncio.Future[None], None] = {}

    @asynccontextmanager
    async def hold_slot(self, deadline: float) -> AsyncIterator[None]:
        """Raise TimeoutError if no slot is free by `deadline`, in the event loop's time."""
        if self._free_count:
            self._free_count -= 1
        else:
            await self._wait_for_slot(deadline)
        try:
            yield
        finally:
            self._release_slot()

    async def _wait_for_slot(self, deadline: float) -> None:
        waiter = asyncio.get_running_loop().create_future()
        self._waiters[waiter] = None
        try:
            async with asyncio.timeout_at(deadline):
                await waiter
        except BaseException:
            self._waiters.pop(waiter, None)
            if waiter.done() and not waiter.cancelled():
                self._release_slot()  # It was granted just before the cancellation.
            raise

    def _release_slot(self) -> None:
        while self._waiters:
            if not (waiter := self._waiters.popitem()[0]).done():
                waiter.set_result(None)
                return
        self._free_count += 1
