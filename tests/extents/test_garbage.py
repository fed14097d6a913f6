from unittest.mock import AsyncMock

import pytest

from fedpace.errors import CorruptionError, UnavailableError
from fedpace.extents import allocation
from fedpace.extents.names import FileName
from fedpace.ledger import records
from fedpace.ledger.records import Seal
from fedpace.ledger.settings import EvaluationSettings, RetentionSettings
from fedpace.maintenance import garbage
from tests.support.evaluations import build_evaluation
from tests.support.extent_cluster import VOTERS
from tests.support.maintained_cluster import MaintainedCluster, StartMaintained
from tests.support.waiting import wait_until_async


async def _prune_at(cluster: MaintainedCluster, seal: Seal) -> None:
    await cluster.publish_version()
    await cluster.set_retention(RetentionSettings(prune_after_versions=1))
    await wait_until_async(
        lambda: all(
            cluster.get_replica(name).state.metadata.pruned_sequence == seal.sequence
            for name in VOTERS
        )
    )


async def test_by_default_nothing_referenced_is_deleted(start_maintained: StartMaintained) -> None:
    cluster = await start_maintained()
    extents = [cluster.metadata.inference.extent, *cluster.metadata.get_last_seal().get_extents()]
    for _ in range(3):
        extents += [
            await cluster.upload_update("node2"),
            (await cluster.publish_version()).training.extent,
        ]
        extents += (await cluster.seal_history()).get_extents()
    for name in VOTERS:
        await cluster.stop_node(name)
        await cluster.start_node(name)
    await cluster.commit_record(records.ClaimRecord("node1", None))
    await cluster.wait_for_copies(extents, VOTERS)
    await cluster.collect_garbage()
    assert all(cluster.stores.list_copies(extent) == VOTERS for extent in extents)


async def test_publications_do_not_close_the_file_of_a_pending_rollback(
    start_maintained: StartMaintained,
) -> None:
    cluster = await start_maintained()
    extent = await cluster.stores["node1"].append("rollback", [b"weights"])
    for _ in range(3):
        await cluster.publish_version()
    await cluster.wait_for_copies([extent], VOTERS)
    await cluster.collect_garbage()
    assert cluster.stores.list_copies(extent) == VOTERS


async def test_uncommitted_data_is_deleted_only_after_the_fence(
    start_maintained: StartMaintained,
) -> None:
    cluster = await start_maintained()
    await cluster.publish_version()
    segment, store = await cluster.write_segment(), cluster.stores["node1"]
    extents = [segment.extent, *(await cluster.write_publication()).get_extents()]
    extents += [await store.append("snapshot", [b"a"]), await store.append("ledger", [b"b"])]
    await cluster.wait_for_copies(extents, VOTERS)
    await cluster.collect_garbage()
    assert all(cluster.stores.list_copies(extent) == VOTERS for extent in extents)

    cluster.stop_following("node3")
    await cluster.get_replica().start_incarnation()
    await cluster.wait_for_copies(extents, ["node3"])
    await cluster.collect_garbage()
    assert all(cluster.stores.list_copies(extent) == ["node3"] for extent in extents)
    assert not await cluster.commit_record(segment)


async def test_lagging_node_keeps_files_of_an_incarnation_that_it_has_not_seen(
    start_maintained: StartMaintained,
) -> None:
    cluster = await start_maintained()
    cluster.stop_following("node3")
    await cluster.get_replica().start_incarnation()
    extents = [await cluster.upload_update(), *(await cluster.publish_version()).get_extents()]
    await cluster.wait_for_copies(extents, VOTERS)
    await cluster.collect_garbage()
    assert all(cluster.stores.list_copies(extent) == VOTERS for extent in extents)


async def test_unreadable_seal_stops_all_deletion(start_maintained: StartMaintained) -> None:
    cluster = await start_maintained(1)
    extent = await cluster.upload_update()
    await cluster.publish_version()
    seal = await cluster.seal_history()
    cluster.stores.corrupt_copy("node1", seal.spans)
    await cluster.collect_garbage()  # The records take the place of the spans.
    cluster.stores.corrupt_copy("node1", seal.records)
    await cluster.stop_node("node1")
    await cluster.start_node("node1")
    await wait_until_async(lambda: "garbage" in cluster.stores["node1"].get_status().errors)
    with pytest.raises(CorruptionError):
        await cluster.collect_garbage()
    assert cluster.stores.list_copies(extent) == ["node1"]


async def test_unknown_files_are_left_alone(start_maintained: StartMaintained) -> None:
    cluster = await start_maintained(1)
    path = cluster.stores.root / "node1" / "state-notes.txt"
    path.write_text("from an operator")
    await cluster.collect_garbage()
    assert path.exists()


async def test_policy_state_stays_until_both_domains_have_the_next_version(start_maintained):
    cluster, confirm = await start_maintained(), AsyncMock(side_effect=UnavailableError("it lags"))
    for name in VOTERS:
        cluster.get_replica(name).confirm_applied_records = confirm
    state = (await cluster.publish_version()).policy_state
    await cluster.wait_for_copies([state], VOTERS)
    await cluster.publish_version()
    await cluster.collect_garbage()
    assert cluster.stores.list_copies(state) == VOTERS
    confirm.side_effect = None
    await cluster.wait_for_copies([state], [])


