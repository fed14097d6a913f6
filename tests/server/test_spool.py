"""Partial uploads: the spool's limits, and its files."""

import asyncio
import os
import shutil
import threading
from types import SimpleNamespace

import pytest

from fedpace.errors import UnavailableError
from fedpace.extents import space
from fedpace.protocol.messages import UploadProgress
from fedpace.protocol.reasons import RefusedError
from fedpace.server.config import Limits
from fedpace.server.ingest.admission import Admission
from fedpace.server.ingest.memory_budget import MemoryBudget
from fedpace.server.ingest.receiver import Receiver
from fedpace.server.ingest.spool import MAX_DEVICE_ENTRY_COUNT, Spool
from fedpace.server.ingest.spool_files import SpoolFiles
from fedpace.server.ingest.upload_request import UploadRequest
from fedpace.transport.channel import Channel
from tests.support.core import MemoryCoordinator
from tests.support.waiting import wait_until_async

PAYLOAD_LENGTH = 1000
ENTRY_BYTES = 32 << 10


class MemoryBody:
    def __init__(self, content):
        self.content = content

    async def read_into(self, buffer, timeout_seconds):
        data, self.content = self.content[: len(buffer)], self.content[len(buffer) :]
        buffer[: len(data)] = data
        return len(data)

    def is_finished(self):
        return not self.content


class Node:
    def __init__(self, directory, check_free_space=lambda: None, **limits):
        async def query_members(_):
            return {}

        self.directory, self.limits = directory / "spool", Limits(**limits)
        self.files, channel = SpoolFiles(self.directory), Channel()
        broadcast = SimpleNamespace(register_query=lambda *_, **__: query_members)
        self.erase_after_seconds = 0.0
        self.spool = Spool(
            self.files,
            self.limits,
            broadcast,
            PAYLOAD_LENGTH,
            check_free_space,
            lambda: self.erase_after_seconds,
        )
        self.spool.add_handlers(channel)
        self.receiver = Receiver(self.limits, self.files, channel, check_free_space)

    async def send_range(self, device_id, start, stop, digest=b"digest"):
        """Return the payload that was committed, or the progress."""

        async def commit_payload(_, payload):
            return payload

        upload = create_upload(device_id, start, stop, digest)
        body = MemoryBody(bytes(stop - start))
        return await self.receiver.receive_payload(upload, body, commit_payload)

    async def get_offset(self, device_id, digest=b"digest"):
        return (await self.send_range(device_id, PAYLOAD_LENGTH, PAYLOAD_LENGTH, digest)).offset

    async def count_files(self):
        await self.files.read_bytes("absent")  # It follows every deletion.
        return len(list(self.directory.iterdir()))


def create_upload(device_id, start, stop, digest=b"digest"):
    return UploadRequest(
        device_id=device_id,
        base_version=0,
        base_digest=b"",
        digest=digest,
        sample_count=1,
        training_loss=None,
        encoding=SimpleNamespace(value=0),
        payload_length=PAYLOAD_LENGTH,
        start=start,
        stop=stop,
        is_ranged=True,
    )


@pytest.mark.parametrize(("capacity", "expected_own_count"), [(2, 1), (20, MAX_DEVICE_ENTRY_COUNT)])
async def test_device_with_changing_digests_displaces_only_its_own_parts(
    tmp_path, capacity, expected_own_count
):
    spool_bytes = capacity * (ENTRY_BYTES + 100)
    node = Node(tmp_path, upload_spool_bytes=spool_bytes, body_idle_timeout_seconds=1e-9)
    await node.send_range("other", 0, 100)
    await asyncio.gather(*(node.send_range("faulty", 0, 100, b"%d" % index) for index in range(50)))
    assert await node.get_offset("other") == 100
    assert [await node.get_offset("faulty", digest) for digest in (b"0", b"49")] == [0, 100]
    assert await node.count_files() == 1 + expected_own_count


async def test_full_spool_refuses_a_new_device_and_keeps_uploads_in_progress(tmp_path):
    node = Node(tmp_path, upload_spool_bytes=ENTRY_BYTES + PAYLOAD_LENGTH)
    await node.send_range("first", 0, 100)
    with pytest.raises(RefusedError, match="overloaded"):
        await node.send_range("second", 0, 100)
    assert await node.count_files() == 1
    assert await node.send_range("first", 100, PAYLOAD_LENGTH) == bytes(PAYLOAD_LENGTH)


async def test_file_that_disappears_resets_the_offset(tmp_path):
    node = Node(tmp_path)
    await node.send_range("device", 0, 100)
    shutil.rmtree(node.directory)
    assert await node.send_range("device", 100, 200) == UploadProgress("incomplete", 0)
    assert await node.get_offset("device") == 0


