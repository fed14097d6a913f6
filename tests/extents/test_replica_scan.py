"""The cost of a walk and of a repair, as counts of reads and system calls."""

import asyncio
import os
from collections import Counter
from collections.abc import Callable
from typing import Any

import msgspec
import pytest

from fedpace.extents.checksum import compute_checksum
from fedpace.history.sealing import capture_seal_contents, write_seal
from fedpace.ledger import records
from fedpace.ledger.records import Extent
from fedpace.maintenance import replica_checker
from fedpace.transport.buffers import BLOCK_BYTES
from tests.support.extent_cluster import VOTERS, StartStores
from tests.support.maintained_cluster import MaintainedCluster, StartMaintained
from tests.support.waiting import wait_until_async

_EXTENT_COUNT = 200
_UPLOAD_BATCH_SIZE = 16


@pytest.fixture(autouse=True)
def _disable_scrubber(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(
        replica_checker.ReplicaChecker, "scrub_history", lambda _: asyncio.Event().wait()
    )


def _count_calls(monkeypatch: pytest.MonkeyPatch, *names: str) -> Counter[str]:
    counts: Counter[str] = Counter()

    def wrap_function(name: str, function: Callable[..., Any]) -> Callable[..., Any]:
        def call_function(*arguments: Any) -> Any:
            counts[name] += 1
            return function(*arguments)

        return call_function

    for name in names:
        monkeypatch.setattr(os, name, wrap_function(name, getattr(os, name)))
    return counts


async def _upload_updates(cluster: MaintainedCluster, count: int) -> list[Extent]:
    """The extents share a file, and none of them is pending afterwards."""
    extents: list[Extent] = []
    # A write's timeout includes its time in the queue, so a batch must not queue.
    while batch_size := min(_UPLOAD_BATCH_SIZE, count - len(extents)):
        extents += await asyncio.gather(
            *(cluster.upload_update("node2") for _ in range(batch_size))
        )
    await cluster.publish_version()
    await cluster.wait_for_copies(extents, VOTERS)
    return sorted(extents, key=lambda extent: extent.offset)


async def _start_and_wait_for_walk(cluster: MaintainedCluster) -> None:
    await cluster.start_node("node3")
    await wait_until_async(lambda: not cluster.stores["node3"].get_status().is_repairing)


async def test_later_walk_reads_no_verified_records_or_payloads(
    start_maintained: StartMaintained, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = await start_maintained(max_file_bytes=8 << 20)
    extents = await _upload_updates(cluster, _EXTENT_COUNT)
    seal, store = await cluster.seal_history(), cluster.stores["node3"]
    await wait_until_async(lambda: store.status.verified_sequence == cluster.metadata.sequence)
    read_positions, files = [], store.locations.disk.files
    read_range = files.read_range

    def record_read(file_name: str, offset: int, length: int) -> memoryview | None:
        read_positions.append((file_name, offset))
        return read_range(file_name, offset, length)

    monkeypatch.setattr(files, "read_range", record_read)
    store.repair_queue.needs_scan = True
    await wait_until_async(lambda: not store.get_status().is_repairing)
    await cluster.collect_garbage()
    assert read_positions
    assert all(
        (item.file_name, item.offset) not in read_positions for item in [seal.records, *extents]
    )


@pytest.mark.parametrize(("block_bytes", "expected_corrupt_count"), [(4096, 1), (16384, 0)])
async def test_unwritten_range_without_a_hole_is_repaired_by_the_first_walk(
    start_maintained: StartMaintained,
    monkeypatch: pytest.MonkeyPatch,
    block_bytes: int,
    expected_corrupt_count: int,
) -> None:
    """A failed write leaves such a range, and so does a neighbor's repair within a large block."""
    cluster = await start_maintained(max_file_bytes=8 << 20)
    extent = (await _upload_updates(cluster, 3))[1]
    await cluster.seal_history()
    await cluster.stop_node("node3")
    with (cluster.stores.root / "node3" / extent.file_name).open("r+b") as file:
        os.pwrite(file.fileno(), bytes(extent.length), extent.offset)
    read_statistics = os.statvfs
    monkeypatch.setattr(
        os, "statvfs", lambda path: os.statvfs_result((block_bytes, *read_statistics(path)[1:]))
    )
    await _start_and_wait_for_walk(cluster)
    assert cluster.stores.list_copies(extent) == VOTERS
    assert cluster.stores["node3"].status.corrupt_count == expected_corrupt_count


async def test_sequence_is_verified_only_after_its_missed_copies_are_fetched(
    start_maintained: StartMaintained,
) -> None:
    cluster = await start_maintained()
    await cluster.stop_node("node3")
    record = await cluster.write_segment()
    await _start_and_wait_for_walk(cluster)
    assert await cluster.commit_record(record)
    status = cluster.stores["node3"].status
    await wait_until_async(lambda: status.verified_sequence == cluster.metadata.sequence)
    assert cluster.stores.list_copies(record.extent) == VOTERS


async def test_empty_disk_is_refilled_with_few_system_calls(
    start_maintained: StartMaintained, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster, extents = await start_maintained(max_file_bytes=8 << 20), []
    for _ in range(2):
        extents += await _upload_updates(cluster, _EXTENT_COUNT)
        await cluster.seal_history()
    await cluster.stop_node("node3")
    cluster.stores.erase_disk("node3")
    counts = _count_calls(monkeypatch, "pwrite", "preadv", "open")
    await _start_and_wait_for_walk(cluster)
    assert counts.total() < len(extents) / 2
    assert all(cluster.stores.list_copies(extent) == VOTERS for extent in extents)


@pytest.mark.parametrize("spans", ["intact", "corrupt"])
async def test_holes_and_a_missing_end_of_a_sealed_file_are_repaired(
    start_maintained: StartMaintained, spans: str
) -> None:
    cluster = await start_maintained(max_file_bytes=8 << 20)
    extents, replica = await _upload_updates(cluster, 12), cluster.get_replica()
    contents = capture_seal_contents(replica.state, replica.get_unsealed_records())
    seal = await write_seal(contents, None, cluster.stores["node1"])
    await cluster.wait_for_copies([seal.spans], VOTERS)
    assert await cluster.commit_record(records.SealRecord("node1", replica.incarnation, seal))
    await cluster.stop_node("node3")
    await replica.start_incarnation()
    await cluster.publish_version()
    for name in VOTERS if spans == "corrupt" else ():
        cluster.stores.corrupt_copy(name, seal.spans)
    path = cluster.stores.root / "node3" / extents[0].file_name
    content = path.read_bytes()
    with path.open("wb") as file:
        for extent in [*extents[1:4], *extents[5:10]]:
            file.seek(extent.offset)
            file.write(content[extent.offset :][: extent.length])
    await cluster.start_node("node3")
    await cluster.wait_for_copies(extents, VOTERS)
    assert cluster.stores["node3"].get_status().repaired_count < len(extents)


async def test_small_files_are_repaired_concurrently(start_stores: StartStores) -> None:
    cluster = await start_stores()
    extents = [await cluster.append_to_all_holders("node1", "snapshot", [b"x"]) for _ in range(8)]
    cluster.pause_node("node1")
    cluster.pause_node("node2")
    repair = asyncio.create_task(cluster["node3"].repairer.repair_extents(extents))
    await wait_until_async(lambda: cluster.nodes["node1"].server.waiting_count == len(extents))
    cluster.resume_node("node1")
    assert await repair == {}


async def test_file_that_is_deleted_during_a_check_is_not_corrupt(
    start_stores: StartStores, monkeypatch: pytest.MonkeyPatch
) -> None:
    store = (await start_stores(1))["node1"]
    extent, files = await store.append("payload", [b"x"]), store.locations.disk.files
    find_incorrect_extents = files.find_incorrect_extents

    def delete_and_find(extents: list[Extent]) -> list[Extent]:
        files.delete_file(extent.file_name)
        return find_incorrect_extents(extents)

    monkeypatch.setattr(files, "find_incorrect_extents", delete_and_find)
    assert await store.repairer.find_damaged([extent]) == [extent]
    assert store.get_status().corrupt_count == 0


async def test_file_that_is_deleted_and_written_again_during_a_check_is_not_corrupt(
    start_stores: StartStores, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = await start_stores()
    extent = await cluster.append_to_all_holders("node1", "state", [b"x"])
    store, files = cluster["node3"], cluster["node3"].locations.disk.files
    find_incorrect_extents = files.find_incorrect_extents

    def find_between_deletion_and_write(extents: list[Extent]) -> list[Extent]:
        files.delete_file(extent.file_name)
        incorrect = find_incorrect_extents(extents)
        files.write_extents({extent: b"x"})
        return incorrect

    monkeypatch.setattr(files, "find_incorrect_extents", find_between_deletion_and_write)
    assert await store.repairer.find_damaged([extent]) == [extent]
    assert store.get_status().corrupt_count == 0


async def test_unnecessary_repair_keeps_the_only_good_copy(start_stores: StartStores) -> None:
    cluster = await start_stores()
    extent = await cluster.append_to_all_holders("node1", "state", [b"x"])
    for name in ("node1", "node2"):
        cluster.corrupt_copy(name, extent)
    assert list(await cluster["node3"].repairer.repair_extents([extent])) == [extent]
    assert cluster.list_copies(extent) == ["node3"]


async def test_hole_within_an_extent_is_found(start_stores: StartStores) -> None:
    cluster = await start_stores(1)
    store = cluster["node1"]
    extents = [await store.append("payload", [os.urandom(3 * BLOCK_BYTES)]) for _ in range(3)]
    path = cluster.root / "node1" / extents[0].file_name
    content = path.read_bytes()
    with path.open("wb") as file:
        file.write(content[: 4 * BLOCK_BYTES])
        file.seek(5 * BLOCK_BYTES)
        file.write(content[5 * BLOCK_BYTES :])
    assert await store.repairer.find_damaged(extents) == [extents[1]]


async def test_repair_of_two_parts_keeps_the_bytes_between_them(start_stores: StartStores) -> None:
    cluster, data = await start_stores(), os.urandom(2 * BLOCK_BYTES)
    extent = await cluster.append_to_all_holders("node1", "ledger", [data])
    parts = [
        msgspec.structs.replace(
            extent, offset=offset, length=100, checksum=compute_checksum(data[offset:][:100])
        )
        for offset in (0, BLOCK_BYTES)
    ]
    assert await cluster["node1"].repairer.repair_extents(parts) == {}
    assert cluster.list_copies(extent) == VOTERS


@pytest.mark.parametrize("field", ["receipts", "snapshot"])
async def test_read_of_a_missing_part_restores_its_whole_extent(
    start_maintained: StartMaintained, field: str
) -> None:
    """The rest of the extent is in the part's last block, where zeros would look corrupt."""
    cluster = await start_maintained()
    await _upload_updates(cluster, 3)
    extent, store = getattr(await cluster.seal_history(), field), cluster.stores["node3"]
    await wait_until_async(lambda: store.status.verified_sequence == cluster.metadata.sequence)
    data, files = (await store.read(extent))[:100], store.locations.disk.files
    part = msgspec.structs.replace(extent, length=len(data), checksum=compute_checksum(data))
    files.delete_file(extent.file_name)
    assert await store.read(part) == data
    await wait_until_async(lambda: files.read_extent(part) is not None)
    assert await store.repairer.find_damaged([extent]) == []
    assert store.get_status().corrupt_count == 0


@pytest.mark.parametrize("is_sealed", [False, True])
async def test_later_walk_restores_a_file_that_was_truncated_after_its_verification(
    start_maintained: StartMaintained, is_sealed: bool
) -> None:
    cluster = await start_maintained(max_file_bytes=8 << 20)
    extents, store = await _upload_updates(cluster, 3), cluster.stores["node3"]
    if is_sealed:
        await cluster.seal_history()
    await wait_until_async(lambda: store.status.verified_sequence == cluster.metadata.sequence)
    os.truncate(cluster.stores.root / "node3" / extents[0].file_name, extents[2].offset)
    store.repair_queue.needs_scan = True
    await wait_until_async(lambda: not store.get_status().is_repairing)
    assert cluster.stores.list_copies(extents[2]) == VOTERS


async def test_lost_records_are_no_pending_repair_on_a_node_that_never_held_them(
    start_maintained: StartMaintained,
) -> None:
    cluster = await start_maintained(4)
    await cluster.upload_update("node4")
    await cluster.publish_version()
    seal = await cluster.seal_history()
    await cluster.publish_version()
    await cluster.seal_history()
    await cluster.wait_for_copies([seal.records], VOTERS)
    await cluster.stop_node("node4")
    for name in VOTERS:
        cluster.stores.corrupt_copy(name, seal.records)
    await cluster.start_node("node4")
    await wait_until_async(lambda: not cluster.stores["node4"].get_status().is_repairing)
    assert cluster.stores["node4"].get_status().lost_count == 1


async def test_losses_beyond_the_tracked_number_are_no_pending_repair(
    start_maintained: StartMaintained, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(replica_checker, "_MAX_TRACKED_FAILURE_COUNT", 2)
    cluster = await start_maintained(max_file_bytes=8 << 20)
    extents = await _upload_updates(cluster, 5)
    await cluster.stop_node("node3")
    for name in VOTERS:
        (cluster.stores.root / name / extents[0].file_name).unlink()
    await _start_and_wait_for_walk(cluster)
    assert cluster.stores["node3"].get_status().lost_count == len(extents)


async def test_nodes_with_many_losses_do_not_keep_each_other_repairing(
    start_maintained: StartMaintained, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(replica_checker, "_MAX_TRACKED_FAILURE_COUNT", 2)
    cluster = await start_maintained(max_file_bytes=8 << 20)
    extents, stores = await _upload_updates(cluster, 5), [cluster.stores[name] for name in VOTERS]
    for name, store in zip(VOTERS, stores, strict=True):
        (cluster.stores.root / name / extents[0].file_name).unlink()
        store.repair_queue.needs_scan = True

    def is_settled() -> bool:
        return all(
            (status.lost_count, status.missing_count, status.is_repairing) == (5, 0, False)
            for status in (store.get_status() for store in stores)
        )

    await wait_until_async(lambda: is_settled() and not any(item.repair_queue for item in stores))
    assert await stores[0].read_extents(extents) == [None] * len(extents)
    assert is_settled() and not any(store.repair_queue for store in stores)


@pytest.mark.parametrize("is_sealed", [False, True])
async def test_full_walk_repairs_a_copy_that_changed_after_its_verification(
    start_maintained: StartMaintained, is_sealed: bool
) -> None:
    cluster = await start_maintained(max_file_bytes=8 << 20)
    (extent,), store = await _upload_updates(cluster, 1), cluster.stores["node3"]
    if is_sealed:
        await cluster.seal_history()
    await wait_until_async(lambda: store.status.verified_sequence == cluster.metadata.sequence)
    cluster.stores.corrupt_copy("node3", extent)
    store.repair_queue.request_scan(is_full=True)
    store.repair_queue.request_scan(is_full=False)
    await wait_until_async(lambda: not store.get_status().is_repairing)
    assert cluster.stores.list_copies(extent) == VOTERS
