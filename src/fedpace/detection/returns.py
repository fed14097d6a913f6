"""Marks the thresholds as outdated once devices have returned from an exclusion."""

import numpy as np

from fedpace.ledger.settings import Settings
from fedpace.ledger.state import LedgerState
from fedpace.rollout.membership import compute_shares, find_excluded_sets

# Of the fleet, times `false_alarm_rate`. Fewer devices change that rate by under a tenth.
_MIN_RETURNED_RATIO = 0.1


def observe_settings(state: LedgerState, previous: Settings) -> None:
    was_excluded = compute_shares(state.metadata, previous.jobs.excluded) > 0
    counts = np.array(state.metadata.labels.device_counts)
    record_returns(state, int(counts[was_excluded & ~find_excluded_sets(state)].sum()))


def record_returns(state: LedgerState, device_count: int) -> None:
    """An open trial has also sampled without these devices."""
    metadata, rate = state.metadata, state.settings.detection.false_alarm_rate
    if not device_count or metadata.format_version < 5:
        return
    metadata.detection.returned_count += device_count
    if metadata.detection.returned_count >= _MIN_RETURNED_RATIO * rate * len(state.devices):
        metadata.detection.returned_count = 0
        metadata.detection.first_complete_trial = metadata.serving.trial_count
