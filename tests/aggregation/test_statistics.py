"""Running statistics reach the fleet's values, whatever the devices' speed and momentum."""

import numpy as np
import pytest

from fedpace.ledger.settings import Settings
from fedpace.model.schema import ModelSchema, TensorSpec
from fedpace.policy.interface import PolicySpec
from tests.support import batch_norm_task
from tests.support.core import MemoryCoordinator
from tests.support.virtual_fleet import VirtualFleet

SCHEMA = ModelSchema((TensorSpec("mean", (8,), "statistic"), TensorSpec("weight", (4,))))
SETTINGS = Settings(PolicySpec(options={"divergence_guard": False}), minimum_interval_seconds=20)


def create_fleet(device_means, job_seconds, *, momentum, parameter_rate=0.01, settings=SETTINGS):
    """The statistic starts at 1."""
    generator = np.random.default_rng(0)

    def train(index, weights):
        targets = generator.normal(np.repeat([device_means[index], 1], [8, 4]), 0.25)
        return np.repeat([momentum, parameter_rate], [8, 4]) * (targets - weights), None

    return VirtualFleet(SCHEMA, np.ones(12), train, job_seconds, settings)


def compute_served_mean(*arguments, **options):
    fleet = create_fleet(*arguments, **options)
    fleet.run_until(4 * 3600)
    return fleet.read_weights(fleet.state.inference)[:8].mean()


@pytest.mark.parametrize("momentum", [0.02, 0.3, 1.0])
def test_statistics_reach_the_data_at_any_momentum(momentum):
    mean = compute_served_mean([5] * 200, [600] * 200, momentum=momentum)
    assert mean == pytest.approx(5, rel=0.1)


@pytest.mark.parametrize("momentum", [0.3, 1.0])
def test_updates_in_flight_do_not_overshoot(momentum):
    fleet = create_fleet([5] * 200, [600] * 200, momentum=momentum)
    for minute in range(10, 120, 10):
        fleet.run_until(60 * minute)
        assert 1 <= fleet.read_checkpoint().training[:8].mean() < 7


def test_slow_half_of_the_fleet_has_about_half_of_the_weight():
    mean = compute_served_mean([0, 4] * 100, [30, 2400] * 100, momentum=0.3)
    assert mean == pytest.approx(2, rel=0.2)


def test_statistics_are_served_if_all_parameters_are_frozen():
    mean = compute_served_mean([5] * 200, [600] * 200, momentum=0.3, parameter_rate=0)
    assert mean == pytest.approx(5, rel=0.1)


def test_frozen_model_is_served_with_new_statistics_if_devices_report_no_loss():
    mean = compute_served_mean(
        [5] * 200, [600] * 200, momentum=0.3, parameter_rate=0, settings=None
    )
    assert mean == pytest.approx(5, rel=0.1)


def test_gain_does_not_oscillate_while_the_statistics_follow_a_steady_change():
    coordinator = MemoryCoordinator(schema=SCHEMA)
    for version in range(40):
        errors = version - coordinator.read_checkpoint().training
        assert np.abs(errors[:8]).max() < 2
        coordinator.upload_updates(("meter", version, 0.57 * errors))
        coordinator.publish_version()


@pytest.mark.parametrize(("momentum", "input_scale"), [(0.0025, 1), (0.025, 1), (0.025, 3000)])
def test_model_is_not_served_with_lagging_statistics(momentum, input_scale):
    task = batch_norm_task.BatchNormTask(momentum, input_scale=input_scale)
    fleet = create_batch_norm_fleet(task)
    losses = [task.compute_inference_loss(task.initial)]
    for minute in range(10, 250, 10):
        fleet.run_until(60 * minute)
        losses.append(task.compute_inference_loss(fleet.read_served_weights()))
    assert max(losses) < 1.05 * losses[0]
    assert losses[-1] < 0.5 * losses[0]


def test_training_weights_with_the_served_parameters_have_the_served_statistics():
    fleet = create_batch_norm_fleet(batch_norm_task.BatchNormTask(0.1))
    fleet.run_until(3 * 3600)
    is_parameter, probe_count = fleet.schema.get_mask("parameter"), 0
    for seconds in range(3 * 3600, 5 * 3600, 15):
        fleet.run_until(seconds)
        training, inference = fleet.read_checkpoint().training, fleet.read_served_weights()
        if (training == inference)[is_parameter].all():
            probe_count += 1
            np.testing.assert_array_equal(training, inference)
    assert probe_count


def create_batch_norm_fleet(task):
    job_seconds = np.random.default_rng(0).uniform(300, 1500, 400)
    settings = Settings(max_update_norm=1e12)
    return VirtualFleet(batch_norm_task.SCHEMA, task.initial, task.train, job_seconds, settings)
