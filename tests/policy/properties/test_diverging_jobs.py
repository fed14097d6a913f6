"""M3 where some jobs diverge, and no device reports a loss."""

import functools

import numpy as np
import pytest

from tests.policy.properties.fleets import simulate_fleet
from tests.policy.properties.quadratic_task import QuadraticTask


@functools.cache
def compute_peak_ratios(device_count, diverging_share, hours):
    """Return the highest served loss over that of an optimal start, for four seeds."""

    def change_delta(job, delta):
        generator = np.random.default_rng(job.seed)
        is_diverging = generator.random() < diverging_share
        return np.float32(-10 * generator.lognormal() * delta) if is_diverging else delta

    ratios = []
    for seed in range(4):
        task = QuadraticTask(seed, "nothing", scale=1.0, distance=0.0, change_delta=change_delta)
        losses = simulate_fleet(task, seed, hours, device_count=device_count).get_losses()
        ratios.append(losses.max() / losses[0])
    return ratios


@pytest.mark.parametrize("device_count", [1, 2, 5])
def test_diverging_jobs_of_a_very_small_fleet_are_withheld(device_count):
    assert np.median(compute_peak_ratios(device_count, 0.4, 48)) <= 1.05


def test_diverging_jobs_of_five_devices_are_withheld_with_every_seed():
    assert max(compute_peak_ratios(5, 0.4, 48)) <= 1.05


def test_window_without_a_diverging_job_does_not_look_better():
    assert max(compute_peak_ratios(50, 0.15, 12)) <= 1.05


def test_occasional_diverging_jobs_do_not_raise_the_served_loss():
    assert max(compute_peak_ratios(20, 0.06, 12)) <= 1.05
