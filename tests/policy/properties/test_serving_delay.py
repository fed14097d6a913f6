"""The goals for the delay of the served model without validation."""

import pytest

from benchmarks.policy.suite.catalog import list_cases
from fedpace.files.toml_files import apply_assignments
from fedpace.ledger.settings import Settings
from fedpace.simulation.scenario import Distribution
from fedpace.simulation.virtual.engine import run_simulation
from tests.policy.properties.fleets import (
    UNGUARDED,
    create_cohort,
    find_crossing_index,
    simulate_fleet,
)
from tests.policy.properties.quadratic_task import QuadraticTask

_SLOW_SECONDS = Distribution(1200, 3600)


def simulate_losses(cohorts, hours, coordinator):
    """Return the served loss of each minute. All devices have the same distribution of data."""
    fields = {"device_count": 5000, "cohorts": cohorts, "evaluation_interval_seconds": 60}
    task = QuadraticTask(0, "loss")
    return simulate_fleet(task, 0, hours, coordinator=coordinator, **fields).get_losses()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="no update shows a slow device's data any sooner"
)
def test_first_gain_is_served_within_half_an_hour_despite_slow_devices():
    cohorts = (
        create_cohort("fast", 3600, share=0.2),
        create_cohort("slow", 3600, share=0.8, training_seconds=_SLOW_SECONDS),
    )
    losses = simulate_losses(cohorts, 0.5, Settings())
    assert losses[-1] < losses[0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="evidence takes one job's duration")
def test_gate_delays_a_fleet_of_slow_devices_by_at_most_30_percent():
    cohorts = (create_cohort("slow", 3600, training_seconds=_SLOW_SECONDS),)
    ungated, gated = (simulate_losses(cohorts, 1.5, item) for item in (UNGUARDED, Settings()))
    target = ungated[45:].max()
    assert find_crossing_index(gated, target) <= 1.3 * find_crossing_index(ungated, target)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="fedpace-3 serves this case sooner")
def test_pretrained_model_of_a_small_fleet_improves_as_fast_as_under_the_previous_policy():
    (case,) = list_cases("development", "^embedding-4$")
    fleet = ["duration_seconds=10800", "validation_share=0", "evaluation_interval_seconds=300"]
    expected, actual = (
        run_simulation(
            apply_assignments(case.get_scenario(0), [*fleet, f'coordinator.policy.name="{name}"']),
            task=case.create_task(0),
            evaluate_training=False,
        ).get_losses()[-1]
        for name in ("fedpace-3", "fedpace")
    )
    assert actual <= 1.02 * expected
