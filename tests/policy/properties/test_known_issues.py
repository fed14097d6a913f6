"""Cases in which the default policy still breaks M2 or M3."""

import pytest

from fedpace.simulation.scenario import Drift
from tests.policy.properties.fleets import HOUR, PLAIN_FEDBUFF, create_cohort, simulate_fleet
from tests.policy.properties.quadratic_task import QuadraticTask
from tests.policy.properties.test_serving import DriftingTask, TwoOptimaTask
from tests.support import batch_norm_task
from tests.support.virtual_fleet import VirtualFleet


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


class HouseholdTask(QuadraticTask):
    """Each device trains and validates on its own sample of the population."""

    def _measure_job(self, job):
        return super()._measure_job(job._replace(seed=job.device_index))


class SkewedBatchNormTask(batch_norm_task.BatchNormTask):
    """Pretrained on all rows. Each device has those with one sign of one output."""

    _device_index = None

    def __init__(self):
        super().__init__(0.1)
        for _ in range(3000):
            self._apply_step(self.initial)

    def train(self, device_index, weights):
        self._device_index = device_index
        return super().train(device_index, weights)

    def _draw_rows(self, count):
        if self._device_index is None:
            return super()._draw_rows(count)
        inputs, targets = super()._draw_rows(2 * count)
        output_index, sign = divmod(self._device_index % 8, 2)
        is_kept = (targets[:, output_index] > 0) == sign
        return inputs[is_kept], targets[is_kept]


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


@expect_failure("a loss in training mode cannot show what each device's own batch statistics hide")
def test_batch_norm_model_is_protected_by_losses_in_training_mode():
    task = SkewedBatchNormTask()
    fleet = VirtualFleet(batch_norm_task.SCHEMA, task.initial, task.train, [600] * 100, None)
    limit = 1.05 * task.compute_inference_loss(task.initial)
    for minute in range(10, 360, 10):
        fleet.run_until(60 * minute)
        assert task.compute_inference_loss(fleet.read_checkpoint().inference) <= limit
