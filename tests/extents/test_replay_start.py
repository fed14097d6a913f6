"""Pruning and erasure leave the nodes able to confirm their copies during an archive outage."""

import shutil

import pytest

from fedpace.ledger.settings import RetentionSettings
from tests.extents.test_erasure import publish_at_age
from tests.support.waiting import wait_until_async


@pytest.fixture(params=["erasure", "pruning"])
async def archived(request, start_maintained, tmp_path):
    """Return a cluster, its archive, an old seal that only the archive has, and a retention."""
    (directory := tmp_path / "archive").mkdir()
    cluster = await start_maintained(1, max_scrub_interval_seconds=1e6)
    _, old_seal = await publish_at_age(cluster, 40)
    await cluster.wait_for_archive((await publish_at_age(cluster, 1))[1], str(directory))
    await cluster.wait_for_copies([old_seal.snapshot], [])
    retention = (
        RetentionSettings(str(directory), erase_after_days=30)
        if request.param == "erasure"
        else RetentionSettings(prune_after_versions=1)
    )
    return cluster, directory, old_seal, retention


async def assert_restart_confirms_all_copies(cluster):
    """`fedpace node wait` returns on this status."""
    sequence = cluster.metadata.sequence
    await cluster.stop_node("node1")
    await cluster.start_node("node1")
    store = cluster.stores["node1"]
    await wait_until_async(lambda: store.get_status().verified_sequence >= sequence)
    assert (store.get_status().missing_count, store.get_status().is_repairing) == (0, False)


def has_waited_or_moved(cluster):
    errors = cluster.stores["node1"].status.errors.values()
    return cluster.metadata.pruned_sequence or any("replay cannot start" in e for e in errors)


async def test_start_waits_for_an_archive_that_has_the_only_snapshot(archived, tmp_path):
    cluster, directory, old_seal, retention = archived
    directory.rename(tmp_path / "unmounted")
    await cluster.set_retention(retention)
    await wait_until_async(lambda: has_waited_or_moved(cluster))
    await assert_restart_confirms_all_copies(cluster)
    (tmp_path / "unmounted").rename(directory)
    await wait_until_async(lambda: cluster.metadata.pruned_sequence == old_seal.sequence)


async def test_outage_after_a_move_finds_the_start_on_the_nodes(archived, monkeypatch):
    cluster, directory, old_seal, retention = archived
    commit_record = cluster.get_replica().commit_record

    async def commit_and_lose_archive(record):
        if getattr(record, "sequence", None) == old_seal.sequence:
            shutil.rmtree(directory, ignore_errors=True)
        return await commit_record(record)

    monkeypatch.setattr(cluster.get_replica(), "commit_record", commit_and_lose_archive)
    await cluster.set_retention(retention)
    await wait_until_async(lambda: cluster.metadata.pruned_sequence == old_seal.sequence)
    await assert_restart_confirms_all_copies(cluster)


async def test_outage_does_not_delay_the_erasure_of_what_the_nodes_have(
    start_maintained, tmp_path, monkeypatch
):
    monkeypatch.setattr("fedpace.maintenance.erasure.Eraser._iterate_seals.__defaults__", (1,))
    (directory := tmp_path / "archive").mkdir()
    cluster = await start_maintained(1)
    _, old_seal = await publish_at_age(cluster, 50)
    await cluster.wait_for_archive((await publish_at_age(cluster, 45))[1], str(directory))
    await cluster.wait_for_copies([old_seal.snapshot], [])
    directory.rename(tmp_path / "unmounted")
    payload, _ = await publish_at_age(cluster, 40)
    await cluster.set_retention(RetentionSettings(str(directory), erase_after_days=30))
    await cluster.wait_for_copies([payload], [])
