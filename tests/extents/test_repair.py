import asyncio
import math
import shutil

import msgspec
import pytest

from fedpace.extents import repair
from fedpace.ledger.records import Extent, MemberRecord
from fedpace.maintenance import replica_checker
from tests.support.extent_cluster import VOTERS, StartStores
from tests.support.maintained_cluster import MaintainedCluster, StartMaintained
from tests.support.waiting import wait_until_async


async def _write_history(cluster: MaintainedCluster) -> list[Extent]:
    """Return sealed and trimmed extents, unsealed ones, and the current policy state."""
    extents = [cluster.metadata.inference.extent, await cluster.upload_update("node2")]
    extents.append((await cluster.publish_version()).training.extent)
    extents += (await cluster.seal_history()).get_extents()
    extents += (await cluster.publish_version()).get_extents()
    return [*extents, await cluster.upload_update("node2")]


async def test_node_repairs_what_was_written_while_it_was_down(
    start_maintained: StartMaintained,
) -> None:
    cluster = await start_maintained()
    await cluster.stop_node("node3")
    extents = await _write_history(cluster)
    await cluster.start_node("node3")
    await cluster.wait_for_copies(extents, VOTERS)
    await wait_until_async(lambda: not cluster.stores["node3"].get_status().is_repairing)


@pytest.mark.parametrize("has_old_disk", [False, True])
async def test_empty_or_old_disk_is_refilled_after_a_trim(
    start_maintained: StartMaintained, has_old_disk: bool
) -> None:
    cluster = await start_maintained(max_file_bytes=1 << 20)
    root = cluster.stores.root
    await cluster.wait_for_copies([await cluster.upload_update("node2")], VOTERS)
    shutil.copytree(root / "node3", root / "backup")
    extents = await _write_history(cluster)
    await cluster.stop_node("node3")
    cluster.stores.erase_disk("node3")
    if has_old_disk:
        (root / "backup").rename(root / "node3")
    await cluster.start_node("node3")
    await cluster.wait_for_copies(extents, VOTERS)


@pytest.mark.parametrize("queue_length", [0, 100])
async def test_holder_that_lost_its_copy_before_the_commit_repairs_it(
    start_maintained: StartMaintained, monkeypatch: pytest.MonkeyPatch, queue_length: int
) -> None:
    """node2 fsyncs for a paused writer, loses its disk and finishes repair; then the commit."""
    monkeypatch.setattr(repair, "MAX_QUEUE_LENGTH", queue_length)
    cluster = await start_maintained()
    await cluster.stop_node("node3")
    record = await cluster.write_segment()
    await cluster.start_node("node3")
    await cluster.stop_node("node2")
    cluster.stores.erase_disk("node2")
    await cluster.start_node("node2")
    await wait_until_async(
        lambda: not any(cluster.stores[name].get_status().is_repairing for name in VOTERS)
    )
    assert await cluster.commit_record(record)
    await cluster.wait_for_copies([record.extent], VOTERS)


async def test_copies_of_a_removed_member_are_made_again(start_maintained: StartMaintained) -> None:
    cluster = await start_maintained(4)
    sealed = await cluster.upload_update("node4")
    await cluster.publish_version()
    await cluster.seal_history()
    extents = [sealed, await cluster.upload_update("node3")]
    await cluster.stop_node("node4")
    cluster.stores.erase_disk("node4")
    assert await cluster.commit_record(MemberRecord(cluster.metadata.control_epoch, "node4", None))
    await cluster.wait_for_copies(extents, VOTERS)


async def test_scrubber_repairs_corruption_that_nobody_reads(
    start_maintained: StartMaintained,
) -> None:
    cluster = await start_maintained(max_scrub_interval_seconds=0.1)
    extents = await _write_history(cluster)
    await cluster.wait_for_copies(extents, VOTERS)
    for extent in extents:
        cluster.stores.corrupt_copy("node3", extent)
    await cluster.wait_for_copies(extents, VOTERS)
    assert cluster.stores["node3"].get_status().corrupt_count >= len(extents)


async def test_only_copy_that_is_corrupt_is_reported_and_kept(
    start_maintained: StartMaintained,
) -> None:
    cluster = await start_maintained(1, max_scrub_interval_seconds=0.1)
    store, extent = cluster.stores["node1"], await cluster.upload_update()
    await cluster.publish_version()
    cluster.stores.corrupt_copy("node1", extent)
    await wait_until_async(lambda: store.get_status().lost_count == 1)
    await cluster.collect_garbage()
    cluster.stores.corrupt_copy("node1", extent)  # Inverts the byte again.
    await wait_until_async(lambda: store.get_status().lost_count == 0)


async def test_zeros_that_became_a_hole_are_a_good_copy(start_stores: StartStores) -> None:
    cluster = await start_stores(1)
    extent = await cluster["node1"].append("model", [bytes(8192)])
    with (cluster.root / "node1" / extent.file_name).open("wb") as file:
        file.truncate(8192)
    assert await cluster["node1"].repairer.find_damaged([extent]) == []


