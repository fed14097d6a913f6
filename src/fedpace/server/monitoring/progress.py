"""Judges from the timeline whether training improves the model. journal/monitoring.md says why.

A flat loss alone is no fault, since a pretrained model can start at its optimum. It is a stall only
if the weights stand still, or creep in one direction.
"""

import enum
import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedpace.ledger.timeline.periods import merge_periods
from fedpace.ledger.timeline.state import LossSum, Period
from fedpace.protocol.quality_status import LossSource, Trend

# Before this much training since the start or a rollback, nothing counts as a stall. The updates
# are three for each device, within these bounds.
_MINIMUM_VERSION_COUNT = 40
_UPDATE_COUNT_RANGE = (200, 20_000)
_FIRST_REPORT_COUNT = 20
_REJECTED_RUN_COUNT = 50
# Relative falls of the loss: since the start, over the latter half, and the largest that the noise
# may hide in a stall.
_LEARNED_GAIN, _RECENT_GAIN, _HIDDEN_GAIN = 0.02, 0.01, 0.1
# Relative rises: over the start, and over a later level. Devices' data varies with the time of day.
_START_RISE_RATIO, _RELAPSE_RATIO = 1.25, 3.0
# A loss below this share of the first one has converged, however much it fluctuates.
_CONVERGED_SHARE = 0.05


class Movement(enum.Enum):
    """How the training weights changed over the latest versions."""

    UNKNOWN = enum.auto()
    NONE = enum.auto()
    STRAIGHT = enum.auto()
    IRREGULAR = enum.auto()


class Progress(NamedTuple):
    trend: Trend
    explanation: str
    # Whether `apply_movement` could find a stall. Reading the weights is not worth it otherwise.
    depends_on_movement: bool = False


class _Change(NamedTuple):
    """The fall of a loss and its standard error, relative to the larger of the two levels."""

    gain: float = 0.0
    error: float = math.inf
    before: float = 0.0
    after: float = 0.0

    def has_fallen(self, gain: float) -> bool:
        return self.gain >= max(gain, 3 * self.error)

    def has_risen(self, ratio: float) -> bool:
        return -self.gain >= max(1 - 1 / ratio, 3 * self.error)


def compute_window_count(device_count: int) -> int:
    """Return the number of updates in which most devices that still train appear."""
    lower, upper = _UPDATE_COUNT_RANGE
    return min(max(3 * device_count, lower), upper)


def take_last_updates(periods: Sequence[Period], update_count: int) -> Sequence[Period]:
    """Return the shortest tail of `periods` with `update_count` applied updates, or all."""
    for index in reversed(range(len(periods))):
        if (update_count := update_count - periods[index].applied_count) <= 0:
            return periods[index:]
    return periods


