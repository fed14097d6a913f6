"""The distribution of the fleet's scores, and the threshold that a share of them exceeds.

A device counts with its weight in the sample, whatever its number of scores, so absurd counts
change nothing. Scores are taken to be spread evenly over their range of bins.
"""

import math
from bisect import bisect_left
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedpace.protocol.metrics import (
    BIN_SHIFT,
    MAX_BIN,
    Histogram,
    convert_key_to_score,
    count_ranges,
    join_ranges,
)

FloatArray = NDArray[np.float64]

# Each device's scores have this mass, so that sums are exact and masses times widths fit int64.
_DEVICE_MASS = 1 << 30
_WEIGHT_UNIT = 1 << 16
# Among this share of the devices, with the highest medians, those are outliers whose median
# exceeds even the threshold that the other devices give for this multiple of the rate.
_SUSPECT_SHARE, _OUTLIER_RATE_RATIO = 0.02, 0.01
_MIN_OUTLIER_SCORE_COUNT = 3  # The median of fewer scores is itself an ordinary false alarm.
# The served score lies this many keys below its bin's edge. A score on that edge then compares as
# it was counted, although a device's decimal parser can be a few keys off.
_KEY_MARGIN = 256
_MIN_MAGNITUDE = 1e-30  # A device may flush smaller numbers to 0 while it parses them.
# Of the rate. If more scores share a range with the threshold, interpolation is unreliable.
_MAX_SPLIT_RATIO = 1.0


class Quantile(NamedTuple):
    """The errors are relative to the requested rate."""

    alarm_bin: int
    score: float
    device_count: int
    outlier_count: int
    sampling_error: float  # The standard error that more devices would reduce.
    resolution_error: float  # From equal scores and wide ranges. It can be infinite.


class ScoreTable:
    """The histograms of at least one device."""

    def __init__(self, histograms: Sequence[Histogram]) -> None:
        lengths = np.array(list(map(count_ranges, histograms)))
        self._offsets = np.cumsum(lengths) - lengths
        first_bins, last_bins, counts = join_ranges(histograms)
        self._starts, self._ends = first_bins, last_bins + 1
        self._widths = self._ends - first_bins
        self.score_counts: NDArray[np.int64] = np.add.reduceat(counts, self._offsets)
        self._masses = counts * _DEVICE_MASS // np.repeat(self.score_counts, lengths)

    def compute_shares(self, alarm_bin: int) -> FloatArray:
        """Return the share of each device's scores that are at or above `alarm_bin`."""
        return self._compute_masses(alarm_bin) / self._compute_masses(0)

    def find_quantile(self, weights: FloatArray, rate: float, sampled_share: float) -> Quantile:
        """`sampled_share` of the fleet has reported, so only the rest's devices are uncertain."""
        units = np.ceil(weights / weights.max() * _WEIGHT_UNIT).astype(np.int64)
        is_outlier = self._find_outliers(units, rate)
        units[is_outlier] = 0
        alarm_bin = self._find_bin(units, rate)
        shares, fractions = self.compute_shares(alarm_bin), units / units.sum()
        mean = math.fsum(fractions * shares)
        deviations = fractions * (shares - mean)
        row_variance = rate * (1 - rate) * math.fsum(fractions * fractions / self.score_counts)
        # A sample that has missed the rare devices with many alarms looks too precise, so the
        # variance of independent rows is a lower bound.
        device_variance = max(0.0, math.fsum(deviations * deviations) - row_variance)
        split_masses = np.add.reduceat(self._masses * self._find_split(alarm_bin), self._offsets)
        split_share = math.fsum(fractions * split_masses) / _DEVICE_MASS
        # Nine digits identify a float32.
        score = float(f"{convert_key_to_score(max((alarm_bin << BIN_SHIFT) - _KEY_MARGIN, 0)):.9g}")
        is_resolved = (
            _MIN_MAGNITUDE <= abs(score) < math.inf and split_share <= _MAX_SPLIT_RATIO * rate
        )
        return Quantile(
            alarm_bin,
            score,
            int(np.count_nonzero(units)),
            int(np.count_nonzero(is_outlier)),
            math.sqrt(row_variance + (1 - sampled_share) * device_variance) / rate,
            abs(mean - rate) / rate if is_resolved else math.inf,
        )

    def _compute_masses(self, alarm_bin: int) -> NDArray[np.int64]:
        masses, split = (
            self._masses * (alarm_bin < self._ends),
            np.flatnonzero(self._find_split(alarm_bin)),
        )
        masses[split] = masses[split] * (self._ends[split] - alarm_bin) // self._widths[split]
        return np.add.reduceat(masses, self._offsets)

    def _find_split(self, alarm_bin: int) -> NDArray[np.bool_]:
        return np.asarray((self._starts < alarm_bin) & (alarm_bin < self._ends), np.bool_)

    def _find_bin(self, units: NDArray[np.int64], rate: float) -> int:
        """Return the lowest bin that at most `rate` of the scores reach."""
        max_mass = rate * int(units.sum()) * _DEVICE_MASS

        def is_high_enough(alarm_bin: int) -> bool:
            return int(self._compute_masses(alarm_bin) @ units) <= max_mass

        return bisect_left(range(MAX_BIN + 1), True, key=is_high_enough)

    def _find_outliers(self, units: NDArray[np.int64], rate: float) -> NDArray[np.bool_]:
        totals = np.cumsum(self._masses)
        starts = totals[self._offsets] - self._masses[self._offsets]
        medians = self._ends[np.searchsorted(totals, starts + _DEVICE_MASS // 2)]
        suspect_count = min(math.ceil(_SUSPECT_SHARE * len(units)), (len(units) - 1) // 2)
        is_suspect = np.zeros(len(units), np.bool_)
        is_suspect[np.argsort(-medians, kind="stable")[:suspect_count]] = True
        alarm_bin = self._find_bin(units * ~is_suspect, _OUTLIER_RATE_RATIO * rate)
        has_median = self.score_counts >= _MIN_OUTLIER_SCORE_COUNT
        return is_suspect & has_median & (self.compute_shares(alarm_bin) > 0.5)
