"""Extent stores with their maintenance, over one shared ledger log.

The tests take the part of ingest, the publisher and the sealer, one step at a time.
"""

import asyncio
import os
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

import msgspec
import numpy as np

from fedpace.deployment.installation import create_zero_model
from fedpace.extents.config import StorageConfig
from fedpace.history.retention import Retention
from fedpace.history.sealing import build_manifest, capture_seal_contents, write_seal
from fedpace.ledger import records
from fedpace.ledger.machine import add_seal
from fedpace.ledger.records import Extent, Seal, StoredWeights, VersionEntry
from fedpace.ledger.settings import RetentionSettings, Settings
from fedpace.ledger.state import Metadata, create_state
from fedpace.ledger.updates import RESOLUTION_DTYPE, Outcome
from fedpace.log.sqlite_log import SqliteLog
from fedpace.maintenance.garbage import GarbageCollector, PolicyStateCollector
from fedpace.maintenance.jobs import close_payload_files, run_maintenance
from fedpace.maintenance.pruning import Pruner
from fedpace.policy.interface import Pace
from fedpace.server.activity import Activity
from fedpace.server.replica.clock_monitor import ClockMeasurement, ClockMonitor
from fedpace.server.replica.replica import Replica
from tests.support.extent_cluster import ExtentCluster
from tests.support.waiting import wait_until_async


@dataclass
class _LedgerNode:
    replica: Replica
    tasks: list[asyncio.Task[None]] = field(default_factory=list)


