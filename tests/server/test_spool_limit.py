"""A full spool refuses new uploads, so that those in progress finish."""

import time
from contextlib import suppress
from types import SimpleNamespace

import pytest

from fedpace.protocol.reasons import RefusedError
from fedpace.server.ingest import spool
from tests.server.test_spool import ENTRY_BYTES, PAYLOAD_LENGTH, Node


async def test_upload_in_progress_is_never_discarded(tmp_path):
    node = Node(tmp_path, upload_spool_bytes=3 * ENTRY_BYTES + 2 * PAYLOAD_LENGTH)
    offsets = dict.fromkeys(["first", "second", "third"], 0)
    for start in range(0, PAYLOAD_LENGTH - 100, 100):
        for device_id, offset in offsets.items():
            with suppress(RefusedError):
                assert offset in (0, start)
                progress = await node.send_range(device_id, offset, offset + 100)
                offsets[device_id] = progress.offset
    assert offsets == {"first": 900, "second": 900, "third": 0}
    assert [await node.get_offset(name) for name in offsets] == [900, 900, 0]


async def test_idle_upload_gives_up_its_reservation_and_keeps_its_bytes(tmp_path, monkeypatch):
    node = Node(tmp_path, upload_spool_bytes=2 * ENTRY_BYTES + PAYLOAD_LENGTH + 500)
    await node.send_range("idle", 0, 100)
    later_time = time.monotonic() + node.limits.body_idle_timeout_seconds
    monkeypatch.setattr(spool, "time", SimpleNamespace(monotonic=lambda: later_time))
    await node.send_range("active", 0, 100)
    with pytest.raises(RefusedError, match="overloaded"):
        await node.send_range("idle", 100, 200)
    assert [await node.get_offset(name) for name in ("idle", "active")] == [200, 100]
