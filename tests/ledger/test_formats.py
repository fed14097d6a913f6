"""A released format holds only what its release knows, and no reader ignores an unknown field."""

import msgspec
import numpy as np
import pytest

from fedpace.aggregation.checkpoint import StoredPolicy
from fedpace.errors import CorruptionError, InputError
from fedpace.extents.runs import Span
from fedpace.history.reader import History
from fedpace.history.sealing import Root
from fedpace.ledger import records
from fedpace.ledger.rows import convert_rows
from fedpace.ledger.settings import Settings
from fedpace.ledger.snapshot import SnapshotHeader, decode_snapshot, encode_snapshot
from fedpace.policy.interface import Pace, PolicySpec
from fedpace.released.formats import format_1, format_2, format_3, format_4
from fedpace.released.formats.conversion import NotRepresentableError
from fedpace.server.publication import upgrader
from tests.support.core import MEAN_POLICY, MemoryCoordinator


def collect_struct_types(node, found):
    if isinstance(node, tuple):
        for item in node:
            collect_struct_types(item, found)
    elif isinstance(node, msgspec.Struct):
        if isinstance(node, msgspec.inspect.StructType):
            found[node.cls.__name__] = node.cls
        collect_struct_types(msgspec.structs.astuple(node), found)
    return found


STORED_TYPES = collect_struct_types(
    msgspec.inspect.multi_type_info(
        [records.Record, SnapshotHeader, StoredPolicy, Root, History, Span]
    ),
    {},
)


def test_every_stored_structure_refuses_unknown_fields():
    configs = {name: item.__struct_config__ for name, item in STORED_TYPES.items()}
    assert [name for name, config in configs.items() if not config.forbid_unknown_fields] == []


@pytest.mark.parametrize(
    ("module", "name"),
    [
        (module, name)
        for module in (format_1, format_2, format_3, format_4)
        for name in module.FIELD_NAMES
    ],
)
def test_released_structure_keeps_its_fields_and_added_ones_have_defaults(module, name):
    fields, expected = (
        msgspec.structs.fields(STORED_TYPES[name]),
        module.FIELD_NAMES[name].split(),
    )
    # A mapping is written in the table's order, whatever the order of the class's fields.
    assert set(expected) <= {field.name for field in fields}
    assert not any(field.required for field in fields if field.name not in expected)
    if STORED_TYPES[name].__struct_config__.array_like:
        assert [field.name for field in fields[: len(expected)]] == expected


def test_record_with_an_unknown_field_is_refused():
    fields = {"type": "pause", "control_epoch": 0, "is_paused": True, "until_seconds": 5}
    with pytest.raises(CorruptionError, match="unknown field `until_seconds`"):
        records.decode_record(b"\x02" + msgspec.msgpack.encode(fields))


def test_added_field_is_omitted_at_its_default_and_needs_format_2_otherwise():
    data = records.encode_value(Pace(2, 0.0, 1.0))
    assert data[0] == 1
    assert list(msgspec.msgpack.decode(data[1:])) == format_1.FIELD_NAMES["Pace"].split()
    pace = Pace(2, 0.0, 1.0, deadline_seconds=5.0)
    assert records.encode_value(pace)[0] == 2
    assert records.decode_value(records.encode_value(pace), Pace) == pace
    with pytest.raises(InputError, match=r"deadline_seconds=5\.0 needs format_version=2"):
        records.encode_record(records.SettingsRecord(0, Settings(MEAN_POLICY), pace), 1)


def test_policy_that_release_0_1_0_lacks_needs_format_2():
    record = records.SettingsRecord(0, Settings(PolicySpec("fedpace-2")))
    with pytest.raises(InputError, match=r"policy\.name='fedpace-2' needs format_version=2"):
        records.encode_record(record, 1)


def test_added_column_is_omitted_at_its_default_and_refused_otherwise():
    old_dtype = np.dtype([("norm", "<f8")])
    new_dtype = np.dtype([("norm", "<f8"), ("work_fraction", "<f4"), ("byte_count", "<u4")])
    rows = convert_rows(np.array([(3.0,)], old_dtype), new_dtype)
    assert rows.tolist() == [(3.0, 1.0, 0)]
    assert format_1.remove_added_columns(rows, old_dtype).tolist() == [(3.0,)]
    rows["byte_count"] = 7
    with pytest.raises(NotRepresentableError, match="byte_count"):
        format_1.remove_added_columns(rows, old_dtype)


def test_snapshot_keeps_its_format_until_the_upgrade():
    coordinator = MemoryCoordinator(format_version=1)
    coordinator.upload_updates(("first", 0, 1.0))
    coordinator.publish_version()
    coordinator.upload_updates(("second", 1, 1.0))
    for expected_format in (1, 2, 3, 4, 5):
        if expected_format > 1:
            record = upgrader.build_upgrade_record(coordinator.state.metadata, expected_format)
            assert coordinator.apply_record(record)
        parts = encode_snapshot(coordinator.state)
        assert parts[0][8] == coordinator.state.metadata.format_version == expected_format
        assert encode_snapshot(decode_snapshot(b"".join(parts))) == parts


def test_upgrade_is_void_after_a_change_of_members():
    coordinator = MemoryCoordinator(format_version=1)
    record = upgrader.build_upgrade_record(coordinator.state.metadata)
    member = records.Member("third", "localhost", 1, 2)
    assert coordinator.apply_record(records.MemberRecord(0, member.name, member))
    assert not coordinator.apply_record(record)
    assert coordinator.state.metadata.format_version == 1


@pytest.mark.parametrize("format_version", [1, 2, 3, 4])
def test_upgrade_replaces_the_policy_and_keeps_the_served_model(format_version):
    settings = Settings(policy=PolicySpec("fedpace", {"target_update_count": 64}))
    coordinator = MemoryCoordinator(
        settings.resolve_defaults(format_version), format_version=format_version
    )
    coordinator.upload_updates(("first", 0, 1.0))
    coordinator.publish_version()
    metadata = coordinator.state.metadata
    served_weights = metadata.inference
    assert coordinator.apply_record(upgrader.build_upgrade_record(metadata))
    assert (metadata.settings.policy.name, metadata.inference) == ("fedpace-4", served_weights)
    assert metadata.settings.policy.options["target_update_count"] == 64
    assert metadata.settings == metadata.settings.resolve_defaults()
