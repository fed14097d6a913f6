"""Starts, wires and stops one node.

Start order: lock, peer server, etcd gate, snapshot, catch-up, and only then the device API. A
failure of any background task stops the whole process; a restart recovers from the ledger.
"""

import asyncio
import gc
import signal
from contextlib import AbstractContextManager, AsyncExitStack, suppress
from dataclasses import dataclass

import filelock
import structlog
import uvloop

from fedpace.errors import InputError
from fedpace.server.activity import Activity
from fedpace.server.admin_api import AdminApi
from fedpace.server.authentication import Authenticator
from fedpace.server.bootstrap import consume_bootstrap
from fedpace.server.config import NodeConfig, NodeDirectory
from fedpace.server.device_api import DeviceApi
from fedpace.server.heartbeats import HeartbeatMonitor
from fedpace.server.http_server import check_port_is_free, serve_http
from fedpace.server.ingest import Ingest, get_max_payload_length
from fedpace.server.leadership import Leadership
from fedpace.server.publisher import Publisher
from fedpace.server.replica import Replica
from fedpace.server.routing import Router
from fedpace.server.sealer import Sealer
from fedpace.server.services import Services
from fedpace.server.spool import Spool
from fedpace.server.status_api import StatusApi
from fedpace.server.summation import Summation
from fedpace.server.versions import VersionCatalog
from fedpace.storage.etcd.log import EtcdLog
from fedpace.storage.etcd.supervisor import EtcdSupervisor
from fedpace.storage.extents.local import create_directory
from fedpace.storage.extents.maintenance import run_maintenance
from fedpace.storage.extents.store import ExtentStore
from fedpace.storage.ledger_log import LedgerLog
from fedpace.storage.peers import PeerClient, PeerServer
from fedpace.storage.sealing import SealReader
from fedpace.storage.sqlite_log import SqliteLog
from fedpace.storage.tls import TlsFiles

_DRAIN_SECONDS = 10.0
_DUTY_RETRY_SECONDS = 2.0
_FENCE_CHECK_SECONDS = 0.5
# Requests allocate many short-lived objects and almost no cycles; the default of 700 makes the
# collector scan 15,000 waiting requests again and again.
_GARBAGE_COLLECTION_THRESHOLD = 20_000

_logger = structlog.get_logger()


@dataclass(frozen=True)
class _Storage:
    """The peer transport is None on an embedded node."""

    log: LedgerLog
    store: ExtentStore
    peer_server: PeerServer | None
    peer_client: PeerClient | None


def run_node(directory: NodeDirectory, config: NodeConfig) -> None:
    """Serve until SIGTERM or SIGINT, then finish the requests in progress and return."""
    with lock_directory(directory):
        check_port_is_free(config.get_bind_host(), config.get_own_member().port)
        gc.freeze()
        gc.set_threshold(_GARBAGE_COLLECTION_THRESHOLD)
        try:
            uvloop.run(_run_until_signal(directory, config))
        except ExceptionGroup as group:
            error: Exception = group
            while isinstance(error, ExceptionGroup):
                error = error.exceptions[0]
            raise error from None


def lock_directory(directory: NodeDirectory) -> AbstractContextManager[object]:
    """Lock the data directory until the returned context exits."""
    create_directory(directory.data_directory)
    try:
        return filelock.FileLock(directory.data_directory / "lock").acquire(blocking=False)
    except filelock.Timeout:
        raise InputError(f"{directory.data_directory} is locked by a running node") from None


async def _run_until_signal(directory: NodeDirectory, config: NodeConfig) -> None:
    stop_requested, activity = asyncio.Event(), Activity()
    router = Router(activity)
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signal_number, stop_requested.set)
    async with asyncio.TaskGroup() as group:
        node = group.create_task(_serve_node(directory, config, router, activity))
        await stop_requested.wait()
        _logger.info("stopping", node=config.name)
        with suppress(TimeoutError):
            await asyncio.wait_for(router.drain_requests(), _DRAIN_SECONDS)
        node.cancel()


