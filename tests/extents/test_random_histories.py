"""Random orders of commits, late records, restarts, seals and retention settings."""

import random
from pathlib import Path

import pytest

from fedpace.extents import allocation
from fedpace.ledger import records, seal_pages
from fedpace.ledger.records import Extent
from fedpace.ledger.settings import RetentionSettings
from fedpace.maintenance import references
from tests.support.maintained_cluster import MaintainedCluster, StartMaintained

_ACTIONS = [*["upload", "publish"] * 3, "seal", "seal"]
_ACTIONS += ["commit_late", "roll_back", "restart", "configure"]
_FINAL_PRUNE = ["prune", "republish", "seal", "republish", "commit_late"]


class _Driver:
    """Tracks by itself, without `retention`, until which version each extent is needed."""

    def __init__(self, cluster: MaintainedCluster, seed: int, archive_url: str) -> None:
        self._cluster, self._random, self._archive_url = cluster, random.Random(seed), archive_url
        self._late_records: list[records.Record] = []
        self._entries = [cluster.metadata.versions[0]]
        self._seals = [cluster.metadata.get_last_seal()]
        self._pending: list[Extent] = []
        self._applied: list[tuple[int, Extent]] = []

    async def run_step(self, action: str | None) -> None:
        cluster, choose = self._cluster, self._random.choice
        match action or choose(_ACTIONS):
            case "upload":
                await self._commit(await cluster.write_segment(choose(list(cluster.stores.nodes))))
            case "publish" if self._pending:
                await self._commit(await cluster.write_publication(choose([0, 0, 1])))
            case "commit_late" if self._late_records:
                await self._commit(self._late_records.pop(0), may_be_late=False)
            case "seal":
                self._seals.append(await cluster.seal_history(trims=choose([True, False])))
            case "roll_back":
                await self._commit(cluster.build_rollback(choose(self._entries)))
            case "restart":
                await cluster.stop_node(name := choose(["node2", "node3"]))
                await cluster.start_node(name)
            case "configure":
                url = choose(["", "", self._archive_url])
                await cluster.set_retention(RetentionSettings(url, choose([0, 1, 1, 3])))
            case "prune":
                await cluster.set_retention(RetentionSettings(prune_after_versions=1))
            case "republish":
                await self._commit(cluster.build_rollback(self._entries[-1]), may_be_late=False)
        await cluster.advance_retention()
        await cluster.collect_garbage()

    def list_needed_extents(self) -> list[Extent]:
        first_version = self._cluster.metadata.pruned_version
        extents = [extent for version, extent in self._applied if version > first_version]
        for entry in self._entries[first_version:]:
            extents += [entry.training.extent, entry.inference.extent]
        for seal in self._seals:
            extents += seal.get_ledger_extents()
        return [*extents, *self._pending, *self._entries[-1].get_extents()]

    async def _commit(self, record: records.Record, *, may_be_late: bool = True) -> None:
        if may_be_late and self._random.random() < 0.2:
            self._late_records.append(record)
            return
        state = self._cluster.get_replica().state
        update_count = state.updates.next_number
        if not await self._cluster.commit_record(record):
            return
        if isinstance(record, records.SegmentRecord):
            self._pending += [record.extent] * (state.updates.next_number - update_count)
            return
        self._entries.append(state.get_current_entry())
        numbers = state.updates.get_pending_numbers()
        remaining = [
            state.metadata.segments[sequence]
            for sequence in state.updates.copy_rows(numbers)["segment"]
        ]
        version = state.metadata.version
        self._applied += [(version, item) for item in self._pending if item not in remaining]
        self._pending = remaining


@pytest.mark.parametrize("seed", range(8))
async def test_needed_extents_survive_any_order(
    start_maintained: StartMaintained, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, seed: int
) -> None:
    monkeypatch.setattr(allocation, "COMMIT_TIMEOUT_SECONDS", 0.0 if seed % 2 else 3600.0)
    if seed >= 4:
        monkeypatch.setattr(seal_pages, "PAGE_ENTRY_COUNT", 2)
        monkeypatch.setattr(seal_pages, "RECENT_SEAL_COUNT", 1)
        monkeypatch.setattr(references, "MAX_BUCKET_COUNT", 4)
    cluster = await start_maintained(max_file_bytes=10_000, archive_takeover_seconds=0.1)
    (tmp_path / "archive").mkdir()
    driver = _Driver(cluster, seed, str(tmp_path / "archive"))
    await cluster.set_retention(RetentionSettings(prune_after_versions=1))
    for action in [None] * 80 + _FINAL_PRUNE:
        await driver.run_step(action)
        for extent in driver.list_needed_extents():
            if len(cluster.stores.list_copies(extent)) < 2:
                archives = cluster.stores["node1"].locations.archives.values()
                assert any([await archive.read_extent(extent) for archive in archives]), extent
    assert cluster.metadata.pruned_version >= cluster.metadata.seals[-1].version > 0
