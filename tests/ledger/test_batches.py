"""A batch of segments has the same effect as one record per segment."""

import msgspec
import numpy as np
import pytest

from fedpace.ledger import key_index, records, segments
from fedpace.ledger.machine import apply_record
from fedpace.ledger.records import BatchRecord, Extent, SegmentRecord, UpdateHeader
from fedpace.log.ledger_log import MAX_RECORD_BYTES
from fedpace.model.encoding import Encoding
from tests.support.core import MemoryCoordinator

DAY_SECONDS = 86400.0


def build_extent(number):
    return Extent(f"payload-first-1-0-{number}", 0, 1, 0, ("first",))


def draw_segments(generator, version, has_duplicates):
    device_numbers = generator.choice(400, generator.integers(1, 120), replace=has_duplicates)
    headers = [
        UpdateHeader(
            f"météo {number}",
            max(0, version + int(generator.integers(-5, 2))),
            generator.bytes(32),
            int(generator.integers(1, 2**32)),
            generator.choice([None, generator.normal()]),
            generator.random(),
            int(generator.choice(list(Encoding))),
            offset=16 * index,
            work_fraction=float(np.float32(generator.random())),
            downloaded_bytes=int(generator.choice([0, 5000, 2**41])),
        )
        for index, number in enumerate(device_numbers)
    ]
    bounds = [0, *sorted(generator.integers(0, len(headers), 3).tolist()), len(headers)]
    return [(build_extent(index), headers[bounds[index] : bounds[index + 1]]) for index in range(4)]


def publish_without_step(state):
    """Resolve all but the newest three updates."""
    metadata, numbers = state.metadata, state.updates.get_pending_numbers()[:-3]
    if not len(numbers):
        return
    is_stale = metadata.version - state.updates.copy_rows(numbers)["base_version"] > 3
    resolutions = np.zeros(len(numbers), [("offset", "<u4"), ("outcome", "u1"), ("weight", "<f4")])
    resolutions["offset"], resolutions["outcome"] = numbers, 1 + is_stale
    entry = msgspec.structs.replace(
        state.get_current_entry(), version=metadata.version + 1, time_seconds=metadata.time_seconds
    )
    record = records.PublicationRecord(
        "first", 1, metadata.version, metadata.control_epoch, entry, 0, resolutions.tobytes()
    )
    assert apply_record(state, metadata.sequence + 1, record)


def describe_tables(state):
    """Segments are named by their extents, since their identifiers differ."""
    rows = state.updates.get_range(0, state.updates.next_number).copy()
    pending_ids = state.updates.copy_rows(state.updates.get_pending_numbers())["segment"].tolist()
    rows["segment"] = 0
    extents = [state.metadata.segments[segment_id] for segment_id in pending_ids]
    assert set(pending_ids) == set(state.metadata.segments)
    return rows.tobytes(), state.devices.get_rows().tobytes(), extents


@pytest.mark.parametrize("seed", range(4))
def test_batch_gives_the_same_bits_as_separate_records(seed, monkeypatch):
    monkeypatch.setattr(key_index, "_MINIMUM_MERGE_COUNT", 50)
    generator = np.random.default_rng(seed)
    batched, separate = MemoryCoordinator().state, MemoryCoordinator().state
    for step in range(60):
        drawn = draw_segments(generator, batched.metadata.version, has_duplicates=step % 5 == 4)
        writer = "first", 1, 2 * step * DAY_SECONDS
        for state, built in (
            (batched, segments.build_segment_records(*writer, drawn)),
            (separate, [SegmentRecord(*writer, *segment) for segment in drawn]),
        ):
            state.metadata.is_paused = step % 20 == 19
            for record in built:
                assert isinstance(record, BatchRecord if state is batched else SegmentRecord)
                decoded = records.decode_record(records.encode_record(record, 2))
                assert apply_record(state, state.metadata.sequence + 1, decoded)
            if step % 2:
                publish_without_step(state)
        assert describe_tables(batched) == describe_tables(separate)
    assert batched.updates.next_number > 500


def test_batch_holds_every_field_of_its_headers():
    names = "device_id", *segments.HEADER_DTYPE.names, "role_norms"
    assert UpdateHeader.__struct_fields__ == names
    drawn = draw_segments(np.random.default_rng(0), 9, has_duplicates=True)
    headers = max((items for _, items in drawn), key=len)
    headers[0] = msgspec.structs.replace(headers[0], role_norms=(0.25, 3.0))
    [record] = segments.build_segment_records("first", 1, 0.0, drawn)
    listed = segments.list_segments(record, 77)
    assert list(listed.values()) == drawn
    assert set(map(segments.get_record_sequence, listed)) == {77}


def test_batch_with_a_segment_in_a_closed_file_changes_nothing():
    coordinator = MemoryCoordinator()
    assert coordinator.apply_record(records.CloseRecord("first", 1, 1))
    drawn = draw_segments(np.random.default_rng(0), 0, has_duplicates=False)
    for selected, is_valid in (drawn[::-1], False), (drawn[1:], True):
        [record] = segments.build_segment_records("first", 1, 0.0, selected)
        assert coordinator.apply_record(record) == is_valid
        assert bool(coordinator.state.updates.pending_count) == is_valid


def test_large_batch_is_split_into_records_that_fit_the_log():
    header = UpdateHeader("é" * 128, 0, bytes(32), 1, None, 1.0)
    drawn = [(build_extent(number), [header] * 500) for number in range(20)]
    built = segments.build_segment_records("first", 1, 0.0, drawn)
    assert 1 < len(built) < len(drawn)
    assert max(len(records.encode_record(record, 2)) for record in built) < MAX_RECORD_BYTES
    assert [item for record in built for item in record.get_extents()] == [
        item[0] for item in drawn
    ]