class MaintainedCluster:
    """Publication, sealing and control records go through node1."""

    def __init__(self, stores: ExtentCluster) -> None:
        self.stores = stores
        self._log = SqliteLog(stores.root / "ledger.sqlite")
        self._nodes: dict[str, _LedgerNode] = {}
        self.clock_monitors: dict[str, ClockMonitor] = {}
        self.wall_offset_seconds = 0.0

    @property
    def metadata(self) -> Metadata:
        return self.get_replica().state.metadata

    def get_replica(self, name: str = "node1") -> Replica:
        return self._nodes[name].replica

    async def start(self) -> None:
        self.stores["node1"].start_writing(0)
        weights = await self._write_weights()
        state = create_state(
            installation_id="test",
            model_name="test",
            schema=create_zero_model(4)[0],
            settings=Settings(),
            members=list(self.stores.members.values()),
            entry=VersionEntry(0, 0.0, weights, weights, None, Pace(1, 0.0, 1.0)),
        )
        state.metadata.time_seconds = time.time()  # The first start follows no downtime.
        seal = await write_seal(capture_seal_contents(state, []), None, self.stores["node1"])
        add_seal(state, seal)
        await self._log.initialize_log(build_manifest(state))
        for name in self.stores.members:
            await self.start_node(name)

    async def start_node(self, name: str, config: StorageConfig | None = None) -> None:
        if name not in self.stores.nodes:
            await self.stores.start_node(name, config)
        replica = Replica(name, self._log, self.stores[name], Activity(), is_embedded=False)
        await replica.load_state()
        node = self._nodes[name] = _LedgerNode(replica, [asyncio.create_task(replica.run())])

        async def measure_clocks() -> ClockMeasurement:
            """The wall clock follows ledger time, so that a test advances both at once."""
            return ClockMeasurement(replica.clock.get_time() + self.wall_offset_seconds)

        await replica.start_incarnation()
        monitor = self.clock_monitors[name] = ClockMonitor(replica, measure_clocks)
        await monitor.check_clocks()
        node.tasks.append(asyncio.create_task(monitor.run()))
        node.tasks.append(asyncio.create_task(run_maintenance(self.stores[name], replica)))

    async def stop_node(self, name: str) -> None:
        tasks = self._nodes.pop(name).tasks
        for task in tasks:
            task.cancel()
        for result in await asyncio.gather(*tasks, return_exceptions=True):
            if isinstance(result, Exception):
                raise result
        await self.stores.stop_node(name)

    async def advance_time(self, seconds: float) -> None:
        clock = self.get_replica().clock
        clock.advance_to(clock.get_time() + seconds)
        await self.clock_monitors["node1"].check_clocks()

    def stop_following(self, name: str) -> None:
        """The node keeps its stale state, as behind a partition from the ledger."""
        self._nodes[name].tasks[0].cancel()

    async def close(self) -> None:
        await asyncio.gather(*map(self.stop_node, list(self._nodes)))
        await self._log.close()

    async def write_segment(self, name: str = "node1") -> records.SegmentRecord:
        """Store one update, and return its record without committing it."""
        extent = await self.stores[name].append("payload", [os.urandom(5000)])
        header = records.UpdateHeader(
            os.urandom(8).hex(), self.metadata.version, bytes(32), 1, None, 1.0
        )
        return records.SegmentRecord(
            name, self.get_replica(name).incarnation, 0.0, extent, [header]
        )

    async def upload_update(self, name: str = "node1") -> Extent:
        record = await self.write_segment(name)
        assert await self.commit_record(record)
        return record.extent

    async def write_publication(self, kept_count: int = 0) -> records.PublicationRecord:
        """Resolve all pending updates but the oldest `kept_count`, without committing."""
        replica = self.get_replica()
        numbers = replica.state.updates.get_pending_numbers()[kept_count:]
        resolutions = np.zeros(len(numbers), RESOLUTION_DTYPE)
        resolutions["offset"], resolutions["outcome"] = numbers, Outcome.APPLIED
        entry = VersionEntry(
            self.metadata.version + 1,
            0.0,
            await self._write_weights(),
            await self._write_weights(),
            await self.stores["node1"].append("state", [os.urandom(3000)]),
            Pace(1, 0.0, 1.0),
        )
        return records.PublicationRecord(
            node="node1",
            incarnation=replica.incarnation,
            parent_version=self.metadata.version,
            control_epoch=self.metadata.control_epoch,
            entry=entry,
            first_update=0,
            resolutions=resolutions.tobytes(),
        )

    async def publish_version(self, kept_count: int = 0) -> VersionEntry:
        await self.upload_update()
        record = await self.write_publication(kept_count)
        assert await self.commit_record(record)
        return record.entry

    def build_rollback(self, entry: VersionEntry) -> records.RollbackRecord:
        return records.RollbackRecord(
            node="node1",
            incarnation=self.get_replica().incarnation,
            time_seconds=0.0,
            restored_version=entry.version,
            training=entry.training,
            inference=entry.inference,
            control_epoch=self.metadata.control_epoch,
        )

    async def seal_history(self, *, trims: bool = True, reuses_blocks: bool = True) -> Seal:
        replica = self.get_replica()
        contents = capture_seal_contents(
            replica.state, replica.get_unsealed_records(), reuses_blocks=reuses_blocks
        )
        seal = await write_seal(contents, b"policy state", self.stores["node1"])
        assert await self.commit_record(records.SealRecord("node1", replica.incarnation, seal))
        if trims:
            await self._log.trim_records(build_manifest(replica.state))
        return seal

    async def set_absence(self, name: str, reason: records.AbsenceReason | None) -> None:
        incarnation = self.metadata.incarnations[name]
        assert await self.commit_record(records.AbsenceRecord(name, incarnation, reason))

    async def set_retention(self, retention: RetentionSettings) -> None:
        await self.change_settings(retention=retention)

    async def change_settings(self, **changes: object) -> None:
        settings = msgspec.structs.replace(self.metadata.settings, **changes)
        assert await self.commit_record(
            records.SettingsRecord(self.metadata.control_epoch, settings)
        )

    async def commit_record(self, record: records.Record) -> bool:
        is_valid = await self.get_replica().commit_record(record)
        for node in self._nodes.values():
            if not node.tasks[0].done():
                await node.replica.run_read_barrier()
        return is_valid

    async def advance_retention(self) -> None:
        for name, node in self._nodes.items():
            store = self.stores[name]
            await close_payload_files(store, node.replica)
            await Pruner(store, node.replica).prune_history()

    async def collect_garbage(self) -> None:
        """Run complete passes on every node, so that a test can assert what they kept."""
        for name, node in self._nodes.items():
            store = self.stores[name]
            retention = Retention(store, node.replica)
            await retention.refresh_manifest()
            await GarbageCollector(store, retention).collect_garbage()
            state_collector = PolicyStateCollector(store, node.replica)
            await state_collector.collect_garbage()
            await state_collector.collect_garbage()

    async def wait_for_copies(self, extents: list[Extent], expected_names: list[str]) -> None:
        await wait_until_async(
            lambda: all(self.stores.list_copies(extent) == expected_names for extent in extents)
        )

    async def wait_for_archive(self, seal: Seal, url: str) -> None:
        await self.set_retention(RetentionSettings(url))
        await wait_until_async(
            lambda: self.metadata.archived_sequences.get(records.ALL_NODES) == seal.sequence
        )

    async def check_archive_round_trip(self, url: str) -> None:
        """Archive two seals, wait until the payloads leave the disks, and read them everywhere."""
        extents = []
        for _ in range(2):
            extents += [await self.upload_update(name) for name in 3 * list(self._nodes)]
            await self.publish_version()
            seal = await self.seal_history()
        expected = [bytes(await self.stores["node1"].read(extent)) for extent in extents]
        await self.wait_for_archive(seal, url)
        await self.wait_for_copies(extents[: len(extents) // 2], [])
        for name in self._nodes:
            assert [bytes(await self.stores[name].read(item)) for item in extents] == expected

    async def _write_weights(self) -> StoredWeights:
        extent = await self.stores["node1"].append("model", [os.urandom(16)])
        return StoredWeights(bytes(32), extent)


StartMaintained = Callable[..., Awaitable[MaintainedCluster]]
