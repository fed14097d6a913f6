"""The losses and slopes of a trial's arms, and the minority that may have biased the slopes.

A steady error in a minority's updates moves the model along that error. The minority's slopes then
form a cluster that favours the candidate, which also biases a median or a trimmed mean. A valid
minority forms one too, but its losses or its updates' norms show what it has to gain.
"""

import math
import operator
from collections.abc import Sequence

from fedpace.serving.estimates import (
    ARM_WEIGHTS,
    ArmValue,
    Mean,
    SlopeChange,
    compute_quantile,
    estimate_arm_losses,
    estimate_slopes,
    select_plausible_losses,
)
from fedpace.serving.failures import FailureCount, count_true
from fedpace.serving.sample import Response
from fedpace.serving.state import CANDIDATE_ARM, SERVED_ARM, FailureKind, Invitation

# That quantile of the distance of two normal values is 0.55 deviations, so the ratio gives 5.
_PAIR_OFFSETS, _CLOSE_PAIR_SHARE, _CLUSTER_DISTANCE_RATIO = (1, 2, 3, 4), 0.3, 9.0
_MEMBER_MARGIN_SHARE = 0.45  # Of that distance, for further members of a cluster that it has found.
_MAX_REST_GAIN_SHARE = 0.7  # If the others have more of the mean's gain, the cluster is harmless.
# If this bound on the others' gain is below that share of the mean's, they are indifferent.
_INDIFFERENT_NORMAL_VALUE, _INDIFFERENT_GAIN_SHARE = 3.0, 0.05
# Of a valid cluster's median loss or norm to that of the others.
_VALID_RATIO, _MIN_CLUSTER_COUNT = 3.0, 2
_NORM_NORMAL_VALUE = 2.2
# The same for a cluster with this share of slow devices. A wrong weight decay has a ratio of 1.4.
_MIN_SLOW_SHARE, _SLOW_VALID_RATIO, _SLOW_NORMAL_VALUE = 2 / 3, 1.8, 1.0
_MAX_RESCALING_RATIO = 10.0
# A cluster is also valid if the first share of the others gain, by the second share of its gain.
_UNANIMOUS_SHARE, _PROPORTIONAL_SHARE, _MIN_UNANIMOUS_COUNT = 0.9, 0.6, 32
# That the served arm has no member of a cluster by chance, and the bound on the others' gain.
_ABSENCE_PROBABILITY, _REST_NORMAL_VALUE = 0.02, 2.0


def list_losses(responses: Sequence[Response]) -> list[ArmValue]:
    return [
        ArmValue(weight, observation.training_loss, invitation.usual_loss)
        for weight, invitation, observation, _ in responses
        if observation.training_loss is not None
    ]


def list_square_norms(responses: Sequence[Response]) -> list[ArmValue]:
    """They are per work fraction, as `ServingGate.recent_square_norms` are."""
    return [
        ArmValue(weight, item.norm * item.norm * item.work_fraction, None)
        for weight, _, item, _ in responses
    ]


def count_probe_failures(
    invitations: Sequence[Invitation], end_seconds: float
) -> dict[FailureKind, FailureCount]:
    """`invitations` are those of one arm. None before `end_seconds` may still be answered."""
    reports = [item.observation for item in invitations if item.observation]
    losses = [
        ArmValue(1.0, item.training_loss, None)
        for item in reports
        if item.training_loss is not None
    ]
    huge_count = len(losses) - len(losses and select_plausible_losses(losses))
    refused_count = sum(item.is_refused and not item.has_report for item in invitations)
    omitted_count = sum(
        item.observation.training_loss is None and item.usual_loss is not None
        for item in invitations
        if item.observation
    )
    return {
        FailureKind.FAILED_PROBE: FailureCount(
            refused_count + huge_count + omitted_count, refused_count + len(reports)
        ),
        FailureKind.MISSING_LOSS: FailureCount(len(reports) - len(losses), len(reports)),
        FailureKind.LOST_PROBE: count_true(
            not item.has_report
            for item in invitations
            if item.time_seconds < end_seconds and not item.is_refused
        ),
    }


