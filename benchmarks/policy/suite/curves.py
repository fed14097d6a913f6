"""Simulates a case's loss curve, and caches the baselines' curves on disk."""

import math
from collections.abc import Sequence
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.policy.cache import compute_fingerprint, compute_key, write_result
from benchmarks.policy.features import configure_baseline
from benchmarks.policy.suite.case import Case
from fedpace.model.arithmetic import Float64Array
from fedpace.simulation.comparison.families import FAMILIES
from fedpace.simulation.comparison.search import Point
from fedpace.simulation.scenario import Scenario
from fedpace.simulation.tasks.interface import Task
from fedpace.simulation.virtual.engine import run_simulation

# A run ends early once its loss is this many times the initial loss.
_DIVERGENCE_RATIO = 1000


class Curve(msgspec.Struct, frozen=True):
    """The served model's held-out losses. A loss that is not a number is stored as infinity."""

    times: list[float]
    losses: list[float]
    worst_class_losses: list[float]

    @property
    def is_diverged(self) -> bool:
        return self.losses[-1] > _DIVERGENCE_RATIO * self.losses[0]

    def get_arrays(self) -> tuple[Float64Array, Float64Array]:
        return np.array(self.times), np.array(self.losses)


def simulate_curve(scenario: Scenario, task: Task, end_seconds: float = math.inf) -> Curve:
    curve = Curve([], [], [])

    def record_sample(sample, weights) -> bool:
        is_number = not math.isnan(sample.inference.loss)
        curve.times.append(sample.time_seconds)
        curve.losses.append(sample.inference.loss if is_number else math.inf)
        curve.worst_class_losses.append(
            sample.inference.worst_class_loss if is_number else math.inf
        )
        return sample.time_seconds >= end_seconds or curve.is_diverged

    run_simulation(scenario, task=task, evaluate_training=False, observer=record_sample)
    return curve


class BaselineRunner:
    """Runs baselines on one case and seed."""

    def __init__(self, case: Case, seed: int, cache_directory: Path) -> None:
        self.scenario, self._task = case.get_scenario(seed), case.create_task(seed)
        self._directory = cache_directory
        self._fingerprint = compute_fingerprint(configure_baseline(self.scenario), self._task)

    def get_curve(
        self, family: str, point: Point, end_seconds: float = math.inf, variant: Sequence[str] = ()
    ) -> Curve:
        """Return the curve up to at least `end_seconds`, the scenario's end or its divergence."""
        scenario = FAMILIES[family].configure_scenario(self.scenario, point)
        scenario = configure_baseline(scenario, variant)
        path = self._directory / compute_key(scenario, self._fingerprint)
        if path.exists():
            curve = msgspec.msgpack.decode(path.read_bytes(), type=Curve)
            if curve.is_diverged or curve.times[-1] >= min(end_seconds, scenario.duration_seconds):
                return curve
        curve = simulate_curve(scenario, self._task, end_seconds)
        write_result(path, curve)
        return curve
