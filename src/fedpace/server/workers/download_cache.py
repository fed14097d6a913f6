"""Serves immutable downloads in a worker, from responses that the ledger process gave.

Every request's credential is checked against the current view. A miss goes to the ledger process,
which alone decides that a version does not exist or was pruned. Recent versions are cached.
An old one is held only while it is being sent, and the ledger process bounds how many are.
"""

import asyncio
from collections import OrderedDict
from dataclasses import dataclass
from functools import partial

import msgspec

from fedpace.protocol.reasons import RefusedError
from fedpace.protocol.tokens import Role, format_subject
from fedpace.server.authentication import Authenticator
from fedpace.server.config import Limits
from fedpace.server.http.downloads import build_download_response
from fedpace.server.http.rate_limit import RateLimiter
from fedpace.server.replica.view import ViewReader
from fedpace.server.workers import calls
from fedpace.server.workers.calls import ForwardedRequest
from fedpace.transport.channel import Channel
from fedpace.transport.http.messages import Request, Response

# The size is a total over a node's workers. The count lets the largest models fit.
_CACHE_BYTES, _MINIMUM_CACHED_COUNT = 16 << 20, 4
# Charged for each entry on top of its content, which bounds the number of entries.
_ENTRY_BYTES = 16 << 10
_DEVICE_PREFIX = format_subject(Role.DEVICE, "")


@dataclass
class _Entry:
    digest: bytes
    content: bytes
    cache_control: tuple[str, str]
    release_number: int | None
    response_count: int = 0
    view_number: int = -1  # Of the last view in which the ledger process was asked for it.

    @property
    def byte_count(self) -> int:
        return len(self.content) + _ENTRY_BYTES


class DownloadCache:
    def __init__(
        self,
        authenticator: Authenticator,
        reader: ViewReader,
        ledger: Channel,
        limits: Limits,
        worker_count: int,
    ) -> None:
        self._authenticator, self._reader, self._ledger = authenticator, reader, ledger
        self._worker_count = worker_count
        # All workers together let a device exceed the node's limit by at most a half.
        self._uncounted_requests = RateLimiter(
            msgspec.structs.replace(
                limits,
                device_request_burst=limits.device_request_burst // (2 * worker_count),
                device_requests_per_second=limits.device_requests_per_second / (2 * worker_count),
            )
        )
        # All three are by path. The least recently used entry is first.
        self._entries: OrderedDict[str, _Entry] = OrderedDict()
        self._retained: dict[str, _Entry] = {}  # Old versions that are being sent.
        self._fetches: dict[str, asyncio.Event] = {}
        self._view_number = 0

    def clear(self) -> None:
        """The view has changed, so a cached version may have been pruned."""
        self._entries.clear()
        self._view_number += 1

    async def handle_download(self, request: Request, *path_groups: str) -> Response:
        path, header = request.path, request.headers.get("authorization", "")
        subject = self._authenticator.authorize_device(await self._reader.read_view(), header, None)
        view_number = self._view_number
        entry = self._find_entry(path, view_number)
        for _ in range(2):  # The first fetch may have begun in an earlier view, but not the second.
            if entry is None and (fetch := self._fetches.get(path)) is not None:
                await fetch.wait()
                entry = self._find_entry(path, view_number)
        if entry is not None and subject.startswith(_DEVICE_PREFIX):
            device_id = subject.removeprefix(_DEVICE_PREFIX)
            if not self._uncounted_requests.try_request(device_id):
                await self._ledger.call(calls.COUNT_REQUEST, device_id)
                entry = self._find_entry(path, view_number) or (
                    entry if entry.release_number is None else None
                )
        entry = entry or await self._fetch_entry(path, header)
        entry.response_count += 1
        try:
            status, headers, body, *_ = build_download_response(
                request, entry.digest, entry.content
            )
        except RefusedError:
            self._release_entry(path, entry)
            raise
        if status < 400:
            headers = [
                entry.cache_control if item[0] == "cache-control" else item for item in headers
            ]
        return Response(status, headers, body, partial(self._release_entry, path, entry))

    def _find_entry(self, path: str, minimum_view_number: int) -> _Entry | None:
        if (entry := self._entries.get(path)) is not None:
            self._entries.move_to_end(path)
        elif (entry := self._retained.get(path)) is None:
            return None
        return entry if entry.view_number >= minimum_view_number else None

    async def _fetch_entry(self, path: str, header: str) -> _Entry:
        """A refusal concerns one request, so each request that waited for it fetches again."""
        fetch = self._fetches.setdefault(path, asyncio.Event())
        view_number = self._view_number
        try:
            message = ForwardedRequest("GET", path, "", {"authorization": header}, None)
            response = await self._ledger.call(calls.CALL_ENDPOINT, message)
        finally:
            self._fetches.pop(path, fetch).set()
        headers, entries = dict(response.headers), self._entries
        entry = _Entry(
            bytes.fromhex(headers["etag"].strip('"')),
            bytes(response.body),
            ("cache-control", headers["cache-control"]),
            response.release_number,
        )
        if entry.release_number is not None:
            if self._retained.setdefault(path, entry) is not entry:
                self._ledger.notify(calls.RELEASE_DOWNLOAD, entry.release_number)
            entry = self._retained[path]
            entry.view_number = max(entry.view_number, view_number)
            return entry
        entry = entries.setdefault(path, entry)
        entry.view_number = max(entry.view_number, view_number)
        byte_count = sum(item.byte_count for item in entries.values())
        while (
            len(entries) > _MINIMUM_CACHED_COUNT and byte_count * self._worker_count > _CACHE_BYTES
        ):
            byte_count -= entries.popitem(last=False)[1].byte_count
        return entry

    def _release_entry(self, path: str, entry: _Entry) -> None:
        entry.response_count -= 1
        if entry.release_number is not None and not entry.response_count:
            del self._retained[path]
            self._ledger.notify(calls.RELEASE_DOWNLOAD, entry.release_number)
