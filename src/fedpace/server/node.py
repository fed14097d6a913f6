"""Starts and stops one node.

Start order: lock, peer server, etcd gate, snapshot, catch-up, and only then the device API. A
failure of any background task stops the whole process; a restart recovers from the ledger.
"""

import asyncio
import gc
import signal
from contextlib import AsyncExitStack, suppress
from typing import Any

import structlog
import uvloop

from fedpace.errors import FedpaceError
from fedpace.model.encoding import get_max_payload_length
from fedpace.runtime.allocator import configure_allocator, release_memory_periodically
from fedpace.runtime.retries import retry_until_available
from fedpace.server.activity import Activity
from fedpace.server.api.admin import AdminApi
from fedpace.server.api.device import DeviceApi
from fedpace.server.api.operations import OperationsApi
from fedpace.server.api.status import StatusApi
from fedpace.server.authentication import Authenticator
from fedpace.server.bootstrap import consume_bootstrap
from fedpace.server.config import NodeConfig
from fedpace.server.directory import NodeDirectory, lock_directory
from fedpace.server.http.routing import Router
from fedpace.server.replica.replica import Replica
from fedpace.server.wiring import open_storage, start_services
from fedpace.transport.http.server import check_port_is_free, serve_http
from fedpace.transport.tls import TlsFiles

_DRAIN_SECONDS = 10.0
_MEMBERSHIP_CHECK_SECONDS = 0.5
# Requests allocate many short-lived objects and almost no cycles; the default of 700 makes the
# collector scan 15,000 waiting requests again and again.
_GARBAGE_COLLECTION_THRESHOLD = 20_000

_logger = structlog.get_logger()


def run_node(directory: NodeDirectory, config: NodeConfig) -> None:
    """Serve until SIGTERM or SIGINT, then finish the requests in progress and return."""
    with lock_directory(directory):
        # The etcd gate runs before the ledger is readable, and would disturb a cold start.
        if directory.replaced_path.exists():
            raise FedpaceError(
                f"{config.name} was replaced on another host; disable the node on this machine. "
                f"If it has moved back here, delete {directory.replaced_path}"
            )
        check_port_is_free(config.get_bind_host(), config.get_own_member().port)
        configure_allocator()
        gc.freeze()
        gc.set_threshold(_GARBAGE_COLLECTION_THRESHOLD)
        try:
            uvloop.run(_run_until_signal(directory, config))
        except ExceptionGroup as group:
            error: Exception = group
            while isinstance(error, ExceptionGroup):
                error = error.exceptions[0]
            raise error from None


async def _run_until_signal(directory: NodeDirectory, config: NodeConfig) -> None:
    stop_requested, activity = asyncio.Event(), Activity()
    router = Router(activity)
    asyncio.get_running_loop().set_exception_handler(_handle_loop_error)
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signal_number, stop_requested.set)
    async with asyncio.TaskGroup() as group:
        node = group.create_task(_serve_node(directory, config, router, activity))
        await stop_requested.wait()
        _logger.info("stopping", node=config.name)
        with suppress(TimeoutError):
            await asyncio.wait_for(router.drain_requests(), _DRAIN_SECONDS)
        node.cancel()


def _handle_loop_error(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    # uvloop reports data that arrives on a closed TLS connection as fatal. Its request has failed
    # in the ordinary way by then.
    if "the handler is closed" not in str(context.get("exception")):
        loop.default_exception_handler(context)


async def _serve_node(
    directory: NodeDirectory, config: NodeConfig, router: Router, activity: Activity
) -> None:
    authenticator = Authenticator(directory.credentials_directory)
    async with AsyncExitStack() as stack, asyncio.TaskGroup() as group:
        storage = await open_storage(directory, config, stack, group)
        is_embedded = storage.peer_server is None
        await consume_bootstrap(directory, storage.log, is_embedded=is_embedded)
        replica = Replica(
            config.name, storage.log, storage.store, activity, is_embedded=is_embedded
        )
        await replica.load_state()
        group.create_task(replica.run())
        group.create_task(release_memory_periodically())
        group.create_task(
            serve_http(
                router.handle_request,
                host=config.get_bind_host(),
                port=config.get_own_member().port,
                tls=TlsFiles(directory.credentials_directory) if config.is_tls_enabled() else None,
                max_discard_bytes=get_max_payload_length(replica.state.metadata.schema),
            )
        )
        await retry_until_available(
            replica.run_read_barrier,
            _MEMBERSHIP_CHECK_SECONDS,
            lambda error: _logger.warning("catching up with the ledger", cause=str(error)),
        )
        _check_not_replaced(directory, config, replica)
        await replica.start_incarnation()
        services = start_services(
            directory, config, authenticator, activity, replica, storage, stack, group
        )
        apis = DeviceApi(services), StatusApi(services), AdminApi(services), OperationsApi(services)
        routes = (route for api in apis for route in api.get_routes())
        router.open_routes(routes, lambda: services.backpressure.is_limiting_requests)
        _logger.info(
            "serving",
            node=config.name,
            url=config.get_url(),
            version=replica.state.metadata.version,
        )
        while True:
            await asyncio.sleep(_MEMBERSHIP_CHECK_SECONDS)
            _check_not_replaced(directory, config, replica)
            storage.set_members(replica.state.metadata.members.values())
            # A delayed copy of a StartRecord fences this node, and so does its removal.
            if replica.is_fenced():
                await replica.start_incarnation()


def _check_not_replaced(directory: NodeDirectory, config: NodeConfig, replica: Replica) -> None:
    """Raise if this node's name has moved to another host. `replica` must have caught up.

    The old machine would otherwise fence its replacement, count its own disk as the replacement's
    copy of an upload, and take over the etcd member whenever the replacement restarts.
    """
    member, host = replica.state.metadata.members.get(config.name), config.get_own_member().host
    if not replica.is_embedded and member is not None and member.host != host:
        directory.replaced_path.touch()
        raise FedpaceError(
            f"{config.name} was replaced: the ledger has host={member.host!r}, but node.toml has "
            f"host={host!r}; disable the node on this machine"
        )
