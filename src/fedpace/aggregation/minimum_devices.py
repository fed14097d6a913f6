"""Enforces `minimum_device_count`, so that two consecutive versions reveal no single update.

Updates wait for enough other devices for `maximum_interval_seconds`. The next version then
rejects them: the deadline for an acknowledged update holds, and so does the minimum.
"""

import numpy as np

from fedpace.aggregation.selection import Selection
from fedpace.ledger.settings import MAX_REJECTION_DELAY_SECONDS
from fedpace.ledger.updates import Outcome


def enforce_minimum_devices(selection: Selection, *, is_paused: bool) -> Selection:
    """Leave too few devices' updates pending, or reject those that can wait no longer.

    A probe's update has no weight, so it neither counts nor waits.
    """
    rows, settings = selection.rows, selection.settings
    if settings.minimum_device_count == 1:
        return selection
    is_probe = np.isin(rows["base_version"], list(selection.base_probes))
    is_trained = (selection.outcomes == Outcome.APPLIED) & ~is_probe
    if len(np.unique(rows["device_index"][is_trained])) >= settings.minimum_device_count:
        return selection
    deadlines = rows["arrival_time_seconds"] + settings.maximum_interval_seconds
    # With a long least interval, the next version would be too late for some more updates.
    early_seconds = max(settings.minimum_interval_seconds - MAX_REJECTION_DELAY_SECONDS, 0.0)
    is_kept = ~is_trained | (deadlines <= selection.time_seconds + early_seconds) | is_paused
    outcomes = np.where(is_trained, Outcome.PRECONDITION_FAILED, selection.outcomes)
    return selection.filter_updates(is_kept, outcomes.astype(np.uint8))
