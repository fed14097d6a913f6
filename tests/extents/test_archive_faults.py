"""The nodes keep their copies if the archive fails after it has passed their checks."""

import asyncio
import errno
import os
import shutil
from contextlib import ExitStack
from functools import partialmethod

import pytest
from obstore.store import LocalStore

from fedpace.extents.archive import Archive
from fedpace.ledger.records import ArchiveGapRecord, ArchiveRecord
from fedpace.ledger.settings import RetentionSettings
from fedpace.maintenance.archive_scrubber import ArchiveScrubber
from tests.support.extent_cluster import VOTERS
from tests.support.waiting import TIMEOUT_SECONDS, wait_until_async


@pytest.fixture
def without_scrubber(monkeypatch):
    async def skip_seal(*_):
        """The scrubber's next pass can be a day later."""

    monkeypatch.setattr(ArchiveScrubber, "_scrub_seal", skip_seal)


@pytest.fixture
def make_unreadable(monkeypatch):
    """Return a function that makes reads of an object fail with EIO until it is replaced."""
    descriptors = {}

    async def read_object(store, path, read, **options):
        if path in descriptors and os.fstat(descriptors[path]).st_nlink:
            raise OSError(errno.EIO, "bad sector")
        return await read(store, path, **options)

    def add_object(path):
        descriptors[f"{path.parent.name}/{path.name}"] = stack.enter_context(path.open()).fileno()

    for name in ("get_async", "get_range_async"):
        method = partialmethod(read_object, read=getattr(LocalStore, name))
        monkeypatch.setattr(LocalStore, name, method)
    with ExitStack() as stack:
        yield add_object
        descriptors.clear()


async def archive_pending_update(cluster, directory):
    """Return its extent, which stays on the nodes while it is pending, and its object's path."""
    directory.mkdir()
    extent = await cluster.upload_update()
    await cluster.wait_for_copies([extent], sorted(extent.holders))
    await cluster.wait_for_archive(await cluster.seal_history(), str(directory))
    (path,) = (directory / extent.file_name).glob("[0-9]*")
    return extent, path


def get_verification_error(cluster, node_name="node1"):
    return cluster.stores[node_name].status.errors.get("archive_verification", "")


@pytest.mark.usefixtures("without_scrubber")
@pytest.mark.parametrize("writers", [VOTERS, ["node1"]])
async def test_directory_that_is_copied_under_running_nodes_is_not_trusted(
    start_maintained, tmp_path, writers
):
    (directory := tmp_path / "archive").mkdir()
    cluster, url = await start_maintained(archive_takeover_seconds=TIMEOUT_SECONDS), str(directory)
    for name in VOTERS:  # Each node has a share, so each writes its marker.
        await cluster.upload_update(name)
    await cluster.wait_for_archive(await cluster.seal_history(), url)
    for name in VOTERS:
        shutil.copytree(url, f"{url}-{name}", ignore=shutil.ignore_patterns(".*"))
        archive = Archive(f"{url}-{name}")
        await archive.read_extent(cluster.metadata.inference.extent)  # Opens the node's copy.
        archive.url = url
        cluster.stores[name].locations.archives[url] = archive
    extent, *_ = [await cluster.upload_update(name) for name in writers]
    await cluster.wait_for_copies([extent], VOTERS)
    await cluster.publish_version()
    await cluster.seal_history()

    def is_reported():
        errors = [text for name in VOTERS for text in cluster.stores[name].status.errors.values()]
        return any("same storage" in text for text in errors)

    await wait_until_async(lambda: is_reported() or not cluster.stores.list_copies(extent))
    await cluster.collect_garbage()
    assert {"node2", "node3"} <= set(cluster.stores.list_copies(extent))
    for name in VOTERS:
        cluster.stores[name].locations.archives[url] = Archive(url)
    await cluster.wait_for_copies([extent], [])
    assert await Archive(url).read_extent(extent) is not None


@pytest.mark.usefixtures("without_scrubber")
@pytest.mark.parametrize("node_count", [1, 3])
@pytest.mark.parametrize("fault", [None, "deleted", "zeroed", "truncated"])
async def test_deletion_of_an_archived_file_leaves_an_intact_copy(
    start_maintained, tmp_path, fault, node_count
):
    cluster = await start_maintained(node_count)
    extent, path = await archive_pending_update(cluster, tmp_path / "archive")
    expected = path.read_bytes()
    if fault == "deleted":
        path.unlink()
    elif fault is not None:
        path.write_bytes(bytes(len(expected)) if fault == "zeroed" else expected[:-1])
    await cluster.publish_version()
    await cluster.wait_for_copies([extent], [])
    assert await cluster.stores["node1"].read(extent) == expected


