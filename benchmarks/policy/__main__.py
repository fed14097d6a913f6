"""Compares the default policy with tuned baselines, and prints the figures as a last JSON line."""

import json
import multiprocessing
import sys
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Annotated, Any

import typer

from benchmarks.policy import plots, speedup, stability
from benchmarks.policy.cases import FIRST_REPORT_SEED, READINGS_VARIABLE, list_tasks
from benchmarks.policy.runner import Runner
from fedpace.errors import FedpaceError

_PARTS: dict[str, Callable[[Runner, Sequence[int]], speedup.PendingReport]] = {
    "speedup": speedup.measure_speedups,
    "warm_start": stability.measure_warm_starts,
    "staleness_gain": speedup.measure_staleness_gain,
    "minority": speedup.measure_minority,
    "robustness": speedup.measure_robustness,
    "week": stability.measure_week,
    "burst": stability.measure_bursts,
    "spiral": stability.measure_spiral,
    "full_scale": speedup.measure_full_scale,
    "plots": plots.draw_plots,
}
_DEFAULT_PARTS = ["speedup", "warm_start", "staleness_gain"]


def run_benchmark(
    parts: Annotated[
        list[str] | None, typer.Argument(help=f"Of {list(_PARTS)}. Default: the first three.")
    ] = None,
    seed_count: Annotated[int, typer.Option(min=1)] = 5,
    first_seed: Annotated[
        int, typer.Option(min=0, help="Use a lower one to develop a policy.")
    ] = FIRST_REPORT_SEED,
    process_count: Annotated[int | None, typer.Option(min=1, help="Default: all cores.")] = None,
    cache_directory: Annotated[
        Path | None, typer.Option(help="Reuse results while the code is unchanged.")
    ] = None,
) -> None:
    parts = parts or _DEFAULT_PARTS
    if unknown := sorted(set(parts) - _PARTS.keys()):
        raise typer.BadParameter(f"parts must be among {list(_PARTS)}, got {unknown}")
    if "swiss" not in list_tasks():
        print(f"Skipping the task swiss: {READINGS_VARIABLE} names no file of real readings.")
    seeds = list(range(first_seed, first_seed + seed_count))
    summary: speedup.Report = {"seeds": seeds, "tasks": list_tasks()}
    executor = ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn"))
    try:
        runner = Runner(executor, cache_directory)
        pending = {part: _PARTS[part](runner, seeds) for part in parts}
        for part, collect_report in pending.items():
            for name, value in _round_numbers(collect_report()).items():
                print(part, name, json.dumps(value), flush=True)
                if not isinstance(value, dict):
                    summary[name] = value
    finally:
        executor.shutdown(cancel_futures=True)
    print(json.dumps(summary))


def _round_numbers(value: Any) -> Any:
    if isinstance(value, dict):
        return {name: _round_numbers(item) for name, item in value.items()}
    if isinstance(value, list):
        return list(map(_round_numbers, value))
    return float(f"{value:.4g}") if isinstance(value, float) else value


if __name__ == "__main__":
    try:
        typer.run(run_benchmark)
    except FedpaceError as error:
        sys.exit(f"error: {error}")
