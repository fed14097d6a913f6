"""Erasure is never early, and status reports it whenever it is late."""

import time

import msgspec
import pytest

from fedpace.errors import FedpaceError, UnavailableError
from fedpace.extents.archive import Archive
from fedpace.ledger import records
from fedpace.ledger.settings import EvaluationSettings, RetentionSettings
from fedpace.maintenance import garbage, overdue_files, references
from fedpace.maintenance.erasure import Eraser
from fedpace.maintenance.erasure_delay import is_expired_by_wall_time, read_last_upload_time
from tests.extents.test_erasure import DAY_SECONDS, erase_through, publish_at_age, set_file_age
from tests.support.core import MemoryCoordinator
from tests.support.evaluations import build_evaluation
from tests.support.waiting import wait_until_async


def get_past_time(age_days):
    return time.time() - age_days * DAY_SECONDS


async def upload_at_age(cluster, age_days):
    """A reading in the same seal would show that the upload is backdated."""
    record, time_seconds = await cluster.write_segment(), get_past_time(age_days)
    assert await cluster.commit_record(msgspec.structs.replace(record, time_seconds=time_seconds))
    return record.extent


async def run_eraser(cluster):
    """The passes erase, and find the next seal."""
    eraser = Eraser(cluster.stores["node1"], cluster.get_replica())
    for _ in range(3):
        await eraser.erase_expired_seals()
    return eraser


async def check_deadline(cluster, erase_after_days):
    await cluster.set_retention(RetentionSettings(erase_after_days=erase_after_days))
    await (await run_eraser(cluster)).check_deadline()


async def test_expired_version_in_a_newer_seal_is_reported(start_maintained):
    cluster = await start_maintained(1)
    await cluster.upload_update()
    record = await cluster.write_publication()
    entry = msgspec.structs.replace(record.entry, time_seconds=get_past_time(40))
    await cluster.commit_record(msgspec.structs.replace(record, entry=entry))
    await publish_at_age(cluster, 0)
    await check_deadline(cluster, 41)
    with pytest.raises(FedpaceError, match=r"10 days late.*newer seal of version 2"):
        await check_deadline(cluster, 30)
    assert cluster.metadata.pruned_version == 0


async def test_idle_period_is_no_delay(start_maintained):
    cluster = await start_maintained(1)
    await upload_at_age(cluster, 40.01)
    _, seal = await publish_at_age(cluster, 40)
    await upload_at_age(cluster, 1.01)
    await publish_at_age(cluster, 1)
    await check_deadline(cluster, 30)
    assert cluster.metadata.erased_sequence == seal.sequence


@pytest.mark.parametrize("has_archive", [False, True])
async def test_update_that_was_pending_in_an_outage_delays_only_itself(
    start_maintained, tmp_path, has_archive
):
    (directory := tmp_path / "archive").mkdir()
    cluster, url = await start_maintained(1, max_file_bytes=1 << 20), str(directory)
    await cluster.seal_history()
    resolved, record = await cluster.upload_update(), await cluster.write_publication()
    entry = msgspec.structs.replace(record.entry, time_seconds=get_past_time(40.001))
    await cluster.commit_record(msgspec.structs.replace(record, entry=entry))
    pending, seal = await upload_at_age(cluster, 40), await cluster.seal_history()
    assert resolved.file_name == pending.file_name
    await cluster.get_replica().start_incarnation()
    _, last_seal = await publish_at_age(cluster, 1)
    if has_archive:
        await cluster.wait_for_archive(last_seal, url)
        await erase_through(cluster, seal, 30, url)
        await (await run_eraser(cluster)).erase_archives()
        assert await Archive(url).read_extent(resolved) is None
        assert await Archive(url).read_extent(pending) is not None
    else:
        set_file_age(cluster, resolved, 40)
        with pytest.raises(FedpaceError, match=r"10 days late.*newer seal"):
            await check_deadline(cluster, 30)
        await cluster.wait_for_copies([resolved], [])
        assert cluster.stores.list_copies(pending) == ["node1"]


async def test_delay_after_an_unmeasured_pause_is_reported(start_maintained):
    cluster = await start_maintained(1)
    await publish_at_age(cluster, 20)
    cluster.wall_offset_seconds = 20 * DAY_SECONDS
    await cluster.advance_time(0)
    with pytest.raises(FedpaceError, match=r"10 days late.*jump of the clock"):
        await check_deadline(cluster, 30)
    assert cluster.metadata.erased_sequence == 0


@pytest.mark.parametrize("is_reading_first", [False, True])
async def test_upload_that_a_resumed_node_backdates_counts_from_the_nearest_reading(
    start_maintained, is_reading_first
):
    cluster = await start_maintained(1)
    await cluster.seal_history()
    await cluster.advance_time(100 * is_reading_first)
    await upload_at_age(cluster, 40)
    await cluster.advance_time(100 * (not is_reading_first))
    seal = await cluster.seal_history()
    assert await read_last_upload_time(cluster.stores["node1"].read, seal) > time.time() - 120


