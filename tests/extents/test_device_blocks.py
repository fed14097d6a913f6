"""A large device table is sealed as several extents, while uploads continue."""

from fedpace.history import sealing
from fedpace.history.reader import read_sealed_state
from fedpace.ledger import records
from fedpace.ledger.settings import RetentionSettings
from fedpace.ledger.snapshot import are_states_equal
from tests.support.extent_cluster import VOTERS


async def test_blocks_are_restored_retained_and_pruned_with_their_snapshot(
    start_maintained, monkeypatch
):
    monkeypatch.setattr(sealing, "DEVICE_BLOCK_ROW_COUNT", 2)
    cluster = await start_maintained()
    for _ in range(7):
        await cluster.upload_update()
    replica, store = cluster.get_replica(), cluster.stores["node1"]
    expected_rows = replica.state.devices.get_rows().tobytes()
    contents = sealing.capture_seal_contents(replica.state, replica.get_unsealed_records())
    await cluster.upload_update()
    seal = await sealing.write_seal(contents, None, store)
    assert await cluster.commit_record(records.SealRecord("node1", replica.incarnation, seal))
    await cluster.collect_garbage()
    assert len(seal.device_blocks) == 3
    await cluster.wait_for_copies(list(seal.device_blocks), VOTERS)
    assert (await read_sealed_state(store.read, seal)).devices.get_rows().tobytes() == expected_rows

    await cluster.publish_version()
    later_seal = await cluster.seal_history()
    await cluster.stop_node("node2")
    await cluster.start_node("node2")
    await cluster.publish_version()
    assert are_states_equal(cluster.get_replica("node2").state, replica.state)
    await cluster.set_retention(RetentionSettings(prune_after_versions=1))
    await cluster.wait_for_copies(list(seal.device_blocks), [])
    await cluster.wait_for_copies(list(later_seal.device_blocks), VOTERS)
