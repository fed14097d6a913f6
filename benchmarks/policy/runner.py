"""Runs simulations in parallel, and optionally keeps their results on disk."""

import hashlib
import math
from concurrent.futures import Executor, Future
from functools import cache
from pathlib import Path

import msgspec

import fedpace
from benchmarks.policy import pretraining
from benchmarks.policy.pretraining import Pretraining, pretrain_model
from fedpace.simulation.scenario import Scenario
from fedpace.simulation.virtual.engine import run_simulation
from fedpace.simulation.virtual.results import SimulationResult


class Run(msgspec.Struct, frozen=True):
    scenario: Scenario
    stop_seconds: float = math.inf
    pretraining: Pretraining | None = None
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


def _execute_run(run: Run, path: Path | None) -> SimulationResult:
    if path and path.exists():
        return msgspec.msgpack.decode(path.read_bytes(), type=SimulationResult)
    result = run_simulation(
        run.scenario,
        initial_weights=run.pretraining and pretrain_model(run.scenario, run.pretraining),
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
    digest = hashlib.sha256(Path(__file__).read_bytes() + Path(pretraining.__file__).read_bytes())
    for path in sorted(Path(fedpace.__file__).parent.rglob("*.py")):
        if includes_default_policy or path.parent.name != "adaptive":
            digest.update(path.read_bytes())
    return digest.digest()
