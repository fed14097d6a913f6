"""A replaced node's data is moved aside, wherever its disk is mounted."""

import tempfile
from pathlib import Path

import pytest

from fedpace.deployment.membership import _retire_data
from fedpace.server.directory import NodeDirectory

OTHER_FILE_SYSTEM = Path("/dev/shm")


def test_data_on_its_own_file_system_is_retired_there(tmp_path):
    if not OTHER_FILE_SYSTEM.is_dir() or OTHER_FILE_SYSTEM.stat().st_dev == tmp_path.stat().st_dev:
        pytest.skip(f"{OTHER_FILE_SYSTEM} is not another file system")
    with tempfile.TemporaryDirectory(dir=OTHER_FILE_SYSTEM) as root:
        (tmp_path / "node3").symlink_to(root)
        directory = NodeDirectory(tmp_path / "node3")
        directory.data_directory.mkdir()
        (directory.data_directory / "payload").write_text("last copy")
        _retire_data(directory, tmp_path / "retired")
        assert not directory.data_directory.exists()
        (path,) = Path(root).glob("retired/node3-*/payload")
        assert path.read_text() == "last copy"
