"""A large device table, with its labels, is sealed as several extents, while uploads continue."""

import pytest

from fedpace.history import sealing
from fedpace.history.reader import read_sealed_state
from fedpace.ledger import records
from fedpace.ledger.settings import RetentionSettings
from fedpace.ledger.snapshot import are_states_equal
from fedpace.rollout.labels import build_label_records
from tests.support.core import MemoryCoordinator
from tests.support.extent_cluster import VOTERS


async def test_blocks_are_restored_retained_and_pruned_with_their_snapshot(
    start_maintained, monkeypatch
):
    monkeypatch.setattr(sealing, "DEVICE_BLOCK_ROW_COUNT", 2)
    cluster = await start_maintained()
    for _ in range(7):
        await cluster.upload_update()
    replica, store = cluster.get_replica(), cluster.stores["node1"]
    changes = {f"meter-{index}": (f"region={index % 3}",) for index in range(40)}
    assert await cluster.commit_record(
        next(build_label_records(changes, replica.state.metadata.labels))
    )
    expected_rows = replica.state.devices.get_rows().tobytes()
    contents = sealing.capture_seal_contents(replica.state, replica.get_unsealed_records())
    await cluster.upload_update()
    seal = await sealing.write_seal(contents, None, store)
    assert await cluster.commit_record(records.SealRecord("node1", replica.incarnation, seal))
    await cluster.collect_garbage()
    assert len(seal.device_blocks) == 3
    assert len(seal.label_blocks) > 1
    await cluster.wait_for_copies([*seal.device_blocks, *seal.label_blocks], VOTERS)
    sealed_state = await read_sealed_state(store.read, seal)
    assert sealed_state.devices.get_rows().tobytes() == expected_rows
    assert {device_id: sealed_state.find_labels(device_id) for device_id in changes} == changes

    await cluster.publish_version()
    later_seal = await cluster.seal_history(reuses_blocks=False)
    await cluster.stop_node("node2")
    await cluster.start_node("node2")
    await cluster.publish_version()
    assert are_states_equal(cluster.get_replica("node2").state, replica.state)
    await cluster.set_retention(RetentionSettings(prune_after_versions=1))
    await cluster.wait_for_copies([*seal.device_blocks, *seal.label_blocks], [])
    await cluster.wait_for_copies([*later_seal.device_blocks, *later_seal.label_blocks], VOTERS)


@pytest.mark.parametrize(("format_version", "row_bytes"), [(2, 56), (3, 56), (4, 64)])
async def test_blocks_have_the_columns_of_their_format(
    start_stores, monkeypatch, format_version, row_bytes
):
    monkeypatch.setattr(sealing, "DEVICE_BLOCK_ROW_COUNT", 2)
    store = (await start_stores(1))["node1"]
    coordinator = MemoryCoordinator(format_version=format_version)
    coordinator.upload_updates(*((name, 0, 1.0) for name in "abcde"))
    state = coordinator.state
    seal = await sealing.write_seal(sealing.capture_seal_contents(state, []), None, store)
    assert [block.length for block in seal.device_blocks] == [2 * row_bytes, row_bytes]
    sealed_state = await read_sealed_state(store.read, seal)
    assert sealed_state.devices.get_rows().tobytes() == state.devices.get_rows().tobytes()
