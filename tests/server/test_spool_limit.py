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


async def test_uploads_that_alternate_between_full_nodes_all_continue(tmp_path):
    spool_bytes, nodes = 20 * (ENTRY_BYTES + PAYLOAD_LENGTH), []
    for name in ("first", "second"):
        (tmp_path / name).mkdir()
        nodes.append(Node(tmp_path / name, upload_spool_bytes=spool_bytes))

    async def query_members(query):
        return {index: await node.spool._answer_query(query) for index, node in enumerate(nodes)}

    admitted_indexes = []
    for index in range(60):
        nodes[index % 2].spool._query_members = query_members
        with suppress(RefusedError):
            await nodes[index % 2].send_range(f"meter-{index}", 0, 100)
            admitted_indexes.append(index)
    assert 30 < len(admitted_indexes) <= 40
    for index in admitted_indexes:
        progress = await nodes[1 - index % 2].send_range(f"meter-{index}", 100, 200)
        assert progress.offset == 200
