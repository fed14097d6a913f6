"""Trials of probes in fleets whose devices check in very often or very rarely."""

from collections import Counter

import pytest

from fedpace.serving import departures, trials
from fedpace.simulation.scenario import Interruption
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


def list_awaited_cohorts(monkeypatch, seed, busy_share, interval_seconds, **fields):
    """Return the missing cohorts of each trial whose evidence accepts its candidate."""
    results, defer_acceptance = {}, departures.defer_acceptance

    def observe_review(state, trial, review):
        is_accepted = review.reason == "accepted"
        defer_acceptance(state, trial, review)
        if is_accepted:
            results[trial.number] = review.awaited_cohorts

    monkeypatch.setattr(departures, "defer_acceptance", observe_review)
    cohorts = (
        create_cohort("busy", interval_seconds, share=busy_share, training_seconds=2),
        create_cohort("others", 2000, share=1 - busy_share, training_seconds=30),
    )
    task = QuadraticTask(seed, "nothing")
    simulate_fleet(task, seed, 1.25, device_count=800, cohorts=cohorts, **fields)
    return list(results.values())


@pytest.mark.parametrize(("seed", "busy_share", "interval_seconds"), [(0, 0.01, 15), (4, 0.02, 60)])
def test_busy_cohort_without_sampled_probes_has_not_departed(
    monkeypatch, seed, busy_share, interval_seconds
):
    awaited_cohorts = list_awaited_cohorts(monkeypatch, seed, busy_share, interval_seconds)
    assert len(awaited_cohorts) >= 5
    assert not any(awaited_cohorts)


def test_busy_cohort_that_goes_offline_is_awaited(monkeypatch):
    outages = (Interruption(1800, 3 * 3600, cohorts=("busy",)),)
    assert ["cohort:busy"] in list_awaited_cohorts(monkeypatch, 0, 0.01, 15, outages=outages)
