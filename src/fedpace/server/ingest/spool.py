"""The ledger process's index of partial uploads: slow bodies, interrupted bodies and ranges.

It bounds the spool's size and each device's part of it. An upload in progress reserves its whole
length, so only new and idle ones are refused. A writer reports a file after writing it, so the
spool can exceed its limit only by the writes in progress.
"""

import asyncio
import math
import time
from collections import OrderedDict
from collections.abc import Callable
from typing import NoReturn

import msgspec

from fedpace.errors import UnavailableError
from fedpace.protocol.reasons import Reason, RefusedError
from fedpace.server.config import Limits
from fedpace.server.ingest import calls
from fedpace.server.ingest.calls import PartialUpload
from fedpace.server.ingest.partial_index import PartialIndex
from fedpace.server.ingest.spool_files import SpoolFiles
from fedpace.server.replica.broadcast import Broadcast
from fedpace.transport.channel import Channel

_MAX_SWEEP_SECONDS = 60.0
_PEER_TIMEOUT_SECONDS = 1.0
_MINIMUM_PEER_BYTES_PER_SECOND = 10e6
# Charged for each entry on top of its bytes, which bounds the number of entries.
_ENTRY_BYTES = 32 << 10
# The rest is left to uploads that continue, since a load balancer sends each range to any node.
_NEW_UPLOAD_SHARE = 0.85
# A device has one upload in progress, and after a loss of its state perhaps an earlier one.
MAX_DEVICE_ENTRY_COUNT = 2


