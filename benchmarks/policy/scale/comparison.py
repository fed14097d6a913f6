"""Compares the served model under a policy with that under tuned FedBuff, in the simulator.

Both sides start the same number of jobs. The baseline has no gate, and its curves are stored in
`baselines.json` with its options, so it runs only for a new seed or after further tuning.
"""

import json
import math
from collections.abc import Sequence
from concurrent.futures import Executor
from itertools import product
from pathlib import Path
from statistics import geometric_mean
from typing import Any

import numpy as np
from msgspec.structs import replace

from benchmarks.policy.features import Features, Reporting, configure_baseline
from benchmarks.policy.scale.cases import JOB_RATE_PER_SECOND, SAMPLE_SECONDS, Case
from benchmarks.policy.scale.task import ScaleTask
from benchmarks.policy.scale.tuning import Options, complete_options, read_trials
from fedpace.policy.interface import PolicySpec
from fedpace.simulation.comparison.metrics import (
    HOLD_SECONDS,
    Horizon,
    compute_held_loss,
    compute_time_to_target,
)
from fedpace.simulation.virtual.engine import run_simulation
from fedpace.simulation.virtual.results import SimulationResult

Run = dict[str, Any]
_BASELINE_PATH = Path(__file__).with_name("baselines.json")
_EARLY, _FINAL = (Horizon("", 0, hours * 3600, HOLD_SECONDS) for hours in (3, 6))


def _summarize_run(result: SimulationResult) -> Run:
    losses, last = np.nan_to_num(result.get_losses(), nan=1e30), result.samples[-1]
    return {
        "job_count": last.sum_cohorts().upload_count + last.sum_cohorts().lost_count,
        "worst_class_loss": float(f"{last.inference.worst_class_loss:.5g}"),
        "losses": [float(f"{loss:.5g}") for loss in losses],
    }


def run_baseline(case: Case, seed: int, options: Options) -> Run:
    scenario, (policy_options, max_staleness) = (
        case.create_scenario(seed),
        complete_options(options),
    )
    settings = replace(
        scenario.coordinator,
        policy=PolicySpec("fedbuff", policy_options),
        max_staleness=max_staleness,
        maximum_interval_seconds=86400.0,
    )
    scenario = configure_baseline(replace(scenario, coordinator=settings))
    result = run_simulation(scenario, task=ScaleTask(seed, case.problem), evaluate_training=False)
    return {"options": options} | _summarize_run(result)


def run_policy(case: Case, seed: int, reporting: Reporting, features: Features) -> Run:
    validation_share = int(reporting is Reporting.VALIDATION)
    scenario = case.create_scenario(seed, f"validation_share={validation_share}")
    task = ScaleTask(seed, case.problem, reports_loss=reporting is not Reporting.NOTHING)
    scenario = features.configure_policy(scenario, reporting)
    result = run_simulation(scenario, task=task, evaluate_training=False)
    counts = (sample.traffic.request_counts for sample in result.samples)
    started_counts = [item.get("training", 0) + item.get("probe", 0) for item in counts]
    return _summarize_run(result) | {"started_counts": started_counts}


def compute_speedup(losses: Sequence[float], baseline: Sequence[float], horizon: Horizon) -> float:
    """Return the ratio of the times to the loss that `baseline` holds during `horizon`.

    After a miss, the target is the loss that `losses` hold at the end, so the ratio is below 1.
    """
    times = SAMPLE_SECONDS * np.arange(len(losses), dtype=np.float64)
    curve, reference = (times, np.array(losses)), (times, np.array(baseline))
    target = compute_held_loss(*reference, horizon)
    if math.isfinite(seconds := compute_time_to_target(*curve, target, horizon)):
        return compute_time_to_target(*reference, target, horizon) / seconds
    seconds = compute_time_to_target(*reference, compute_held_loss(*curve, _FINAL), _FINAL)
    return min(seconds, _FINAL.time_seconds - SAMPLE_SECONDS) / _FINAL.time_seconds


