"""A burst of downloads of old versions is bounded, and does not delay the recent ones."""

import asyncio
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


async def test_stalled_read_of_a_sealed_version_delays_only_sealed_versions(
    start_maintained: StartMaintained, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(versions, "_CACHED_VERSION_RANGE", (1, 1))
    monkeypatch.setattr(checkpoints, "compute_digest", lambda _: bytes(32))
    cluster = await start_maintained(1)
    stalled, sealed, current = [await cluster.publish_version() for _ in range(3)]
    await cluster.seal_history()
    store, is_archive_working = cluster.stores["node1"], asyncio.Event()

    async def read_extent(extent: Extent) -> memoryview:
        if extent == stalled.training.extent:
            await is_archive_working.wait()
        return await store.read(extent)

    reader = SealReader(store.read)
    catalog = VersionCatalog(cluster.get_replica(), SimpleNamespace(read=read_extent), reader)
    read = asyncio.create_task(catalog.read_weights(stalled.version, stalled.training))
    await asyncio.sleep(0)
    with pytest.raises(UnavailableError, match="no read of a sealed version could start"):
        await catalog.read_weights(sealed.version, sealed.training)
    assert await catalog.read_weights(current.version, current.training)
    unsealed, _ = [await cluster.publish_version() for _ in range(2)]
    assert await catalog.read_weights(unsealed.version, unsealed.training)
    is_archive_working.set()
    assert await read
