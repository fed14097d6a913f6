"""Past models in O(log staleness) memory, as snapshots that thin out with age.

Version k is kept while it is a multiple of the largest power of two not above half its age, so
the spacing is at most half the age. A version between two snapshots is interpolated linearly.
"""

from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from fedpace.model.arithmetic import Float64Array
from fedpace.model.schema import Vector
from fedpace.policy.interface import PolicyState, StepContext

_PREFIX = "snapshot."


def select_snapshots(state: PolicyState) -> PolicyState:
    return {key: state[key] for key in state if key.startswith(_PREFIX)}


def get_snapshots(state: PolicyState) -> dict[int, Vector]:
    return {int(key[len(_PREFIX) :]): state[key] for key in state if key.startswith(_PREFIX)}


def store_snapshot(state: PolicyState, context: StepContext, max_age: int) -> PolicyState:
    """Return `state` with the current version added and the redundant snapshots dropped."""
    state = state | {f"{_PREFIX}{context.version}": context.parameters}
    versions = sorted(get_snapshots(state))
    for version, successor in pairwise(versions):
        age = context.version + 1 - version
        spacing = 1 << max(0, (age // 2).bit_length() - 1)
        is_expired = context.version + 1 - successor >= max_age
        if is_expired or (version % spacing and version != versions[0]):
            del state[f"{_PREFIX}{version}"]
    return state


def sum_base_offsets(
    state: PolicyState, context: StepContext, staleness: NDArray[np.int64], weights: Float64Array
) -> Vector:
    """Return, for each row of `weights`, the weighted sum of (base model - current model)."""
    snapshots = get_snapshots(state)
    versions = np.array([*sorted(snapshots), context.version])
    totals = np.zeros((len(weights), len(context.parameters)), np.float32)
    if not snapshots:
        return totals
    bases = np.maximum(context.version - staleness, versions[0])
    upper = np.maximum(np.searchsorted(versions, bases), 1)
    lower_share = (versions[upper] - bases) / (versions[upper] - versions[upper - 1])
    # bincount adds in index order, so its result is fixed.
    coefficients = np.array(
        [
            np.bincount(upper - 1, row * lower_share, len(versions))
            + np.bincount(upper, row * (1 - lower_share), len(versions))
            for row in weights
        ],
        np.float32,
    )
    for index in np.flatnonzero(coefficients[:, :-1].any(axis=0)):
        totals += coefficients[:, index, None] * (snapshots[versions[index]] - context.parameters)
    return totals