async def test_hung_disk_does_not_block_the_event_loop(tmp_path, monkeypatch):
    is_blocked, is_working, open_file = threading.Event(), threading.Event(), os.open

    def open_slowly(*arguments):
        assert threading.current_thread() is not threading.main_thread()
        is_blocked.set()
        is_working.wait()
        return open_file(*arguments)

    node = Node(tmp_path)
    monkeypatch.setattr(os, "open", open_slowly)
    sending = asyncio.create_task(node.send_range("device", 0, 100))
    await wait_until_async(lambda: is_blocked.is_set() or sending.done())
    is_working.set()
    assert (await sending).offset == 100


async def test_abandoned_parts_neither_take_the_reserve_nor_keep_the_disk_full(
    tmp_path, monkeypatch
):
    def get_disk_usage(_):
        used_bytes = sum(path.stat().st_size for path in tmp_path.glob("spool/*"))
        return 1000, used_bytes, 1000 - used_bytes

    monkeypatch.setattr(shutil, "disk_usage", get_disk_usage)
    monkeypatch.setattr(space, "_REFRESH_SECONDS", 0)
    disk = space.DiskSpace(tmp_path, 800)
    node = Node(tmp_path, disk.check_free_space, body_idle_timeout_seconds=1e-9)
    replica = SimpleNamespace(state=MemoryCoordinator().state, unsealed_bytes=0)
    admission = Admission(replica, disk, None, node.spool, None, None, node.limits, None)
    await node.send_range("first", 0, 300)
    with pytest.raises(space.DiskFullError):
        await node.send_range("second", 0, 300)
    with pytest.raises(RefusedError, match="disk_full"):
        admission._check_capacity()
    assert await node.count_files() == 0
    assert disk.has_free_space()


@pytest.mark.parametrize(
    ("rewritten_length", "expected_result"),
    [(PAYLOAD_LENGTH, bytes(PAYLOAD_LENGTH)), (4, UploadProgress("incomplete", 4))],
    ids=["complete", "partial"],
)
async def test_file_that_a_duplicate_has_begun_again_is_committed_only_if_complete(
    tmp_path, rewritten_length, expected_result
):
    node, key = Node(tmp_path, upload_memory_bytes=1), create_upload("a", 0, 0).compute_spool_key()
    memory = node.receiver._memory
    await memory.acquire_bytes(1, is_body_complete=False)
    receiving = asyncio.create_task(node.send_range("a", 0, PAYLOAD_LENGTH))
    await wait_until_async(memory.is_contended)
    await node.files.delete_file(key)
    await node.files.write_bytes(key, 0, bytes(rewritten_length))
    memory.release_bytes(1)
    assert await receiving == expected_result


async def test_complete_body_gets_memory_before_bodies_that_have_not_started():
    memory = MemoryBudget(1)
    await memory.acquire_bytes(1, is_body_complete=False)
    cancelled, new, complete = [
        asyncio.create_task(memory.acquire_bytes(1, is_body_complete=is_complete))
        for is_complete in (False, False, True)
    ]
    await asyncio.sleep(0)
    cancelled.cancel()
    memory.release_bytes(1)
    await complete
    assert not new.done()
    memory.release_bytes(1)
    await new
    assert not memory.is_contended()


async def test_partial_uploads_expire_without_a_later_write(tmp_path):
    node = Node(tmp_path, partial_upload_seconds=0.05)
    for device_id in ("first", "second"):
        await node.send_range(device_id, 0, 10)
    await wait_until_async(lambda: node.spool.used_bytes == 0)
    assert await node.count_files() == 0


async def test_partial_upload_does_not_outlive_the_erasure_age(tmp_path, monkeypatch):
    monkeypatch.setattr("fedpace.server.ingest.spool._MAX_SWEEP_SECONDS", 0.05)
    node = Node(tmp_path)
    await node.send_range("meter", 0, 10)
    node.erase_after_seconds = 0.1
    await wait_until_async(lambda: node.spool.used_bytes == 0)
    assert await node.count_files() == 0


async def test_file_that_a_killed_worker_never_reported_is_deleted(tmp_path):
    node = Node(tmp_path, partial_upload_seconds=0.05)
    await node.files.write_bytes("unreported", 0, b"payload")
    sweep = asyncio.create_task(node.spool.delete_unreported_files())
    await wait_until_async(lambda: not any(node.directory.iterdir()))
    sweep.cancel()


async def test_node_that_reaches_no_peer_does_not_lower_the_offset(tmp_path):
    node, answers = Node(tmp_path), {"own": b"", "second": None, "third": b""}

    async def query_members(_):
        return answers

    node.spool._query_members = query_members
    assert (await node.send_range("meter", 100, 200)).offset == 0
    answers["third"] = None
    with pytest.raises(UnavailableError, match="reaches no peer"):
        await node.send_range("meter", 100, 200)
