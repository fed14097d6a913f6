"""Adds the admissible updates of a valid record to the device and update tables.

`_add_segment` defines the result. `_add_columns` computes the same bits with NumPy, for a batch in
which no device appears twice; tests/ledger/test_batches.py compares them.
"""

import math

import numpy as np

from fedpace.ledger.data_usage import (
    add_job,
    add_jobs,
    compute_earlier_usage,
    store_earlier_usage,
)
from fedpace.ledger.devices import DEVICE_DTYPE, compute_device_key, compute_device_keys
from fedpace.ledger.records import BatchRecord, Extent, SegmentRecord, UpdateHeader
from fedpace.ledger.rows import Rows
from fedpace.ledger.rules import Rules
from fedpace.ledger.segments import (
    MINIMUM_COLUMN_LENGTH,
    decode_headers,
    get_segment_id,
    list_segments,
)
from fedpace.ledger.state import LedgerState
from fedpace.ledger.updates import NO_ROLE_NORMS, UPDATE_DTYPE, Outcome
from fedpace.model.encoding import Encoding

_NO_DEVICE = (0, 0, -1, -1, math.nan, math.nan, 0, 0, 0, 0)
_NO_DEVICE_ROW = np.array([_NO_DEVICE], DEVICE_DTYPE)
# Each access to an enum's member costs a tenth of a microsecond.
_PENDING, _FLOAT32 = Outcome.PENDING.value, Encoding.FLOAT32.value
_COPIED_COLUMNS = [
    *("base_version", "digest", "sample_count", "norm", "training_loss"),
    *("offset", "encoding", "work_fraction"),
]


def add_updates(state: LedgerState, record: SegmentRecord | BatchRecord, rules: Rules) -> None:
    metadata = state.metadata
    metadata.time_seconds = max(metadata.time_seconds, record.time_seconds)
    if isinstance(record, SegmentRecord):
        _add_segment(state, metadata.sequence, record.extent, record.headers, rules)
    elif MINIMUM_COLUMN_LENGTH <= len(record.device_ids) == len(set(record.device_ids)):
        _add_columns(state, record, rules)
    else:
        for segment_id, segment in list_segments(record, metadata.sequence).items():
            _add_segment(state, segment_id, *segment, rules)


def _add_segment(
    state: LedgerState, segment_id: int, extent: Extent, headers: list[UpdateHeader], rules: Rules
) -> None:
    metadata, devices, updates = state.metadata, state.devices, state.updates
    now, lengths = metadata.time_seconds, state.payload_lengths
    month_start_seconds = rules.get_usage_month(metadata).first_arrival_seconds
    for header in headers:
        key, base_version = compute_device_key(header.device_id), header.base_version
        index, row = devices.find_row(key)
        _, _, last_update, last_version, last_base_time, last_arrival_time, *usage = (
            row or _NO_DEVICE
        )
        if state.check_base_version(last_version, base_version) is not None:
            continue
        if header.norm > rules.get_max_update_norm(metadata):
            continue
        if last_arrival_time < month_start_seconds and rules.keeps_earlier_usage:
            max_age_seconds = rules.compute_max_usage_age(metadata)
            usage[2:] = compute_earlier_usage(usage, last_arrival_time, now, max_age_seconds)
        if rules.counts_data_usage:
            usage[:2] = add_job(
                usage if last_arrival_time >= month_start_seconds else (0, 0),
                lengths[header.encoding],
                header.downloaded_bytes or lengths[_FLOAT32],
            )
        base_time = metadata.versions[base_version].time_seconds
        devices.store_row(index, (*key, updates.next_number, base_version, base_time, now, *usage))
        loss = math.nan if header.training_loss is None else header.training_loss
        # fmt: off
        updates.append_update((
            index, base_version, header.digest, _PENDING, -1, 0.0, last_version, last_update,
            header.sample_count, header.norm, loss, now, now - base_time,
            base_time - last_base_time, segment_id, header.offset, header.encoding,
            header.work_fraction, *(header.role_norms or NO_ROLE_NORMS),
        ))
        # fmt: on
        metadata.segments[segment_id] = extent


def _add_columns(state: LedgerState, record: BatchRecord, rules: Rules) -> None:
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
    is_admitted &= ~(headers["norm"] > rules.get_max_update_norm(metadata))
    norms = np.full((len(headers), 2), NO_ROLE_NORMS)
    if record.role_norms:
        norms[:] = [pair or NO_ROLE_NORMS for pair in record.role_norms]
    if not is_admitted.all():
        headers, keys, indexes, devices, segment_column, norms = (
            array.compress(is_admitted, axis=0)
            for array in (headers, keys, indexes, devices, segment_column, norms)
        )
    now, versions = metadata.time_seconds, metadata.versions
    base_times = np.array(
        [versions[item].time_seconds for item in headers["base_version"].tolist()]
    )

    rows = np.zeros(len(headers), UPDATE_DTYPE)
    for name in _COPIED_COLUMNS:
        rows[name] = headers[name]
    rows["outcome"], rows["version"], rows["segment"] = _PENDING, -1, segment_column
    rows["parameter_norm"], rows["statistic_norm"] = norms.T
    rows["previous_base_version"] = devices["base_version"]
    rows["previous_update"] = devices["last_update"]
    rows["arrival_time_seconds"], rows["delay_seconds"] = now, now - base_times
    rows["gap_seconds"] = base_times - devices["base_time_seconds"]

    _add_column_usage(state, devices, headers, rules)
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


def _add_column_usage(state: LedgerState, devices: Rows, headers: Rows, rules: Rules) -> None:
    lengths, reported_bytes = np.array(state.payload_lengths), headers["downloaded_bytes"]
    download_bytes = np.where(reported_bytes, reported_bytes, lengths[_FLOAT32])
    month, now = rules.get_usage_month(state.metadata), state.metadata.time_seconds
    if rules.keeps_earlier_usage:
        store_earlier_usage(devices, month, now, rules.compute_max_usage_age(state.metadata))
    add_jobs(devices, month, lengths[headers["encoding"]], download_bytes)
