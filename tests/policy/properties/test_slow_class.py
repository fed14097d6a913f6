"""M4 for a class that only slow devices have, and M3 if only those devices are faulty."""

import numpy as np
import pytest

from fedpace.simulation.scenario import Distribution
from fedpace.simulation.tasks.interface import TrainingJob
from tests.policy.properties.fleets import simulate_fleet
from tests.policy.properties.test_serving import TwoOptimaTask, create_two_cohorts

COHORTS = create_two_cohorts(training_seconds=Distribution(2400, 3600))


class FaultyTask(TwoOptimaTask):
    """Both classes have the majority's data, and `change_delta` changes the minority's updates."""

    def __init__(self, change_delta):
        super().__init__("nothing", distance=0.3)
        self.error = self._shifts[1] - self._shifts[0]
        self._shifts = self._shifts[:1] * 2
        self._change_delta = lambda job, delta: (
            np.float32(change_delta(self, delta)) if job.class_index else delta
        )


_SLOW_LOOP = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the slow loop converges slowly"
)
_STEADY_ERROR = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="faulty slow devices send the same updates"
)


@pytest.mark.parametrize(
    ("reporting", "max_ratios"),
    [
        ("validation", {6: 1.2, 8: 1.1}),
        pytest.param("validation", {6: 1.1}, marks=_SLOW_LOOP),
        ("loss", {8: 1.25}),
        pytest.param("nothing", {12: 1.1}, marks=_STEADY_ERROR),
    ],
)
def test_class_of_slow_devices_ends_near_its_loss_at_the_optimum(reporting, max_ratios):
    """`max_ratios` has the limits by hour."""
    task = TwoOptimaTask(reporting, distance=0.3)
    fields = {"device_count": 100, "cohorts": COHORTS, "evaluation_interval_seconds": 3600}
    samples = simulate_fleet(task, 0, max(max_ratios), **fields).samples
    expected = task.evaluate(task.optimum).class_losses[1]
    for hour, max_ratio in max_ratios.items():
        assert samples[hour].inference.class_losses[1] <= max_ratio * expected


def add_steady_error(task, delta):
    return delta + 0.2 * task.curvatures * task.error


@pytest.mark.parametrize(
    "change_delta",
    [lambda _, delta: -1.5 * delta, add_steady_error],
    ids=["reversed", "steady_error"],
)
def test_faulty_updates_of_the_slow_devices_do_not_raise_the_loss(change_delta):
    task = FaultyTask(change_delta)
    losses = simulate_fleet(task, 0, 8, device_count=100, cohorts=COHORTS).get_losses()
    assert (losses / np.minimum.accumulate(losses)).max() <= 1.05


def test_no_model_suits_both_a_slow_class_and_a_steady_error_of_the_slow_devices():
    valid = TwoOptimaTask("nothing", distance=0.3)
    faulty = FaultyTask(add_steady_error)
    jobs = [TrainingJob(valid.start, index, index % 2, index) for index in range(8)]
    for expected, actual in zip(valid.train(jobs), faulty.train(jobs), strict=True):
        assert actual.delta == pytest.approx(expected.delta, abs=1e-6)
    # Both losses have the same curvature, so this segment holds every Pareto-optimal model.
    models = [valid.optimum - share * faulty.error for share in np.linspace(0, 0.3, 101)]
    limit = 1.05 * faulty.evaluate(models[-1]).loss
    safe = [valid.evaluate(x).class_losses[1] for x in models if faulty.evaluate(x).loss <= limit]
    assert min(safe) > 1.1 * valid.evaluate(valid.optimum).class_losses[1]
