"""A member restarts on its own files only after they have been rewritten."""

import os
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest

from fedpace.log.etcd import wal
from fedpace.log.etcd.catch_up import CatchUp
from fedpace.log.etcd.cold_member import ColdMember
from fedpace.log.etcd.directory import MemberDirectory


def test_latest_files_are_rewritten_with_their_content(tmp_path: Path):
    directory, content = MemberDirectory(tmp_path), os.urandom(300_000) + bytes(1 << 20) + b"end"
    paths = [directory.wal_directory / name for name in ("0-0.wal", "1-9.wal")]
    paths += [directory.snapshot_directory / name for name in ("1-9.snap", "db")]
    for path in paths:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content)
        os.utime(path, (0, 0))
    directory.rewrite_latest_files()
    assert [path for path in paths if path.stat().st_mtime] == paths[1:]
    assert all(path.read_bytes() == content for path in paths)


@pytest.mark.parametrize("is_cold_start", [True, False])
async def test_etcd_does_not_restart_on_files_that_could_not_be_rewritten(
    monkeypatch, is_cold_start
):
    member = Mock(stop=AsyncMock())
    member.directory.rewrite_latest_files.side_effect = OSError("fsync failed")
    monkeypatch.setattr(wal, "read_wal_state", lambda _: Mock(has_wrong_type=False))
    with pytest.raises(OSError, match="fsync failed"):
        if is_cold_start:
            await ColdMember(member, Mock(), Mock()).start(Mock(initial_cluster=None))
        else:
            await CatchUp(member, Mock(), Mock(), Mock(), Mock()).receive_snapshot([])
    member.start_process.assert_not_called()
