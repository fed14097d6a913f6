"""Gives a new installation millions of labelled devices in a minute, without their uploads."""

import asyncio
import math
import shutil
import time
from collections.abc import Iterator
from functools import partial
from pathlib import Path

import msgspec
import numpy as np

from fedpace.client.rollout import change_device_labels
from fedpace.deployment.node_files import load_node_config
from fedpace.deployment.sources import call_admin_api
from fedpace.history.reader import read_sealed_state
from fedpace.history.sealing import Root
from fedpace.ledger.devices import DEVICE_DTYPE, DeviceTable, compute_device_key
from fedpace.ledger.records import decode_value
from fedpace.log.ledger_log import Manifest
from fedpace.protocol.labels import LabelSet
from fedpace.rollout.labels import apply_label_record, build_label_records
from fedpace.server.bootstrap import open_offline_store, write_bootstrap
from fedpace.server.directory import NodeDirectory

_LABEL_BATCH_SIZE, _LABEL_VALUE_COUNT = 4_000_000, 50


def generate_devices(directory: Path, *, first_index: int, device_count: int) -> None:
    """Add the load's devices from `first_index` on. No node may have started."""
    directories = [NodeDirectory(path) for path in sorted(directory.glob("node*"))]
    directories = [item for item in directories if item.bootstrap_path.exists()]  # The voters.
    member = load_node_config(directories[0]).get_own_member()
    manifest = decode_value(directories[0].bootstrap_path.read_bytes(), Manifest)
    device_ids = (f"meter-{index}" for index in range(first_index, first_index + device_count))
    keys = np.fromiter(map(compute_device_key.__wrapped__, device_ids), "<i8,<i8", device_count)
    rows = np.zeros(device_count, DEVICE_DTYPE)
    rows["key_high"], rows["key_low"] = keys["f0"], keys["f1"]
    rows["last_update"] = rows["base_version"] = -1
    rows["base_time_seconds"] = math.nan

    async def write_seal() -> None:
        async with open_offline_store(directories[0], member) as store:
            state = await read_sealed_state(store.read, decode_value(manifest.data, Root).seal)
            # The new seal replaces the initial one.
            state.metadata.seals, state.devices = [], DeviceTable(rows)
            for changes in _generate_labels(
                range(first_index, first_index + device_count), "region"
            ):
                for record in build_label_records(changes, state.metadata.labels):
                    revision = state.metadata.labels.revision
                    apply_label_record(state, msgspec.structs.replace(record, revision=revision))
            await write_bootstrap(directories, store, state, [])

    for other in directories[1:]:  # They get a copy of the first one's files.
        shutil.rmtree(other.files_directory)
    asyncio.run(write_seal())


def label_devices(directory: Path, device_count: int, name: str) -> float:
    """Give the load's devices the label `name` on running nodes. Return the seconds taken."""
    start_seconds = time.monotonic()
    for changes in _generate_labels(range(device_count), name):
        call_admin_api(directory, partial(change_device_labels, changes=changes))
    return time.monotonic() - start_seconds


def _generate_labels(indexes: range, name: str) -> Iterator[dict[str, LabelSet]]:
    labels = [(f"{name}={index}",) for index in range(_LABEL_VALUE_COUNT)]
    for start in range(0, len(indexes), _LABEL_BATCH_SIZE):
        batch = indexes[start : start + _LABEL_BATCH_SIZE]
        yield {f"meter-{index}": labels[index % len(labels)] for index in batch}