@pytest.mark.usefixtures("without_scrubber")
async def test_restored_file_replaces_a_lost_object_before_any_scrub(start_maintained, tmp_path):
    cluster = await start_maintained(1)
    extent, object_path = await archive_pending_update(cluster, tmp_path / "archive")
    backup = (path := cluster.stores.root / "node1" / extent.file_name).read_bytes()
    await cluster.publish_version()
    await cluster.wait_for_copies([extent], [])
    await cluster.stop_node("node1")
    object_path.unlink()
    path.write_bytes(backup)
    await cluster.start_node("node1")
    await cluster.wait_for_copies([extent], [])
    assert await cluster.stores["node1"].read(extent) == backup[: extent.length]


@pytest.mark.usefixtures("without_scrubber")
async def test_archived_file_stays_during_an_outage_without_a_gap(start_maintained, tmp_path):
    cluster, directory = await start_maintained(1), tmp_path / "archive"
    extent, _ = await archive_pending_update(cluster, directory)
    unmounted_directory = directory.rename(tmp_path / "unmounted")
    await cluster.publish_version()
    await wait_until_async(
        lambda: get_verification_error(cluster) or not cluster.stores.list_copies(extent)
    )
    await cluster.advance_retention()
    await cluster.collect_garbage()
    assert (cluster.stores.list_copies(extent), cluster.metadata.archive_gaps) == (["node1"], [])
    unmounted_directory.rename(directory)
    await cluster.wait_for_copies([extent], [])
    await wait_until_async(lambda: not get_verification_error(cluster))


async def test_file_stays_if_its_gap_cannot_be_logged(start_maintained, tmp_path, monkeypatch):
    monkeypatch.setattr("fedpace.maintenance.archive_scrubber._MAX_GAP_COUNT", 0)
    cluster = await start_maintained(1)
    intact_extent = await cluster.upload_update()
    extent, path = await archive_pending_update(cluster, tmp_path / "archive")
    moved_path = path.rename(tmp_path / "object")
    await cluster.publish_version()
    await cluster.wait_for_copies([intact_extent], [])
    await cluster.collect_garbage()
    assert cluster.stores.list_copies(extent) == ["node1"]
    await wait_until_async(lambda: extent.file_name in get_verification_error(cluster))
    moved_path.rename(path)
    await cluster.wait_for_copies([extent], [])
    await wait_until_async(lambda: not get_verification_error(cluster))


@pytest.mark.usefixtures("without_scrubber")
async def test_file_of_a_hung_earlier_archive_moves_to_the_current_one(
    start_maintained, tmp_path, monkeypatch
):
    read_names = set()

    async def hang_read(requested, _):
        read_names.add(requested.file_name)
        await asyncio.Event().wait()

    monkeypatch.setattr("fedpace.maintenance.deletion_verifier._READ_TIMEOUT_SECONDS", 2.0)
    monkeypatch.setattr("fedpace.extents.reader.HEDGE_SECONDS", TIMEOUT_SECONDS)
    cluster, directory = await start_maintained(1), tmp_path / "current"
    other_extent = await cluster.upload_update()
    extent, _ = await archive_pending_update(cluster, tmp_path / "earlier")
    directory.mkdir()
    await cluster.wait_for_archive(await cluster.seal_history(), str(directory))
    earlier_archive = cluster.stores["node1"].locations.archives[str(tmp_path / "earlier")]
    monkeypatch.setattr(earlier_archive, "_read_range", hang_read)
    await cluster.publish_version()
    await cluster.wait_for_copies([extent, other_extent], [])
    assert await Archive(str(directory)).read_extent(extent) is not None
    assert not read_names >= {extent.file_name, other_extent.file_name}


@pytest.mark.usefixtures("without_scrubber")
async def test_verified_file_is_deleted_while_a_garbage_pass_hangs(
    start_maintained, tmp_path, monkeypatch
):
    async def hang_read(*_):
        has_started.set()
        await asyncio.Event().wait()

    cluster, directory, has_started = await start_maintained(1), tmp_path / "a", asyncio.Event()
    extent, _ = await archive_pending_update(cluster, directory)
    unmounted_directory = directory.rename(tmp_path / "unmounted")
    await cluster.publish_version()
    await cluster.stop_node("node1")  # After the start, the first pass finds the file closed.
    await cluster.start_node("node1")
    await wait_until_async(lambda: get_verification_error(cluster))
    monkeypatch.setattr("fedpace.history.retention.Retention.read_replay_extents", hang_read)
    await wait_until_async(has_started.is_set)
    unmounted_directory.rename(directory)
    await cluster.wait_for_copies([extent], [])