async def test_only_superseded_policy_states_are_deleted(start_maintained: StartMaintained) -> None:
    cluster = await start_maintained()
    entries = [await cluster.publish_version() for _ in range(3)]
    await cluster.upload_update()
    entries.append((await cluster.write_publication()).entry)
    states = [entry.policy_state for entry in entries if entry.policy_state]
    await cluster.wait_for_copies(states[:2], [])
    await cluster.collect_garbage()
    assert [cluster.stores.list_copies(extent) for extent in states[2:]] == [VOTERS, VOTERS]


async def test_pruning_keeps_what_replay_and_receipts_need(
    start_maintained: StartMaintained,
) -> None:
    cluster = await start_maintained()
    offered = cluster.metadata.inference.extent
    await cluster.change_settings(evaluation=EvaluationSettings(hook="module:function"))
    pruned = [
        await cluster.upload_update("node2"),
        (await cluster.publish_version()).training.extent,
    ]
    old_seal = await cluster.seal_history()
    pruned.append(old_seal.snapshot)
    pending_at_seal = await cluster.upload_update("node3")
    current_at_seal = await cluster.publish_version(kept_count=1)
    seal = await cluster.seal_history()
    later = [
        await cluster.upload_update("node2"),
        (await cluster.publish_version()).training.extent,
    ]
    accepted = build_evaluation(cluster.metadata, cluster.metadata.versions[3])
    assert await cluster.commit_record(accepted)
    await _prune_at(cluster, seal)

    await cluster.wait_for_copies(pruned, [])
    await cluster.collect_garbage()
    kept = [offered, pending_at_seal, current_at_seal.training.extent, *later]
    kept += [current_at_seal.inference.extent, *seal.get_extents(), *old_seal.get_ledger_extents()]
    assert [cluster.stores.list_copies(extent) for extent in kept] == [VOTERS] * len(kept)

    await cluster.stop_node("node3")
    cluster.stores.erase_disk("node3")
    await cluster.start_node("node3")
    await cluster.wait_for_copies(kept, VOTERS)
    await wait_until_async(lambda: not cluster.stores["node3"].get_status().is_repairing)
    assert cluster.stores["node3"].get_status().lost_count == 0
    assert cluster.stores.list_copies(old_seal.snapshot) == []


async def test_model_of_a_rollback_outlives_its_version(start_maintained: StartMaintained) -> None:
    cluster = await start_maintained()
    restored, other, _ = [await cluster.publish_version() for _ in range(3)]
    seal = await cluster.seal_history()
    assert await cluster.commit_record(cluster.build_rollback(restored))
    await _prune_at(cluster, seal)
    await cluster.wait_for_copies([other.training.extent], [])
    await cluster.collect_garbage()
    assert cluster.stores.list_copies(restored.training.extent) == VOTERS
    assert not await cluster.commit_record(cluster.build_rollback(other))


async def test_late_evaluation_cannot_offer_a_pruned_model(
    start_maintained: StartMaintained,
) -> None:
    cluster = await start_maintained()
    await cluster.change_settings(evaluation=EvaluationSettings(hook="module:function"))
    evaluated, _ = [await cluster.publish_version() for _ in range(2)]
    await _prune_at(cluster, await cluster.seal_history())
    record = build_evaluation(cluster.metadata, evaluated)
    assert not await cluster.commit_record(record)


async def test_snapshot_that_the_manifest_names_is_not_pruned(
    start_maintained: StartMaintained,
) -> None:
    cluster = await start_maintained()
    await cluster.publish_version()
    manifest_seal = await cluster.seal_history()
    await cluster.publish_version()
    await _prune_at(cluster, await cluster.seal_history(trims=False))
    await cluster.collect_garbage()
    assert cluster.stores.list_copies(manifest_seal.snapshot) == VOTERS


async def test_segment_of_a_paused_writer_is_refused_once_its_file_is_closed(
    start_maintained: StartMaintained, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(allocation, "COMMIT_TIMEOUT_SECONDS", 3600.0)
    cluster = await start_maintained()
    committed = await cluster.upload_update("node2")
    late_record = await cluster.write_segment("node2")
    await cluster.publish_version()
    await _prune_at(cluster, await cluster.seal_history())
    await cluster.wait_for_copies([committed], [])
    await cluster.collect_garbage()
    assert cluster.stores.list_copies(late_record.extent) == VOTERS

    monkeypatch.setattr(allocation, "COMMIT_TIMEOUT_SECONDS", 0.0)
    await cluster.wait_for_copies([late_record.extent], [])
    assert not await cluster.commit_record(late_record)


async def test_file_that_is_still_written_is_not_pruned(start_maintained: StartMaintained) -> None:
    cluster = await start_maintained(max_file_bytes=1 << 20)
    await cluster.upload_update("node2")
    await cluster.publish_version()
    await _prune_at(cluster, await cluster.seal_history())
    record = await cluster.write_segment("node2")
    await cluster.collect_garbage()
    assert await cluster.commit_record(record)
    assert len(cluster.stores.list_copies(record.extent)) >= 2


def test_highest_file_numbers_do_not_grow_with_the_starts_of_a_node() -> None:
    numbers = garbage._HighestNumbers()
    # A rollback refers to a file of an earlier incarnation.
    for incarnation, number in [*((index, 5) for index in range(100)), (3, 9)]:
        numbers.add_file(str(FileName("model", "node1", incarnation, "abcdabcd", number)))
    assert len(numbers) == 1
    closed = [
        (incarnation, number)
        for incarnation in (99, 100)
        for number in (4, 5, 6)
        if numbers.is_closed(FileName("model", "node1", incarnation, "abcdabcd", number))
    ]
    assert closed == [(99, 4)]
