"""Partial uploads on disk: slow bodies, interrupted bodies and ranges of a resumable upload.

Nothing here is acknowledged, so nothing is fsynced and a restart discards it all. A key includes
the payload's digest, so concurrent writers of one key write the same bytes.
"""

import asyncio
import os
import shutil
import time
from collections import OrderedDict
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from fedpace.errors import UnavailableError
from fedpace.ledger.records import Member, decode_value, encode_value
from fedpace.protocol.reasons import Reason, RefusedError
from fedpace.server.config import Limits
from fedpace.storage.peers import PeerClient, PeerServer

_HANDLER_NAME = "partial"
_PEER_TIMEOUT_SECONDS = 1.0
_MINIMUM_PEER_BYTES_PER_SECOND = 10e6
# Charged for each entry on top of its bytes, which bounds the number of entries.
_ENTRY_BYTES = 32 << 10


class _Entry(NamedTuple):
    length: int
    write_time: float


class Spool:
    def __init__(self, directory: Path, limits: Limits, peer_client: PeerClient | None) -> None:
        shutil.rmtree(directory, ignore_errors=True)
        self._directory, self._limits, self._peer_client = directory, limits, peer_client
        self._entries: OrderedDict[str, _Entry] = OrderedDict()  # Least recently written first.
        self.used_bytes = 0

    def register_handler(self, peer_server: PeerServer) -> None:
        async def answer_request(body: bytes) -> bytes:
            key, offset = decode_value(body, tuple[str, int])
            return self.read_bytes(key)[offset:]

        peer_server.add_handler(_HANDLER_NAME, answer_request)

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

    def write_bytes(self, key: str, offset: int, data: bytes) -> None:
        """Store `data` at `offset`, unless an eviction has left a gap before it."""
        self._evict_entries(len(data))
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
            with open(descriptor, "wb") as file:
                file.seek(offset)
                file.write(data)
        except OSError as error:
            self.discard_entry(key)
            raise UnavailableError(f"cannot spool the upload: {error.strerror}") from error

    def discard_entry(self, key: str) -> None:
        if (entry := self._entries.pop(key, None)) is not None:
            self.used_bytes -= entry.length + _ENTRY_BYTES
            with suppress(OSError):
                (self._directory / key).unlink()

    async def fetch_from_peers(
        self, key: str, payload_length: int, peers: Iterable[Member]
    ) -> None:
        """Extend the entry with whatever more another node holds of the same upload."""
        offset = self.get_length(key)
        timeout_seconds = _PEER_TIMEOUT_SECONDS + payload_length / _MINIMUM_PEER_BYTES_PER_SECOND

        async def fetch_from_peer(peer_client: PeerClient, peer: Member) -> bytes:
            with suppress(UnavailableError):
                return await peer_client.call(
                    peer,
                    _HANDLER_NAME,
                    encode_value((key, offset)),
                    timeout_seconds=timeout_seconds,
                )
            return b""

        if self._peer_client is not None:
            parts = await asyncio.gather(
                *(fetch_from_peer(self._peer_client, peer) for peer in peers)
            )
            self.write_bytes(key, offset, max(parts, key=len, default=b""))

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
