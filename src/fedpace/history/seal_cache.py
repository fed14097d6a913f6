"""A cache for values that are derived from sealed bytes, which never change."""

import asyncio
from collections import OrderedDict
from collections.abc import Callable, Coroutine, Hashable
from typing import Any, Generic, TypeVar

_Value = TypeVar("_Value")

# The key, the value's objects and the table's entry.
_ENTRY_OVERHEAD_BYTES = 600


class SealCache(Generic[_Value]):
    """Keeps the most recently used values within `max_bytes`, and always the newest."""

    def __init__(self, max_bytes: int) -> None:
        self._max_bytes, self._byte_count = max_bytes, 0
        self._entries: OrderedDict[Hashable, tuple[_Value, int]] = OrderedDict()
        self._loads: dict[Hashable, asyncio.Task[_Value]] = {}

    def find_value(self, key: Hashable) -> _Value | None:
        if (entry := self._entries.get(key)) is None:
            return None
        self._entries.move_to_end(key)
        return entry[0]

    def add_value(self, key: Hashable, value: _Value, byte_count: int) -> None:
        if key in self._entries:
            return
        self._entries[key] = value, byte_count + _ENTRY_OVERHEAD_BYTES
        self._byte_count += byte_count + _ENTRY_OVERHEAD_BYTES
        while self._byte_count > self._max_bytes and len(self._entries) > 1:
            self._byte_count -= self._entries.popitem(last=False)[1][1]

    async def load_value(
        self, key: Hashable, read_value: Callable[[], Coroutine[Any, Any, tuple[_Value, int]]]
    ) -> _Value:
        """`read_value` also returns the value's size. Concurrent callers share one call of it."""
        if (value := self.find_value(key)) is not None:
            return value

        async def read_and_add() -> _Value:
            new_value, byte_count = await read_value()
            self.add_value(key, new_value, byte_count)
            return new_value

        def finish_load(task: asyncio.Task[_Value]) -> None:
            del self._loads[key]
            if not task.cancelled():
                task.exception()  # Marks it as retrieved, since every caller may have left.

        if key not in self._loads:
            self._loads[key] = asyncio.create_task(read_and_add())
            self._loads[key].add_done_callback(finish_load)
        return await asyncio.shield(self._loads[key])
