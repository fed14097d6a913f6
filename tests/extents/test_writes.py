import asyncio
import errno
import fcntl
import os
import stat
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from fedpace.errors import UnavailableError
from fedpace.extents import remote, write_queue
from fedpace.extents.config import StorageConfig
from fedpace.extents.store import DiskFullError
from fedpace.ledger.records import Extent, Member
from fedpace.transport.buffers import CHUNK_BYTES
from tests.support.extent_cluster import VOTERS, StartStores
from tests.support.waiting import wait_until_async

_DATA = os.urandom(10_000)
_FULL_DISK = StorageConfig(reserved_disk_bytes=1 << 62)

InjectFault = Callable[..., set[str]]


def _get_node_name(descriptor: int, root: Path) -> str:
    path = Path(f"/proc/self/fd/{descriptor}").resolve()
    return path.relative_to(root).parts[0] if path.is_relative_to(root) else ""


@pytest.fixture
def inject_fault(monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> InjectFault:
    """Make a system call fail in the directories of the nodes that stay in the returned set."""

    def inject(function_name: str, *names: str, code: int = errno.EIO) -> set[str]:
        function, failing_names = getattr(os, function_name), set(names)

        def fail_or_call(descriptor: int, *arguments: object) -> object:
            if _get_node_name(descriptor, tmp_path) in failing_names:
                raise OSError(code, os.strerror(code))
            return function(descriptor, *arguments)

        monkeypatch.setattr(os, function_name, fail_or_call)
        return failing_names

    return inject


@pytest.mark.parametrize("function_name", ["pwrite", "fdatasync", "fsync"])
async def test_failed_write_or_fsync_is_not_counted(
    start_stores: StartStores, inject_fault: InjectFault, function_name: str
) -> None:
    cluster = await start_stores()
    inject_fault(function_name, "node1", "node2")
    with pytest.raises(UnavailableError, match=r"required_count=2.*Input/output error"):
        await cluster["node1"].append("payload", [_DATA])
    assert cluster["node2"].get_status().write_error_count == 1


async def test_append_succeeds_when_the_local_disk_fails(
    start_stores: StartStores, inject_fault: InjectFault
) -> None:
    cluster = await start_stores()
    inject_fault("pwrite", "node1")
    extent = await cluster["node1"].append("payload", [_DATA])
    assert cluster.list_copies(extent) == ["node2", "node3"]
    assert await cluster["node1"].read(extent) == _DATA


async def test_failed_fsync_abandons_the_file(
    start_stores: StartStores, inject_fault: InjectFault
) -> None:
    store = (await start_stores(1))["node1"]
    first = await store.append("payload", [_DATA])
    failing_names = inject_fault("fdatasync", "node1")
    with pytest.raises(UnavailableError):
        await store.append("payload", [_DATA])
    failing_names.clear()
    second = await store.append("payload", [_DATA])
    assert second.file_name != first.file_name
    assert store.read_local(first) == store.read_local(second) == _DATA


async def test_holder_that_missed_one_chunk_is_not_counted(
    start_stores: StartStores, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster, function = await start_stores(), os.pwrite
    failures = {"node2": 0, "node3": CHUNK_BYTES}  # Each chunk alone still has two copies.

    def fail_one_chunk(descriptor: int, data: memoryview, offset: int) -> int:
        if failures.get(_get_node_name(descriptor, cluster.root)) == offset:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return function(descriptor, data, offset)

    monkeypatch.setattr(os, "pwrite", fail_one_chunk)
    with pytest.raises(UnavailableError, match="required_count=2"):
        await cluster["node1"].append("snapshot", [bytes(CHUNK_BYTES + 1)])


async def test_full_disk_is_reported_as_such(
    start_stores: StartStores, inject_fault: InjectFault
) -> None:
    cluster = await start_stores(1)
    inject_fault("pwrite", "node1", code=errno.ENOSPC)
    with pytest.raises(DiskFullError, match="No space left"):
        await cluster["node1"].append("model", [_DATA])


async def test_watermark_stops_payloads_but_not_checkpoints(start_stores: StartStores) -> None:
    cluster = await start_stores()
    for name in ("node1", "node2"):
        await cluster.stop_node(name)
        await cluster.start_node(name, _FULL_DISK)
    assert not cluster["node1"].has_free_space()
    assert cluster["node1"].get_status().days_until_full == 0
    with pytest.raises(DiskFullError, match="reserved_disk_bytes"):
        await cluster["node1"].append("payload", [_DATA])
    with pytest.raises(UnavailableError, match="reserved_disk_bytes"):
        await cluster["node3"].append("payload", [_DATA])
    extent = await cluster.append_to_all_holders("node1", "model", [_DATA])
    assert cluster.list_copies(extent) == VOTERS


async def test_stopping_peer_refuses_writes(start_stores: StartStores) -> None:
    cluster = await start_stores()
    await cluster["node2"].close()
    await cluster["node3"].close()
    with pytest.raises(UnavailableError, match="this node is stopping"):
        await cluster["node1"].append("payload", [_DATA])


async def test_dead_peer_costs_one_new_file(start_stores: StartStores) -> None:
    cluster = await start_stores()
    await cluster.stop_node("node3")
    extents = [await cluster["node1"].append("payload", [_DATA]) for _ in range(20)]
    assert len({extent.file_name for extent in extents}) <= 2
    assert cluster["node1"].get_status().failing_nodes == ["node3"]


async def test_dead_peer_is_not_contacted_for_every_append(
    start_stores: StartStores, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(write_queue, "_RETRY_DELAY_SECONDS", 1e6)
    cluster = await start_stores()
    await cluster.stop_node("node3")
    store = cluster["node1"]
    await store.append("payload", [_DATA])
    await wait_until_async(lambda: store.get_status().failing_nodes)
    write_blocks, contacted_names = remote.RemoteDisks.write_blocks, set()

    async def record_write(disks: remote.RemoteDisks, member: Member, *arguments: Any) -> None:
        contacted_names.add(member.name)
        await write_blocks(disks, member, *arguments)

    monkeypatch.setattr(remote.RemoteDisks, "write_blocks", record_write)
    await store.append("payload", [_DATA])
    assert contacted_names == {"node2"}


async def test_returned_peer_is_used_when_the_other_one_dies(start_stores: StartStores) -> None:
    cluster = await start_stores()
    await cluster.stop_node("node3")
    await cluster["node1"].append("payload", [_DATA])
    await cluster.start_node("node3")
    await cluster.stop_node("node2")
    appends = (cluster["node1"].append("payload", [_DATA]) for _ in range(10))
    for extent in await asyncio.gather(*appends):
        assert cluster.list_copies(extent) == ["node1", "node3"]


@pytest.mark.parametrize("failed_names", [("node2", "node3"), ("node1", "node3")])
async def test_refused_payloads_do_not_fill_the_last_working_disk(
    start_stores: StartStores, inject_fault: InjectFault, failed_names: tuple[str, str]
) -> None:
    cluster = await start_stores()
    failing_names = inject_fault("pwrite", *failed_names)
    (working_name,) = set(VOTERS) - failing_names
    for _ in range(10):
        with pytest.raises(UnavailableError, match="required_count=2"):
            await cluster["node1"].append("payload", [_DATA])
    failing_names.remove("node3")
    extent = await cluster["node1"].append("payload", [b"acknowledged"])
    assert cluster.list_copies(extent) == [working_name, "node3"]
    paths = (cluster.root / working_name).glob("payload-*")
    assert sum(path.read_bytes().count(_DATA) for path in paths) <= 1


async def test_paused_peer_delays_nothing_and_holds_bounded_memory(
    start_stores: StartStores, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(remote, "_BASE_TIMEOUT_SECONDS", 3600.0)
    cluster = await start_stores()
    cluster.pause_node("node3")
    extents = await asyncio.gather(
        *(cluster["node1"].append("payload", [_DATA]) for _ in range(100))
    )
    assert len({extent.offset for extent in extents}) == 100
    await wait_until_async(lambda: cluster.nodes["node3"].server.waiting_count >= 32)
    assert cluster.nodes["node3"].server.waiting_count == 32


async def test_caller_may_overwrite_its_memory_after_the_append(start_stores: StartStores) -> None:
    cluster, data = await start_stores(), bytearray(_DATA)
    cluster.pause_node("node3")
    extent = await cluster["node1"].append("payload", [data])
    data[:] = bytes(len(data))
    cluster.resume_node("node3")
    await wait_until_async(lambda: cluster.list_copies(extent) == VOTERS)


async def test_dead_successors_are_replaced_and_used_again(start_stores: StartStores) -> None:
    cluster = await start_stores(5)
    await cluster.stop_node("node2")
    await cluster.stop_node("node3")
    extent = await cluster["node1"].append("payload", [_DATA])
    assert extent.holders == ("node1", "node4", "node5")
    await cluster.start_node("node2")
    await cluster.start_node("node3")
    while (await cluster["node1"].append("payload", [b"x"])).holders != tuple(VOTERS):
        await asyncio.sleep(0.2)


async def test_checkpoint_of_any_writer_goes_to_the_voters(start_stores: StartStores) -> None:
    cluster = await start_stores(5)
    extent = await cluster.append_to_all_holders("node5", "model", [_DATA])
    assert cluster.list_copies(extent) == VOTERS


async def test_small_segments_share_a_file_until_it_is_full(start_stores: StartStores) -> None:
    store = (await start_stores(1, max_file_bytes=3 * 4096))["node1"]
    extents = [await store.append("payload", [b"x"]) for _ in range(4)]
    assert [extent.offset for extent in extents] == [0, 4096, 8192, 0]
    assert [extent.file_number for extent in extents] == [0, 0, 0, 1]


async def test_file_rolls_by_age(start_stores: StartStores) -> None:
    store = (await start_stores(1, max_file_age_seconds=0.01))["node1"]
    first = await store.append("payload", [b"x"])
    await asyncio.sleep(0.02)
    assert (await store.append("payload", [b"x"])).file_name != first.file_name


async def test_file_rolls_before_the_erasure_age(start_stores: StartStores) -> None:
    store = (await start_stores(1))["node1"]
    first = await store.append("payload", [b"x"])
    await asyncio.sleep(0.02)
    store.writer.allocator.set_erasure_age(0)
    assert (await store.append("payload", [b"x"])).file_name == first.file_name
    store.writer.allocator.set_erasure_age(0.04)
    assert (await store.append("payload", [b"x"])).file_name != first.file_name


async def test_writer_with_an_old_disk_reuses_no_name(start_stores: StartStores) -> None:
    cluster = await start_stores()
    first = await cluster.append_to_all_holders("node1", "payload", [_DATA])
    await cluster.stop_node("node1")
    cluster.erase_disk("node1")
    await cluster.start_node("node1")
    second = await cluster.append_to_all_holders("node1", "payload", [b"other"])
    assert second.file_name != first.file_name
    assert await cluster["node1"].read(first) == _DATA


async def test_directory_is_synced_once_per_file(
    start_stores: StartStores, monkeypatch: pytest.MonkeyPatch
) -> None:
    store, function, modes = (await start_stores(1))["node1"], os.fsync, []
    monkeypatch.setattr(
        os, "fsync", lambda number: (modes.append(os.fstat(number).st_mode), function(number))
    )
    for _ in range(3):
        await store.append("payload", [_DATA])
    assert list(map(stat.S_ISDIR, modes)) == [True]


async def test_file_system_without_direct_io_works(
    start_stores: StartStores, monkeypatch: pytest.MonkeyPatch
) -> None:
    store, function = (await start_stores(1))["node1"], os.open

    def open_without_direct_io(path: str, flags: int, *arguments: int, **options: int) -> int:
        if flags & os.O_DIRECT:
            raise OSError(errno.EINVAL, os.strerror(errno.EINVAL))
        return function(path, flags, *arguments, **options)

    monkeypatch.setattr(os, "open", open_without_direct_io)
    assert store.read_local(await store.append("payload", [_DATA])) == _DATA


@pytest.mark.parametrize("function_name", ["pwrite", "preadv"])
async def test_file_system_with_sectors_above_the_block_size_works(
    start_stores: StartStores, monkeypatch: pytest.MonkeyPatch, function_name: str
) -> None:
    """There, `open` accepts O_DIRECT, and then each read and write is misaligned."""
    store, function = (await start_stores(1))["node1"], getattr(os, function_name)

    def refuse_direct_io(descriptor: int, *arguments: object) -> int:
        if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_DIRECT:
            raise OSError(errno.EINVAL, os.strerror(errno.EINVAL))
        return function(descriptor, *arguments)

    monkeypatch.setattr(os, function_name, refuse_direct_io)
    assert store.read_local(await store.append("payload", [_DATA])) == _DATA


@pytest.mark.parametrize("is_confirmed", [False, True])
async def test_record_that_is_applied_during_the_append_releases_its_file(
    start_stores: StartStores, monkeypatch: pytest.MonkeyPatch, is_confirmed: bool
) -> None:
    """A delegate appends the record after its fsync, although its confirmation is late or lost."""
    monkeypatch.setattr(remote, "_BASE_TIMEOUT_SECONDS", 3600.0 if is_confirmed else 2.0)
    cluster, extents = await start_stores(max_file_bytes=1), list[Extent]()
    cluster.pause_node("node2")
    await cluster.stop_node("node3")
    writer = cluster["node1"].writer
    append = asyncio.create_task(writer.append("payload", [_DATA], on_local_copy=extents.append))
    await wait_until_async(lambda: extents)
    cluster["node1"].observe_extents(extents)
    if is_confirmed:
        cluster.resume_node("node2")
        assert await append == extents[0]
    else:
        with pytest.raises(UnavailableError, match="1 of required_count=2"):
            await append
    assert writer.allocator.close_payload_files() == extents[0].file_number + 1


async def test_local_copy_that_ends_after_the_append_is_not_reported(
    start_stores: StartStores, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The segment's record would be delegated after its ordinary commit."""
    cluster, extents, is_released = await start_stores(), list[Extent](), asyncio.Event()
    writer, disk = cluster["node1"].writer, cluster["node1"].locations.disk
    write_blocks = disk.write_blocks

    async def write_late(*arguments: Any) -> None:
        await is_released.wait()
        await write_blocks(*arguments)

    monkeypatch.setattr(disk, "write_blocks", write_late)
    extent = await writer.append("payload", [_DATA], on_local_copy=extents.append)
    is_released.set()
    await disk.wait_for_write(extent)
    await writer.close()
    assert extents == []
