"""Retention by age, on the nodes and in archives."""

import dataclasses
import os
import shutil
import time

import msgspec
import pytest

from fedpace.errors import UnavailableError
from fedpace.extents import archive
from fedpace.extents.archive import Archive
from fedpace.extents.names import parse_file_name
from fedpace.extents.runs import Span
from fedpace.ledger import records
from fedpace.ledger.settings import RetentionSettings, Settings
from fedpace.ledger.snapshot import encode_snapshot
from fedpace.maintenance import garbage
from fedpace.maintenance.archiver import Archiver
from fedpace.maintenance.erasure import Eraser
from fedpace.released.erasure_clock import ErasureClock
from tests.support.extent_cluster import VOTERS
from tests.support.waiting import wait_until_async

DAY_SECONDS = 86400


async def publish_at_age(cluster, age_days, kept_count=0):
    """Return the payload of a new version, and the version's seal."""
    payload = await cluster.upload_update()
    record = await cluster.write_publication(kept_count)
    time_seconds = cluster.get_replica().clock.get_time() - age_days * DAY_SECONDS
    entry = msgspec.structs.replace(record.entry, time_seconds=time_seconds)
    assert await cluster.commit_record(msgspec.structs.replace(record, entry=entry))
    return payload, await cluster.seal_history()


async def erase_through(cluster, seal, days, url):
    await cluster.set_retention(RetentionSettings(url, erase_after_days=days))
    await wait_until_async(
        lambda: cluster.metadata.get_archive_erasure(url).sequence >= seal.sequence
    )
    assert cluster.metadata.erased_sequence == cluster.metadata.pruned_sequence == seal.sequence


async def check_erasure(cluster, url):
    """Each payload has its own file. `pending` is resolved by the third version."""
    pending = await cluster.upload_update()
    first_payload, first_seal = await publish_at_age(cluster, 40, kept_count=1)
    second_payload, second_seal = await publish_at_age(cluster, 35, kept_count=1)
    second_entry = cluster.get_replica().state.get_current_entry()
    third_payload, third_seal = await publish_at_age(cluster, 20)
    fourth_payload, fourth_seal = await publish_at_age(cluster, 1)
    await cluster.wait_for_archive(fourth_seal, url)

    async def list_archived(extents):
        return [item for item in extents if await Archive(url).read_extent(item) is not None]

    expired = [first_payload, second_payload, first_seal.snapshot, first_seal.policy_state]
    needed = [pending, second_entry.training.extent, second_seal.snapshot, third_payload]
    permanent = [*first_seal.get_ledger_extents(), fourth_payload]
    assert await list_archived(expired) == expired
    await erase_through(cluster, second_seal, 30, url)
    assert await list_archived(expired + needed + permanent) == needed + permanent
    await cluster.wait_for_copies(expired, [])

    await cluster.stop_node("node1")  # The deferred objects are in the ledger, not in its memory.
    await cluster.start_node("node1")
    await erase_through(cluster, third_seal, 10, url)
    assert await list_archived(needed + permanent) == permanent
    await cluster.wait_for_copies(needed, [])


async def test_expired_data_leaves_the_archive_except_what_replay_needs(start_maintained, tmp_path):
    (tmp_path / "archive").mkdir()
    await check_erasure(await start_maintained(max_file_bytes=1), str(tmp_path / "archive"))


async def test_upload_that_follows_a_pass_is_erased_after_a_restart(start_maintained, tmp_path):
    (tmp_path / "archive").mkdir()
    cluster, url = await start_maintained(1, max_file_bytes=1), str(tmp_path / "archive")
    payload, first_seal = await publish_at_age(cluster, 40)
    _, second_seal = await publish_at_age(cluster, 20)
    await cluster.wait_for_archive(second_seal, url)
    content = await Archive(url).read_extent(payload)
    await erase_through(cluster, first_seal, 30, url)
    await cluster.stop_node("node1")
    await Archive(url).write_range(payload.file_name, payload.offset, memoryview(content))
    assert await Archive(url).read_extent(payload) is not None
    await cluster.start_node("node1")
    await erase_through(cluster, second_seal, 10, url)
    assert await Archive(url).read_extent(payload) is None


