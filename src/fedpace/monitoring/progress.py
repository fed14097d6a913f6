"""Judges from the timeline whether training improves the model. journal/monitoring.md says why.

A flat loss alone is no fault, since a pretrained model can start at its optimum. It is a stall only
if the weights stand still, or creep in one direction.
"""

import enum
import math
from collections.abc import Sequence
from typing import NamedTuple

from fedpace.ledger.timeline.periods import merge_periods
from fedpace.ledger.timeline.state import Period
from fedpace.ledger.timeline.updates import FORMAT_3_ABSURD_LOSS_RATIO, MAX_LOSS_RATIO
from fedpace.monitoring.high_losses import (
    compute_cut_share,
    compute_discarded_share,
    count_losses,
    select_baseline,
)
from fedpace.monitoring.loss_changes import (
    LossChange,
    LossHistory,
    compare_losses,
    compare_uncut_losses,
    split_periods,
)
from fedpace.protocol.quality_status import LossSource, Trend

# Before this much training since the start or a rollback, nothing counts as a stall. The updates
# are three for each device, within these bounds.
_MINIMUM_VERSION_COUNT = 40
_UPDATE_COUNT_RANGE = (200, 20_000)
_LATEST_COUNT = 16  # The most trials or evaluations that the latest level averages.
_REJECTED_RUN_COUNT = 50
# Relative falls of the loss: since the start, over the latter half, and the largest that the noise
# may hide in a stall.
_LEARNED_GAIN, _RECENT_GAIN, _HIDDEN_GAIN = 0.02, 0.01, 0.1
# Rises over an earlier level: the least that is reported, and the least that is a problem while the
# loss is below its start. Devices' data varies with the time of day.
_RISE_RATIO, _RELAPSE_RATIO = 1.25, 2.0
_LEVEL_COUNT, _MINIMUM_LEVEL_REPORT_COUNT = 8, 100  # Parts of the history that are such levels.
_START_RATIO = 1.05  # A loss this far above its start has not improved.
_ARRIVAL_RATIO = 3  # A slow group's share of the reports settles within this many round trips.
# A loss below this share of the first one is no problem, however much it fluctuates.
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
    is_minor_rise: bool = False  # It raises no problem.
    # Most devices' loss has risen, while the gain of a group with high losses lowers the mean.
    is_majority_worse: bool = False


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
    version_count = periods[-1].last_version - max(
        periods[0].first_version - 1, periods[0].restart_version
    )
    is_mature = update_count >= window_count and version_count >= _MINIMUM_VERSION_COUNT
    if source is None:
        explanation = "no device reports a loss, and no evaluation hook is set"
        return Progress("unknown", explanation, is_mature)
    history = LossHistory(source, periods, window_count if source == "training" else _LATEST_COUNT)
    totals = history.list_total_changes()
    if rise := _find_rise(totals, list(history.list_rises(_RISE_RATIO))):
        return rise
    quarters = split_periods(periods, 4, lambda period: period.applied_count)
    # The first reports show the whole fall, and the first quarter shows a small one precisely.
    fall = next((change for change in totals if change.has_fallen(_HIDDEN_GAIN)), None)
    if source == "validation" and (not fall or _multiply_gains(periods).has_fallen(_LEARNED_GAIN)):
        total, recent = _multiply_gains(periods), _multiply_gains([*quarters[2], *quarters[3]])
    else:
        total = fall or compare_losses(source, quarters[0], quarters[3])
        recent = compare_losses(source, quarters[1], quarters[3])
        # All but the first reports can include an early rise, and its reversal is no gain.
        start = history.find_smallest_gain()
        # Losses are skewed, so a short window with a low mean also understates its error.
        margin = max(_HIDDEN_GAIN, 5 * (start.error + total.error))
        has_early_rise = total.before - start.before > margin * abs(total.before)
        if total.has_fallen(_LEARNED_GAIN) and (has_early_rise or start.has_risen(_START_RATIO)):
            if not any(item.has_fallen(_LEARNED_GAIN) for item in [start, *totals[:1]]):
                return Progress(
                    "flat",
                    f"the loss is {start.after:.3g} after an early rise, and began at "
                    f"{start.before:.3g}",
                )
            total = start if start.has_fallen(_LEARNED_GAIN) else totals[0]
    extent = f"{version_count:,} versions and {update_count:,} updates"
    if total.has_fallen(_LEARNED_GAIN):
        means = history.compare_means()
        if means.has_risen(_RISE_RATIO) or means._replace(error=0.0).has_risen(_RELAPSE_RATIO):
            return Progress(
                "unknown",
                f"the mean loss rose from {means.before:.3g} to {means.after:.3g}, but the "
                "reports are too few or from other devices, and comparable ones fell",
            )
        text = f"the loss fell by {min(total.gain, 0.99):.0%} over {extent}"
        if recent.has_fallen(_RECENT_GAIN) or not is_mature:
            return Progress("improving", text)
        return Progress("converged", f"{text}, and has levelled off")
    if not is_mature:
        return Progress("unknown", f"{extent} are too few to show a trend")
    is_certain = (
        total.gain < max(_LEARNED_GAIN, total.error) and total.gain + 2 * total.error < _HIDDEN_GAIN
    )
    return Progress("flat", f"the loss has not measurably fallen over {extent}", is_certain)


