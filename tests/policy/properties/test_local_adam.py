"""M2 if each job is one step of a new Adam optimizer, which uploads its gradient's signs."""

import numpy as np

from fedpace.model.schema import ModelSchema, TensorSpec
from fedpace.simulation.tasks.interface import DataClass, Evaluation, LocalUpdate
from tests.policy.properties.fleets import PLAIN_FEDBUFF, simulate_fleet
from tests.policy.properties.quadratic_task import QuadraticTask

_SHAPE = 2, 60, 4
_JOB_ROW_COUNT, _TEST_ROW_COUNT, _LOCAL_RATE = 8, 1000, 0.03


class FactorizationTask:
    """A rating is the product of two tokens' vectors. The start was trained on other vectors."""

    classes = (DataClass("all", 1.0),)
    schema = ModelSchema((TensorSpec("left", _SHAPE[1:]), TensorSpec("right", _SHAPE[1:])))

    def __init__(self, seed):
        self._tables, self._shift = 0.7 * np.random.default_rng(seed).normal(size=(2, *_SHAPE))

    def create_weights(self):
        return np.float32(self._tables + 0.6 * self._shift).ravel()

    def train(self, jobs):
        results = (self._compute_gradient(job.weights, job.seed, _JOB_ROW_COUNT) for job in jobs)
        return [
            LocalUpdate(np.float32(-_LOCAL_RATE * np.sign(gradient)), _JOB_ROW_COUNT, loss)
            for gradient, loss in results
        ]

    def evaluate(self, weights, drift=0.0):
        loss = self._compute_gradient(weights, 0, _TEST_ROW_COUNT)[1]
        return Evaluation(loss, [loss])

    def _compute_gradient(self, weights, seed, row_count):
        """Return the gradient and the loss on `row_count` new rows."""
        generator, tables = np.random.default_rng(seed), weights.reshape(_SHAPE)
        left, right = generator.integers(_SHAPE[1], size=(2, row_count))
        ratings = (self._tables[0, left] * self._tables[1, right]).sum(1)
        ratings += 0.1 * generator.normal(size=row_count)
        errors, gradient = (tables[0, left] * tables[1, right]).sum(1) - ratings, np.zeros(_SHAPE)
        np.add.at(gradient[0], left, errors[:, None] * tables[1, right])
        np.add.at(gradient[1], right, errors[:, None] * tables[0, left])
        return gradient.ravel(), float(np.square(errors).mean())


def measure_loss_ratio(task, seed, hours):
    """Return the last served loss over that of plain FedBuff."""
    expected = simulate_fleet(task, seed, hours, coordinator=PLAIN_FEDBUFF).get_losses()
    assert expected[-1] < 0.7 * expected[0]
    return simulate_fleet(task, seed, hours).get_losses()[-1] / expected[-1]


def test_sparse_signs_end_no_worse_than_under_fedbuff():
    assert measure_loss_ratio(FactorizationTask(0), 0, 8) <= 1.02


def test_small_signs_approach_a_distant_optimum_as_fast_as_under_fedbuff():
    task = QuadraticTask(
        1, "loss", distance=10, noise=0.3, change_delta=lambda _, delta: 0.01 * np.sign(delta)
    )
    assert measure_loss_ratio(task, 1, 8) <= 1.02
