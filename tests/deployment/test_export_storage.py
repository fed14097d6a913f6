"""Exports and imports on storage that fails or is scarce."""

import errno
import os
import time

import pytest

from fedpace.deployment import surviving_archive
from fedpace.errors import UnavailableError
from fedpace.extents.archive import Archive
from fedpace.extents.checksum import compute_checksum
from fedpace.history import export
from fedpace.ledger.records import Extent
from tests.support.installations import run_fedpace
from tests.support.raw_device import RawDevice, create_payload

_EXTENTS = [Extent(name, 0, 4, compute_checksum(b"data"), ()) for name in ("first", "second")]


@pytest.mark.parametrize(
    ("outage_seconds", "limit_seconds", "expected"), [(1, 60, b"data"), (3600, 0, None)]
)
async def test_failed_read_does_not_end_the_use_of_an_archive(
    tmp_path, monkeypatch, outage_seconds, limit_seconds, expected
):
    for extent in _EXTENTS:
        await Archive(str(tmp_path)).write_range(extent.file_name, 0, memoryview(b"data"))
    read_extent, end_time = Archive.read_extent, time.monotonic() + outage_seconds

    async def fail_first_extent(archive, extent):
        if extent == _EXTENTS[0] and time.monotonic() < end_time:
            raise UnavailableError("read failed")
        return await read_extent(archive, extent)

    monkeypatch.setattr(Archive, "read_extent", fail_first_extent)
    monkeypatch.setattr(surviving_archive, "_OUTAGE_SECONDS", limit_seconds)
    archive = surviving_archive.SurvivingArchive(str(tmp_path))
    assert [await archive.read_extent(extent) for extent in _EXTENTS] == [expected, b"data"]


async def test_missing_archive_is_reported_once(tmp_path, caplog):
    archive = surviving_archive.SurvivingArchive(str(tmp_path / "missing"))
    assert [await archive.read_extent(extent) for extent in _EXTENTS] == [None, None]
    assert caplog.text.count("continuing without an archive") == 1


@pytest.fixture
def export_directory(start_cluster, tmp_path):
    cluster = start_cluster(settings=["policy.name=fedbuff", "policy.options.buffer_size=1"])
    RawDevice(cluster.connection).publish_update(create_payload())
    run_fedpace("export", cluster.directory, tmp_path / "export")
    return tmp_path / "export"


@pytest.mark.parametrize("name", ["updates.jsonl", "history"])
async def test_export_whose_fsync_failed_is_not_complete(
    export_directory, tmp_path, monkeypatch, name
):
    sync_file = os.fsync

    def fail_sync(descriptor):
        paths = (tmp_path / "copy").glob(f"*{name}")
        if any(path.stat().st_ino == os.fstat(descriptor).st_ino for path in paths):
            raise OSError(errno.EIO, "fsync failed")
        sync_file(descriptor)

    monkeypatch.setattr(os, "fsync", fail_sync)
    with pytest.raises(OSError, match="fsync failed"):
        await export.write_export(export.open_export(export_directory), tmp_path / "copy")
    assert not export.is_export(tmp_path / "copy")


def test_import_keeps_the_holes_of_an_export(export_directory, tmp_path):
    path, length = next((export_directory / "files").glob("payload-*")), 64 << 20
    os.truncate(path, length)
    options = ["--next-version=100", "--nodes=3", "--base-port=0"]
    run_fedpace("import", export_directory, tmp_path / "new", *options)
    copies = list((tmp_path / "new").glob(f"node*/data/files/{path.name}"))
    assert [copy.read_bytes() == path.read_bytes() for copy in copies] == [True] * 3
    assert sum(512 * copy.stat().st_blocks for copy in copies) < length
