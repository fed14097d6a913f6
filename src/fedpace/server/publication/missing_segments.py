"""Pending segments that no reachable holder could sum.

Publication continues without them, while a background search asks every node and the archive,
also through the other voters. An update is rejected as PAYLOAD_UNAVAILABLE only after that search
has kept failing for `payload_deadline_seconds`, however long the update had been pending before.
"""

import asyncio
import time
from collections.abc import Iterable

from fedpace.extents.store import ExtentStore
from fedpace.ledger.records import Extent
from fedpace.server.replica.replica import Replica

_CONCURRENT_SEARCH_COUNT = 8
_SEARCH_INTERVAL_SECONDS = 0.5


class MissingSegments:
    """Segments are named by the sequence numbers of their records."""

    def __init__(self, replica: Replica, store: ExtentStore) -> None:
        self._replica, self._store = replica, store
        self._missing_times: dict[int, float] = {}
        self._lost_sequences: set[int] = set()
        self._found_sequences: set[int] = set()

    def get_missing_sequences(self) -> set[int]:
        return set(self._missing_times)

    def get_lost_sequences(self) -> set[int]:
        return self._lost_sequences & self._missing_times.keys()

    def add_sequences(self, sequences: Iterable[int]) -> None:
        for sequence in sequences:
            self._missing_times.setdefault(sequence, time.monotonic())

    async def fetch_segment(self, sequence: int, extent: Extent) -> memoryview | None:
        """Return a segment that the search has found. Others could hold up the publisher."""
        if sequence not in self._found_sequences:
            return None
        if (segment := await self._store.search_extent(extent)) is None:
            self._found_sequences.discard(sequence)
        return segment

    async def search_segments(self) -> None:
        state = self._replica.state
        segments = dict(state.segments) if self._missing_times or self._found_sequences else {}
        for sequence in self._missing_times.keys() - segments.keys():
            del self._missing_times[sequence]
        self._lost_sequences.intersection_update(self._missing_times)
        self._found_sequences.intersection_update(segments)
        deadline_seconds = state.settings.payload_deadline_seconds
        remaining = iter(list(self._missing_times.items()))

        async def search_remaining() -> None:
            for sequence, missing_time in remaining:
                if await self._store.search_extent(segments[sequence]) is not None:
                    del self._missing_times[sequence]
                    self._found_sequences.add(sequence)
                elif time.monotonic() - missing_time >= deadline_seconds:
                    self._lost_sequences.add(sequence)

        if self._missing_times:
            await asyncio.gather(*(search_remaining() for _ in range(_CONCURRENT_SEARCH_COUNT)))
            await asyncio.sleep(_SEARCH_INTERVAL_SECONDS)
