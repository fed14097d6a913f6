"""A fleet that descends a quadratic loss, whose optimum is known."""

import numpy as np

from tests.policy.driver import PolicyDriver

SIDE = 12
MIXED_STALENESS = np.array([0, 0, 1, 1, 2, 4, 8, 20, 30, 40])


def create_random_weights(seed):
    return np.random.default_rng(seed).normal(size=SIDE * SIDE)


def create_trained_weights():
    """Nearly rank one, which independent random entries are not."""
    weights = create_random_weights(1)
    return np.outer(weights[:SIDE], weights[-SIDE:]).ravel() + 0.1 * weights


class QuadraticFleet:
    """A device moves a tenth of the way from its base version to a noisy copy of `optimum`."""

    def __init__(
        self, initial, optimum, *, name="fedpace", seed=2, unit=1.0, update_scale=1.0, **options
    ):
        self.driver = PolicyDriver(name, unit * initial, shapes=[(SIDE, SIDE)], **options)
        self.optimum, self.slow_shift, self._unit = optimum, 0.0, unit
        self.diverging_count, self.divergence_sign, self.reports_loss = 0, -1, False
        self._step = 0.1 * update_scale * unit
        self._generator, self._models = np.random.default_rng(seed), [initial]

    def publish_version(self, staleness=MIXED_STALENESS, **columns):
        staleness = np.minimum(staleness, self.driver.version)
        bases = np.array([self._models[-1 - age] for age in staleness])
        targets = self.optimum + self.slow_shift * (staleness[:, None] >= 20)
        targets = targets + 0.2 * self._generator.normal(size=bases.shape)
        updates = self.train_locally(targets - bases)
        if self.reports_loss:
            columns["training_loss"] = np.square(targets - bases).mean(axis=1)
        columns.setdefault("gap_seconds", 10.0)
        self.result = self.driver.apply_updates(updates, staleness, **columns)
        self._models.append(self.result.parameters / self._unit)

    def train_locally(self, errors):
        """The first `diverging_count` jobs overshoot, and end on the wrong side of their base."""
        updates = self._step * errors
        sizes = 10 * self._generator.lognormal(size=(self.diverging_count, 1))
        updates[: self.diverging_count] *= sizes * self.divergence_sign
        return updates

    def train(self, version_count, *arguments, **columns):
        """Return the root mean square errors of the training and inference weights."""
        errors = []
        for _ in range(version_count):
            self.publish_version(*arguments, **columns)
            weights = np.array([self.result.parameters, self.result.inference_parameters])
            errors.append(np.sqrt(np.square(weights / self._unit - self.optimum).mean(axis=1)))
        return np.array(errors).T

    def compute_weights(self, staleness, **columns):
        self.driver.apply_updates(
            np.full((len(staleness), SIDE * SIDE), 0.01), staleness, **columns
        )
        return self.driver.weights[0]


def create_cold_fleet(**options):
    weights = create_random_weights(0), create_random_weights(1)
    return QuadraticFleet(*weights, **{"untrained_start": True} | options)
