"""The nodes keep their copies if the archive fails after it has passed their checks."""

import asyncio
import shutil

import pytest

from fedpace.extents.archive import Archive
from fedpace.maintenance.archive_scrubber import ArchiveScrubber
from tests.support.extent_cluster import VOTERS
from tests.support.waiting import TIMEOUT_SECONDS, wait_until_async


@pytest.fixture
def without_scrubber(monkeypatch):
    async def skip_seal(*_):
        """The scrubber's next pass can be a day later."""

    monkeypatch.setattr(ArchiveScrubber, "_scrub_seal", skip_seal)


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


async def test_directory_that_is_copied_under_running_nodes_is_not_trusted(
    start_maintained, tmp_path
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
    extent = await cluster.upload_update()
    await cluster.wait_for_copies([extent], VOTERS)
    await cluster.publish_version()
    await cluster.seal_history()

    def has_decided(name):
        is_deleted = name not in cluster.stores.list_copies(extent)
        return is_deleted or "same storage" in get_verification_error(cluster, name)

    await wait_until_async(lambda: all(map(has_decided, VOTERS)))
    await cluster.collect_garbage()
    for name in set(VOTERS).difference(cluster.stores.list_copies(extent)):
        assert await Archive(f"{url}-{name}").read_extent(extent) is not None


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
    async def hang_read(*_):
        await asyncio.Event().wait()

    monkeypatch.setattr("fedpace.maintenance.deletion_verifier._READ_TIMEOUT_SECONDS", 2.0)
    cluster, directory = await start_maintained(1), tmp_path / "current"
    extent, _ = await archive_pending_update(cluster, tmp_path / "earlier")
    directory.mkdir()
    await cluster.wait_for_archive(await cluster.seal_history(), str(directory))
    earlier_archive = cluster.stores["node1"].locations.archives[str(tmp_path / "earlier")]
    monkeypatch.setattr(earlier_archive, "_read_range", hang_read)
    await cluster.publish_version()
    await cluster.wait_for_copies([extent], [])
    assert await Archive(str(directory)).read_extent(extent) is not None
