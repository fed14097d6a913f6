"""Whether the model improves: the gate's trials say so, or without any the reported losses.

A rise of the reported losses overrides the trials, which cannot see it. A model that does not
improve is no fault, since it may be at its optimum. journal/monitoring.md has the measurements.
"""

from collections.abc import Sequence
from operator import attrgetter
from typing import NamedTuple

from fedpace.ledger.state import LedgerState
from fedpace.ledger.timeline.state import LossSum, Period
from fedpace.monitoring import gate, history
from fedpace.monitoring.loss_changes import LossChange, LossChanges, compare_panel, compare_series
from fedpace.monitoring.movement import Movement
from fedpace.protocol.quality_status import Trend
from fedpace.serving.state import TrialSummary

# Before these versions and `compute_window_count` updates, nothing counts as a stall.
_MIN_VERSION_COUNT = 40
_REJECTED_RUN_COUNT = 50
_RECENT_TRIAL_COUNT = 3
# The fewest observations in a window, where the devices cannot be paired.
_WINDOW_COUNT = 16
# Relative falls of the loss: since the start, over the latter half, and the largest that the noise
# may hide in a stall.
_LEARNED_GAIN, _RECENT_GAIN, _HIDDEN_GAIN = 0.02, 0.01, 0.1
# Relative rises: the least that is reported, and a problem above the start or any earlier level.
_REPORTED_RISE, _RISE_ABOVE_START, _LARGE_RISE = 0.15, 0.25, 1.0
_GATED_RISE = 0.5
_COVERED_SHARE = 0.9
# Below this share of its first value, the whole fleet's loss fluctuates by less than such a rise.
_CONVERGED_SHARE, _SEVERE_RISE = 0.05, 4.0


class Progress(NamedTuple):
    trend: Trend
    explanation: str
    problem_code: str | None = None
    # Whether `apply_movement` could find a stall. Reading the weights is not worth it otherwise.
    depends_on_movement: bool = False
    is_loss_flat: bool = False  # The reports rule out a large gain.


def assess_progress(state: LedgerState, trials: Sequence[TrialSummary]) -> Progress:
    """`trials` are those with a result since the last rollback, oldest first."""
    periods = history.list_current_periods(history.get_timeline(state))
    if (count := _count_latest_rejections(periods)) >= _REJECTED_RUN_COUNT:
        return _report_stall(f"the last {count:,} updates were all rejected")
    if not (update_count := sum(period.applied_count for period in periods)):
        return Progress("unknown", "no update has been applied yet")
    first_version = max(periods[0].first_version - 1, periods[0].restart_version)
    version_count = periods[-1].last_version - first_version
    extent = f"{version_count:,} versions and {update_count:,} updates"
    is_mature = version_count >= _MIN_VERSION_COUNT and (
        update_count >= history.compute_window_count(len(state.devices))
    )
    losses = list(map(history.get_training_loss, periods))
    pooled = compare_series("the training loss", losses, _WINDOW_COUNT)
    sources = _list_loss_changes(state, periods, pooled)
    # Noisy training leaves an optimum, which is no fault while a gate keeps serving it.
    is_gated = gate.is_gating(state)
    for source in sources:
        # Trials measure the served model, around which the training weights' loss fluctuates.
        min_rise = _GATED_RISE if trials and not source.is_served else _REPORTED_RISE
        if rise := _find_rise(source, min_rise, is_gated=is_gated):
            return rise
    changes = sources[0] if sources else None
    progress = _assess_trials(state, trials) or _assess_losses(changes, extent, is_mature=is_mature)
    has_learned = gate.sum_certain_gains(trials) >= _LEARNED_GAIN or bool(
        changes and changes.total.has_fallen(_LEARNED_GAIN)
    )
    if has_learned or not is_mature or progress.problem_code:
        return progress
    # The second window of the pooled reports is the earliest long one.
    earliest = [*(item.total for item in sources), *(pooled.others[1:2] if pooled else [])]
    is_flat = any(item.rules_out_fall(_HIDDEN_GAIN) for item in earliest)
    return progress._replace(depends_on_movement=True, is_loss_flat=is_flat)


