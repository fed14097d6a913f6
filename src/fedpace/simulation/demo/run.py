"""Starts a new installation, runs a fleet against it, and replays its log."""

import asyncio
import shutil
from pathlib import Path

import msgspec

from fedpace.deployment.connection import Connection
from fedpace.deployment.installation import initialize_installation
from fedpace.deployment.launcher import LocalCluster
from fedpace.deployment.layout import Layout
from fedpace.deployment.sources import create_admin_client, open_history
from fedpace.errors import InputError
from fedpace.extents.config import StorageConfig
from fedpace.history.verification import VerificationReport, verify_history
from fedpace.ledger.state import Metadata
from fedpace.log.etcd.process import find_etcd
from fedpace.runtime.cores import get_core_count
from fedpace.simulation.fleet.reports import FleetResult
from fedpace.simulation.fleet.supervisor import FleetObserver, run_fleet
from fedpace.simulation.scenario import Scenario
from fedpace.simulation.tasks.registry import create_task

# As shares of the scenario's duration.
_KILL_SHARE, _RESTART_SHARE = 0.3, 0.55
# Per copy of the shipped scenario's data.
_DISK_BYTES = 1_300_000_000
_MAX_PROCESS_COUNT = 4


class NodeEvent(msgspec.Struct, frozen=True):
    time_seconds: float  # Fleet time.
    description: str


class DemoResult(msgspec.Struct, frozen=True):
    fleet: FleetResult
    verification: VerificationReport
    events: list[NodeEvent]


def run_demo(
    directory: Path, scenario: Scenario, node_count: int, observer: FleetObserver
) -> DemoResult:
    """Run in the empty `directory`. In a cluster, the publisher's node is killed and restarted."""
    if node_count > 1:
        find_etcd()
    required_bytes = min(node_count, 3) * _DISK_BYTES + StorageConfig().reserved_disk_bytes
    if required_bytes > (free_bytes := shutil.disk_usage(directory).free):
        raise InputError(
            f"the demo needs {required_bytes / 1e9:.1f} GB of disk, but {directory} has "
            f"{free_bytes / 1e9:.1f} GB free; choose another with --output"
        )
    task = create_task(scenario.task, scenario.seed)
    observer.show_message(
        f"Starting {'an embedded node' if node_count == 1 else f'{node_count} nodes'} "
        f"with a model of {task.schema.size:,} parameters and policy "
        f"{scenario.coordinator.policy.name}"
    )
    initialize_installation(
        directory,
        layout=Layout(node_count=node_count, base_port=0),
        schema=task.schema,
        weights=task.create_weights(),
        settings=scenario.coordinator,
    )
    process_count = min(max(get_core_count(), 2), _MAX_PROCESS_COUNT, scenario.device_count)
    with LocalCluster(directory) as cluster:
        fault = _PublisherFault(cluster, scenario.duration_seconds, observer)
        fleet = run_fleet(cluster.connection, scenario, process_count, observer, fault.advance_time)
        cluster.wait_until_ready()
        observer.show_message("Replaying the log from the stored updates")
        return DemoResult(fleet, asyncio.run(_verify_installation(directory)), fault.events)


class _PublisherFault:
    def __init__(
        self, cluster: LocalCluster, duration_seconds: float, observer: FleetObserver
    ) -> None:
        self._cluster, self._duration_seconds, self._observer = cluster, duration_seconds, observer
        self._node_name: str | None = None
        self.events: list[NodeEvent] = []

    async def advance_time(self, time_seconds: float) -> None:
        cluster, share = self._cluster, time_seconds / self._duration_seconds
        cluster.check_processes()
        if len(cluster.connection.urls) == 1 or share < _KILL_SHARE:
            return
        if self._node_name is None:
            self._node_name = (await _get_metadata(cluster.connection)).publisher
            if self._node_name is not None:
                await asyncio.to_thread(cluster.kill_node, self._node_name)
                self._record_event(time_seconds, f"Killed {self._node_name}, the publisher")
        elif share >= _RESTART_SHARE and self._node_name not in cluster.processes:
            cluster.start_node(self._node_name)
            self._record_event(time_seconds, f"Restarted {self._node_name}")

    def _record_event(self, time_seconds: float, description: str) -> None:
        self.events.append(NodeEvent(time_seconds, description))
        self._observer.show_message(description)


async def _get_metadata(connection: Connection) -> Metadata:
    async with create_admin_client(connection) as client:
        return await client.get_metadata()


async def _verify_installation(directory: Path) -> VerificationReport:
    async with open_history(directory, purpose="verify") as source:
        return await verify_history(source)
