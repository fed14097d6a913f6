"""Fits a scale case centrally to the rows of the jobs that have arrived; see optimizer-levers.md.

Usage: python -m experiments.one_pass_roofline CASE_PATTERN HOURS [RATE,DECAY,EPOCH_COUNT ...]

It prints the lowest test loss over the tuned baseline's six-hour loss on seed 0. Above 1 at 1.5
hours, even this fit, which has exact gradients and no delay, misses a speed-up of 4.
"""

import multiprocessing
import os
import sys

import numpy as np

from benchmarks.policy.scale.cases import Case, list_cases
from benchmarks.policy.scale.replica import load_jobs
from benchmarks.policy.scale.task import ScaleTask
from experiments.two_loop_screening import load_baseline
from fedpace.policy.blocks import create_blocks
from fedpace.policy.two_loop import step

_STEP_COUNT = 3000


class Whitener:
    """Divides a block by the root of its gradients' Kronecker covariance."""

    def __init__(self, shape: tuple[int, ...]) -> None:
        self._factors = [np.zeros((size, size), np.float32) for size in shape]

    def whiten_values(self, gradient: np.ndarray, values: np.ndarray, index: int) -> np.ndarray:
        for factor, side in zip(self._factors, (gradient, gradient.T), strict=True):
            factor += (side @ side.T - factor) / min(index + 1, 100)
        if index < 20 or index % 20 == 0:
            (rows, self._left), (columns, self._right) = map(np.linalg.eigh, self._factors)
            variances = np.abs(np.outer(rows, columns / (columns.sum() + 1e-30))) + 1e-30
            self._roots = np.sqrt(variances + (0.003 + 1 / (1 + index)) * variances.mean())
        return self._left @ (self._left.T @ values @ self._right / self._roots) @ self._right.T


def fit_case(case: Case, hours: float, rate: float, decay: float, epoch_count: float) -> float:
    task, generator = ScaleTask(0, case.problem), np.random.default_rng(0)
    jobs = load_jobs(case, 0, task)
    jobs = jobs[jobs["end"] < 3600 * hours]
    _, household_count, row_count, row_width = task._rows.shape
    households = jobs["class"] * household_count + jobs["device"] % household_count
    offsets = (jobs["seed"][:, None] % row_count + np.arange(task.job_sample_count)) % row_count
    indexes = (row_count * households[:, None] + offsets).ravel()
    order = np.concatenate([generator.permutation(indexes) for _ in range(int(epoch_count))])
    rows, weights = task._rows.reshape(-1, row_width), task.create_weights()
    blocks = create_blocks(task.schema.parameter_shapes)
    whiteners = [Whitener(block.shape) for block in blocks]
    scales = [step.compute_scale(step.remove_offsets(weights[block])) for block in blocks]
    momentum, average, losses = np.zeros_like(weights), weights.copy(), []
    for index, batch in enumerate(np.array_split(order, _STEP_COUNT)):
        gradient = task.trainer.compute_gradient(weights, rows[batch])
        momentum += 0.1 * (gradient - momentum)
        length = rate * min(1, (index + 1) / 50, 1.3 * (1 - index / _STEP_COUNT))
        for block, whitener, scale in zip(blocks, whiteners, scales, strict=True):
            direction = whitener.whiten_values(gradient[block], momentum[block], index)
            direction = scale * direction + decay * (block.shape[1] > 1) * weights[block]
            weights[block] -= length * direction
        average += (weights - average) / (1 + 0.1 * index)
        if index % 250 == 249:
            losses.append(task.evaluate(average).loss)
    return min(losses) / load_baseline(case, 0)[1]


if __name__ == "__main__":
    pattern, hours, *variants = sys.argv[1:]
    cases = list_cases("scale", pattern)
    print(*(case.name for case in cases))
    with multiprocessing.get_context("spawn").Pool(len(os.sched_getaffinity(0))) as pool:
        for variant in variants or ["0.1,0.02,4"]:
            settings = [float(hours), *map(float, variant.split(","))]
            ratios = pool.starmap(fit_case, [(case, *settings) for case in cases])
            print(*(f"{ratio:.3f}" for ratio in ratios), variant, flush=True)
