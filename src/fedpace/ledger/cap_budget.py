"""The division of the data cap, and the waits that keep each kind of traffic within its part.

The ledger sees a device's traffic only with its accepted updates. One part is therefore for what
the ledger counts, and others are for what check-in bounds by intervals. See journal/data-cap.md.
"""

import functools
import math
from collections.abc import Sequence
from typing import NamedTuple

from fedpace.ledger.data_usage import (
    REQUEST_RECEIVED_BYTES,
    REQUEST_SENT_BYTES,
    Month,
    add_framing,
    compute_job_kibibytes,
)

# Shares of the cap. The reserve is for jobs that a device abandons after its last update.
_COUNTED_SHARE, _INFERENCE_SHARE, _CHECK_IN_SHARE, _RESERVE_SHARE = 0.6, 0.2, 0.1, 0.1
# This part of the counted share is available on the first day, and the rest accrues evenly, so
# that the fleet still learns at the end of the month.
_INITIAL_ALLOWANCE_SHARE = 0.25
# Inference downloads per month. The first is 5.2 days apart, which leaves time for the next
# check-in within a week. The second is 6.2 days apart.
_WEEKLY_DOWNLOAD_COUNT, _MIN_DOWNLOAD_COUNT = 6, 5
_MAX_MONTH_SECONDS = 31 * 86400
_REQUEST_BYTES = REQUEST_SENT_BYTES + REQUEST_RECEIVED_BYTES


class CapBudget(NamedTuple):
    """One device's bytes per month."""

    counted_bytes: float  # Jobs and validations.
    inference_bytes: float
    # Only under a low cap, where weekly inference downloads take a part of the counted share: the
    # bytes of one validation, which are about those of a job or more.
    slot_bytes: int = 0


class FailureHistory(NamedTuple):
    """One device's jobs that failed or were refused, as far as one node knows."""

    job_count: int  # In the month of the last one.
    time_seconds: float  # Of the last one.
    is_last_job: bool  # No job was offered since.


@functools.lru_cache(maxsize=16)
def divide_cap(cap_bytes: int, model_length: int, inference_length: int) -> CapBudget:
    """The lengths are those of float32 weights, and of inference weights as they are served."""
    counted_bytes, inference_bytes = _COUNTED_SHARE * cap_bytes, _INFERENCE_SHARE * cap_bytes
    total_bytes, request_bytes = counted_bytes + inference_bytes, _add_overhead(inference_length)
    free_bytes = total_bytes - _compute_minimum_counted_bytes(model_length, inference_length)
    weekly_bytes = min(_WEEKLY_DOWNLOAD_COUNT, free_bytes // request_bytes) * request_bytes
    if weekly_bytes <= inference_bytes:
        return CapBudget(counted_bytes, inference_bytes)
    slot_bytes = _compute_validation_bytes(inference_length)
    return CapBudget(total_bytes - weekly_bytes, weekly_bytes, slot_bytes)


def compute_minimum_cap(model_length: int, inference_length: int) -> int:
    """Return the lowest cap that allows a model every week, one job and one validation."""
    inference_bytes = _MIN_DOWNLOAD_COUNT * _add_overhead(inference_length)
    total_bytes = inference_bytes + _compute_minimum_counted_bytes(model_length, inference_length)
    return math.floor(total_bytes / (_COUNTED_SHARE + _INFERENCE_SHARE)) + 1


def compute_allowance_wait(
    budget: CapBudget,
    usage: Sequence[int],
    total: Sequence[int],
    month: Month,
    now_seconds: float,
    *,
    phase: float,
) -> float:
    """Return the seconds until a device's `usage` may grow to `total`, both in KiB.

    A low cap allows few jobs a month, which all devices would do on the same days. The rest of the
    allowance is then divided into equal slots, and a job or a validation is due at the device's
    `phase` in [0, 1) of the next one. If jobs were due earlier, no device could afford to validate.
    """
    used_bytes, due_bytes = 1024.0 * sum(usage), 1024.0 * sum(total)
    if budget.slot_bytes and due_bytes <= budget.counted_bytes:
        start_bytes = max(used_bytes, due_bytes - budget.slot_bytes)
        free_bytes = budget.counted_bytes - start_bytes
        due_bytes = start_bytes + phase * free_bytes / max(1, free_bytes // budget.slot_bytes)
    share = due_bytes / budget.counted_bytes
    month_share = min(1.0, (share - _INITIAL_ALLOWANCE_SHARE) / (1 - _INITIAL_ALLOWANCE_SHARE))
    # Days that the wall clock has skipped accrue nothing, since it may be wrong.
    start_seconds = max(month.start_seconds, month.first_arrival_seconds)
    ready_seconds = start_seconds + month_share * (month.end_seconds - month.start_seconds)
    return max(0.0, min(ready_seconds, month.end_seconds) - now_seconds)


def compute_failure_delay(
    budget: CapBudget, cap_bytes: int, job_bytes: int, failure_count: int, node_count: int
) -> float:
    """Return the time between a month's failed job number `failure_count` and the next job.

    The reserve covers the first ones, of which each node may have seen as many if their messages
    were lost. After those, and never after the very first, the allowance must grow by a job.
    """
    if failure_count == 1 or failure_count * node_count * job_bytes <= _RESERVE_SHARE * cap_bytes:
        return 0.0
    return _MAX_MONTH_SECONDS * job_bytes / ((1 - _INITIAL_ALLOWANCE_SHARE) * budget.counted_bytes)


def is_affordable(budget: CapBudget, download_bytes: int) -> bool:
    """Return whether a device that reserves these bytes keeps half of the counted share."""
    return 1024 * sum(compute_job_kibibytes(0, download_bytes)) <= budget.counted_bytes / 2


def compute_minimum_wait(cap_bytes: int) -> float:
    """Return the time between check-ins that keeps them within their share of the cap."""
    return _MAX_MONTH_SECONDS * _REQUEST_BYTES / (_CHECK_IN_SHARE * cap_bytes)


def compute_inference_interval(budget: CapBudget, download_bytes: int) -> float:
    """Return the time between downloads of inference weights that keeps them within their share."""
    return _MAX_MONTH_SECONDS / max(1, budget.inference_bytes // _add_overhead(download_bytes))


def _add_overhead(download_bytes: int) -> int:
    return add_framing(download_bytes) + _REQUEST_BYTES


def _compute_validation_bytes(inference_length: int) -> int:
    return 1024 * sum(compute_job_kibibytes(0, 2 * inference_length))


def _compute_minimum_counted_bytes(model_length: int, inference_length: int) -> int:
    """One check-in may ask for a validation and a job, of a device without compact transfers."""
    job_bytes = 1024 * sum(compute_job_kibibytes(model_length, model_length))
    return job_bytes + _compute_validation_bytes(inference_length)