def apply_movement(progress: Progress, movement: Movement) -> Progress:
    if not progress.depends_on_movement:
        return progress
    if movement is Movement.NONE:
        return _report_stall("updates are applied, but the weights stay the same")
    if movement is Movement.STRAIGHT and progress.is_loss_flat:
        return _report_stall(
            "the loss has not measurably fallen; the weights creep in one direction, so the steps "
            "are probably too small"
        )
    if movement is Movement.IRREGULAR and progress.trend == "flat":
        cause = "the weights move in no steady direction, as they do at an optimum"
        return progress._replace(explanation=f"{progress.explanation}; {cause}")
    return progress


def _report_stall(explanation: str) -> Progress:
    return Progress("stalled", explanation, "training_stalled")


def _count_latest_rejections(periods: Sequence[Period]) -> int:
    count = 0
    for period in reversed(periods):
        # The updates that a rollback rejects say nothing about training.
        if period.applied_count or period.first_version == period.restart_version:
            break
        count += sum(totals.rejected_count for totals in period.speeds.values())
    return count


def _list_loss_changes(
    state: LedgerState, periods: Sequence[Period], pooled: LossChanges | None
) -> list[LossChanges]:
    """Return the changes of the hook's loss and of the devices' loss, as far as they are known."""
    timeline = history.get_timeline(state)
    hook_periods = history.list_hook_periods(timeline) if state.settings.evaluation.hook else []
    hook = compare_series("the hook's loss", [item.hook_loss for item in hook_periods], 1)
    reported = (
        (timeline.loss_panel and compare_panel(timeline.loss_panel, pooled))
        or _compare_unpaired_training(periods)
        or _compare_trial_losses(periods)
    )
    return [changes for changes in (hook, reported) if changes]


def _compare_unpaired_training(periods: Sequence[Period]) -> LossChanges | None:
    """Use only the commonest delay, since the arrival of slower devices is no change."""
    counts: dict[int, int] = {}
    for period in history.take_last_updates(periods, history.compute_window_count(0)):
        for bucket, totals in period.speeds.items():
            counts[bucket] = counts.get(bucket, 0) + totals.training_loss.count
    bucket = max(counts, key=counts.__getitem__, default=0)
    series = [item.speeds[bucket].training_loss for item in periods if bucket in item.speeds]
    return compare_series("the training loss", series, _WINDOW_COUNT)


def _compare_trial_losses(periods: Sequence[Period]) -> LossChanges | None:
    """A trial gives no spread of its reports, so each is taken to deviate by its mean."""
    series = [
        LossSum(round(loss.weight), loss.weight, loss.total, 2 * loss.square_total)
        for period in periods
        if (loss := period.validation_loss)
    ]
    changes = compare_series("the served model's loss in trials", series, 1)
    return changes and changes._replace(is_served=True)


