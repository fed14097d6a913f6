"""M1 and M3: one tensor's presence or unit does not change how the others learn."""

import math

import numpy as np
import pytest

from fedpace.model.schema import TensorSpec
from tests.policy.driver import PolicyDriver
from tests.policy.properties.fleets import (
    PLAIN_FEDBUFF,
    ControlledFleet,
    create_cohort,
    simulate_fleet,
)
from tests.policy.properties.quadratic_task import QuadraticTask, draw_tensors
from tests.policy.properties.test_serving import TwoOptimaTask


def train_tensors(seed, *, frozen_shape=None, frozen_scale=0.0, bias_offset=0.0):
    """Return the trained values' errors after each version. Updates are bounded, as under tanh."""
    generator = np.random.default_rng(seed)
    tensors = [0.1 * generator.normal(size=tensor.shape) for tensor in draw_tensors(seed)]
    tensors[1] += bias_offset
    flags = [True] * len(tensors)
    if frozen_shape:
        frozen = frozen_scale * np.random.default_rng(0).uniform(0.5, 1, frozen_shape)
        tensors.insert(seed % 3, frozen)
        flags.insert(seed % 3, False)
    shapes = list(map(np.shape, tensors))
    is_trained = np.repeat(flags, list(map(math.prod, shapes)))
    parameters = np.concatenate(list(map(np.ravel, tensors)))
    driver = PolicyDriver("fedpace-4", parameters, shapes=shapes, untrained_start=True)
    errors = [0.1 * generator.normal(size=is_trained.sum())]
    optimum = driver.parameters[is_trained] - errors[0]
    for _ in range(30):
        updates = np.zeros((8, len(parameters)))
        noise = 0.05 * generator.normal(size=(8, len(optimum)))
        updates[:, is_trained] = -0.05 * np.tanh(errors[-1] + noise)
        errors.append(
            driver.apply_updates(updates, device_index=100).parameters[is_trained] - optimum
        )
    return np.array(errors)


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("frozen_scale", [0.1, 600.0, -1e9])
def test_frozen_tensor_does_not_change_how_the_others_learn(seed, frozen_scale):
    rows, columns = draw_tensors(seed)[0].shape
    shape = [(rows,), (columns,), (2,), (4, 4), (70, 70), (300, 2)][seed]
    expected = train_tensors(seed)
    assert expected[-1].std() < 0.5 * expected[0].std()
    actual = train_tensors(seed, frozen_shape=shape, frozen_scale=frozen_scale)
    np.testing.assert_allclose(actual, expected, atol=1e-4)


@pytest.mark.parametrize("seed", range(3))
def test_large_trained_bias_does_not_set_the_step_size(seed):
    deviations = train_tensors(seed, bias_offset=600.0).std(axis=1)
    assert deviations.max() == deviations[0] > 2 * deviations[-1]


def test_rollback_freezes_values_whose_only_update_it_undoes():
    task = QuadraticTask(0, "loss", tensors=[TensorSpec("weight", (12, 12))], distance=0.1)
    is_frozen = np.arange(144) < 72
    task.masks = ~is_frozen[None]
    fleet = ControlledFleet(task)
    fleet.run_ticks(150)
    entry = fleet.state.get_current_entry()
    task.masks = np.ones((1, 144), bool)
    fleet.run_ticks(10)
    assert (fleet.read_checkpoint().training != task.start)[is_frozen].any()
    task.masks = ~is_frozen[None]
    fleet.roll_back(entry)
    restored = fleet.read_checkpoint().training
    for _ in range(200):
        fleet.run_ticks(1)
        is_different = fleet.read_checkpoint().training != restored
        assert not is_different[is_frozen].any()
        if fleet.state.get_current_entry().probe is None:  # A probe can offer the served weights.
            is_changed = is_different
    np.testing.assert_array_equal(is_changed, ~is_frozen)


@pytest.mark.parametrize("reporting", ["loss", "nothing"])
@pytest.mark.parametrize("is_work_equal", [False, True])
def test_unequal_dataset_sizes_are_not_divergence(reporting, is_work_equal):
    task = QuadraticTask(0, reporting, distance=0.035, noise=0.1)
    train = task.train

    def train_one_epoch(jobs):
        step_counts = [2 ** (job.device_index % 7) for job in jobs]
        return [
            update._replace(
                delta=update.delta * np.float32(1 / 4 if is_work_equal else count / 64),
                sample_count=16 * count,
            )
            for update, count in zip(train(jobs), step_counts, strict=True)
        ]

    task.train = train_one_epoch
    expected = simulate_fleet(task, 0, 8, device_count=100, coordinator=PLAIN_FEDBUFF).get_losses()
    assert expected[-1] < 0.93 * expected[0]
    assert simulate_fleet(task, 0, 8, device_count=100).get_losses()[-1] <= 1.02 * expected[-1]


def test_batch_counter_does_not_silence_devices_with_more_data():
    def count_batches(job, delta):
        delta[-1] = 64 if job.class_index else 8
        return delta

    tensors = [*draw_tensors(0), TensorSpec("num_batches_tracked", (), "constant")]
    task = QuadraticTask(0, "loss", tensors=tensors, distance=0.1, change_delta=count_batches)
    task.classes, task.masks = TwoOptimaTask("loss", distance=0.0).classes, task.masks[[0, 0]]
    cohorts = (
        create_cohort("small", share=0.7, data_mix={"majority": 1}),
        create_cohort("large", share=0.3, data_mix={"minority": 1}),
    )
    sample = simulate_fleet(task, 0, 2, cohorts=cohorts).samples[-1]
    assert sample.compute_weight_shares()["large"] >= 0.15


def test_first_updates_of_a_sparse_model_are_not_abnormal():
    parameters = np.where(np.arange(100) % 4, 0.0, 1.0)
    driver = PolicyDriver("fedpace-4", parameters)
    driver.apply_updates(np.full((2, 100), 0.01))
    assert (driver.weights[0] > 0).all()
