"""Cases in which the default policy still breaks M2 or M3."""

import pytest

from fedpace.simulation.scenario import Drift
from tests.policy.properties.fleets import HOUR, PLAIN_FEDBUFF, create_cohort, simulate_fleet
from tests.policy.properties.quadratic_task import QuadraticTask
from tests.policy.properties.test_serving import DriftingTask, TwoOptimaTask


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


class HouseholdTask(QuadraticTask):
    """Each device trains and validates on its own sample of the population."""

    def _measure_job(self, job):
        return super()._measure_job(job._replace(seed=job.device_index))


@expect_failure("a fleet's reports cannot show the loss on data that it lacks")
@pytest.mark.parametrize("reporting", ["validation", "loss"])
def test_five_devices_keep_the_loss_on_other_households(reporting):
    task = HouseholdTask(0, reporting, distance=0.0)
    losses = simulate_fleet(task, 0, 24, device_count=5).get_losses()
    assert losses.max() <= 1.05 * losses[0]


@expect_failure("without validation, the served model lags training by one or two windows")
def test_served_model_follows_continuous_drift_as_fedbuff_does():
    drifts = tuple(Drift((2 + index / 6) * HOUR, 1 / 2) for index in range(24))
    task = DriftingTask(0, "loss", distance=0.3)
    expected, actual = (
        simulate_fleet(task, 0, 6, device_count=100, drifts=drifts, **fields).get_losses()
        for fields in ({"coordinator": PLAIN_FEDBUFF}, {})
    )
    assert actual[-1] <= 1.02 * expected[-1]


@expect_failure("after 12 reports per known device, the policy expects no slower devices")
def test_first_decision_waits_for_devices_that_are_a_hundred_times_slower():
    cohorts = (
        create_cohort("fast", 30, share=0.7, data_mix={"majority": 1}, training_seconds=10),
        create_cohort("slow", share=0.3, data_mix={"minority": 1}, training_seconds=3600),
    )
    losses = simulate_fleet(
        TwoOptimaTask("loss", distance=0.0), 0, 0.5, cohorts=cohorts
    ).get_losses()
    assert losses.max() <= 1.05 * losses[0]
