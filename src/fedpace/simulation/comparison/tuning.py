"""Tunes one baseline family on one scenario and seed, for the early and the final horizon."""

import hashlib
import math
import os
from collections.abc import Sequence
from functools import partial
from importlib.metadata import version
from pathlib import Path

import msgspec
import numpy as np

from fedpace.errors import InputError
from fedpace.ledger.settings import Settings
from fedpace.model.arithmetic import Float64Array
from fedpace.model.schema import Vector
from fedpace.simulation.comparison.families import FAMILIES
from fedpace.simulation.comparison.metrics import Horizon, compute_held_loss, get_horizons
from fedpace.simulation.comparison.search import Point, search_minimum
from fedpace.simulation.scenario import Scenario
from fedpace.simulation.tasks.interface import Task, TrainingJob
from fedpace.simulation.tasks.registry import create_task
from fedpace.simulation.virtual.engine import run_simulation
from fedpace.simulation.virtual.results import Sample

DEFAULT_TRIAL_COUNT = 60
# A trial ends early once its loss is this many times the initial loss.
_DIVERGENCE_RATIO = 100


class TunedBaseline(msgspec.Struct, frozen=True):
    family: str
    horizon: str
    point: Point
    settings: Settings  # For a scenario with time_scale=1.
    held_loss: float | None  # On the tuning seed. None: every trial diverged.
    trial_count: int  # The points that this horizon's search added.
    is_converged: bool


class _Curve(msgspec.Struct):
    times: list[float]
    losses: list[float]
    is_diverged: bool


class TrialRunner:
    """Simulates loss curves, and keeps them in `cache_directory` if there is one."""

    def __init__(self, task: Task, cache_directory: Path | None) -> None:
        self._task, self._directory = task, cache_directory
        self._curves: dict[str, _Curve] = {}
        # A probe of the task's behaviour, so that changed code or data misses the cache.
        weights = task.create_weights()
        (update,) = task.train([TrainingJob(weights, 0, 0, 0)])
        self._fingerprint = (version("fedpace"), update.delta.tobytes(), task.evaluate(weights))
        self._loss_limit = _DIVERGENCE_RATIO * abs(self._fingerprint[-1].loss)

    def get_curve(
        self, scenario: Scenario, end_seconds: float
    ) -> tuple[Float64Array, Float64Array]:
        """Return times and inference losses up to at least `end_seconds`, or up to divergence."""
        key = hashlib.sha256(
            msgspec.msgpack.encode((self._fingerprint, scenario), order="sorted")
        ).hexdigest()
        curve = self._curves.get(key) or self._read_curve(key)
        if curve is None or not (curve.is_diverged or curve.times[-1] >= end_seconds):
            curve = self._simulate_curve(scenario, end_seconds)
            self._write_curve(key, curve)
        self._curves[key] = curve
        return np.array(curve.times), np.array(curve.losses)

    def _simulate_curve(self, scenario: Scenario, end_seconds: float) -> _Curve:
        def is_finished(sample: Sample, weights: Vector) -> bool:
            return (
                sample.time_seconds >= end_seconds or not sample.inference.loss < self._loss_limit
            )

        result = run_simulation(
            scenario, task=self._task, evaluate_training=False, observer=is_finished
        )
        losses = result.get_losses().tolist()
        return _Curve(result.get_times().tolist(), losses, losses[-1] >= self._loss_limit)

    def _read_curve(self, key: str) -> _Curve | None:
        if self._directory is None:
            return None
        try:
            return msgspec.msgpack.decode((self._directory / key).read_bytes(), type=_Curve)
        except (OSError, msgspec.DecodeError):
            return None

    def _write_curve(self, key: str, curve: _Curve) -> None:
        if self._directory is None:
            return
        try:
            self._directory.mkdir(parents=True, exist_ok=True)
            temporary_path = self._directory / f"{key}.{os.getpid()}"
            temporary_path.write_bytes(msgspec.msgpack.encode(curve))
            temporary_path.replace(self._directory / key)
        except OSError as error:
            raise InputError(
                f"cannot write to cache_directory={self._directory}: {error}"
            ) from error


def tune_family(
    scenario: Scenario,
    family_name: str,
    *,
    max_trial_count: int = DEFAULT_TRIAL_COUNT,
    cache_directory: Path | None = None,
    extra_starts: Sequence[Point] = (),
) -> list[TunedBaseline]:
    """Return the family's best configuration for the early and for the final horizon.

    Each search may use the family's share of `max_trial_count`. The early one has shorter trials,
    and also starts from every point that the final one tried.
    """
    family, (early, final) = FAMILIES[family_name], get_horizons(scenario)
    runner = TrialRunner(create_task(scenario.task, scenario.seed), cache_directory)
    tried_points: list[Point] = []

    def compute_loss(horizon: Horizon, point: Point) -> float:
        if point not in tried_points:
            tried_points.append(point)
        configured = family.configure_scenario(scenario, point)
        return compute_held_loss(*runner.get_curve(configured, horizon.end_seconds), horizon)

    trial_limit = math.ceil(family.trial_share * max_trial_count)
    starts = [*family.get_starts(scenario.device_count)[:trial_limit], *extra_starts]
    results, trial_counts = {}, {}
    for horizon in (final, early):
        earlier_count = len(tried_points)
        results[horizon] = search_minimum(
            partial(compute_loss, horizon),
            family.get_axes(),
            tried_points.copy() or starts,
            diagonals=family.get_diagonals(),
            max_trial_count=earlier_count + trial_limit,
        )
        trial_counts[horizon] = len(tried_points) - earlier_count
    return [
        TunedBaseline(
            family=family_name,
            horizon=horizon.name,
            point=result.point,
            settings=family.configure_scenario(scenario, result.point).coordinator,
            held_loss=result.loss if math.isfinite(result.loss) else None,
            trial_count=trial_counts[horizon],
            is_converged=result.is_converged,
        )
        for horizon, result in reversed(results.items())
    ]
