"""How format 4 counts a stage's devices and judges their reports. Replay needs it unchanged."""

import math
from collections.abc import Collection, Sequence

import numpy as np

from fedpace.ledger.records import ValidationReportRecord
from fedpace.ledger.settings import Settings
from fedpace.ledger.state import LedgerState
from fedpace.rollout.membership import EVERY_DEVICE, compute_shares
from fedpace.rollout.stage_review import CRITICAL_SCORE, MAX_REPORT_RATIO, MIN_SCORED_COUNT
from fedpace.rollout.state import Release, StageEstimate, StageTrial

_MIN_DIVISOR = 0.04  # A loss is shown as at most about a hundred times the stable one.


def update_trial(state: LedgerState, release: Release) -> None:
    trial, settings = release.trial, state.settings
    release.device_count = _count_devices(state, release.stages)
    other_selectors = [*release.stages, *settings.jobs.excluded]
    added_count = _count_devices(state, [trial.stage or EVERY_DEVICE], other_selectors)
    max_count = min(MAX_REPORT_RATIO * settings.rollout.report_count, (added_count + 1) // 2)
    # A stage that seemed small may have passed with fewer reports than it now needs.
    is_short = len(trial.changes) < min(settings.rollout.report_count, max_count)
    if trial.is_worse is None or (is_short and not trial.is_worse):
        trial.max_report_count, trial.is_worse = max_count, None
        count = max(settings.rollout.report_count, trial.required_count)
        trial.required_count = min(count, max_count)
        _review_trial(trial, settings)


def add_report(trial: StageTrial, record: ValidationReportRecord, settings: Settings) -> None:
    """A device's change is relative to the mean of its two losses."""
    scale = (abs(record.served_loss) + abs(record.candidate_loss)) / 2
    change = (record.candidate_loss - record.served_loss) / scale if scale else 0.0
    trial.changes[record.device_id] = change
    _review_trial(trial, settings)


def estimate_change(trial: StageTrial) -> StageEstimate | None:
    if not trial.changes:
        return None
    mean, standard_error = _summarize_changes(trial.changes.values())
    divisor = max(2 - mean, _MIN_DIVISOR)
    return StageEstimate(len(trial.changes), 2 * mean / divisor, 4 * standard_error / divisor**2)


def _count_devices(
    state: LedgerState, selectors: Sequence[str], other_selectors: Sequence[str] = ()
) -> int:
    metadata, catalog = state.metadata, state.metadata.labels
    counts = [max(len(state.devices) - sum(catalog.device_counts), 0), *catalog.device_counts[1:]]
    shares = compute_shares(metadata, selectors) - compute_shares(metadata, other_selectors)
    return round(math.fsum((np.maximum(shares, 0.0) * counts).tolist()))


def _summarize_changes(changes: Collection[float]) -> tuple[float, float]:
    """Return the mean and its standard error. Each operation is correctly rounded."""
    mean = math.fsum(changes) / len(changes)
    squares = math.fsum((change - mean) * (change - mean) for change in changes)
    return mean, math.sqrt(squares / max(len(changes) - 1, 1) / len(changes))


def _review_trial(trial: StageTrial, settings: Settings) -> None:
    count, tolerance = len(trial.changes), settings.validation.max_regression_ratio
    if trial.is_worse is not None or count < trial.required_count:
        return
    if not count:
        trial.is_worse = False
        return
    mean, standard_error = _summarize_changes(trial.changes.values())
    is_clear = abs(mean - tolerance) > CRITICAL_SCORE * standard_error
    if count >= trial.max_report_count or (is_clear and count >= MIN_SCORED_COUNT):
        trial.is_worse = mean > tolerance
    else:
        trial.required_count = min(2 * count, trial.max_report_count)
