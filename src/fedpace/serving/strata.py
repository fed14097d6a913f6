"""The evidence of a fleet whose slow or rare devices have other data than the rest.

Once the fast devices are fitted, a gain of the fleet is the small difference between the slow ones'
gain and the others' cost. That difference between the groups would count as noise, and the slow
ones as a faulty minority. Delays and gaps define the groups without that evidence, so the
difference can be removed. A minority within either group still shows.
"""

import math
from collections.abc import Callable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from fedpace.serving.estimates import (
    LossPair,
    Mean,
    compute_mean,
    compute_quantile,
    limit_loss,
)
from fedpace.serving.fleet import FleetView
from fedpace.serving.groups import get_loss_pair
from fedpace.serving.sample import Response
from fedpace.serving.state import CANDIDATE_ARM, SERVED_ARM, ServingGate

# The thresholds that may separate the groups, as shares of the longest delay or gap.
_THRESHOLD_SHARES = (0.7, 0.5, 0.35, 0.25, 0.18, 0.12, 0.08, 0.05, 0.03, 0.01)
_MIN_ARM_COUNT, _MIN_GROUP_COUNT = 2, 8  # Of a group's responses: in each arm, and in all.
# Of the slopes' variance between the groups to that within them, times the count. It is about 3 by
# chance, and each threshold is a further chance.
_MIN_SCORE = 36.0
# The slow group's weight is lowered by the census's error, and these standard errors of the rest.
_SHARE_ERROR, _SHARE_NORMAL_VALUE = 0.02, 1.5
_NORM_NORMAL_VALUE = 0.5
# Of the groups' median norms. A steady error as large as a valid update gives 1.4, and updates
# beyond the upper limit keep their limited influence.
_MIN_NORM_RATIO, _MAX_NORM_RATIO = 1.55, 10.0
_MIN_PAIR_COUNT, _MIN_KNOWN_SHARE, _PAIR_NORMAL_VALUE, _MAX_LOSS_RATIO = 3, 0.9, 2.0, 10.0
# The fast group may pay the first share of the fleet's gain, or the second of its own earlier ones.
_MAX_COST_SHARE, _REPAYABLE_SHARE = 0.25, 0.25


class Strata(NamedTuple):
    responses: list[Response]  # Each group's slopes are shifted to their arm's mean.
    cost: float  # The mean slope of the fast group.
    gain: float  # Minus that of the fleet.


class _Split(NamedTuple):
    score: float
    slow_arms: list[list[Response]]
    fast_arms: list[list[Response]]


def center_strata(arms: Sequence[Sequence[Response]]) -> Strata | None:
    """Return None unless slow devices gain more than the others, and are less fitted."""
    has_slopes = all(item.observation.slope is not None for arm in arms for item in arm)
    if not has_slopes or min(map(len, arms)) < 2 * _MIN_ARM_COUNT:
        return None
    splits = [
        split
        for get_seconds in (_get_delay, _get_gap)
        for max_seconds in [max(get_seconds(item) for arm in arms for item in arm)]
        for share in _THRESHOLD_SHARES
        if (split := _split_arms(arms, get_seconds, share * max_seconds))
    ]
    split = max(splits, key=lambda item: item.score, default=None)
    if split is None or split.score < _MIN_SCORE or not _is_converging(split):
        return None
    share = _compute_least_share(split)
    responses, cost, gain = [], 0.0, 0.0
    for slow, fast in zip(split.slow_arms, split.fast_arms, strict=True):
        slow_mean, fast_mean = _compute_mean_slope(slow), _compute_mean_slope(fast)
        mean = share * slow_mean + (1 - share) * fast_mean
        responses += _shift_slopes(slow, slow_mean, mean) + _shift_slopes(fast, fast_mean, mean)
        cost, gain = cost + fast_mean / len(arms), gain - mean / len(arms)
    return Strata(responses, cost, gain)


def center_losses(responses: Sequence[Response], fleet: FleetView) -> list[LossPair] | None:
    """Return validation reports with each group's changes shifted to the fleet's mean, or None.

    The census gives the groups' shares, so nearly all devices must have a known delay.
    """
    known_count = sum(item.invitation.usual_delay_seconds > 0 for item in responses)
    slow, fast = (
        [
            get_loss_pair(item.weight, item.observation)
            for item in responses
            if item.has_long_delay == x
        ]
        for x in (True, False)
    )
    if (
        known_count < _MIN_KNOWN_SHARE * len(responses)
        or min(len(slow), len(fast)) < _MIN_PAIR_COUNT
    ):
        return None
    changes = [[pair.candidate - pair.served for pair in group] for group in (slow, fast)]
    slow_change, fast_change = (
        compute_mean(values, [pair.weight for pair in group])
        for values, group in zip(changes, (slow, fast), strict=True)
    )
    slow_loss, fast_loss = (compute_mean([x.served for x in group]).value for group in (slow, fast))
    # A few reports can be close by chance.
    least_error = fast_change.standard_error * math.sqrt(len(fast) / len(slow))
    slow_change = slow_change._replace(standard_error=max(slow_change.standard_error, least_error))
    bounds = (
        slow_change.get_upper_bound(_PAIR_NORMAL_VALUE),
        fast_change.get_lower_bound(_PAIR_NORMAL_VALUE),
    )
    if bounds[0] >= bounds[1] or not fast_loss < slow_loss < _MAX_LOSS_RATIO * fast_loss:
        return None
    if (share := fleet.long_delay_share - fleet.unknown_share - _SHARE_ERROR) <= 0:
        return None
    mean = share * slow_change.value + (1 - share) * fast_change.value
    return _shift_changes(slow, share, mean) + _shift_changes(fast, 1 - share, mean)