def estimate_arm_slopes(
    arms: Sequence[Sequence[Response]], *, is_format_4: bool = False
) -> SlopeChange | None:
    arms = [[item for item in arm if item.observation.slope is not None] for arm in arms]
    values = list(map(_list_slopes, arms))
    if (slopes := estimate_slopes(values)) is None or slopes.mean.value >= 0:
        return slopes
    has_losses = 2 * sum(len(list_losses(arm)) for arm in arms) >= sum(map(len, arms))
    if not has_losses and _is_cluster_absent_when_served(values):
        return slopes
    masks = _find_favouring_minority(values, is_widened=not has_losses)
    pairs = [list(zip(arm, mask, strict=True)) for arm, mask in zip(arms, masks, strict=True)]
    cluster = [item for arm in pairs for item, is_member in arm if is_member]
    others = [[item for item, is_member in arm if not is_member] for arm in pairs]
    rest = estimate_slopes(list(map(_list_slopes, others))) or slopes
    groups = cluster, [item for arm in others for item in arm]
    losses = [[abs(item.value) for item in list_losses(group)] for group in groups]
    norms = [[item.observation.norm for item in group] for group in groups]
    if (
        rest.mean.value < _MAX_REST_GAIN_SHARE * slopes.mean.value
        or _is_much_larger(losses[0], losses[1])
        or (_is_much_larger(norms[0], norms[1]) and have_norms_fallen(arms))
        or _are_slow_devices_converging(arms, cluster)
        or (not (is_format_4 or has_losses) and _is_gain_proportional(*groups))
    ):
        return slopes
    typical = rest.mean if has_losses else _discount_gain(rest.mean, slopes.mean)
    return slopes._replace(typical=typical, is_contested=True)


def estimate_rescaled_slopes(
    arms: Sequence[Sequence[Response]], arm_weights: Sequence[float] = ARM_WEIGHTS
) -> Mean | None:
    """Return the slopes' integral if each update's norm were proportional to the root of its loss.

    That holds for gradients. Local Adam and clipping equalize the norms, so the devices that hold
    most of the loss have too little weight in the plain slopes. The median slope keeps its size.
    """
    reports = [
        [
            (weight, item.slope, math.sqrt(item.training_loss) / item.norm)
            for weight, _, item, _ in arm
            if item.slope is not None and item.norm and item.training_loss is not None
        ]
        if all((item.observation.training_loss or 0.0) >= 0 for item in arm)
        else []
        for arm in arms
    ]
    if not (median := compute_quantile([item[2] for arm in reports for item in arm] or [0.0], 0.5)):
        return None
    slopes = estimate_slopes(
        [
            [
                ArmValue(weight, slope * min(ratio / median, _MAX_RESCALING_RATIO), None)
                for weight, slope, ratio in arm
            ]
            for arm in reports
        ],
        arm_weights,
    )
    return slopes.mean if slopes else None


def estimate_unlimited_slopes(
    arms: Sequence[Sequence[Response]], arm_weights: Sequence[float]
) -> Mean | None:
    """Return the slopes' integral with the full influence of large updates."""
    slopes = estimate_slopes(
        [
            [
                ArmValue(weight, item.slope, None)
                for weight, _, item, _ in arm
                if item.slope is not None
            ]
            for arm in arms
        ],
        arm_weights,
    )
    return slopes.mean if slopes else None


def _is_gain_proportional(cluster: Sequence[Response], others: Sequence[Response]) -> bool:
    """Return whether nearly all others gain, and about the same share of their loss as `cluster`.

    A gradient's slope over its squared norm is that share, so larger losses have larger cosines.
    """
    cluster_shares, other_shares = (
        [
            (item.slope or 0.0) / (item.norm * item.norm * item.work_fraction or math.inf)
            for _, _, item, _ in group
        ]
        for group in (cluster, others)
    )
    return (
        bool(cluster)
        and len(others) >= _MIN_UNANIMOUS_COUNT
        and compute_quantile(other_shares, _UNANIMOUS_SHARE) < 0
        and compute_quantile(other_shares, 0.5)
        < _PROPORTIONAL_SHARE * compute_quantile(cluster_shares, 0.5)
    )


def _is_cluster_absent_when_served(arms: Sequence[Sequence[ArmValue]]) -> bool:
    """Return whether a cluster appears only beyond the served weights, while the others gain too.

    Faulty devices are randomized over the arms, and differ most at the served weights. Honest
    devices all gain there, and separate only where some of them have reached their optimum.
    """
    masks = _find_favouring_minority(arms, is_widened=False)
    if any(masks[SERVED_ARM]):
        return False
    later_count = sum(map(len, masks)) - len(masks[SERVED_ARM])
    other_share = 1 - sum(map(sum, masks)) / later_count
    if math.prod([other_share] * len(masks[SERVED_ARM])) > _ABSENCE_PROBABILITY:
        return False
    rest = estimate_slopes(
        [
            [item for item, is_member in zip(arm, mask, strict=True) if not is_member]
            for arm, mask in zip(arms, masks, strict=True)
        ]
    )
    return rest is not None and rest.mean.get_upper_bound(_REST_NORMAL_VALUE) < 0


