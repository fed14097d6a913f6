"""Runs simulations in parallel, and keeps the baselines' results on disk."""

import math
from concurrent.futures import Executor, Future
from pathlib import Path

import msgspec

from benchmarks.policy.builtin.pretraining import Pretraining, pretrain_model
from benchmarks.policy.cache import compute_fingerprint, compute_key, write_result
from benchmarks.policy.features import Features, Reporting, Scheduling, configure_baseline
from fedpace.errors import InputError
from fedpace.policy.interface import PolicySpec
from fedpace.simulation.scenario import Scenario
from fedpace.simulation.tasks.registry import create_task
from fedpace.simulation.virtual.engine import run_simulation
from fedpace.simulation.virtual.results import SimulationResult


class Run(msgspec.Struct, frozen=True):
    scenario: Scenario
    stop_seconds: float = math.inf
    pretraining: Pretraining | None = None
    evaluate_training: bool = False


class Runner:
    """Submit every run before waiting for any, so that all processes stay busy."""

    def __init__(
        self,
        executor: Executor,
        cache_directory: Path,
        features: Features,
        reporting: Reporting,
        case_pattern: str,
    ) -> None:
        if features.scheduling is Scheduling.BOTH:
            raise InputError("--scheduling=both is not available on the built-in tasks")
        self._executor, self._cache_directory = executor, cache_directory
        self._features, self._reporting, self.case_pattern = features, reporting, case_pattern
        self._futures: dict[str, Future[SimulationResult]] = {}

    def submit_run(self, run: Run) -> Future[SimulationResult]:
        if run.scenario.coordinator.policy.name == PolicySpec().name:
            scenario = self._features.configure_policy(run.scenario, self._reporting)
            directory = None
        else:
            scenario, directory = configure_baseline(run.scenario), self._cache_directory
        run = msgspec.structs.replace(run, scenario=scenario)
        if (key := compute_key(run)) not in self._futures:
            self._futures[key] = self._executor.submit(_execute_run, run, directory)
        return self._futures[key]


def _execute_run(run: Run, cache_directory: Path | None) -> SimulationResult:
    task, path = create_task(run.scenario.task, run.scenario.seed), None
    if cache_directory:
        path = cache_directory / compute_key(run, compute_fingerprint(run.scenario, task))
        if path.exists():
            return msgspec.msgpack.decode(path.read_bytes(), type=SimulationResult)
    result = run_simulation(
        run.scenario,
        task=task,
        initial_weights=run.pretraining and pretrain_model(run.scenario, run.pretraining),
        evaluate_training=run.evaluate_training,
        observer=lambda sample, _: sample.time_seconds >= run.stop_seconds,
    )
    if path:
        write_result(path, result)
    return result