def assess_progress(
    periods: Sequence[Period], source: LossSource | None, device_count: int
) -> Progress:
    """`periods` are those since the last rollback."""
    if (count := _count_latest_rejections(periods)) >= _REJECTED_RUN_COUNT:
        return Progress("stalled", f"the last {count:,} updates were all rejected")
    update_count = sum(period.applied_count for period in periods)
    if not update_count:
        return Progress("unknown", "no update has been applied yet")
    window_count = compute_window_count(device_count)
    version_count = periods[-1].last_version - periods[0].first_version
    is_mature = update_count >= window_count and version_count >= _MINIMUM_VERSION_COUNT
    if source is None:
        explanation = "no device reports a loss, and no evaluation hook is set"
        return Progress("unknown", explanation, is_mature)
    quarters = _split_into_quarters(periods, update_count)
    if source == "validation":
        total, recent = _multiply_gains(periods), _multiply_gains([*quarters[2], *quarters[3]])
    else:
        first = _take_first_reports(periods, source)
        latest = take_last_updates(periods, min(window_count, update_count // 4))
        if is_mature and (rise := _find_rise(source, first, quarters, latest)):
            return Progress("rising", f"the loss rose from {rise.before:.3g} to {rise.after:.3g}")
        # The first reports show the whole fall, and the first quarter shows a small one precisely.
        total = _compare_losses(source, first, latest)
        if not total.has_fallen(_HIDDEN_GAIN):
            total = _compare_losses(source, quarters[0], quarters[3])
        recent = _compare_losses(source, quarters[1], quarters[3])
    extent = f"{version_count:,} versions and {update_count:,} updates"
    if total.has_fallen(_LEARNED_GAIN):
        fall = f"the loss fell by {min(total.gain, 0.99):.0%} over {extent}"
        if recent.has_fallen(_RECENT_GAIN) or not is_mature:
            return Progress("improving", fall)
        return Progress("converged", f"{fall}, and has levelled off")
    if not is_mature:
        return Progress("unknown", f"{extent} are too few to show a trend")
    is_certain = (
        total.gain < max(_LEARNED_GAIN, total.error) and total.gain + 2 * total.error < _HIDDEN_GAIN
    )
    return Progress("flat", f"the loss has not measurably fallen over {extent}", is_certain)


def apply_movement(progress: Progress, movement: Movement) -> Progress:
    if movement is Movement.NONE:
        return Progress("stalled", "updates are applied, but the weights stay the same")
    if progress.trend == "flat" and movement is Movement.STRAIGHT:
        cause = "the weights creep in one direction, so the steps are probably too small"
        return Progress("stalled", f"{progress.explanation}; {cause}")
    if progress.trend == "flat" and movement is Movement.IRREGULAR:
        cause = "the weights move in no steady direction, as they do at an optimum"
        return Progress("flat", f"{progress.explanation}; {cause}")
    return progress


def _count_latest_rejections(periods: Sequence[Period]) -> int:
    count = 0
    for period in reversed(periods):
        # The updates that a rollback rejects say nothing about training.
        if period.applied_count or period.first_version == period.restart_version:
            break
        count += sum(totals.rejected_count for totals in period.speeds.values())
    return count


def _split_into_quarters(periods: Sequence[Period], update_count: int) -> list[list[Period]]:
    quarters: list[list[Period]] = [[], [], [], []]
    earlier_count = 0
    for period in periods:
        quarters[min(4 * earlier_count // update_count, 3)].append(period)
        earlier_count += period.applied_count
    return quarters


def _multiply_gains(periods: Sequence[Period]) -> _Change:
    """Each trial compares two versions on the same rows, so its gain has little noise."""
    return _Change(1 - math.prod(max(1 - item.validation_gain, 0.01) for item in periods), 0.0)


def _take_first_reports(periods: Sequence[Period], source: LossSource) -> Sequence[Period]:
    missing_count = _FIRST_REPORT_COUNT if source == "training" else 1
    for index, period in enumerate(periods):
        missing_count -= sum(loss.count for loss in _list_strata(source, [period]).values())
        if missing_count <= 0:
            return periods[: index + 1]
    return periods


def _find_rise(
    source: LossSource,
    first: Sequence[Period],
    quarters: Sequence[Sequence[Period]],
    latest: Sequence[Period],
) -> _Change | None:
    start, *later = (_compare_losses(source, quarter, latest) for quarter in quarters)
    overall = _compare_losses(source, first, latest)
    if start.has_risen(_START_RISE_RATIO) and overall.gain < 0:
        return start
    if abs(overall.after) < _CONVERGED_SHARE * abs(overall.before):
        return None
    return next((change for change in later if change.has_risen(_RELAPSE_RATIO)), None)


def _list_strata(source: LossSource, periods: Sequence[Period]) -> dict[int, LossSum]:
    if not periods:
        return {}
    total = merge_periods(periods)
    if source == "hook":
        return {0: total.hook_loss} if total.hook_loss else {}
    losses = {bucket: totals.training_loss for bucket, totals in total.speeds.items()}
    return {bucket: loss for bucket, loss in losses.items() if loss.count}


def _compare_losses(
    source: LossSource, earlier: Sequence[Period], later: Sequence[Period]
) -> _Change:
    """Compare within each delay bucket: slow devices report last, and may have other losses."""
    first, second = _list_strata(source, earlier), _list_strata(source, later)
    pairs = [(first[key], second[key]) for key in first if key in second]
    if source == "training":  # A few reports do not show their own variance.
        pairs = [pair for pair in pairs if min(pair[0].count, pair[1].count) >= 5]
    if not pairs:
        return _Change()
    shares = np.array([old.count for old, _ in pairs], np.float64)
    shares /= shares.sum()
    before, after = (shares @ [[old.mean, new.mean] for old, new in pairs]).tolist()
    errors = [math.hypot(old.standard_error, new.standard_error) for old, new in pairs]
    scale = max(abs(before), abs(after)) or math.inf
    return _Change((before - after) / scale, math.hypot(*(shares * errors)) / scale, before, after)
