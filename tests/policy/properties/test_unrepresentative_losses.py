"""M2 and M3 where the reported losses come from another time of day, or from few devices."""

import math

import numpy as np
import pytest

from fedpace.simulation.scenario import Distribution, Drift, Interruption
from tests.policy.properties.fleets import HOUR, create_cohort, simulate_fleet
from tests.policy.properties.quadratic_task import QuadraticTask
from tests.policy.properties.test_serving import TwoOptimaTask
from tests.policy.properties.test_unequal_losses import RareGroupTask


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


def test_gain_of_a_majority_without_reported_losses_is_served():
    """The model is pretrained on the data of the quarter that reports losses."""
    task = RareGroupTask(0, "loss", percent=75, shift=[0.5, 0.5], scale=1.0)
    scaled = ScaledLossTask(task, lambda job: 1 if job.device_index >= 75 else math.nan)
    losses = simulate_fleet(scaled, 0, 4, device_count=100).get_losses()
    optimum = task.optimum + task.shift * np.repeat([0.6, 1], 16)
    assert losses[-1] <= 1.1 * task.evaluate(optimum).loss < 0.5 * losses[0]


def test_three_remaining_validators_cannot_accept_a_regression_of_the_fleet():
    """They have the majority's data, and the other validators leave after an hour."""
    majority, minority = {"data_mix": {"majority": 1}}, {"data_mix": {"minority": 1}}
    cohorts = (
        create_cohort("remaining", 300, share=0.03, **majority),
        create_cohort("majority", 300, share=0.53, features=(), **majority),
        create_cohort("minority", 3600, share=0.24, features=(), **minority),
        create_cohort("leaving", share=0.2),
    )
    outages = (Interruption(HOUR, 24 * HOUR, 1.0, ("leaving",)),)
    task = TwoOptimaTask("validation", distance=0.0)
    result = simulate_fleet(task, 0, 4, device_count=100, cohorts=cohorts, outages=outages)
    assert result.trials[-1].decision.evidence == "probes"
    assert result.get_losses().max() <= 1.05 * result.get_losses()[0]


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