async def test_object_of_a_later_seal_in_the_same_file_is_kept(start_maintained, tmp_path):
    (directory := tmp_path / "archive").mkdir()
    cluster = await start_maintained(1)
    delayed = await cluster.write_segment()  # Before the first payload in the file.
    first_payload, first_seal = await publish_at_age(cluster, 40)
    assert await cluster.commit_record(delayed)
    second_payload, second_seal = await publish_at_age(cluster, 1)
    await cluster.wait_for_archive(second_seal, str(directory))
    start, end = first_payload.offset, first_payload.offset + first_payload.length
    temporary_path = directory / first_payload.file_name / f".{start:012d}-{end:012d}-0f.1234"
    temporary_path.write_bytes(b"from an interrupted upload")
    await erase_through(cluster, first_seal, 30, str(directory))
    archive = Archive(str(directory))
    assert await archive.read_extent(first_payload) is None and not temporary_path.exists()
    assert all([await archive.read_extent(item) for item in (delayed.extent, second_payload)])


async def test_unreachable_archive_delays_neither_the_nodes_nor_another_archive(
    start_maintained, tmp_path
):
    cluster = await start_maintained(max_file_bytes=1)
    payloads, directories = [], [tmp_path / "old", tmp_path / "new"]
    for directory in directories:
        directory.mkdir()
        payload, seal = await publish_at_age(cluster, 40)
        payloads.append(payload)
        await cluster.wait_for_archive(seal, str(directory))
    directories[0].rename(tmp_path / "unmounted")
    await erase_through(cluster, seal, 30, str(directories[1]))
    assert await Archive(str(directories[1])).read_extent(payloads[1]) is None
    await wait_until_async(lambda: "archive_erasure" in cluster.stores["node1"].status.errors)
    (tmp_path / "unmounted").rename(directories[0])
    await wait_until_async(lambda: not (directories[0] / payloads[0].file_name).exists())


@pytest.mark.parametrize("erase_after_days", [0, 50])
async def test_nothing_is_erased_before_its_age(start_maintained, erase_after_days):
    cluster = await start_maintained(max_file_bytes=1)
    payload, seal = await publish_at_age(cluster, 40)
    await cluster.set_retention(RetentionSettings(erase_after_days=erase_after_days))
    record = records.EraseRecord(
        seal.sequence, seal.version, cluster.get_replica().state.get_current_entry().time_seconds
    )
    assert not await cluster.commit_record(record)
    await cluster.advance_retention()
    await cluster.collect_garbage()
    assert cluster.stores.list_copies(payload) == VOTERS


async def test_jump_of_the_clock_erases_nothing_until_it_is_confirmed(start_maintained):
    cluster = await start_maintained(1, max_file_bytes=1)
    payload, seal = await publish_at_age(cluster, 20)
    await cluster.set_retention(RetentionSettings(erase_after_days=30))
    clock, errors = cluster.get_replica().clock, cluster.stores["node1"].status.errors
    cluster.wall_offset_seconds = 400 * DAY_SECONDS
    now_seconds = clock.get_time()
    reading = records.ClockRecord(now_seconds, now_seconds + 400 * DAY_SECONDS, "new", 0.0, True)
    assert await cluster.commit_record(reading)
    await wait_until_async(lambda: "390 days late" in errors.get("erasure_deadline", ""))
    assert "erase_after_days=0" in errors["erasure_deadline"]
    await cluster.collect_garbage()
    assert (cluster.metadata.pruned_sequence, cluster.stores.list_copies(payload)) == (0, ["node1"])

    await cluster.set_retention(RetentionSettings())
    await cluster.set_retention(RetentionSettings(erase_after_days=30))
    await wait_until_async(lambda: cluster.metadata.erased_sequence == seal.sequence)


def test_format_3_counts_the_first_day_of_a_jump_and_everything_after_it():
    clock, retention = ErasureClock(0.0), RetentionSettings(erase_after_days=30)
    for day in (0.5, 1, 401, 401.5, 401.25):
        clock.advance_to(day * DAY_SECONDS, retention)
    ages = [clock.compute_age_seconds(day * DAY_SECONDS) / DAY_SECONDS for day in (0, 400, 401.25)]
    assert ages == [2.5, 0.5, 0.25]


