"""A delegate appends a record only after its own fsync, and only where that makes it durable."""

import asyncio
from types import SimpleNamespace

import pytest

from fedpace.errors import UnavailableError
from fedpace.extents.config import StorageConfig
from fedpace.extents.disk import LocalDisk
from fedpace.extents.names import FileName
from fedpace.extents.placement import Placement
from fedpace.ledger.records import Extent, Member
from fedpace.protocol.storage_status import StorageStatus
from fedpace.server.replica import delegation
from fedpace.transport.buffers import copy_to_blocks
from tests.support.waiting import wait_until_async

NAMES = ("a1", "b1", "c1", "a2", "b2")
MEMBERS = {name: Member(name, "localhost", 1, 2, failure_domain=name[0]) for name in NAMES}


def create_extent(*holders):
    return Extent(str(FileName("payload", "a1", 1, "0" * 8, 0)), 0, 4, 0, holders)


@pytest.fixture
async def site(tmp_path):
    """The writer is a1, and the leader b1. Every call reaches one handler with one disk."""
    site = SimpleNamespace(records=[], handlers={}, leader="b1", round_trip_seconds=0.02)

    async def read_leader_name():
        return site.leader

    async def append_record(record):
        site.records.append(record)
        return len(site.records)

    async def call(member, name, body, timeout_seconds):
        await asyncio.sleep(site.round_trip_seconds)
        return await site.handlers[name](body)

    site.disk = LocalDisk(tmp_path, StorageConfig(reserved_disk_bytes=0), StorageStatus())
    site.delegation = delegation.Delegation(
        SimpleNamespace(read_leader_name=read_leader_name, append_record=append_record),
        SimpleNamespace(node_name="a1", placement=Placement(MEMBERS), disk=site.disk),
        SimpleNamespace(add_handler=site.handlers.__setitem__),
        SimpleNamespace(call=call),
    )
    yield site
    await site.disk.close()


async def find_leader(site):
    """Return whether the leader counts as distant."""
    results = []
    task = asyncio.create_task(site.delegation.run(results.append))
    site.delegation.request_refresh()
    await wait_until_async(lambda: results)
    task.cancel()
    return results[0]


async def test_delegate_is_a_common_holder_in_the_leaders_domain(site):
    assert await find_leader(site)
    find_delegate = site.delegation.find_delegate
    assert find_delegate([create_extent("a1", "c1", "b2")]).name == "b2"
    assert find_delegate([create_extent("a1", "c1", "a2")]) is None
    assert find_delegate([create_extent("a2", "b1", "c1")]) is None
    assert find_delegate([create_extent("a1", "b1"), create_extent("a1", "b2")]) is None


@pytest.mark.parametrize("leader", ["a1", "a2", ""])
async def test_leader_in_the_writers_domain_gets_no_record(site, leader):
    site.leader = leader
    assert not await find_leader(site)
    assert site.delegation.find_delegate([create_extent("a1", "a2", "b1")]) is None


async def test_record_is_appended_only_after_the_delegates_write(site):
    await find_leader(site)
    extent = create_extent("a1", "b1", "c1")
    append = asyncio.create_task(site.delegation.append_record([extent], b"record"))
    await site.disk.write_blocks(extent.file_name, 4096, copy_to_blocks([b"next"]))
    await asyncio.sleep(0.1)
    assert not site.records
    await site.disk.write_blocks(extent.file_name, 0, copy_to_blocks([b"data"]))
    assert await append == 1
    assert site.records == [b"record"]


async def test_delegate_without_the_copy_appends_nothing_and_is_avoided(site, monkeypatch):
    await find_leader(site)
    monkeypatch.setattr(delegation, "_TIMEOUT_SECONDS", 0.01)
    extent = create_extent("a1", "b1", "c1")
    with pytest.raises(UnavailableError, match="no copy"):
        await site.delegation.append_record([extent], b"record")
    assert not site.records
    assert site.delegation.find_delegate([extent]) is None
