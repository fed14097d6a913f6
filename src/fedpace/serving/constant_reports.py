"""Tells firmware that reports a constant gain from devices that really gain more than the rest.

Both send the same reports in one trial. After an acceptance, only the firmware claims the same gain
again, although the served weights should now have its candidate's loss.
"""

import math
from collections import Counter
from collections.abc import Sequence

from fedpace.serving.estimates import MAX_LOSS, LossPair, compute_quantile
from fedpace.serving.groups import get_loss_pair
from fedpace.serving.state import ClaimedGain, Comparison, ServingGate

_MAX_CONSTANT_COUNT, _MAX_DEVICE_COUNT = 64, 16
_MAX_ABSENT_COUNT = 64  # So many reports lack a tenth of the fleet with a probability of 0.1%.
# Of the median distance from the median change, which is 0.67 deviations of normal changes.
_OUTLIER_RATIO = 4.5
_ASYMMETRY_RATIO = 3  # Of the outlying gains to the outlying rises.
# Of an accepted gain: a report repeats it if both of its losses are this close. The second share
# applies if many reports repeat one, since a single false gain can outweigh the other reports.
_TOLERANCE_SHARE, _WIDE_TOLERANCE_SHARE = 0.25, 0.75
_CLAIMED_TOLERANCE_SHARE = 0.4  # Below a half, no report without a gain is that close.
_CEASED_SHARE = 0.25  # Of the devices that claimed a gain. An honest one can be near by chance.
_CLUSTER_SHARE, _CLUSTER_COUNT = 0.15, 4  # So many reports are not near one gain by chance.
_MAX_CENTER_COUNT = 32  # So many reports lack such a cluster with a probability of 0.6%.
_CEASED_COUNT = 3  # With so many, and twice that share, no further reports are needed.


def record_constants(gate: ServingGate, trial: Comparison) -> None:
    """Call it when the validation `trial` has accepted its candidate."""
    pairs_by_device = _get_pairs(trial)
    pairs = list(pairs_by_device.values())
    counts, (limit, rise_limit) = Counter(pairs), _compute_outlier_limits(pairs)
    gains = {pair for pair in pairs if pair.candidate - pair.served < limit}
    # Heavy-tailed noise has outliers on both sides. Discarding only its gains would show a harm.
    rise_count = sum(pair.candidate - pair.served > rise_limit for pair in pairs)
    is_asymmetric = len(gains) > _ASYMMETRY_RATIO * rise_count
    # Large losses that fall by the same share as the others are no exception.
    ratio_limit = 2 * compute_quantile(list(map(_compute_change_ratio, pairs)), 0.5)
    constants = gate.accepted_constants
    for pair, count in counts.items():
        is_outlier = is_asymmetric and pair in gains and _compute_change_ratio(pair) < ratio_limit
        if (is_outlier or count > 1) and pair.candidate < pair.served < MAX_LOSS:
            # A constant that is still reported moves to the end, so that it is dropped last.
            constant = _find_constant(constants, pair, limit) or ClaimedGain(*pair[1:])
            constants = [item for item in constants if item != constant] + [constant]
    for pair in pairs[:_MAX_CENTER_COUNT]:
        gain = ClaimedGain(*pair[1:])
        is_new = not any(_is_near(pair, item) for item in constants)
        if pair.candidate < pair.served < MAX_LOSS and is_new and _has_cluster(pairs, gain):
            constants = [*constants, gain]
    gate.accepted_constants = [
        _add_claims(item, pairs_by_device) or item for item in constants[-_MAX_CONSTANT_COUNT:]
    ]


def expire_constants(gate: ServingGate, trial: Comparison, validator_count: int) -> None:
    """Firmware claims its gain in every trial. One that has ceased was real, and may recur.

    Its devices may only be offline, so a gain has not ceased until some of them report without it.
    """
    pairs, max_count = _get_pairs(trial), min(_MAX_ABSENT_COUNT, 2 * validator_count)
    constants = []
    for item in gate.accepted_constants:
        if claimed := _add_claims(item, pairs):
            constants.append(claimed)
            continue
        ceased_ids = tuple(
            name for name in item.device_ids if name in pairs or name in item.ceased_ids
        )
        count = min(item.absent_count + len(pairs), _MAX_ABSENT_COUNT)
        min_count = _CEASED_SHARE * len(item.device_ids)
        if count < max(max_count, 1):
            min_count = max(2 * min_count, _CEASED_COUNT)
        if len(ceased_ids) < min_count:
            constants.append(item._replace(absent_count=count, ceased_ids=ceased_ids))
    gate.accepted_constants = constants


