"""Stores the typed state of each part in the flat PolicyState of a checkpoint.

Released histories replay through this module, so its results must not change.
"""

from typing import Any, NamedTuple, TypeVar

import numpy as np

from fedpace.policy.interface import PolicyState

_Part = TypeVar("_Part", bound=NamedTuple)


def store_part(name: str, part: NamedTuple) -> PolicyState:
    """Return one entry per array field of `part`, and one entry for all of its scalar fields."""
    state: PolicyState = {}
    scalars = []
    for field, value in zip(part._fields, part, strict=True):
        if isinstance(value, np.ndarray):
            state[f"{name}.{field}"] = value
        else:
            scalars.append(value)
    return state | {name: np.array(scalars, np.float64)}


def load_part(state: PolicyState, name: str, part_type: type[_Part]) -> _Part:
    """Return what `store_part` stored. Every scalar becomes a float."""
    scalars = iter(state[name].tolist())
    keys = (f"{name}.{field}" for field in part_type._fields)
    values: list[Any] = [state[key] if key in state else next(scalars) for key in keys]
    return part_type._make(values)
