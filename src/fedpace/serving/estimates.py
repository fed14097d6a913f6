"""Weighted estimates of the change from the served weights to a candidate.

Only sorting, `math.fsum` and IEEE 754 operations are used, so every CPU gives the same bits.
"""

import math
from collections import Counter
from collections.abc import Sequence
from itertools import accumulate
from typing import NamedTuple

from fedpace.serving.state import Estimate

MAX_LOSS = 1e30  # Stands for any larger or non-finite loss.
# A loss is discarded as a defect if it exceeds the first multiple of the median, and the second of
# every loss that is kept and of the mean in earlier trials.
_ABSURD_RATIO, _TAIL_GAP_RATIO = 1e4, 1e3
# A report above this multiple of the 80th percentile is scaled down to it. A tighter limit would
# hide a tenth of the fleet whose loss really is several times higher.
_INFLUENCE_RATIO = 10.0
# Simpson's rule. The midpoint alone misjudges a path with a loss barrier.
ARM_WEIGHTS = (1 / 6, 4 / 6, 1 / 6)
# These are exact for a quadratic loss, and a rare device counts as much in an outer arm.
EQUAL_ARM_WEIGHTS = (1 / 3, 1 / 3, 1 / 3)
_TRIMMED_SHARE = 0.25  # At each end. It exceeds the share of a faulty minority.
_MIN_ARM_COUNT = 3
# The same limit for an update's norm. A faulty update can be large and point the opposite way.
_NORM_INFLUENCE_RATIO = 3.0
_MAX_GAIN = 2.0  # Of a loss's regression on the device's usual loss.
_TAIL_QUANTILE = 0.97
# By chance, a minority with large losses can be half of a small arm, but hardly two thirds.
_TYPICAL_QUANTILE = 1 / 3
_CUT_GAIN_SHARE = 0.1
_POOLING_DECAY = 0.9


class Mean(NamedTuple):
    value: float
    standard_error: float
    sample_size: float  # The effective one.

    def get_upper_bound(self, normal_value: float) -> float:
        """`normal_value` is a quantile of the normal distribution. It is widened to Student's."""
        ratio = 1 + abs(normal_value) / max(self.sample_size - 1, 0.1)
        return self.value + normal_value * ratio * self.standard_error

    def get_lower_bound(self, normal_value: float) -> float:
        return self.get_upper_bound(-normal_value)


class LossChange(NamedTuple):
    """Candidate minus served loss: with the influence of large reports limited, and without."""

    limited: Mean
    unlimited: Mean
    estimate: Estimate
    # The typical device's loss under the served weights, and its change.
    typical_loss: float
    typical_difference: float
    # With the largest gains cut off. They widen the interval, but make no regression likelier.
    pessimistic: Mean
    unlimited_served_loss: float
    concentration: float = 1.0  # Of paired losses: the result of `compute_concentration`.
    has_failures: bool = False  # More reports are non-finite for the candidate than when served.


class SlopeChange(NamedTuple):
    """Integrals from the served weights to the candidate: of the mean slope, and the typical one.

    A faulty minority can reverse the sign of the first, but not that of the second.
    """

    mean: Mean
    typical: Mean
    pessimistic: Mean  # As in LossChange.
    is_contested: bool = False  # A suspect minority has most of the gain; `typical` is the rest.


class LossPair(NamedTuple):
    weight: float
    served: float
    candidate: float


class ArmValue(NamedTuple):
    weight: float
    value: float
    covariate: float | None  # Of a loss: the device's usual loss. Of a slope: the update's norm.


def limit_loss(loss: float) -> float:
    return max(-MAX_LOSS, min(loss, MAX_LOSS)) if math.isfinite(loss) else MAX_LOSS


def compute_mean(values: Sequence[float], weights: Sequence[float] | None = None) -> Mean:
    """`values` must not be empty. One value has a standard error of 0."""
    weights = weights or [1.0] * len(values)
    total = math.fsum(weights)
    shares = [weight / total for weight in weights]
    mean = math.fsum([share * value for share, value in zip(shares, values, strict=True)])
    squares = [(value - mean) * (value - mean) for value in values]
    # A heavy report pulls the mean toward itself, so the others' spread also stands in for its own.
    pooled = math.fsum(squares) / max(len(values) - 1, 1)
    variance = math.fsum(
        [
            s * s * max(square, (square + pooled) / 2)
            for s, square in zip(shares, squares, strict=True)
        ]
    )
    return Mean(mean, math.sqrt(variance), 1 / math.fsum([share * share for share in shares]))


