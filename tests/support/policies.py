"""Policies with the mistakes that a user's own policy may have."""

import time

from fedpace.policy.interface import Pace
from tests.support.core import MeanPolicy


class ComputedPacePolicy(MeanPolicy):
    """Its `buffer_size` is a float, as the result of a division would be."""

    def __init__(self, buffer_size):
        super().__init__()
        self._buffer_size = float(buffer_size)

    def get_initial_pace(self):
        return Pace(self._buffer_size, 0, 0.1)


class SlowPolicy(MeanPolicy):
    """Each step takes a second."""

    def get_initial_pace(self):
        return Pace(1, 0, 0.1)

    def apply_step(self, *arguments):
        time.sleep(1)
        return super().apply_step(*arguments)
