"""Paired estimates from reports, of which a minority may be absurd.

Only sorting, `math.fsum` and IEEE 754 operations are used, so every CPU gives the same bits.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Sequence
from functools import partial
from typing import TYPE_CHECKING

from fedpace.serving.estimates import MAX_LOSS
from fedpace.serving.state import Estimate

if TYPE_CHECKING:
    from fedpace.released.gate.state import Report, Trial

# A loss above this multiple of the median is discarded as a defect.
_ABSURD_RATIO = 1e4
# A report above this multiple of the 80th percentile is scaled down to it. A tighter limit would
# hide a tenth of the fleet whose loss really is several times higher.
_INFLUENCE_RATIO = 10.0

_Pair = tuple[float, float]


def compute_relative_change(report: "Report") -> float:
    """Return the difference over the mean magnitude of the two losses, from -2 to 2."""
    magnitude = abs(report.served_loss) + abs(report.candidate_loss)
    return 2 * (report.candidate_loss - report.served_loss) / magnitude if magnitude else 0.0


def compute_mean_and_error(values: Sequence[float]) -> tuple[float, float]:
    """Return the mean of non-empty `values` and its standard error, which is 0 for one value."""
    count = len(values)
    mean = math.fsum(values) / count
    square_sum = math.fsum([(value - mean) * (value - mean) for value in values])
    return mean, math.sqrt(square_sum / (count * max(count - 1, 1)))


def estimate_trial(trial: "Trial") -> tuple[Estimate | None, dict[str, Estimate]]:
    """Return the estimate over all reports, and that of each speed class and cohort with one."""
    pairs: list[_Pair] = []
    groups: defaultdict[str, list[_Pair]] = defaultdict(list)
    for request in trial.requests.values():
        if (report := request.report) is not None:
            pairs.append(pair := (report.served_loss, report.candidate_loss))
            groups[report.speed_class].append(pair)
            if request.cohort_group is not None:
                groups[request.cohort_group].append(pair)
    if not pairs:
        return None, {}
    estimate = partial(estimate_losses, format_version=trial.format_version)
    overall = estimate(pairs)
    return overall, {
        name: overall if len(members) == len(pairs) else estimate(members)
        for name, members in sorted(groups.items())
    }


def estimate_losses(pairs: Sequence[_Pair], format_version: int = 3) -> Estimate:
    """`pairs` holds at least one finite (served loss, candidate loss)."""
    pairs = _limit_influence(_select_plausible_pairs(pairs, format_version))
    differences = [candidate - served for served, candidate in pairs]
    difference, standard_error = compute_mean_and_error(differences)
    served_loss = math.fsum([served for served, _ in pairs]) / len(pairs)
    return Estimate(
        report_count=len(pairs),
        served_loss=served_loss,
        candidate_loss=served_loss + difference,
        standard_error=standard_error,
        median_difference=_get_quantile(differences, 0.5),
        worse_count=sum(value >= 0 for value in differences),
    )


def _select_plausible_pairs(pairs: Sequence[_Pair], format_version: int) -> Sequence[_Pair]:
    """Drop huge and constant losses, and error codes. What most reports share is no defect."""
    served_limit = _ABSURD_RATIO * _get_quantile([abs(pair[0]) for pair in pairs], 0.5)
    candidate_limit = _ABSURD_RATIO * _get_quantile([abs(pair[1]) for pair in pairs], 0.5)
    served_limit = served_limit or MAX_LOSS / 2
    candidate_limit = max(candidate_limit, served_limit)
    pairs = _keep_majority(
        pairs,
        [
            pair
            for pair in pairs
            if abs(pair[0]) <= served_limit and abs(pair[1]) <= candidate_limit
        ],
    )
    if format_version >= 3:
        pairs = _keep_majority(pairs, _exclude_error_codes(pairs))
    else:
        pairs = _keep_majority(pairs, [pair for pair in pairs if pair[0] >= 0 and pair[1] >= 0])
    counts = Counter(pairs)
    return _keep_majority(
        pairs, [pair for pair in pairs if pair[0] != pair[1] and counts[pair] == 1]
    )


def _exclude_error_codes(pairs: Sequence[_Pair]) -> Sequence[_Pair]:
    """A log-likelihood can be negative, but is not a whole number, and differs between reports."""
    negatives = {loss for pair in pairs for loss in pair if loss < 0}
    codes = {loss for loss in negatives if len(negatives) == 1 or loss == math.floor(loss)}
    return [pair for pair in pairs if codes.isdisjoint(pair)]


def _keep_majority(pairs: Sequence[_Pair], selected: Sequence[_Pair]) -> Sequence[_Pair]:
    return selected if 2 * len(selected) > len(pairs) else pairs


def _limit_influence(pairs: Sequence[_Pair]) -> Sequence[_Pair]:
    magnitudes = [max(abs(served), abs(candidate)) for served, candidate in pairs]
    limit = _INFLUENCE_RATIO * _get_quantile(magnitudes, 0.8)
    if not 0 < limit < max(magnitudes):
        return pairs
    ratios = [limit / max(magnitude, limit) for magnitude in magnitudes]
    return [(pair[0] * ratio, pair[1] * ratio) for pair, ratio in zip(pairs, ratios, strict=True)]


def _get_quantile(values: list[float], probability: float) -> float:
    """Return the lower of the two nearest values."""
    return sorted(values)[int(probability * (len(values) - 1))]