def compute_quantile(
    values: Sequence[float], probability: float, weights: Sequence[float] | None = None
) -> float:
    """Return the least value with at least `probability` of the weight at or below it."""
    ordered = sorted(zip(values, weights or [1.0] * len(values), strict=True))
    totals = list(accumulate(weight for _, weight in ordered))
    limit = probability * totals[-1]
    return next(value for (value, _), total in zip(ordered, totals, strict=True) if total >= limit)


def estimate_paired_losses(
    pairs: Sequence[LossPair], known_loss: float = 0.0, *, is_format_4: bool = False
) -> LossChange:
    """Estimate the fleet's mean loss from at least one validation report.

    `known_loss` is a plausible magnitude.
    """
    pairs = _select_plausible_pairs(pairs, known_loss, is_format_4=is_format_4)
    weights = [pair.weight for pair in pairs]
    differences = [pair.candidate - pair.served for pair in pairs]
    magnitudes = [max(abs(pair.served), abs(pair.candidate)) for pair in pairs]
    ratios = _compute_influence(magnitudes)
    limited = compute_mean(_multiply(differences, ratios), weights)
    served_losses = [pair.served for pair in pairs]
    served_loss = compute_mean(_multiply(served_losses, ratios), weights).value
    estimate = Estimate(
        report_count=len(pairs),
        served_loss=served_loss,
        candidate_loss=served_loss + limited.value,
        standard_error=limited.standard_error,
        median_difference=compute_quantile(differences, 0.5, weights),
        worse_count=sum(value >= 0 for value in differences),
    )
    served_median = compute_quantile(served_losses, 0.5, weights)
    return LossChange(
        limited,
        compute_mean(differences, weights),
        estimate,
        served_median,
        estimate.median_difference,
        _cut_gains(differences, weights),
        compute_mean(served_losses, weights).value,
        compute_concentration(magnitudes),
        not is_format_4 and count_failures(pairs) > 0,
    )


def count_failures(pairs: Sequence[LossPair]) -> int:
    """Return the non-finite losses of the candidate, less those of the served weights."""
    return sum((pair.candidate == MAX_LOSS) - (pair.served == MAX_LOSS) for pair in pairs)


def estimate_arm_losses(
    served: Sequence[ArmValue], candidate: Sequence[ArmValue]
) -> LossChange | None:
    """Compare the losses of devices that were given either model at random."""
    if min(len(served), len(candidate)) < _MIN_ARM_COUNT:
        return None
    arms = [select_plausible_losses(arm) for arm in (served, candidate)]
    # A limit of each arm's own would hide a candidate that multiplies a minority's loss.
    magnitudes = [[abs(item.value) for item in arm] for arm in arms]
    limit = _INFLUENCE_RATIO * max(compute_quantile(values, 0.8) for values in magnitudes)
    limited, served_loss = _compare_arms(arms, limit or MAX_LOSS)
    before, after, typical_before, typical_after = (
        compute_quantile([item.value for item in arm], share, [item.weight for item in arm])
        for share in (0.5, _TYPICAL_QUANTILE)
        for arm in arms
    )
    estimate = Estimate(
        report_count=sum(map(len, arms)),
        served_loss=served_loss,
        candidate_loss=served_loss + limited.value,
        standard_error=limited.standard_error,
        median_difference=after - before,
        worse_count=0,
    )
    unlimited, unlimited_served_loss = _compare_arms(arms, MAX_LOSS)
    difference = typical_after - typical_before
    return LossChange(
        limited, unlimited, estimate, typical_before, difference, unlimited, unlimited_served_loss
    )


def estimate_slopes(
    arms: Sequence[Sequence[ArmValue]], arm_weights: Sequence[float] = ARM_WEIGHTS
) -> SlopeChange | None:
    if min(map(len, arms)) < _MIN_ARM_COUNT:
        return None
    estimates = []
    for arm in arms:
        norms = [item.covariate or 0.0 for item in arm]
        ratios = _compute_influence(norms, _NORM_INFLUENCE_RATIO)
        values = _multiply([item.value for item in arm], ratios)
        weights = [item.weight for item in arm]
        functions = compute_mean, _compute_trimmed_mean, _cut_gains
        estimates.append([estimate(values, weights) for estimate in functions])
    mean, typical, pessimistic = (
        _combine_means(means, arm_weights) for means in zip(*estimates, strict=True)
    )
    return SlopeChange(mean, typical, pessimistic)


def compute_tail_mean(losses: Sequence[float]) -> float:
    """Return the mean magnitude, with a limit that only single outliers exceed."""
    magnitudes = list(map(abs, losses)) or [0.0]
    median = compute_quantile(magnitudes, 0.5)
    limit = min(compute_quantile(magnitudes, _TAIL_QUANTILE), _ABSURD_RATIO * median)
    return compute_mean([min(item, limit) for item in magnitudes]).value


