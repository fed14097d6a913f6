"""Recognizes the updates that suggest a faulty device, from the logged norms and weights alone."""

import numpy as np
from numpy.typing import NDArray

from fedpace.model.arithmetic import Float64Array

OUTLIER_NORM_RATIO = 10.0
ABSURD_LOSS_RATIO = 100.0  # A loss above this multiple of the median magnitude is discarded.
# A device with few rows or a short deadline has small updates. One this small did not train.
_EMPTY_NORM_RATIO = 0.001
# The policy has found an update abnormal if it is large, and has next to no weight.
_SUPPRESSED_NORM_RATIO, _SUPPRESSED_WEIGHT_RATIO = 2.0, 0.01


def get_lower_median(values: Float64Array) -> float:
    """Return one of `values`, so that an absurd neighbour is never averaged in; 0 if empty."""
    index = (len(values) - 1) // 2
    return float(np.partition(values, index)[index]) if len(values) else 0.0


def compute_norm_ratios(norms: Float64Array, reference_norms: Float64Array) -> Float64Array:
    """Return each norm over the median of the `reference_norms` above 0, or 0 if there is none."""
    return norms / (get_lower_median(reference_norms[reference_norms > 0]) or np.inf)


def find_abnormal_updates(norm_ratios: Float64Array, weights: Float64Array) -> NDArray[np.bool_]:
    """Both arrays describe the applied updates of one version."""
    is_suppressed = weights <= _SUPPRESSED_WEIGHT_RATIO * get_lower_median(weights)
    return (
        (norm_ratios >= OUTLIER_NORM_RATIO)
        | (norm_ratios <= _EMPTY_NORM_RATIO)
        | (is_suppressed & (norm_ratios >= _SUPPRESSED_NORM_RATIO))
    )