async def test_repair_waits_for_the_only_good_copy(start_maintained: StartMaintained) -> None:
    cluster = await start_maintained()
    await cluster.stop_node("node3")
    extent = await cluster.upload_update()
    cluster.stores.corrupt_copy("node1", extent)
    await cluster.stop_node("node2")
    await cluster.start_node("node3")
    await wait_until_async(lambda: cluster.stores["node3"].status.missing_count == 1)
    assert cluster.stores["node3"].get_status().lost_count == 0
    await cluster.start_node("node2")
    await cluster.wait_for_copies([extent], VOTERS)


async def test_copies_count_for_a_trim_only_after_a_read_back(
    start_maintained: StartMaintained,
) -> None:
    """Otherwise one empty disk and one corrupt file would lose trimmed records."""
    cluster = await start_maintained()
    await cluster.stop_node("node3")
    seal = await cluster.seal_history(trims=False)
    cluster.stores.corrupt_copy("node2", seal.records)

    async def list_verifying_nodes() -> list[str]:
        verified = await cluster.stores["node1"].verify_copies(seal.get_extents())
        return sorted(set.intersection(*verified.values()))

    assert await list_verifying_nodes() == ["node1", "node2"]
    assert cluster.stores.list_copies(seal.records) == ["node1", "node2"]
    await cluster.stores.start_node("node3")
    assert await list_verifying_nodes() == VOTERS
    assert all(cluster.stores.list_copies(extent) == VOTERS for extent in seal.get_extents())
    for name in VOTERS:
        cluster.stores.corrupt_copy(name, seal.receipts)
    assert await list_verifying_nodes() == []


async def test_running_node_repairs_what_it_skipped_behind_a_trim(
    start_maintained: StartMaintained, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The snapshot replaces the records by which node3 would have noticed its missing copies."""
    monkeypatch.setattr(
        replica_checker.ReplicaChecker, "scrub_history", lambda _: asyncio.Event().wait()
    )
    cluster = await start_maintained()
    await wait_until_async(lambda: not cluster.stores["node3"].get_status().is_repairing)
    cluster.stop_following("node3")
    await cluster.wait_for_copies([extent := await cluster.upload_update("node2")], VOTERS)
    (cluster.stores.root / "node3" / extent.file_name).unlink()
    await cluster.publish_version()
    await cluster.seal_history()
    await cluster.get_replica("node3").load_state()
    await cluster.wait_for_copies([extent], VOTERS)


def test_scrubber_is_charged_for_the_reads_that_it_makes() -> None:
    """The two extents do not fit one read of 1 MiB, so the second costs the minimum of 64 KiB."""
    extents = [
        Extent("payload-node1-0", offset, length, 0, ("node1",))
        for offset, length in ((0, 1 << 20), (1 << 20, 4096))
    ]
    assert replica_checker._compute_read_cost(extents) == (1 << 20) + (64 << 10)


async def test_repair_resumes_without_backoff_when_space_is_freed(
    start_maintained: StartMaintained, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def scrub_nothing(_: replica_checker.ReplicaChecker) -> float:
        return 1e6

    scan_if_needed = replica_checker.ReplicaChecker.scan_if_needed

    async def scan_without_retry(checker: replica_checker.ReplicaChecker) -> float:
        checker._retry_time = math.inf
        return await scan_if_needed(checker)

    monkeypatch.setattr(replica_checker.ReplicaChecker, "scrub_history", scrub_nothing)
    monkeypatch.setattr(replica_checker.ReplicaChecker, "scan_if_needed", scan_without_retry)
    cluster = await start_maintained()
    store = cluster.stores["node3"]
    with monkeypatch.context() as patch:
        patch.setattr(store.locations.disk.space, "has_free_space", lambda: False)
        extent = await cluster.upload_update()
        await wait_until_async(
            lambda: (
                store.status.missing_count
                and not (store.repair_queue or store.repair_queue.needs_scan)
            )
        )
    await cluster.wait_for_copies([extent], VOTERS)


async def test_old_disk_reports_missing_copies_during_its_walk(
    start_maintained: StartMaintained, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = await start_maintained()
    await cluster.wait_for_copies([await cluster.upload_update("node2")], VOTERS)
    await cluster.stop_node("node3")
    extents, missing_counts = await _write_history(cluster), []
    repair_extents = repair.Repairer.repair_extents

    async def record_missing_count(repairer: repair.Repairer, batch: list[Extent]) -> object:
        failures = await repair_extents(repairer, batch)
        if batch and repairer is cluster.stores["node3"].repairer:
            missing_counts.append(cluster.stores["node3"].get_status().missing_count)
        return failures

    monkeypatch.setattr(repair.Repairer, "repair_extents", record_missing_count)
    await cluster.start_node("node3")
    await cluster.wait_for_copies(extents, VOTERS)
    store = cluster.stores["node3"]
    await wait_until_async(lambda: store.get_status().missing_count == 0)
    assert min(missing_counts) > 0
    assert store.locations.disk.space.restored_bytes > 0


async def test_read_of_a_pruned_extent_starts_no_endless_repair(
    start_maintained: StartMaintained,
) -> None:
    cluster = await start_maintained()
    pruned = msgspec.structs.replace(cluster.metadata.inference.extent, offset=1 << 20)
    assert await cluster.stores["node1"].read_extents([pruned]) == [None]
    queues = [cluster.stores[name].repair_queue for name in VOTERS]
    assert all(queues)
    await wait_until_async(lambda: not any(item or item.count_overdue_extents() for item in queues))