def compute_tail_ratio(losses: Sequence[float]) -> float:
    """Return the mean magnitude over the median one. It is large if a minority holds the loss."""
    median = compute_quantile(list(map(abs, losses)) or [0.0], 0.5)
    return compute_tail_mean(losses) / median if median else 1.0


def compute_plausible_concentration(magnitudes: Sequence[float]) -> float:
    limit = _compute_absurd_limit(magnitudes) if magnitudes else 0.0
    return compute_concentration([abs(item) for item in magnitudes if abs(item) <= limit])


def pool_changes(
    earlier: tuple[float, float, float] | None, change: Mean, scale: float
) -> Mean | None:
    """Return the mean of `change` / `scale` and an earlier result, weighted by their sizes."""
    if max(abs(change.value), change.standard_error) >= scale or not change.standard_error:
        return None
    latest = Mean(change.value / scale, change.standard_error / scale, change.sample_size)
    if earlier is None:
        return latest
    previous = Mean(*earlier)
    # Earlier trials had other candidates, so they count less.
    weight = _POOLING_DECAY * previous.sample_size / latest.sample_size
    pooled = _combine_means([previous, latest], [weight / (1 + weight), 1 / (1 + weight)])
    return pooled._replace(sample_size=(1 + weight) * latest.sample_size)


def compute_concentration(magnitudes: Sequence[float]) -> float:
    """Return the mean square over the squared mean: k if one in k has all of the sum."""
    total = math.fsum(magnitudes)
    shares = [item / total for item in magnitudes] if total else []
    return max(1.0, len(shares) * math.fsum(_multiply(shares, shares)))


def _cut_gains(values: Sequence[float], weights: Sequence[float]) -> Mean:
    limit = compute_quantile(values, _CUT_GAIN_SHARE, weights)
    return compute_mean([max(value, limit) for value in values], weights)


def _compute_trimmed_mean(values: Sequence[float], weights: Sequence[float]) -> Mean:
    """The standard error is that of the winsorized mean, over the share that remains (Yuen)."""
    ordered = sorted(zip(values, weights, strict=True))
    totals = list(accumulate(weight for _, weight in ordered))
    start, stop = _TRIMMED_SHARE * totals[-1], (1 - _TRIMMED_SHARE) * totals[-1]
    kept = [
        (value, kept_weight)
        for (value, weight), total in zip(ordered, totals, strict=True)
        if (kept_weight := min(total, stop) - max(total - weight, start)) > 0
    ]
    winsorized = compute_mean([min(max(item, kept[0][0]), kept[-1][0]) for item in values], weights)
    kept_share = 1 - 2 * _TRIMMED_SHARE
    mean = math.fsum([value * weight for value, weight in kept]) / (stop - start)
    return Mean(
        mean, winsorized.standard_error / kept_share, kept_share * winsorized.sample_size + 1
    )


def _combine_means(means: Sequence[Mean], coefficients: Sequence[float]) -> Mean:
    errors = _multiply([mean.standard_error for mean in means], coefficients)
    inverse_count = math.fsum([1 / mean.sample_size for mean in means])
    return Mean(
        math.fsum(_multiply([mean.value for mean in means], coefficients)),
        math.sqrt(math.fsum(_multiply(errors, errors))),
        len(means) * len(means) / inverse_count,
    )


def _compare_arms(arms: Sequence[Sequence[ArmValue]], limit: float) -> tuple[Mean, float]:
    """Return the difference and the first arm's mean, adjusted for the devices' usual losses."""
    losses = [[max(-limit, min(item.value, limit)) for item in arm] for arm in arms]
    usual = [
        [item.covariate and max(-limit, min(item.covariate, limit)) for item in arm] for arm in arms
    ]
    known = [
        (value, item.weight)
        for arm, values in zip(arms, usual, strict=True)
        for item, value in zip(arm, values, strict=True)
        if value is not None
    ]
    center = compute_mean(*zip(*known, strict=True)).value if known else 0.0
    means = [
        _compute_adjusted_mean(
            values,
            [0.0 if value is None else value - center for value in covariates],
            [item.weight for item in arm],
        )
        for arm, values, covariates in zip(arms, losses, usual, strict=True)
    ]
    return _combine_means(means, (-1, 1)), means[0].value


