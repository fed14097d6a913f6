"""Connects a node's etcd supervisor with its ledger, since any node can become a voter."""

import asyncio
from collections.abc import Callable

from fedpace.ledger.records import Member, VoterRecord, encode_record
from fedpace.ledger.voters import VOTER_FORMAT_VERSION
from fedpace.log.etcd.directory import MemberDirectory
from fedpace.log.etcd.log import EtcdLog
from fedpace.log.etcd.roster import Roster, read_roster_file
from fedpace.log.etcd.supervisor import EtcdSupervisor
from fedpace.server.config import NodeConfig
from fedpace.server.directory import NodeDirectory
from fedpace.server.replica.replica import Replica
from fedpace.transport.peers import PeerClient, PeerServer
from fedpace.transport.tls import TlsFiles

_POLL_SECONDS = 0.5


def open_etcd_log(directory: NodeDirectory, config: NodeConfig) -> EtcdLog:
    """At the first start, the roster file is the one from `init` or `import`."""
    roster = read_roster_file(MemberDirectory(directory.etcd_directory).roster_path)
    tls = TlsFiles(directory.credentials_directory)
    return EtcdLog(config.get_voters(), config.name, tls, first_roster=roster)


def create_supervisor(
    directory: NodeDirectory,
    config: NodeConfig,
    log: EtcdLog,
    peer_server: PeerServer,
    peer_client: PeerClient,
) -> EtcdSupervisor:
    def follow_voters(voters: list[Member]) -> None:
        log.set_voters(voters)
        peer_client.identity.set_members(voters)

    async def announce_roster(roster: Roster, time_seconds: float) -> None:
        """It appends without the replica, so that a rejoin does not wait for a snapshot.

        The ledger's format is therefore unknown, and the record has the oldest possible one.
        """
        record = VoterRecord(roster.epoch, list(roster.voters), event_time_seconds=time_seconds)
        await log.append_record(encode_record(record, VOTER_FORMAT_VERSION))

    log.share_records(peer_server, peer_client)
    return EtcdSupervisor(
        directory.etcd_directory,
        own_member=config.get_own_member(),
        voters=config.get_voters(),
        bind_host=config.get_bind_host(),
        tls=TlsFiles(directory.credentials_directory),
        peer_server=peer_server,
        peer_client=peer_client,
        on_voters_change=follow_voters,
        announce_roster=announce_roster,
    )


def run_as_voter(
    replica: Replica, group: asyncio.TaskGroup, start_jobs: Callable[[], None]
) -> None:
    """Call `start_jobs` when this node first is a voter. The jobs idle while it is none later."""

    async def start_later() -> None:
        while not replica.is_voter():
            await asyncio.sleep(_POLL_SECONDS)
        start_jobs()

    if replica.is_voter():
        start_jobs()
    else:
        group.create_task(start_later())