def compute_target_job_ratio(run: Run, baseline: Run) -> float:
    """Return the jobs that `run` starts until the final target, over those that `baseline` ends.

    A run that misses the target counts with all its jobs.
    """
    times = SAMPLE_SECONDS * np.arange(len(run["losses"]), dtype=np.float64)
    curve, reference = ((times, np.array(item["losses"])) for item in (run, baseline))
    target = compute_held_loss(*reference, _FINAL)
    seconds, baseline_seconds = (
        min(compute_time_to_target(*item, target, _FINAL), times[-1]) for item in (curve, reference)
    )
    later_count = JOB_RATE_PER_SECOND * (times[-1] - baseline_seconds)
    started_count = run["started_counts"][round(seconds / SAMPLE_SECONDS)]
    return float(started_count / (baseline["job_count"] - later_count))


def compare_runs(run: Run, baseline: Run) -> dict[str, float]:
    losses = run["losses"]
    return {
        "early_speedup": compute_speedup(losses, baseline["losses"], _EARLY),
        "speedup": compute_speedup(losses, baseline["losses"], _FINAL),
        "final_loss_ratio": losses[-1] / baseline["losses"][-1],
        "worst_class_ratio": run["worst_class_loss"] / baseline["worst_class_loss"],
        "peak_ratio": float(np.max(losses / np.minimum.accumulate(losses))),
        "job_ratio": run["job_count"] / baseline["job_count"],
        "target_job_ratio": compute_target_job_ratio(run, baseline),
    }


def load_baselines(executor: Executor, keys: Sequence[tuple[Case, int]]) -> list[Run]:
    """Return the run of each case and seed. Those that are missing or outdated are stored first."""
    runs = json.loads(_BASELINE_PATH.read_text()) if _BASELINE_PATH.exists() else {}
    names, futures = [f"{case.name}/{seed}" for case, seed in keys], {}
    for name, (case, seed) in zip(names, keys, strict=True):
        if not (trials := read_trials(case)):
            raise ValueError(f"case={case.name} has no trial; run benchmarks.policy.scale.tuning")
        if runs.get(name, {}).get("options") != (options := trials[0]["options"]):
            futures[name] = executor.submit(run_baseline, case, seed, options)
    if futures:
        runs |= {name: future.result() for name, future in futures.items()}
        lines = (f"{json.dumps(name)}: {json.dumps(runs[name])}" for name in sorted(runs))
        _BASELINE_PATH.write_text("{\n" + ",\n".join(lines) + "\n}\n")
    return [runs[name] for name in names]


def compare_cases(
    executor: Executor,
    cases: Sequence[Case],
    seeds: Sequence[int],
    reportings: Sequence[Reporting],
    features: Features,
) -> dict[str, dict[str, float]]:
    """Print a table for each kind of reporting, and return its summary.

    A case with a fixed `reporting` is only in that table. The summary `overall` covers such cases.
    """
    keys = list(product(cases, seeds))
    baselines = dict(zip(keys, load_baselines(executor, keys), strict=True))
    futures = {
        reporting: {
            (case, seed): executor.submit(run_policy, case, seed, reporting, features)
            for case, seed in keys
            if case.reporting in (None, reporting)
        }
        for reporting in reportings
    }
    groups: dict[str, list[dict[str, float]]] = {}
    overall = []
    for reporting, runs in futures.items():
        for (case, seed), run in runs.items():
            row = compare_runs(run.result(), baselines[case, seed])
            if reporting not in groups:
                print(f"\n| {reporting} | {' | '.join(row)} |\n" + "|---" * (len(row) + 1) + "|")
            groups.setdefault(str(reporting), []).append(row)
            if case.reporting:
                overall.append(row)
            cells = " | ".join(f"{value:.2f}" for value in row.values())
            print(f"| {case.name}, seed {seed} | {cells} |", flush=True)
    groups["overall"] = overall
    return {name: _summarize_rows(rows) for name, rows in groups.items() if rows}


def _summarize_rows(rows: Sequence[dict[str, float]]) -> dict[str, float]:
    columns = {name: [row[name] for row in rows] for name in rows[0]}
    return {"worst_speedup": min(columns["speedup"])} | {
        name: (geometric_mean if "speedup" in name else max)(values)
        for name, values in columns.items()
    }
