"""Assigns names, hosts and ports to the nodes of a new installation."""

from collections.abc import Sequence
from dataclasses import dataclass

import msgspec

from fedpace.deployment.ports import find_consecutive_ports
from fedpace.errors import InputError
from fedpace.files.number_bounds import check_number_bounds
from fedpace.files.toml_files import apply_assignments
from fedpace.ledger.records import VOTER_COUNT, Member
from fedpace.protocol.messages import DEFAULT_PORT
from fedpace.server.config import NodeConfig, TlsMode
from fedpace.server.member_addresses import get_member_ports, is_same_host, normalize_host
from fedpace.server.redundancy.status import describe_layout

DEFAULT_HOST = "127.0.0.1"
MAX_NODE_COUNT = 256
# A node uses four ports: its API, its peer API, and as a voter etcd's client and peer ports.
_PORT_COUNT = 4
_PORT_STRIDE = 10


@dataclass(frozen=True, kw_only=True)
class Layout:
    """`node_count` defaults to the number of `hosts`, or 1. `base_port=0` picks free ports."""

    node_count: int | None = None
    hosts: Sequence[str] = ()
    failure_domains: Sequence[str] = ()
    base_port: int = DEFAULT_PORT
    tls: TlsMode = "auto"
    # `key=value` assignments to every node's NodeConfig.
    node_assignments: Sequence[str] = ()

    def plan_members(self) -> list[Member]:
        node_count = max(len(self.hosts), 1) if self.node_count is None else self.node_count
        if node_count != 1 and not VOTER_COUNT <= node_count <= MAX_NODE_COUNT:
            raise InputError(
                f"the node count must be 1 or between {VOTER_COUNT} and {MAX_NODE_COUNT}, "
                f"got {node_count}"
            )
        for name, values in (("hosts", self.hosts), ("failure domains", self.failure_domains)):
            if values and len(values) != node_count:
                raise InputError(f"expected {node_count} {name}, one per node, got {list(values)}")
        domains = self.failure_domains or [""] * node_count
        # Each domain's first node comes before any second one, so the voters share as few as
        # possible.
        indexes = sorted(range(node_count), key=lambda index: domains[:index].count(domains[index]))
        members: list[Member] = []
        for index in range(node_count):
            member = plan_member(
                f"node{index + 1}",
                self.hosts[index] if self.hosts else DEFAULT_HOST,
                members,
                base_port=self.base_port,
                is_voter=node_count > 1 and index in indexes[:VOTER_COUNT],
                failure_domain=domains[index],
            )
            members.append(member)
        return members

    def describe_tolerance(self) -> list[str]:
        """Return sentences that say which losses these nodes survive."""
        return describe_layout({member.name: member for member in self.plan_members()}, [])

    def create_config(self, member: Member, members: Sequence[Member]) -> NodeConfig:
        """Return the configuration of `member`, which is one of `members`."""
        known_members = [other for other in members if other.is_voter or other == member]
        try:
            config = NodeConfig(name=member.name, tls=self.tls, members=known_members)
        except ValueError as error:
            raise InputError(str(error)) from error
        config = apply_assignments(config, self.node_assignments)
        check_number_bounds(msgspec.to_builtins(config))
        return config


def validate_failure_domain(failure_domain: str, others: Sequence[Member]) -> None:
    """Raise InputError where two nodes of one site could be mistaken for two domains."""
    known_domains = sorted({other.failure_domain for other in others} - {""})
    if known_domains and not failure_domain:
        raise InputError(
            f"the other nodes are in the failure domains {known_domains}, so this one needs one too"
        )
    for known_domain in known_domains:
        if known_domain != failure_domain and known_domain.casefold() == failure_domain.casefold():
            raise InputError(
                f"the failure domains {known_domain!r} and {failure_domain!r} differ only in case"
            )


def plan_member(
    name: str,
    host: str,
    others: Sequence[Member],
    *,
    base_port: int,
    is_voter: bool,
    failure_domain: str,
) -> Member:
    """Return a member on the first ports from `base_port` that no other on `host` uses."""
    host = normalize_host(host)
    validate_failure_domain(failure_domain, others)
    if base_port == 0:
        ports = find_consecutive_ports(_PORT_COUNT)
    else:
        used_ports = {
            port
            for other in others
            if is_same_host(other.host, host)
            for port in get_member_ports(other.add_etcd_ports())
        }
        ports = list(range(base_port, base_port + _PORT_COUNT))
        while used_ports.intersection(ports):
            ports = [port + _PORT_STRIDE for port in ports]
    return Member(
        name=name,
        host=host,
        port=ports[0],
        peer_port=ports[1],
        etcd_client_port=ports[2] if is_voter else None,
        etcd_peer_port=ports[3] if is_voter else None,
        failure_domain=failure_domain,
    )
