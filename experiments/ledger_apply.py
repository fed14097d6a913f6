"""Microseconds per update to decode and apply a record; see journal/columnar-records.md.

Usage: python experiments/ledger_apply.py DEVICE_COUNT. It also runs on release 0.1.0.
"""

import json
import sys
import time

import numpy as np

from fedpace.deployment.installation import create_zero_model
from fedpace.ledger import records
from fedpace.ledger.devices import DEVICE_DTYPE, DeviceTable, compute_device_key
from fedpace.ledger.machine import apply_record
from fedpace.ledger.settings import Settings
from fedpace.ledger.state import LedgerState, create_state
from fedpace.policy.interface import Pace

UPDATE_COUNT = 40_000
EXTENT = records.Extent("payload-node1-1-0-0", 0, 1, 0, ("node1",))


def create_known_devices(device_count: int) -> LedgerState:
    weights = records.StoredWeights(bytes(32), EXTENT)
    state = create_state(
        installation_id="",
        model_name="",
        schema=create_zero_model(64)[0],
        settings=Settings(),
        members=[records.Member("node1", "localhost", 1, 2)],
        entry=records.VersionEntry(0, 0.0, weights, weights, None, Pace(1, 0.0, 1.0)),
    )
    keys = np.array([compute_device_key(f"meter-{index}") for index in range(device_count)])
    rows = np.zeros(device_count, DEVICE_DTYPE)
    rows["key_high"], rows["key_low"], rows["base_version"] = *keys.T, -1
    state.devices = DeviceTable(rows)
    apply_record(state, 1, records.StartRecord("node1"))
    return state


def encode_headers(headers: list[records.UpdateHeader], is_columnar: bool) -> bytes:
    if not is_columnar:
        return records.encode_value(records.SegmentRecord("node1", 1, 1.0, EXTENT, headers))
    from fedpace.ledger import arrivals, segments

    vars(arrivals)["MINIMUM_COLUMN_LENGTH"] = segments.MINIMUM_COLUMN_LENGTH = 0
    [record] = segments.build_segment_records("node1", 1, 1.0, [(EXTENT, headers)])
    return records.encode_value(record, 2)


def main() -> None:
    device_count = int(sys.argv[1])
    state, results = create_known_devices(device_count), {}
    indexes = iter(np.random.default_rng(0).permutation(device_count).tolist())
    for is_columnar in (False, True)[: 1 + hasattr(records, "BatchRecord")]:
        for length in (1, 8, 16, 32, 200):
            headers = [
                records.UpdateHeader(f"meter-{next(indexes)}", 0, bytes(32), 1, 0.5, 1.0)
                for _ in range(UPDATE_COUNT)
            ]
            encoded = [
                encode_headers(headers[start : start + length], is_columnar)
                for start in range(0, UPDATE_COUNT, length)
            ]
            pending_count, start_seconds = state.updates.pending_count, time.process_time()
            for data in encoded:
                apply_record(state, state.metadata.sequence + 1, records.decode_record(data))
            seconds = time.process_time() - start_seconds
            if state.updates.pending_count != pending_count + UPDATE_COUNT:
                sys.exit("an update was not accepted")
            name = f"{'columns' if is_columnar else 'loop'}_{length}"
            results[name] = round(1e6 * seconds / UPDATE_COUNT, 2)
    print(json.dumps(results))


if __name__ == "__main__":
    main()
