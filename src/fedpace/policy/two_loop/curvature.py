"""How an update changes with its base model.

    change of the update = -gain * variance^(3/4) * change of the base model

The gain is regressed from contrasts between the updates of one version. Their noise cannot have
moved their base models, so it does not bias the fit.
"""

import math
from typing import NamedTuple

import numpy as np

from fedpace.model.arithmetic import Float64Array, compute_dot, sum_values
from fedpace.policy.two_loop.clock import Timing
from fedpace.policy.two_loop.covariance import TINY

# Before any evidence, a job removes its whole error in the stiffest direction.
_PRIOR_MASS = 0.02
# Larger movements measure a smaller gain, so the prior fades above this multiple of `min_energy`.
_PRIOR_ENERGY_RATIO = 100.0
_ENERGY_WINDOW, _MIN_SPREAD = 8, 1e-3


class GainFit(NamedTuple):
    energy: float = 0.0  # The recent mean; see `advance_fit`.
    agreement: float = 0.0
    mass: float = 0.0
    prior_mass: float = _PRIOR_MASS


def compute_contrast(weights: Float64Array, timing: Timing) -> Float64Array:
    """Return weights that add up to 0, and subtract the later base models from the earlier."""
    ages = timing.base_times.max() - timing.base_times
    shares = weights / (sum_values(weights) + TINY)
    contrast = shares * (ages - compute_dot(shares, ages))
    # An update of negligible weight must not form a whole contrast by itself.
    return np.asarray(contrast / (sum_values(np.abs(contrast)) + _MIN_SPREAD * timing.elapsed))


def advance_fit(
    fit: GainFit, energy: float, agreement: float, share: float, min_energy: float
) -> GainFit:
    """Add one contrast, with b the change of the base model and u that of the update.

    `energy` is the sum of variance^(3/4) * b^2, and `agreement` that of -u * b. Both count relative
    to the recent energy, so that the large early steps do not dominate the fit. Below
    `min_energy`, the noise of u hides its change, so the contrast counts for less.
    """
    if not energy:
        return fit
    mean_energy = fit.energy + (energy - fit.energy) / _ENERGY_WINDOW
    unit = mean_energy + min_energy
    return GainFit(
        mean_energy,
        fit.agreement + share * (agreement / unit - fit.agreement),
        fit.mass + share * (energy / unit - fit.mass),
        _PRIOR_MASS / math.sqrt(1 + mean_energy / (_PRIOR_ENERGY_RATIO * min_energy + TINY)),
    )


def compute_gain(fit: GainFit, max_curvature: float) -> float:
    """`max_curvature` is the largest variance^(3/4)."""
    limit = 1 / (max_curvature + TINY)  # No stable job removes more than its whole error.
    agreement = max(fit.agreement, 0.0) + fit.prior_mass * limit
    return min(agreement / (fit.mass + fit.prior_mass), limit)
