"""The step of one block. All matrices are in the eigenbases of its covariance."""

import math
from collections.abc import Sequence
from functools import cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedpace.model.arithmetic import (
    Float64Array,
    compute_dot,
    compute_norm,
    compute_power,
    multiply_matrices,
    sum_rows,
    sum_values,
)
from fedpace.policy.two_loop.covariance import TINY

_VARIANCE_FLOOR, _FLOOR_VERSION_COUNT = 0.003, 6  # The floor is a share of the mean variance.
# The curvature limits each kind of step to a Newton step divided by its damping.
_DAMPING, _PLAIN_DAMPING = 1.2, 2.0
# Muon's Newton-Schulz polynomial (Jordan et al., 2024).
_LINEAR, _CUBIC, _QUINTIC, _ITERATION_COUNT = 3.4445, -4.775, 2.0315, 4
_MIN_SCALE = 0.8


class Spectrum(NamedTuple):
    mean_variance: float
    floor: float
    variances: Float64Array  # Over `mean_variance`, plus the floor.
    whitening: Float64Array  # `variances`^(3/8).
    curvatures: Float64Array  # Up to the gain; see `curvature.py`.


def compute_spectrum(variances: Float64Array, version_count: float = math.inf) -> Spectrum:
    """The floor starts at 1, because the first samples leave most directions unmeasured."""
    ratio = version_count / _FLOOR_VERSION_COUNT
    floor = _VARIANCE_FLOOR + 1 / (1 + ratio * ratio)
    mean = sum_values(variances) / variances.size + TINY
    relative = variances / mean + floor
    roots = np.sqrt(np.sqrt(relative))
    whitening = roots * np.sqrt(roots)
    curvatures = whitening * whitening * math.sqrt(mean * math.sqrt(mean))
    return Spectrum(mean, floor, relative, whitening, curvatures)


def remove_offsets(values: NDArray[np.floating]) -> Float64Array:
    """Return a block's weights without any offset that a row or a column shares."""
    deviations = np.asarray(values, np.float64)
    for _ in range(2):
        if len(deviations) > 1 or deviations.size == 1:
            deviations = deviations - sum_rows(deviations) / len(deviations)
        deviations = deviations.T
    return deviations


def compute_scale(deviations: Float64Array) -> float:
    """Return the size of a block, given the result of `remove_offsets`.

    The lower bound is about the size of a usual initialization. It lets a block of zeros grow.
    """
    return max(compute_root_mean_square(deviations), _compute_min_scale(*sorted(deviations.shape)))


def is_block_small(values: NDArray[np.floating]) -> bool:
    return 2 * compute_root_mean_square(values) < _compute_min_scale(*sorted(values.shape))


def compute_noise_ratio(
    means: Sequence[Float64Array], spectra: Sequence[Spectrum], noise_variance: float
) -> float:
    """Return noise / power for the whitened blocks of a mean of updates; about 1 for pure noise."""
    power = noise = 0.0
    for mean, spectrum in zip(means, spectra, strict=True):
        power += compute_dot(mean, mean / spectrum.variances) / spectrum.mean_variance
        noise += noise_variance * sum_values(1 - spectrum.floor / spectrum.variances)
    return noise / (power + TINY)


def transport_correction(
    correction: Float64Array, offset: Float64Array, spectrum: Spectrum, gain: float
) -> Float64Array:
    """Return `correction` at a model that is `offset` from the one at which it was measured.

        correction - min(gain * curvature, 1) * offset

    The limit holds because no stable job removes more than its whole error.
    """
    return np.asarray(correction - np.minimum(gain * spectrum.curvatures, 1) * offset)


def compute_plain_step(
    update: Float64Array, spectrum: Spectrum, gain: float, multiplier: float
) -> Float64Array:
    """Return `multiplier` times `update`, but at most half of a Newton step."""
    return np.asarray(update / (1 / multiplier + _PLAIN_DAMPING * gain * spectrum.curvatures))


def compute_step(
    update: Float64Array, spectrum: Spectrum, gain: float, radius: float, sign_share: float = 0.0
) -> Float64Array:
    """Return `update` whitened, orthogonalized and scaled to `radius`, less where it is stiff.

    Signs have a flatter spectrum than their gradients, so `sign_share` adds to the whitening.
    """
    direction = update / spectrum.whitening
    if not (radius and (size := compute_root_mean_square(direction))):
        return np.zeros_like(update)
    damping = 1 / (1 + _DAMPING * gain * radius / size * spectrum.curvatures / spectrum.whitening)
    length = compute_root_mean_square(direction * damping) * radius / size
    roots = np.sqrt(damping)
    direction = orthogonalize_matrix(direction * roots) * roots
    if sign_share:
        direction /= 1 + sign_share * (np.sqrt(spectrum.whitening) - 1)
    return np.asarray(direction * (length / compute_root_mean_square(direction)))


def orthogonalize_matrix(matrix: Float64Array) -> Float64Array:
    """Return `matrix` with each singular value above 1% of its norm moved to about 1."""
    if matrix.shape[0] > matrix.shape[1]:
        return orthogonalize_matrix(matrix.T).T
    matrix = matrix / compute_norm(matrix)
    for _ in range(_ITERATION_COUNT if len(matrix) > 1 else 0):
        gram = multiply_matrices(matrix, matrix.T)
        polynomial = _CUBIC * gram + _QUINTIC * multiply_matrices(gram, gram.T)
        matrix = _LINEAR * matrix + multiply_matrices(polynomial, matrix)
    return matrix


def compute_root_mean_square(values: NDArray[np.floating]) -> float:
    return compute_norm(values) / math.sqrt(values.size)


@cache
def _compute_min_scale(width: int, length: int) -> float:
    return _MIN_SCALE * float(compute_power(length, -0.35) * compute_power(width, -0.15))
