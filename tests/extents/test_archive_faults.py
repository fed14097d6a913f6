"""The nodes keep their copies if the archive fails after it has passed their checks."""

import shutil

import pytest

from fedpace.errors import CorruptionError
from fedpace.extents.archive import Archive
from fedpace.maintenance.archive_scrubber import ArchiveScrubber
from tests.support.extent_cluster import VOTERS
from tests.support.waiting import TIMEOUT_SECONDS, wait_until_async

_UNVERIFIED_DELETION = pytest.mark.xfail(
    strict=True, raises=CorruptionError, reason="deletion does not read the archive again"
)


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="a copy has the current markers"
)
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
    await cluster.publish_version()
    await cluster.seal_history()
    errors = cluster.stores["node1"].status.errors
    await wait_until_async(
        lambda: (
            not cluster.stores.list_copies(extent) or "same storage" in errors.get("archive", "")
        )
    )
    if not cluster.stores.list_copies(extent):
        names = [path.parent.name for path in tmp_path.glob(f"archive*/{extent.file_name}")]
        pytest.fail(f"the nodes deleted a payload that only {names} have")


@pytest.mark.parametrize(
    "fault",
    [None, *(pytest.param(name, marks=_UNVERIFIED_DELETION) for name in ("deleted", "zeroed"))],
)
async def test_deletion_of_an_archived_file_leaves_an_intact_copy(
    start_maintained, tmp_path, monkeypatch, fault
):
    async def skip_seal(*_):
        """The scrubber's next pass can be a day later."""

    monkeypatch.setattr(ArchiveScrubber, "_scrub_seal", skip_seal)
    (directory := tmp_path / "archive").mkdir()
    cluster = await start_maintained(1)
    extent = await cluster.upload_update()  # It stays on the node while it is pending.
    await cluster.wait_for_archive(await cluster.seal_history(), str(directory))
    (path,) = (directory / extent.file_name).iterdir()
    expected = path.read_bytes()
    if fault == "deleted":
        path.unlink()
    elif fault == "zeroed":
        path.write_bytes(bytes(len(expected)))
    assert cluster.stores.list_copies(extent) == ["node1"]
    await cluster.publish_version()
    await cluster.wait_for_copies([extent], [])
    assert await cluster.stores["node1"].read(extent) == expected
