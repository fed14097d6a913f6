"""Compares the default policy with itself, with one lever switched off."""

from collections.abc import Callable, Sequence
from concurrent.futures import Future
from itertools import product
from statistics import geometric_mean

import numpy as np
from msgspec.structs import replace

from benchmarks.policy.builtin.cases import Case as BuiltinCase
from benchmarks.policy.builtin.speedup import get_minority_mean
from benchmarks.policy.suite.case import Case
from benchmarks.policy.suite.comparison import Report
from benchmarks.policy.suite.curves import Curve, simulate_curve
from fedpace.files.toml_files import apply_assignments
from fedpace.simulation.comparison.metrics import (
    compute_held_loss,
    compute_time_to_target,
    get_horizons,
)
from fedpace.simulation.scenario import Scenario, load_scenario
from fedpace.simulation.tasks.registry import create_task
from fedpace.simulation.virtual.engine import run_simulation

PendingReport = Callable[[], Report]

NO_DEADLINES = "coordinator.scheduling.deadline_seconds=0"
NO_COMPACT_TRANSFERS = "coordinator.scheduling.compact_transfers=false"
NO_ADMISSION = "coordinator.scheduling.job_rate_per_second=0"

# The fleets that replace a case's own, which is named "own".
_DEVICE_COUNT, _DURATION_SECONDS = 2000, 6 * 3600.0
# A target leaves these shares of the improvement in the logarithm of the loss.
_REMAINING_SHARES = (0.1, 0.03)
_EVALUATION_INTERVAL_SECONDS = 120.0
# A run that misses a target counts as reaching it this many times its duration later.
_MISS_RATIO = 2


def simulate_case(case: Case | str, fleet: str, seed: int, assignments: Sequence[str]) -> Curve:
    """`case` is one of the suite, or a built-in task's name. `fleet` is a scenario, or "own"."""
    if isinstance(case, str):
        scenario = BuiltinCase(case, fleet).create_scenario(seed)
        scenario = replace(scenario, duration_seconds=_DURATION_SECONDS)
        task = create_task(scenario.task, seed)
    else:
        scenario, task = case.get_scenario(seed), case.create_task(seed)
        if fleet != "own":
            scenario = replace(
                load_scenario(fleet),
                seed=seed,
                device_count=_DEVICE_COUNT,
                duration_seconds=_DURATION_SECONDS,
            )
    scenario = replace(scenario, evaluation_interval_seconds=_EVALUATION_INTERVAL_SECONDS)
    return simulate_curve(apply_assignments(scenario, assignments), task)


def compute_speedup(curve: Curve, reference: Curve) -> float:
    """Return how much sooner `curve` reaches and holds targets on the way to `reference`'s loss."""
    duration_seconds = reference.times[-1]
    _, horizon = get_horizons(Scenario(duration_seconds=duration_seconds))
    final_loss = compute_held_loss(*reference.get_arrays(), horizon)
    start_loss, speedups = max(reference.losses[0], final_loss), []
    for share in _REMAINING_SHARES:
        target = final_loss + share * (start_loss - final_loss)
        if final_loss > 0:
            target = final_loss * (start_loss / final_loss) ** share
        seconds, reference_seconds = (
            min(
                compute_time_to_target(*item.get_arrays(), target, horizon),
                _MISS_RATIO * duration_seconds,
            )
            for item in (curve, reference)
        )
        speedups.append(reference_seconds / seconds)
    return geometric_mean(speedups)


def measure_minority(
    submit_run: Callable[..., Future[float]], tasks: Sequence[str], seeds: Sequence[int]
) -> PendingReport:
    """Return the slow-only classes' last loss in `correlated` over that in `independent`."""
    runs = {
        task: [
            (submit_run(task, "correlated", seed), submit_run(task, "independent", seed))
            for seed in seeds
        ]
        for task in tasks
    }

    def collect_report() -> Report:
        ratios = {
            task: geometric_mean(left.result() / right.result() for left, right in pairs)
            for task, pairs in runs.items()
        }
        return {"worst_loss_ratio": max(ratios.values()), "cases": ratios}

    return collect_report


def compute_minority_loss(task: str, fleet: str, seed: int) -> float:
    result = run_simulation(BuiltinCase(task, fleet).create_scenario(seed), evaluate_training=False)
    return get_minority_mean(result, "class_losses")


def compare_lever(
    submit_run: Callable[..., Future[Curve]],
    cases: Sequence[Case | str],
    fleets: Sequence[str],
    seeds: Sequence[int],
    switch: str,
) -> PendingReport:
    """Return the gain of the defaults over runs with the assignment `switch`."""
    runs = {
        (case if isinstance(case, str) else case.name, fleet): [
            (submit_run(case, fleet, seed, ()), submit_run(case, fleet, seed, (switch,)))
            for seed in seeds
        ]
        for case, fleet in product(cases, fleets)
    }

    def collect_report() -> Report:
        speedups, loss_ratios = {}, {}
        for (name, fleet), futures in runs.items():
            pairs = [(curve.result(), reference.result()) for curve, reference in futures]
            speedups[f"{name}/{fleet}"] = geometric_mean(compute_speedup(*pair) for pair in pairs)
            loss_ratios[f"{name}/{fleet}"] = float(
                np.mean([_compare_last_hour(*pair) for pair in pairs])
            )
        return {
            "speedup": geometric_mean(speedups.values()),
            "worst_speedup": min(speedups.values()),
            "worst_case": min(speedups, key=speedups.__getitem__),
            "over_10_percent_slower_count": sum(value < 1 / 1.1 for value in speedups.values()),
            "case_count": len(speedups),
            "worst_final_loss_ratio": max(loss_ratios.values()),
            "cases": {name: [speedups[name], loss_ratios[name]] for name in speedups},
        }

    return collect_report


def _compare_last_hour(curve: Curve, reference: Curve) -> float:
    count = round(3600 / _EVALUATION_INTERVAL_SECONDS)
    return sum(curve.losses[-count:]) / sum(reference.losses[-count:])
