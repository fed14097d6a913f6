"""Policies with the mistakes that a user's own policy may have."""

from fedpace.policy.interface import Pace
from tests.support.core import MeanPolicy


class ComputedPacePolicy(MeanPolicy):
    """Its `buffer_size` is a float, as the result of a division would be."""

    def __init__(self, buffer_size):
        super().__init__()
        self._buffer_size = float(buffer_size)

    def get_initial_pace(self):
        return Pace(self._buffer_size, 0, 0.1)