@pytest.mark.parametrize(
    ("previous", "changed", "expected_count"), [(0, 30, 1), (30, 7, 1), (7, 30, 0), (30, 0, 0)]
)
def test_shorter_retention_needs_a_confirmation(previous, changed, expected_count):
    before, after = (
        Settings(retention=RetentionSettings(erase_after_days=days)) for days in (previous, changed)
    )
    assert len(before.list_irreversible_effects(after)) == expected_count


async def test_object_that_starts_with_a_repeated_append_is_kept(start_maintained, tmp_path):
    (directory := tmp_path / "archive").mkdir()
    cluster, url = await start_maintained(1, max_file_bytes=1 << 20), str(directory)
    assert await cluster.commit_record(repeated := await cluster.write_segment())
    first_payload, first_seal = await publish_at_age(cluster, 40)
    assert await cluster.commit_record(repeated)
    second_payload, second_seal = await publish_at_age(cluster, 20)
    await cluster.wait_for_archive(second_seal, url)
    await erase_through(cluster, first_seal, 30, url)
    assert await Archive(url).read_extent(first_payload) is None
    assert await Archive(url).read_extent(second_payload) is not None
    await erase_through(cluster, second_seal, 10, url)
    assert not (directory / second_payload.file_name).exists()


async def test_late_object_is_erased_although_no_further_seal_expires(start_maintained, tmp_path):
    (directory := tmp_path / "archive").mkdir()
    cluster, url = await start_maintained(1), str(directory)
    payload, seal = await publish_at_age(cluster, 40)
    await cluster.wait_for_archive(seal, url)
    content = await Archive(url).read_extent(payload)
    await erase_through(cluster, seal, 30, url)
    await cluster.stop_node("node1")
    await Archive(url).write_range(payload.file_name, payload.offset, memoryview(content))
    await cluster.start_node("node1")
    await wait_until_async(lambda: not (directory / payload.file_name).exists())


async def test_archive_that_never_completed_a_share_is_erased(start_maintained, tmp_path):
    (directory := tmp_path / "archive").mkdir()
    cluster = await start_maintained(1)
    payload, seal = await publish_at_age(cluster, 40)
    (directory / seal.snapshot.file_name).touch()  # Fails the upload that follows the payload's.
    await cluster.set_retention(RetentionSettings(str(directory)))
    await wait_until_async(lambda: "archive" in cluster.stores["node1"].status.errors)
    assert (directory / payload.file_name).exists()
    await cluster.set_retention(RetentionSettings())
    await cluster.stop_node("node1")
    (directory / seal.snapshot.file_name).unlink()
    await cluster.start_node("node1")
    await cluster.set_retention(RetentionSettings(erase_after_days=30))
    await wait_until_async(lambda: not (directory / payload.file_name).exists())


async def test_archive_that_was_moved_does_not_fail_erasure(start_maintained, tmp_path):
    (directory := tmp_path / "old").mkdir()
    cluster = await start_maintained(1)
    payload, seal = await publish_at_age(cluster, 40)
    await cluster.wait_for_archive(seal, str(directory))
    url = str(directory.rename(tmp_path / "new"))
    await erase_through(cluster, seal, 30, url)
    await Eraser(cluster.stores["node1"], cluster.get_replica()).erase_archives()
    assert await Archive(url).read_extent(payload) is None


async def test_damaged_seal_does_not_block_the_erasure_of_others(start_maintained, tmp_path):
    (directory := tmp_path / "archive").mkdir()
    cluster, url = await start_maintained(1), str(directory)
    _, damaged_seal = await publish_at_age(cluster, 50)
    payload, seal = await publish_at_age(cluster, 40)
    await cluster.wait_for_archive(seal, url)
    for extent in (damaged_seal.records, damaged_seal.spans, damaged_seal.versions):
        cluster.stores.corrupt_copy("node1", extent)
        shutil.rmtree(directory / extent.file_name)
    await erase_through(cluster, seal, 30, url)
    assert await Archive(url).read_extent(payload) is None


async def test_former_publisher_fences_its_last_model_file(start_maintained):
    cluster = await start_maintained()
    await cluster.publish_version()
    await cluster.set_retention(RetentionSettings(erase_after_days=1e5))
    store, replica = cluster.stores["node1"], cluster.get_replica()
    assert not garbage.needs_fence(store, replica)
    assert await cluster.commit_record(records.ClaimRecord("node2", None))
    assert garbage.needs_fence(store, replica)
    await replica.start_incarnation()
    assert not garbage.needs_fence(store, replica)


