"""Trials of probes in fleets whose devices check in very often or very rarely."""

from collections import Counter

from fedpace.serving import trials
from tests.policy.properties.fleets import create_cohort, simulate_fleet
from tests.policy.properties.quadratic_task import QuadraticTask


def test_busy_devices_do_not_fill_a_trial(monkeypatch):
    """Six of 600 devices start half of the jobs."""
    device_counts, end_trial = [], trials._end_trial

    def observe_trial(metadata, trial, *arguments):
        device_counts.append(Counter(item.device_id for item in trial.invitations.values()))
        return end_trial(metadata, trial, *arguments)

    monkeypatch.setattr(trials, "_end_trial", observe_trial)
    cohorts = (
        create_cohort("busy", 15, share=0.01, training_seconds=2),
        create_cohort("others", 1500, share=0.99, training_seconds=30),
    )
    simulate_fleet(QuadraticTask(0, "nothing"), 0, 1.5, device_count=600, cohorts=cohorts)
    later_counts = device_counts[1:]  # The first trial starts before the gaps are known.
    assert sum(map(len, later_counts)) > 0.85 * sum(item.total() for item in later_counts) > 0


def test_eight_hourly_devices_are_served_a_trained_model():
    cohorts = (create_cohort(interval_seconds=3600),)
    result = simulate_fleet(QuadraticTask(0, "loss"), 0, 72, device_count=8, cohorts=cohorts)
    losses = result.get_losses()
    assert losses[-1] < 0.1 * losses[0]
