"""A node's own configuration (`node.toml`) and the layout of its directory.

Settings that all nodes must share are in the ledger; see `fedpace.ledger.settings`.
"""

from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Literal

import msgspec

from fedpace.ledger.records import Member
from fedpace.storage.config import StorageConfig

_Positive = Annotated[float, msgspec.Meta(gt=0)]
_PositiveInteger = Annotated[int, msgspec.Meta(gt=0)]


class Limits(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    # Upload bodies in memory: 640 of 200 KB. Slower and further bodies are spooled to disk.
    upload_memory_bytes: _PositiveInteger = 128 << 20
    # Spooled bodies and resumable partial uploads: a burst of 15,000 is 3 GB.
    upload_spool_bytes: _PositiveInteger = 4 << 30
    body_idle_timeout_seconds: _Positive = 60.0
    # A partial upload can be resumed for this long after its last byte.
    partial_upload_seconds: _Positive = 6 * 3600.0
    # Uploads are refused while this many updates wait for publication.
    max_pending_updates: _PositiveInteger = 1_000_000
    # Per device and node. A 200 KB download in 2 KB ranges is 100 requests.
    device_requests_per_second: _Positive = 200.0
    device_request_burst: _PositiveInteger = 1000


class NodeConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    name: str
    # The address to bind. Empty: this node's `host` in `members`.
    bind_host: str = ""
    # Device API. "auto" serves TLS unless it binds to loopback; "proxy" leaves TLS to a proxy.
    tls: Literal["auto", "on", "proxy"] = "auto"
    # This node and the voters. The ledger holds the full, current list.
    members: list[Member]
    limits: Limits = Limits()
    storage: StorageConfig = msgspec.field(default_factory=StorageConfig)

    def get_own_member(self) -> Member:
        return next(member for member in self.members if member.name == self.name)

    def get_voters(self) -> list[Member]:
        """Return the three nodes that run etcd, or nothing for an embedded node."""
        return [member for member in self.members if member.is_voter]

    def get_bind_host(self) -> str:
        return self.bind_host or self.get_own_member().host


@dataclass(frozen=True)
class NodeDirectory:
    """`node.toml` and `credentials/` define the node. Everything it writes is under `data/`."""

    root: Path

    @property
    def config_path(self) -> Path:
        return self.root / "node.toml"

    @property
    def credentials_directory(self) -> Path:
        return self.root / "credentials"

    @property
    def data_directory(self) -> Path:
        return self.root / "data"

    @property
    def files_directory(self) -> Path:
        return self.data_directory / "files"

    @property
    def sqlite_path(self) -> Path:
        return self.data_directory / "ledger.sqlite"

    @property
    def etcd_directory(self) -> Path:
        return self.data_directory / "etcd"

    @property
    def spool_directory(self) -> Path:
        return self.data_directory / "spool"

    @property
    def bootstrap_path(self) -> Path:
        """The first manifest. Initialization writes it, and the first start consumes it."""
        return self.data_directory / "bootstrap"
