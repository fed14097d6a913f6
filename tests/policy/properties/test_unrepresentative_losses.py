"""M2 and M3 where the reported losses come from another time of day, or from few devices."""

import math

import numpy as np
import pytest

from fedpace.simulation.scenario import Distribution, Drift
from tests.policy.driver import PolicyDriver
from tests.policy.properties.fleets import HOUR, create_cohort, simulate_fleet
from tests.policy.properties.quadratic_task import QuadraticTask
from tests.policy.properties.test_known_issues import expect_failure


def add_wrong_decay(job, delta):
    return delta - np.float32(0.2) * job.weights * (job.device_index % 5 == 0)


class ScaledLossTask:
    """Multiplies each loss that `task` reports by `get_factor(job)`. NaN omits the loss."""

    def __init__(self, task, get_factor):
        self._task, self._get_factor = task, get_factor

    def __getattr__(self, name):
        return getattr(self._task, name)

    def train(self, jobs):
        return [
            update._replace(training_loss=update.training_loss * self._get_factor(job))
            for job, update in zip(jobs, self._task.train(jobs), strict=True)
        ]


def simulate_scaled_losses(task, seed, get_factor):
    """Return the true served losses of eight hours. A job's `drift` is its time in hours."""
    return simulate_fleet(
        ScaledLossTask(task, get_factor),
        seed,
        8,
        device_count=300,
        cohorts=(create_cohort(interval_seconds=1200, training_seconds=Distribution(120, 3600)),),
        drifts=tuple(Drift(index * HOUR / 6, 1 / 6) for index in range(1, 48)),
    ).get_losses()


def compute_faulty_peak_ratio(seed, get_factor, noise=0.1):
    """A fifth of the devices have a wrong weight decay."""
    task = QuadraticTask(
        seed, "loss", scale=0.5, distance=0.0, noise=noise, change_delta=add_wrong_decay
    )
    losses = simulate_scaled_losses(task, seed, get_factor)
    return losses.max() / losses[0]


def get_daily_factor(job):
    return 3 ** math.cos(2 * math.pi * (job.drift + 4) / 24)


@pytest.mark.parametrize("noise", [0.15, 0.25])
def test_daily_fall_of_the_losses_does_not_hide_a_firmware_bug(noise):
    assert compute_faulty_peak_ratio(0, get_daily_factor, noise) <= 1.05


def test_daily_fall_of_the_losses_does_not_hide_a_small_rise():
    assert compute_faulty_peak_ratio(1, get_daily_factor, noise=0.4) <= 1.05


def test_model_is_learned_during_a_daily_fall_of_the_losses():
    task = QuadraticTask(0, "loss", distance=0.1)
    losses = simulate_scaled_losses(task, 0, get_daily_factor)
    assert losses[-1] <= 1.02 * task.evaluate(task.optimum).loss


@expect_failure("the devices that report losses decide alone")
def test_gain_of_a_majority_without_reported_losses_is_served():
    """The model is pretrained on the data of the quarter that reports losses."""
    generator, has_loss = np.random.default_rng(0), np.arange(80) % 4 == 0
    start, shift = generator.normal(size=(2, 16))
    driver = PolicyDriver("fedpace-3", start, shapes=[(4, 4)])
    for _ in range(150):
        targets = start + np.outer(~has_loss, shift) + 0.5 * generator.normal(size=(80, 16))
        errors = targets - driver.parameters
        losses = np.where(has_loss, np.square(errors).mean(axis=1), np.nan)
        driver.apply_updates(0.1 * errors, training_loss=losses)
    assert np.square(driver.served - start - 0.75 * shift).mean() < 0.05 * np.square(shift).mean()


@pytest.mark.parametrize(
    ("modulus", "remainders"),
    [
        (5, (1, 2)),
        (7, (1,)),
    ],
)
def test_losses_of_some_devices_withhold_the_firmware_bug_of_others(modulus, remainders):
    def get_factor(job):
        return 1 if job.device_index % modulus in remainders else math.nan

    assert compute_faulty_peak_ratio(0, get_factor) <= 1.05
