"""Keeps a candidate that is better on average from harming a speed class, a cohort or most devices.

Only validation reports are precise enough for the first two.
"""

import math
from collections import defaultdict
from collections.abc import Iterable
from itertools import islice

from fedpace.ledger.settings import ValidationSettings
from fedpace.ledger.state import Metadata
from fedpace.serving.estimates import (
    LossChange,
    LossPair,
    Mean,
    compute_mean,
    estimate_paired_losses,
)
from fedpace.serving.formats import is_format_4
from fedpace.serving.loss_level import compute_fleet_loss
from fedpace.serving.state import (
    Comparison,
    Estimate,
    GroupHistory,
    Invitation,
    Observation,
    ServingGate,
)

MAJORITY_GROUP, VALIDATOR_GROUP = "majority", "validators"
COHORT_PREFIX = "cohort:"
_OTHER_COHORTS, MAX_COHORT_COUNT = "cohort:*", 16
# The longest latency of each speed class, as multiples of `report_timeout_seconds`.
_SPEED_CLASS_LIMITS = {"speed:fast": 1 / 60, "speed:medium": 1 / 6, "speed:slow": 1.0}
_SLOWEST_CLASS = "speed:slow"
GROUP_REPORT_COUNT = 6
_FIRST_REQUEST_COUNT = 2  # Per cohort, from a trial's start.
_ABSENT_TRIAL_COUNT = 4  # Of `GroupHistory.missed_trial_count`.
_HISTORY_LENGTH, _MIN_HISTORY_LENGTH = 16, 3
_WORSE_NORMAL_VALUE = 2.2
_LARGE_RISE_RATIO = 0.25
_KEPT_GAIN_SHARE = 0.75  # Of `GroupHistory.best_change`.
# If the mean loss is this multiple of the median, a minority's data decides it, and may be wrong.
_DOMINANCE_RATIO, _MAX_MEDIAN_RATIO = 30.0, 1.7
# Fitting wrong data costs the others about what the mean gains. Learning a rare class costs less.
_MAX_COST_SHARE = 0.25
# Wrong data cannot be fitted, so its loss falls by less than this share.
_MIN_LEARNED_SHARE = 0.1
# Each further trial is another chance for noise to make that cost look small enough.
_GAIN_NORMAL_VALUE = 3.0


def get_cohort_group(gate: ServingGate, cohort: str) -> str | None:
    if not cohort:
        return None
    if (name := COHORT_PREFIX + cohort) in gate.groups:
        return name
    count = sum(name.startswith(COHORT_PREFIX) and name != _OTHER_COHORTS for name in gate.groups)
    return name if count < MAX_COHORT_COUNT else _OTHER_COHORTS


def needs_cohort_contact(metadata: Metadata, cohort: str, now_seconds: float) -> bool:
    """Return whether to note a validator's check-in, for a cohort that is new or has returned.

    A trial's random sample rarely has a device of a small cohort, and asks only known cohorts.
    """
    if is_format_4(metadata) or (name := get_cohort_group(metadata.serving, cohort)) is None:
        return False
    history = metadata.serving.groups.get(name)
    seconds = metadata.settings.validation.report_timeout_seconds
    if history is None or history.missed_trial_count:
        return True
    return not history.changes and now_seconds - history.time_seconds > seconds


def record_cohort_contact(metadata: Metadata, cohort: str, now_seconds: float) -> None:
    gate = metadata.serving
    if needs_cohort_contact(metadata, cohort, now_seconds) and (
        name := get_cohort_group(gate, cohort)
    ):
        history = gate.groups.setdefault(name, GroupHistory(now_seconds))
        history.missed_trial_count = 0
        if not history.changes:
            history.time_seconds = now_seconds


