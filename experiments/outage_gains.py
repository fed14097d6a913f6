"""What could be served during a region's outage, given more than the coordinator can know.

    python -m experiments.outage_gains SEED TASK...

Each run has no hold. Every rule maps the weights that it then serves to others, and the output is
the lowest and highest loss of the whole fleet over that at the outage's start.
"""

import json
import sys

import numpy as np

from benchmarks.outages import FAULTS, HOUR, build_run
from fedpace.files.toml_files import apply_assignments
from fedpace.simulation.tasks.interface import TrainingJob
from fedpace.simulation.virtual.engine import run_simulation

START_SECONDS, END_SECONDS = 3 * HOUR, 9 * HOUR
JOB_COUNT, SLOPE_STEP = 16, 0.01


def record_served_weights(scenario, task):
    history = []

    def record_sample(sample, weights):
        if sample.time_seconds >= START_SECONDS:
            history.append(weights.copy())
        return sample.time_seconds >= END_SECONDS

    scenario = apply_assignments(scenario, ["coordinator.validation.absence_timeout_seconds=0"])
    run_simulation(scenario, task=task, evaluate_training=False, observer=record_sample)
    return history


def compute_present_shares(task, weights, shares, is_absent):
    """Return the present classes' part of each value's squared updates, a proxy of curvature."""
    squares = []
    for index, share in enumerate(shares):
        jobs = [TrainingJob(weights, device, index, device) for device in range(JOB_COUNT)]
        squares.append(share * np.square([item.delta for item in task.train(jobs)]).mean(axis=0))
    squares = np.array(squares)
    return (squares[~is_absent].sum(axis=0) / (squares.sum(axis=0) + 1e-30)).astype(np.float32)


def compare_rules(task_name, seed):
    scenario, task = build_run(task_name, FAULTS["region"], seed, 200)
    start, *later = record_served_weights(scenario, task)
    shares = np.array([item.share for item in task.classes])
    is_absent = np.array([item.name in scenario.cohorts[1].data_mix for item in task.classes])
    present_shares = compute_present_shares(task, start, shares, is_absent)

    def compute_changes(step):
        return shares * (task.evaluate(start + step).class_losses - initial)

    initial = np.array(task.evaluate(start).class_losses)
    changes = {name: [0.0] for name in ("all", "exact_slope", "quarter_step", "untouched_values")}
    for weights in later[2::3]:
        step = weights - start
        true = compute_changes(step)
        linear = compute_changes(np.float32(SLOPE_STEP) * step) / SLOPE_STEP
        changes["all"].append(true.sum())
        if np.where(is_absent, linear, true).sum() < 0:
            changes["exact_slope"].append(true.sum())
        changes["quarter_step"].append(compute_changes(step / 4).sum())
        changes["untouched_values"].append(compute_changes(step * (present_shares > 0.9)).sum())
    scale = abs(shares @ initial)
    return {
        name: [round(1 + select(items) / scale, 3) for select in (min, max)]
        for name, items in changes.items()
    }


if __name__ == "__main__":
    for name in sys.argv[2:]:
        print(name, json.dumps(compare_rules(name, int(sys.argv[1]))), flush=True)
