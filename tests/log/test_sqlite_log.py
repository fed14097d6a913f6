"""SqliteLog on damaged files and a failing disk."""

import errno
import os
import resource
import shutil
import signal
from collections.abc import Callable
from pathlib import Path

import pytest

from fedpace.errors import CorruptionError, UnavailableError
from fedpace.log.ledger_log import Manifest
from fedpace.log.sqlite_log import SqliteLog
from tests.support.etcd_cluster import read_records

RECORDS = [b"record number %03d" % index for index in range(20)]


async def create_log(path: Path) -> SqliteLog:
    log = SqliteLog(path)
    await log.initialize_log(Manifest(0, b"first"))
    for record in RECORDS:
        await log.append_record(record)
    return log


async def copy_open_log(directory: Path) -> Path:
    """Return a copy of the files as a crash leaves them: the commits are only in the WAL."""
    log = await create_log(directory / "open" / "log.sqlite")
    shutil.copytree(directory / "open", directory / "crashed")
    await log.close()
    return directory / "crashed" / "log.sqlite"


async def read_all_records(path: Path) -> list[bytes]:
    log = SqliteLog(path)
    try:
        return await read_records(log, 0, len(RECORDS))
    finally:
        await log.close()


async def test_crash_keeps_acknowledged_records(tmp_path: Path):
    assert await read_all_records(await copy_open_log(tmp_path)) == RECORDS


async def test_corrupt_wal_is_reported_instead_of_shortening_log(tmp_path: Path):
    path = await copy_open_log(tmp_path)
    wal_path = path.with_name("log.sqlite-wal")
    wal_path.write_bytes(wal_path.read_bytes().replace(b"number 010", b"number 999", 1))
    with pytest.raises(CorruptionError, match="ends at record 10, but record 20 was committed"):
        await read_all_records(path)


@pytest.mark.parametrize(
    ("suffix", "damage_content"),
    [
        pytest.param("-wal", lambda data: data.replace(b"number 010", b"number 999", 1), id="row"),
        pytest.param("-wal", lambda data: data.replace(b"TABLE", b"CABLE", 1), id="first_commit"),
        pytest.param("-wal", lambda data: b"\0" + data[1:], id="wal_header"),
        pytest.param("", lambda data: b"", id="empty_database"),
    ],
)
async def test_refused_start_keeps_the_damaged_files(
    tmp_path: Path, suffix: str, damage_content: Callable[[bytes], bytes]
):
    path = await copy_open_log(tmp_path / "a name with ? and %41")
    paths, damaged_path = [path, Path(f"{path}-wal"), Path(f"{path}-head")], Path(f"{path}{suffix}")
    original = damaged_path.read_bytes()
    damaged_path.write_bytes(damage_content(original))
    expected = [item.read_bytes() for item in paths]
    for _ in range(2):
        with pytest.raises(CorruptionError, match="but record 20 was committed"):
            await read_all_records(path)
        assert [item.read_bytes() for item in paths] == expected
    damaged_path.write_bytes(original)
    assert await read_all_records(path) == RECORDS


@pytest.mark.parametrize(
    ("original", "damaged", "message"),
    [
        (b"number 010", b"number 999", "record 11 .* fails its checksum"),
        (b"first", b"fir5t", "manifest fails its checksum"),
        (b"SQLite format", b"Some else file", "is corrupt"),
    ],
)
async def test_corrupt_database_is_reported(
    tmp_path: Path, original: bytes, damaged: bytes, message: str
):
    path = tmp_path / "log.sqlite"
    await (await create_log(path)).close()
    path.write_bytes(path.read_bytes().replace(original, damaged))
    with pytest.raises(CorruptionError, match=message):
        await read_all_records(path)


async def test_failed_write_is_not_acknowledged_and_log_recovers(tmp_path: Path):
    log = await create_log(tmp_path / "log.sqlite")
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    assert signal.getsignal(signal.SIGXFSZ) == signal.SIG_IGN
    resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 19, limits[1]))
    try:
        with pytest.raises(UnavailableError, match="cannot use"):
            await log.append_record(bytes(1 << 20))
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert await log.append_record(b"later") == 21
    assert await read_records(log, 0, 21) == [*RECORDS, b"later"]
    await log.close()


async def test_recovered_commits_are_rewritten_and_synced_before_any_use(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
):
    """The fsync of a recovered commit may have failed, which leaves it only in the page cache."""
    path = await copy_open_log(tmp_path)
    wal_path, sync_file, is_disk_failing = Path(f"{path}-wal"), os.fsync, True
    os.utime(wal_path, (0, 0))
    expected_content, synced_contents = wal_path.read_bytes(), []

    def sync_modified_file(descriptor: int) -> None:
        status = os.fstat(descriptor)
        if status.st_ino == wal_path.stat().st_ino and status.st_mtime:
            if is_disk_failing:
                raise OSError(errno.EIO, "fsync failed")
            synced_contents.append(wal_path.read_bytes())
        sync_file(descriptor)

    monkeypatch.setattr(os, "fsync", sync_modified_file)
    log = SqliteLog(path)
    try:
        for operation in (log.read_head, lambda: log.append_record(b"refused")):
            with pytest.raises(UnavailableError, match="fsync failed"):
                await operation()
        is_disk_failing = False
        assert await log.append_record(b"later") == 21
        assert synced_contents == [expected_content]
    finally:
        await log.close()


async def test_reading_changes_no_content(tmp_path: Path):
    """An offline export only reads, and so does a start that is refused for its snapshot."""
    path = await copy_open_log(tmp_path)
    paths = [path, Path(f"{path}-wal"), Path(f"{path}-head")]
    expected = [item.read_bytes() for item in paths]
    assert await read_all_records(path) == RECORDS
    assert [item.read_bytes() for item in paths] == expected


async def test_read_only_log_writes_nothing(tmp_path: Path):
    crashed_path = await copy_open_log(tmp_path)
    for path in (crashed_path, tmp_path / "open" / "log.sqlite"):
        for item in path.parent.iterdir():
            os.utime(item, (0, 0))
        log = SqliteLog(path, is_read_only=True)
        assert await read_records(log, 0, len(RECORDS)) == RECORDS
        await log.close()
        modified_names = {item.name for item in path.parent.iterdir() if item.stat().st_mtime}
        assert modified_names <= {"log.sqlite-shm"}
