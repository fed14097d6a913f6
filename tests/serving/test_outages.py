"""The served model through repeated and permanent outages."""

import numpy as np
import pytest

from fedpace.ledger.settings import Settings, ValidationSettings
from fedpace.simulation.scenario import Drift, Interruption
from tests.policy.properties.fleets import HOUR, create_cohort, simulate_fleet
from tests.policy.properties.test_serving import DriftingTask, TwoOptimaTask, create_two_cohorts


class DriftingRegionTask(TwoOptimaTask):
    """A drift moves the optima of both classes."""

    def evaluate(self, weights, drift=0.0):
        return super().evaluate(weights - 0.02 * drift)

    def _measure_job(self, job):
        return super()._measure_job(job._replace(weights=job.weights - 0.02 * job.drift))


def simulate_region(hours, outages, **fields):
    """The minority has its own optimum. Return the result and when the model was held."""
    result = simulate_fleet(
        DriftingRegionTask("validation", distance=0.0),
        0,
        hours,
        device_count=100,
        cohorts=create_two_cohorts(),
        outages=tuple(Interruption(*np.multiply(item, HOUR), 1, ("minority",)) for item in outages),
        **fields,
    )
    return result, np.array([sample.absent_count > 0 for sample in result.samples])


def compute_peak_ratio(losses):
    return (losses / np.minimum.accumulate(losses)).max()


def test_model_improves_between_the_outages_of_a_region():
    result, is_held = simulate_region(7, [(1, 2), (5, 1.5)], drifts=(Drift(2 * HOUR, 10),))
    losses, hours = result.get_losses(), result.get_times() / HOUR
    assert is_held[(abs(hours - 2.25) < 0.7) | (abs(hours - 6) < 0.4)].all()
    assert not is_held[(abs(hours - 4.2) < 0.7) | (hours > 6.9)].any()
    assert losses[hours == 5] < 0.5 * losses[hours == 3]
    assert max(compute_peak_ratio(losses[part]) for part in (hours <= 2, hours > 2)) <= 1.05


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no update shows its curvature")
def test_gain_for_the_whole_fleet_is_served_during_the_outage_of_a_region():
    result, _ = simulate_region(5, [(1, 10)], drifts=(Drift(2 * HOUR, 10),))
    losses, hours = result.get_losses(), result.get_times() / HOUR
    assert losses[-1] < 0.9 * losses[hours > 2][0]


def test_updates_that_an_outage_has_held_do_not_make_probes_wait_for_slow_devices():
    """A quarter of the fleet has no other update, so the census takes the outage for its delay."""
    outage = Interruption(0.15 * HOUR, HOUR, share=0.6)
    fields = {"device_count": 1500, "outages": (outage,), "drifts": (Drift(1.2 * HOUR, 10),)}
    cohorts = (create_cohort(training_seconds=10),)
    result = simulate_fleet(
        DriftingTask(0, "nothing", distance=0.3), 0, 1.8, cohorts=cohorts, **fields
    )
    losses, hours = result.get_losses(), result.get_times() / HOUR
    assert losses[-1] < 0.5 * losses[hours > 1.2][0]


def test_model_improves_for_the_remaining_devices_once_a_region_counts_as_retired():
    settings = Settings(validation=ValidationSettings(absence_timeout_seconds=2 * HOUR))
    result, is_held = simulate_region(4.5, [(1, 100)], coordinator=settings)
    held, last = result.samples[np.flatnonzero(is_held)[-1]], result.samples[-1]
    assert is_held.sum() == pytest.approx(2 * HOUR / result.samples[1].time_seconds, abs=1)
    assert last.inference.class_losses[0] < 0.9 * held.inference.class_losses[0]


def test_second_burst_from_before_a_drift_does_not_undo_progress():
    outages = Interruption(HOUR / 2, HOUR, 0.8), Interruption(2 * HOUR, 3 * HOUR, 0.8)
    task, drifts = DriftingTask(0, "loss", distance=0.3), (Drift(2.1 * HOUR, 10),)
    result = simulate_fleet(task, 0, 6.5, device_count=200, outages=outages, drifts=drifts)
    losses = result.get_losses()[result.get_times() > 2.1 * HOUR]
    assert losses[-1] < 0.5 * losses[0]
    assert compute_peak_ratio(losses) <= 1.01


def test_regions_that_are_never_online_together_do_not_hold_the_model_forever():
    outages = tuple(
        Interruption(hour * HOUR, HOUR, 1, (("minority", "majority")[hour % 2],))
        for hour in range(1, 7)
    )
    losses = simulate_fleet(
        DriftingRegionTask("validation", distance=0.0),
        0,
        7,
        device_count=100,
        cohorts=create_two_cohorts(),
        outages=outages,
        drifts=(Drift(1.5 * HOUR, 10),),
        coordinator=Settings(validation=ValidationSettings(absence_timeout_seconds=2 * HOUR)),
    ).get_losses()
    assert losses[-1] < 0.5 * losses.max()
