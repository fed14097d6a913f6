"""Runs the default policy and the tuned baselines on a set of cases, and tabulates the scores."""

import math
from collections.abc import Sequence
from concurrent.futures import Executor
from itertools import product
from pathlib import Path
from statistics import median
from typing import Any, NamedTuple

import numpy as np

from benchmarks.policy.features import Features, Reporting
from benchmarks.policy.suite.baselines import list_contenders
from benchmarks.policy.suite.case import COLD, PRETRAINED, Case
from benchmarks.policy.suite.curves import BaselineRunner, Curve, simulate_curve
from benchmarks.policy.suite.scoring import Score, score_curve
from fedpace.simulation.comparison.metrics import get_horizons

Report = dict[str, Any]


class PolicyRun(NamedTuple):
    curve: Curve
    start_losses: list[float]
    random_start_loss: float | None  # Of a pretrained case: the last loss without pretraining.


def run_policy(case: Case, seed: int, reporting: Reporting, features: Features) -> PolicyRun:
    scenario = features.configure_policy(case.get_scenario(seed), reporting)
    reports_loss = reporting is not Reporting.NOTHING
    task = case.create_task(seed, reports_loss=reports_loss)
    curve, random_start_loss = simulate_curve(scenario, task), None
    drifts = [scenario.get_drift(seconds) for seconds in (*curve.times, math.inf)]
    losses = {drift: task.evaluate(task.create_weights(), drift).loss for drift in set(drifts)}
    if case.start == PRETRAINED:
        task = case.create_task(seed, reports_loss=reports_loss, start=COLD)
        random_start_loss = simulate_curve(scenario, task).losses[-1]
    return PolicyRun(curve, [losses[drift] for drift in drifts], random_start_loss)


def run_baselines(case: Case, seed: int, features: Features, cache_directory: Path) -> list[Curve]:
    runner = BaselineRunner(case, seed, cache_directory)
    return [
        runner.get_curve(item.family, item.point, variant=variant)
        for item, variant in product(list_contenders(case), features.list_baseline_variants())
    ]


def compare_cases(
    executor: Executor,
    cases: Sequence[Case],
    seeds: Sequence[int],
    reportings: Sequence[Reporting],
    features: Features,
    cache_directory: Path,
) -> Report:
    """Return a row per start and reporting, such as "cold/validation", with its cases' figures."""
    baselines = {
        (case.name, seed): executor.submit(run_baselines, case, seed, features, cache_directory)
        for case, seed in product(cases, seeds)
    }
    runs = {
        (reporting, case.name, seed): executor.submit(run_policy, case, seed, reporting, features)
        for reporting, case, seed in product(reportings, cases, seeds)
    }

    def collect_case(case: Case, reporting: Reporting) -> Report:
        horizons = get_horizons(case.get_scenario())
        results = [runs[reporting, case.name, seed].result() for seed in seeds]
        scores = [
            score_curve(run.curve, baselines[case.name, seed].result(), run.start_losses, horizons)
            for seed, run in zip(seeds, results, strict=True)
        ]
        figures = _summarize_seeds(scores)
        if case.start == PRETRAINED:
            ratios = [run.curve.losses[-1] / run.random_start_loss for run in results]
            figures["random_start_loss_ratio"] = _compute_geometric_mean(ratios)
        return figures

    rows = {}
    for start, reporting in product((COLD, PRETRAINED), reportings):
        figures = {
            case.name: collect_case(case, reporting) for case in cases if case.start == start
        }
        if figures:
            rows[f"{start}/{reporting}"] = _summarize_cases(figures) | {"cases": figures}
    return rows


def _compute_geometric_mean(values: Sequence[float]) -> float:
    with np.errstate(divide="ignore"):
        return float(np.exp(np.log(values).mean()))


def _summarize_seeds(scores: Sequence[Score]) -> Report:
    columns = dict(zip(Score._fields, zip(*scores, strict=True), strict=True))
    reducers = {
        "hours_to_90_percent": median,
        "hours_to_98_percent": median,
        "missed_count": sum,
        "peak_loss_ratio": max,
        "improvement_share": min,
    }
    speedup = _compute_geometric_mean(columns["early_speedup"] + columns["final_speedup"])
    return {"speedup": speedup} | {
        name: reducers.get(name, _compute_geometric_mean)(values)
        for name, values in columns.items()
    }


def _summarize_cases(cases: dict[str, Report]) -> Report:
    """Speed-ups are geometric means. Loss ratios are those of the worst case."""
    names = next(iter(cases.values()))
    columns = {name: [figures[name] for figures in cases.values()] for name in names}
    worst_case = min(cases, key=lambda name: cases[name]["speedup"])
    return {
        **{name: _compute_geometric_mean(columns[name]) for name in names if "speedup" in name},
        **{name: median(columns[name]) for name in names if name.startswith("hours")},
        **{name: max(columns[name]) for name in names if name.endswith("ratio")},
        "median_speedup": median(columns["speedup"]),
        "worst_speedup": cases[worst_case]["speedup"],
        "worst_case": worst_case,
        "missed_count": sum(columns["missed_count"]),
        "improvement_share": min(columns["improvement_share"]),
    }