def needs_cohort_request(
    metadata: Metadata, trial: Comparison, cohort: str, now_seconds: float
) -> bool:
    """A rare cohort may not check in again once the random sample has shown a gain.

    The trial awaits these requests, so none follows its first `report_timeout_seconds`.
    """
    if (
        now_seconds - trial.start_time_seconds
        >= metadata.settings.validation.report_timeout_seconds
    ):
        return False
    if is_format_4(metadata) or (name := get_cohort_group(metadata.serving, cohort)) is None:
        return False
    items = (
        item
        for item in trial.invitations.values()
        if item.cohort_group == name and not item.is_lost
    )
    return next(islice(items, _FIRST_REQUEST_COUNT - 1, None), None) is None


def record_missed_cohorts(metadata: Metadata, trial: Comparison) -> None:
    seconds = metadata.settings.validation.report_timeout_seconds
    if is_format_4(metadata) or metadata.time_seconds - trial.start_time_seconds < seconds:
        return
    asked_names = {item.cohort_group for item in trial.invitations.values()}
    for name, history in metadata.serving.groups.items():
        if name.startswith(COHORT_PREFIX) and name not in asked_names:
            history.missed_trial_count += 1


def get_loss_pair(weight: float, observation: Observation) -> LossPair:
    return LossPair(weight, observation.served_loss or 0.0, observation.candidate_loss or 0.0)


def estimate_groups(
    invitations: Iterable[Invitation], settings: ValidationSettings, *, is_format_4: bool
) -> dict[str, Estimate]:
    pairs: defaultdict[str, list[LossPair]] = defaultdict(list)
    for item in invitations:
        if item.observation is not None:
            for name in _list_groups(item, item.observation, settings):
                pairs[name].append(get_loss_pair(1.0, item.observation))
    return {
        name: estimate_paired_losses(pairs[name], is_format_4=is_format_4).estimate
        for name in sorted(pairs)
    }


def is_significantly_worse(estimate: Estimate, tolerance: float) -> bool:
    count, excess = estimate.report_count, _compute_excess(estimate, tolerance)
    if count >= GROUP_REPORT_COUNT and estimate.worse_count == count:
        return excess > 0  # A sign test, which heavy tails do not weaken.
    mean = Mean(excess, estimate.standard_error, count)
    return count > 1 and mean.get_lower_bound(_WORSE_NORMAL_VALUE) > 0


def find_harmed_group(
    gate: ServingGate, estimates: dict[str, Estimate], tolerance: float
) -> str | None:
    """Earlier trials also count: as evidence about a regressing group, and as accepted harm."""
    for name, estimate in estimates.items():
        history = gate.groups.get(name) or GroupHistory(0.0)
        change, variance = _sum_changes(history, estimate)
        is_accumulating = history.accepted_change > math.sqrt(history.accepted_variance)
        if (
            is_significantly_worse(estimate, tolerance)
            or (_compute_excess(estimate, tolerance) > 0 and _is_regressing(history, tolerance))
            or (
                is_accumulating
                and estimate.difference > 0
                and change - 2 * math.sqrt(variance) > tolerance
            )
        ):
            return name
    return None


def find_repaying_groups(
    gate: ServingGate,
    estimates: dict[str, Estimate],
    overall: Estimate,
    *,
    is_format_4: bool = False,
) -> set[str]:
    """Return the groups that only give back a part of their gains, for a gain of the fleet.

    Fast devices are fitted first. Learning the slow ones then costs them a little, and refusing
    that would ignore the slow ones. A group that ends above the fleet's loss gives nothing back.
    The fleet's gain may be smaller than the group's cost, since their ratio is 0 at the optimum.
    """
    max_cost = -overall.difference if is_format_4 or overall.difference >= 0 else math.inf
    return {
        name
        for name, estimate in estimates.items()
        if estimate.candidate_loss < overall.candidate_loss
        and 0 < estimate.difference < max_cost
        and keeps_gains(gate, name, estimate)
    }


def keeps_gains(gate: ServingGate, name: str, estimate: Estimate) -> bool:
    """Return whether the group would keep most of its accepted gains."""
    history = gate.groups.get(name)
    return history is not None and (
        _sum_changes(history, estimate)[0] < _KEPT_GAIN_SHARE * history.best_change
    )


