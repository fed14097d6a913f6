"""Three rejected tests for outages that the census notices late or never.

    python -m experiments.outage_detectors start SEED START_HOUR
    python -m experiments.outage_detectors small SEED

`start` runs `appliance-outage` without declared cohorts. For each trial near the outage's start, it
prints the scores of two tests that only observe. `small` holds the model of 15 devices whenever a
quarter of them are overdue. journal/open-wrong-answers-gate.md has the results.
"""

import sys
from contextlib import nullcontext
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from benchmarks.policy.scale.cases import list_cases
from fedpace.serving import trials
from fedpace.serving.census import absence, machine, panel, scan
from fedpace.simulation.scenario import Drift, Interruption
from fedpace.simulation.virtual import validators
from fedpace.simulation.virtual.engine import run_simulation
from tests.policy.properties.fleets import HOUR, create_cohort, simulate_fleet
from tests.policy.properties.test_serving import create_two_cohorts
from tests.serving.test_outages import DriftingRegionTask


def compute_composition_score(census, now_seconds):
    """Compare the clusters of the latest contacts with those of the two windows before them."""
    rows = panel.get_rows(census)
    ages, typical = now_seconds - rows["seen_seconds"], panel.compute_typical_gap(rows)
    windows = absence._list_windows(ages)
    windows = windows[3 * windows < typical][:, None]
    if not (len(windows) and census.clusterings):
        return 0.0
    is_eligible = np.where(rows["gap_seconds"] > 0, rows["gap_seconds"], typical) > 3 * windows
    tables = [
        [scan.count_labels(labels, is_eligible & (ages < ratio * windows)) for ratio in (1, 3)]
        for item in census.clusterings
        for labels in rows["labels"][:, item.column].T
    ]
    deficit = scan.find_deficit(*map(np.concatenate, zip(*tables, strict=True)), True, 0.4)
    return deficit.score if deficit else 0.0


class LossLevelTest:
    """A CUSUM of rank tests for a fall of the served loss that no acceptance explains."""

    def __init__(self):
        self.score, self._reference = 0.0, np.zeros(0)

    def add_trial(self, trial, is_accepted):
        reports = [item.observation for item in trial.invitations.values() if item.observation]
        if not reports:
            return
        served, candidate = np.transpose([(r.served_loss, r.candidate_loss) for r in reports])
        if len(self._reference) > 100:
            error = np.sqrt((1 / len(served) + 1 / len(self._reference)) / 12)
            deficit = 0.5 - np.mean(served[:, None] > self._reference)
            self.score = max(0.0, self.score + deficit / error - 0.75)
        self._reference = np.append(self._reference, served)[-512:]
        self._reference *= np.median(candidate / served) if is_accepted else 1.0


def run_start(seed, start_hour):
    (case,) = list_cases("scale", "appliance-outage")
    duration = f"duration_seconds={(start_hour + 0.5) * HOUR}"
    scenario = case.create_scenario(seed, "validation_share=1", duration)
    outage = replace(scenario.outages[0], start_seconds=start_hour * HOUR)
    level, end_trial = LossLevelTest(), trials._end_trial

    def observe_trial(metadata, trial, reason, review):
        level.add_trial(trial, reason == "accepted")
        if (minutes := (metadata.time_seconds - outage.start_seconds) / 60) > -10:
            score = compute_composition_score(metadata.census, metadata.time_seconds)
            print(f"{minutes:.0f} {reason} composition={score:.1f} level={level.score:.1f}")
        return end_trial(metadata, trial, reason, review)

    with (
        patch.object(trials, "_end_trial", observe_trial),
        patch.object(validators, "format_cohort_name", return_value=""),
    ):
        result = run_simulation(replace(scenario, outages=(outage,)), evaluate_training=False)
    losses = result.get_losses()
    print(f"peak_ratio={(losses / np.minimum.accumulate(losses)).max():.3f}")


def find_overdue_quarter(census, now_seconds):
    rows = panel.get_rows(census)
    is_overdue = now_seconds - rows["seen_seconds"] > 2 * panel.compute_expected_gaps(rows)
    return is_overdue if 4 * is_overdue.sum() >= len(rows) else None


def run_small(seed):
    """Compare a regional outage with a drift in a fleet that has the default offline days."""
    fleets = {
        "outage": (8, create_two_cohorts(), (Interruption(2 * HOUR, 6 * HOUR, 1, ("minority",)),)),
        "offline_days": (72, (replace(create_cohort(), offline_share=0.3),), ()),
    }
    for name, (hours, cohorts, outages) in fleets.items():
        drifts = () if outages else tuple(Drift(hour * HOUR, 1) for hour in range(1, hours))
        rule = patch.object(machine, "find_absent_devices", find_overdue_quarter)
        for context in (nullcontext(), rule):
            with context:
                task = DriftingRegionTask("loss", distance=0.0)
                fields = {"cohorts": cohorts, "outages": outages, "drifts": drifts}
                result = simulate_fleet(task, seed, hours, device_count=15, **fields)
            losses, is_held = result.get_losses(), [s.absent_count > 0 for s in result.samples]
            print(
                f"{name} has_rule={context is rule} held_share={np.mean(is_held):.2f} "
                f"peak_ratio={losses.max() / losses[0]:.2f} mean_loss={losses.mean():.4f}"
            )


if __name__ == "__main__":
    if sys.argv[1] == "start":
        run_start(int(sys.argv[2]), float(sys.argv[3]))
    else:
        run_small(int(sys.argv[2]))
