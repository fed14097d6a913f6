"""Finds members whose addresses collide."""

from collections.abc import Iterable

from fedpace.ledger.records import Member


def get_member_ports(member: Member) -> set[int]:
    ports = member.port, member.peer_port, member.etcd_client_port, member.etcd_peer_port
    return {port for port in ports if port is not None}


def normalize_host(host: str) -> str:
    """HTTP clients drop the final dot of an absolute name before they check a certificate."""
    return host if host.endswith("..") else host.removesuffix(".")


def is_same_host(first: str, second: str) -> bool:
    return normalize_host(first).lower() == normalize_host(second).lower()


def describe_address_conflict(member: Member, members: Iterable[Member]) -> str | None:
    """Return which other one of `members` has one of the ports of `member` on its host."""
    for other in members:
        ports = get_member_ports(member) & get_member_ports(other)
        if other.name != member.name and is_same_host(other.host, member.host) and ports:
            return f"{other.name} already has port={min(ports)} on host={other.host}"
    return None