def exceeds_lowest_loss(gate: ServingGate, name: str, estimate: Estimate, tolerance: float) -> bool:
    """Return whether the group would end over `tolerance` above its lowest accepted loss."""
    history = gate.groups.get(name) or GroupHistory(0.0)
    return _sum_changes(history, estimate)[0] > history.best_change + tolerance


def list_unclear_cohorts(
    gate: ServingGate,
    estimates: dict[str, Estimate],
    tolerance: float,
    *,
    is_waiting_free: bool,
    is_format_4: bool,
) -> list[str]:
    """Return the cohorts that need more reports. One that has been improving usually needs one."""
    names = []
    for name, history in gate.groups.items():
        estimate, is_improving = estimates.get(name), _is_improving(history)
        if not is_format_4:
            is_absent = estimate is None and history.missed_trial_count >= _ABSENT_TRIAL_COUNT
            is_improving = is_improving and (is_absent or _is_unharmed(estimate, tolerance))
        is_clear = (
            estimate is not None
            and estimate.report_count >= GROUP_REPORT_COUNT
            and _compute_excess(estimate, tolerance) <= estimate.standard_error
        )
        if (
            name.startswith(COHORT_PREFIX)
            and not is_clear
            and (is_waiting_free or not is_improving)
        ):
            names.append(name)
    return names


def list_unconfirmed_cohorts(
    gate: ServingGate, estimates: dict[str, Estimate], tolerance: float
) -> list[str]:
    """Return the unclear cohorts that have no report or a loss above `tolerance`."""
    names = list_unclear_cohorts(
        gate, estimates, tolerance, is_waiting_free=False, is_format_4=False
    )
    return [name for name in names if not _is_unharmed(estimates.get(name), tolerance)]


def find_large_rise(estimates: dict[str, Estimate], names: list[str]) -> str | None:
    """`names` are the cohorts that stayed unclear. One or two reports are never significant."""
    for name in names:
        if (item := estimates.get(name)) and (
            _compute_excess(item, _LARGE_RISE_RATIO) > item.standard_error
        ):
            return name
    return None


def are_slow_classes_improving(gate: ServingGate) -> bool:
    histories = [gate.groups[name] for name in list(_SPEED_CLASS_LIMITS)[1:] if name in gate.groups]
    return bool(histories) and all(map(_is_improving, histories))


def have_slow_classes_confirmed(
    gate: ServingGate, trial: Comparison, settings: ValidationSettings
) -> bool:
    """Return whether each known slow class has reports on this candidate, and they show no harm."""
    estimates = estimate_groups(trial.invitations.values(), settings, is_format_4=False)
    return all(
        _is_unharmed(estimates.get(name), settings.max_regression_ratio)
        for name in list(_SPEED_CLASS_LIMITS)[1:]
        if name in gate.groups
    )


def get_max_latency(gate: ServingGate, settings: ValidationSettings) -> float:
    """Return the longest latency of the slowest speed class that has reported."""
    ratios = [ratio for name, ratio in _SPEED_CLASS_LIMITS.items() if name in gate.groups]
    return max(ratios, default=1.0) * settings.report_timeout_seconds


def find_silent_regressing_group(
    gate: ServingGate, estimates: dict[str, Estimate], tolerance: float, since_seconds: float
) -> str | None:
    """A group that was getting worse until `since_seconds` or later must show that it is not.

    Its latest reports can be too few to show that, so a refusal by the last trial counts too.
    """
    refusing_names = [item.group for item in gate.decisions[-1:]]
    for name, history in gate.groups.items():
        is_silent = name not in estimates and history.time_seconds > since_seconds
        if is_silent and (name in refusing_names or _is_regressing(history, tolerance)):
            return name
    return None


def is_majority_harmed(gate: ServingGate, change: LossChange) -> bool:
    """Return whether a minority's dominant loss falls at a high cost to the median device."""
    return gate.median_ratio * _compute_median_ratio(gate, change) > _MAX_MEDIAN_RATIO


