"""Adds, removes and replaces the nodes of a running cluster.

The cluster itself chooses its voters (`fedpace.server.redundancy.voter_planner`). Each operation
can be repeated after a failure at any step.
"""

import asyncio
import dataclasses
import datetime
import errno
import time
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec

from fedpace.client.admin import AdminClient
from fedpace.deployment.connection import Connection, load_connection
from fedpace.deployment.departure import run_while_leaving
from fedpace.deployment.layout import MAX_NODE_COUNT, Layout, plan_member, validate_failure_domain
from fedpace.deployment.node_files import (
    list_node_directories,
    load_node_config,
    save_node_config,
    write_node_files,
)
from fedpace.deployment.ports import is_port_listening
from fedpace.deployment.readiness import (
    find_problems,
    wait_for_other_copies,
    wait_for_stored_rosters,
)
from fedpace.deployment.sources import create_admin_client
from fedpace.errors import InputError, UnavailableError
from fedpace.ledger.absences import can_log_absences
from fedpace.ledger.failure_domains import get_failure_domain
from fedpace.ledger.records import (
    VOTER_COUNT,
    DomainLossRecord,
    Member,
    MemberRecord,
)
from fedpace.ledger.state import Metadata
from fedpace.ledger.voters import can_change_voters
from fedpace.server.config import NodeConfig, is_loopback
from fedpace.server.directory import NodeDirectory, lock_directory
from fedpace.server.links import list_linked_directories
from fedpace.server.member_addresses import (
    describe_address_conflict,
    get_member_ports,
    is_same_host,
    normalize_host,
)

RETIRED_DIRECTORY_NAME = "retired"
_POLL_INTERVAL_SECONDS = 0.2
_RESERVED_NAMES = ("admin", "logs", RETIRED_DIRECTORY_NAME)


async def add_node(
    connection: Connection,
    name: str,
    host: str,
    *,
    failure_domain: str,
    layout: Layout,
    inherits_base_port: bool = False,
) -> NodeDirectory:
    """Write a directory for a new node, and make the node a member. It is not started.

    With `inherits_base_port`, the installation's lowest port replaces `layout.base_port`.
    """
    members = await _get_members(connection)
    if name in _RESERVED_NAMES or (name in members and name in connection.node_urls):
        raise InputError(f"the name {name!r} is taken; `fedpace node replace` replaces a member")
    if len(members) >= MAX_NODE_COUNT:
        raise InputError(f"a cluster may have {MAX_NODE_COUNT} nodes at most")
    if is_loopback(host) and not all(is_loopback(other.host) for other in members.values()):
        raise InputError(
            f"the other nodes cannot reach host={host!r}; pass the new node's address as --host"
        )
    lowest_port = min(other.port for other in members.values())
    member = members.get(name) or plan_member(
        name,
        host,
        list(members.values()),
        base_port=lowest_port if inherits_base_port else layout.base_port,
        is_voter=False,
        failure_domain=failure_domain,
    )
    config = layout.create_config(member, [*(members | {name: member}).values()])
    _check_address(connection, member, members, "pass another --host or --base-port")
    return await _install_node(connection, config)


async def remove_node(
    connection: Connection, name: str, *, force: bool = False, timeout_seconds: float = 3600.0
) -> None:
    """Move a node's copies and its vote to the others, and fence it.

    With `force`, the copies are restored later.
    """
    members = await _get_members(connection)
    if name not in connection.node_urls or name in members:
        if _get_member(members, name).is_voter:
            await _check_voter_can_leave(connection, name)
        if not force:
            await _check_copies_can_move(connection, members, name)
        await _move_roles(connection, name, timeout_seconds, moves_copies=not force)
        await _commit_member(connection, name, None)
    node_urls = {other: url for other, url in connection.node_urls.items() if other != name}
    (connection := dataclasses.replace(connection, node_urls=node_urls)).save_file()
    await wait_for_stored_rosters(connection)


async def _check_voter_can_leave(connection: Connection, name: str) -> None:
    async with create_admin_client(connection) as client:
        metadata = await client.get_metadata()
    if not can_change_voters(metadata):
        raise InputError(
            f"{name} is a voter, and the voters are fixed until every node runs this release"
        )
    if len(metadata.members) <= VOTER_COUNT:
        raise InputError(
            f"{name} is a voter, and a cluster needs {VOTER_COUNT} nodes: run `fedpace node add` "
            "first, or `fedpace node replace` instead"
        )