def apply_cut_losses(progress: Progress, periods: Sequence[Period], device_count: int) -> Progress:
    """Correct a trend of training losses if a group whose losses it cuts has most of the mean."""
    if not (periods := [item for item in periods if item.uncut_loss]):
        return progress
    latest = merge_periods(take_last_updates(periods, compute_window_count(device_count)))
    first = merge_periods(baseline := select_baseline(periods, latest))
    if progress.trend == "rising" and (index := periods.index(baseline[0])):
        # A slow group's arrival raises the cut mean too, by at most this ratio.
        ratio = _RISE_RATIO + MAX_LOSS_RATIO * compute_cut_share([latest])
        if not compare_losses("training", periods[:index], [latest]).has_risen(ratio):
            progress = assess_progress(periods[index:], "training", device_count)
            is_arriving = _ARRIVAL_RATIO * count_losses(periods[:index]) > count_losses(periods)
            if is_arriving and progress.trend == "rising":
                progress = Progress("unknown", progress.explanation)
    progress = _apply_uncut_mean(progress, first, latest, periods[periods.index(baseline[0]) :])
    if progress.trend == "converged" and _is_uncut_mean_falling(periods):
        progress = progress._replace(trend="improving")
    first_share, share = compute_discarded_share([first]), compute_discarded_share([latest])
    limit = f"over {FORMAT_3_ABSURD_LOSS_RATIO:,.0f} times the median"
    has_new_group = compute_cut_share([latest]) > 2 * compute_cut_share([first])
    # A group enters the mean once it has improved enough, which is no rise.
    if (
        progress.trend in ("flat", "rising")
        and first_share
        and (has_new_group or 2 * share < first_share)
        and not compare_losses("training", [first], [latest]).has_risen(
            _RISE_RATIO + MAX_LOSS_RATIO * max(first_share, compute_cut_share([latest]))
        )
    ):
        return Progress(
            "unknown",
            f"{first_share:.0%} of the first losses were {limit}, and have fallen since, so the "
            "means cannot be compared",
        )
    if not share:
        return progress
    explanation = f"{progress.explanation}; this omits {share:.0%} of the latest losses, {limit}"
    is_hidden = not first_share and progress.trend in ("improving", "converged")
    return progress._replace(
        trend="unknown" if is_hidden else progress.trend, explanation=explanation
    )


