"""Constructs the parts of a node, and starts their background tasks."""

import asyncio
from contextlib import AsyncExitStack
from dataclasses import dataclass
from functools import partial

from fedpace.extents.store import ExtentStore
from fedpace.history.seal_reader import SealReader
from fedpace.ledger.records import Member
from fedpace.log.etcd.log import EtcdLog
from fedpace.log.etcd.supervisor import EtcdSupervisor
from fedpace.log.ledger_log import LedgerLog
from fedpace.log.sqlite_log import SqliteLog
from fedpace.maintenance.jobs import run_maintenance
from fedpace.model.encoding import get_max_payload_length
from fedpace.runtime.child_process import start_process
from fedpace.server.audit import AuditLog
from fedpace.server.authentication import Authenticator
from fedpace.server.backpressure import Backpressure
from fedpace.server.certificates import CertificateMonitor
from fedpace.server.config import NodeConfig
from fedpace.server.directory import NodeDirectory
from fedpace.server.ingest.admission import Admission
from fedpace.server.ingest.partial_index import PartialIndex
from fedpace.server.ingest.spool import Spool
from fedpace.server.ingest.spool_files import SpoolFiles
from fedpace.server.ingest.uploads import Ingest
from fedpace.server.publication.evaluation import Evaluator
from fedpace.server.publication.hook_process import HookProcess
from fedpace.server.publication.leadership import Leadership
from fedpace.server.publication.missing_segments import MissingSegments
from fedpace.server.publication.promoter import Promoter
from fedpace.server.publication.publisher import Publisher
from fedpace.server.publication.sealer import Sealer
from fedpace.server.publication.step_process import StepProcess
from fedpace.server.publication.sum_process import SumProcesses
from fedpace.server.publication.summation import Summation
from fedpace.server.publication.upgrader import Upgrader
from fedpace.server.redundancy.absence_tracker import AbsenceTracker
from fedpace.server.redundancy.copy_counter import run_copy_counter
from fedpace.server.redundancy.join_monitor import monitor_joins
from fedpace.server.redundancy.voter_manager import VoterManager
from fedpace.server.redundancy.voter_role import create_supervisor, open_etcd_log, run_as_voter
from fedpace.server.replica.broadcast import Broadcast
from fedpace.server.replica.delegation import Delegation
from fedpace.server.replica.heartbeats import HeartbeatMonitor
from fedpace.server.replica.refusal_log import RefusalLog
from fedpace.server.replica.replica import Replica
from fedpace.server.replica.slowness import SlownessMonitor
from fedpace.server.replica.versions import VersionCatalog
from fedpace.server.replica.wall_clocks import serve_wall_clock
from fedpace.server.services import Services
from fedpace.server.stale_data.guard import StaleDataGuard
from fedpace.server.workers.front_end import FrontEnd
from fedpace.transport.http.server import check_port_is_free
from fedpace.transport.link_probe import LinkProbe
from fedpace.transport.link_signal import LinkSignal
from fedpace.transport.peer_identity import InstallationIdentity
from fedpace.transport.peers import PeerClient, PeerServer
from fedpace.transport.tls import TlsFiles

_JOB_RETRY_SECONDS = 2.0


@dataclass(frozen=True)
class Storage:
    """The peer transport is None on an embedded node."""

    log: LedgerLog
    store: ExtentStore
    peer_server: PeerServer | None
    peer_client: PeerClient | None
    supervisor: EtcdSupervisor | None


async def open_storage(
    directory: NodeDirectory, config: NodeConfig, stack: AsyncExitStack, group: asyncio.TaskGroup
) -> Storage:
    member, voters = config.get_own_member(), config.get_voters()
    tls, host = TlsFiles(directory.credentials_directory), config.get_bind_host()
    peer_server = peer_client = supervisor = None
    if voters:
        check_port_is_free(host, member.peer_port)
        identity = InstallationIdentity(voters)
        peer_server = PeerServer(host, member.peer_port, tls, identity)
        peer_client = PeerClient(tls, identity)
        stack.push_async_callback(peer_client.close)
        stack.push_async_callback(peer_server.close)
    store = ExtentStore(
        directory.files_directory,
        node_name=config.name,
        members={member.name: member for member in config.members},
        config=config.storage,
        peer_server=peer_server,
        peer_client=peer_client,
    )
    stack.push_async_callback(store.close)
    log = open_etcd_log(directory, config) if voters else SqliteLog(directory.sqlite_path)
    stack.push_async_callback(log.close)
    if isinstance(log, EtcdLog):  # Its supervisor would otherwise act on the new cluster's members.
        group.create_task(log.raise_when_superseded())
    if isinstance(log, EtcdLog) and peer_server is not None and peer_client is not None:
        serve_wall_clock(peer_server)
        supervisor = create_supervisor(directory, config, log, peer_server, peer_client)
        await peer_server.start()
        group.create_task(supervisor.run())
    return Storage(log, store, peer_server, peer_client, supervisor)


def _list_probed_peers(store: ExtentStore) -> list[Member]:
    """Return the peers that receive this node's payloads, which leaves out failing ones."""
    placement, name = store.locations.placement, store.locations.node_name
    failing_names = store.writer.list_failing_nodes()
    holders = placement.choose_holders("payload", name, failing_names.__contains__)
    return [placement.members[holder] for holder in holders if holder != name]