@pytest.mark.parametrize("is_pruned_first", [False, True])
async def test_pending_update_does_not_expire_with_the_previous_version(
    start_maintained, tmp_path, is_pruned_first
):
    (directory := tmp_path / "archive").mkdir()
    cluster, url = await start_maintained(1, max_file_bytes=1), str(directory)
    expired, first_seal = await publish_at_age(cluster, 40)
    pending, seal = await upload_at_age(cluster, 5), await cluster.seal_history()
    for _ in range(2):
        _, last_seal = await publish_at_age(cluster, 1)
    await cluster.wait_for_archive(last_seal, url)
    if not is_pruned_first:
        await erase_through(cluster, seal, 30, url)
    for erase_after_days in (0, 30):
        await cluster.set_retention(RetentionSettings(url, 1, erase_after_days))
        await cluster.advance_retention()
    eraser = await run_eraser(cluster)
    for _ in range(2):  # The second pass sweeps.
        await eraser.erase_archives()
    assert cluster.metadata.erased_sequence >= first_seal.sequence
    assert await Archive(url).read_extent(expired) is None
    assert await Archive(url).read_extent(pending) is not None

    await cluster.set_retention(RetentionSettings(url, 1, 3))
    await wait_until_async(
        lambda: seal.sequence == cluster.metadata.erased_sequence < cluster.metadata.pruned_sequence
    )


async def test_pruning_resumes_at_the_former_age_while_erasure_is_off(start_maintained, tmp_path):
    (directory := tmp_path / "archive").mkdir()
    cluster, url = await start_maintained(1), str(directory)
    await cluster.seal_history()
    await upload_at_age(cluster, 5)
    await erase_through(cluster, seal := await cluster.seal_history(), 30, url)
    await cluster.wait_for_archive((await publish_at_age(cluster, 0))[1], url)
    await cluster.set_retention(RetentionSettings(url, 1))
    await cluster.advance_time(24 * DAY_SECONDS)
    await publish_at_age(cluster, 0)
    await cluster.advance_retention()
    assert cluster.metadata.pruned_sequence == seal.sequence
    await cluster.advance_time(2 * DAY_SECONDS)
    await cluster.advance_retention()
    assert cluster.metadata.pruned_sequence > seal.sequence


async def test_raised_age_does_not_stop_pruning(start_maintained, tmp_path):
    (directory := tmp_path / "archive").mkdir()
    cluster, url = await start_maintained(1), str(directory)
    await publish_at_age(cluster, 40.001)
    await upload_at_age(cluster, 40)
    seal = await cluster.seal_history()
    for _ in range(2):
        _, last_seal = await publish_at_age(cluster, 1)
    await cluster.wait_for_archive(last_seal, url)
    await erase_through(cluster, seal, 30, url)
    await cluster.set_retention(RetentionSettings(url, 1, 365))
    await cluster.advance_retention()
    assert cluster.metadata.pruned_sequence > seal.sequence


async def test_erased_model_leaves_a_file_that_was_repaired_recently(start_maintained):
    cluster = await start_maintained(1, max_file_bytes=1 << 20)
    erased = (await cluster.publish_version()).training.extent
    await publish_at_age(cluster, 4000)
    await cluster.set_retention(RetentionSettings(erase_after_days=3000))
    clock = cluster.get_replica().clock

    def advance_clock_and_check():
        clock.advance_to(clock.get_time() + 3600)
        return not cluster.stores.list_copies(erased)

    await wait_until_async(advance_clock_and_check)
    assert cluster.stores.list_copies(cluster.metadata.inference.extent) == ["node1"]


async def test_standby_sweeps_an_earlier_directory(start_maintained, tmp_path):
    """The publisher does not run, so it is as if it saw another directory at that path."""
    (directory := tmp_path / "unshared").mkdir()
    cluster, url = await start_maintained(1), str(directory)
    payload, seal = await publish_at_age(cluster, 40)
    await cluster.wait_for_archive(seal, url)
    assert await cluster.commit_record(records.ClaimRecord("node2", None))
    await cluster.set_retention(RetentionSettings(erase_after_days=30))
    for record in (
        records.EraseRecord(seal.sequence, seal.version, get_past_time(40)),
        records.ArchiveErasureRecord(url, seal.sequence, []),
    ):
        assert await cluster.commit_record(record)
    await Eraser(cluster.stores["node1"], cluster.get_replica()).erase_archives()
    assert await Archive(url).read_extent(payload) is None


async def test_lost_earlier_archive_does_not_stop_garbage_collection(start_maintained, tmp_path):
    for name in ("old", "new"):
        (tmp_path / name).mkdir()
    cluster = await start_maintained(1, max_file_bytes=1)
    pending = await cluster.upload_update()
    _, seal = await publish_at_age(cluster, 40, kept_count=1)
    await cluster.wait_for_archive(seal, str(tmp_path / "old"))
    await erase_through(cluster, seal, 30, str(tmp_path / "old"))
    await cluster.set_retention(RetentionSettings())
    payload, last_seal = await publish_at_age(cluster, 1)
    await cluster.stop_node("node1")
    (tmp_path / "old").rename(tmp_path / "lost")
    (cluster.stores.root / "node1" / seal.snapshot.file_name).unlink()
    await cluster.start_node("node1")
    await cluster.wait_for_archive(last_seal, str(tmp_path / "new"))
    await cluster.wait_for_copies([payload], [])
    with pytest.raises(FedpaceError):
        await cluster.collect_garbage()
    assert [cluster.stores.list_copies(item) for item in (payload, pending)] == [[], ["node1"]]


