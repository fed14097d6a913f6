"""Starts and stops one node.

Start order: lock, peer server, etcd gate, snapshot, catch-up, and only then the device API. A
failure of any background task stops the whole process; a restart recovers from the ledger.
"""

import asyncio
import faulthandler
import gc
import signal
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager, closing, nullcontext, suppress
from functools import cache, partial
from typing import Any

import structlog
import uvloop

from fedpace.errors import FedpaceError, InvariantError
from fedpace.maintenance.garbage import needs_fence
from fedpace.runtime import fork_server
from fedpace.runtime.allocator import disable_huge_pages, release_memory_periodically
from fedpace.runtime.loop_errors import log_loop_error
from fedpace.runtime.retries import retry_until_available
from fedpace.server.api.admin import AdminApi
from fedpace.server.api.device import DeviceApi
from fedpace.server.api.operations import OperationsApi
from fedpace.server.api.status import StatusApi
from fedpace.server.authentication import Authenticator
from fedpace.server.bootstrap import check_bootstrap, consume_bootstrap
from fedpace.server.config import NodeConfig
from fedpace.server.directory import NodeDirectory, lock_directory
from fedpace.server.ingest.spool_files import SpoolFiles
from fedpace.server.links import commit_local_links
from fedpace.server.publication.upgrader import Upgrader, read_max_format_version
from fedpace.server.redundancy.absence_tracker import log_clean_stop
from fedpace.server.replica.broadcast import Broadcast
from fedpace.server.replica.clock_monitor import ClockMonitor
from fedpace.server.replica.replica import Replica
from fedpace.server.replica.wall_clocks import measure_clocks, serve_ledger_clock
from fedpace.server.wiring import open_storage, start_services
from fedpace.server.workers.front_end import FrontEnd
from fedpace.transport.http.server import check_port_is_free

_DRAIN_SECONDS = 10.0
_FINAL_JOB_SECONDS = 1.0
_SHUTDOWN_SECONDS = 25.0  # Below TimeoutStopSec of deploy/fedpace.service.
_STACK_DUMP_SECONDS = 10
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
                f"{config.name} was replaced elsewhere; disable the node on this machine. "
                f"If it has moved back here, delete {directory.replaced_path}"
            )
        read_max_format_version()  # An invalid value stops the node before it changes any data.
        check_bootstrap(directory)
        check_port_is_free(config.get_bind_host(), config.get_own_member().port)
        disable_huge_pages()
        gc.freeze()
        gc.set_threshold(_GARBAGE_COLLECTION_THRESHOLD)
        try:
            with (
                closing(fork_server.ForkServer()) if fork_server.IS_SUPPORTED else nullcontext()
            ) as server:
                uvloop.run(
                    _run_until_signal(directory, config, FrontEnd(directory, config, server))
                )
        except ExceptionGroup as group:
            error: Exception = group
            while isinstance(error, ExceptionGroup):
                error = error.exceptions[0]
            raise error from None


async def _run_until_signal(
    directory: NodeDirectory, config: NodeConfig, front_end: FrontEnd
) -> None:
    loop, stop_requested = asyncio.get_running_loop(), asyncio.Event()
    violations: asyncio.Queue[InvariantError] = asyncio.Queue()

    async def raise_violation() -> None:
        raise await violations.get()

    loop.set_exception_handler(partial(_handle_loop_error, violations))
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        loop.add_signal_handler(signal_number, stop_requested.set)
    async with asyncio.TaskGroup() as group:
        final_jobs = AsyncExitStack()
        node = group.create_task(_serve_node(directory, config, front_end, final_jobs))
        watcher = group.create_task(raise_violation())
        await stop_requested.wait()
        _start_shutdown_deadline()
        _logger.info("stopping", node=config.name)
        with suppress(TimeoutError):
            await asyncio.wait_for(front_end.drain_requests(), _DRAIN_SECONDS)
        await front_end.finish_responses()
        with suppress(TimeoutError):
            await asyncio.wait_for(final_jobs.aclose(), _FINAL_JOB_SECONDS)
        node.cancel()
        watcher.cancel()


@cache  # A later call must not extend the deadline.
def _start_shutdown_deadline() -> None:
    """At the deadline, print every stack and exit with status 1, whatever hangs."""
    faulthandler.dump_traceback_later(_SHUTDOWN_SECONDS, exit=True)
    signal.alarm(int(_SHUTDOWN_SECONDS) + _STACK_DUMP_SECONDS)  # Standard error may be blocked.


@asynccontextmanager
async def _bound_shutdown() -> AsyncIterator[None]:
    """Start the deadline when the block ends, also by the failure of a task."""
    try:
        yield
    finally:
        _start_shutdown_deadline()