def _compute_adjusted_mean(
    values: Sequence[float], offsets: Sequence[float], weights: Sequence[float]
) -> Mean:
    """Return the regression estimate of the mean at the offset 0, or else the plain mean."""
    plain, center = compute_mean(values, weights), compute_mean(offsets).value
    centered = [offset - center for offset in offsets]
    if not (square_sum := math.fsum(_multiply(centered, centered))):
        return plain
    gain = max(0.0, min(math.fsum(_multiply(centered, values)) / square_sum, _MAX_GAIN))
    residuals = [value - gain * offset for value, offset in zip(values, offsets, strict=True)]
    mean, shift = compute_mean(residuals, weights), compute_mean(offsets, weights).value
    # The gain is uncertain, which matters if this arm's devices differ from the other arm's.
    error = compute_mean(residuals).standard_error
    gain_variance = min(error * error * len(values) / square_sum, _MAX_GAIN)
    variance = mean.standard_error * mean.standard_error + shift * shift * gain_variance
    return mean._replace(standard_error=math.sqrt(variance))


def _multiply(left: Sequence[float], right: Sequence[float]) -> list[float]:
    return [first * second for first, second in zip(left, right, strict=True)]


def _compute_influence(magnitudes: Sequence[float], ratio: float = _INFLUENCE_RATIO) -> list[float]:
    limit = ratio * compute_quantile(magnitudes, 0.8)
    return [limit / magnitude if 0 < limit < magnitude else 1.0 for magnitude in magnitudes]


def select_plausible_losses(arm: Sequence[ArmValue]) -> Sequence[ArmValue]:
    limit = _compute_absurd_limit([item.value for item in arm])
    return [item for item in arm if abs(item.value) <= limit] or arm


def _compute_absurd_limit(losses: Sequence[float], known_loss: float = 0.0) -> float:
    """A fitted classifier's median loss can be 10^-5 of the few losses that make up its mean.

    Those are the end of a continuous tail, whereas a defect is far from every valid loss.
    """
    magnitudes = sorted(map(abs, losses))
    limit = _ABSURD_RATIO * compute_quantile(magnitudes, 0.5) or MAX_LOSS / 2
    for magnitude in [known_loss, *magnitudes]:
        if magnitude <= max(limit, known_loss):
            limit = max(limit, min(_TAIL_GAP_RATIO * magnitude, MAX_LOSS / 2))
    return limit


def _select_plausible_pairs(
    pairs: Sequence[LossPair], known_loss: float, *, is_format_4: bool
) -> Sequence[LossPair]:
    """Drop huge losses and error codes. What most reports share is no defect.

    A defect of a device affects either model, so a surplus of huge candidate losses is harm.
    """
    if not is_format_4:
        pairs = [pair for pair in pairs if min(pair[1:]) < MAX_LOSS] or pairs
    served_limit = _compute_absurd_limit([pair.served for pair in pairs], known_loss)
    limit = max(_compute_absurd_limit([pair.candidate for pair in pairs]), served_limit)
    harmed = set() if is_format_4 else _select_harmed_pairs(pairs, served_limit, limit)
    # A log-likelihood can be negative, but is not a whole number, and differs between the models.
    negatives = {loss for pair in pairs for loss in pair[1:] if loss < 0}
    is_single = len(negatives) == 1 and (is_format_4 or any(pair.candidate < 0 for pair in pairs))
    codes = {loss for loss in negatives if is_single or loss == math.floor(loss)}
    counts = Counter(pair[1:] for pair in pairs)
    # A large constant changes no difference, but would widen every relative tolerance.
    max_constant = _INFLUENCE_RATIO * compute_quantile([abs(pair.served) for pair in pairs], 0.5)

    def has_plausible_size(pair: LossPair) -> bool:
        return (abs(pair.served) <= served_limit and abs(pair.candidate) <= limit) or pair in harmed

    def is_measured(pair: LossPair) -> bool:
        if is_format_4:
            return pair.served != pair.candidate and counts[pair[1:]] == 1
        return pair.served != pair.candidate or abs(pair.served) <= max_constant

    for is_plausible in (
        has_plausible_size,
        lambda pair: codes.isdisjoint(pair[1:]) or pair in harmed,
        is_measured,
    ):
        selected = list(filter(is_plausible, pairs))
        # Neither of two devices may hide the other's harm.
        drops_half = not is_format_4 and all(
            is_plausible(pair) for pair in pairs if pair.candidate > pair.served
        )
        if 2 * len(selected) + drops_half > len(pairs):
            pairs = selected
    return pairs


def _select_harmed_pairs(
    pairs: Sequence[LossPair], served_limit: float, limit: float
) -> set[LossPair]:
    """Return the pairs whose loss is huge only for the candidate, if they outweigh the opposite."""
    harmed = [
        pair
        for pair in pairs
        if pair.candidate > max(limit, pair.served)
        and (abs(pair.served) <= served_limit or pair.candidate == MAX_LOSS)
    ]
    repaired = [
        pair.served for pair in pairs if pair.served > served_limit and pair.candidate <= limit
    ]
    is_harm = math.fsum(pair.candidate for pair in harmed) > math.fsum(repaired)
    return set(harmed) if is_harm else set()