async def write_object(directory, file_name, age_days):
    await Archive(str(directory)).write_range(file_name, 0, memoryview(b"payload"))
    set_age(directory / file_name, age_days)


def set_age(file_directory, age_days):
    for path in file_directory.iterdir():
        os.utime(path, (time.time() - age_days * DAY_SECONDS,) * 2)


async def test_object_of_history_that_an_import_dropped_is_erased(start_maintained, tmp_path):
    """The archiver stores a later process's payloads, whose records this ledger does not have."""
    (directory := tmp_path / "archive").mkdir()
    cluster, url = await start_maintained(1), str(directory)
    payload, seal = await publish_at_age(cluster, 40)
    await cluster.get_replica().start_incarnation()
    retained, last_seal = await publish_at_age(cluster, 1)
    await cluster.wait_for_archive(last_seal, url)
    await cluster.stop_node("node1")
    await cluster.start_node("node1")
    store, replica = cluster.stores["node1"], cluster.get_replica()
    expired, recent = [await store.append("payload", [b"payload"]) for _ in range(2)]
    for extent, age_days in ((expired, 31), (recent, 29)):
        await Archiver(store, replica)._archive_run(Archive(url), [extent], store.read)
        set_age(directory / extent.file_name, age_days)
    set_age(directory / retained.file_name, 31)  # As by a wrong clock of the archive.
    unmarked_name = str(parse_file_name(payload.file_name)._replace(number=99))
    foreign_name = "payload-node1-0-0123abcd-00000007"
    for name in (unmarked_name, foreign_name):
        await write_object(directory, name, 31)
    shutil.rmtree(next(directory.glob(f"owner-*-{parse_file_name(unmarked_name).token}")))

    await erase_through(cluster, seal, 30, url)
    await Eraser(store, replica).erase_archives()
    expected_names = {retained.file_name, recent.file_name, foreign_name}
    assert {path.name for path in directory.glob("payload-*")} == expected_names


@pytest.mark.parametrize("keeps_archive", [True, False])
async def test_import_erases_earlier_archives_only_if_it_keeps_the_archive(
    start_maintained, tmp_path, keeps_archive
):
    cluster, payloads = await start_maintained(1), []
    for directory in (directories := [tmp_path / "old", tmp_path / "new"]):
        directory.mkdir()
        payload, seal = await publish_at_age(cluster, 40)
        payloads.append(payload)
        await cluster.wait_for_archive(seal, str(directory))
    if not keeps_archive:
        await cluster.set_retention(RetentionSettings())
    members = list(cluster.metadata.members.values())
    assert await cluster.commit_record(records.RestoreRecord(0.0, members, None))
    await cluster.get_replica().start_incarnation()
    await erase_through(cluster, seal, 30, str(directories[1]))
    await Eraser(cluster.stores["node1"], cluster.get_replica()).erase_archives()
    assert (directories[0] / payloads[0].file_name).exists() != keeps_archive


async def test_retirement_of_an_archive_can_be_undone_after_an_import(start_maintained, tmp_path):
    (directory := tmp_path / "old").mkdir()
    (tmp_path / "new").mkdir()
    cluster, url = await start_maintained(1), str(tmp_path / "new")
    payload, seal = await publish_at_age(cluster, 40)
    await cluster.wait_for_archive(seal, str(directory))
    await cluster.set_retention(RetentionSettings(url, retired_archive_urls=(str(directory),)))
    members = list(cluster.metadata.members.values())
    assert await cluster.commit_record(records.RestoreRecord(0.0, members, None))
    await cluster.get_replica().start_incarnation()
    await erase_through(cluster, seal, 30, url)
    await Eraser(cluster.stores["node1"], cluster.get_replica()).erase_archives()
    assert not (directory / payload.file_name).exists()


