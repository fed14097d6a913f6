"""Retention, the archive, erasure, repair and exports, for extents that several seals share."""

import itertools
import random
from collections import Counter
from types import SimpleNamespace

import msgspec
import pytest

from fedpace.errors import CorruptionError, UnavailableError
from fedpace.extents.archive import Archive
from fedpace.history import sealing
from fedpace.history.export import open_export, write_export
from fedpace.history.export_contents import check_export, iterate_exported_extents
from fedpace.history.reader import HistorySource, capture_history, read_sealed_state
from fedpace.ledger import seal_pages
from fedpace.ledger.records import SealRecord
from fedpace.ledger.settings import RetentionSettings
from fedpace.ledger.snapshot import are_states_equal
from fedpace.maintenance import copy_counts, references
from fedpace.rollout.labels import build_label_records
from fedpace.server.publication import sealer as sealer_module
from tests.extents.test_erasure import erase_through, publish_at_age
from tests.support.extent_cluster import VOTERS
from tests.support.waiting import wait_until_async

_DEVICE_COUNT = 28


async def update_devices(cluster, indexes):
    record = await cluster.write_segment()
    headers = [
        msgspec.structs.replace(record.headers[0], device_id=f"meter-{index}") for index in indexes
    ]
    assert await cluster.commit_record(msgspec.structs.replace(record, headers=headers))
    assert await cluster.commit_record(await cluster.write_publication())


async def seal_update(cluster, index=10):
    await update_devices(cluster, [index])
    return await cluster.seal_history()


def get_device_bytes(state):
    return state.devices.get_rows().tobytes()


async def check_last_seal(cluster, name="node1"):
    """No update may have followed it."""
    expected = cluster.get_replica().state
    state = await read_sealed_state(cluster.stores[name].read, expected.get_last_seal())
    assert (get_device_bytes(state), state.labels) == (get_device_bytes(expected), expected.labels)


def create_sealer(cluster, name="node1"):
    monitor = SimpleNamespace(is_reachable=lambda _: True)
    return sealer_module.Sealer(cluster.get_replica(name), cluster.stores[name], monitor)


def list_dropped_extents(seal, later_seal):
    return [item for item in seal.get_table_extents() if item not in later_seal.get_extents()]


@pytest.fixture
async def cluster(start_maintained, monkeypatch):
    """Its last seal has six device blocks and the labels, and no changes."""
    monkeypatch.setattr(sealing, "DEVICE_BLOCK_ROW_COUNT", 4)
    monkeypatch.setattr(sealer_module, "_TRIM_DELAY_SECONDS", 0.0)
    cluster = await start_maintained(archive_takeover_seconds=0.1)
    changes = {f"meter-{index}": ("region=a",) for index in range(_DEVICE_COUNT)}
    assert await cluster.commit_record(next(build_label_records(changes, cluster.metadata.labels)))
    await update_devices(cluster, range(_DEVICE_COUNT))
    await cluster.seal_history()
    return cluster


@pytest.fixture
def archive_url(tmp_path):
    (tmp_path / "archive").mkdir()
    return str(tmp_path / "archive")


async def test_pruning_deletes_only_what_no_kept_seal_lists(cluster):
    first_seal = cluster.metadata.get_last_seal()
    await seal_update(cluster)
    seal = await seal_update(cluster)
    await update_devices(cluster, [3])
    await cluster.set_retention(RetentionSettings(prune_after_versions=1))
    await cluster.wait_for_copies(list_dropped_extents(first_seal, seal), [])
    await cluster.collect_garbage()
    assert len(set(first_seal.device_blocks) & set(seal.device_blocks)) == 4
    await cluster.wait_for_copies(seal.get_extents(), VOTERS)

    for index in range(6):
        last_seal = await seal_update(cluster, index)
    await update_devices(cluster, [3])
    await cluster.wait_for_copies([*seal.device_blocks, *seal.device_changes], [])
    await cluster.wait_for_copies(last_seal.get_extents(), VOTERS)


async def test_empty_disk_starts_from_and_repairs_the_blocks_of_pruned_seals(cluster):
    await cluster.set_retention(RetentionSettings(prune_after_versions=1))
    for index in range(3):
        seal = await seal_update(cluster, 9 * index)
    await update_devices(cluster, [3])
    await wait_until_async(lambda: cluster.metadata.pruned_sequence == seal.sequence)
    await cluster.stop_node("node2")
    cluster.stores.erase_disk("node2")
    await cluster.start_node("node2")
    await cluster.wait_for_copies(seal.get_extents(), VOTERS)
    await update_devices(cluster, [4])
    assert are_states_equal(cluster.get_replica("node2").state, cluster.get_replica().state)


