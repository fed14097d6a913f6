"""Pruning may delete the start of a history while an export copies it."""

import json

import pytest

from fedpace.errors import UnavailableError
from fedpace.history.export import open_export, write_export
from fedpace.history.export_contents import check_export
from fedpace.history.reader import HistorySource, capture_history
from fedpace.ledger.settings import RetentionSettings
from tests.extents.test_erasure import erase_through, publish_at_age
from tests.support.waiting import wait_until_async


async def open_pruned_source(cluster, trigger_extent, later_seal_count=0):
    """Return a source whose first read of `trigger_extent` waits until that has been pruned."""
    replica, store = cluster.get_replica(), cluster.stores["node1"]

    async def read_extents(extents):
        if trigger_extent in extents and not cluster.metadata.pruned_sequence:
            for _ in range(later_seal_count):
                await cluster.publish_version()
                await cluster.seal_history()
            await cluster.set_retention(RetentionSettings(prune_after_versions=1))
            await cluster.wait_for_copies([trigger_extent], [])
        return await store.read_extents(extents)

    async def read_pruned_sequence():
        return cluster.metadata.pruned_sequence

    history = capture_history(replica.state, replica.get_unsealed_records())
    return HistorySource(history, read_extents, read_pruned_sequence)


async def create_history(start_maintained):
    cluster = await start_maintained(1, max_file_bytes=1)
    payload, seals = await cluster.upload_update(), []
    for _ in range(3):
        await cluster.publish_version()
        seals.append(await cluster.seal_history())
    return cluster, payload, seals


@pytest.mark.parametrize("trigger", ["first snapshot", "payload"])
async def test_export_starts_at_the_seal_that_pruning_left(start_maintained, tmp_path, trigger):
    cluster, payload, seals = await create_history(start_maintained)
    extent = payload if trigger == "payload" else cluster.metadata.seals[0].snapshot_metadata
    report = await write_export(await open_pruned_source(cluster, extent), tmp_path / "export")
    export = open_export(tmp_path / "export")
    assert (report.missing_extent_count, report.update_count) == (0, 1)
    assert export.history.pruned_sequence == seals[1].sequence
    await check_export(export, await export.read_final_state(), allow_missing=False)


async def test_export_that_pruning_overtakes_names_the_cause(start_maintained, tmp_path):
    cluster, payload, _ = await create_history(start_maintained)
    source = await open_pruned_source(cluster, payload, later_seal_count=2)
    with pytest.raises(UnavailableError, match="retention deleted the history"):
        await write_export(source, tmp_path / "export")


def add_current_history(cluster, source):
    async def read_current_history():
        replica = cluster.get_replica()
        return capture_history(replica.state, replica.get_unsealed_records())

    return source._replace(read_current_history=read_current_history)


async def test_export_that_pruning_overtakes_starts_again(start_maintained, tmp_path):
    cluster, payload, _ = await create_history(start_maintained)
    source = await open_pruned_source(cluster, payload, later_seal_count=2)
    report = await write_export(add_current_history(cluster, source), tmp_path / "export")
    assert (report.version, report.missing_extent_count) == (cluster.metadata.version, 0)


async def test_unavailable_policy_state_is_omitted_once_superseded(start_maintained, tmp_path):
    cluster, _, _ = await create_history(start_maintained)
    source = add_current_history(cluster, await open_pruned_source(cluster, None))

    async def read_extents(extents):
        if source.history.policy_state in extents:
            raise UnavailableError("a holder is down")
        return await cluster.stores["node1"].read_extents(extents)

    source = source._replace(read_extents=read_extents)
    with pytest.raises(UnavailableError, match="a holder is down"):
        await write_export(source, tmp_path / "current")
    await cluster.publish_version()
    assert (await write_export(source, tmp_path / "export")).missing_extent_count == 0
    assert open_export(tmp_path / "export").history.policy_state is None


async def test_export_lists_the_erasure_steps_of_pruned_seals(start_maintained, tmp_path):
    (directory := tmp_path / "archive").mkdir()
    cluster, expected = await start_maintained(1), []
    for age_days in (60, 50, 40):
        _, seal = await publish_at_age(cluster, age_days)
        await erase_through(cluster, seal, 30, str(directory))
        expected += [("erase", seal.sequence), ("archive_erasure", seal.sequence)]
    await write_export(await open_pruned_source(cluster, None), tmp_path / "export")
    lines = (tmp_path / "export/records.jsonl").read_text().splitlines()
    records = [json.loads(line)["record"] for line in lines]
    steps = [item for item in records if item["type"] in ("erase", "archive_erasure")]
    assert [(item["type"], item["sequence"]) for item in steps] == expected


async def test_export_that_is_always_overtaken_keeps_the_last_seal(start_maintained, tmp_path):
    cluster, _, _ = await create_history(start_maintained)
    source = add_current_history(cluster, await open_pruned_source(cluster, None))
    await cluster.set_retention(RetentionSettings(prune_after_versions=3))

    async def read_extents(extents):
        """Reading a sealed payload takes as long as retention keeps it."""
        replica = cluster.get_replica()
        if payloads := [item for item in extents if item.file_name.startswith("payload")]:
            sequence = replica.state.sequence
            for _ in range(5):
                await cluster.publish_version()
                await cluster.seal_history()
            await cluster.wait_for_copies(payloads, [])
            await wait_until_async(lambda: cluster.metadata.pruned_sequence > sequence)
        return await cluster.stores["node1"].read_extents(extents)

    report = await write_export(source._replace(read_extents=read_extents), tmp_path / "export")
    assert report.losses[0].startswith(f"the export starts only at version={report.version}")
    export = open_export(tmp_path / "export")
    await check_export(export, await export.read_final_state(), allow_missing=False)
