"""M2: the policy learns what plain FedBuff learns. M4: also from rare, slow devices."""

import functools

import numpy as np
import pytest

from fedpace.model.schema import TensorSpec
from fedpace.simulation.scenario import Distribution, Drift
from fedpace.simulation.tasks.interface import MINORITY, DataClass, TrainingJob
from tests.policy.driver import PolicyDriver
from tests.policy.properties.fleets import HOUR, PLAIN_FEDBUFF, create_cohort, simulate_fleet
from tests.policy.properties.quadratic_task import (
    REPORTINGS,
    QuadraticTask,
    draw_tensors,
)
from tests.policy.properties.test_serving import DriftingTask

# The initial scale, and the distance to the optimum.
_STARTS = [(0.0, 1.0), (0.02, 30.0), (0.3, 100.0), (1.0, 0.01)]


@pytest.mark.parametrize("seed", range(len(_STARTS)))
def test_final_loss_matches_fedbuff_at_any_distance(seed):
    scale, distance = _STARTS[seed]
    task = QuadraticTask(
        seed, REPORTINGS[seed % 3], scale=scale, distance=distance, noise=0.03 * distance
    )
    expected = simulate_fleet(task, seed, 12, coordinator=PLAIN_FEDBUFF).get_losses()
    assert expected[-1] < 0.01 * expected[0]
    assert simulate_fleet(task, seed, 12).get_losses()[-1] <= 1.02 * expected[-1]


@pytest.mark.parametrize(
    ("seed", "reporting"),
    [
        (0, "validation"),
        (2, "nothing"),
        (0, "loss"),
        (1, "loss"),
        (2, "loss"),
        (3, "loss"),
    ],
)
def test_rare_slow_devices_are_not_ignored(seed, reporting):
    """They send about 1% of the uploads, and only their loss depends on the tensor `rare`."""
    task = QuadraticTask(seed, reporting, tensors=[*draw_tensors(seed), TensorSpec("rare", (8, 8))])
    is_rare = task.get_tensor_mask("rare")
    task.classes = [DataClass("common", 0.95), DataClass("rare", 0.05, MINORITY)]
    task.masks = [~is_rare, task.masks[0]]
    cohorts = (
        create_cohort("fast", 1200, share=0.95, data_mix={"common": 1}),
        create_cohort(
            "slow", share=0.05, data_mix={"rare": 1}, training_seconds=Distribution(2400, 4800)
        ),
    )
    expected, actual = (
        simulate_fleet(task, seed, 10, device_count=60, cohorts=cohorts, **fields).samples[-1]
        for fields in ({"coordinator": PLAIN_FEDBUFF}, {})
    )
    upload_share = actual.cohorts["slow"].upload_count / actual.sum_cohorts().upload_count
    assert upload_share > 0.005
    assert actual.compute_weight_shares()["slow"] >= 0.5 * upload_share
    assert actual.inference.class_losses[1] <= 1.02 * expected.inference.class_losses[1]


@functools.cache
def measure_loss_ratio_after_a_late_drift(reporting):
    task = DriftingTask(0, reporting, scale=0.0, distance=0.0)
    drifts = tuple(Drift((5 + index / 6) * HOUR, 8) for index in range(12))
    expected, actual = (
        simulate_fleet(task, 0, 12, device_count=100, drifts=drifts, **fields).get_losses()[-1]
        for fields in ({"coordinator": PLAIN_FEDBUFF}, {})
    )
    return actual / expected


@pytest.mark.parametrize("reporting", ["loss", "nothing"])
def test_small_model_follows_a_late_and_large_drift(reporting):
    assert measure_loss_ratio_after_a_late_drift(reporting) <= 1.02


@pytest.mark.parametrize("work_fraction", [1e-6, 1e-4, 1 / 32])
def test_jobs_with_little_work_do_not_slow_the_others(work_fraction):
    def train_model(reported_fraction):
        task = QuadraticTask(0, "loss", distance=0.3)
        shapes = [tensor.shape for tensor in task.schema.tensors]
        driver = PolicyDriver("fedpace-4", task.start, shapes=shapes, divergence_guard=False)
        models, is_partial = [driver.parameters] * 21, np.arange(20) == 19
        for version in range(100):
            jobs = [TrainingJob(models[-1 - age], age, 0, 20 * version + age) for age in range(20)]
            deltas = np.array([update.delta for update in task.train(jobs)])
            deltas[is_partial] *= work_fraction
            fractions = np.where(is_partial, reported_fraction, 1.0)
            result = driver.apply_updates(deltas, np.arange(20), work_fraction=fractions)
            models.append(result.parameters)
        return task.evaluate(result.inference_parameters).loss

    assert train_model(work_fraction) <= 1.02 * train_model(1.0)


def test_step_is_stable_if_partial_jobs_remove_most_of_their_error():
    generator = np.random.default_rng(0)
    optimum, shift = 0.3 * generator.normal(size=(2, 16))
    driver = PolicyDriver("fedpace-4", optimum, divergence_guard=False)
    models = [driver.parameters] * 33
    for version in range(800):
        errors = optimum + shift * (version > 220) - models[-33]
        deltas = 0.9 * (errors + 0.03 * generator.normal(size=(4, 16)))
        devices = np.arange(4) + 4 * (version % 25)
        driver.apply_updates(deltas, min(32, version), work_fraction=0.2, device_index=devices)
        models.append(driver.parameters)
    assert np.square(models[-100:] - optimum - shift).mean() < 0.25 * np.square(shift).mean()
