"""Screens variants of the two-loop policy on the scale suite's development cases, in the replica.

Usage: python -m experiments.two_loop_screening CASE_PATTERN [VARIANT ...]

A variant overrides constants, as in step._DAMPING=0.6,optimizer._MOMENTUM=0.5. A score is the tuned
baseline's time to its six-hour loss over the policy's, or to the policy's last loss after a miss.
"""

import importlib
import math
import multiprocessing
import sys
from statistics import geometric_mean

import numpy as np

from benchmarks.policy.scale.cases import SAMPLE_SECONDS, Case, list_cases
from benchmarks.policy.scale.replica import Replica, load_jobs
from benchmarks.policy.scale.storage import load_cached_array
from benchmarks.policy.scale.task import ScaleTask
from benchmarks.policy.scale.tuning import complete_options, read_trials
from fedpace.policy.fedbuff import FedBuff
from fedpace.policy.two_loop.policy import TwoLoopPolicy

_HOURS = {"all_slow": 4, "outage": 7}
_TARGET_INDEX = 6 * 3600 // SAMPLE_SECONDS


def compute_held_losses(case: Case, policy, max_staleness: int, hours: float) -> np.ndarray:
    """Return the highest loss from each sample on."""
    task = ScaleTask(0, case.problem)
    samples = Replica(task, load_jobs(case, 0, task), policy, max_staleness).generate_samples()
    count = 1 + int(hours * 3600 / SAMPLE_SECONDS)
    losses = [task.evaluate(next(samples).inference_parameters).loss for _ in range(count)]
    return np.maximum.accumulate(np.nan_to_num(losses, nan=math.inf)[::-1])[::-1]


def score_variant(case: Case, variant: str) -> float:
    for assignment in filter(None, variant.split(",")):
        path, value = assignment.split("=")
        module_name, name = path.split(".")
        module = importlib.import_module(f"fedpace.policy.two_loop.{module_name}")
        setattr(module, name, type(getattr(module, name))(value))
    options, bound = complete_options(read_trials(case)[0]["options"])
    baseline = load_cached_array(
        f"curve-{case.name}",
        repr((options, bound)).encode(),
        lambda: compute_held_losses(case, FedBuff(**options), bound, 8),
    )
    losses = compute_held_losses(case, TwoLoopPolicy(), 5000, _HOURS.get(case.fleet, 2))
    target = max(baseline[_TARGET_INDEX], losses[-1])
    return max(1, np.sum(baseline > target)) / max(1, np.sum(losses > target))


if __name__ == "__main__":
    cases = list_cases("scale", sys.argv[1])
    print(*(case.name for case in cases))
    # A new process for each run discards the previous variant's constants.
    with multiprocessing.get_context("spawn").Pool(maxtasksperchild=1) as pool:
        for variant in ["", *sys.argv[2:]]:
            scores = pool.starmap(score_variant, [(case, variant) for case in cases], chunksize=1)
            print(f"{geometric_mean(scores):.2f}", *(f"{x:.2f}" for x in scores), variant)
