"""Follows a sample of the ordinary jobs, to count those that end without an upload or a report.

A device whose job fails may say nothing, and an arm of probes is too small to show a minority of
those. The training weights lead the candidates, so their jobs show it first.
"""

import zlib

import numpy as np

from fedpace.ledger.records import Evidence, JobRecord
from fedpace.ledger.state import LedgerState
from fedpace.serving import failures
from fedpace.serving.broken_devices import is_refused_on_any_weights
from fedpace.serving.census import panel
from fedpace.serving.census.state import Trait
from fedpace.serving.state import FailureKind, ServingGate, get_probe_key

_MAX_JOB_COUNT, _JOBS_PER_VERSION = 256, 16
# A job is lost after this multiple of this quantile of the fleet's delays.
_TIMEOUT_RATIO, _DELAY_QUANTILE = 2.0, 0.95
_MIN_TIMEOUT_RATIO = 1 / 30  # Of `report_timeout_seconds`. It bounds the rate of the records.


def is_job_sampled(gate: ServingGate, device_id: str, version: int) -> bool:
    """Nodes decide by a hash, since they may not have applied each other's records yet."""
    return (
        gate.tracked_share > 0
        and zlib.crc32(get_probe_key(version, device_id).encode()) < 2**32 * gate.tracked_share
    )


def should_track_job(state: LedgerState, record: JobRecord) -> bool:
    gate = state.metadata.serving
    if (
        not is_job_sampled(gate, record.device_id, record.base_version)
        or len(gate.tracked_jobs) >= _MAX_JOB_COUNT
        or record.device_id in gate.tracked_jobs
        or is_refused_on_any_weights(gate, record.device_id)
    ):
        return False
    entry = state.find_shared_entry(record.base_version)
    return entry is not None and entry.probe is None and entry.version > gate.diverged_version


def track_job(gate: ServingGate, record: JobRecord, *, is_served: bool) -> None:
    """A probe of the served weights counts for the usual share, with the same timeout."""
    if len(gate.tracked_jobs) < _MAX_JOB_COUNT:
        job = record.time_seconds, record.base_version, is_served
        gate.tracked_jobs.setdefault(record.device_id, job)


def review_jobs(state: LedgerState, update_count: int, *, can_probe: bool) -> None:
    """Count the jobs whose timeout has passed, after a version with `update_count` updates.

    An answered job is counted no sooner than a lost one, which would bias the share.
    """
    gate = state.metadata.serving
    if not can_probe or gate.next_evidence != Evidence.PROBES:
        gate.tracked_jobs, gate.tracked_share = {}, 0.0
        return
    min_seconds = _MIN_TIMEOUT_RATIO * state.settings.validation.report_timeout_seconds
    timeout_seconds = max(_TIMEOUT_RATIO * _compute_long_delay(state), min_seconds)
    for device_id, (start_seconds, version, is_served) in list(gate.tracked_jobs.items()):
        if state.time_seconds - start_seconds > timeout_seconds:
            device = state.find_device(device_id)
            is_lost = device is None or device.history.base_version < version
            if is_served:
                failures.record_jobs(gate, FailureKind.LOST_PROBE, failures.count_true([is_lost]))
            else:
                failures.record_tracked_job(gate, is_lost=is_lost)
            del gate.tracked_jobs[device_id]
    count = min(_MAX_JOB_COUNT - len(gate.tracked_jobs), _JOBS_PER_VERSION)
    gate.tracked_share = min(count / max(update_count, 1), 1.0)


def _compute_long_delay(state: LedgerState) -> float:
    rows = panel.get_rows(state.metadata.census)
    delays = np.sort(rows["delay_seconds"][panel.has_trait(rows, Trait.UPLOADS)])
    return float(delays[int(_DELAY_QUANTILE * (len(delays) - 1))]) if len(delays) else 0.0
