"""Everywhere that this node can find a copy: its disk, its peers and the archives."""

from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass, field

from fedpace.errors import UnavailableError
from fedpace.extents.archive import Archive, build_marker
from fedpace.extents.disk import LocalDisk
from fedpace.extents.names import has_kind
from fedpace.extents.placement import Placement
from fedpace.extents.remote import RemoteDisks
from fedpace.extents.runs import ByteRange
from fedpace.ledger.records import Member


@dataclass
class CopyLocations:
    node_name: str
    placement: Placement
    disk: LocalDisk
    peers: RemoteDisks
    archives: dict[str, Archive] = field(default_factory=dict)  # By URL.
    current_archive_url: str = ""
    # By node, from its last heartbeat. Only voters send heartbeats.
    peer_available_bytes: dict[str, float] = field(default_factory=dict)

    def get_member(self, name: str) -> Member:
        if name not in self.placement.members:
            raise UnavailableError(f"node={name} is not a member")
        return self.placement.members[name]

    def list_present_peers(self) -> list[Member]:
        names = sorted(self.placement.present_nodes - {self.node_name})
        return [self.placement.members[name] for name in names]

    def is_holder(self, extent: ByteRange) -> bool:
        return self.node_name in self.placement.get_holders(extent)

    def is_full(self, name: str) -> bool:
        """Return whether the node is known to have no space above its reserve."""
        if name == self.node_name:
            return not self.disk.space.has_free_space()
        return self.peer_available_bytes.get(name, 1) <= 0

    def list_exempt_nodes(self, is_failing: Callable[[str], bool] = lambda _: False) -> set[str]:
        """Return the full nodes, if the other working ones can take uploads.

        Versions and seals then continue without a bound, and would use up the full nodes' reserves.
        Otherwise uploads have stopped, and the reserves hold the last of them.
        """
        full_names = set(filter(self.is_full, self.placement.members))
        names = [name for name in self.placement.present_nodes - full_names if not is_failing(name)]
        return full_names if self.placement.domains.is_durable(names) else set()

    def list_archive_urls(self, extent: ByteRange) -> list[str]:
        """Policy states are never archived, so an outage must not leave their loss in doubt."""
        return [] if has_kind(extent.file_name, "state") else list(self.archives)

    async def has_copied_marker(self, archive: Archive, others: Iterable[Archive]) -> bool:
        """A missing archive is retired, not unreachable, if its marker is in one of `others`."""
        if archive.url == self.current_archive_url:
            return False
        markers = [build_marker(archive, name) for name in self.placement.members]
        for other in [item for item in others if item.url != archive.url][::-1]:
            with suppress(UnavailableError):
                if any([await other.read_extent(marker) for marker in markers]):
                    return True
        return False

    async def check_current_archive(self, file_name: str) -> None:
        """Raise in an outage, but not if only the file's objects are missing or unreadable."""
        if (archive := self.archives.get(self.current_archive_url)) is not None:
            await archive.list_spans(file_name)

    def add_archive(self, url: str) -> Archive:
        if url not in self.archives:
            self.archives[url] = Archive(url)
        return self.archives[url]
