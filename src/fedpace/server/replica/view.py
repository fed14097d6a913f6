"""The part of the ledger state that a worker process needs, and how a worker keeps it current.

The ledger process increments a counter in shared memory while it applies a change. A worker reads
that counter for each request, and fetches the view again if it differs. So a revocation that any
process of a node has confirmed holds in all of them, even in one that was paused meanwhile.
"""

import asyncio
import ctypes
from collections.abc import Callable

import msgspec

from fedpace.extents.store import ExtentStore
from fedpace.ledger.absences import list_absent_nodes
from fedpace.ledger.records import Member
from fedpace.server.authentication import Authenticator, DeviceRevokedError
from fedpace.server.replica.replica import Replica
from fedpace.transport.calls import Call
from fedpace.transport.channel import Channel
from fedpace.transport.http.ticket_keys import TicketKey
from fedpace.transport.link_probe import LinkState


class SharedValues(ctypes.Structure):
    """Workers write only to `link`. `Backpressure` describes the last three."""

    _fields_ = (
        ("view_number", ctypes.c_int64),
        ("ticket_key", TicketKey),
        ("link", LinkState),
        ("is_leader_distant", ctypes.c_bool),  # See `Delegation`.
        ("excess_seconds", ctypes.c_double),
        ("is_limiting_commits", ctypes.c_bool),
        ("is_limiting_requests", ctypes.c_bool),
    )


class View(msgspec.Struct, frozen=True):
    number: int = -1
    # The name and pattern of each route with immutable responses. Empty until the node serves.
    download_patterns: list[tuple[str, str]] = []
    format_version: int = 1
    incarnation: int = 0
    minimum_file_number: int = 0
    members: dict[str, Member] = {}
    absent_nodes: list[str] = []
    lost_domains: list[str] = []
    max_update_norm: float = 0.0
    erase_after_seconds: float = 0.0
    minimum_key_id: int = 0
    minimum_generations: dict[str, int] = {}


_READ_VIEW = Call[None, View]("read_view", None, View)
_RUN_READ_BARRIER = Call[None, None]("run_read_barrier", None, None)


class ViewWriter:
    def __init__(self, replica: Replica, store: ExtentStore, shared: SharedValues) -> None:
        self._replica, self._store, self.shared = replica, store, shared
        self._download_patterns: list[tuple[str, str]] = []
        replica.on_configuration_change = self._invalidate_view

    def add_handlers(self, channel: Channel) -> None:
        channel.add_handler(_READ_VIEW, self._build_view)
        channel.add_handler(_RUN_READ_BARRIER, self._run_read_barrier)

    async def _run_read_barrier(self, _: None) -> None:
        await self._replica.run_read_barrier()

    def set_download_patterns(self, patterns: list[tuple[str, str]]) -> None:
        self._download_patterns = patterns
        self._invalidate_view()

    def _invalidate_view(self) -> None:
        self.shared.view_number += 1

    def _build_view(self, _: None) -> View:
        state, allocator = self._replica.state, self._store.writer.allocator
        return View(
            number=self.shared.view_number,
            download_patterns=self._download_patterns,
            format_version=state.format_version,
            incarnation=self._replica.incarnation,
            minimum_file_number=allocator.minimum_number if allocator else 0,
            members=dict(state.members),
            absent_nodes=list_absent_nodes(state.metadata),
            lost_domains=list(state.metadata.lost_domains),
            max_update_norm=state.settings.max_update_norm,
            erase_after_seconds=state.settings.retention.erase_after_seconds,
            minimum_key_id=state.minimum_key_id,
            minimum_generations=dict(state.minimum_generations),
        )


class ViewReader:
    """`view` is the one that was read last. `on_change` runs before anything can use a new one."""

    def __init__(
        self,
        ledger: Channel,
        shared: SharedValues,
        on_change: Callable[[View], None] = lambda _: None,
    ) -> None:
        self._ledger, self.shared, self._on_change = ledger, shared, on_change
        self.view, self._lock = View(), asyncio.Lock()

    async def read_view(self) -> View:
        """Return a view that has every change applied before this call."""
        if self.view.number < (number := self.shared.view_number):
            async with self._lock:
                if self.view.number < number:
                    self.view = await self._ledger.call(_READ_VIEW, None)
                    self._on_change(self.view)
        return self.view

    async def authorize_device(
        self, authenticator: Authenticator, header: str | None, device_id: str
    ) -> tuple[View, str]:
        """Return the view, and the subject of a credential that may act for `device_id`."""
        view = await self.read_view()
        try:
            return view, authenticator.authorize_device(view, header, device_id)
        except DeviceRevokedError:
            await self._ledger.call(_RUN_READ_BARRIER, None)
        view = await self.read_view()
        return view, authenticator.authorize_device(view, header, device_id)
