"""Writes count by failure domain, and the copies of an absent node move and come back."""

import asyncio
import itertools
import os

import pytest

from fedpace.errors import CorruptionError, UnavailableError
from fedpace.extents.checksum import compute_checksum
from fedpace.extents.config import StorageConfig
from fedpace.extents.disk import LocalDisk
from fedpace.extents.local import LocalFiles
from fedpace.extents.placement import Placement
from fedpace.extents.runs import Span
from fedpace.history.retention import Retention
from fedpace.ledger.records import DomainLossRecord, Extent
from fedpace.maintenance import surplus
from fedpace.maintenance.copy_counts import count_copies
from fedpace.maintenance.surplus import SurplusCollector
from fedpace.protocol.storage_status import StorageStatus
from fedpace.server.publication import sealer
from fedpace.server.replica.heartbeats import HeartbeatMonitor
from fedpace.transport.buffers import allocate_aligned
from tests.ledger.test_failure_domains import create_members
from tests.support.waiting import wait_until_async


@pytest.fixture(autouse=True)
def shorten_delays(monkeypatch):
    monkeypatch.setattr("fedpace.maintenance.copy_counts._SETTLE_SECONDS", 0.0)
    monkeypatch.setattr(surplus, "_POLL_SECONDS", 0.1)


@pytest.mark.parametrize("layout", ["AABabb", "ABCabc", "AAAb", "AABBC", "ABCaaa"])
@pytest.mark.parametrize("kind", ["payload", "model"])
def test_holders_span_two_domains_whenever_the_working_nodes_do(layout, kind):
    members = create_members(layout)
    for count in range(len(members) - 1):
        for down_names in itertools.combinations(members, count):
            up_names = members.keys() - down_names
            placement, absent_placement = Placement(members), Placement(members, down_names)
            count_domains = placement.domains.count_domains
            is_durable = placement.domains.is_durable
            expected_count = min(2, count_domains(up_names))
            for writer in members:
                holders = placement.choose_holders(kind, writer, down_names.__contains__)
                assert count_domains(holders) >= 2
                assert is_durable(up_names & set(holders)) == is_durable(up_names)
                extent = Extent(f"{kind}-{writer}-1-ab-0", 0, 1, 0, (writer,))
                rebuilt = set(absent_placement.get_holders(extent))
                assert rebuilt <= up_names
                assert len(rebuilt) >= min(3, len(up_names))
                assert count_domains(rebuilt) >= expected_count


@pytest.mark.parametrize("kind", ["payload", "model", "ledger"])
async def test_write_waits_for_the_second_domain(start_stores, kind):
    cluster = await start_stores(3, "aab")
    cluster.pause_node("node3")
    append = asyncio.create_task(cluster["node1"].append(kind, [b"data"]))
    await wait_until_async(lambda: any((cluster.root / "node2").glob(f"{kind}-*")))
    assert not (await asyncio.wait([append], timeout=0.3))[0]
    cluster.resume_node("node3")
    assert "node3" in cluster.list_copies(await append)


async def test_checkpoint_goes_to_another_node_of_a_stopped_voters_domain(start_stores):
    cluster = await start_stores(5, "aabab")
    await cluster.stop_node("node3")
    assert "node5" in cluster.list_copies(await cluster["node1"].append("model", [b"data"]))


async def test_one_domain_refuses_writes_until_the_other_is_declared_lost(start_maintained):
    cluster = await start_maintained(4, domains="aaba")
    await cluster.stop_node("node3")
    data = os.urandom(64)
    for _ in range(10):
        with pytest.raises(UnavailableError, match="of 2 required failure domains"):
            await cluster.stores["node1"].append("payload", [data])
    paths = (cluster.stores.root / "node1").glob("payload-*")
    assert sum(path.read_bytes().count(data) for path in paths) <= 1  # Refusals fill no disk.
    assert await cluster.commit_record(DomainLossRecord(0, "b", is_lost=True))
    extents = [await cluster.upload_update(), *(await cluster.publish_version()).get_extents()]
    assert "node3" not in extents[0].holders
    await cluster.start_node("node3")
    await wait_until_async(
        lambda: all("node3" in cluster.stores.list_copies(extent) for extent in extents)
    )


async def test_log_is_not_trimmed_while_one_domain_has_the_seals(start_maintained, monkeypatch):
    monkeypatch.setattr(sealer, "_TRIM_DELAY_SECONDS", 0.0)
    cluster = await start_maintained(3, domains="aab")
    for _ in range(sealer._PRESSURE_SEAL_COUNT):
        await cluster.publish_version()
        seal = await cluster.seal_history(trims=False)
    await cluster.stop_node("node3")
    replica = cluster.get_replica()
    trimmer = sealer.Sealer(replica, cluster.stores["node1"], HeartbeatMonitor(replica, None))
    with pytest.raises(UnavailableError, match="a trim needs"):
        await trimmer.trim_if_due()
    assert await cluster.commit_record(DomainLossRecord(0, "b", is_lost=True))
    await trimmer.trim_if_due()
    assert await replica.read_manifest_sequence() == seal.sequence