async def test_crash_at_any_append_of_a_seal_loses_nothing(cluster):
    await cluster.set_retention(RetentionSettings(prune_after_versions=1))
    await seal_update(cluster)
    for append_count in itertools.count():
        await update_devices(cluster, [append_count])
        replica, store, extents = cluster.get_replica("node2"), cluster.stores["node2"], []

        async def append(kind, parts, store=store, extents=extents, limit=append_count):
            if len(extents) == limit:
                raise UnavailableError("the node has crashed")
            extents.append(await store.append(kind, parts))
            return extents[-1]

        contents = sealing.capture_seal_contents(
            replica.state, replica.get_unsealed_records(), reuses_blocks=True
        )
        try:
            late_seal = await sealing.write_seal(contents, None, SimpleNamespace(append=append))
        except UnavailableError:
            late_seal = None
        await cluster.stop_node("node2")
        await cluster.start_node("node2")
        await cluster.collect_garbage()
        await cluster.wait_for_copies(extents, [])
        # Every second seal is followed by a crash before its trim.
        assert (await cluster.seal_history(trims=append_count % 2 == 0)).device_changes
        await cluster.advance_retention()
        await cluster.collect_garbage()
        await check_last_seal(cluster, "node2")
        if late_seal is not None:
            break
    assert append_count == len(extents) >= 8
    assert not await cluster.commit_record(SealRecord("node2", replica.incarnation, late_seal))


async def test_archive_gets_a_shared_extent_once_and_keeps_every_seal(
    cluster, archive_url, monkeypatch
):
    upload_counts, write_range = Counter(), Archive.write_range

    async def count_upload(archive, file_name, *arguments, **options):
        upload_counts[file_name] += 1
        await write_range(archive, file_name, *arguments, **options)

    first_seal = cluster.metadata.get_last_seal()
    await cluster.wait_for_archive(first_seal, archive_url)
    monkeypatch.setattr(Archive, "write_range", count_upload)
    expected_bytes = {}
    for index in range(7):
        seal = await seal_update(cluster, 3 * index)
        expected_bytes[seal] = get_device_bytes(cluster.get_replica().state)
    await cluster.wait_for_archive(seal, archive_url)
    await cluster.wait_for_copies(list(first_seal.device_blocks), [])
    await cluster.wait_for_copies(seal.get_extents(), VOTERS)
    assert upload_counts[first_seal.device_blocks[-1].file_name] == 0
    for item, expected in expected_bytes.items():
        state = await read_sealed_state(Archive(archive_url).read_extent, item)
        assert get_device_bytes(state) == expected


async def test_archive_that_starts_after_pruning_gets_the_reused_blocks(cluster, archive_url):
    pruned_seal = await seal_update(cluster)
    await update_devices(cluster, [3])
    await cluster.set_retention(RetentionSettings(prune_after_versions=1))
    await wait_until_async(lambda: cluster.metadata.pruned_sequence == pruned_seal.sequence)
    await cluster.set_retention(RetentionSettings())
    seal = await cluster.seal_history()
    await cluster.wait_for_archive(seal, archive_url)
    state = await read_sealed_state(Archive(archive_url).read_extent, seal)
    assert len(seal.device_changes) == 2
    assert get_device_bytes(state) == get_device_bytes(cluster.get_replica().state)


async def test_erasure_deletes_a_shared_extent_with_its_last_seal(cluster, archive_url):
    archive, first_seal = Archive(archive_url), cluster.metadata.get_last_seal()
    seals = [(await publish_at_age(cluster, days))[1] for days in (50, 40, *[20] * 7, 1)]
    await cluster.wait_for_archive(seals[-1], archive_url)
    erased_seal = first_seal
    for seal, days in [(seals[1], 30), (seals[-2], 10)]:
        await erase_through(cluster, seal, days, archive_url)
        dropped_extents = list_dropped_extents(erased_seal, seal)
        assert dropped_extents and set(erased_seal.get_extents()) & set(seal.get_extents())
        assert not any([await archive.read_extent(extent) for extent in dropped_extents])
        await cluster.wait_for_copies(dropped_extents, [])
        for kept_seal in seals[seals.index(seal) :]:
            assert all([await archive.read_extent(item) for item in kept_seal.get_extents()])
        erased_seal = seal


async def test_erasure_interval_bounds_the_life_of_a_superseded_row(cluster):
    await cluster.set_retention(RetentionSettings(erase_after_days=100_000))
    sealer = create_sealer(cluster)
    await sealer.seal_if_due()
    await update_devices(cluster, [10])
    sealer._is_seal_due, is_seal_due = lambda: True, sealer._is_seal_due
    await sealer.seal_if_due()
    seal = cluster.metadata.get_last_seal()
    assert seal.device_changes
    sealer._is_seal_due = is_seal_due
    assert not is_seal_due()
    sealer._full_seal_seconds -= 3600
    cluster.get_replica().unsealed_bytes = 0
    await sealer.seal_if_due()
    assert set(cluster.metadata.get_last_seal().get_extents()).isdisjoint(seal.get_extents())
    await check_last_seal(cluster)


