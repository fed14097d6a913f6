"""Partial uploads on disk: slow bodies, interrupted bodies and ranges of a resumable upload.

Nothing here is acknowledged, so nothing is fsynced and a restart discards it all. A key includes
the payload's digest, so concurrent writers of one key write the same bytes.
"""

import errno
import os
import shutil
import time
from collections import OrderedDict
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from fedpace.errors import UnavailableError
from fedpace.model.encoding import ByteBuffer
from fedpace.protocol.reasons import Reason, RefusedError
from fedpace.server.config import Limits
from fedpace.server.replica.broadcast import Broadcast

_PEER_TIMEOUT_SECONDS = 1.0
_MINIMUM_PEER_BYTES_PER_SECOND = 10e6
# Charged for each entry on top of its bytes, which bounds the number of entries.
_ENTRY_BYTES = 32 << 10


class _Entry(NamedTuple):
    length: int
    write_time: float


class Spool:
    def __init__(
        self,
        directory: Path,
        limits: Limits,
        broadcast: Broadcast,
        max_payload_length: int,
        check_free_space: Callable[[], None],
    ) -> None:
        shutil.rmtree(directory, ignore_errors=True)
        self._directory, self._limits = directory, limits
        self._check_free_space = check_free_space
        transfer_seconds = max_payload_length / _MINIMUM_PEER_BYTES_PER_SECOND
        self._query_members = broadcast.register_query(
            "partial",
            self._answer_query,
            tuple[str, int],
            bytes,
            timeout_seconds=_PEER_TIMEOUT_SECONDS + transfer_seconds,
        )
        self._entries: OrderedDict[str, _Entry] = OrderedDict()  # Least recently written first.
        self.used_bytes = 0

    def get_length(self, key: str) -> int:
        entry = self._entries.get(key)
        return 0 if entry is None else entry.length

    def read_bytes(self, key: str) -> bytes:
        """Return the bytes held for `key`; after a read error, none."""
        if key not in self._entries:
            return b""
        with suppress(OSError):
            data = (self._directory / key).read_bytes()
            if len(data) == self.get_length(key):
                return data
        self.discard_entry(key)
        return b""

    def write_bytes(self, key: str, offset: int, data: ByteBuffer) -> None:
        """Store `data` at `offset`, unless an eviction has left a gap before it."""
        self._evict_entries(len(data))
        self._check_free_space()  # The spool may be larger than reserved_disk_bytes.
        length = self.get_length(key)
        if offset > length or not data:
            return
        if key not in self._entries:
            self.used_bytes += _ENTRY_BYTES
        new_length = max(length, offset + len(data))
        self._entries[key] = _Entry(new_length, time.monotonic())
        self._entries.move_to_end(key)
        self.used_bytes += new_length - length
        try:
            if length == 0:
                self._directory.mkdir(exist_ok=True)
            descriptor = os.open(f"{self._directory}/{key}", os.O_WRONLY | os.O_CREAT, 0o600)
            try:
                if os.pwrite(descriptor, data, offset) < len(data):
                    raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
            finally:
                os.close(descriptor)
        except OSError as error:
            self.discard_entry(key)
            raise UnavailableError(f"cannot spool the upload: {error.strerror}") from error

    def discard_entry(self, key: str) -> None:
        if (entry := self._entries.pop(key, None)) is not None:
            self.used_bytes -= entry.length + _ENTRY_BYTES
            with suppress(OSError):
                (self._directory / key).unlink()

    def discard_idle_entries(self) -> None:
        """Free disk space. A full disk admits no upload, so no write would ever evict these."""
        oldest_time = time.monotonic() - self._limits.body_idle_timeout_seconds
        while (
            self._entries
            and (item := next(iter(self._entries.items())))[1].write_time < oldest_time
        ):
            self.discard_entry(item[0])

    async def fetch_from_peers(self, key: str) -> None:
        """Extend the entry with whatever more another node holds of the same upload."""
        offset = self.get_length(key)
        parts = filter(None, (await self._query_members((key, offset))).values())
        self.write_bytes(key, offset, max(parts, key=len, default=b""))

    async def _answer_query(self, query: tuple[str, int]) -> bytes:
        key, offset = query
        return self.read_bytes(key)[offset:] if self.get_length(key) > offset else b""

    def _evict_entries(self, required_bytes: int) -> None:
        limits, now = self._limits, time.monotonic()
        while self._entries:
            key, entry = next(iter(self._entries.items()))
            idle_seconds = now - entry.write_time
            is_full = self.used_bytes + required_bytes > limits.upload_spool_bytes
            if not is_full and idle_seconds < limits.partial_upload_seconds:
                return
            if is_full and idle_seconds < limits.body_idle_timeout_seconds:
                raise RefusedError(
                    Reason.OVERLOADED,
                    f"uploads in progress fill upload_spool_bytes={limits.upload_spool_bytes}",
                )
            self.discard_entry(key)