def remove_constants(gate: ServingGate, pairs: list[LossPair]) -> list[LossPair]:
    """Losses with few values, such as error rates, repeat by chance, so those are all kept."""
    counts = Counter(pair[1:] for pair in pairs)
    if not gate.accepted_constants or 2 * sum(n == 1 for n in counts.values()) <= len(pairs):
        return pairs
    constants = gate.accepted_constants
    # A large minority can be half of a sample, and is then no outlier.
    clusters = [item for item in constants if _has_cluster(pairs, item)]
    others = [pair for pair in pairs if not any(_is_near(pair, item) for item in clusters)]
    if 3 * len(others) > len(pairs):
        pairs = others
    limit, rise_limit = _compute_outlier_limits(pairs)
    outliers = [pair for pair in pairs if pair.candidate - pair.served < limit]
    repeated_count = sum(bool(_find_constant(constants, pair, limit)) for pair in outliers)
    rise_count = sum(pair.candidate - pair.served > rise_limit for pair in pairs)
    if len(outliers) <= 2 * rise_count and rise_limit < -2 * limit:  # Noise, and no regression.
        limit = -math.inf
    is_widened = bool(clusters) or 2 * repeated_count > len(outliers)
    share = _WIDE_TOLERANCE_SHARE if is_widened else _TOLERANCE_SHARE
    return [pair for pair in pairs if not _find_constant(constants, pair, limit, share)] or pairs


def has_claimed_gain(gate: ServingGate, pairs: list[LossPair]) -> bool:
    return any(_is_near(pair, item) for item in gate.accepted_constants for pair in pairs)


def _has_cluster(pairs: list[LossPair], gain: ClaimedGain) -> bool:
    min_count = max(_CLUSTER_SHARE * len(pairs), _CLUSTER_COUNT)
    return sum(_is_near(pair, gain) for pair in pairs) >= min_count


def _add_claims(gain: ClaimedGain, pairs: dict[str, LossPair]) -> ClaimedGain | None:
    """Return None if no report claims `gain`."""
    names = [name for name, pair in pairs.items() if _is_near(pair, gain, _CLAIMED_TOLERANCE_SHARE)]
    device_ids = tuple(dict.fromkeys([*sorted(names), *gain.device_ids]))[:_MAX_DEVICE_COUNT]
    return ClaimedGain(gain.served_loss, gain.candidate_loss, 0, device_ids) if names else None


def _get_pairs(trial: Comparison) -> dict[str, LossPair]:
    """Return the reports by device_id."""
    return {
        item.device_id: get_loss_pair(1.0, item.observation)
        for item in trial.invitations.values()
        if item.observation
    }


def _compute_change_ratio(pair: LossPair) -> float:
    return (pair.candidate - pair.served) / (abs(pair.served) + abs(pair.candidate) or 1.0)


def _compute_outlier_limits(pairs: Sequence[LossPair]) -> tuple[float, float]:
    """Return the changes beyond which a report is far from most others."""
    changes = [pair.candidate - pair.served for pair in pairs]
    median = compute_quantile(changes, 0.5)
    margin = _OUTLIER_RATIO * compute_quantile([abs(change - median) for change in changes], 0.5)
    return min(0.0, median - margin), median + margin


def _find_constant(
    constants: Sequence[ClaimedGain],
    pair: LossPair,
    outlier_limit: float,
    share: float = _TOLERANCE_SHARE,
) -> ClaimedGain | None:
    """An ordinary report can be close to another device's by chance, so it must be equal."""
    share = share if pair.candidate - pair.served < outlier_limit else 0.0
    return next((item for item in constants if _is_near(pair, item, share)), None)


def _is_near(pair: LossPair, constant: ClaimedGain, share: float = _TOLERANCE_SHARE) -> bool:
    served, candidate = constant[:2]
    distance = max(abs(pair.served - served), abs(pair.candidate - candidate))
    return distance <= share * (served - candidate)
