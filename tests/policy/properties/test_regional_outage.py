"""An outage of the devices that have one kind of data."""

import pytest

from fedpace.simulation.scenario import Drift, Interruption
from tests.policy.properties.fleets import HOUR, simulate_fleet
from tests.policy.properties.test_serving import DriftingTask, TwoOptimaTask, create_two_cohorts


@pytest.mark.parametrize(("share", "cohorts"), [(0.3, ()), (1.0, ("minority",))])
def test_outage_does_not_make_a_pretrained_model_worse(share, cohorts):
    outages = (Interruption(4 * HOUR, 6 * HOUR, share, cohorts),)
    task = TwoOptimaTask("loss", distance=0.0)
    losses = simulate_fleet(
        task, 0, 14, device_count=200, cohorts=create_two_cohorts(), outages=outages
    ).get_losses()
    assert losses.max() <= 1.05 * losses[0]


def test_served_model_follows_a_drift_during_an_outage():
    task, outages = DriftingTask(0, "loss", distance=0.0), (Interruption(4 * HOUR, 6 * HOUR, 0.3),)
    losses = simulate_fleet(
        task, 0, 8, device_count=200, drifts=(Drift(5 * HOUR, 10),), outages=outages
    ).get_losses()
    assert losses[-1] <= 1.2 * losses[0] < losses.max()
