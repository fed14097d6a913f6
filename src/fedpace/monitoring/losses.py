"""Estimates of a version's loss: from validation reports, the hook, or the training losses."""

import math
from collections import defaultdict
from collections.abc import Iterable, Sequence

import numpy as np

from fedpace.ledger.records import LOSS_NAME, DecisionReason
from fedpace.ledger.state import LedgerState
from fedpace.ledger.timeline.outliers import ABSURD_LOSS_RATIO, get_lower_median
from fedpace.ledger.timeline.state import LossSum, Period, Timeline, sum_losses
from fedpace.ledger.timeline.updates import FORMAT_3_ABSURD_LOSS_RATIO, MAX_LOSS_RATIO
from fedpace.ledger.validation.state import Estimate, TrialSummary
from fedpace.monitoring.high_losses import (
    estimate_sample_mean,
    find_latest_group,
    interpolate_means,
    lacks_group_by_chance,
)
from fedpace.protocol.admin_messages import DELAY_BUCKETS
from fedpace.protocol.quality_status import LossEstimate

# A training loss averages a tenth of the reports since the start, within these bounds.
_SMOOTHING_COUNT_RANGE = (1, 200)
# The fewest reports on held weights that are used, and the latest ones that can show a drift.
_MINIMUM_HELD_COUNT, _LATEST_COUNT, _DRIFT_RATIO = 8, 24, 2.0
_STEEP_FALL_RATIO = 2 * MAX_LOSS_RATIO
_AVERAGED_TRIAL_COUNT, _GROUP_REPORT_COUNT = 8, 5
_GROUP_TRIAL_COUNT = 32  # A group that is in none of the latest trials is left out.
_BUCKET_NAMES = list(DELAY_BUCKETS)


def get_timeline(state: LedgerState) -> Timeline:
    """Return an empty timeline at format 1."""
    return state.timeline or Timeline()


def list_current_periods(timeline: Timeline) -> list[Period]:
    """Return the periods since the last rollback, which describe the present model's descent."""
    return [item for item in timeline.periods if item.restart_version == timeline.restart_version]


def list_hook_periods(timeline: Timeline) -> list[Period]:
    """Return the current periods since the hook was changed. Each hook has its own scale."""
    changes = (item.version for item in timeline.events if "evaluation.hook:" in item.description)
    change_version = max(changes, default=-1)
    return [item for item in list_current_periods(timeline) if item.first_version > change_version]