def _find_rise(changes: LossChanges, min_rise: float, *, is_gated: bool) -> Progress | None:
    total, recent, daily, majority = changes.total, changes.recent, changes.daily, changes.majority
    # A group that is back at the others' level after a brief fall has not risen.
    lasting = [item for item in [changes.lasting] if item and item.group.is_worst]
    group_rise = _describe_group_rise(changes, [total, recent, *changes.others, *lasting])
    if daily is not None and not (
        daily.has_risen(_RISE_ABOVE_START) or daily.has_fallen(_RISE_ABOVE_START)
    ):
        # The loss is that of the same hour yesterday. It is a cycle if it was lower in between.
        is_cycle = not daily.group.is_certain and any(
            item.has_risen(_RISE_ABOVE_START) or item.group.is_distinct for item in changes.last_day
        )
        return None if is_cycle else group_rise
    if rises := [
        item for item in (total, recent, *changes.others) if item.has_risen(_REPORTED_RISE)
    ]:
        # Name the largest of the rises that cover nearly as many devices as any.
        min_count = _COVERED_SHARE * max(item.sample_count for item in rises)
        rise = max(
            (item for item in rises if item.sample_count >= min_count), key=attrgetter("ratio")
        )
        is_large = any(item.has_risen(_LARGE_RISE) for item in rises)
        first_loss = min(abs(item.before) for item in (total, majority) if item)
        is_problem = (not is_gated and total.has_risen(_RISE_ABOVE_START)) or (
            is_large and abs(total.after) > _CONVERGED_SHARE * first_loss
        )
        is_problem |= any(item.has_risen(_SEVERE_RISE) for item in rises)
        if is_problem or (not group_rise and any(item.has_risen(min_rise) for item in rises)):
            code = "training_stalled" if is_problem else None
            return Progress("rising", changes.describe(rise, "rose"), code)
    if majority is not None and majority.has_risen(_RISE_ABOVE_START) and total.ratio < 0:
        explanation = (
            f"{changes.describe(total, 'went')}, but without the devices with the highest losses "
            f"it rose from {majority.before:.3g} to {majority.after:.3g}"
        )
        return Progress("unknown", explanation, "majority_regressed")
    if group_rise:
        return group_rise
    if recent.ratio >= _LARGE_RISE:
        return Progress("unknown", f"{changes.describe(recent, 'rose')}, but in too few reports")
    return None


def _describe_group_rise(changes: LossChanges, candidates: list[LossChange]) -> Progress | None:
    """Judge only the time since which most devices have risen.

    A snapshot from within a rise of the whole fleet would show those that report later as a group.
    """
    change = max(candidates, key=lambda item: item.group.share)
    group = change.group
    if not (group.is_certain or (group.is_distinct and change.has_risen(_REPORTED_RISE))):
        return None
    explanation = (
        f"{changes.describe(change, 'rose' if change.ratio > 0 else 'went')}, and is several times "
        f"higher on {group.share:.0%} of them"
    )
    return Progress("rising", explanation, "training_stalled")


def _assess_trials(state: LedgerState, trials: Sequence[TrialSummary]) -> Progress | None:
    """Return None before the first gain, unless enough trials have shown none."""
    gain_indexes = [index for index, item in enumerate(trials) if gate.has_shown_gain(item)]
    if harm := gate.explain_harm(trials):
        return _report_stall(harm)
    if not gain_indexes:
        explanation = f"none of the last {len(trials)} trials has confirmed a gain"
        return Progress("flat", explanation) if len(trials) >= _RECENT_TRIAL_COUNT else None
    explanation = f"{len(gain_indexes)} of the last {len(trials)} trials confirmed a gain"
    is_served = gate.build_served_test(state)
    if not is_served(trials[gain_indexes[-1]]):
        version = trials[gain_indexes[-1]].decision.candidate_version
        cause = (
            f"version {version} has not replaced version {state.inference_version} on all devices"
        )
        return Progress("unknown", f"{explanation}, but {cause}")
    levels = gate.describe_levels(trials, is_served)
    if (later_count := len(trials) - 1 - gain_indexes[-1]) < _RECENT_TRIAL_COUNT:
        return Progress("improving", explanation + levels)
    return Progress("converged", f"{explanation}, but none of the last {later_count}{levels}")


def _assess_losses(changes: LossChanges | None, extent: str, *, is_mature: bool) -> Progress:
    if changes is None:
        return Progress("unknown", f"{extent} have brought too few losses and trials for a trend")
    total, recent = changes.total, changes.recent
    if total.has_fallen(_LEARNED_GAIN):
        text = f"{changes.describe(total, 'fell')} over {extent}"
        if recent.has_fallen(_RECENT_GAIN) or not is_mature:
            return Progress("improving", text)
        return Progress("converged", f"{text}, and not measurably in the latter half")
    text = f"{changes.describe(total, 'went')} over {extent}"
    if not is_mature or abs(total.ratio) >= _RISE_ABOVE_START:
        return Progress("unknown", f"{text}, which shows no trend yet")
    return Progress("flat", f"{text}, which is no measurable gain")
