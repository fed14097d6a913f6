"""The most recent values of a header field, and their quantiles.

Released histories replay through this module, so its results must not change.
"""

import numpy as np

from fedpace.model.arithmetic import Float64Array

# A version adds at most this many values, so a burst of any size cannot replace the others.
MAX_COUNT_PER_VERSION = 8
_MAX_OUTLIER_RATIO = 10.0  # To the median.


def append_recent(recent: Float64Array, values: Float64Array, capacity: int) -> Float64Array:
    """Return the last `capacity` values, after evenly spaced ones of `values` have been added."""
    stride = max(1, -(-len(values) // MAX_COUNT_PER_VERSION))
    return np.concatenate([recent, values[::stride]])[-capacity:]


def compute_quantiles(values: Float64Array, *probabilities: float) -> list[float]:
    """Return the elements of non-empty `values` at or below each rank, without interpolation."""
    ordered = np.sort(values)
    return [float(ordered[int(probability * (len(values) - 1))]) for probability in probabilities]


def limit_outliers(values: Float64Array) -> Float64Array:
    """Return positive `values`, limited so that a few absurd ones cannot set their mean."""
    return np.minimum(values, _MAX_OUTLIER_RATIO * min(compute_quantiles(values, 0.5)[0], 1e30))