def _handle_loop_error(
    violations: asyncio.Queue[InvariantError],
    loop: asyncio.AbstractEventLoop,
    context: dict[str, Any],
) -> None:
    if isinstance(error := context.get("exception"), InvariantError):
        violations.put_nowait(error)
    else:
        log_loop_error(loop, context)


async def _serve_node(
    directory: NodeDirectory, config: NodeConfig, front_end: FrontEnd, final_jobs: AsyncExitStack
) -> None:
    """`final_jobs` run at a shutdown, after the last request and while the ledger is open."""
    spool_files = SpoolFiles(directory.spool_directory)
    spool_deletion = spool_files.delete_all_files()
    authenticator = Authenticator(directory.credentials_directory)
    async with AsyncExitStack() as stack, asyncio.TaskGroup() as group, _bound_shutdown():
        storage = await open_storage(directory, config, stack, group)
        is_embedded = storage.peer_server is None
        await consume_bootstrap(directory, storage.log, is_embedded=is_embedded)
        replica = Replica(
            config.name, storage.log, storage.store, front_end.activity, is_embedded=is_embedded
        )
        await replica.load_state()
        group.create_task(replica.run())
        group.create_task(release_memory_periodically())
        front_end.start_listening(replica, storage.store, storage.peer_server, stack, group)
        await retry_until_available(
            replica.catch_up,
            _MEMBERSHIP_CHECK_SECONDS,
            lambda error: _logger.warning("catching up with the ledger", cause=str(error)),
        )
        _check_not_replaced(directory, config, replica)
        loaded_sequence = replica.state.sequence
        clock_monitor = ClockMonitor(replica, partial(measure_clocks, replica, storage.peer_client))
        upgrader = Upgrader(replica, Broadcast(replica, storage.peer_server, storage.peer_client))
        await upgrader.upgrade_at_start()
        await clock_monitor.start_clock()
        await replica.start_incarnation()
        await clock_monitor.log_start()
        if storage.peer_server is not None:
            serve_ledger_clock(storage.peer_server, replica)
        group.create_task(clock_monitor.run())
        await spool_deletion
        services = start_services(
            directory,
            config,
            authenticator,
            front_end,
            spool_files,
            replica,
            upgrader,
            storage,
            stack,
            group,
            loaded_sequence,
        )
        final_jobs.push_async_callback(log_clean_stop, replica)
        await commit_local_links(directory, replica)
        final_jobs.push_async_callback(services.refusal_log.commit_counts)
        final_jobs.push_async_callback(services.refusal_log.commit_failures)
        device_api = DeviceApi(services, front_end.reader, front_end.channel)
        operations_api = OperationsApi(services)
        apis = device_api, StatusApi(services), AdminApi(services), operations_api
        front_end.open_routes(
            [route for api in apis for route in api.get_routes()],
            services.admission.add_handlers,
            device_api.check_ins.add_handlers,
        )
        _logger.info(
            "serving",
            node=config.name,
            url=config.get_url(),
            version=replica.state.version,
            worker_count=front_end.worker_count,
        )
        while True:
            await asyncio.sleep(_MEMBERSHIP_CHECK_SECONDS)
            _check_not_replaced(directory, config, replica)
            if storage.supervisor is not None:
                members, epoch = replica.state.members.values(), replica.state.metadata.roster_epoch
                storage.supervisor.observe_ledger(members, epoch, has_quorum=replica.has_quorum)
            # A delayed copy of a StartRecord fences this node, and so does its removal.
            if replica.is_fenced() or needs_fence(
                storage.store,
                replica,
                is_in_step=services.leadership.is_in_step,
                is_in_command=operations_api.active_command_count > 0,
            ):
                await replica.start_incarnation()


def _check_not_replaced(directory: NodeDirectory, config: NodeConfig, replica: Replica) -> None:
    """Raise if this node's name has moved to another address. `replica` must have caught up.

    The old machine would otherwise fence its replacement, count its own disk as the replacement's
    copy of an upload, and take over the etcd member whenever the replacement restarts.
    """
    member, own_member = replica.state.members.get(config.name), config.get_own_member()
    if replica.is_embedded or member is None:
        return
    # A voter keeps its ports, but another node can be removed and then added with new ones.
    for key in ["host"] if member.is_voter else ["host", "peer_port"]:
        if (logged_value := getattr(member, key)) != (own_value := getattr(own_member, key)):
            directory.replaced_path.touch()
            raise FedpaceError(
                f"{config.name} was replaced: the ledger has {key}={logged_value!r}, but node.toml "
                f"has {key}={own_value!r}; disable the node on this machine"
            )
