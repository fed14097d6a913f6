"""What could be served during a region's outage, given more than the coordinator can know.

    python -m experiments.outage_gains SEED TASK...

Each run has no hold. Every rule maps the weights that it then serves to others, and the output is
the lowest and highest loss of the whole fleet over that at the outage's start.
"""

import json
import sys
from collections import defaultdict

import numpy as np

from benchmarks.outages import FAULTS, HOUR, build_run
from fedpace.files.toml_files import apply_assignments
from fedpace.simulation.tasks.interface import TrainingJob
from fedpace.simulation.virtual.engine import run_simulation

START_SECONDS, END_SECONDS = 3 * HOUR, 9 * HOUR
JOB_COUNT, SLOPE_STEP, CURVATURE_STEP = 16, 0.01, 0.05
FRACTIONS = (0, 1 / 16, 1 / 8, 1 / 4, 1 / 2, 1)


def record_served_weights(scenario, task):
    history = []

    def record_sample(sample, weights):
        if sample.time_seconds >= START_SECONDS:
            history.append(weights.copy())
        return sample.time_seconds >= END_SECONDS

    scenario = apply_assignments(scenario, ["coordinator.validation.absence_timeout_seconds=0"])
    run_simulation(scenario, task=task, evaluate_training=False, observer=record_sample)
    return history


def sample_updates(task, weights):
    """Return updates from `weights`, by class and device."""
    jobs = [
        [TrainingJob(weights, device, index, device) for device in range(JOB_COUNT)]
        for index in range(len(task.classes))
    ]
    return np.array([[item.delta for item in task.train(items)] for items in jobs])


def estimate_curvatures(updates, step, shares, is_absent, curvatures):
    """Scale the present classes' `curvatures` by the variance of the slopes, a Fisher estimate."""
    variances = shares * (updates @ step).var(axis=1)
    return variances * curvatures[~is_absent].sum() / (variances[~is_absent].sum() + 1e-30)


def compute_present_shares(updates, shares, is_absent):
    """Return the present classes' part of each value's squared updates, a proxy of curvature."""
    squares = shares[:, None] * np.square(updates).mean(axis=1)
    return (squares[~is_absent].sum(axis=0) / (squares.sum(axis=0) + 1e-30)).astype(np.float32)


def compare_rules(task_name, seed):
    scenario, task = build_run(task_name, FAULTS["region"], seed, 200)
    start, *later = record_served_weights(scenario, task)
    shares = np.array([item.share for item in task.classes])
    is_absent = np.array([item.name in scenario.cohorts[1].data_mix for item in task.classes])
    updates = sample_updates(task, start)
    present_shares = compute_present_shares(updates, shares, is_absent)

    def compute_changes(step):
        return shares * (task.evaluate(start + step).class_losses - initial)

    initial = np.array(task.evaluate(start).class_losses)
    changes = defaultdict(lambda: [0.0])
    for weights in later[2::3]:
        step = weights - start
        true = compute_changes(step)
        linear = compute_changes(np.float32(SLOPE_STEP) * step) / SLOPE_STEP
        changes["all"].append(true.sum())
        if np.where(is_absent, linear, true).sum() < 0:
            changes["exact_slope"].append(true.sum())
        changes["quarter_step"].append(compute_changes(step / 4).sum())
        changes["untouched_values"].append(compute_changes(step * (present_shares > 0.9)).sum())
        near = np.float32(CURVATURE_STEP) * step
        exact = (compute_changes(near) + compute_changes(-near)) / (2 * CURVATURE_STEP**2)
        fisher = estimate_curvatures(updates, step, shares, is_absent, exact)
        actual = {item: compute_changes(np.float32(item) * step) for item in FRACTIONS}
        for name, curvatures in (("exact_curvature", exact), ("fisher_curvature", fisher)):
            predicted = {
                item: np.where(is_absent, item * linear + item**2 * curvatures, values).sum()
                for item, values in actual.items()
            }
            changes[name].append(actual[min(predicted, key=predicted.get)].sum())
    scale = abs(shares @ initial)
    return {
        name: [round(1 + select(items) / scale, 3) for select in (min, max)]
        for name, items in changes.items()
    }


if __name__ == "__main__":
    for name in sys.argv[2:]:
        print(name, json.dumps(compare_rules(name, int(sys.argv[1]))), flush=True)
