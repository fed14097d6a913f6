import numpy as np
import pytest

from fedpace.ledger import key_index, rows
from fedpace.ledger.devices import DEVICE_DTYPE, DeviceTable


def build_rows(keys, last_update=0):
    devices = np.zeros(len(keys), DEVICE_DTYPE)
    devices["key_high"], devices["key_low"], devices["last_update"] = *keys.T, last_update
    return devices


def test_keys_that_share_their_prefix_or_their_first_half_are_distinguished(monkeypatch):
    monkeypatch.setattr(key_index, "_MINIMUM_MERGE_COUNT", 20)
    prefixes = [-(2**63), -(2**32), 0, 2**63 - 2**32]
    keys = np.array(
        [(prefix + offset, low) for prefix in prefixes for offset in range(8) for low in range(4)]
    )
    np.random.default_rng(0).shuffle(keys)
    table = DeviceTable(build_rows(keys[:30]))
    for stop in range(37, 120, 7):
        table.store_rows(np.full(7, -1), build_rows(keys[stop - 7 : stop]))
        expected = [index if index < stop else -1 for index in range(len(keys))]
        assert table.find_indexes(keys).tolist() == expected
        devices = [table.find_device(tuple(key)) for key in keys.tolist()]
        assert [device.device_index if device else -1 for device in devices] == expected


def test_capture_keeps_the_rows_of_its_moment():
    keys = np.random.default_rng(0).integers(-(2**63), 2**63, (3000, 2))
    table = DeviceTable(build_rows(keys[:100]))
    expected, capture = table.get_rows().copy(), table.capture_rows()
    for last_update in (1, 2):
        table.store_rows(table.find_indexes(keys[50:]), build_rows(keys[50:], last_update))
        table.store_row(7, build_rows(keys[7:8], last_update).item())
    blocks = [capture.copy_rows(start, start + 60) for start in (0, 60)]
    assert np.concatenate(blocks).tobytes() == expected.tobytes()
    assert table.get_rows()["last_update"].sum() == 2 * 2951


@pytest.mark.parametrize("holds_view", [False, True])
def test_mapped_rows_survive_growth_and_views_stay_readable(monkeypatch, holds_view):
    monkeypatch.setattr(rows, "_MINIMUM_MAPPING_BYTES", 1)
    values = np.arange(100_000).view([("value", "<i8")])
    buffer, views = rows.RowBuffer(values[:0]), []
    for block in np.split(values, 100):
        buffer.append_rows(block)
        if holds_view:
            views.append(buffer.get_rows())
    for view in [*views, buffer.get_rows()]:
        assert view.tobytes() == values[: len(view)].tobytes()
    assert buffer.count == len(values)
