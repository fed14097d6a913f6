"""Tunes baseline families per case and horizon on seed 0, and updates `baselines.json`.

Each search also starts from the recorded points, so running it again continues the search.
"""

import math
from concurrent.futures import ProcessPoolExecutor, as_completed
from functools import partial
from pathlib import Path

import typer

from benchmarks.policy.cache import DEFAULT_CACHE_DIRECTORY
from benchmarks.policy.suite.baselines import Baseline, read_baselines, write_baselines
from benchmarks.policy.suite.case import Case
from benchmarks.policy.suite.catalog import list_cases
from benchmarks.policy.suite.curves import BaselineRunner
from fedpace.cli.options import split_list
from fedpace.simulation.comparison.families import FAMILIES
from fedpace.simulation.comparison.metrics import Horizon, compute_held_loss, get_horizons
from fedpace.simulation.comparison.search import GeometricAxis, Point, search_minimum

_MAIN_AXES = ("learning_rate", "buffer_size")
_FIXED_AXES = ("concurrency_share",)  # Left at 1; `max_staleness` limits the staleness instead.
_MAX_FINAL_TRIAL_COUNT = 200


def _create_start(case: Case, family: str) -> Point:
    """Return a point with about 500 versions, so that the first trials are cheap."""
    device_count = case.get_scenario().device_count
    buffer_size = max(4, min(round(device_count / 8), 16), round(device_count / 60))
    start = FAMILIES[family].start | {"buffer_size": buffer_size}
    if family == "fedbuff_adam":
        return start | {"learning_rate": 0.016, "exponent": 0, "decay_per_hour": 0.5}
    if family == "fedbuff_sgd":
        return start | {"learning_rate": 8, "exponent": 0.5, "decay_per_hour": 0.5}
    return start | {"learning_rate": 0.032, "momentum": 0.5}


def _list_jumps(family: str, point: Point) -> list[Point]:
    """Return points in the basins of other local minima, which no single move would reach."""
    rate, size = point["learning_rate"], point["buffer_size"]
    jumps: list[Point] = [
        {"momentum": 0.8, "buffer_size": 2 * size, "learning_rate": 2 * rate},
        {"decay_per_hour": 32, "learning_rate": 4 * rate},
    ]
    if family == "synchronous_adam":
        jumps.append({"buffer_size": 256 * size, "maximum_interval_seconds": 240})
    else:
        # Without Adam's normalization, a stronger discount also shortens the step.
        rate *= 2 if family == "fedbuff_adam" else 8
        jumps += [
            {"exponent": 1, "learning_rate": rate},
            {"exponent": 2, "momentum": 0.8, "learning_rate": rate},
            {"max_staleness": 1, "momentum": 0.5, "buffer_size": 16, "learning_rate": rate},
        ]
    return [point | jump for jump in jumps]


def tune_family(case: Case, family: str, trial_count: int, cache_directory: Path) -> list[Baseline]:
    """Scan the rate, search all axes for `trial_count` trials, then converge in rate and buffer.

    `trial_count=0` screens a family: only the rate and the buffer size are tuned.
    """
    runner, axes = BaselineRunner(case, 0, cache_directory), FAMILIES[family].get_axes()
    axes = {name: axis for name, axis in axes.items() if name not in _FIXED_AXES}
    main_axes, points = {name: axes[name] for name in _MAIN_AXES}, []

    def compute_loss(horizon: Horizon, point: Point) -> float:
        if point not in points:
            points.append(point)
        curve = runner.get_curve(family, point, horizon.end_seconds)
        return compute_held_loss(*curve.get_arrays(), horizon)

    baselines = []
    for horizon in reversed(get_horizons(runner.scenario)):
        search = partial(search_minimum, partial(compute_loss, horizon))
        if not points:
            start = _create_start(case, family)
            search({"learning_rate": GeometricAxis(4)}, [start], max_trial_count=8)
        starts = points + [item.point for item in read_baselines(case) if item.family == family]
        if trial_count:
            starts += _list_jumps(family, min(starts, key=partial(compute_loss, horizon)))
        diagonals = FAMILIES[family].get_diagonals()
        if "exponent" in axes:
            diagonals.append(("learning_rate", "exponent"))
        result = search(
            axes, starts, diagonals=diagonals, max_trial_count=len(starts) + trial_count
        )
        result = search(
            main_axes,
            [result.point],
            diagonals=[_MAIN_AXES],
            max_trial_count=_MAX_FINAL_TRIAL_COUNT,
        )
        if math.isfinite(result.loss):
            loss = float(f"{result.loss:.6g}")
            baselines.append(Baseline(case.name, family, horizon.name, result.point, loss))
    return baselines


def tune_baselines(
    case_set: str,
    cases: str = "",
    families: str = "fedbuff_adam,fedbuff_sgd,synchronous_adam",
    trial_count: int = 30,
    process_count: int | None = None,
    cache_directory: Path = DEFAULT_CACHE_DIRECTORY,
) -> None:
    with ProcessPoolExecutor(process_count) as executor:
        futures = {
            executor.submit(tune_family, case, family, trial_count, cache_directory): case
            for family in split_list(families)
            for case in list_cases(case_set, cases)
        }
        for future in as_completed(futures):
            write_baselines(futures[future], future.result())
            print(*future.result(), sep="\n", flush=True)


if __name__ == "__main__":
    typer.run(tune_baselines)