async def _check_copies_can_move(
    connection: Connection, members: dict[str, Member], name: str
) -> None:
    domains = {get_failure_domain(member) for member in members.values() if member.name != name}
    if len(domains) == 1 and get_failure_domain(members[name]) not in domains:
        raise InputError(
            f"without {name}, all copies would be in the failure domain {domains.pop()!r}; "
            "pass --force to accept that"
        )
    if problems := await find_problems(connection, name):
        raise UnavailableError(
            f"{name} may hold data that has too few other copies: {'; '.join(problems)}. "
            "Run `fedpace node wait` first, or pass --force if its disk is lost anyway"
        )


async def _move_roles(
    connection: Connection, name: str, timeout_seconds: float, *, moves_copies: bool
) -> None:
    """Return once `name` is no voter, and with `moves_copies` the others have all their copies."""
    deadline = time.monotonic() + timeout_seconds

    async def wait_for_move() -> None:
        if moves_copies:
            remaining_seconds = max(deadline - time.monotonic(), 0)
            await wait_for_other_copies(connection, name, remaining_seconds, "unverified")
        while (member := (await client.get_metadata()).members.get(name)) and member.is_voter:
            if time.monotonic() > deadline:
                raise UnavailableError(
                    f"after {timeout_seconds:g} s, no node has taken over the vote of {name}; a "
                    "spare node must run, have etcd, and be reachable on etcd's ports"
                )
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)

    if moves_copies:  # The node may have the only intact copy of an extent that no scrub has read.
        await wait_for_other_copies(connection, name, timeout_seconds, "all")
    async with create_admin_client(connection) as client:
        metadata = await client.get_metadata()
        member = metadata.members.get(name)
        if member and can_log_absences(metadata) and (moves_copies or member.is_voter):
            await run_while_leaving(client, name, wait_for_move)


async def declare_domain_lost(connection: Connection, domain: str) -> Metadata:
    """Let writes count without `domain`. The publisher ends that once the domain works again."""

    def build_record(metadata: Metadata) -> DomainLossRecord | None:
        domains = sorted(set(map(get_failure_domain, metadata.members.values())))
        if domain not in domains:
            raise InputError(f"the failure domain must be one of {domains}, got {domain!r}")
        return _build_domain_loss(metadata, domain)

    # One client, since each new one may first wait for a node of the lost domain.
    async with create_admin_client(connection) as client:
        await client.change_metadata(build_record)
        # The ledger cannot tell whether a replaced node has run since it moved to its domain, and
        # the operator has just accepted a single domain.
        await _exempt_unstarted_domains(client, requires_answer=True)
        return await client.get_metadata()


async def _exempt_unstarted_domains(
    client: AdminClient, new_member: Member | None = None, *, requires_answer: bool = False
) -> None:
    """Declare the domains lost that every write would need, although no node of them has run.

    With `requires_answer`, a domain without a voter must have a node that runs now.
    """
    metadata = await client.get_metadata()
    members, started_names = metadata.members.values(), set(metadata.incarnations)
    started = {get_failure_domain(item) for item in members if item.is_voter}
    if requires_answer and started != set(map(get_failure_domain, members)):
        started_names = {name for name, node in (await client.get_status()).nodes.items() if node}
    started |= {get_failure_domain(item) for item in members if item.name in started_names}
    if len(started.difference(metadata.lost_domains)) == 1:
        domains = set(map(get_failure_domain, [*members, new_member] if new_member else members))
        for domain in sorted(domains.difference(started, metadata.lost_domains)):
            await client.change_metadata(partial(_build_domain_loss, domain=domain))


def _build_domain_loss(metadata: Metadata, domain: str) -> DomainLossRecord | None:
    if domain in metadata.lost_domains:
        return None
    return DomainLossRecord(metadata.control_epoch, domain, is_lost=True)


async def replace_node(
    connection: Connection,
    name: str,
    *,
    host: str | None,
    layout: Layout,
    failure_domain: str | None = None,
) -> tuple[NodeDirectory, list[NodeDirectory]]:
    """Write an empty directory for a stopped member, which catches up when it starts.

    Returns it, and the other nodes' directories whose `node.toml` changed because a voter moved.
    """
    members = await _get_members(connection)
    member = _get_member(members, name)
    # An earlier release accepted an occupied address, at which another node answers.
    has_own_address = _describe_conflict(connection, member, members) is None
    if has_own_address and name in connection.node_urls and connection.is_node_ready(name):
        raise InputError(f"{name} is still serving; stop it first")
    member = msgspec.structs.replace(member, host=normalize_host(host) if host else member.host)
    if failure_domain is not None:
        validate_failure_domain(failure_domain, [members[key] for key in members if key != name])
        member = msgspec.structs.replace(member, failure_domain=failure_domain)
    config = layout.create_config(member, [*(members | {name: member}).values()])
    _check_address(
        connection, member, members, "a replacement keeps its ports, so pass another --host"
    )
    if (old_directory := _get_directory(connection, name)).config_path.is_file():
        config = msgspec.structs.replace(load_node_config(old_directory), members=config.members)
    directory = await _install_node(connection, config)
    changed_directories = []
    for other in list_node_directories(connection.installation_directory):
        other_config = load_node_config(other)
        updated = [
            member.copy_etcd_ports(item) if item.name == name else item
            for item in other_config.members
        ]
        if updated != other_config.members:
            save_node_config(other, msgspec.structs.replace(other_config, members=updated))
            changed_directories.append(other)
    await wait_for_stored_rosters(connection)
    return directory, changed_directories


