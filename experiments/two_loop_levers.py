"""Oracles and rejected changes of the two-loop policy; see journal/optimizer-levers.md.

Each function patches the running process, and takes one number. The screening calls it for a
variant such as scale_delays=0.05. An oracle changes only the policy's run, not the baseline's.
"""

import heapq
import itertools
from collections import deque
from dataclasses import replace

import numpy as np

from benchmarks.policy.scale.replica import Replica
from benchmarks.policy.scale.task import ScaleTask
from fedpace.policy.two_loop import covariance, optimizer, step, weighting


def scale_delays(ratio: float) -> None:
    """Oracle: each update arrives at the same time, but its job starts later."""
    initialize = Replica.__init__

    def initialize_replica(replica, task, jobs, *arguments):
        jobs = jobs.copy()
        jobs["start"] = jobs["end"] - ratio * (jobs["end"] - jobs["start"])
        initialize(replica, task, jobs, *arguments)

    Replica.__init__ = initialize_replica


def select_fast_devices(share: float) -> None:
    """Give up to `share` of the jobs to devices whose last job took under two minutes."""
    initialize, generator = Replica.__init__, np.random.default_rng(0)

    def initialize_replica(replica, task, jobs, *arguments):
        jobs, check_ins = np.sort(jobs, order="start"), []
        for job in jobs:
            if check_ins and check_ins[0][0] < job["start"] and generator.random() < share:
                _, job["device"], job["class"], seconds = heapq.heappop(check_ins)
                job["end"] = job["start"] + seconds * generator.lognormal(0, 0.2)
            if (seconds := job["end"] - job["start"]) < 120:
                next_seconds = job["end"] + 300 * 12 ** generator.random()
                heapq.heappush(check_ins, (next_seconds, job["device"], job["class"], seconds))
        initialize(replica, task, np.sort(jobs, order="end"), *arguments)

    Replica.__init__ = initialize_replica


def average_jobs(job_count: float) -> None:
    """Oracle: each update is the mean of `job_count` devices of the same class."""
    train, generator = ScaleTask.train_columns, np.random.default_rng(0)

    def train_columns(task, weights, classes, devices, seeds):
        updates, losses = train(task, weights, classes, devices, seeds)
        for _ in range(int(job_count) - 1):
            others = generator.integers(1 << 20, size=len(devices))
            updates += train(task, weights, classes, others, seeds)[0]
        return updates / np.float32(job_count), losses

    ScaleTask.train_columns = train_columns


def soften_orthogonalization(ratio: float) -> None:
    """Saturate only the singular values above `ratio` times their median."""

    def orthogonalize_matrix(matrix):
        left, values, right = np.linalg.svd(matrix, full_matrices=False)
        return left * (values / np.hypot(values, ratio * np.median(values) + 1e-30)) @ right

    step.orthogonalize_matrix = orthogonalize_matrix


def whiten_step(exponent: float) -> None:
    """Divide the orthogonalized step by variance^`exponent`, and keep its length."""
    compute_step = step.compute_step

    def compute_whitened_step(update, spectrum, *arguments):
        original = compute_step(update, spectrum, *arguments)
        whitened = original / spectrum.variances**exponent
        return whitened * (np.linalg.norm(original) / (np.linalg.norm(whitened) + 1e-30))

    step.compute_step = compute_whitened_step


def weigh_by_loss(exponent: float) -> None:
    """Restore the magnitude that local Adam removes, from each job's training loss."""
    compute_scaling = weighting.compute_work_scaling

    def compute_loss_scaling(state, batch):
        ratios = batch.training_loss / batch.training_loss.mean()
        return compute_scaling(state, batch) * ratios**exponent

    weighting.compute_work_scaling = compute_loss_scaling


def weigh_first_updates(ratio: float) -> None:
    """Take `ratio` times its delay, or at least the median, as the gap of a device's first job."""
    compute_participation = weighting.compute_participation

    def compute_first_participation(state, batch, slow_seconds):
        median = weighting.compute_quantile(state.gaps, 0.5) if len(state.gaps) else 0.0
        first_gaps = np.maximum(median, ratio * batch.delay_seconds)
        gaps = np.where(np.isnan(batch.gap_seconds), first_gaps, batch.gap_seconds)
        return compute_participation(state, replace(batch, gap_seconds=gaps), slow_seconds)

    weighting.compute_participation = compute_first_participation


def pulse_jobs(period_seconds: float) -> None:
    """After 15 minutes, start each period's jobs in its first 15%. Their delays stay the same."""
    initialize = Replica.__init__

    def initialize_replica(replica, task, jobs, *arguments):
        jobs = jobs.copy()
        shifts = 0.85 * (jobs["start"] % period_seconds) * (jobs["start"] > 900)
        jobs["start"] -= shifts
        jobs["end"] -= shifts
        initialize(replica, task, np.sort(jobs, order="end"), *arguments)

    Replica.__init__ = initialize_replica


def deflate_step(rank: float) -> None:
    """Shorten the step in the `rank` stiffest directions that the Kronecker factors miss.

    They are the principal components of the last 4 * `rank` whitened updates, over all blocks.
    """
    train, compute_movement = ScaleTask.train_columns, optimizer.compute_movement
    samples, versions, bases = deque(maxlen=4 * int(rank)), itertools.count(), []

    def train_columns(*arguments):
        updates, losses = train(*arguments)
        directions = updates / (np.linalg.norm(updates, axis=1, keepdims=True) + 1e-20)
        samples.extend(directions - directions.mean(0))
        return updates, losses

    def compute_deflated_movement(preconditioner, views, *arguments):
        if next(versions) % 30 == 0 and len(samples) > 2 * rank:
            bases[:] = _compute_dual_bases(views, np.array(samples), int(rank))
        movement = compute_movement(preconditioner, views, *arguments)
        if not bases:
            return movement
        change = movement - compute_movement(preconditioner, views, *arguments[:-2], 0.0, 5)
        return movement - (bases[0] @ change) @ bases[1]

    ScaleTask.train_columns, optimizer.compute_movement = train_columns, compute_deflated_movement


def _compute_dual_bases(views, updates: np.ndarray, rank: int) -> list[np.ndarray]:
    """Return the components as updates, and as steps times the share to remove."""
    steps = np.zeros_like(updates)
    for update, row in zip(updates, steps, strict=True):
        for view in views:
            roots = np.sqrt(view.spectrum.variances * view.spectrum.mean_variance)
            whitened = view.rotate_vector(update) / roots
            row[view.indexes] = covariance.restore_values(view.factors, whitened)
    values, vectors = np.linalg.eigh(updates @ steps.T)
    mixing = (vectors[:, -rank:] / np.sqrt(values[-rank:])).T
    return [mixing @ updates, (1 - values[-rank - 1] / values[-rank:, None]) * (mixing @ steps)]