def _are_slow_devices_converging(
    arms: Sequence[Sequence[Response]], cluster: Sequence[Response]
) -> bool:
    """Return whether `cluster` consists of slow devices whose large updates are shrinking.

    The delays define that group without its slopes, so its norms can be compared by themselves.
    """
    if sum(item.has_long_delay for item in cluster) < _MIN_SLOW_SHARE * len(cluster):
        return False
    slow_arms = [[item for item in arm if item.has_long_delay] for arm in arms]
    slow, fast = (
        [item.observation.norm for arm in arms for item in arm if item.has_long_delay == is_slow]
        for is_slow in (True, False)
    )
    return _is_much_larger(slow, fast, _SLOW_VALID_RATIO) and have_norms_fallen(
        slow_arms, normal_value=_SLOW_NORMAL_VALUE
    )


def _discount_gain(rest: Mean, mean: Mean) -> Mean:
    """Count a gain of the devices outside a suspect cluster as error, unless it is negligible.

    Local training biases their slopes along the cluster's steady error, which only losses can show.
    """
    if rest.get_lower_bound(_INDIFFERENT_NORMAL_VALUE) > _INDIFFERENT_GAIN_SHARE * mean.value:
        return rest
    gain = max(0.0, -rest.value)
    return Mean(rest.value + gain, rest.standard_error + gain, rest.sample_size)


def have_norms_fallen(
    arms: Sequence[Sequence[Response]], share: float = 0.0, normal_value: float = _NORM_NORMAL_VALUE
) -> bool:
    """Return whether the squared norms fall by over `share`. A gradient's falls with the loss."""
    served, candidate = (
        [ArmValue(weight, item.norm * item.norm, None) for weight, _, item, _ in arms[index]]
        for index in (SERVED_ARM, CANDIDATE_ARM)
    )
    change = estimate_arm_losses(served, candidate)
    return (
        change is not None
        and change.unlimited.get_upper_bound(normal_value) < 0
        and change.estimate.difference < -share * change.estimate.served_loss
    )


def _find_favouring_minority(
    arms: Sequence[Sequence[ArmValue]], *, is_widened: bool
) -> list[list[bool]]:
    """Return, for each slope, whether it is far more favourable than most of its arm.

    The cosines are compared, because a large norm alone is ordinary. Their spread comes from the
    closest pairs and their center from the upper quartile, neither of which such a cluster moves.
    """
    cosines = [[item.value / (item.covariate or math.inf) for item in arm] for arm in arms]
    distances = [
        abs(first - second)
        for values in cosines
        for offset in _PAIR_OFFSETS
        for first, second in zip(values, values[offset:], strict=False)
    ]
    margin = _CLUSTER_DISTANCE_RATIO * compute_quantile(distances, _CLOSE_PAIR_SHARE)
    limits = [compute_quantile(values, 0.75) - margin for values in cosines]
    if is_widened and any(map(operator.lt, map(min, cosines), limits)):
        # A cluster's distance shrinks along the line, so the later arms hide its members. The upper
        # quartile can lie among a minority with other data, so they are compared with the median.
        limits = [
            max(limit, compute_quantile(values, 0.5) - _MEMBER_MARGIN_SHARE * margin)
            for values, limit in zip(cosines, limits, strict=True)
        ]
    masks = [
        [value < limit for value in values] for values, limit in zip(cosines, limits, strict=True)
    ]
    is_minority = 2 * sum(map(sum, masks)) < sum(map(len, masks))
    return [[is_minority and item for item in mask] for mask in masks]


def _is_much_larger(
    cluster: Sequence[float], others: Sequence[float], ratio: float = _VALID_RATIO
) -> bool:
    return min(len(cluster), len(others)) >= _MIN_CLUSTER_COUNT and (
        compute_quantile(cluster, 0.5) > ratio * compute_quantile(others, 0.5)
    )


def _list_slopes(responses: Sequence[Response]) -> list[ArmValue]:
    return [ArmValue(weight, item.slope or 0.0, item.norm) for weight, _, item, _ in responses]
