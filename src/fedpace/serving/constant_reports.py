"""Tells firmware that reports a constant gain from devices that really gain more than the rest.

Both send the same reports in one trial. After an acceptance, only the firmware claims the same gain
again, although the served weights should now have its candidate's loss.
"""

from collections import Counter
from collections.abc import Sequence

from fedpace.serving.estimates import MAX_LOSS, LossPair, compute_quantile
from fedpace.serving.groups import get_loss_pair
from fedpace.serving.state import Comparison, ServingGate

_MAX_CONSTANT_COUNT = 64
# Of the median distance from the median change, which is 0.67 deviations of normal changes.
_OUTLIER_RATIO = 4.5
# Of an accepted gain: a report repeats it if both of its losses are this close. The second share
# applies if most outliers repeat one, since a single false gain can outweigh the other reports.
_TOLERANCE_SHARE, _WIDE_TOLERANCE_SHARE = 0.25, 0.75
_CLUSTER_SHARE, _CLUSTER_COUNT = 0.15, 4  # So many reports are not near one gain by chance.


def record_constants(gate: ServingGate, trial: Comparison) -> None:
    """Call it when the validation `trial` has accepted its candidate."""
    reports = [item.observation for item in trial.invitations.values() if item.observation]
    pairs = [get_loss_pair(1.0, item) for item in reports]
    counts, limit = Counter(pairs), _compute_outlier_limit(pairs)
    constants = gate.accepted_constants
    for pair in counts:
        change = pair.candidate - pair.served
        is_suspect = change < (0 if counts[pair] > 1 else limit) and pair.served < MAX_LOSS
        if is_suspect:
            # A constant that is still reported moves to the end, so that it is dropped last.
            constant = _find_constant(constants, pair, limit) or (pair.served, pair.candidate)
            constants = [item for item in constants if item != constant] + [constant]
    gate.accepted_constants = constants[-_MAX_CONSTANT_COUNT:]


def remove_constants(gate: ServingGate, pairs: list[LossPair]) -> list[LossPair]:
    """Losses with few values, such as error rates, repeat by chance, so those are all kept."""
    counts = Counter(pair[1:] for pair in pairs)
    if not gate.accepted_constants or 2 * sum(n == 1 for n in counts.values()) <= len(pairs):
        return pairs
    constants, min_count = gate.accepted_constants, max(_CLUSTER_SHARE * len(pairs), _CLUSTER_COUNT)
    # A large minority can be half of a sample, and is then no outlier.
    clusters = [
        item for item in constants if sum(_is_near(pair, item) for pair in pairs) >= min_count
    ]
    others = [pair for pair in pairs if not any(_is_near(pair, item) for item in clusters)]
    if 3 * len(others) > len(pairs):
        pairs = others
    limit = _compute_outlier_limit(pairs)
    outliers = [pair for pair in pairs if pair.candidate - pair.served < limit]
    repeated_count = sum(bool(_find_constant(constants, pair, limit)) for pair in outliers)
    share = _WIDE_TOLERANCE_SHARE if 2 * repeated_count > len(outliers) else _TOLERANCE_SHARE
    return [pair for pair in pairs if not _find_constant(constants, pair, limit, share)] or pairs


def _compute_outlier_limit(pairs: Sequence[LossPair]) -> float:
    """Return the change below which a gain is far from that of most reports."""
    changes = [pair.candidate - pair.served for pair in pairs]
    median = compute_quantile(changes, 0.5)
    distance = compute_quantile([abs(change - median) for change in changes], 0.5)
    return min(0.0, median - _OUTLIER_RATIO * distance)


def _find_constant(
    constants: Sequence[tuple[float, float]],
    pair: LossPair,
    outlier_limit: float,
    share: float = _TOLERANCE_SHARE,
) -> tuple[float, float] | None:
    """An ordinary report can be close to another device's by chance, so it must be equal."""
    share = share if pair.candidate - pair.served < outlier_limit else 0.0
    return next((item for item in constants if _is_near(pair, item, share)), None)


def _is_near(
    pair: LossPair, constant: tuple[float, float], share: float = _TOLERANCE_SHARE
) -> bool:
    served, candidate = constant
    distance = max(abs(pair.served - served), abs(pair.candidate - candidate))
    return distance <= share * (served - candidate)
