"""A node stops writing a seal when it loses publication."""

import asyncio

import pytest

from fedpace.history.reader import read_sealed_state
from fedpace.ledger.records import ClaimRecord
from fedpace.server.publication.sealer import Sealer
from tests.support.waiting import wait_until_async


class BlockedSeal:
    """A seal of node2 whose second append does not finish until `unblocked` is set."""

    def __init__(self, cluster):
        self.cluster, self.unblocked = cluster, asyncio.Event()
        self.started_count, self.cancelled_count, self.extents = 0, 0, []
        store = cluster.stores["node2"]
        self._append, store.writer.append = store.writer.append, self._append_extent
        self.sealer = Sealer(cluster.get_replica("node2"), store, None)
        self.sealer._is_seal_due = lambda: True
        self.task = asyncio.create_task(self.sealer.seal_if_due())

    async def _append_extent(self, *arguments):
        self.started_count += 1
        if self.extents:
            try:
                await self.unblocked.wait()
            except asyncio.CancelledError:
                self.cancelled_count += 1
                raise
        self.extents.append(await self._append(*arguments))
        return self.extents[-1]


async def move_publication(cluster, node_name):
    assert await cluster.commit_record(ClaimRecord(node_name, cluster.metadata.publisher))


@pytest.fixture
async def cancelled_seal(start_maintained):
    cluster = await start_maintained()
    await cluster.publish_version()
    await move_publication(cluster, "node2")
    seal = BlockedSeal(cluster)
    try:
        await wait_until_async(lambda: seal.started_count == 2)
        await move_publication(cluster, "node1")
        await wait_until_async(lambda: seal.cancelled_count == 1)
        seal.unblocked.set()
        yield seal
    finally:
        seal.task.cancel()


async def test_former_publisher_writes_nothing_more_and_releases_its_draft(cancelled_seal):
    cluster = cancelled_seal.cluster
    seal = await cluster.seal_history()
    await wait_until_async(cancelled_seal.task.done)
    cancelled_seal.task.result()
    assert (cancelled_seal.started_count, cancelled_seal.sealer._draft) == (2, None)
    assert cluster.metadata.seals[1:] == [seal]


async def test_seal_resumes_with_its_files_when_publication_returns(cancelled_seal):
    cluster = cancelled_seal.cluster
    await cluster.collect_garbage()
    await move_publication(cluster, "node2")
    await wait_until_async(cancelled_seal.task.done)
    cancelled_seal.task.result()
    seal = cluster.get_replica("node2").state.get_last_seal()
    assert set(cancelled_seal.extents) == set(seal.get_extents())
    state = await read_sealed_state(cluster.stores["node3"].read, seal)
    assert (state.sequence, state.version) == (seal.sequence, 1)