class Spool:
    def __init__(
        self,
        files: SpoolFiles,
        limits: Limits,
        broadcast: Broadcast,
        max_payload_length: int,
        check_free_space: Callable[[], None],
        get_erasure_age: Callable[[], float],
        index: PartialIndex | None = None,
    ) -> None:
        self._index = index
        self._get_erasure_age = get_erasure_age  # In seconds, or 0 without erasure.
        self._files, self._limits, self._check_free_space = files, limits, check_free_space
        transfer_seconds = max_payload_length / _MINIMUM_PEER_BYTES_PER_SECOND
        self._query_members = broadcast.register_query(
            "partial",
            self._answer_query,
            tuple[str, int],
            bytes,
            timeout_seconds=_PEER_TIMEOUT_SECONDS + transfer_seconds,
            skips_failing_members=True,
            max_answer_bytes=max_payload_length,
        )
        self._discard_on_members = broadcast.register_query(
            "discard_partial",
            self._discard_partial,
            str,
            type(None),
            timeout_seconds=_PEER_TIMEOUT_SECONDS,
        )
        # Both have the least recently written first. An entry includes the time of its last write.
        self._entries: OrderedDict[str, tuple[PartialUpload, float]] = OrderedDict()
        self._device_keys: dict[str, list[str]] = {}
        self._expiry_timer: asyncio.TimerHandle | None = None
        # The final sizes of the entries in progress on this node, in the order of `_entries`.
        self._reservations: OrderedDict[str, int] = OrderedDict()
        self._unreserved_keys: OrderedDict[str, None] = OrderedDict()  # The other entries.
        self.used_bytes = self._reserved_bytes = 0

    def add_handlers(self, channel: Channel) -> None:
        channel.add_handler(calls.RECORD_PARTIAL, self._record_partial)
        channel.add_handler(calls.FIND_PARTIAL, self._find_partial)
        channel.add_handler(calls.DISCARD_PARTIAL, self._discard_all_copies)

    def list_keys(self) -> list[str]:
        return list(self._entries)

    def discard_superseded_entries(self, device_id: str, base_version: int) -> None:
        """The device has an accepted update for `base_version`."""
        for key in list(self._device_keys.get(device_id, ())):
            if self._entries[key][0].base_version <= base_version:
                self._discard_entry(key)

    def discard_idle_entries(self) -> None:
        """Free disk space. A full disk admits no upload, so no write would ever evict these."""
        while self._discard_oldest_entry(self._limits.body_idle_timeout_seconds):
            pass

    async def delete_unreported_files(self) -> NoReturn:
        """A worker can exit between writing a file and reporting it. Such a file never expires."""
        previous_keys: set[str] = set()
        while True:
            await asyncio.sleep(min(self._get_lifetime(), _MAX_SWEEP_SECONDS))
            keys = set(await self._files.list_keys()).difference(self._entries)
            await asyncio.gather(*map(self._files.delete_file, keys & previous_keys))
            previous_keys = keys - previous_keys

    def _record_partial(self, partial: PartialUpload, *, is_moved: bool = False) -> None:
        limits, key = self._limits, partial.key
        if not self._has_space_for(partial, is_new=not is_moved and key not in self._entries):
            if (entry := self._entries.get(key)) is None:
                self._files.delete_file(key)
            else:  # It keeps its bytes, and stays idle.
                self.used_bytes += partial.length - entry[0].length
                self._entries[key] = partial, entry[1]
                self._discard_excess_entries()
            raise RefusedError(
                Reason.OVERLOADED,
                f"uploads in progress fill upload_spool_bytes={limits.upload_spool_bytes}",
            )
        if not self._remove_entry(key) and self._index is not None:
            self._index.report_key(key)
        self._entries[key] = partial, time.monotonic()
        self._reservations[key] = byte_count = partial.payload_length + _ENTRY_BYTES
        self._reserved_bytes += byte_count
        own_keys = self._device_keys.setdefault(partial.device_id, [])
        own_keys.append(key)
        self.used_bytes += partial.length + _ENTRY_BYTES
        while len(own_keys) > (1 if self._is_full() else MAX_DEVICE_ENTRY_COUNT):
            self._discard_entry(own_keys[0])
        if self._expiry_timer is None:
            self._discard_expired_entries()
        self._discard_excess_entries()

    def _has_space_for(self, partial: PartialUpload, *, is_new: bool) -> bool:
        """Return whether the uploads in progress, with this one, can all be completed."""
        idle_time = time.monotonic() - self._limits.body_idle_timeout_seconds
        while self._reservations:
            if self._entries[key := next(iter(self._reservations))][1] > idle_time:
                break
            self._release_reservation(key)
        # A device's earlier upload gives way to its new one.
        own_keys = self._device_keys.get(partial.device_id, ())
        other_bytes = self._reserved_bytes - sum(self._reservations.get(key, 0) for key in own_keys)
        max_bytes = self._limits.upload_spool_bytes
        if is_new and other_bytes > _NEW_UPLOAD_SHARE * max_bytes:
            return False
        return other_bytes + partial.payload_length + _ENTRY_BYTES <= max_bytes

    def _release_reservation(self, key: str) -> None:
        if key in self._reservations:
            self._reserved_bytes -= self._reservations.pop(key)
            self._unreserved_keys[key] = None

    def _discard_excess_entries(self) -> None:
        while self._is_full() and self._unreserved_keys:
            self._discard_entry(next(iter(self._unreserved_keys)))

    def _discard_expired_entries(self) -> None:
        """Run again at the next expiry. Erasure relies on it where no further upload is partial."""
        lifetime_seconds, self._expiry_timer = self._get_lifetime(), None
        while self._discard_oldest_entry(lifetime_seconds):
            pass
        if self._entries:
            _, write_time = next(iter(self._entries.values()))
            # A change of the settings can shorten the lifetime meanwhile.
            delay = min(write_time + lifetime_seconds - time.monotonic(), _MAX_SWEEP_SECONDS)
            loop = asyncio.get_running_loop()
            self._expiry_timer = loop.call_later(delay, self._discard_expired_entries)

    def _get_lifetime(self) -> float:
        """Return the seconds for which a partial upload is kept after its last write."""
        return min(self._limits.partial_upload_seconds, self._get_erasure_age() / 2 or math.inf)

    async def _find_partial(self, partial: PartialUpload) -> int:
        offset = self._get_length(partial.key)
        if offset < partial.length and (data := await self._fetch_bytes(partial, offset)):
            self._check_free_space()
            length = await self._files.write_bytes(partial.key, offset, data)
            self._record_partial(msgspec.structs.replace(partial, length=length), is_moved=True)
        return self._get_length(partial.key)

    async def _fetch_bytes(self, partial: PartialUpload, offset: int) -> bytes:
        """Return the most bytes after `offset` that any node has."""
        query = partial.key, offset
        if self._index and (names := await self._index.find_holders(partial.key)) is not None:
            answers = (await self._query_members(query, names)).values()
            data = max((answer or b"" for answer in answers), key=len, default=b"")
            # A range shows that its earlier bytes were held, and may have overtaken their report.
            if offset + len(data) >= partial.length or partial.length == partial.payload_length:
                return data
        answers = (await self._query_members(query)).values()
        parts = [answer for answer in answers if answer is not None]
        if len(parts) == 1 and len(answers) > 2:  # Several peers, and only its own answer.
            # Behind a load balancer, its lower offset would restart the upload again and again.
            raise UnavailableError("this node reaches no peer that may hold the upload's bytes")
        return max(parts, key=len, default=b"")

    async def _discard_all_copies(self, key: str) -> None:
        """The payload is invalid. A resumption would fetch its prefix from a peer again."""
        if key in self._entries:
            await self._discard_on_members(key)

    async def _discard_partial(self, key: str) -> None:
        if self._remove_entry(key):
            await self._files.delete_file(key)

    async def _answer_query(self, query: tuple[str, int]) -> bytes:
        key, offset = query
        self._release_reservation(key)  # The upload continues on the node that asks.
        return (
            (await self._files.read_bytes(key))[offset:] if self._get_length(key) > offset else b""
        )

    def _is_full(self) -> bool:
        return max(self.used_bytes, self._reserved_bytes) > self._limits.upload_spool_bytes

    def _get_length(self, key: str) -> int:
        return self._entries[key][0].length if key in self._entries else 0

    def _discard_oldest_entry(self, minimum_idle_seconds: float) -> bool:
        for key, (_, write_time) in self._entries.items():
            if is_idle := time.monotonic() - write_time >= minimum_idle_seconds:
                self._discard_entry(key)
            return is_idle
        return False

    def _discard_entry(self, key: str) -> None:
        self._remove_entry(key)
        self._files.delete_file(key)

    def _remove_entry(self, key: str) -> bool:
        if key not in self._entries:
            return False
        partial, _ = self._entries.pop(key)
        self.used_bytes -= partial.length + _ENTRY_BYTES
        self._reserved_bytes -= self._reservations.pop(key, 0)
        self._unreserved_keys.pop(key, None)
        self._device_keys[partial.device_id].remove(key)
        if not self._device_keys[partial.device_id]:
            del self._device_keys[partial.device_id]
        return True