def _is_uncut_mean_falling(periods: Sequence[Period]) -> bool:
    _, second, _, last = split_periods(periods, 4, lambda period: period.applied_count)
    if not second or not last or not _compute_cut_share(earlier := merge_periods(second)):
        return False
    return compare_uncut_losses(earlier, merge_periods(last)).has_fallen(_HIDDEN_GAIN)


def _apply_uncut_mean(
    progress: Progress, first: Period, latest: Period, periods: Sequence[Period]
) -> Progress:
    if not (share := _compute_cut_share(latest) or _compute_cut_share(first)):
        return progress
    change = compare_uncut_losses(first, latest)
    explanation = (
        f"the mean loss went from {change.before:.3g} to {change.after:.3g}; if the losses far "
        f"above the median ({share:.0%} of the reports) are cut, {progress.explanation}"
    )
    if change.has_fallen(_HIDDEN_GAIN) and progress.trend == "flat":
        return Progress("improving", explanation)
    if change.has_risen(_RISE_RATIO):
        return Progress("rising", explanation)
    # Learning such a group disturbs the others. A larger rise is a problem with either trend.
    is_disturbed = (
        progress.trend == "rising"
        and change.gain > max(_HIDDEN_GAIN, 2 * change.error)
        and (
            not compare_losses("training", [first], [latest]).has_risen(_RELAPSE_RATIO)
            or _has_majority_loss_risen(first, latest)
        )
        and not _has_uncut_mean_risen(periods, latest)
    )
    is_contradicted = (progress.trend == "flat" and abs(change.gain) > 1 - 1 / _RISE_RATIO) or (
        progress.trend in ("improving", "converged") and change.gain < 0
    )
    if is_disturbed or is_contradicted:
        is_worse = is_disturbed and _has_majority_loss_risen(first, latest)
        return Progress("unknown", explanation, is_majority_worse=is_worse)
    return progress._replace(explanation=explanation)


def _has_uncut_mean_risen(periods: Sequence[Period], latest: Period) -> bool:
    """Return whether the mean of the full values is significantly above any earlier level."""
    parts = split_periods(periods, _LEVEL_COUNT, lambda period: period.applied_count)
    return any(
        compare_uncut_losses(merge_periods(part), latest).has_risen(_RISE_RATIO)
        for part in parts
        if count_losses(part) >= _MINIMUM_LEVEL_REPORT_COUNT
    )


def _has_majority_loss_risen(first: Period, latest: Period) -> bool:
    """A growing share of cut losses raises the cut mean too, by at most the ratio of `factors`."""
    factors = [
        1 + (MAX_LOSS_RATIO - 1) * item.cut_count / count_losses([item]) for item in (first, latest)
    ]
    ratio = _RISE_RATIO * max(factors[1] / factors[0], 1.0)
    return compare_losses("training", [first], [latest])._replace(error=0.0).has_risen(ratio)


def _compute_cut_share(period: Period) -> float:
    """Return 0 unless enough losses were cut, and that halved the mean."""
    uncut, cut = period.uncut_loss, period.training_loss
    if uncut is None or cut is None or abs(uncut.mean) < 2 * abs(cut.mean):
        return 0.0
    return compute_cut_share([period])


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


def _multiply_gains(periods: Sequence[Period]) -> LossChange:
    """Each trial compares two versions on the same rows, so its gain has little noise."""
    return LossChange(1 - math.prod(max(1 - item.validation_gain, 0.01) for item in periods), 0.0)


def _find_rise(totals: Sequence[LossChange], rises: Sequence[LossChange]) -> Progress | None:
    if not rises:
        return None
    rise = min(rises, key=lambda change: change.gain + 3 * change.error)
    has_converged = any(abs(rise.after) < _CONVERGED_SHARE * abs(item.before) for item in totals)
    is_problem = all(item.gain < 0 for item in totals) or (
        rise.has_risen(_RELAPSE_RATIO) and not has_converged
    )
    explanation = f"the loss rose from {rise.before:.3g} to {rise.after:.3g}"
    return Progress("rising", explanation, is_minor_rise=not is_problem)
