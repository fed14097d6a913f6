"""Histories whose older seals are in pages of several levels."""

import asyncio
from pathlib import Path

import pytest

from fedpace.errors import CorruptionError, UnavailableError
from fedpace.history.lineage import find_lineage
from fedpace.history.reader import HistorySource, capture_history
from fedpace.history.seal_index import open_seal_index
from fedpace.history.seal_reader import SealReader
from fedpace.ledger import records, seal_pages
from fedpace.ledger.records import Extent, Seal, SealPage
from fedpace.ledger.settings import RetentionSettings
from fedpace.maintenance import references
from fedpace.runtime import slots
from fedpace.server.replica.receipts import find_update
from tests.support.extent_cluster import VOTERS
from tests.support.maintained_cluster import MaintainedCluster, StartMaintained
from tests.support.waiting import wait_until_async


@pytest.fixture
def small_pages(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(seal_pages, "PAGE_ENTRY_COUNT", 2)
    monkeypatch.setattr(seal_pages, "RECENT_SEAL_COUNT", 1)


class _History:
    """`seals[n]` is at version n, and `segments[n]` holds the update on version n."""

    def __init__(self, cluster: MaintainedCluster) -> None:
        self._cluster = cluster
        self.seals: list[Seal] = [cluster.metadata.get_last_seal()]
        self.segments: list[records.SegmentRecord] = []

    async def add_seals(self, seal_count: int) -> "_History":
        cluster = self._cluster
        for _ in range(seal_count):
            self.segments.append(await cluster.write_segment())
            assert await cluster.commit_record(self.segments[-1])
            assert await cluster.commit_record(await cluster.write_publication())
            self.seals.append(await cluster.seal_history())
        return self

    def list_extents(self) -> list[Extent]:
        extents = [extent for seal in self.seals for extent in seal.get_extents()]
        return extents + [segment.extent for segment in self.segments]


async def test_state_and_snapshot_do_not_grow_with_the_seals(
    start_maintained: StartMaintained,
) -> None:
    cluster = await start_maintained(1, max_file_bytes=1 << 20)
    seals = [await cluster.seal_history() for _ in range(320)]
    # At most 32 seals, 15 pages of seals and one page of pages.
    assert len(cluster.metadata.seals) <= 48
    lengths = [seal.snapshot.length for seal in seals]
    assert max(lengths[160:]) < 1.2 * max(lengths[:160])


async def test_seal_record_does_not_make_the_next_seal_due(
    start_maintained: StartMaintained,
) -> None:
    cluster = await start_maintained(1)
    await cluster.seal_history()
    assert cluster.get_replica().unsealed_bytes == 0


@pytest.mark.usefixtures("small_pages")
async def test_index_finds_every_seal(start_maintained: StartMaintained) -> None:
    cluster = await start_maintained(1)
    seals = (await _History(cluster).add_seals(13)).seals
    assert [entry.seal_count for entry in cluster.metadata.seals] == [8, 4, 1, 1]
    index = open_seal_index(cluster.metadata.seals, cluster.stores["node1"].read)
    newest_first = [seal async for seal in index.iterate_seals(bool, is_newest_first=True)]
    assert newest_first == seals[::-1]
    for sequence in range(-1, seals[-1].sequence + 2):
        earlier = [seal for seal in seals if seal.sequence <= sequence]
        later = seals[len(earlier) :]
        assert [seal async for seal in index.iterate_seals_after(sequence)] == later
        assert await index.count_seals_after(sequence) == len(later)
        found = await index.find_seal_before(lambda entry, limit=sequence: entry.sequence > limit)
        assert found == (earlier[-1] if earlier else None)


@pytest.mark.usefixtures("small_pages")
async def test_receipts_versions_and_lineage_are_found_after_a_restart(
    start_maintained: StartMaintained,
) -> None:
    cluster = await start_maintained(1)
    await cluster.change_settings(max_staleness=1)
    history = await _History(cluster).add_seals(10)
    await cluster.stop_node("node1")
    await cluster.start_node("node1")
    store, replica = cluster.stores["node1"], cluster.get_replica()
    state, reader = replica.state, SealReader(store.read)
    source = HistorySource(capture_history(state, []), store.read_extents)
    for base_version, segment in enumerate(history.segments):
        device_id, version = segment.headers[0].device_id, base_version + 1
        row = await find_update(state, reader, state.find_device(device_id), base_version)
        assert row is not None
        assert row["version"] == version
        entry = await reader.find_version_at_or_before(state.metadata.seals, version)
        assert entry.version == version
        step = await find_lineage(source, version)
        assert [update.device_id for update in step.updates] == [device_id]


async def test_burst_of_receipt_lookups_is_bounded_and_the_newest_is_served_first(
    start_maintained: StartMaintained, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = await start_maintained(1)
    history = await _History(cluster).add_seals(1)
    device = cluster.get_replica().state.find_device(history.segments[0].headers[0].device_id)
    is_disk_working, finished_indexes = asyncio.Event(), []

    async def read_extent(extent: Extent) -> memoryview:
        await is_disk_working.wait()
        return await cluster.stores["node1"].read(extent)

    async def find_receipt(index: int) -> None:
        row = await reader.find_receipt(cluster.metadata.seals, device.device_index, 0)
        assert row["version"] == 1
        finished_indexes.append(index)

    monkeypatch.setattr("fedpace.history.seal_reader.MAX_LOOKUPS_PER_PEER", 1)
    monkeypatch.setattr(slots, "_MAX_READ_WAIT_SECONDS", 1e6)
    reader = SealReader(read_extent)
    lookups = asyncio.gather(*map(find_receipt, range(4)))
    await asyncio.sleep(0)
    monkeypatch.setattr(slots, "_MAX_READ_WAIT_SECONDS", 0)
    with pytest.raises(UnavailableError, match="could start"):
        await find_receipt(4)
    await asyncio.sleep(slots._ORDERED_WAIT_SECONDS + 0.01)  # A shorter queue is served in order.
    is_disk_working.set()
    await lookups
    assert finished_indexes == [0, 3, 2, 1]


async def test_one_seal_writes_the_pages_of_several_levels(
    start_maintained: StartMaintained, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = await start_maintained(1)
    history = await _History(cluster).add_seals(9)
    assert cluster.metadata.seals == history.seals
    monkeypatch.setattr(seal_pages, "PAGE_ENTRY_COUNT", 3)
    monkeypatch.setattr(seal_pages, "RECENT_SEAL_COUNT", 1)
    await history.add_seals(1)
    assert [entry.seal_count for entry in cluster.metadata.seals] == [9, 1, 1]
    index = open_seal_index(cluster.metadata.seals, cluster.stores["node1"].read)
    assert [seal async for seal in index.iterate_seals_after(-1)] == history.seals


@pytest.mark.usefixtures("small_pages")
async def test_empty_disk_gets_everything_and_nothing_is_deleted(
    start_maintained: StartMaintained, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(references, "MAX_BUCKET_COUNT", 8)
    cluster = await start_maintained()
    extents = (await _History(cluster).add_seals(10)).list_extents()
    for name in VOTERS:
        await cluster.wait_for_copies(extents, VOTERS)
        await cluster.stop_node(name)
        cluster.stores.erase_disk(name)
        await cluster.start_node(name)
    await cluster.wait_for_copies(extents, VOTERS)
    await cluster.commit_record(records.ClaimRecord("node1", None))
    await cluster.collect_garbage()
    assert all(cluster.stores.list_copies(extent) == VOTERS for extent in extents)


@pytest.mark.usefixtures("small_pages")
async def test_pruning_stops_at_a_seal_within_a_page(start_maintained: StartMaintained) -> None:
    cluster = await start_maintained(1)
    history = await _History(cluster).add_seals(10)
    await cluster.set_retention(RetentionSettings(prune_after_versions=7))
    await cluster.wait_for_copies([segment.extent for segment in history.segments[:3]], [])
    assert cluster.metadata.pruned_sequence == history.seals[3].sequence
    await cluster.collect_garbage()
    kept = [segment.extent for segment in history.segments[3:]] + history.seals[3].get_extents()
    assert all(cluster.stores.list_copies(extent) for extent in kept)
    too_new = history.seals[4]
    assert not await cluster.commit_record(records.PruneRecord(too_new.sequence, too_new.version))


async def test_prune_record_is_valid_once_and_only_for_an_allowed_seal(
    start_maintained: StartMaintained,
) -> None:
    cluster = await start_maintained(1)
    assert await cluster.commit_record(records.ClaimRecord("another node", None))
    seals = (await _History(cluster).add_seals(4)).seals
    await cluster.set_retention(RetentionSettings(prune_after_versions=2))
    older, allowed, too_new = (
        records.PruneRecord(seal.sequence, seal.version) for seal in seals[1:4]
    )
    results = [await cluster.commit_record(item) for item in (too_new, allowed, allowed, older)]
    assert results == [False, True, False, False]
    assert cluster.metadata.pruned_sequence == seals[2].sequence


@pytest.mark.usefixtures("small_pages")
async def test_archive_takes_the_seals_within_pages(
    start_maintained: StartMaintained, tmp_path: Path
) -> None:
    cluster = await start_maintained(1)
    history = await _History(cluster).add_seals(6)
    (tmp_path / "archive").mkdir()
    await cluster.wait_for_archive(history.seals[-1], str(tmp_path / "archive"))
    [archive] = cluster.stores["node1"].locations.archives.values()
    del history.seals[0]  # It has no records, and replay keeps its snapshot on the disks.
    assert all([await archive.read_extent(extent) for extent in history.list_extents()])


@pytest.mark.usefixtures("small_pages")
async def test_unreadable_page_is_reported_and_stops_all_deletion(
    start_maintained: StartMaintained,
) -> None:
    cluster = await start_maintained(1)
    history = await _History(cluster).add_seals(6)
    page = cluster.metadata.seals[0]
    assert isinstance(page, SealPage)
    await cluster.stop_node("node1")
    cluster.stores.corrupt_copy("node1", page.extent)
    await cluster.start_node("node1")
    await wait_until_async(lambda: cluster.stores["node1"].get_status().lost_count == 1)
    with pytest.raises(CorruptionError):
        await cluster.collect_garbage()
    assert all(cluster.stores.list_copies(segment.extent) for segment in history.segments)


@pytest.mark.usefixtures("small_pages")
async def test_lost_page_of_pruned_seals_does_not_stop_deletion(
    start_maintained: StartMaintained,
) -> None:
    cluster = await start_maintained(1)
    history = await _History(cluster).add_seals(10)
    (page_extent,) = cluster.metadata.seals[0].get_ledger_extents()
    await cluster.stop_node("node1")
    cluster.stores.corrupt_copy("node1", page_extent)
    await cluster.start_node("node1")
    await cluster.set_retention(RetentionSettings(prune_after_versions=1))
    await cluster.wait_for_copies([segment.extent for segment in history.segments[:9]], [])
    await cluster.collect_garbage()
    assert all(cluster.stores.list_copies(seal.receipts) for seal in history.seals)
