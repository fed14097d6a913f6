"""A member restarts on its own files only after they have been rewritten."""

import os
from pathlib import Path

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
