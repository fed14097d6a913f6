"""Exponential moving averages."""

from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fedpace.policy.interface import PolicyState


def blend_values(average: NDArray[Any], value: ArrayLike, share: float) -> NDArray[Any]:
    """Return `average + share * (value - average)` in the type of `average`."""
    result = np.array(value, average.dtype)
    result -= average
    result *= share
    result += average
    return result


class MovingAverages:
    """The named averages of a policy state during one step. `state` is a copy.

    `trusted_share`, between 0 and 1, is how much of a version this step counts as. It scales
    every change, so a version that holds only very old updates leaves the averages as they were.
    """

    def __init__(self, state: PolicyState, trusted_share: float) -> None:
        self.state, self.trusted_share = dict(state), trusted_share
        self.step_count = int(state.get("step_count", 0)) + 1
        self.state["step_count"] = np.array(self.step_count)

    def advance(self, name: str, value: ArrayLike, window: float) -> NDArray[Any]:
        """Return the mean over the last `window` versions, or over all if there are fewer."""
        if name not in self.state:
            self.state[name] = np.array(value)
        return self.accumulate(name, value, min(window, self.step_count))

    def advance_scalar(self, name: str, value: float, window: float) -> float:
        return float(self.advance(name, float(value), window))

    def accumulate(self, name: str, value: ArrayLike, window: float) -> NDArray[Any]:
        """Like `advance`, but as if `value` had been zero before the first version."""
        average = self.state[name] if name in self.state else np.zeros_like(value)
        self.state[name] = blend_values(average, value, self.trusted_share / window)
        return self.state[name]

    def accumulate_variance(self, name: str, variance: ArrayLike, window: float) -> NDArray[Any]:
        """Return the variance of `accumulate` over independent values, given each one's."""
        share = self.trusted_share / window
        previous = (1 - share) * (1 - share) * self.state.get(name, np.array(0.0))
        self.state[name] = np.asarray(previous + share * share * np.asarray(variance))
        return self.state[name]
