"""Speed-ups over the tuned baselines.

Each `measure_*` function submits its runs and returns a function that waits for their figures.
"""

import math
import re
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from statistics import geometric_mean, median
from typing import Any

import numpy as np

from benchmarks.policy.builtin.cases import SCENARIOS, VARIANT_TASKS, Baseline, Case, list_tasks
from benchmarks.policy.builtin.runner import Run, Runner
from benchmarks.policy.suite.scoring import MISSED_SPEEDUP
from fedpace.errors import InputError
from fedpace.simulation.comparison.families import FAMILIES
from fedpace.simulation.comparison.metrics import (
    Horizon,
    get_horizons,
    score_run,
)
from fedpace.simulation.tasks.interface import MINORITY
from fedpace.simulation.virtual.results import SimulationResult

Report = dict[str, Any]
PendingReport = Callable[[], Report]
Results = list[Future[SimulationResult]]

_EQUIVALENT_VARIANTS = {
    "updates_x1000": ["task.options.update_scale=1000"],
    "updates_x0.001": ["task.options.update_scale=0.001"],
    "weights_x1000": ["task.options.weight_scale=1000"],
    "weights_x0.001": ["task.options.weight_scale=0.001"],
    "times_x100": ["time_scale=0.01"],
    "times_x0.01": ["time_scale=100", "coordinator.minimum_interval_seconds=0.01"],
}
_JOB_RATES = {"unlimited": ["coordinator.scheduling.job_rate_per_second=0"], "default": []}
_FULL_SCALE_STOP_SECONDS = 6 * 3600


class Target:
    """For each seed, the lowest loss that `baselines` hold, and the earliest time they hold it."""

    def __init__(
        self,
        runner: Runner,
        case: Case,
        horizon: Horizon,
        seeds: Sequence[int],
        baselines: Sequence[Baseline],
    ) -> None:
        self.horizon = horizon
        self.baselines = baselines
        self.results = [
            [_submit_baseline(runner, case, seed, item) for item in baselines] for seed in seeds
        ]

    def score_results(self, results: Results) -> Report:
        """Return medians over the seeds. Hours and gigabytes are None for a missed target."""
        rows = []
        for future, baseline_futures in zip(results, self.results, strict=True):
            result = future.result()
            score = score_run(result, [item.result() for item in baseline_futures], self.horizon)
            uploaded = [item.uploaded_bytes / 1e9 for item in result.samples]
            reached_seconds = self.horizon.start_seconds + score.seconds
            rows.append(
                {
                    "speedup": score.speedup or MISSED_SPEEDUP,
                    "hours": score.seconds / 3600,
                    "baseline_hours": score.baseline_seconds / 3600,
                    "target_loss": score.target_loss,
                    "held_loss": score.held_loss,
                    "gigabytes": np.interp(
                        reached_seconds, result.get_times(), uploaded, right=math.inf
                    ),
                }
            )
        medians = {name: median(row[name] for row in rows) for name in rows[0]}
        return {
            name: value if math.isfinite(value) else None for name, value in medians.items()
        } | {
            "speedups": [row["speedup"] for row in rows],
            "baselines": [item.family for item in self.baselines],
        }


def measure_speedups(runner: Runner, seeds: Sequence[int]) -> PendingReport:
    cases = [Case(task, scenario) for task in list_tasks() for scenario in SCENARIOS]
    if not (cases := [case for case in cases if re.search(runner.case_pattern, case.name)]):
        raise InputError(f"no original case matches --cases={runner.case_pattern!r}")
    pending = {case.name: _compare_case(runner, case, seeds) for case in cases}

    def collect_report() -> Report:
        report: Report = {name: collect() for name, collect in pending.items()}
        speedups = {
            horizon: [scores[horizon]["speedup"] for scores in report.values()]
            for horizon in ("early", "final")
        }
        return report | {
            "geometric_mean_speedup": geometric_mean(speedups["early"] + speedups["final"]),
            "early_geometric_mean_speedup": geometric_mean(speedups["early"]),
            "final_geometric_mean_speedup": geometric_mean(speedups["final"]),
            "minimum_speedup": min(speedups["early"] + speedups["final"]),
        }

    return collect_report