def compute_smoothing_count(losses: Iterable[LossSum | None]) -> int:
    lower, upper = _SMOOTHING_COUNT_RANGE
    return min(max(sum(loss.count for loss in losses if loss) // 10, lower), upper)


def estimate_training_loss(
    periods: Sequence[Period], bucket: int | None = None
) -> LossEstimate | None:
    """Return the smoothed loss at the end of `periods`, of one delay bucket or of all."""
    if bucket is None and (estimate := _estimate_uncut_loss(periods)):
        return estimate
    losses = [
        (period.last_version, loss)
        for period in periods
        if (loss := _get_training_loss(period, bucket)) is not None
    ]
    total, count = LossSum(), compute_smoothing_count(loss for _, loss in losses)
    for _, loss in reversed(losses):
        # Reports from before a steep fall would dominate the mean.
        is_obsolete = (
            total.count >= _LATEST_COUNT
            and loss.mean > _STEEP_FALL_RATIO * math.sqrt(total.square_total / total.weight) > 0
        )
        if is_obsolete or (total := total + loss).count >= count:
            return LossEstimate("training", total.mean, total.count, losses[-1][0])
    return None


def _estimate_uncut_loss(periods: Sequence[Period]) -> LossEstimate | None:
    """Return None unless the latest reports have a group whose losses the timeline cuts."""
    group = find_latest_group(periods)
    recent = sum_losses(item.training_loss for item in group.recent_periods if item.uncut_loss)
    cut = sum_losses(item.training_loss for item in group.sample_periods if item.uncut_loss)
    uncut = sum_losses(item.uncut_loss for item in group.sample_periods)
    if not group.weight or recent is None or cut is None or uncut is None:
        return None
    # What the longer sample lost by cutting is assumed to fall with the other losses.
    scale = min(abs(recent.mean / cut.mean), 1.0) if cut.mean else 1.0
    full_mean = recent.mean + scale * (uncut.mean - cut.mean)
    loss = interpolate_means(recent.mean, full_mean, group.weight)
    return LossEstimate("training", loss, recent.count, periods[-1].last_version)


def estimate_weights_loss(state: LedgerState, weights_version: int) -> LossEstimate | None:
    """Return the training loss of the inference weights that `weights_version` introduced."""
    timeline = get_timeline(state)
    past = estimate_past_training_loss(timeline, weights_version)
    if weights_version != timeline.held_version:
        return past
    held = _estimate_held_loss(timeline, state.version)
    if not past or not held:
        return past or held
    # The first reports are few, and from fast devices, so they count only if they show a drift.
    is_precise = 2 * len(timeline.held_losses) >= past.report_count
    return held if is_precise or abs(held.loss) > _DRIFT_RATIO * abs(past.loss) else past


def _estimate_held_loss(timeline: Timeline, version: int) -> LossEstimate | None:
    """Return the mean of the latest reports on the weights that the policy holds at `version`."""
    kept_losses = np.array(timeline.held_losses)
    if len(losses := kept_losses[-_SMOOTHING_COUNT_RANGE[1] :]) < _MINIMUM_HELD_COUNT:
        return None
    medians = [
        get_lower_median(np.abs(part)) for part in (losses[:_LATEST_COUNT], losses[-_LATEST_COUNT:])
    ]
    if max(medians) > _DRIFT_RATIO * min(medians):
        losses = kept_losses = losses[-_LATEST_COUNT:]
    median = get_lower_median(np.abs(losses))
    group = find_latest_group(list_current_periods(timeline))
    has_fallen = get_lower_median(np.abs(kept_losses[:_LATEST_COUNT])) > _DRIFT_RATIO * median
    if not has_fallen and lacks_group_by_chance(losses, MAX_LOSS_RATIO * median, group):
        losses = kept_losses
    losses = losses[np.abs(losses) <= FORMAT_3_ABSURD_LOSS_RATIO * median]
    loss = estimate_sample_mean(losses, MAX_LOSS_RATIO * median, group)
    return LossEstimate("training", loss, len(losses), version)


def estimate_training_groups(periods: Sequence[Period]) -> dict[str, LossEstimate]:
    return {
        f"delay:{name}": estimate
        for bucket, name in enumerate(_BUCKET_NAMES)
        if (estimate := estimate_training_loss(periods, bucket)) is not None
    }


def estimate_past_training_loss(timeline: Timeline, version: int) -> LossEstimate | None:
    """Return the smoothed loss up to the first reports that followed `version`, if any did."""
    restart_version = max(
        (item.restart_version for item in timeline.periods if item.restart_version <= version),
        default=0,
    )
    periods = []
    for period in timeline.periods:
        if period.restart_version == restart_version and period.training_loss is not None:
            periods.append(period)
            if period.last_version > version:
                break
    if not periods or timeline.periods[0].first_version > version + 1:
        return None  # The version precedes the timeline.
    return estimate_training_loss(periods)


def find_hook_loss(state: LedgerState, version: int) -> LossEstimate | None:
    for evaluation in reversed(state.evaluations):
        if evaluation.version == version and LOSS_NAME in evaluation.scores:
            return LossEstimate("hook", evaluation.scores[LOSS_NAME], 1, version)
    # The state keeps only the latest evaluations, and all of them may have been withheld.
    if version == state.inference_version and LOSS_NAME in state.inference_scores:
        return LossEstimate("hook", state.inference_scores[LOSS_NAME], 1, version)
    return None


def estimate_validation_loss(
    summaries: Sequence[TrialSummary], version: int
) -> LossEstimate | None:
    estimates = [
        _build_estimate(summary, summary.overall, version)
        for summary in summaries
        if summary.overall
        and version in (summary.decision.served_version, summary.decision.candidate_version)
    ]
    return _average_estimates(estimates[-_AVERAGED_TRIAL_COUNT:]) if estimates else None


def estimate_validation_groups(summaries: Sequence[TrialSummary]) -> dict[str, LossEstimate]:
    """A group with few reports on its latest served version also gets those on earlier ones."""
    groups = defaultdict[str, list[LossEstimate]](list)
    for summary in reversed(summaries[-_GROUP_TRIAL_COUNT:]):
        decision = summary.decision
        is_accepted = decision.reason == DecisionReason.ACCEPTED
        version = decision.candidate_version if is_accepted else decision.served_version
        for name, estimate in summary.groups.items():
            later = groups[name]
            if len(later) < _AVERAGED_TRIAL_COUNT and (
                sum(item.report_count for item in later) < _GROUP_REPORT_COUNT
                or version == later[-1].version
            ):
                later.insert(0, _build_estimate(summary, estimate, version))
    return {name: _average_estimates(groups[name]) for name in sorted(groups, key=_order_group)}


def _order_group(name: str) -> tuple[bool, str]:
    return not name.startswith("speed:"), name


def _get_training_loss(period: Period, bucket: int | None) -> LossSum | None:
    if bucket is None:
        return period.training_loss
    return sum_losses([period.speeds[bucket].training_loss]) if bucket in period.speeds else None


def _build_estimate(summary: TrialSummary, estimate: Estimate, version: int) -> LossEstimate:
    is_served = version == summary.decision.served_version
    loss = estimate.served_loss if is_served else estimate.candidate_loss
    return LossEstimate("validation", loss, estimate.report_count, version)


def _average_estimates(estimates: Sequence[LossEstimate]) -> LossEstimate:
    """A faulty device can be the only one of its group in a trial, which then cannot discard it."""
    losses = np.array([item.loss for item in estimates])
    is_plausible = np.abs(losses) <= ABSURD_LOSS_RATIO * get_lower_median(np.abs(losses))
    counts = is_plausible * np.array([item.report_count for item in estimates])
    loss = float(np.average(losses, weights=counts))
    return LossEstimate("validation", loss, int(counts.sum()), estimates[-1].version)
