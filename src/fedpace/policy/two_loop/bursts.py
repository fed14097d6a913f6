"""Discounts the old updates that arrive together after an outage.

    multiplier = min(1, 4 * usual update count / count of the old updates)^2

A gateway's batch looks the same, but its devices would then never count. A batch therefore keeps
its weight if an earlier one arrived about when its jobs started.
"""

import numpy as np

from fedpace.model.arithmetic import Float64Array, sum_values
from fedpace.policy.two_loop.clock import Timing
from fedpace.policy.two_loop.pacing import MAX_JUMP_RATIO, Delays

_RECURRENCE_RATIO, _MAX_BATCH_COUNT = 2.0, 16


def discount_burst(
    batch_times: Float64Array, delays: Delays, timing: Timing, weights: Float64Array
) -> tuple[Float64Array, Float64Array]:
    """Return the arrival times of the recent batches, and the discounted `weights`.

    `delays` must not include this version.
    """
    ages = timing.now - timing.base_times
    is_old = ages > _RECURRENCE_RATIO * delays.round_trip_seconds
    count, limit = int(np.count_nonzero(is_old)), MAX_JUMP_RATIO * delays.update_count
    if not delays.version_count or count <= limit:
        return batch_times, weights
    ratios = (timing.now - batch_times) / (sum_values(ages[is_old]) / count)
    if not ((ratios > 1 / _RECURRENCE_RATIO) & (ratios < _RECURRENCE_RATIO)).any():
        weights = np.where(is_old, limit / count * limit / count * weights, weights)
    # The versions of one batch share an entry.
    if not (ratios < 1 / _MAX_BATCH_COUNT).any():
        batch_times = np.append(batch_times, timing.now)[-_MAX_BATCH_COUNT:]
    return batch_times, weights
