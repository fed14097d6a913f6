"""Semaphores for work whose clients give up."""

import asyncio
import time
from collections import OrderedDict
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager

from fedpace.errors import UnavailableError

# As many as one disk or peer serves at a time.
_READ_SLOT_COUNT = 8
_MAX_READ_WAIT_SECONDS = 10.0
# Below any client's timeout, with time left for the work.
_ORDERED_WAIT_SECONDS = 0.75
# A delayed waiter gets a slot after this many recent ones.
_MAX_OVERTAKING_COUNT = 3


class NewestFirstSlots:
    """Serves the waiters of the last `_ORDERED_WAIT_SECONDS` in order, then the newest other.

    In arrival order, a queue longer than the clients' timeout would serve only clients that have
    left, while their retries keep it that long. Strictly newest first, a short queue that never
    empties would starve its oldest waiters. It would also starve those that one stall has delayed,
    so they get a share of the slots.
    """

    def __init__(self, slot_count: int) -> None:
        self._free_count, self._overtaking_count = slot_count, 0
        self._recent_waiters: OrderedDict[asyncio.Future[None], float] = OrderedDict()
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
        self._recent_waiters[waiter] = time.monotonic()
        try:
            async with asyncio.timeout_at(deadline):
                await waiter
        except BaseException:
            self._recent_waiters.pop(waiter, None)
            self._waiters.pop(waiter, None)
            if waiter.done() and not waiter.cancelled():
                self._release_slot()  # It was granted just before the cancellation.
            raise

    def _release_slot(self) -> None:
        while (waiter := self._pop_next_waiter()) is not None:
            if not waiter.done():
                waiter.set_result(None)
                return
        self._free_count += 1

    def _pop_next_waiter(self) -> asyncio.Future[None] | None:
        recent_waiters, delayed_waiters = self._recent_waiters, self._waiters
        while recent_waiters and (
            time.monotonic() - next(iter(recent_waiters.values())) >= _ORDERED_WAIT_SECONDS
        ):
            delayed_waiters[recent_waiters.popitem(last=False)[0]] = None
        if delayed_waiters and (
            not recent_waiters or self._overtaking_count >= _MAX_OVERTAKING_COUNT
        ):
            self._overtaking_count = 0
            return delayed_waiters.popitem()[0]
        self._overtaking_count += bool(delayed_waiters)
        return recent_waiters.popitem(last=False)[0] if recent_waiters else None


class ReadSlots:
    """Bounds one kind of read of old history.

    If all reads of a burst shared the disk and the event loop, none would finish before its
    client's timeout, and the retries would sustain that.
    """

    def __init__(self, description: str, slot_count: int | None = None) -> None:
        self._description = description
        self._slots = NewestFirstSlots(slot_count or _READ_SLOT_COUNT)

    @asynccontextmanager
    async def hold_slot(self) -> AsyncIterator[None]:
        """Raise UnavailableError if no slot is free within `_MAX_READ_WAIT_SECONDS`."""
        deadline = asyncio.get_running_loop().time() + _MAX_READ_WAIT_SECONDS
        async with AsyncExitStack() as stack:
            try:
                await stack.enter_async_context(self._slots.hold_slot(deadline))
            except TimeoutError:
                raise UnavailableError(
                    f"no {self._description} could start within {_MAX_READ_WAIT_SECONDS:g} seconds"
                ) from None
            yield
