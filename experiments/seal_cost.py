"""The bytes and CPU time of consecutive seals of a large fleet, and of loading the last one.

    python -m experiments.seal_cost DEVICE_COUNT UPDATE_COUNT SEAL_COUNT

The store is in memory, so the times omit the disks and the network. See journal/seal-pages.md.
"""

import asyncio
import json
import sys
import time
from collections.abc import Sequence

import numpy as np

from fedpace.deployment.installation import create_zero_model
from fedpace.extents.checksum import compute_checksum
from fedpace.extents.names import FileKind
from fedpace.history.reader import read_sealed_state
from fedpace.history.sealing import capture_seal_contents, write_seal
from fedpace.ledger.devices import DEVICE_DTYPE, DeviceTable
from fedpace.ledger.machine import add_seal
from fedpace.ledger.records import Extent, StoredWeights, VersionEntry
from fedpace.ledger.settings import Settings
from fedpace.ledger.snapshot import are_states_equal
from fedpace.ledger.state import LedgerState, create_state
from fedpace.ledger.updates import UPDATE_DTYPE, Outcome
from fedpace.model.encoding import ByteBuffer
from fedpace.policy.interface import Pace
from fedpace.rollout.label_table import LABEL_DTYPE, SHARD_COUNT

_GENERATOR = np.random.default_rng(0)


class MemoryStore:
    def __init__(self) -> None:
        self.contents: dict[Extent, bytes] = {}
        self.file_count = self.written_bytes = 0

    async def append(self, kind: FileKind, parts: Sequence[ByteBuffer]) -> Extent:
        data = b"".join(parts)
        self.file_count, self.written_bytes = self.file_count + 1, self.written_bytes + len(data)
        extent = Extent(f"{kind}-{self.file_count}", 0, len(data), compute_checksum(data), ())
        self.contents[extent] = data
        return extent

    async def read_extent(self, extent: Extent) -> bytes:
        return self.contents[extent]


def create_fleet(device_count: int) -> LedgerState:
    weights = StoredWeights(bytes(32), Extent("model", 0, 0, 0, ()))
    state = create_state(
        installation_id="experiment",
        model_name="experiment",
        schema=create_zero_model(4)[0],
        settings=Settings(),
        members=[],
        entry=VersionEntry(0, 0.0, weights, weights, None, Pace(1, 0.0, 1.0)),
    )
    rows = np.zeros(device_count, DEVICE_DTYPE)
    rows["key_high"] = _GENERATOR.integers(-(1 << 63), 1 << 63, device_count)
    state.devices = DeviceTable(rows)
    for index in range(SHARD_COUNT):
        shard = _GENERATOR.bytes(device_count // SHARD_COUNT * LABEL_DTYPE.itemsize)
        state.labels.replace_shard(index, shard)
    return state


def update_devices(state: LedgerState, update_count: int) -> None:
    updates = np.zeros(update_count, UPDATE_DTYPE)
    updates["device_index"] = _GENERATOR.integers(len(state.devices), size=update_count)
    updates["outcome"] = Outcome.APPLIED
    numbers = state.updates.next_number + np.arange(update_count)
    state.devices.get_rows()["last_update"][updates["device_index"]] = numbers
    state.updates.append_updates(updates)
    state.updates.pending_count = 0
    state.metadata.sequence += 1


async def measure_seal(state: LedgerState, store: MemoryStore, reuses_blocks: bool) -> list[float]:
    """Return the megabytes written, and the CPU seconds of the capture and of the write."""
    start_bytes, start_time = store.written_bytes, time.process_time()
    contents = capture_seal_contents(state, [], reuses_blocks=reuses_blocks)
    capture_time = time.process_time()
    seal = await write_seal(contents, None, store)
    times = [capture_time - start_time, time.process_time() - capture_time]
    add_seal(state, seal)
    store.contents = {extent: store.contents[extent] for extent in seal.get_extents()}
    return [(store.written_bytes - start_bytes) / 1e6, *times]


async def measure_seals(device_count: int, update_count: int, seal_count: int) -> None:
    state, store = create_fleet(device_count), MemoryStore()
    for reuses_blocks in (False, True) * 3:
        results = []
        for _ in range(seal_count if reuses_blocks else 1):
            update_devices(state, update_count)
            results.append(await measure_seal(state, store, reuses_blocks))
        seal, start_time = state.get_last_seal(), time.process_time()
        loaded_state = await read_sealed_state(store.read_extent, seal)
        report = {
            "reuses_blocks": reuses_blocks,
            "mean_mb_capture_write": np.mean(results, axis=0).round(2).tolist(),
            "max_mb_capture_write": np.max(results, axis=0).round(2).tolist(),
            "load_seconds": round(time.process_time() - start_time, 1),
            "load_mb": sum(item.length for item in seal.get_table_extents()) // 10**6,
            "change_count": len(seal.device_changes),
            "is_equal": are_states_equal(state, loaded_state),
        }
        print(json.dumps(report), flush=True)
        del loaded_state


if __name__ == "__main__":
    asyncio.run(measure_seals(*map(int, sys.argv[1:])))
