"""Partial uploads and the disk watermark."""

import shutil
from types import SimpleNamespace

import pytest

from fedpace.protocol.reasons import RefusedError
from fedpace.server.config import Limits
from fedpace.server.ingest.spool import Spool
from fedpace.server.ingest.uploads import Ingest
from fedpace.storage.extents import space
from tests.support.core import MemoryCoordinator


def test_abandoned_parts_neither_take_the_reserve_nor_keep_the_disk_full(tmp_path, monkeypatch):
    def get_disk_usage(_):
        used_bytes = sum(path.stat().st_size for path in tmp_path.glob("spool/*"))
        return 1000, used_bytes, 1000 - used_bytes

    monkeypatch.setattr(shutil, "disk_usage", get_disk_usage)
    monkeypatch.setattr(space, "_REFRESH_SECONDS", 0)
    disk, limits = space.DiskSpace(tmp_path, 800), Limits(body_idle_timeout_seconds=1e-9)
    broadcast = SimpleNamespace(register_query=lambda *_, **__: None)
    spool = Spool(tmp_path / "spool", limits, broadcast, 500, disk.check_free_space)
    replica = SimpleNamespace(state=MemoryCoordinator().state, unsealed_bytes=0)
    ingest = Ingest(replica, disk, None, spool, None, limits)
    spool.write_bytes("first", 0, bytes(300))
    with pytest.raises(space.DiskFullError):
        spool.write_bytes("second", 0, bytes(300))
    with pytest.raises(RefusedError, match="disk_full"):
        ingest._check_capacity()
    assert disk.has_free_space()