async def _serve_node(
    directory: NodeDirectory, config: NodeConfig, router: Router, activity: Activity
) -> None:
    authenticator = Authenticator(directory.credentials_directory)
    async with AsyncExitStack() as stack, asyncio.TaskGroup() as group:
        storage = await _open_storage(directory, config, stack, group)
        is_embedded = storage.peer_server is None
        await consume_bootstrap(directory, storage.log, is_embedded=is_embedded)
        replica = Replica(config.name, storage.log, storage.store, is_embedded=is_embedded)
        await replica.load_state()
        group.create_task(replica.run())
        group.create_task(
            serve_http(
                router.handle_request,
                host=config.get_bind_host(),
                port=config.get_own_member().port,
                tls=TlsFiles(directory.credentials_directory) if config.is_tls_enabled() else None,
                max_discard_bytes=get_max_payload_length(replica.state.metadata.schema),
            )
        )
        await replica.start_incarnation()
        services = _start_services(
            directory, config, authenticator, activity, replica, storage, group
        )
        apis = DeviceApi(services), StatusApi(services), AdminApi(services)
        router.open_routes(route for api in apis for route in api.get_routes())
        _logger.info(
            "serving",
            node=config.name,
            url=config.get_url(),
            version=replica.state.metadata.version,
        )
        while True:
            await asyncio.sleep(_FENCE_CHECK_SECONDS)
            # A delayed copy of a StartRecord fences this node, and so does its removal.
            if replica.is_fenced():
                await replica.start_incarnation()


async def _open_storage(
    directory: NodeDirectory, config: NodeConfig, stack: AsyncExitStack, group: asyncio.TaskGroup
) -> _Storage:
    member, voters = config.get_own_member(), config.get_voters()
    tls, host = TlsFiles(directory.credentials_directory), config.get_bind_host()
    peer_server = peer_client = None
    if voters:
        check_port_is_free(host, member.peer_port)
        peer_server, peer_client = PeerServer(host, member.peer_port, tls), PeerClient(tls)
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
    log = EtcdLog(voters, config.name, tls) if voters else SqliteLog(directory.sqlite_path)
    stack.push_async_callback(log.close)
    if peer_server is not None and peer_client is not None:
        await peer_server.start()
        if member.is_voter:
            supervisor = EtcdSupervisor(
                directory.etcd_directory,
                node_name=config.name,
                voters=voters,
                bind_host=host,
                tls=tls,
                peer_server=peer_server,
                peer_client=peer_client,
            )
            group.create_task(supervisor.run())
    return _Storage(log, store, peer_server, peer_client)


def _start_services(
    directory: NodeDirectory,
    config: NodeConfig,
    authenticator: Authenticator,
    activity: Activity,
    replica: Replica,
    storage: _Storage,
    group: asyncio.TaskGroup,
) -> Services:
    store, seal_reader = storage.store, SealReader(storage.store.read)
    spool = Spool(directory.spool_directory, config.limits, storage.peer_client)
    ingest = Ingest(replica, store, seal_reader, spool, config.limits)
    monitor = HeartbeatMonitor(replica, storage.peer_client)
    summation = Summation(replica, store, monitor, storage.peer_client)
    leadership = Leadership(replica, monitor, Publisher(replica, store, summation))
    if storage.peer_server is not None:
        spool.register_handler(storage.peer_server)
        summation.register_handler(storage.peer_server)
        monitor.register_handler(storage.peer_server, leadership.can_publish)
    group.create_task(ingest.segment_writer.run())
    group.create_task(run_maintenance(store, replica))
    if replica.is_embedded or config.get_own_member().is_voter:
        sealer = Sealer(replica, store, monitor)
        group.create_task(monitor.run())
        group.create_task(leadership.run())
        for duty in (sealer.seal_if_due, sealer.trim_if_due):
            group.create_task(leadership.repeat_duty(duty, retry_seconds=_DUTY_RETRY_SECONDS))
    return Services(
        config=config,
        authenticator=authenticator,
        replica=replica,
        store=store,
        seal_reader=seal_reader,
        versions=VersionCatalog(replica, store, seal_reader),
        ingest=ingest,
        monitor=monitor,
        leadership=leadership,
        activity=activity,
    )
