"""A minimal policy: the mean update, weighted by samples and discounted by staleness.

PYTHONPATH=examples fedpace simulate correlated --policy custom_policy:SampleWeightedMean
"""

import numpy as np

from fedpace.model.arithmetic import sum_values
from fedpace.policy.interface import Pace, StepResult


class SampleWeightedMean:
    def __init__(self, buffer_size=20):
        self.pace = Pace(buffer_size, minimum_interval_seconds=0, maximum_interval_seconds=60)

    def initialize_state(self, context):
        return {"update_count": np.array(0)}

    def get_initial_pace(self):
        return self.pace

    def compute_weights(self, state, context, batch):
        shares = batch.sample_count / sum_values(batch.sample_count)
        return np.array([shares / (1 + batch.staleness)])

    def apply_step(self, state, context, batch, weights, sums):
        state = {"update_count": state["update_count"] + len(batch.staleness)}
        return StepResult(state, context.parameters + sums[0], self.pace)
