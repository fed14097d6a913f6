"""Running statistics reach the fleet's values, whatever the devices' speed and momentum."""

import numpy as np
import pytest

from fedpace.ledger.settings import Settings
from fedpace.model.schema import ModelSchema, TensorSpec
from fedpace.policy.interface import PolicySpec
from tests.support.virtual_fleet import VirtualFleet

SCHEMA = ModelSchema((TensorSpec("mean", (8,), "statistic"), TensorSpec("weight", (4,))))
SETTINGS = Settings(PolicySpec(options={"divergence_guard": False}), minimum_interval_seconds=20)


def create_fleet(device_means, job_seconds, *, momentum, parameter_rate=0.01):
    """The statistic starts at 1."""
    generator = np.random.default_rng(0)

    def train(index, weights):
        targets = generator.normal(np.repeat([device_means[index], 1], [8, 4]), 0.25)
        return np.repeat([momentum, parameter_rate], [8, 4]) * (targets - weights), None

    return VirtualFleet(SCHEMA, np.ones(12), train, job_seconds, SETTINGS)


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