def is_cost_justified(change: LossChange) -> bool:
    """Return whether the mean loss clearly falls by far more than the typical device's rises."""
    least_gain = -change.unlimited.get_upper_bound(_GAIN_NORMAL_VALUE)
    is_learned = least_gain >= _MIN_LEARNED_SHARE * abs(change.estimate.served_loss)
    return is_learned and 0 < change.typical_difference <= _MAX_COST_SHARE * least_gain


def record_report(
    gate: ServingGate, invitation: Invitation, settings: ValidationSettings, now_seconds: float
) -> None:
    if (observation := invitation.observation) is None:
        return
    _, served, candidate = get_loss_pair(1.0, observation)
    change = 2 * (candidate - served) / (abs(served) + abs(candidate) or 1.0)
    for name in _list_groups(invitation, observation, settings):
        history = gate.groups.setdefault(name, GroupHistory(now_seconds))
        history.changes = [*history.changes[1 - _HISTORY_LENGTH :], change]
        history.time_seconds = now_seconds


def record_acceptance(
    gate: ServingGate, change: LossChange, estimates: dict[str, Estimate]
) -> None:
    gate.median_ratio = max(1.0, gate.median_ratio * _compute_median_ratio(gate, change))
    record_group_changes(gate, estimates)


def record_group_changes(gate: ServingGate, estimates: dict[str, Estimate]) -> None:
    for name, estimate in estimates.items():
        if (history := gate.groups.get(name)) is not None:
            history.accepted_change, history.accepted_variance = _sum_changes(history, estimate)
            history.best_change = min(history.best_change, history.accepted_change)


def reset_accepted_changes(gate: ServingGate) -> None:
    gate.median_ratio = 1.0
    for history in gate.groups.values():
        history.accepted_change = history.accepted_variance = history.best_change = 0.0


def _compute_median_ratio(gate: ServingGate, change: LossChange) -> float:
    """Return the median device's new loss over its old one where that is limited, or else 1."""
    median, cost = change.typical_loss, change.typical_difference
    # Each trial is a chance to miss that minority, so the ordinary updates' losses count too.
    fleet_loss = max(change.estimate.served_loss, compute_fleet_loss(gate))
    if not 0 < _DOMINANCE_RATIO * median < fleet_loss or is_cost_justified(change):
        return 1.0
    return 1 + cost / median


def _list_groups(
    invitation: Invitation, observation: Observation, settings: ValidationSettings
) -> list[str]:
    ratio = (
        observation.latency_seconds / observation.work_fraction / settings.report_timeout_seconds
    )
    names = (name for name, limit in _SPEED_CLASS_LIMITS.items() if ratio < limit)
    speed_class = next(names, _SLOWEST_CLASS)
    return [speed_class, invitation.cohort_group] if invitation.cohort_group else [speed_class]


def _compute_excess(estimate: Estimate, tolerance: float) -> float:
    return estimate.difference - tolerance * abs(estimate.served_loss)


def _is_unharmed(estimate: Estimate | None, tolerance: float) -> bool:
    return estimate is not None and _compute_excess(estimate, tolerance) <= 0


def _compute_trend(history: GroupHistory) -> Mean | None:
    return compute_mean(history.changes) if len(history.changes) >= _MIN_HISTORY_LENGTH else None


def _is_improving(history: GroupHistory) -> bool:
    trend = _compute_trend(history)
    return trend is not None and trend.value + trend.standard_error < 0


def _is_regressing(history: GroupHistory, tolerance: float) -> bool:
    trend = _compute_trend(history)
    return trend is not None and trend.value - 2 * trend.standard_error > tolerance


def _sum_changes(history: GroupHistory, estimate: Estimate) -> tuple[float, float]:
    """Return the group's `accepted_change` and `accepted_variance` with `estimate` accepted too."""
    scale = (abs(estimate.served_loss) + abs(estimate.candidate_loss)) / 2 or 1.0
    change = estimate.difference / scale
    # One report has no standard error. No relative change exceeds 2.
    error = min(estimate.standard_error / scale if estimate.report_count > 1 else abs(change), 2.0)
    return history.accepted_change + change, history.accepted_variance + error * error