def _check_address(
    connection: Connection, member: Member, members: dict[str, Member], advice: str
) -> None:
    """Raise unless `member` can listen on its ports. The probe finds a host under another name."""
    if conflict := _describe_conflict(connection, member, members):
        raise InputError(f"{conflict}; {advice}")
    if member != members.get(member.name):
        for port in sorted(get_member_ports(member)):
            if is_port_listening(member.host, port):
                raise InputError(f"port={port} on host={member.host} is in use; {advice}")


def _describe_conflict(
    connection: Connection, member: Member, members: dict[str, Member]
) -> str | None:
    """Return which node of this or a linked installation has the address of `member`."""
    for directory in list_linked_directories(connection.admin_directory):
        with suppress(InputError, OSError):  # A lost linked directory must not prevent a repair.
            for host, port in load_connection(directory).list_addresses():
                if is_same_host(host, member.host) and port in get_member_ports(member):
                    return f"the linked {directory} already has port={port} on host={host}"
    return describe_address_conflict(member, members.values())


async def _install_node(connection: Connection, config: NodeConfig) -> NodeDirectory:
    directory = _get_directory(connection, config.name)
    if directory.data_directory.exists():
        _retire_data(directory, connection.installation_directory / RETIRED_DIRECTORY_NAME)
    write_node_files(directory, config, connection.admin_directory)
    await _commit_member(connection, config.name, config.get_own_member())
    node_urls = connection.node_urls | {config.name: config.get_url()}
    dataclasses.replace(connection, node_urls=node_urls).save_file()
    return directory


def _retire_data(directory: NodeDirectory, retired_directory: Path) -> None:
    """Move the data aside. It may be the last copy of something, so only an operator deletes it."""
    timestamp = datetime.datetime.now(datetime.UTC).strftime("%Y%m%dT%H%M%S%f")
    with lock_directory(directory):
        # The node's directory can be on another file system, which a rename cannot leave.
        for parent in (retired_directory, directory.root / RETIRED_DIRECTORY_NAME):
            parent.mkdir(mode=0o700, exist_ok=True)
            try:
                directory.data_directory.rename(parent / f"{directory.root.name}-{timestamp}")
                return
            except OSError as error:
                if error.errno not in (errno.EXDEV, errno.EBUSY):
                    raise
    raise InputError(
        f"{directory.data_directory} is a mount point; unmount it, and repeat the command"
    )


async def _commit_member(connection: Connection, name: str, member: Member | None) -> None:
    def build_record(metadata: Metadata) -> MemberRecord | None:
        # The node may have gained or lost its vote since the caller read `member`.
        current = metadata.members.get(name)
        updated = member.copy_etcd_ports(current) if member and current else member
        return None if current == updated else MemberRecord(metadata.control_epoch, name, updated)

    async with create_admin_client(connection) as client:
        await _exempt_unstarted_domains(client, member)
        await client.change_metadata(build_record, needs_confirmation=False)
        # A removal, or a concurrent command, can leave only one domain whose nodes have run.
        await _exempt_unstarted_domains(client)


async def _get_members(connection: Connection) -> dict[str, Member]:
    async with create_admin_client(connection) as client:
        members = (await client.get_metadata()).members
    if not any(member.is_voter for member in members.values()):
        raise InputError(
            "an embedded node has no membership to change; move it to a cluster with "
            "`fedpace export` and `fedpace import --nodes 3`"
        )
    return members


def _get_member(members: dict[str, Member], name: str) -> Member:
    if name not in members:
        raise InputError(f"the node must be one of {sorted(members)}, got {name!r}")
    return members[name]


def _get_directory(connection: Connection, name: str) -> NodeDirectory:
    return NodeDirectory(connection.installation_directory / name)