async def write_history(cluster, writer):
    """Return a sealed and an unsealed payload of `writer`, once their holders have them."""
    extents = [await cluster.upload_update(writer)]
    await cluster.publish_version()
    await cluster.seal_history()
    extents.append(await cluster.upload_update(writer))
    await cluster.wait_for_copies(extents, sorted(extents[0].holders))
    return extents


async def wait_for_holders(cluster, extents, ignored_names=()):
    def has_exact_copies(extent):
        names = set(cluster.stores.list_copies(extent)).difference(ignored_names)
        return names == set(cluster.stores["node1"].get_holders(extent))

    await wait_until_async(lambda: all(map(has_exact_copies, extents)))


async def test_history_survives_the_successive_loss_of_all_its_first_holders(start_maintained):
    cluster = await start_maintained(6)
    extents = await write_history(cluster, "node4")
    assert extents[0].holders == ("node4", "node5", "node6")
    for name in extents[0].holders:
        await cluster.stop_node(name)
        cluster.stores.erase_disk(name)
        await cluster.set_absence(name, "unreachable")
        await wait_for_holders(cluster, extents)
    await cluster.wait_for_copies(extents, ["node1", "node2", "node3"])


@pytest.mark.parametrize("name", ["node3", "node4"])
async def test_surplus_is_deleted_after_each_return(start_maintained, name):
    cluster = await start_maintained(6)
    extents = [*await write_history(cluster, "node3"), cluster.metadata.get_last_seal().records]
    for _ in range(2):
        await cluster.stop_node(name)
        await cluster.set_absence(name, "unreachable")
        await wait_for_holders(cluster, extents, [name])
        assert len(cluster.stores.list_copies(extents[0])) == 4
        await cluster.start_node(name)
        await cluster.get_replica().run_read_barrier()
        await wait_for_holders(cluster, extents)
        assert {len(cluster.stores.list_copies(extent)) for extent in extents} == {3}


@pytest.mark.parametrize("fault", ["corrupt", "stopped", "other_placement", "placement_change"])
async def test_surplus_stays_until_every_holder_confirms(start_maintained, monkeypatch, fault):
    async def do_nothing(_):
        return 1e6

    monkeypatch.setattr(SurplusCollector, "collect_surplus", do_nothing)
    monkeypatch.setattr("fedpace.maintenance.jobs.ReplicaChecker.scrub_history", do_nothing)
    cluster = await start_maintained(4)
    extent = (await write_history(cluster, "node2"))[0]
    await cluster.set_absence("node4", "unreachable")
    await cluster.wait_for_copies([extent], ["node1", "node2", "node3", "node4"])
    await cluster.set_absence("node4", None)
    stores, replica = cluster.stores, cluster.get_replica()
    await wait_until_async(lambda: not any(stores[name].is_repairing() for name in stores.nodes))
    list_unconfirmed = stores["node1"].list_unconfirmed

    async def confirm_and_change_placement(*arguments):
        result = await list_unconfirmed(*arguments)
        stores["node1"].set_members(stores.members, ["node4"])
        return result

    if fault == "corrupt":
        stores.corrupt_copy("node4", extent)
    elif fault == "stopped":
        await cluster.stop_node("node4")
    elif fault == "other_placement":  # By its own, node4 may be about to delete the copy.
        stores["node4"].set_members(stores.members, ["node4"])
    else:
        monkeypatch.setattr(stores["node1"], "list_unconfirmed", confirm_and_change_placement)
    collector = SurplusCollector(stores["node1"], replica, Retention(stores["node1"], replica))
    assert not await collector.delete_surplus_files()
    assert "node1" in stores.list_copies(extent)


async def test_bytes_are_counted_by_their_reachable_copies(start_maintained, monkeypatch):
    cluster = await start_maintained(6, domains="abcaab", max_file_bytes=1 << 20)
    extents = await write_history(cluster, "node4")
    assert extents[0].holders == ("node4", "node6", "node3")
    await wait_until_async(
        lambda: not any(n.store.is_repairing() for n in cluster.stores.nodes.values())
    )

    async def count_without(*names):
        store = cluster.stores["node1"]
        return await count_copies(store, cluster.get_replica(), lambda name: name not in names)

    # The two payloads have 5,000 bytes each.
    assert (await count_without("node4")).bytes_by_copy_count[:3] == [0, 0, 10_000]
    counts = await count_without("node4", "node6")
    assert (counts.bytes_by_copy_count[:3], counts.single_domain_bytes) == ([0, 10_000, 0], 10_000)
    assert (await count_without("node3", "node4", "node6")).bytes_by_copy_count[0] == 10_000


