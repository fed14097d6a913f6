"""Gives a new installation millions of sealed receipts. It has no payloads, so no replay."""

import asyncio
import dataclasses
import math
import shutil
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedpace.deployment.node_files import load_node_config
from fedpace.history.reader import read_sealed_state
from fedpace.history.sealing import Root, capture_seal_contents, write_seal
from fedpace.ledger.devices import DEVICE_DTYPE, DeviceTable, compute_device_keys
from fedpace.ledger.machine import add_seal
from fedpace.ledger.records import decode_value
from fedpace.ledger.rows import Rows
from fedpace.ledger.updates import RECEIPT_DTYPE, UPDATE_DTYPE, Outcome, UpdateTable
from fedpace.log.ledger_log import Manifest
from fedpace.server.bootstrap import open_offline_store, write_bootstrap
from fedpace.server.directory import NodeDirectory

_VERSIONS_PER_SEAL, _LATE_SHARE, _SAMPLE_COUNT = 10, 0.1, 100_000


class Workload(NamedTuple):
    """A tenth of the jobs ends 1 to `max_delay` seals late, and its device is offline meanwhile."""

    seal_count: int
    receipts_per_seal: int
    device_count: int
    max_delay: int
    seed: int = 0


# By the kind of query: rows of the device index, the base version and the resolving version.
# That is -1 for an absent update.
Queries = dict[str, NDArray[np.int64]]


def compute_update_digest(device_index: int, base_version: int) -> bytes:
    return np.array([device_index, base_version, 0, 0], "<i8").tobytes()


def generate_receipts(directory: Path, workload: Workload) -> Queries:
    """Return a sample of each kind of query, with its answer. No node may have started."""
    directories = [NodeDirectory(path) for path in sorted(directory.glob("node*"))]
    directories = [item for item in directories if item.bootstrap_path.exists()]  # The voters.
    member = load_node_config(directories[0]).get_own_member()
    manifest = decode_value(directories[0].bootstrap_path.read_bytes(), Manifest)
    devices, columns = _create_devices(workload.device_count), []

    async def write_seals() -> None:
        async with open_offline_store(directories[0], member) as store:
            state = await read_sealed_state(store.read, decode_value(manifest.data, Root).seal)
            metadata, entry, update_count = state.metadata, state.get_current_entry(), 0
            for receipts in _simulate_receipts(workload, devices):
                columns.append([receipts[name].astype(np.int32) for name in _QUERY_FIELDS])
                update_count += len(receipts)
                for version in range(state.version + 1, state.version + 1 + _VERSIONS_PER_SEAL):
                    metadata.versions[version] = msgspec.structs.replace(entry, version=version)
                metadata.version += _VERSIONS_PER_SEAL
                metadata.minimum_base_version = state.version
                metadata.sequence += 1
                state.updates = UpdateTable(np.empty(0, UPDATE_DTYPE), update_count)
                contents = dataclasses.replace(capture_seal_contents(state, []), receipts=receipts)
                add_seal(state, await write_seal(contents, None, store))
            metadata.sequence += 1
            state.devices = DeviceTable(devices)
            await write_bootstrap(directories, store, state, [])

    for other in directories[1:]:  # They get a copy of the first one's files.
        shutil.rmtree(other.files_directory)
    asyncio.run(write_seals())
    return _sample_queries(np.concatenate(columns, axis=1).T, devices["base_version"])


_QUERY_FIELDS = "device_index", "base_version", "version", "previous_base_version"


def _create_devices(device_count: int) -> Rows:
    devices = np.zeros(device_count, DEVICE_DTYPE)
    keys = compute_device_keys([f"meter-{index}" for index in range(device_count)])
    devices["key_high"], devices["key_low"] = keys.T
    devices["last_update"] = devices["base_version"] = -1
    devices["base_time_seconds"] = math.nan
    return devices


def _simulate_receipts(workload: Workload, devices: Rows) -> Iterator[Rows]:
    """Yield each seal's receipts, and update `devices`. Their activity is log-normal."""
    generator, update_count = np.random.default_rng(workload.seed), 0
    activities = generator.lognormal(size=len(devices))
    job_versions, arrival_seals = np.zeros(len(devices), np.int64), np.full(len(devices), -1)
    for seal_index in range(workload.seal_count):
        first_version = seal_index * _VERSIONS_PER_SEAL
        idle = np.flatnonzero(arrival_seals < seal_index)
        job_count = min(workload.receipts_per_seal, len(idle))
        wait_times = generator.exponential(1 / activities[idle])
        started = idle[np.argpartition(wait_times, job_count - 1)[:job_count]]
        job_versions[started] = first_version + generator.integers(0, _VERSIONS_PER_SEAL, job_count)
        delays = generator.integers(1, workload.max_delay + 1, job_count)
        arrival_seals[started] = seal_index + delays * (generator.random(job_count) < _LATE_SHARE)

        arrived = np.flatnonzero(arrival_seals == seal_index)
        receipts = np.zeros(len(arrived), RECEIPT_DTYPE)
        receipts["device_index"], receipts["base_version"] = arrived, job_versions[arrived]
        receipts["previous_base_version"] = devices["base_version"][arrived]
        receipts["outcome"], receipts["weight"] = Outcome.APPLIED, 1.0
        receipts["version"] = np.maximum(job_versions[arrived], first_version) + 1
        digests = np.zeros((len(arrived), 4), "<i8")
        digests[:, 0], digests[:, 1] = arrived, job_versions[arrived]
        receipts["digest"] = digests.view("V32")[:, 0]
        devices["base_version"][arrived] = job_versions[arrived]
        devices["last_update"][arrived] = update_count + np.arange(len(arrived))
        update_count += len(arrived)
        yield receipts


def _sample_queries(rows: NDArray[np.int32], last_versions: NDArray[np.int64]) -> Queries:
    """`rows` has the `_QUERY_FIELDS` of every receipt."""
    generator = np.random.default_rng(0)
    device_indexes, base_versions, versions, previous_versions = rows.T
    is_late = versions > base_versions + 1
    is_last = base_versions == last_versions[device_indexes]

    def sample_rows(weights: NDArray[np.generic]) -> NDArray[np.int64]:
        bounds = np.cumsum(weights, dtype=np.int64)
        indexes = np.searchsorted(bounds, generator.integers(0, bounds[-1], _SAMPLE_COUNT), "right")
        return rows[indexes].astype(np.int64)

    # Uniform among the versions that devices skipped.
    absent = sample_rows(base_versions - previous_versions - 1)
    absent[:, 1], absent[:, 2] = generator.integers(absent[:, 3] + 1, absent[:, 1]), -1
    return {
        "late": sample_rows(is_late & ~is_last)[:, :3],
        "absent": absent[:, :3],
        "last_late": sample_rows(is_late & is_last)[:, :3],
        "on_time": sample_rows(~is_late)[:, :3],
    }
