"""Quantiles of a positive quantity over recent versions, from a logarithmic histogram."""

import numpy as np

from fedpace.model.arithmetic import Float64Array, sum_values
from fedpace.policy.interface import PolicyState

# Each version has the same mass however many updates it holds, so a burst of any size must last
# for 2% of this window to move the 98th percentile.
_WINDOW = 1000
_BINS_PER_OCTAVE = 4
_MIN_EXPONENT, _MAX_EXPONENT = -12, 28
_EDGES = np.ldexp(
    1 + np.arange(_BINS_PER_OCTAVE) / _BINS_PER_OCTAVE,
    np.arange(_MIN_EXPONENT, _MAX_EXPONENT)[:, None],
).ravel()


def add_to_histogram(
    state: PolicyState, name: str, values: Float64Array, weights: Float64Array
) -> None:
    """Replace the histogram `name` in `state` with one that includes a version's `values`."""
    bins = np.searchsorted(_EDGES[1:-1], values, side="right")
    masses = np.bincount(bins, weights / sum_values(weights), len(_EDGES) - 1)
    state[name] = masses + (1 - 1 / _WINDOW) * state.get(name, np.array(0.0))


def get_quantile(histogram: Float64Array, probability: float) -> float:
    """Return the quantile, interpolated within its bin, for 0 < `probability` < 1."""
    totals = np.cumsum(histogram)
    mass = probability * totals[-1]
    index = int(np.searchsorted(totals, mass))
    excess_share = (totals[index] - mass) / histogram[index]
    return float(_EDGES[index + 1] - excess_share * (_EDGES[index + 1] - _EDGES[index]))
