"""A node's own configuration (`node.toml`).

Settings that all nodes must share are in the ledger; see `fedpace.ledger.settings`.
"""

import ipaddress
import re
from typing import Annotated, Literal

import msgspec

from fedpace.extents.config import PositiveFloat, PositiveInteger, StorageConfig
from fedpace.ledger.records import VOTER_COUNT, Member

TlsMode = Literal["auto", "on", "proxy"]
MAX_WORKER_COUNT = 64
_NODE_NAME_PATTERN = re.compile(r"[a-z0-9][a-z0-9-]{0,31}")
# getaddrinfo raises UnicodeError, not OSError, for an empty label or one above 63 characters.
_LABEL = r"[A-Za-z0-9_][A-Za-z0-9_-]{0,62}"
_HOST_NAME_PATTERN = re.compile(rf"(?=.{{1,253}}\Z)(?:{_LABEL}\.)*{_LABEL}\.?")


class Limits(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    # Memory for upload bodies. Slower and further ones are spooled to disk.
    #
    # The default holds 640 bodies of 200 KB.
    upload_memory_bytes: PositiveInteger = 128 << 20
    # Disk space for spooled and partial uploads, beyond which uploads get 503.
    #
    # A burst of 15,000 is 3 GB.
    upload_spool_bytes: PositiveInteger = 4 << 30
    body_idle_timeout_seconds: PositiveFloat = 60.0  # A body that stalls this long gets 408.
    # A partial upload can be resumed for this long after its last byte, and at most for half of
    # `retention.erase_after_days`.
    partial_upload_seconds: PositiveFloat = 6 * 3600.0
    # Uploads are refused while this many updates wait for publication.
    max_pending_updates: PositiveInteger = 1_000_000
    # Each device's request rate on this node, beyond which it gets 429.
    #
    # A 200 KB download in 2 KB ranges is 100 requests.
    device_requests_per_second: PositiveFloat = 200.0
    device_request_burst: PositiveInteger = 1000  # The requests that a device may send at once.


class NodeConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    name: str  # This node's name in `members`.
    # The address to listen on. Empty: this node's `host`, or with TLS 0.0.0.0 if that resolves to
    # 127.0.1.1.
    bind_host: str = ""
    # "on" serves TLS to devices, "auto" does unless it binds to loopback, and "proxy" does not.
    tls: TlsMode = "auto"
    # Processes that serve connections, from 0 to 64. Unset: one per usable core, at most 16.
    worker_count: Annotated[int, msgspec.Meta(ge=0, le=MAX_WORKER_COUNT)] | None = None
    # This node and the voters. Change them only with `fedpace node`.
    #
    # The ledger holds the full, current list.
    members: list[Member]
    limits: Limits = Limits()
    storage: StorageConfig = msgspec.field(default_factory=StorageConfig)

    def __post_init__(self) -> None:
        names = [member.name for member in self.members]
        if self.name not in names or len(set(names)) != len(names):
            raise ValueError(f"members must be unique and include name={self.name!r}, got {names}")
        if (voter_count := len(self.get_voters())) != VOTER_COUNT and (voter_count or names[1:]):
            raise ValueError(
                f"members must be one embedded node or include {VOTER_COUNT} with etcd ports, "
                f"got {voter_count}"
            )
        for member in self.members:
            validate_member(member)

    def get_own_member(self) -> Member:
        return next(member for member in self.members if member.name == self.name)

    def get_voters(self) -> list[Member]:
        """Return the three nodes that run etcd, or nothing for an embedded node."""
        return [member for member in self.members if member.is_voter]

    def get_bind_host(self) -> str:
        return self.bind_host or self.get_own_member().host

    def is_tls_enabled(self) -> bool:
        """Return whether the node itself serves TLS on its device and administration API."""
        return self.tls == "on" or (self.tls == "auto" and not is_loopback(self.get_bind_host()))

    def get_url(self) -> str:
        member = self.get_own_member()
        host = f"[{member.host}]" if ":" in member.host else member.host
        return f"{'https' if self.is_tls_enabled() else 'http'}://{host}:{member.port}"


def is_loopback(host: str) -> bool:
    address = _parse_address(host)
    return host == "localhost" if address is None else address.is_loopback


def is_valid_host(host: str) -> bool:
    address = _parse_address(host)
    return not address.is_unspecified if address else bool(_HOST_NAME_PATTERN.fullmatch(host))


def validate_member(member: Member) -> None:
    """Raise ValueError unless the name is safe in a path and the host and ports are usable."""
    if not _NODE_NAME_PATTERN.fullmatch(member.name):
        raise ValueError(
            "a node name must be 1 to 32 lowercase letters, digits and hyphens, "
            f"got {member.name!r}"
        )
    if not is_valid_host(member.host):
        raise ValueError(
            f"the host of {member.name} must be a host name or an IP address that other nodes can "
            f"reach, without a port, got {member.host!r}"
        )
    ports = [member.port, member.peer_port]
    if member.etcd_client_port is not None or member.etcd_peer_port is not None:
        ports += [member.etcd_client_port or 0, member.etcd_peer_port or 0]
    if len(set(ports)) != len(ports) or not all(1 <= port <= 65535 for port in ports):
        raise ValueError(
            f"the ports of {member.name} must be distinct and between 1 and 65535, got {ports}"
        )


def _parse_address(host: str) -> ipaddress.IPv4Address | ipaddress.IPv6Address | None:
    try:
        return ipaddress.ip_address(host)
    except ValueError:
        return None