async def test_archive_stays_retired_after_the_next_change(start_maintained, tmp_path):
    (directory := tmp_path / "first").mkdir()
    cluster = await start_maintained(1)
    _, seal = await publish_at_age(cluster, 50)
    await cluster.wait_for_archive(seal, str(directory))
    _, seal = await publish_at_age(cluster, 40)
    await cluster.wait_for_archive(seal, str(directory))
    await cluster.set_retention(RetentionSettings(str(directory.rename(tmp_path / "second"))))
    _, seal = await publish_at_age(cluster, 35)
    await cluster.wait_for_archive(seal, str(tmp_path / "second"))
    (tmp_path / "third").mkdir()
    await erase_through(cluster, seal, 30, str(tmp_path / "third"))
    await Eraser(cluster.stores["node1"], cluster.get_replica()).erase_archives()


def set_file_age(cluster, extent, age_days):
    for path in cluster.stores.root.glob(f"node*/{extent.file_name}"):
        os.utime(path, (time.time() - age_days * DAY_SECONDS,) * 2)


async def test_open_file_of_a_node_that_is_down_is_erased(start_maintained):
    cluster = await start_maintained(max_file_bytes=1 << 20)
    payload = await cluster.upload_update("node3")
    await cluster.wait_for_copies([payload], VOTERS)
    await cluster.stop_node("node3")
    await publish_at_age(cluster, 40)
    await cluster.set_retention(RetentionSettings(erase_after_days=30))
    set_file_age(cluster, payload, 40)
    await cluster.wait_for_copies([payload], ["node3"])


async def test_erased_model_leaves_the_file_and_object_of_live_ones(start_maintained, tmp_path):
    (directory := tmp_path / "archive").mkdir()
    cluster, url = await start_maintained(1, max_file_bytes=1 << 20), str(directory)
    erased = (await cluster.publish_version()).training.extent
    _, seal = await publish_at_age(cluster, 40)
    current = cluster.get_replica().state.get_current_entry().training.extent
    uncommitted = (await cluster.write_publication()).entry.training.extent
    assert erased.file_name == current.file_name == uncommitted.file_name
    await cluster.wait_for_archive(seal, url)
    await erase_through(cluster, seal, 30, url)
    assert await Archive(url).read_extent(erased) is None
    assert cluster.stores.list_copies(erased) == ["node1"]
    set_file_age(cluster, erased, 40)
    await cluster.wait_for_copies([erased], [])
    live = [current, cluster.metadata.inference.extent]
    assert all(cluster.stores.list_copies(item) == ["node1"] for item in [*live, uncommitted])
    assert await Archive(url).read_extent(current) is not None
    assert cluster.stores["node1"].status.repaired_count == 0


@pytest.mark.xfail(
    strict=True,
    raises=FileExistsError,
    reason="without a marker or an archived seal, the object may be another installation's",
)
async def test_unnamed_object_of_an_unknown_old_process_is_erased(start_maintained, tmp_path):
    (directory := tmp_path / "archive").mkdir()
    cluster, file_name = await start_maintained(1), "payload-node1-0-0123abcd-00000007"
    await write_object(directory, file_name, 31)
    _, seal = await publish_at_age(cluster, 40)
    await erase_through(cluster, seal, 30, str(directory))
    await Eraser(cluster.stores["node1"], cluster.get_replica()).erase_archives()
    if (directory / file_name).exists():
        raise FileExistsError(file_name)


async def test_retired_archive_whose_server_is_gone_does_not_fail_erasure(
    start_maintained, tmp_path, monkeypatch
):
    (directory := tmp_path / "old").mkdir()
    cluster = await start_maintained(1)
    payload, seal = await publish_at_age(cluster, 40)
    await cluster.wait_for_archive(seal, str(directory))
    await erase_through(cluster, seal, 30, str(directory.rename(tmp_path / "new")))
    create_store = archive._create_store

    def refuse_old_archive(url):
        if url == str(directory):
            raise ConnectionRefusedError(url)
        return create_store(url)

    monkeypatch.setattr(archive, "_create_store", refuse_old_archive)
    store = cluster.stores["node1"]
    store.locations.archives[str(directory)] = Archive(str(directory))
    with pytest.raises(UnavailableError, match="retired_archive_urls"):
        await Eraser(store, cluster.get_replica()).erase_archives()
    await cluster.set_retention(RetentionSettings(str(tmp_path / "new"), 0, 30, (str(directory),)))
    await Eraser(store, cluster.get_replica()).erase_archives()
    assert await store.read_extents([msgspec.structs.replace(payload, checksum=0)]) == [None]


