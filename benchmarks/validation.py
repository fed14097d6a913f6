"""Measures what the validation gate costs and what it prevents, on the development cases.

Each part prints one row per case, and then the summary as a JSON line.
"""

import json
import math
import multiprocessing
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from typing import Annotated

import numpy as np
import typer

from benchmarks.policy.report import round_numbers
from benchmarks.policy.suite.baselines import read_baselines
from benchmarks.policy.suite.case import Case
from benchmarks.policy.suite.catalog import PRETRAINED, list_cases
from fedpace.files.toml_files import apply_assignments
from fedpace.simulation.comparison.families import FAMILIES
from fedpace.simulation.comparison.metrics import HOLD_SECONDS, Horizon, compute_time_to_target
from fedpace.simulation.devices import create_devices
from fedpace.simulation.scenario import Scenario
from fedpace.simulation.tasks.interface import TrainingJob
from fedpace.simulation.virtual.engine import run_simulation

Row = dict[str, float]

_HOUR = 3600.0
_UNSEEN_ROW_COUNT = 400
_FINITE_FAMILIES = ("readings", "torch")  # Their households have no further rows.


def build_scenario(case: Case, seed: int, policy: str, *assignments: str) -> Scenario:
    """`policy` is "default", or a baseline family that was tuned for the case."""
    scenario = case.get_scenario(seed)
    if policy != "default":
        point = next(item.point for item in read_baselines(case) if item.family == policy)
        scenario = FAMILIES[policy].configure_scenario(scenario, point)
    return apply_assignments(scenario, ["validation_share=1", "drifts=[]", *assignments])


def measure_cost(case: Case, seed: int, policy: str) -> Row:
    """Compare with the same fleet and policy when no device validates. A miss counts as 4."""
    task = case.create_task(seed)
    gated, ungated = (
        run_simulation(
            build_scenario(
                case, seed, policy, f"validation_share={share}", "evaluation_interval_seconds=120"
            ),
            task=task,
            evaluate_training=False,
        )
        for share in (1, 0)
    )
    times, losses, ungated_losses = gated.get_times(), gated.get_losses(), ungated.get_losses()
    is_final = times > times[-1] - HOLD_SECONDS
    final_loss, last = ungated_losses[is_final].mean(), gated.samples[-1]
    row = {
        "final_loss_ratio": losses[is_final].mean() / final_loss,
        "peak_over_start": losses.max() / losses[0],
        "ungated_peak_over_start": ungated_losses.max() / losses[0],
        "traffic_ratio": last.traffic.total_bytes / ungated.samples[-1].traffic.total_bytes,
        "requests_per_hour": last.validation_request_count * _HOUR / times[-1],
    }
    horizon = Horizon("final", 0.0, times[-1] - HOLD_SECONDS, HOLD_SECONDS)
    for percent in (90, 98):
        target = losses[0] - (losses[0] - final_loss) * percent / 100
        seconds, ungated_seconds = (
            compute_time_to_target(times, values, target, horizon)
            for values in (losses, ungated_losses)
        )
        if target < losses[0] and 0 < ungated_seconds < math.inf:
            row[f"time_ratio_{percent}"] = min(seconds / ungated_seconds, 4.0)
    return row


def measure_converged_start(case: Case, seed: int, policy: str) -> Row:
    """Start another fleet from the best model of a run, with a trial every five minutes."""
    task, samples = case.create_task(seed), []
    run_simulation(
        build_scenario(case, seed, policy, "validation_share=0"),
        task=task,
        evaluate_training=False,
        observer=lambda sample, weights: samples.append((sample.inference.loss, weights)),
    )
    interval = "coordinator.validation.maximum_interval_seconds=300"
    scenario = build_scenario(case, seed + 1, policy, f"duration_seconds={24 * _HOUR}", interval)
    weights = min(samples, key=lambda item: np.nan_to_num(item[0], nan=math.inf))[1]
    result = run_simulation(scenario, task=task, initial_weights=weights, evaluate_training=False)
    losses = result.get_losses()
    return {
        "peak_over_start": losses.max() / losses[0],
        "final_over_start": losses[-1] / losses[0],
        "trial_count": result.trials[-1].decision.trial + 1 if result.trials else 0,
    }


def measure_five_devices(case: Case, seed: int, policy: str) -> Row:
    """Follow the loss on unseen rows of the five devices for two days from a pretrained start."""
    task, row = case.create_task(seed, start=PRETRAINED), {}
    assignments = (
        "device_count=5",
        f"duration_seconds={48 * _HOUR}",
        "evaluation_interval_seconds=900",
    )
    devices = create_devices(build_scenario(case, seed, policy, *assignments), task)
    jobs = [
        TrainingJob(task.create_weights(), item.device_index, item.class_index, 0)
        for item in devices
    ]
    rows = [task.create_unseen_rows(job, _UNSEEN_ROW_COUNT) for job in jobs]
    inputs, targets = (np.concatenate(column)[None] for column in zip(*rows, strict=True))
    for prefix, share in (("", 1), ("ungated_", 0)):
        scenario = build_scenario(case, seed, policy, *assignments, f"validation_share={share}")
        served = []
        run_simulation(
            scenario, task=task, observer=lambda _, weights, served=served: served.append(weights)
        )
        with np.errstate(all="ignore"):
            losses = [
                task.model.compute_losses(item[None], inputs, targets).mean() for item in served
            ]
        row[f"{prefix}peak_over_start"] = float(np.nanmax(losses) / losses[0])
        row[f"{prefix}final_over_start"] = float(losses[-1] / losses[0])
    return row


_PARTS: dict[str, Callable[[Case, int, str], Row]] = {
    "cost": measure_cost,
    "converged": measure_converged_start,
    "five": measure_five_devices,
}


def summarize_rows(rows: Sequence[Row]) -> dict[str, Row]:
    summary = {}
    for name in dict.fromkeys(name for row in rows for name in row):
        values = np.array([row[name] for row in rows if name in row], np.float64)
        summary[name] = {
            "geometric_mean": float(np.exp(np.log(np.maximum(values, 1e-9)).mean())),
            "median": float(np.median(values)),
            "max": float(values.max()),
        }
    return summary


def run_benchmark(
    parts: Annotated[list[str] | None, typer.Argument(help=f"Of {list(_PARTS)}.")] = None,
    cases: Annotated[str, typer.Option(help="A regular expression for the case names.")] = "",
    policy: Annotated[str, typer.Option(help="default, or a baseline family.")] = "default",
    seed: Annotated[int, typer.Option(min=0)] = 1,
    process_count: Annotated[int | None, typer.Option(min=1, help="Default: all cores.")] = None,
) -> None:
    if unknown := sorted(set(parts or ()) - set(_PARTS)):
        raise typer.BadParameter(f"parts must be among {list(_PARTS)}, got {unknown}")
    summary = {}
    with ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as executor:
        for part in parts or _PARTS:
            selected = list_cases("development", cases)
            if part == "five":
                selected = [
                    case
                    for case in selected
                    if case.start == PRETRAINED and case.family not in _FINITE_FAMILIES
                ]
            futures = [executor.submit(_PARTS[part], case, seed, policy) for case in selected]
            rows: dict[str, list[Row]] = {}
            for case, future in zip(selected, futures, strict=True):
                row = {name: float(value) for name, value in future.result().items()}
                rows.setdefault(case.start, []).append(row)
                print(part, case.name, json.dumps(round_numbers(row)), flush=True)
            summary[part] = {start: summarize_rows(values) for start, values in rows.items()}
    print(json.dumps(round_numbers(summary)))


if __name__ == "__main__":
    typer.run(run_benchmark)
