"""How many of a job's days can be read off its update. See journal/deadlines.md.

Usage: python -m experiments.sample_recovery READINGS.csv
"""

import sys

import numpy as np

from fedpace.model.encoding import Encoding, round_vector
from fedpace.simulation.scenario import TaskSpec
from fedpace.simulation.tasks.interface import TrainingJob
from fedpace.simulation.tasks.registry import create_task

_MIN_CORRELATION = 0.95


def standardize_rows(rows):
    centered = rows - rows.mean(axis=1, keepdims=True)
    return centered / (np.linalg.norm(centered, axis=1, keepdims=True) + 1e-30)


def print_recovery_shares(readings_path: str) -> None:
    task = create_task(TaskSpec("autoencoder", {"readings": {"path": readings_path}}), 1)
    weights, class_count = task.create_weights(), len(task.classes)
    for seed in range(600):
        job = TrainingJob(weights, 1000 + seed, seed % class_count, seed)
        weights = weights + task.train([job])[0].delta
    for count in (1, 4, 8, 12, 16, 24):
        used, unused = [], []
        for index in range(100):
            if len(rows := task.get_device_rows(index, index % class_count)) < count:
                continue
            fraction = count / task.job_sample_count
            job = TrainingJob(weights, index, index % class_count, 0, work_fraction=fraction)
            delta = round_vector(task.schema, task.train([job])[0].delta, Encoding.INT8)
            columns = standardize_rows(task.schema.split_vector(delta)["dense0.weight"].T)
            is_found = np.abs(standardize_rows(rows) @ columns.T).max(axis=1) > _MIN_CORRELATION
            used += is_found[:count].tolist()
            unused += is_found[count:].tolist()
        print(f"{count} samples: {np.mean(used):.0%} of used days, {np.mean(unused):.0%} of others")


if __name__ == "__main__":
    print_recovery_shares(sys.argv[1])
