"""Stale state, skewed modification times and changed settings erase nothing early."""

import shutil
from contextlib import suppress

import pytest

from fedpace.errors import UnavailableError
from fedpace.extents.archive import Archive
from fedpace.history.retention import Retention
from fedpace.ledger import records
from fedpace.ledger.settings import RetentionSettings
from fedpace.maintenance.erasure import Eraser
from fedpace.maintenance.expired_files import ExpiredFileEraser
from fedpace.maintenance.garbage import GarbageCollector
from tests.extents.test_erasure import (
    DAY_SECONDS,
    erase_through,
    publish_at_age,
    set_age,
    set_file_age,
)
from tests.extents.test_erasure_deadline import get_past_time, upload_at_age
from tests.support.waiting import wait_until_async


async def test_node_with_a_stale_state_sweeps_no_later_object(
    start_maintained, tmp_path, monkeypatch
):
    async def fail_barrier():
        raise UnavailableError("no quorum")

    (directory := tmp_path / "archive").mkdir()
    cluster, url = await start_maintained(max_file_bytes=1), str(directory)
    await erase_through(cluster, (await publish_at_age(cluster, 40))[1], 30, url)
    await cluster.get_replica("node2").run_read_barrier()
    cluster.stop_following("node2")
    await wait_until_async(cluster._nodes["node2"].tasks[0].done)
    monkeypatch.setattr(cluster.get_replica("node2"), "run_read_barrier", fail_barrier)
    payload, seal = await publish_at_age(cluster, 0)
    await wait_until_async(
        lambda: cluster.metadata.archived_sequences.get(records.ALL_NODES) == seal.sequence
    )
    set_age(directory / payload.file_name, 31)  # As by a wrong clock of the archive.
    with suppress(UnavailableError):
        await Eraser(cluster.stores["node2"], cluster.get_replica("node2")).erase_archives()
    assert await Archive(url).read_extent(payload) is not None


async def test_new_file_does_not_expire_while_ledger_time_is_ahead(
    start_maintained, tmp_path, monkeypatch
):
    (directory := tmp_path / "archive").mkdir()
    cluster, url = await start_maintained(1, max_file_bytes=1 << 20), str(directory)
    store, replica = cluster.stores["node1"], cluster.get_replica()
    replica.clock.advance_to(get_past_time(-400))
    extent = (await cluster.publish_version()).training.extent
    await publish_at_age(cluster, 0)
    await cluster.wait_for_archive((await publish_at_age(cluster, 0))[1], url)
    await cluster.set_retention(RetentionSettings(url, prune_after_versions=1, erase_after_days=30))
    await wait_until_async(lambda: cluster.metadata.pruned_sequence)
    collector = GarbageCollector(store, Retention(store, replica))
    await collector.collect_garbage()
    eraser = ExpiredFileEraser(store, replica, collector)
    await eraser.erase_expired_files()
    assert cluster.stores.list_copies(extent) == ["node1"]
    with monkeypatch.context() as patch:  # The wall clock is then set to ledger time.
        write_seconds = store.locations.disk.files.read_write_time(extent.file_name)
        patch.setattr("time.time", replica.clock.get_time)
        converted_seconds = eraser._convert_to_ledger_time(extent.file_name, write_seconds)
    assert converted_seconds > get_past_time(-399)
    await cluster.advance_time(31 * DAY_SECONDS)
    await eraser.erase_expired_files()
    assert cluster.stores.list_copies(extent) == []


@pytest.mark.parametrize("has_lost_spans", [False, True])
async def test_expired_file_keeps_an_archived_version_until_it_is_erased(
    start_maintained, tmp_path, has_lost_spans
):
    """A read of that version would take zeros for a corrupt copy."""
    (directory := tmp_path / "archive").mkdir()
    cluster, url = await start_maintained(1, max_file_bytes=1 << 20), str(directory)
    erased = (await cluster.publish_version()).training.extent
    _, first_seal = await publish_at_age(cluster, 40)
    retained = (await cluster.publish_version()).training.extent
    _, second_seal = await publish_at_age(cluster, 20)
    await cluster.wait_for_archive(second_seal, url)
    if has_lost_spans:
        shutil.rmtree(directory / second_seal.spans.file_name)
        cluster.stores.corrupt_copy("node1", second_seal.spans)
    await erase_through(cluster, first_seal, 30, url)
    set_file_age(cluster, erased, 40)
    store, replica = cluster.stores["node1"], cluster.get_replica()
    await (collector := GarbageCollector(store, Retention(store, replica))).collect_garbage()
    await (eraser := ExpiredFileEraser(store, replica, collector)).erase_expired_files()
    assert [cluster.stores.list_copies(item) for item in (erased, retained)] == [[], ["node1"]]
    await erase_through(cluster, second_seal, 10, url)
    await collector.collect_garbage()
    await eraser.erase_expired_files()
    assert cluster.stores.list_copies(retained) == []


@pytest.mark.parametrize("cause", ["raised_age", "clock_jump"])
async def test_pending_update_does_not_expire_early_while_erasure_is_off(
    start_maintained, tmp_path, cause
):
    (directory := tmp_path / "archive").mkdir()
    cluster, url = await start_maintained(1), str(directory)
    await cluster.seal_history()
    await upload_at_age(cluster, 5)
    await erase_through(cluster, seal := await cluster.seal_history(), 30, url)
    if cause == "raised_age":
        await cluster.set_retention(RetentionSettings(url, erase_after_days=70))
    await cluster.wait_for_archive((await publish_at_age(cluster, 0))[1], url)
    await cluster.set_retention(RetentionSettings(url, 1))
    if cause == "clock_jump":
        cluster.wall_offset_seconds = 40 * DAY_SECONDS
    await cluster.advance_time((24 if cause == "clock_jump" else 64) * DAY_SECONDS)
    await publish_at_age(cluster, 0)
    await cluster.advance_retention()
    assert cluster.metadata.pruned_sequence == seal.sequence
    await cluster.advance_time(2 * DAY_SECONDS)
    await cluster.advance_retention()
    assert cluster.metadata.pruned_sequence > seal.sequence
