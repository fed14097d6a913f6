"""Runs simulations in parallel, and optionally keeps their results on disk."""

import hashlib
import math
from concurrent.futures import Executor, Future
from functools import cache
from pathlib import Path

import msgspec
import numpy as np
from threadpoolctl import threadpool_limits

import fedpace
from fedpace.model.schema import Vector
from fedpace.simulation.scenario import Scenario
from fedpace.simulation.tasks.interface import Task, TrainingJob
from fedpace.simulation.tasks.registry import create_task
from fedpace.simulation.virtual.engine import run_simulation
from fedpace.simulation.virtual.results import SimulationResult

_PRETRAINING_JOB_COUNT, _PRETRAINING_RATE = 8, 0.004
# Pretraining draws from other devices than the fleet's.
_PRETRAINING_DEVICES = range(1_000_000, 1_002_000)


class Run(msgspec.Struct, frozen=True):
    scenario: Scenario
    stop_seconds: float = math.inf
    pretraining_step_count: int = 0
    evaluate_training: bool = False


class Runner:
    """Submit every run before waiting for any, so that all processes stay busy."""

    def __init__(self, executor: Executor, cache_directory: Path | None) -> None:
        self._executor, self._cache_directory = executor, cache_directory
        self._futures: dict[str, Future[SimulationResult]] = {}

    def submit_run(self, run: Run) -> Future[SimulationResult]:
        is_default = run.scenario.coordinator.policy.name == "fedpace"
        encoded = msgspec.msgpack.encode((run, _hash_sources(is_default)), order="sorted")
        key = hashlib.sha256(encoded).hexdigest()
        if key not in self._futures:
            path = self._cache_directory and self._cache_directory / key
            self._futures[key] = self._executor.submit(_execute_run, run, path)
        return self._futures[key]


def pretrain_model(task: Task, seed: int, step_count: int) -> Vector:
    """Return weights trained without staleness, by Adam with a rate that falls linearly to 0."""
    generator, weights = np.random.default_rng(seed), task.create_weights()
    shares = [data_class.share for data_class in task.classes]
    classes = generator.choice(len(shares), len(_PRETRAINING_DEVICES), p=shares).tolist()
    first_moment = second_moment = np.zeros_like(weights)
    for step in range(step_count):
        jobs = [
            TrainingJob(weights, _PRETRAINING_DEVICES[index], classes[index], step)
            for index in generator.integers(len(classes), size=_PRETRAINING_JOB_COUNT)
        ]
        mean_update = np.mean([update.delta for update in task.train(jobs)], axis=0)
        first_moment = 0.9 * first_moment + 0.1 * mean_update
        second_moment = 0.99 * second_moment + 0.01 * mean_update * mean_update
        rate = _PRETRAINING_RATE * (1 - step / step_count)
        weights = weights + rate * first_moment / (np.sqrt(second_moment) + 1e-12)
    return weights


def _execute_run(run: Run, path: Path | None) -> SimulationResult:
    if path and path.exists():
        return msgspec.msgpack.decode(path.read_bytes(), type=SimulationResult)
    task = create_task(run.scenario.task, run.scenario.seed)
    with threadpool_limits(1):
        weights = pretrain_model(task, run.scenario.seed, run.pretraining_step_count)
    result = run_simulation(
        run.scenario,
        task=task,
        initial_weights=weights,
        evaluate_training=run.evaluate_training,
        observer=lambda sample, _: sample.time_seconds >= run.stop_seconds,
    )
    if path:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.with_suffix(".partial").write_bytes(msgspec.msgpack.encode(result))
        path.with_suffix(".partial").replace(path)
    return result


@cache
def _hash_sources(includes_default_policy: bool) -> bytes:
    """A change to the default policy alone keeps the baselines' cached results valid."""
    digest = hashlib.sha256(Path(__file__).read_bytes())
    for path in sorted(Path(fedpace.__file__).parent.rglob("*.py")):
        if includes_default_policy or path.parent.name != "adaptive":
            digest.update(path.read_bytes())
    return digest.digest()
