"""A least-squares task whose loss on the whole fleet a check can compute from the weights.

Each device's optimum is the fleet's plus its own offset, and each job sees it with further noise.
"""

import zlib
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

Weights = NDArray[np.float32]

TRAINED_COUNT = 96
# No update changes these. An added zero would change the sign of the first.
CONSTANTS = np.array([-0.0, 0.0, 0.1, -3.7, 1e-30, 5000.0], "<f4")
# The flat directions keep improving for most of a scenario.
_CURVATURES = np.logspace(-2, 0, TRAINED_COUNT)
_OPTIMUM = np.random.default_rng(0).normal(size=TRAINED_COUNT) / np.sqrt(_CURVATURES)
_DEVICE_DEVIATION, _JOB_DEVIATION = 0.4, 0.3
_LEARNING_RATE = 0.1
# Faulty firmware trains towards an optimum that is off by this much in every value.
_FAULTY_OFFSET = 5.0
LOWEST_LOSS = float(np.mean(_CURVATURES)) * (_DEVICE_DEVIATION**2 + _JOB_DEVIATION**2)
# Nine tenths of the way from the initial loss to the lowest.
TARGET_LOSS = LOWEST_LOSS + 0.1 * float(np.mean(_CURVATURES * _OPTIMUM**2))


def write_initial_model(path: Path) -> None:
    np.savez(path, trained=np.zeros(TRAINED_COUNT, "<f4"), unchanged=CONSTANTS)


def compute_fleet_loss(weights: Weights) -> float:
    """Return the expectation of `compute_loss` over devices and jobs."""
    return compute_loss(weights, _OPTIMUM) + LOWEST_LOSS


def draw_target(device_id: str, seed: int) -> NDArray[np.float64]:
    """Return the optimum of the rows that a job with `seed` reads."""
    device_generator = np.random.default_rng(zlib.crc32(device_id.encode()))
    return (
        _OPTIMUM
        + device_generator.normal(0, _DEVICE_DEVIATION, TRAINED_COUNT)
        + np.random.default_rng(seed).normal(0, _JOB_DEVIATION, TRAINED_COUNT)
    )


def compute_loss(weights: Weights, target: NDArray[np.float64]) -> float:
    return float(np.mean(_CURVATURES * (weights[:TRAINED_COUNT] - target) ** 2))


def compute_delta(weights: Weights, target: NDArray[np.float64], *, is_faulty: bool) -> Weights:
    """Return one step of gradient descent, in the layout of the model."""
    error = weights[:TRAINED_COUNT] - target - is_faulty * _FAULTY_OFFSET
    return np.pad(-_LEARNING_RATE * _CURVATURES * error, (0, len(CONSTANTS))).astype("<f4")
