"""Labels in the state machine, and their text form."""

from collections import Counter

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedpace.errors import InputError
from fedpace.ledger.snapshot import are_states_equal, decode_snapshot, encode_snapshot
from fedpace.log.ledger_log import MAX_RECORD_BYTES
from fedpace.protocol.labels import parse_selector
from fedpace.rollout import labels
from tests.support.core import MemoryCoordinator
from tests.support.rollout import prepare_label_records, store_labels

CHANGES = st.dictionaries(st.sampled_from("ab"), st.sampled_from(["", "1", "2"]))
RANGES = st.tuples(st.integers(0, 999), st.integers(1, 600), st.integers(1, 3))


@settings(derandomize=True, deadline=None, max_examples=25)
@given(st.lists(st.tuples(RANGES, CHANGES), max_size=6))
def test_table_agrees_with_a_dictionary_and_with_its_snapshot(steps):
    coordinator, expected = MemoryCoordinator(), {str(index): {} for index in range(1600)}
    for (start, count, stride), change in steps:
        device_ids = list(map(str, range(start, start + count, stride)))
        store_labels(coordinator, dict.fromkeys(device_ids, tuple(map("=".join, change.items()))))
        for device_id in device_ids:
            expected[device_id] |= change
    expected = {
        device_id: tuple(sorted(f"{name}={value}" for name, value in values.items() if value))
        for device_id, values in expected.items()
    }
    state = decode_snapshot(b"".join(encode_snapshot(coordinator.state)))
    assert are_states_equal(state, coordinator.state)
    assert {device_id: state.find_labels(device_id) for device_id in expected} == expected
    assert state.metadata.labels.count_devices() == Counter(sum(expected.values(), ()))
    assert state.labels.row_count == sum(map(bool, expected.values()))


def test_delayed_record_does_not_undo_a_later_change():
    coordinator = MemoryCoordinator()
    (delayed_record,) = prepare_label_records(coordinator, {"meter": ("region=north",)})
    store_labels(coordinator, {"meter": ("region=south",)})
    assert not coordinator.apply_record(delayed_record)
    assert coordinator.state.find_labels("meter") == ("region=south",)


@pytest.mark.parametrize(
    ("first", "second", "expected"),
    [
        ([(f"n{index}=1",) for index in range(8)], ("n8=1",), "8 label names, but would have 9"),
        ([(f"a={index}",) for index in range(1000)], ("b=1",), "a has the most values, 1,000"),
        (
            [(f"a={index // 64}", f"b={index % 64}") for index in range(4096)],
            ("a=1",),
            "4,096 combinations of labels, but would have 4,097",
        ),
    ],
)
def test_limit_refuses_a_record_until_a_device_frees_its_labels(first, second, expected):
    coordinator = MemoryCoordinator()
    store_labels(coordinator, {str(index): change for index, change in enumerate(first)})
    (record,) = prepare_label_records(coordinator, {"new": second})
    with pytest.raises(InputError, match=expected):
        labels.validate_label_record(coordinator.state, record)
    assert not coordinator.apply_record(record)
    store_labels(coordinator, {"0": ("a=", "b=", "n0=")})
    store_labels(coordinator, {"new": second})
    assert len(coordinator.state.metadata.labels.label_sets) == len(first) + 1


def build_inventory(generation, count=4000):
    """With the default `count`, it is near the limits on labels and on combinations."""
    return {
        str(index): (f"a={generation}-{index % 900}", f"b={index // 900}") for index in range(count)
    }


def test_change_within_the_limits_completes_and_can_be_repeated_after_an_interruption():
    coordinator = MemoryCoordinator()
    store_labels(
        coordinator, {f"{copy}{k}": v for copy in "xy" for k, v in build_inventory(1).items()}
    )
    changes = {f"{copy}{k}": v for copy in "xy" for k, v in build_inventory(2).items()}
    for record in prepare_label_records(coordinator, changes)[:6]:
        assert coordinator.apply_record(record)
    (record,) = prepare_label_records(coordinator, {"new": ("a=0",)})
    with pytest.raises(InputError, match="an import is incomplete"):
        labels.validate_label_record(coordinator.state, record)
    store_labels(coordinator, {"x0": ("a=", "b="), "new": coordinator.state.find_labels("y0")})
    (record,) = prepare_label_records(coordinator, {"new": tuple(f"{x}=" for x in "abcdefghi")})
    labels.validate_label_record(coordinator.state, record)
    assert coordinator.apply_record(record)
    store_labels(coordinator, changes)
    assert {name: coordinator.state.find_labels(name) for name in changes} == changes


def test_change_of_several_records_cannot_end_beyond_the_limits():
    coordinator = MemoryCoordinator()
    store_labels(coordinator, build_inventory(1, 600))
    changes = {f"x{name}": change for name, change in build_inventory(2, 600).items()}
    results = list(map(coordinator.apply_record, prepare_label_records(coordinator, changes)))
    assert results == [True, False]


def test_largest_record_fits_the_log():
    changes = {
        str(index): tuple(
            f"{name * 32}=" + '"' * 60 + f"{index % 512 // 8**rank % 8:4}"
            for rank, name in enumerate("abcdefgh")
        )
        for index in range(labels.MAX_RECORD_DEVICE_COUNT + 1)
    }
    first, second = prepare_label_records(MemoryCoordinator(), changes)
    assert (len(first.changes), labels.count_record_devices(second)) == (512, 1)
    assert len(msgspec.json.encode(first)) < MAX_RECORD_BYTES


def test_malformed_record_is_refused():
    coordinator = MemoryCoordinator()
    (record,) = prepare_label_records(coordinator, {"meter": ("region=north",)})
    for fields in [{"rows": b""}, {"rows": 2 * record.rows}, {"changes": []}]:
        assert not coordinator.apply_record(msgspec.structs.replace(record, **fields))
    with pytest.raises(InputError, match="normal form"):
        record = msgspec.structs.replace(record, changes=[("Region=North",)])
        labels.validate_label_record(coordinator.state, record)


def test_format_3_cannot_store_labels():
    with pytest.raises(InputError, match="needs format_version=4"):
        store_labels(MemoryCoordinator(format_version=3), {"meter": ("region=north",)})


@pytest.mark.parametrize(
    ("text", "share", "expected_labels"),
    [
        ("0.5 %", 0.005, ()),
        ("Region = North, East", 1.0, ("region=north, east",)),
        ("10%, region=north, firmware=2,1", 0.1, ("firmware=2,1", "region=north")),
    ],
)
def test_selector_reads_back_from_its_normal_form(text, share, expected_labels):
    assert parse_selector(text) == (share, expected_labels)
    assert parse_selector(str(parse_selector(text))) == (share, expected_labels)


@pytest.mark.parametrize("text", ["", "1", "0%", "101%", "1%,north", "a=", "a=1,a=2", "1% a=1"])
def test_invalid_selector_is_refused(text):
    with pytest.raises(InputError):
        parse_selector(text)