@pytest.mark.parametrize("field_name", ["device_blocks", "device_changes", "label_blocks"])
async def test_lost_extent_stops_the_trim_until_a_seal_replaces_it(cluster, field_name):
    manifest_seal = await seal_update(cluster)
    lost_extent = getattr(manifest_seal, field_name)[-1]
    await cluster.wait_for_copies([lost_extent], VOTERS)
    for name in VOTERS:
        cluster.stores.corrupt_copy(name, lost_extent)
    replica, sealer = cluster.get_replica(), create_sealer(cluster)
    sealer._is_seal_due = lambda: True
    await update_devices(cluster, [11])
    await sealer.seal_if_due()
    with pytest.raises(CorruptionError):
        await check_last_seal(cluster)
    with pytest.raises(UnavailableError, match=lost_extent.file_name):
        await sealer.trim_if_due()
    assert await replica.read_manifest_sequence() == manifest_seal.sequence
    await sealer.seal_if_due()
    await sealer.trim_if_due()
    await check_last_seal(cluster, "node3")
    assert await replica.read_manifest_sequence() == cluster.metadata.seals[-1].sequence
    await update_devices(cluster, [12])
    await sealer.seal_if_due()
    assert cluster.metadata.get_last_seal().device_changes


async def test_export_of_a_pruned_history_has_each_reused_block_once(cluster, tmp_path):
    seals = [await seal_update(cluster, index) for index in range(3)]
    await cluster.set_retention(RetentionSettings(prune_after_versions=1))
    await wait_until_async(lambda: cluster.metadata.pruned_sequence == seals[1].sequence)
    replica = cluster.get_replica()
    history = capture_history(replica.state, replica.get_unsealed_records())
    source = HistorySource(history, cluster.stores["node1"].read_extents)
    counts = Counter([item async for _, part in iterate_exported_extents(source) for item in part])
    assert {counts[item] for seal in seals[1:] for item in seal.get_table_extents()} == {1}
    await write_export(source, tmp_path / "export")
    export = open_export(tmp_path / "export")
    state = await export.read_final_state()
    assert get_device_bytes(state) == get_device_bytes(replica.state)
    assert (await check_export(export, state, allow_missing=False)).start_seal == seals[1]


async def test_shared_extent_counts_once_in_the_copy_counts(cluster, monkeypatch):
    monkeypatch.setattr(copy_counts, "_SETTLE_SECONDS", 0.0)
    for index in range(2):
        seal = await seal_update(cluster, index)
    await cluster.wait_for_copies(seal.get_extents(), VOTERS)
    for name in VOTERS:
        (cluster.stores.root / name / seal.device_blocks[-1].file_name).unlink()
    store, replica = cluster.stores["node1"], cluster.get_replica()
    counts = await copy_counts.count_copies(store, replica, lambda _: True)
    assert counts.bytes_by_copy_count[0] == seal.device_blocks[-1].length


@pytest.mark.parametrize("seed", range(4))
async def test_unpruned_seals_stay_readable_in_any_order(cluster, archive_url, monkeypatch, seed):
    if seed % 2:
        monkeypatch.setattr(seal_pages, "PAGE_ENTRY_COUNT", 2)
        monkeypatch.setattr(seal_pages, "RECENT_SEAL_COUNT", 1)
        monkeypatch.setattr(references, "MAX_BUCKET_COUNT", 4)
    generator, expected_bytes = random.Random(seed), {}
    for _ in range(30):
        await update_devices(cluster, generator.sample(range(_DEVICE_COUNT + 4), 2))
        seal = await cluster.seal_history(trims=generator.random() < 0.6)
        expected_bytes[seal] = get_device_bytes(cluster.get_replica().state)
        if generator.random() < 0.3:
            url, version_count = generator.choice(["", archive_url]), generator.choice([1, 1, 4])
            await cluster.set_retention(RetentionSettings(url, version_count))
        elif generator.random() < 0.2:
            await cluster.stop_node(name := generator.choice(VOTERS[1:]))
            await cluster.start_node(name)
        await cluster.advance_retention()
        await cluster.collect_garbage()
        for item in [item for item in expected_bytes if is_unpruned(cluster, item)]:
            try:
                state = await read_sealed_state(cluster.stores["node3"].read, item)
                assert get_device_bytes(state) == expected_bytes[item]
            except CorruptionError:
                assert not is_unpruned(cluster, item)
    assert cluster.metadata.pruned_sequence > 0


def is_unpruned(cluster, seal):
    return seal.sequence >= max(
        cluster.get_replica(name).state.metadata.pruned_sequence for name in VOTERS
    )


async def test_reused_block_is_not_queued_for_repair(cluster):
    shared_extents, queued_extents = set(cluster.metadata.get_last_seal().get_table_extents()), []
    cluster.stores["node1"].repair_queue.add_extent = queued_extents.append
    seal = await seal_update(cluster)
    assert shared_extents.intersection(seal.get_extents())
    assert shared_extents.isdisjoint(queued_extents)