def _shift_changes(group: list[LossPair], share: float, new_mean: float) -> list[LossPair]:
    total = math.fsum(pair.weight for pair in group)
    old_mean = math.fsum(pair.weight * (pair.candidate - pair.served) for pair in group) / total
    ratio = math.sqrt(len(group) / (len(group) - 1))
    return [
        LossPair(
            share * weight / total,
            served,
            served + new_mean + ratio * (candidate - served - old_mean),
        )
        for weight, served, candidate in group
    ]


def is_cost_acceptable(gate: ServingGate, strata: Strata) -> bool:
    """Faulty firmware on only the slow devices sends the same slopes, so the cost is limited."""
    return strata.cost <= max(_MAX_COST_SHARE * strata.gain, gate.repayable_slope)


def record_acceptance(gate: ServingGate, slope: Mean, cost: float | None, scale: float) -> None:
    """`cost` is that of the trial's `Strata`, if any, and `scale` the typical device's loss."""
    cost = slope.value if cost is None else cost
    change = cost if cost > 0 else _REPAYABLE_SHARE * cost
    gate.repayable_slope = limit_loss(max(0.0, min(gate.repayable_slope - change, scale)))


def _split_arms(
    arms: Sequence[Sequence[Response]], get_seconds: Callable[[Response], float], seconds: float
) -> _Split | None:
    """Return None if a group is too small, or the slow one does not gain more."""
    slow_arms, fast_arms = (
        [[item for item in arm if (get_seconds(item) > seconds) == is_slow] for arm in arms]
        for is_slow in (True, False)
    )
    for group in (slow_arms, fast_arms):
        if min(map(len, group)) < _MIN_ARM_COUNT or sum(map(len, group)) < _MIN_GROUP_COUNT:
            return None
    difference = math.fsum(map(_compute_mean_slope, slow_arms)) - math.fsum(
        map(_compute_mean_slope, fast_arms)
    )
    residual = _sum_slope_errors(slow_arms + fast_arms)
    if difference >= 0 or not residual:
        return None
    explained = _sum_slope_errors(arms) - residual
    count = sum(len(group) - 1 for group in slow_arms + fast_arms)
    return _Split(count * explained / residual, slow_arms, fast_arms)


def _is_converging(split: _Split) -> bool:
    """Reversed updates grow toward the candidate, and a group with smaller ones is fitted."""
    slow_norm, fast_norm = (
        compute_quantile([item.observation.norm for arm in arms for item in arm], 0.5)
        for arms in (split.slow_arms, split.fast_arms)
    )
    squares = [
        [item.observation.norm * item.observation.norm for item in arm] for arm in split.slow_arms
    ]
    served, candidate = squares[SERVED_ARM], squares[CANDIDATE_ARM]
    # An arm alone has too few of them for a variance.
    variance = math.fsum(map(_sum_squared_errors, squares)) / sum(len(x) - 1 for x in squares)
    error = math.sqrt(variance * (1 / len(served) + 1 / len(candidate)))
    fall = compute_mean(served).value - compute_mean(candidate).value
    is_larger = _MIN_NORM_RATIO * fast_norm < slow_norm < _MAX_NORM_RATIO * fast_norm
    return is_larger and fall > _NORM_NORMAL_VALUE * error


def _compute_least_share(split: _Split) -> float:
    """Return a lower bound on the slow group's share. The census gives that of the long delays."""
    flags = [
        (item, float(is_slow))
        for arms, is_slow in ((split.slow_arms, True), (split.fast_arms, False))
        for arm in arms
        for item in arm
    ]
    total = math.fsum(item.weight for item, _ in flags)
    share = variance = 0.0
    for has_long_delay in (True, False):
        members = [(x, item.weight) for item, x in flags if item.has_long_delay == has_long_delay]
        if members:
            values, weights = zip(*members, strict=True)
            mean, weight = compute_mean(values, weights), math.fsum(weights) / total
            share += weight * mean.value
            variance += weight * weight * mean.standard_error * mean.standard_error
    return max(0.0, share - _SHARE_ERROR - _SHARE_NORMAL_VALUE * math.sqrt(variance))


def _shift_slopes(group: list[Response], old_mean: float, new_mean: float) -> list[Response]:
    """The deviations grow by what the group's own mean has taken from them."""
    ratio = math.sqrt(len(group) / (len(group) - 1))
    return [
        item._replace(
            observation=replace(
                item.observation, slope=new_mean + ratio * (_get_slope(item) - old_mean)
            )
        )
        for item in group
    ]


def _compute_mean_slope(group: Sequence[Response]) -> float:
    total = math.fsum(item.weight * _get_slope(item) for item in group)
    return total / math.fsum(item.weight for item in group)


def _sum_slope_errors(groups: Sequence[Sequence[Response]]) -> float:
    return math.fsum(_sum_squared_errors(list(map(_get_slope, group))) for group in groups)


def _sum_squared_errors(values: Sequence[float]) -> float:
    mean = math.fsum(values) / len(values)
    return math.fsum([(value - mean) * (value - mean) for value in values])


def _get_slope(item: Response) -> float:
    return item.observation.slope or 0.0


def _get_delay(item: Response) -> float:
    """A deadline shortens a slow device's job."""
    return item.observation.latency_seconds / item.observation.work_fraction


def _get_gap(item: Response) -> float:
    return item.invitation.gap_seconds
