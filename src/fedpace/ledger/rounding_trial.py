"""A continuous comparison of compact and float32 training weights.

A value whose updates are below its rounding error is either unimportant, like the weights of an
inactive ReLU, or sensitive and therefore frozen or trained slowly. The updates of one version
cannot tell which. Some versions are therefore rounded and others not. If the devices' losses or
update norms differ between the two, in either direction, rounding stops. See
journal/rounding-trial.md.
"""

import enum
import math

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedpace.ledger.records import VersionEntry
from fedpace.ledger.rows import Rows
from fedpace.ledger.updates import get_role_norms
from fedpace.model.arithmetic import Float64Array, compute_dot, compute_logarithm, sum_values

# The share of rounded versions in each stage. The first stage only waits for this many updates,
# so that a model is not rounded before the comparison can start.
_ROUNDED_SHARES, _FIRST_UPDATE_COUNT = (0.0, 1 / 4, 15 / 16), 32
_TREND_WINDOW, _EVIDENCE_WINDOW = 8, 4096  # In versions.
_MIN_SAMPLE_SIZE = 3.0  # The effective number of versions that an estimate needs.
# A difference of the logarithms counts if it exceeds the first by that many standard errors.
_TOLERATED_DIFFERENCE, _STANDARD_ERROR_COUNT = 0.03, 4.0
# The second stage ends once the difference is below this, by half as many standard errors.
_MAX_UNTESTED_DIFFERENCE = 0.4
_GOLDEN_RATIO = 0.6180339887498949
# After a difference of 0.1, the next comparison starts at 11 times the version count.
_RETRY_DELAY_RATIO = 100.0


class RoundingLimit(enum.Enum):
    """Which values of the next training weights must be exact in the compact form."""

    NONE = enum.auto()
    UNCHANGED = enum.auto()  # Those that the version's updates left unchanged.
    SMALL = enum.auto()  # Those whose updates are below their rounding error, but not 0.
    BELOW_ERROR = enum.auto()  # Those whose mean update is below their rounding error.


class RoundingRegression(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    """Of the logarithm of a measure on whether the base version was rounded.

    Both have their moving average subtracted, which removes the trend of training. One version's
    updates are not independent, so the standard error treats them as one cluster.
    """

    mean_rounding: float = 0.0
    mean_value: float | None = None
    # With x = sum(regressor * residual) and z = sum(regressor^2) of each version: the totals of
    # x, z, x * x, x * z and z * z. Then the total of residual^2, and the number of updates.
    totals: tuple[float, ...] = (0.0,) * 7

    def add_updates(self, values: Float64Array, is_rounded: NDArray[np.bool_]) -> None:
        count = len(values)
        if self.mean_value is None:
            self.mean_value = sum_values(values) / count
        residuals, regressors = values - self.mean_value, is_rounded - self.mean_rounding
        self.mean_value += sum_values(residuals) / count / _TREND_WINDOW
        self.mean_rounding += sum_values(regressors) / count / _TREND_WINDOW
        x, z = compute_dot(regressors, residuals), compute_dot(regressors, regressors)
        terms = x, z, x * x, x * z, z * z, compute_dot(residuals, residuals), count
        decay = 1 - 1 / _EVIDENCE_WINDOW
        self.totals = tuple(decay * a + b for a, b in zip(self.totals, terms, strict=True))

    def estimate_difference(self) -> tuple[float, float]:
        """Return the magnitude of the effect of rounding, and its margin of error."""
        x, z, xx, xz, zz, square_total, count = self.totals
        if not zz or (sample_size := z * z / zz) < _MIN_SAMPLE_SIZE:
            return 0.0, math.inf
        slope = x / z
        # Few clusters underestimate the variance, which is at least that of independent updates.
        variance = (xx - 2 * slope * xz + slope * slope * zz) / (z * z) * (1 + 8 / sample_size)
        variance = max(variance, square_total / count / z)
        return abs(slope), _STANDARD_ERROR_COUNT * math.sqrt(variance)


class RoundingTrial(msgspec.Struct, forbid_unknown_fields=True):
    stage: int = 0
    # Updates from earlier versions are ignored. They come from slow devices, and had another share.
    start_version: int = 0
    update_count: int = 0  # Of this stage.
    loss: RoundingRegression = msgspec.field(default_factory=RoundingRegression)
    norm: RoundingRegression = msgspec.field(default_factory=RoundingRegression)

    def select_limit(self, version: int, is_gated: bool) -> RoundingLimit:
        # This sequence is spread evenly, but has no period that the devices could share.
        if version * _GOLDEN_RATIO % 1 >= _ROUNDED_SHARES[self.stage]:
            return RoundingLimit.BELOW_ERROR
        # The updates of a slowly trained value are too small to change a norm, so only losses show
        # the effect of rounding it.
        if not self.loss.totals[-1]:
            return RoundingLimit.SMALL if is_gated else RoundingLimit.BELOW_ERROR
        # Rounding a sensitive frozen value damages training until the trial notices it.
        return RoundingLimit.NONE if is_gated else RoundingLimit.UNCHANGED


def record_reports(
    trial: RoundingTrial, rows: Rows, versions: dict[int, VersionEntry], minimum_base_version: int
) -> RoundingTrial:
    """Return the trial after the last of `versions` has resolved `rows`."""
    version = next(reversed(versions))
    first_version = max(trial.start_version, minimum_base_version)
    # A probe has other weights than its neighbors.
    bases = {
        number: entry.training.compact is not None
        for number in np.unique(rows["base_version"]).tolist()
        if number >= first_version and (entry := versions[number]).probe is None
    }
    is_counted = np.isin(rows["base_version"], list(bases))
    is_rounded = np.isin(rows["base_version"], [number for number in bases if bases[number]])
    trial.update_count += int(np.count_nonzero(is_counted))
    if not trial.stage:
        return _start_stage(trial, version) if trial.update_count >= _FIRST_UPDATE_COUNT else trial
    regressions = trial.loss, trial.norm
    measures = rows["training_loss"], get_role_norms(rows)[0]
    for regression, values in zip(regressions, measures, strict=True):
        if (is_valid := is_counted & (values > 0) & (values < math.inf)).any():
            regression.add_updates(compute_logarithm(values[is_valid]), is_rounded[is_valid])
    estimates = [item.estimate_difference() for item in regressions if item.totals[-1]]
    for difference, margin in estimates:
        if difference > _TOLERATED_DIFFERENCE + margin:
            return RoundingTrial(0, math.ceil(version * (1 + _RETRY_DELAY_RATIO * difference)))
    bound = max((difference + margin / 2 for difference, margin in estimates), default=math.inf)
    is_cleared = trial.stage == 1 and bound < _MAX_UNTESTED_DIFFERENCE
    return _start_stage(trial, version) if is_cleared else trial


def _start_stage(trial: RoundingTrial, version: int) -> RoundingTrial:
    share = _ROUNDED_SHARES[trial.stage + 1]
    loss, norm = (RoundingRegression(share, None, item.totals) for item in (trial.loss, trial.norm))
    return RoundingTrial(trial.stage + 1, version + 1, 0, loss, norm)
