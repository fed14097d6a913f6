"""A burst of downloads of old versions is bounded, and does not delay the recent ones."""

import asyncio
from pathlib import Path
from types import SimpleNamespace

import pytest

from fedpace.errors import UnavailableError
from fedpace.history import checkpoints
from fedpace.history.seal_reader import SealReader
from fedpace.ledger.records import Extent
from fedpace.runtime import slots
from fedpace.server.replica import versions
from fedpace.server.replica.versions import VersionCatalog
from tests.support.maintained_cluster import StartMaintained
from tests.support.waiting import wait_until_async


@pytest.fixture(autouse=True)
def one_slot_without_waiting(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(slots, "_READ_SLOT_COUNT", 1)
    monkeypatch.setattr(slots, "_MAX_READ_WAIT_SECONDS", 0)


async def test_lookups_of_sealed_versions_are_bounded(start_maintained: StartMaintained) -> None:
    cluster = await start_maintained(1)
    entries = [await cluster.publish_version() for _ in range(3)]
    await cluster.seal_history()
    seals, is_disk_working = cluster.metadata.seals, asyncio.Event()

    async def read_extent(extent: Extent) -> memoryview:
        await is_disk_working.wait()
        return await cluster.stores["node1"].read(extent)

    reader = SealReader(read_extent)
    lookup = asyncio.create_task(reader.find_version_at_or_before(seals, 2))
    await asyncio.sleep(0)
    with pytest.raises(UnavailableError, match="no lookup of a sealed version could start"):
        await asyncio.wait_for(reader.find_version_at_or_before(seals, 1), 10)
    is_disk_working.set()
    assert await lookup == entries[1]


async def test_stalled_read_of_an_archived_version_delays_only_those_without_a_local_copy(
    start_maintained: StartMaintained, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    monkeypatch.setattr(versions, "_CACHED_VERSION_RANGE", (1, 1))
    monkeypatch.setattr(checkpoints, "compute_digest", lambda _: bytes(32))
    (directory := tmp_path / "archive").mkdir()
    cluster = await start_maintained(1)
    initial = cluster.metadata.versions[0]  # Replay starts here, so the node keeps it.
    stalled, archived, _ = [await cluster.publish_version() for _ in range(3)]
    await cluster.wait_for_archive(await cluster.seal_history(), str(directory))
    await cluster.wait_for_copies([stalled.training.extent, archived.training.extent], [])
    sealed = await cluster.publish_version()
    directory.rename(tmp_path / "unmounted")
    await cluster.seal_history()
    unsealed, current = [await cluster.publish_version() for _ in range(2)]
    store, has_started, is_archive_working = (
        cluster.stores["node1"],
        asyncio.Event(),
        asyncio.Event(),
    )

    async def read_extent(extent: Extent) -> memoryview:
        if extent != stalled.training.extent:
            return await store.read(extent)
        has_started.set()
        await is_archive_working.wait()
        return memoryview(b"weights")

    stalling_store = SimpleNamespace(read=read_extent, locations=store.locations)
    catalog = VersionCatalog(cluster.get_replica(), stalling_store, SealReader(store.read))
    read = asyncio.create_task(catalog.read_weights(stalled.version, stalled.training))
    await wait_until_async(has_started.is_set)
    for entry in (initial, sealed, unsealed, current):
        assert await catalog.read_weights(entry.version, entry.training)
    with pytest.raises(UnavailableError, match="no read of an archived version could start"):
        await catalog.read_weights(archived.version, archived.training)
    is_archive_working.set()
    assert await read == b"weights"
