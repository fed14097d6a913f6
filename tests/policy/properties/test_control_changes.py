"""M3 and M5: a change of settings or a rollback neither raises the loss nor loses progress."""

from functools import cache

import numpy as np
import pytest

from fedpace.policy.interface import PolicySpec
from tests.policy.properties.fleets import (
    PLAIN_FEDBUFF,
    UNGUARDED,
    ControlledFleet,
    find_crossing_index,
)
from tests.policy.properties.quadratic_task import QuadraticTask

for_each_seed = pytest.mark.parametrize(("seed", "reporting"), [(0, "loss"), (1, "nothing")])


def nudge_option(policy):
    """Return `policy` with the smallest change of a numeric option, which should not matter."""
    options = policy.options
    numbers = [name for name, value in options.items() if type(value) in (int, float)]
    name = max(numbers, key=lambda name: (type(options[name]) is float, options[name]))
    step = 1 if type(options[name]) is int else -1e-6 * options[name] or 1e-9
    return PolicySpec(policy.name, options | {name: options[name] + step})


def create_task(seed, reporting):
    return QuadraticTask(seed, reporting, distance=0.2, noise=0.003)


@cache
def run_uninterrupted(seed, reporting, is_guarded):
    return ControlledFleet(
        create_task(seed, reporting), None if is_guarded else UNGUARDED
    ).run_ticks(500)


def start_interrupted_run(seed, reporting, is_guarded=True):
    """Return a fleet in mid-training, and the next losses of an identical, uninterrupted one."""
    task = create_task(seed, reporting)
    fleet = ControlledFleet(task, None if is_guarded else UNGUARDED)
    expected = run_uninterrupted(seed, reporting, is_guarded)
    start_loss = task.evaluate(task.start).loss
    # Interrupt once half of the progress is made, on a logarithmic scale.
    tick_count = find_crossing_index(expected, np.sqrt(start_loss * expected[-1])) + 1
    assert expected[-1] < 0.1 * start_loss
    fleet.run_ticks(tick_count)
    return task, fleet, expected[tick_count - 1 :]


def assert_progress_is_kept(fleet, expected, slack_tick_count):
    target = np.sqrt(expected[0] * expected[-1])
    limit = 1.25 * find_crossing_index(expected, target) + slack_tick_count
    losses = fleet.run_ticks(round(limit) + 30)
    assert losses.max() <= 1.05 * expected[0]
    assert find_crossing_index(losses, target) <= limit


@for_each_seed
def test_option_change_keeps_the_progress(seed, reporting):
    _, fleet, expected = start_interrupted_run(seed, reporting)
    fleet.change_policy(nudge_option(fleet.state.metadata.settings.policy))
    assert_progress_is_kept(fleet, expected, slack_tick_count=3)


@for_each_seed
@pytest.mark.parametrize(
    ("is_guarded", "slack_tick_count"),
    [(False, 30), (True, 30 + 60 + 2 * 32), (True, 30)],
)
def test_rollback_continues_from_the_served_weights(seed, reporting, is_guarded, slack_tick_count):
    _, fleet, expected = start_interrupted_run(seed, reporting, is_guarded)
    entry, served = fleet.state.get_current_entry(), fleet.read_checkpoint().inference
    fleet.run_ticks(10)
    fleet.roll_back(entry)
    np.testing.assert_array_equal(fleet.read_checkpoint().training, served)
    # The running jobs are refused, and the served weights lag behind the training weights.
    # The gate also waits for a first trial.
    assert_progress_is_kept(fleet, expected, slack_tick_count)


@for_each_seed
def test_change_from_another_policy_keeps_the_served_loss(seed, reporting):
    fleet = ControlledFleet(QuadraticTask(seed, reporting, noise=0.01), PLAIN_FEDBUFF)
    losses = fleet.run_ticks(500)
    assert losses[-1] < 0.01 * losses[0]
    fleet.change_policy(PolicySpec())
    assert fleet.run_ticks(300).max() <= 1.05 * losses[-1]
