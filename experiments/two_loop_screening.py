"""Screens variants of the two-loop policy on the scale suite's cases, in the replica.

Usage: python -m experiments.two_loop_screening CASE_PATTERN SEED [VARIANT ...]

A variant overrides constants or calls functions of `two_loop_levers`, as in
step._DAMPING=0.6,scale_delays=0.05; the empty one is the default. A score is the tuned baseline's
time to its six-hour loss over the policy's. After a miss, it is the baseline's time to the policy's
last loss over the run's length. It does not show a loss that rises again later.
"""

import importlib
import math
import multiprocessing
import os
import sys
from collections.abc import Iterator
from itertools import islice
from statistics import geometric_mean

import numpy as np

from benchmarks.policy.scale.cases import SAMPLE_SECONDS, Case, list_cases
from benchmarks.policy.scale.replica import Replica, load_jobs
from benchmarks.policy.scale.storage import load_cached_array
from benchmarks.policy.scale.task import ScaleTask
from benchmarks.policy.scale.tuning import complete_options, read_trials
from experiments import two_loop_levers
from fedpace.policy.fedbuff import FedBuff
from fedpace.policy.two_loop.policy import TwoLoopPolicy

_SAMPLES_PER_HOUR = 3600 // SAMPLE_SECONDS


def generate_losses(case: Case, seed: int, policy, max_staleness: int) -> Iterator[float]:
    task = ScaleTask(seed, case.problem)
    replica = Replica(task, load_jobs(case, seed, task), policy, max_staleness)
    for result in replica.generate_samples():
        loss = task.evaluate(result.inference_parameters).loss
        yield loss if math.isfinite(loss) else 1e30


def find_crossing_index(losses: np.ndarray, target: float) -> float:
    """Return the interpolated index from which `losses` stay at or below `target`."""
    held = np.maximum.accumulate(losses[::-1])[::-1]
    return float(np.interp(-target, -held, np.arange(len(held))))


def apply_variant(variant: str) -> None:
    for assignment in filter(None, variant.split(",")):
        path, value = assignment.split("=")
        module_name, _, name = path.rpartition(".")
        if module_name:
            module = importlib.import_module(f"fedpace.policy.two_loop.{module_name}")
            setattr(module, name, type(getattr(module, name))(value))
        else:
            getattr(two_loop_levers, name)(float(value))


def load_baseline(case: Case, seed: int) -> tuple[np.ndarray, float]:
    """Return the tuned baseline's losses, and the loss that it holds from hour 6 on."""
    options, bound = complete_options(read_trials(case)[0]["options"])
    stream = generate_losses(case, seed, FedBuff(**options), bound)
    baseline = load_cached_array(
        f"base-{case.name}-{seed}",
        repr((options, bound)).encode(),
        lambda: np.array(list(islice(stream, 1 + 8 * _SAMPLES_PER_HOUR))),
    )
    return baseline, baseline[6 * _SAMPLES_PER_HOUR :].max()


def score_variant(case: Case, seed: int, variant: str) -> float:
    (baseline, target), losses = load_baseline(case, seed), []
    apply_variant(variant)
    max_index = int((4 if case.fleet == "all_slow" else 2.5) * _SAMPLES_PER_HOUR)
    for loss in islice(generate_losses(case, seed, TwoLoopPolicy(), 5000), 1 + max_index):
        losses.append(loss)
        if max(losses[-2:]) < target:
            index = find_crossing_index(np.array(losses), target)
            return find_crossing_index(baseline, target) / index
    return max(0.1, find_crossing_index(baseline, losses[-1]) / max_index)


if __name__ == "__main__":
    pattern, seed, *variants = sys.argv[1:]
    cases = list_cases("scale", pattern) + list_cases("scale_confirmation", pattern)
    print(*(case.name for case in cases))
    # A new process for each run discards the previous variant's constants.
    context, process_count = multiprocessing.get_context("spawn"), len(os.sched_getaffinity(0))
    with context.Pool(process_count, maxtasksperchild=1) as pool:
        results = [
            pool.starmap_async(score_variant, [(case, int(seed), item) for case in cases], 1)
            for item in variants or [""]
        ]
        for variant, result in zip(variants or [""], results, strict=True):
            scores = result.get()
            cells = (f"{score:.2f}" for score in (geometric_mean(scores), *scores))
            print(*cells, variant, flush=True)
