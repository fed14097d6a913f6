"""A minimal simulation task. From the repository's root:

PYTHONPATH=examples fedpace simulate correlated --set task.name=line_task:LineTask
"""

import numpy as np

from fedpace.model.schema import ModelSchema, TensorSpec
from fedpace.simulation.tasks.interface import DataClass, Evaluation, LocalUpdate


class LineTask:
    """Fits y = 3x."""

    schema = ModelSchema((TensorSpec("slope", (1,)),))
    classes = (DataClass("urban", share=0.7), DataClass("rural", share=0.3, group="minority"))

    def __init__(self, seed, learning_rate=0.1):
        self.learning_rate = learning_rate

    def create_weights(self):
        return np.zeros(1, np.float32)

    def train(self, jobs):
        return [self.train_device(job) for job in jobs]

    def train_device(self, job):  # Also: job.device_index, job.class_index, job.drift.
        inputs = np.random.default_rng(job.seed).standard_normal(16, np.float32)
        errors = (job.weights - 3) * inputs
        delta = -self.learning_rate * np.mean(errors * inputs, keepdims=True)
        base_loss = float(np.mean(errors**2))  # Of job.weights, before training.
        return LocalUpdate(delta, sample_count=16, training_loss=base_loss)

    def evaluate(self, weights, drift=0.0):
        return Evaluation(loss=float((weights[0] - 3) ** 2))
