"""Adds the admissible updates of a valid record to the device and update tables.

`_add_header` defines the result. `_add_columns` computes the same bits with NumPy, for a batch in
which no device appears twice; tests/ledger/test_batches.py compares them.
"""

import math

import numpy as np

from fedpace.ledger.data_usage import DataUsage, add_job, add_jobs, get_month
from fedpace.ledger.devices import DEVICE_DTYPE, Device, compute_device_key, compute_device_keys
from fedpace.ledger.records import BatchRecord, SegmentRecord, UpdateHeader
from fedpace.ledger.rows import Rows
from fedpace.ledger.segments import (
    MINIMUM_COLUMN_LENGTH,
    decode_headers,
    get_segment_id,
    list_segments,
)
from fedpace.ledger.state import LedgerState, Metadata
from fedpace.ledger.updates import UPDATE_DTYPE, Outcome
from fedpace.model.encoding import Encoding, get_payload_length
from fedpace.policy.budget import DeviceHistory

_NO_HISTORY = DeviceHistory(-1, math.nan, math.nan)
_NO_DEVICE_ROW = np.array([(0, 0, -1, *_NO_HISTORY, *DataUsage())], DEVICE_DTYPE)
_COPIED_COLUMNS = [
    *("base_version", "digest", "sample_count", "norm", "training_loss"),
    *("offset", "encoding", "work_fraction"),
]


def add_updates(state: LedgerState, record: SegmentRecord | BatchRecord) -> None:
    metadata = state.metadata
    metadata.time_seconds = max(metadata.time_seconds, record.time_seconds)
    if isinstance(record, BatchRecord):
        device_ids = record.device_ids
        if MINIMUM_COLUMN_LENGTH <= len(device_ids) == len(set(device_ids)):
            _add_columns(state, record)
            return
    for segment_id, (extent, headers) in list_segments(record, metadata.sequence).items():
        for header in headers:
            if _add_header(state, header, segment_id):
                metadata.segments[segment_id] = extent


def _add_header(state: LedgerState, header: UpdateHeader, segment_id: int) -> bool:
    metadata, devices, updates = state.metadata, state.devices, state.updates
    key = compute_device_key(header.device_id)
    device = devices.find_device(key)
    if state.check_admission(device, header.base_version) is not None:
        return False
    now, base_time = metadata.time_seconds, metadata.versions[header.base_version].time_seconds
    index, previous_update, previous, _ = device or (len(devices), -1, _NO_HISTORY, None)
    history = DeviceHistory(header.base_version, base_time, now)
    usage = _add_usage(metadata, device, header)
    devices.store_device(key, Device(index, updates.next_number, history, usage))
    loss = math.nan if header.training_loss is None else header.training_loss
    gap_seconds = base_time - previous.base_time_seconds
    # fmt: off
    updates.append_update((
        index, header.base_version, header.digest, Outcome.PENDING, -1, 0.0,
        previous.base_version, previous_update, header.sample_count, header.norm, loss,
        now, now - base_time, gap_seconds, segment_id, header.offset, header.encoding,
        header.work_fraction,
    ))
    # fmt: on
    return True


def _add_usage(metadata: Metadata, device: Device | None, header: UpdateHeader) -> DataUsage:
    if metadata.format_version < 2:
        return DataUsage()
    return add_job(
        device.get_usage(get_month(metadata.time_seconds)) if device else DataUsage(),
        get_payload_length(metadata.schema, header.encoding),
        header.downloaded_bytes or get_payload_length(metadata.schema, Encoding.FLOAT32),
    )


def _add_columns(state: LedgerState, record: BatchRecord) -> None:
    metadata, headers, keys = (
        state.metadata,
        decode_headers(record),
        compute_device_keys(record.device_ids),
    )
    indexes = state.devices.find_indexes(keys)
    devices = state.devices.copy_rows(indexes, _NO_DEVICE_ROW)
    segment_ids = [get_segment_id(metadata.sequence, index) for index in range(len(record.extents))]
    segment_column = np.repeat(segment_ids, record.header_counts)
    is_admitted = state.compute_admissions(devices["base_version"], headers["base_version"])
    if not is_admitted.all():
        headers, keys, indexes, devices, segment_column = (
            array.compress(is_admitted, axis=0)
            for array in (headers, keys, indexes, devices, segment_column)
        )
    now, versions = metadata.time_seconds, metadata.versions
    base_times = np.array(
        [versions[item].time_seconds for item in headers["base_version"].tolist()]
    )

    rows = np.zeros(len(headers), UPDATE_DTYPE)
    for name in _COPIED_COLUMNS:
        rows[name] = headers[name]
    rows["outcome"], rows["version"], rows["segment"] = Outcome.PENDING.value, -1, segment_column
    rows["previous_base_version"] = devices["base_version"]
    rows["previous_update"] = devices["last_update"]
    rows["arrival_time_seconds"], rows["delay_seconds"] = now, now - base_times
    rows["gap_seconds"] = base_times - devices["base_time_seconds"]

    _add_column_usage(metadata, devices, headers)
    devices["key_high"], devices["key_low"] = keys.T
    devices["last_update"] = np.arange(len(rows)) + state.updates.next_number
    devices["base_version"], devices["base_time_seconds"] = headers["base_version"], base_times
    devices["arrival_time_seconds"] = now
    rows["device_index"] = state.devices.store_rows(indexes, devices)
    state.updates.append_updates(rows)
    used_ids = set(segment_column.tolist())
    for segment_id, extent in zip(segment_ids, record.extents, strict=True):
        if segment_id in used_ids:
            metadata.segments[segment_id] = extent


def _add_column_usage(metadata: Metadata, devices: Rows, headers: Rows) -> None:
    schema, reported_bytes = metadata.schema, headers["downloaded_bytes"]
    lengths = np.array([get_payload_length(schema, encoding) for encoding in sorted(Encoding)])
    download_bytes = np.where(reported_bytes, reported_bytes, lengths[Encoding.FLOAT32.value])
    add_jobs(
        devices, get_month(metadata.time_seconds), lengths[headers["encoding"]], download_bytes
    )
