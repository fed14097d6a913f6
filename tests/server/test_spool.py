"""Partial uploads and the disk watermark."""

import asyncio
import shutil
from types import SimpleNamespace

import pytest

from fedpace.extents import space
from fedpace.protocol.reasons import RefusedError
from fedpace.server.config import Limits
from fedpace.server.ingest.receiver import Receiver
from fedpace.server.ingest.spool import Spool
from fedpace.server.ingest.uploads import Ingest
from tests.support.core import MemoryCoordinator

BROADCAST = SimpleNamespace(register_query=lambda *_, **__: None)


def test_abandoned_parts_neither_take_the_reserve_nor_keep_the_disk_full(tmp_path, monkeypatch):
    def get_disk_usage(_):
        used_bytes = sum(path.stat().st_size for path in tmp_path.glob("spool/*"))
        return 1000, used_bytes, 1000 - used_bytes

    monkeypatch.setattr(shutil, "disk_usage", get_disk_usage)
    monkeypatch.setattr(space, "_REFRESH_SECONDS", 0)
    disk, limits = space.DiskSpace(tmp_path, 800), Limits(body_idle_timeout_seconds=1e-9)
    spool = Spool(tmp_path / "spool", limits, BROADCAST, 500, disk.check_free_space)
    replica = SimpleNamespace(state=MemoryCoordinator().state, unsealed_bytes=0)
    ingest = Ingest(replica, disk, None, spool, None, limits)
    spool.write_bytes("first", 0, bytes(300))
    with pytest.raises(space.DiskFullError):
        spool.write_bytes("second", 0, bytes(300))
    with pytest.raises(RefusedError, match="disk_full"):
        ingest._check_capacity()
    assert disk.has_free_space()


@pytest.mark.parametrize(("rewritten_length", "expected_payloads"), [(8, [bytes(8)]), (4, [])])
async def test_entry_that_a_duplicate_has_begun_again_is_committed_only_if_complete(
    tmp_path, rewritten_length, expected_payloads
):
    limits, payloads = Limits(upload_memory_bytes=8), []
    spool = Spool(tmp_path / "spool", limits, BROADCAST, 8, lambda: None)
    receiver = Receiver(limits, spool, 8)
    upload = SimpleNamespace(
        start=8, stop=8, payload_length=8, is_ranged=True, compute_spool_key=lambda: "key"
    )

    async def commit_payload(_, payload):
        payloads.append(payload)

    spool.write_bytes("key", 0, bytes(8))
    async with receiver._slots:
        body = SimpleNamespace(is_finished=lambda: True)
        receiving = asyncio.create_task(receiver.receive_payload(upload, body, commit_payload))
        await asyncio.sleep(0)
        spool.discard_entry("key")
        spool.write_bytes("key", 0, bytes(rewritten_length))
    assert await receiving == bool(expected_payloads)
    assert payloads == expected_payloads
