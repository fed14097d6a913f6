"""Recognizes the updates that suggest a faulty device, from the logged norms and weights alone."""

import numpy as np
from numpy.typing import NDArray

from fedpace.model.arithmetic import Float64Array

OUTLIER_NORM_RATIO = 10.0
ABSURD_LOSS_RATIO = 100.0  # A loss above this multiple of the median magnitude is discarded.
# A device with few rows or a short deadline has small updates. One this small did not train.
_EMPTY_NORM_RATIO = 1e-6
# The policy has found an update abnormal if it is large, and has next to no weight.
_SUPPRESSED_NORM_RATIO, _SUPPRESSED_WEIGHT_RATIO = 2.0, 0.01
_DISPERSION_ALLOWANCE = 30.0


def get_lower_median(values: Float64Array) -> float:
    """Return one of `values`, so that an absurd neighbour is never averaged in; 0 if empty."""
    index = (len(values) - 1) // 2
    return float(np.partition(values, index)[index]) if len(values) else 0.0


def get_median_norm(norms: Float64Array) -> float:
    """Return the median of the `norms` above 0, or infinity, which makes every ratio 0."""
    return get_lower_median(norms[norms > 0]) or np.inf


def find_abnormal_updates(
    norm_ratios: Float64Array, weights: Float64Array, large_ratio: float = OUTLIER_NORM_RATIO
) -> NDArray[np.bool_]:
    """Both arrays describe the applied updates of one version."""
    is_suppressed = weights <= _SUPPRESSED_WEIGHT_RATIO * get_lower_median(weights)
    return (
        (norm_ratios >= large_ratio)
        | (norm_ratios <= _EMPTY_NORM_RATIO)
        | (is_suppressed & (norm_ratios >= _SUPPRESSED_NORM_RATIO))
    )


def find_abnormal_dispersed_updates(
    norm_ratios: Float64Array, weights: Float64Array, large_ratio: float
) -> NDArray[np.bool_]:
    """As `find_abnormal_updates`, in a fleet whose valid norms span orders of magnitude."""
    is_suppressed = (weights <= 0) & (norm_ratios >= _SUPPRESSED_NORM_RATIO)
    return is_suppressed | (norm_ratios >= _DISPERSION_ALLOWANCE * large_ratio)