async def test_copy_on_a_node_that_is_no_holder_is_counted(start_maintained):
    cluster = await start_maintained(6, domains="abcaab", max_file_bytes=1 << 20)
    extents = await write_history(cluster, "node4")
    copies = {extent: await cluster.stores["node4"].read(extent) for extent in extents}
    await cluster.stores["node5"].locations.disk.write_extents(copies)
    await wait_until_async(
        lambda: not any(n.store.is_repairing() for n in cluster.stores.nodes.values())
    )
    store, ledger = cluster.stores["node1"], cluster.get_replica()
    counts = await count_copies(store, ledger, lambda name: name != "node4")
    assert counts.bytes_by_copy_count[:3] == [0, 0, 0]


def test_hole_is_a_stored_range_only_if_it_is_an_intact_extent(tmp_path):
    files, name = LocalFiles(tmp_path), "model-node1-1-0-00000001"
    with open(tmp_path / name, "wb") as file:
        file.seek(2 << 16)
        file.write(b"x" * (1 << 16))
    zeros, lost = (
        Extent(name, index << 16, 1 << 16, compute_checksum(bytes([index]) * (1 << 16)), ())
        for index in range(2)
    )
    assert files.find_damaged_extents([zeros, lost]) == {lost: False}
    span = Span(name, 0, 3 << 16, ())
    assert files.list_stored_ranges(span) == [(0, 1 << 16), (2 << 16, 3 << 16)]


def test_padding_between_intact_holes_is_a_stored_range(tmp_path):
    files, name = LocalFiles(tmp_path), "model-node1-1-0-00000001"
    with open(tmp_path / name, "wb") as file:
        file.seek(2 << 16)
        file.write(b"x" * (1 << 16))
    length = (1 << 16) - 100
    checksum = compute_checksum(bytes(length))
    zeros = [Extent(name, index << 16, length, checksum, ()) for index in range(2)]
    assert files.find_damaged_extents(zeros) == {}
    assert files.list_stored_ranges(Span(name, 0, 3 << 16, ())) == [(0, 3 << 16)]


async def test_peers_request_reports_no_corruption_of_data_that_cannot_be_found(start_stores):
    """The data may be erased by now, and a starting node knows neither archive nor members."""
    store = (await start_stores(3))["node1"]
    extent = Extent("payload-node2-1-0-00000001", 0, 8, 1, ("node1", "node2", "node3"))
    with pytest.raises(CorruptionError):
        await store.repairer.verify_copy(extent)
    with pytest.raises(UnavailableError, match="finds no copy"):
        await store._verify_own_copy(extent)


@pytest.fixture
def compressing_file_system(monkeypatch):
    """A write of zeros leaves a hole."""
    write_bytes = os.pwrite

    def write_compressed(descriptor, data, offset):
        if any(data):
            return write_bytes(descriptor, data, offset)
        os.ftruncate(descriptor, max(os.fstat(descriptor).st_size, offset + len(data)))
        return len(data)

    monkeypatch.setattr(os, "pwrite", write_compressed)


@pytest.mark.usefixtures("compressing_file_system")
@pytest.mark.parametrize("is_repair", [False, True])
async def test_written_zeros_are_a_stored_range_on_a_compressing_file_system(tmp_path, is_repair):
    disk = LocalDisk(
        tmp_path, StorageConfig(reserved_disk_bytes=0), StorageStatus(verified_sequence=0)
    )
    name, data = "model-node1-1-0-00000001", allocate_aligned(size := 1 << 16)
    data[:] = bytes(size)
    if is_repair:
        await disk.write_extents({Extent(name, size, size, compute_checksum(data), ()): data})
    else:
        await disk.write_blocks(name, size, data)
    assert await disk.list_stored_ranges([Span(name, 0, 3 * size, ())]) == [[(size, 2 * size)]]
    await disk.close()


@pytest.mark.usefixtures("compressing_file_system")
def test_lost_data_is_no_stored_range_on_a_compressing_file_system(tmp_path):
    files, name, data = LocalFiles(tmp_path), "model-node1-1-0-00000001", b"x" * (1 << 16)
    extent, span = (
        Extent(name, 0, len(data), compute_checksum(data), ()),
        Span(name, 0, 1 << 16, ()),
    )
    files.detect_compression()
    files.write_extents({extent: data})
    os.truncate(tmp_path / name, 0)
    assert files.list_stored_ranges(span) == []
    os.truncate(tmp_path / name, len(data))
    assert files.find_damaged_extents([extent]) == {extent: False}
    assert files.list_stored_ranges(span) == []
