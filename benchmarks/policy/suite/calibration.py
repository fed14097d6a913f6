"""Finds each case's best local rate as a user would: by short runs of plain federated averaging.

Usage: python -m benchmarks.policy.suite.calibration SET [CASE_PATTERN]
"""

import json
import math
import sys
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import psutil

from benchmarks.policy.suite.catalog import list_cases
from fedpace.simulation.tasks.interface import Task, TrainingJob

_RATES = [float(f"{10 ** (exponent / 2):.1g}") for exponent in range(-10, 2)]
_ROUND_COUNT, _ROUND_JOB_COUNT, _DEVICE_COUNT = 100, 4, 200


def find_best_rate(create_task: Callable[..., Task]) -> float:
    """`create_task` takes the keyword argument `learning_rate`."""
    first_task = create_task(learning_rate=1.0)
    start, shares = first_task.create_weights(), [item.share for item in first_task.classes]
    generator = np.random.default_rng(0)
    classes = generator.choice(len(shares), _DEVICE_COUNT, p=shares)
    rounds = generator.integers(_DEVICE_COUNT, size=(_ROUND_COUNT, _ROUND_JOB_COUNT)).tolist()

    def compute_loss(rate: float) -> float:
        task, weights = create_task(learning_rate=rate), start
        for seed, indexes in enumerate(rounds):
            jobs = [TrainingJob(weights, index, int(classes[index]), seed) for index in indexes]
            with np.errstate(all="ignore"):
                weights = weights + np.mean([update.delta for update in task.train(jobs)], axis=0)
        loss = task.evaluate(weights).loss
        return math.inf if math.isnan(loss) else loss

    return min(_RATES, key=compute_loss)


def main() -> None:
    cases = list_cases(*sys.argv[1:])
    with ProcessPoolExecutor(len(psutil.Process().cpu_affinity())) as executor:
        rates_by_case = executor.map(find_best_rate, [case.create_task for case in cases])
        for case, rate in zip(cases, rates_by_case, strict=True):
            path = case.directory / "local_rates.json"
            rates = json.loads(path.read_text()) if path.exists() else {}
            path.write_text(json.dumps(rates | {case.name: rate}, indent=2, sort_keys=True) + "\n")


if __name__ == "__main__":
    main()