def measure_staleness_gain(runner: Runner, seeds: Sequence[int]) -> PendingReport:
    """Compare with FedBuff under our own server optimizer, where slow devices hold own data."""
    cases = [Case(task, "correlated") for task in list_tasks()]
    pending = {
        case.name: _compare_case(runner, case, seeds, family="fedbuff_orthogonal") for case in cases
    }

    def collect_report() -> Report:
        report: Report = {name: collect() for name, collect in pending.items()}
        speedups = [score["speedup"] for scores in report.values() for score in scores.values()]
        return report | {"speedup_over_own_optimizer": geometric_mean(speedups)}

    return collect_report


def measure_robustness(runner: Runner, seeds: Sequence[int]) -> PendingReport:
    """A change of units keeps the reference case's target, as if its baseline were rescaled."""
    reference = Case("autoencoder", "correlated")
    pending = {
        name: _compare_case(runner, reference, seeds, assignments)
        for name, assignments in _EQUIVALENT_VARIANTS.items()
    }
    for task in VARIANT_TASKS:
        pending[task] = _compare_case(runner, Case(task, "correlated"), seeds)
    return lambda: {name: collect() for name, collect in pending.items()}


def measure_full_scale(runner: Runner, seeds: Sequence[int]) -> PendingReport:
    """120,000 devices and 49,664 parameters, with and without the policy's limit on jobs."""
    pending = {
        name: _compare_case(
            runner,
            Case("full_scale", "correlated"),
            seeds,
            assignments,
            stop_seconds=_FULL_SCALE_STOP_SECONDS,
        )
        for name, assignments in _JOB_RATES.items()
    }
    return lambda: {name: collect() for name, collect in pending.items()}


def measure_minority(runner: Runner, seeds: Sequence[int]) -> PendingReport:
    """The last loss and recall of the classes that only slow devices hold in `correlated`."""
    runs = {}
    for task in list_tasks():
        case = Case(task, "correlated")
        runs[task] = {
            name: [runner.submit_run(Run(Case(task, name).create_scenario(seed))) for seed in seeds]
            for name in ("independent", "correlated")
        }
        for baseline in case.get_baselines("final"):
            if baseline.family != "fedasync":  # Last on every task, and the slowest to simulate.
                runs[task][baseline.family] = [
                    _submit_baseline(runner, case, seed, baseline) for seed in seeds
                ]

    def collect_task(results: dict[str, Results]) -> Report:
        losses, recalls = (
            {
                name: median(get_minority_mean(run.result(), field) for run in group)
                for name, group in results.items()
            }
            for field in ("class_losses", "class_recalls")
        )
        del recalls["independent"]
        return {
            "loss_ratio": losses["correlated"] / losses["independent"],
            "recall": recalls.pop("correlated"),
            "baseline_recalls": recalls,
        }

    return lambda: {task: collect_task(results) for task, results in runs.items()}


def _compare_case(
    runner: Runner,
    case: Case,
    seeds: Sequence[int],
    assignments: Sequence[str] = (),
    *,
    family: str | None = None,
    stop_seconds: float = math.inf,
) -> PendingReport:
    targets = []
    baselines: list[Baseline] = []
    # The final horizon's baselines also compete for the early target, in case its own diverge.
    for horizon in reversed(get_horizons(case.create_scenario(0))):
        chosen = [item for item in case.get_baselines(horizon.name) if item.family == family]
        baselines = [*(chosen if family else case.get_best_baselines(horizon.name)), *baselines]
        targets.append(Target(runner, case, horizon, seeds, baselines))
    scenarios = [case.create_scenario(seed, *assignments) for seed in seeds]
    results = [runner.submit_run(Run(scenario, stop_seconds)) for scenario in scenarios]
    return lambda: {target.horizon.name: target.score_results(results) for target in targets}


def _submit_baseline(
    runner: Runner, case: Case, seed: int, baseline: Baseline
) -> Future[SimulationResult]:
    scenario = FAMILIES[baseline.family].configure_scenario(
        case.create_scenario(seed), baseline.point
    )
    end_seconds = {item.name: item.end_seconds for item in get_horizons(scenario)}
    return runner.submit_run(Run(scenario, end_seconds[baseline.horizon]))


def get_minority_mean(result: SimulationResult, field: str) -> float:
    rows = zip(result.classes, getattr(result.samples[-1].inference, field), strict=True)
    values, shares = zip(
        *((value, item.share) for item, value in rows if item.group == MINORITY), strict=True
    )
    return float(np.average(values, weights=shares))
