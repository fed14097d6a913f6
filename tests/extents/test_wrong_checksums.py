"""A request's checksum is no evidence against a copy."""

import msgspec

from tests.support.waiting import wait_until_async


async def test_only_a_checksum_that_another_copy_has_shows_corruption(start_maintained):
    cluster = await start_maintained()
    intact, damaged = await cluster.upload_update(), await cluster.upload_update()
    await cluster.wait_for_copies([intact, damaged], list(cluster.stores.members))
    store, stores = cluster.stores["node1"], [cluster.stores[name] for name in intact.holders]
    wrong = msgspec.structs.replace(intact, checksum=intact.checksum ^ 1)
    assert await store.read_extents([wrong]) == [None]
    await wait_until_async(lambda: not any(item.repair_queue for item in stores))

    (cluster.stores.root / "node1" / damaged.file_name).write_bytes(b"x" * 8192)
    assert await store.read(damaged)
    await cluster.wait_for_copies([damaged], list(cluster.stores.members))
    assert [item.status.corrupt_count for item in stores] == [1, 0, 0]
