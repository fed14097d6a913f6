"""Tells a large cluster which nodes hold a partial upload, so that a resumption asks only those.

Each key has two index nodes. Holders report a key at once and then periodically, so an index needs
no disk and no deletion. Whenever it may be incomplete, the caller asks every node instead.
"""

import asyncio
import time
import zlib
from collections import OrderedDict, defaultdict
from collections.abc import Callable, Iterable
from typing import NoReturn

from fedpace.server.replica.broadcast import Broadcast
from fedpace.server.replica.replica import Replica

_MAX_BROADCAST_NODE_COUNT = 12
_REPORT_INTERVAL_SECONDS, _LIFETIME_SECONDS = 20.0, 70.0
# After a start, a pause or a change of the members, every holder has reported within this time.
_WARM_UP_SECONDS = 30.0
_POLL_SECONDS, _MAX_POLL_SECONDS = 1.0, 5.0
_LOOKUP_TIMEOUT_SECONDS = 1.0


class PartialIndex:
    """Keep `run` running."""

    def __init__(self, replica: Replica, broadcast: Broadcast) -> None:
        self._replica = replica
        self._send_report = broadcast.register_query(
            "report_partials", self._store_report, tuple[str, list[str]], type(None)
        )
        self._send_lookup = broadcast.register_query(
            "find_partial_holders",
            self._answer_lookup,
            str,
            tuple[bool, list[str]],
            timeout_seconds=_LOOKUP_TIMEOUT_SECONDS,
            skips_failing_members=True,
        )
        # By key, the time of the last report and the holders. The oldest report is first.
        self._holders: OrderedDict[str, tuple[float, set[str]]] = OrderedDict()
        self._names: list[str] = []  # Of the members. Empty while the index is not in use.
        self._reset_time = self._poll_time = time.monotonic()
        self._unreported_keys: defaultdict[str, set[str]] = defaultdict(set)  # By index node.
        self._tasks: dict[str, asyncio.Task[None]] = {}

    async def run(self, list_keys: Callable[[], Iterable[str]]) -> NoReturn:
        """`list_keys` returns those of this node's partial uploads."""
        report_time = 0.0
        try:
            while True:
                self._check_completeness()
                self._poll_time = now = time.monotonic()
                # A node that was cut off reports as soon as it has been back for one poll.
                has_returned = report_time <= self._reset_time <= now - _POLL_SECONDS / 2
                if has_returned or now - report_time >= _REPORT_INTERVAL_SECONDS:
                    report_time = now
                    for key in list_keys():
                        self.report_key(key)
                while self._holders:
                    if now - next(iter(self._holders.values()))[0] < _LIFETIME_SECONDS:
                        break
                    self._holders.popitem(last=False)
                await asyncio.sleep(_POLL_SECONDS)
        finally:
            for task in self._tasks.values():
                task.cancel()

    def report_key(self, key: str) -> None:
        for name in self._list_index_nodes(key):
            self._unreported_keys[name].add(key)
            if name not in self._tasks or self._tasks[name].done():
                self._tasks[name] = asyncio.create_task(self._report_keys(name))

    async def find_holders(self, key: str) -> set[str] | None:
        """Return the nodes that may hold `key`, or None if any may."""
        if not self._check_completeness():
            return None
        names = self._list_index_nodes(key)
        answers = [item for item in (await self._send_lookup(key, names)).values() if item]
        if len(answers) < len(names) or not all(is_complete for is_complete, _ in answers):
            return None
        return {name for _, holders in answers for name in holders}

    def _check_completeness(self) -> bool:
        """Return whether the index is in use, and every holder has had time to report to it."""
        state, now = self._replica.state, time.monotonic()
        # Nodes of release 0.4.0 send no reports, and cannot run beside format 5.
        is_used = len(state.members) > _MAX_BROADCAST_NODE_COUNT and state.format_version >= 5
        names = sorted(state.members) if is_used else []
        if (
            names != self._names
            or now - self._poll_time > _MAX_POLL_SECONDS
            or not self._replica.has_quorum
        ):
            self._names, self._reset_time = names, now
        return is_used and now - self._reset_time >= _WARM_UP_SECONDS

    def _list_index_nodes(self, key: str) -> list[str]:
        names, number = self._names, zlib.crc32(key.encode())
        return [names[(number + step) % len(names)] for step in (0, len(names) // 2) if names]

    async def _report_keys(self, name: str) -> None:
        """One call at a time, so a burst makes them larger. The next report repeats a lost one."""
        while keys := self._unreported_keys.pop(name, None):
            await self._send_report((self._replica.node_name, list(keys)), [name])

    async def _store_report(self, report: tuple[str, list[str]]) -> None:
        name, keys = report
        for key in keys:
            self._holders[key] = time.monotonic(), self._holders.pop(key, (0.0, set()))[1] | {name}

    async def _answer_lookup(self, key: str) -> tuple[bool, list[str]]:
        return self._check_completeness(), list(self._holders.get(key, (0.0, ()))[1])