async def test_file_is_erased_although_many_later_ones_are_retained(start_maintained, monkeypatch):
    monkeypatch.setattr(references, "MAX_BUCKET_COUNT", 1)
    cluster = await start_maintained(1)
    expired, _ = await publish_at_age(cluster, 40)
    retained = [(await publish_at_age(cluster, 1))[0] for _ in range(8)]
    await cluster.set_retention(RetentionSettings(erase_after_days=30))
    await cluster.wait_for_copies([expired], [])
    assert all(cluster.stores.list_copies(extent) for extent in retained)


async def test_expired_file_that_no_job_deletes_is_reported(start_maintained, monkeypatch):
    monkeypatch.setattr(overdue_files, "CONFIRMATION_SECONDS", 0.0)
    monkeypatch.setattr(overdue_files, "_POLL_SECONDS", 0.1)
    cluster = await start_maintained(1)
    errors, pending = cluster.stores["node1"].status.errors, await cluster.upload_update()
    expired, _ = await publish_at_age(cluster, 40, kept_count=1)
    await publish_at_age(cluster, 1, kept_count=1)
    for extent in (pending, expired):
        set_file_age(cluster, extent, 40)
    with monkeypatch.context() as patch:
        patch.setattr(garbage.GarbageCollector, "is_garbage", lambda *_: False)
        await cluster.set_retention(RetentionSettings(erase_after_days=30))
        await wait_until_async(lambda: "file_erasure_deadline" in errors)
        assert "erasure is late" in errors["file_erasure_deadline"]
    await wait_until_async(lambda: not errors)
    assert [cluster.stores.list_copies(item) for item in (expired, pending)] == [[], ["node1"]]


async def test_archive_that_refuses_writes_is_still_erased(start_maintained, tmp_path, monkeypatch):
    (directory := tmp_path / "archive").mkdir()
    cluster, url = await start_maintained(1, max_file_bytes=1 << 20), str(directory)
    model = (await cluster.publish_version()).training.extent
    payload, seal = await publish_at_age(cluster, 40)
    await cluster.wait_for_archive((await publish_at_age(cluster, 1))[1], url)
    errors = cluster.stores["node1"].status.errors

    async def refuse_write(*_, **__):
        raise UnavailableError("the quota is exceeded")

    with monkeypatch.context() as patch:
        patch.setattr(Archive, "write_range", refuse_write)
        await erase_through(cluster, seal, 30, url)
        await wait_until_async(lambda: "quota" in errors.get("erasure_deadline", ""))
    assert await Archive(url).read_extent(payload) is None
    assert await Archive(url).read_extent(model) is not None  # Its object has needed weights.
    await Eraser(cluster.stores["node1"], cluster.get_replica()).erase_archives()
    assert await Archive(url).read_extent(model) is None


async def test_hook_keeps_only_the_expired_model_that_it_accepted(start_maintained, tmp_path):
    (directory := tmp_path / "archive").mkdir()
    cluster, url = await start_maintained(1), str(directory)
    await cluster.change_settings(evaluation=EvaluationSettings(hook="module:function"))
    withheld, accepted = await cluster.publish_version(), await cluster.publish_version()
    _, seal = await publish_at_age(cluster, 40)
    assert await cluster.commit_record(build_evaluation(cluster.metadata, accepted))
    await cluster.wait_for_archive((await publish_at_age(cluster, 1))[1], url)
    await erase_through(cluster, seal, 30, url)
    assert await Archive(url).read_extent(withheld.inference.extent) is None
    assert await Archive(url).read_extent(accepted.inference.extent) is not None


def test_object_from_within_a_confirmed_downtime_expires_by_its_own_age():
    metadata = MemoryCoordinator().state.metadata
    retention = RetentionSettings(erase_after_days=30)
    metadata.settings = msgspec.structs.replace(metadata.settings, retention=retention)
    for time_days, wall_days, boot_id in [
        (100, 100, "old"),
        (100.001, 125, "new"),
        (110.001, 135, "new"),
    ]:
        times = time_days * DAY_SECONDS, wall_days * DAY_SECONDS
        reading = records.ClockRecord(*times, boot_id, 0.0, follows_downtime=wall_days == 125)
        metadata.clock.add_reading(reading, reading.time_seconds, is_cluster=False)

    def list_expired_days():
        days = 99, 101, 104, 106, 124, 126
        return [day for day in days if is_expired_by_wall_time(metadata, day * DAY_SECONDS)]

    assert list_expired_days() == []
    metadata.clock.confirmed_seconds = 110 * DAY_SECONDS
    assert list_expired_days() == [99, 101, 104]