async def test_erased_rollback_leaves_the_file_and_object_of_a_live_one(start_maintained, tmp_path):
    (directory := tmp_path / "archive").mkdir()
    cluster, url, extents = await start_maintained(1, max_file_bytes=1 << 20), str(directory), []
    validation = msgspec.structs.replace(cluster.metadata.settings.validation, mode="required")
    await cluster.change_settings(validation=validation)  # The last rollback stays served.
    for _ in range(2):
        extents.append(await cluster.stores["node1"].append("rollback", [os.urandom(16)]))
        weights = records.StoredWeights(bytes(32), extents[-1])
        record = cluster.build_rollback(cluster.get_replica().state.get_current_entry())
        record = msgspec.structs.replace(record, training=weights, inference=weights)
        assert await cluster.commit_record(record)
    _, seal = await publish_at_age(cluster, 40)
    await cluster.get_replica().start_incarnation()
    await cluster.wait_for_archive(seal, url)
    await erase_through(cluster, seal, 30, url)
    assert [await Archive(url).read_extent(item) is None for item in extents] == [True, False]
    set_file_age(cluster, extents[0], 40)
    await cluster.wait_for_copies(extents[:1], [])
    assert cluster.stores.list_copies(extents[1]) == ["node1"]


async def test_copied_archive_is_erased_although_no_seal_went_to_it(start_maintained, tmp_path):
    first, second, third = directories = [tmp_path / name for name in ("a", "b", "c")]
    for directory in directories:
        directory.mkdir()
    cluster = await start_maintained(1)
    payload, seal = await publish_at_age(cluster, 40)
    await cluster.wait_for_archive(seal, str(first))
    await cluster.set_retention(RetentionSettings(str(second)))
    await wait_until_async(lambda: str(second) in cluster.metadata.archive_urls)
    shutil.copytree(first, second, dirs_exist_ok=True)
    await erase_through(cluster, seal, 30, str(third))
    await wait_until_async(lambda: not (second / payload.file_name).exists())


async def write_unmarked_seal(directory, state, installation_id, token):
    """Archive a seal as release 0.2.0 did. Another process wrote its payload."""
    names = [f"{kind}-node1-900-{token}-00000001" for kind in ("snapshot", "ledger")]
    names.append(f"payload-node2-901-{token[::-1]}-00000000")
    metadata = msgspec.structs.replace(state.metadata, installation_id=installation_id)
    snapshot = b"".join(encode_snapshot(dataclasses.replace(state, metadata=metadata)))
    spans = bytes(4096) + records.encode_value([Span(names[2], 0, 7, ("node2",))])
    for name, content in zip(names, (snapshot, spans, b"payload"), strict=True):
        await Archive(str(directory)).write_range(name, 0, memoryview(content))
        set_age(directory / name, 31)
    return [directory / name for name in names]


async def test_unmarked_objects_are_erased_if_their_seal_is_this_installations(
    start_maintained, tmp_path
):
    (directory := tmp_path / "archive").mkdir()
    cluster = await start_maintained(1)
    state = cluster.get_replica().state
    own_paths = await write_unmarked_seal(directory, state, "test", "0123abcd")
    foreign_paths = await write_unmarked_seal(directory, state, "other", "4567abcd")
    _, seal = await publish_at_age(cluster, 40)
    await erase_through(cluster, seal, 30, str(directory))
    await Eraser(cluster.stores["node1"], cluster.get_replica()).erase_archives()
    assert [path.exists() for path in own_paths] == [False, True, False]
    assert all(path.exists() for path in foreign_paths)


async def test_expired_object_of_an_unknown_installation_is_reported(start_maintained, tmp_path):
    (directory := tmp_path / "archive").mkdir()
    cluster, file_name = await start_maintained(1), "payload-node1-0-0123abcd-00000007"
    await write_object(directory, file_name, 31)
    _, seal = await publish_at_age(cluster, 40)
    await erase_through(cluster, seal, 30, str(directory))
    errors = cluster.stores["node1"].status.errors
    await wait_until_async(lambda: file_name in errors.get("erasure_deadline", ""))
