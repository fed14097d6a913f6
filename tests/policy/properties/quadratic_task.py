"""A quadratic loss over a random schema."""

import math

import numpy as np
import pytest

from fedpace.model.schema import ModelSchema, TensorSpec
from fedpace.simulation.tasks.interface import DataClass, Evaluation, LocalUpdate

# Each seed has its own schema, and its own kind of device reports.
REPORTINGS = ("validation", "loss", "nothing")
for_each_seed = pytest.mark.parametrize(("seed", "reporting"), list(enumerate(REPORTINGS)))

_NOISE_ROW_COUNT = 1021


def draw_tensors(seed):
    """Return a matrix and its bias, then a few scalars, vectors, thin matrices or kernels."""
    generator = np.random.default_rng(seed)
    rows, columns = generator.integers(4, 20, size=2).tolist()
    shapes = [(), (columns,), (1, columns), (3 * rows, 2), (rows, 2, 3), (4, 2, 3, 3)]
    indexes = generator.choice(len(shapes), generator.integers(1, 4), replace=False)
    others = [TensorSpec(f"other{index}", shapes[index]) for index in indexes]
    return [TensorSpec("first.weight", (rows, columns)), TensorSpec("first.bias", (rows,)), *others]


class QuadraticTask:
    """Each job takes one gradient step toward `optimum` plus noise.

    The noise has the deviation `noise`, so the lowest loss is about its square. Tests may change
    `start`, `optimum`, `curvatures`, `classes` and `masks` (the values on which each class's loss
    depends) before the run. `change_delta` replaces what a device uploads.
    """

    def __init__(
        self,
        seed,
        reporting,
        *,
        tensors=None,
        scale=0.3,
        distance=1.0,
        noise=0.1,
        change_delta=None,
    ):
        self.schema = ModelSchema(tuple(tensors or draw_tensors(seed)))
        generator, size = np.random.default_rng([seed, 1]), self.schema.size
        self.start = np.float32(scale * generator.standard_normal(size))
        self.optimum = self.start + distance * generator.standard_normal(size)
        self.curvatures = np.exp(generator.uniform(math.log(0.2), 0, size))
        self.classes, self.masks = [DataClass("all", 1.0)], np.ones((1, size), bool)
        self._noise, self._reporting, self._change_delta = noise, reporting, change_delta
        self._noises = noise * generator.standard_normal((_NOISE_ROW_COUNT, size))
        self._noises -= self._noises.mean(0)
        if reporting == "validation":
            self.validate = lambda jobs: [self._measure_job(job)[1] for job in jobs]

    def get_tensor_mask(self, name):
        tensors = self.schema.tensors
        return np.repeat([item.name == name for item in tensors], [item.size for item in tensors])

    def create_weights(self):
        return self.start.copy()

    def train(self, jobs):
        return [self._train_job(job) for job in jobs]

    def evaluate(self, weights, drift=0.0):
        excess = self.curvatures * ((weights - self.optimum) ** 2 + self._noise**2)
        losses = [float(excess[mask].mean()) for mask in self.masks]
        return Evaluation(float(np.dot(losses, [item.share for item in self.classes])), losses)

    def _measure_job(self, job):
        """Return the gradient and the loss on the job's noisy data."""
        mask = self.masks[job.class_index]
        errors = job.weights - self.optimum - self._noises[job.seed % _NOISE_ROW_COUNT]
        gradient = np.where(mask, self.curvatures * errors, 0)
        return gradient, float(gradient @ errors / mask.sum())

    def _train_job(self, job):
        gradient, loss = self._measure_job(job)
        delta = np.float32(-0.2 * gradient)
        if self._change_delta:
            delta = self._change_delta(job, delta)
        return LocalUpdate(delta, 16, math.nan if self._reporting == "nothing" else loss)