def start_services(
    directory: NodeDirectory,
    config: NodeConfig,
    authenticator: Authenticator,
    front_end: FrontEnd,
    spool_files: SpoolFiles,
    replica: Replica,
    upgrader: Upgrader,
    storage: Storage,
    stack: AsyncExitStack,
    group: asyncio.TaskGroup,
    loaded_sequence: int,
) -> Services:
    # First, because it refuses an old copy before any job can publish or delete.
    stale_data_guard = StaleDataGuard(directory, replica, loaded_sequence)
    group.create_task(stale_data_guard.run(storage.store.writer.file_tokens))
    store, seal_reader = storage.store, SealReader(storage.store.read)
    broadcast = Broadcast(replica, storage.peer_server, storage.peer_client)
    schema, activity = replica.state.schema, front_end.activity
    partial_index = PartialIndex(replica, broadcast)
    spool = Spool(
        spool_files,
        config.limits,
        broadcast,
        get_max_payload_length(schema),
        store.locations.disk.space.check_free_space,
        lambda: replica.state.settings.retention.erase_after_seconds,
        partial_index,
    )
    backpressure = Backpressure(replica)
    ingest = Ingest(
        schema,
        config.limits,
        authenticator,
        front_end.reader,
        store,
        spool_files,
        front_end.channel,
        window=front_end.window,
    )
    versions = VersionCatalog(replica, store, seal_reader)
    monitor = HeartbeatMonitor(replica, storage.peer_client, store)
    missing = MissingSegments(replica, store)
    start_child = front_end.fork_server.start_process if front_end.fork_server else start_process
    sum_process = SumProcesses(
        directory.files_directory, schema, start_child, max(front_end.worker_count, 1)
    )
    stack.callback(sum_process.close)
    step_process = StepProcess(start_child)
    stack.callback(step_process.close)
    summation = Summation(replica, store, monitor, missing, sum_process, storage.peer_client)
    publisher = Publisher(replica, store, summation, missing, step_process)
    leadership = Leadership(replica, monitor, publisher)
    slowness, link = None, front_end.reader.shared.link
    if storage.peer_server is not None and storage.peer_client is not None:
        summation.register_handler(storage.peer_server)
        monitor.register_handler(storage.peer_server, leadership.can_publish)
        slowness = SlownessMonitor(
            config.name,
            lambda: replica.state.members.values(),
            directory.data_directory,
            TlsFiles(directory.credentials_directory),
            storage.peer_server,
            storage.peer_client,
            storage.supervisor,
            leadership.take_over_from,
        )
        assert isinstance(storage.log, EtcdLog)
        replica.delegation = Delegation(
            storage.log, store.locations, storage.peer_server, storage.peer_client
        )
        group.create_task(
            replica.delegation.run(partial(setattr, front_end.reader.shared, "is_leader_distant"))
        )
        leadership.slowness, monitor.check_own_disk = slowness.state, slowness.can_write
        broadcast.is_slow = lambda: leadership.slowness.is_slow
        group.create_task(slowness.run())
        group.create_task(LinkProbe(link, partial(_list_probed_peers, store)).run())
        if storage.supervisor is not None:
            group.create_task(monitor_joins(storage.supervisor, link))
        background = store.locations.peers.background
        background.link = broadcast.link = link
        group.create_task(background.probe_idle_paths(store.locations.list_present_peers))
    send_monitor = storage.peer_client.send_monitor if storage.peer_client else None
    link_signal = LinkSignal(link, send_monitor)
    group.create_task(link_signal.control_windows(front_end.window, store.background_window))
    group.create_task(backpressure.run(front_end.reader.shared))
    group.create_task(ingest.run())
    group.create_task(spool.delete_unreported_files())
    group.create_task(partial_index.run(spool.list_keys))
    refusal_log = RefusalLog(replica, activity)
    group.create_task(refusal_log.run())
    group.create_task(run_maintenance(store, replica))

    def start_voter_jobs() -> None:
        sealer, hook_process = Sealer(replica, store, monitor), HookProcess()
        evaluator = Evaluator(replica, versions, hook_process)
        stack.callback(hook_process.stop_worker)
        group.create_task(monitor.run())
        if storage.supervisor is not None:
            group.create_task(VoterManager(replica, storage.supervisor, monitor).run())
            group.create_task(AbsenceTracker(replica, monitor).run())
            group.create_task(run_copy_counter(replica, store, monitor))
        group.create_task(leadership.run(sealer.wait_for_overdue_seal))
        for job in (
            sealer.seal_if_due,
            sealer.trim_if_due,
            evaluator.evaluate_if_due,
            missing.search_segments,
            upgrader.upgrade_if_due,
            Promoter(replica).promote_if_due,
        ):
            group.create_task(leadership.repeat_job(job, retry_seconds=_JOB_RETRY_SECONDS))

    run_as_voter(replica, group, start_voter_jobs)
    return Services(
        config=config,
        authenticator=authenticator,
        audit_log=AuditLog(replica),
        replica=replica,
        store=store,
        seal_reader=seal_reader,
        versions=versions,
        ingest=ingest,
        window=front_end.window,
        admission=Admission(
            replica,
            store,
            seal_reader,
            spool,
            activity,
            front_end.rate_limiter,
            config.limits,
            stale_data_guard,
        ),
        rate_limiter=front_end.rate_limiter,
        monitor=monitor,
        leadership=leadership,
        activity=activity,
        refusal_log=refusal_log,
        backpressure=backpressure,
        spool=spool,
        broadcast=broadcast,
        supervisor=storage.supervisor,
        slowness=slowness,
        certificates=(
            CertificateMonitor(TlsFiles(directory.credentials_directory))
            if config.is_tls_enabled() or not replica.is_embedded
            else None
        ),
        stale_data_guard=stale_data_guard,
    )
