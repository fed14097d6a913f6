"""M5: more devices or more check-ins are not slower, and the state stays in proportion."""

import numpy as np
import pytest

from fedpace.ledger.settings import Settings
from fedpace.model.schema import TensorSpec
from tests.policy.properties.fleets import (
    UNGUARDED,
    ControlledFleet,
    create_cohort,
    find_crossing_index,
    simulate_fleet,
)
from tests.policy.properties.quadratic_task import QuadraticTask

_MAX_STATE_RATIO = 36


# Each fleet is a device count and a check-in interval in seconds.
for_each_pair = pytest.mark.parametrize(
    ("seed", "reporting", "smaller", "larger"),
    [
        (0, "loss", (2000, 14400), (16000, 14400)),
        (1, "nothing", (40, 900), (240, 900)),
        (2, "loss", (60, 1200), (60, 150)),
        (3, "validation", (40, 900), (120, 450)),
    ],
)


@for_each_pair
def test_more_updates_do_not_delay_the_served_model(seed, reporting, smaller, larger):
    task = QuadraticTask(seed, reporting, noise=0.3)
    expected, actual = (
        simulate_fleet(
            task, seed, 2.5, device_count=count, cohorts=(create_cohort(interval_seconds=seconds),)
        ).get_losses()
        for count, seconds in (smaller, larger)
    )
    assert expected[-1] < 0.9 * expected[0]
    target = expected[-1] + 0.02 * (expected[0] - expected[-1])
    limit = 1.1 * find_crossing_index(expected, target) + 1
    assert find_crossing_index(actual, target) <= min(limit, len(actual) - 1)


@for_each_pair
@pytest.mark.parametrize(
    ("settings", "hours"),
    [(UNGUARDED, 1.5), (Settings(), 1.5), (Settings(), 3)],
    ids=["unguarded", "default_early", "default"],
)
def test_more_updates_are_not_slower(seed, reporting, smaller, larger, settings, hours):
    task = QuadraticTask(seed, reporting, noise=0.3)
    expected, actual = (
        simulate_fleet(
            task,
            seed,
            hours,
            device_count=device_count,
            cohorts=(create_cohort(interval_seconds=interval_seconds),),
            evaluation_interval_seconds=60,
            coordinator=settings,
        ).get_losses()
        for device_count, interval_seconds in (smaller, larger)
    )
    assert expected[-1] < 0.9 * expected[0]
    for remaining_share in (0.1, 0.02):  # Of the smaller fleet's improvement.
        target = expected[-1] + remaining_share * (expected[0] - expected[-1])
        limit = 1.1 * find_crossing_index(expected, target) + 2
        assert find_crossing_index(actual, target) <= min(limit, len(actual) - 1)


@pytest.mark.parametrize("seed", range(2))
def test_thin_matrices_keep_the_state_in_proportion(seed):
    generator = np.random.default_rng(seed)
    rank, length = int(generator.integers(1, 5)), int(generator.integers(300, 800))
    shapes = [(rank, length), (length, rank)] * 2
    tensors = [TensorSpec(f"adapter{index}", shape) for index, shape in enumerate(shapes)]
    task = QuadraticTask(seed, "loss", tensors=tensors)
    fleet = ControlledFleet(task)
    fleet.run_ticks(150)
    states = [item.policy_state for item in fleet.state.metadata.versions.values()]
    assert max(state.length for state in states if state) <= _MAX_STATE_RATIO * task.start.nbytes
