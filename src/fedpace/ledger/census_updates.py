"""Connects the ledger's updates with the census: which to sketch, and what to record."""

import numpy as np

from fedpace.ledger.devices import compute_device_key
from fedpace.ledger.records import PresenceRecord, PublicationRecord
from fedpace.ledger.rows import Rows
from fedpace.ledger.state import LedgerState, Metadata
from fedpace.ledger.updates import UpdateNumbers
from fedpace.rollout.exclusion import find_excluded_updates
from fedpace.serving.census import check_in_rate, panel
from fedpace.serving.census.machine import MAX_SKETCH_COUNT, record_presence, record_version
from fedpace.serving.census.sketch import SKETCH_SIZE
from fedpace.serving.census.state import MAX_PANEL_COUNT, Trait
from fedpace.serving.formats import is_format_4

# `offset` counts from the record's `first_update`.
SKETCH_DTYPE = np.dtype([("offset", "<u4"), ("sketch", "i1", SKETCH_SIZE)])
_ASSUMED_JOB_RATE = 1.0  # Per second, if the policy sets no limit.
_PRESENCE_RATIO = 8  # The most logged check-ins per job of the fleet.


def select_sketched_numbers(
    state: LedgerState, numbers: UpdateNumbers, rows: Rows
) -> UpdateNumbers:
    """Return the latest update of each panel device among `numbers`, whose rows are `rows`."""
    indexes = panel.find_last_indexes(state.metadata.census, _get_keys(state, rows))
    return numbers[indexes[-MAX_SKETCH_COUNT:]]


def decode_sketches(record: PublicationRecord) -> tuple[UpdateNumbers, Rows]:
    sketches = np.frombuffer(record.sketches, SKETCH_DTYPE)
    return sketches["offset"].astype(np.int64) + record.first_update, sketches


def record_updates(state: LedgerState, record: PublicationRecord, rows: Rows) -> None:
    """`rows` are the updates that `record` resolves. A rejected one also shows its device."""
    if not len(rows := rows[~find_excluded_updates(state, rows)]):
        return
    arrivals = panel.Arrivals(
        _get_keys(state, rows),
        rows["arrival_time_seconds"],
        rows["delay_seconds"],
        np.isfinite(rows["training_loss"]),
        0 if is_format_4(state.metadata) else Trait.UNDECLARED.value,
    )
    numbers, sketches = decode_sketches(record)
    record_version(
        state.metadata.census,
        arrivals,
        _get_keys(state, state.updates.copy_rows(numbers)),
        sketches["sketch"],
        state.settings.validation.absence_timeout_seconds,
        is_format_4=is_format_4(state.metadata),
    )


def apply_presence(metadata: Metadata, record: PresenceRecord) -> None:
    census, timeout_seconds = metadata.census, metadata.settings.validation.report_timeout_seconds
    if record.keys:
        record_presence(census, record.keys, record.time_seconds)
    if record.check_in_count:
        check_in_rate.record_check_ins(
            census.check_in_rate, record.check_in_count, record.time_seconds, timeout_seconds
        )


def needs_check_in_count(metadata: Metadata) -> bool:
    """Return whether the gate of format 4 applies, and an outage may hold the served model."""
    return (
        metadata.gate is metadata.serving
        and metadata.serving.is_gated
        and metadata.settings.validation.absence_timeout_seconds > 0
    )


def find_presence_key(state: LedgerState, device_id: str, now_seconds: float) -> int | None:
    """Return the key to log for a device that is told to wait, or None.

    In a large fleet, a device gets a job only every few days, so its updates alone would show an
    outage too late.
    """
    metadata, key = state.metadata, compute_device_key(device_id)[0]
    if metadata.is_paused or (row := panel.find_row(metadata.census, key)) is None:
        return None
    job_rate = metadata.settings.scheduling.get_job_rate(state.get_current_entry().pace)
    elapsed_seconds = now_seconds - row["seen_seconds"]
    max_rate = _PRESENCE_RATIO * (job_rate or _ASSUMED_JOB_RATE)
    return key if elapsed_seconds * max_rate >= MAX_PANEL_COUNT else None


def _get_keys(state: LedgerState, rows: Rows) -> panel.Integers:
    return np.asarray(state.devices.get_rows()["key_high"][rows["device_index"]])
