"""Erasure overwrites expired ranges of a file that still holds live extents with zeros."""

import asyncio

import pytest

from fedpace.extents import repair
from fedpace.history.retention import Retention
from fedpace.maintenance.expired_files import ExpiredFileEraser
from fedpace.maintenance.garbage import GarbageCollector
from fedpace.maintenance.replica_checker import ReplicaChecker
from tests.extents.test_erasure import erase_through, publish_at_age, set_file_age


@pytest.fixture
async def erased_history(start_maintained, tmp_path, monkeypatch):
    """Three archived seals whose versions share one file, erased through the first seal.

    The background jobs neither clear nor check that file, so the test decides the order of steps.
    """

    class IdleJobs:
        def __init__(self, *arguments):
            pass

        def __getattr__(self, name):
            return asyncio.Event().wait

    for class_name in ("ExpiredFileEraser", "ReplicaChecker"):
        monkeypatch.setattr(f"fedpace.maintenance.jobs.{class_name}", IdleJobs)
    (directory := tmp_path / "archive").mkdir()
    cluster, url = await start_maintained(1, max_file_bytes=1 << 20), str(directory)
    erased_extent = (await cluster.publish_version()).training.extent
    _, first_seal = await publish_at_age(cluster, 40)
    _, second_seal = await publish_at_age(cluster, 20)
    second_extent = cluster.get_replica().state.get_current_entry().training.extent
    await cluster.wait_for_archive((await publish_at_age(cluster, 0))[1], url)
    await erase_through(cluster, first_seal, 30, url)
    set_file_age(cluster, erased_extent, 40)
    return cluster, url, erased_extent, second_seal, second_extent


async def test_stale_garbage_collection_pass_does_not_clear_the_new_replay_start(erased_history):
    cluster, url, erased_extent, second_seal, second_extent = erased_history
    store, replica = cluster.stores["node1"], cluster.get_replica()
    await (collector := GarbageCollector(store, Retention(store, replica))).collect_garbage()
    await erase_through(cluster, second_seal, 10, url)
    await (eraser := ExpiredFileEraser(store, replica, collector)).erase_expired_files()
    assert cluster.stores.list_copies(erased_extent) == []
    assert cluster.stores.list_copies(second_extent) == ["node1"]
    await collector.collect_garbage()
    await eraser.erase_expired_files()
    assert cluster.stores.list_copies(second_extent) == ["node1"]


async def test_read_of_a_cleared_extent_causes_no_corruption_report_or_repair(
    erased_history, monkeypatch
):
    cluster, _, erased_extent, _, _ = erased_history
    monkeypatch.setattr(repair, "_QUEUE_DELAY_SECONDS", 0.0)
    store, replica = cluster.stores["node1"], cluster.get_replica()
    await (collector := GarbageCollector(store, Retention(store, replica))).collect_garbage()
    await ExpiredFileEraser(store, replica, collector).erase_expired_files()
    checker = ReplicaChecker(store, replica, Retention(store, replica), collector)
    assert store.read_local(erased_extent) is None
    await checker.repair_queued_extents()
    assert (store.status.corrupt_count, store.status.repaired_count) == (0, 0)

    live_extent = replica.state.get_current_entry().training.extent
    assert live_extent.file_name == erased_extent.file_name
    cluster.stores.corrupt_copy("node1", live_extent)
    assert store.read_local(live_extent) is None
    await checker.repair_queued_extents()
    assert (store.status.corrupt_count, store.status.repaired_count) == (1, 1)


async def test_read_of_a_cleared_extent_after_a_restart_causes_no_corruption_report(
    erased_history, monkeypatch
):
    """The read precedes the first pass of the restarted node's eraser."""
    cluster, _, erased_extent, _, _ = erased_history
    monkeypatch.setattr(repair, "_QUEUE_DELAY_SECONDS", 0.0)
    store, replica = cluster.stores["node1"], cluster.get_replica()
    await (collector := GarbageCollector(store, Retention(store, replica))).collect_garbage()
    await ExpiredFileEraser(store, replica, collector).erase_expired_files()
    assert collector.is_erased(erased_extent)

    await cluster.stop_node("node1")
    await cluster.start_node("node1")
    store, replica = cluster.stores["node1"], cluster.get_replica()
    await (collector := GarbageCollector(store, Retention(store, replica))).collect_garbage()
    checker = ReplicaChecker(store, replica, Retention(store, replica), collector)
    assert collector.is_erased(erased_extent)
    assert store.read_local(erased_extent) is None
    await checker.repair_queued_extents()
    assert (store.status.corrupt_count, store.status.repaired_count) == (0, 0)