async def test_unreadable_object_blocks_neither_the_scrub_nor_other_gaps(
    start_maintained, tmp_path, make_unreadable
):
    cluster, directory = await start_maintained(1, max_scrub_interval_seconds=0.1), tmp_path / "a"
    weights = (await cluster.publish_version()).training.extent  # Scrubbed before any payload.
    await cluster.publish_version()
    extent, path = await archive_pending_update(cluster, directory)
    await cluster.wait_for_copies([weights], [])
    (weights_path,) = (directory / weights.file_name).iterdir()
    make_unreadable(weights_path)
    sequence, errors = cluster.metadata.seals[-1].sequence, cluster.stores["node1"].status.errors
    assert await cluster.commit_record(
        ArchiveGapRecord(sequence, weights.file_name, str(directory))
    )
    path.unlink()
    await wait_until_async(
        lambda: path.exists() and "bad sector" in errors.get("archive_recheck", "")
    )
    archive = Archive(str(directory))
    assert await archive.read_extent(extent) is not None
    await archive.write_range(weights.file_name, 0, memoryview(weights_path.read_bytes()))
    await wait_until_async(lambda: not errors and not cluster.metadata.archive_gaps)


async def test_object_that_is_unreadable_before_its_seal_is_complete_is_replaced(
    start_maintained, tmp_path, make_unreadable
):
    (directory := tmp_path / "unmounted").mkdir()
    cluster, url = await start_maintained(1), str(tmp_path / "archive")
    extent = await cluster.upload_update()
    seal, data = await cluster.seal_history(), await cluster.stores["node1"].read(extent)
    await cluster.set_retention(RetentionSettings(url))
    await Archive(str(directory)).write_range(extent.file_name, extent.offset, data)
    assert await cluster.commit_record(ArchiveRecord("node1", seal.sequence, url))
    make_unreadable(next((directory / extent.file_name).iterdir()))
    directory.rename(url)
    await cluster.wait_for_archive(seal, url)
    assert await Archive(url).read_extent(extent) == data


@pytest.mark.parametrize("object_index", [0, 1])
async def test_read_uses_another_object_with_the_same_bytes(
    start_stores, tmp_path, make_unreadable, object_index
):
    (directory := tmp_path / "archive").mkdir()
    cluster, archive = await start_stores(1), Archive(str(directory))
    extent = await cluster.append_to_all_holders("node1", "payload", [b"data"])
    for content in (b"data", b"data and a later extent"):
        await archive.write_range(extent.file_name, 0, memoryview(content))
    make_unreadable(sorted((directory / extent.file_name).iterdir())[object_index])
    assert await archive.read_extent(extent) == b"data"


@pytest.mark.usefixtures("without_scrubber")
async def test_gap_that_cannot_be_filled_counts_as_a_missing_copy(start_maintained, tmp_path):
    cluster, directory = await start_maintained(1), tmp_path / "archive"
    store, (extent, path) = (
        cluster.stores["node1"],
        await archive_pending_update(cluster, directory),
    )
    path.unlink()
    unmounted_directory = directory.rename(tmp_path / "unmounted")
    sequence = cluster.metadata.seals[-1].sequence
    assert await cluster.commit_record(ArchiveGapRecord(sequence, extent.file_name, str(directory)))
    await wait_until_async(lambda: "archive_gaps" in store.status.errors)
    await wait_until_async(lambda: store.status.verified_sequence and not store.status.is_repairing)
    assert store.get_status().missing_count > 0
    assert store.get_status().is_repairing  # This makes `node wait` wait.
    unmounted_directory.rename(directory)
    await wait_until_async(lambda: not store.get_status().is_repairing)
    assert path.exists()


async def test_scrub_during_an_outage_logs_no_gap(start_maintained, tmp_path):
    cluster, directory = await start_maintained(1), tmp_path / "archive"
    await archive_pending_update(cluster, directory)
    await cluster.stop_node("node1")
    directory.rename(tmp_path / "unmounted")
    await cluster.start_node("node1")
    errors = cluster.stores["node1"].status.errors
    await wait_until_async(lambda: "archive_scrub" in errors or cluster.metadata.archive_gaps)
    assert not cluster.metadata.archive_gaps
