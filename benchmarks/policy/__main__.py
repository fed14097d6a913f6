"""Compares the default policy with tuned baselines, and prints the figures as a last JSON line."""

import json
import multiprocessing
import sys
from collections.abc import Callable, Sequence
from concurrent.futures import Executor, ProcessPoolExecutor
from pathlib import Path
from typing import Annotated

import typer

from benchmarks.policy.builtin import plots, speedup, stability
from benchmarks.policy.builtin.cases import READINGS_VARIABLE, list_tasks
from benchmarks.policy.builtin.runner import Runner
from benchmarks.policy.cache import DEFAULT_CACHE_DIRECTORY
from benchmarks.policy.features import Features, Reporting, Scheduling
from benchmarks.policy.report import round_numbers
from benchmarks.policy.scale import cases as scale_cases
from benchmarks.policy.scale import comparison as scale_comparison
from benchmarks.policy.suite.catalog import CASE_SETS, list_cases
from benchmarks.policy.suite.comparison import Report, compare_cases
from benchmarks.policy.suite.tables import format_tables
from fedpace.errors import FedpaceError, InputError

_BUILTIN_PARTS: dict[str, Callable[[Runner, Sequence[int]], speedup.PendingReport]] = {
    "original": speedup.measure_speedups,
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
_PARTS = [*scale_cases.CASE_SETS, *CASE_SETS, *_BUILTIN_PARTS]


def run_benchmark(
    parts: Annotated[
        list[str] | None,
        typer.Argument(help=f"Of {_PARTS}. Default: scale and held_out."),
    ] = None,
    cases: Annotated[str, typer.Option(help="A regular expression for the case names.")] = "",
    reporting: Annotated[
        list[Reporting] | None,
        typer.Option(help="Repeatable. Default: all; on the built-in tasks, loss."),
    ] = None,
    scheduling: Annotated[
        Scheduling, typer.Option(help="Who gets deadlines and compact transfers.")
    ] = Scheduling.NEITHER,
    assignments: Annotated[
        list[str] | None,
        typer.Option("--set", help="A scenario's dotted.key=value, for the policy's runs only."),
    ] = None,
    seed_count: Annotated[int, typer.Option(min=1)] = 3,
    first_seed: Annotated[int, typer.Option(min=0, help="Baselines are tuned on 0.")] = 1,
    process_count: Annotated[int | None, typer.Option(min=1, help="Default: all cores.")] = None,
    cache_directory: Annotated[
        Path, typer.Option(help="Keeps the baselines' results.")
    ] = DEFAULT_CACHE_DIRECTORY,
) -> None:
    parts, seeds = parts or ["scale", "held_out"], list(range(first_seed, first_seed + seed_count))
    if unknown := sorted(set(parts) - set(_PARTS)):
        raise typer.BadParameter(f"parts must be among {_PARTS}, got {unknown}")
    features = Features(scheduling, tuple(assignments or ()))
    summary: Report = {"seeds": seeds, "scheduling": scheduling, "assignments": assignments or []}
    executor = ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn"))
    reportings = reporting or list(Reporting)
    try:
        for part in (part for part in parts if part in scale_cases.CASE_SETS):
            if not (selected := scale_cases.list_cases(part, cases)):
                raise InputError(f"no case of {part} matches --cases={cases!r}")
            summary[part] = scale_comparison.compare_cases(
                executor, selected, seeds, reportings, features
            )
        for part in (part for part in parts if part in CASE_SETS):
            summary[part] = _run_case_set(
                executor, part, cases, seeds, reportings, features, cache_directory
            )
        if builtin_parts := [part for part in parts if part in _BUILTIN_PARTS]:
            if reporting not in (None, [Reporting.LOSS], [Reporting.VALIDATION]):
                raise InputError(f"parts={builtin_parts} take one --reporting: loss or validation")
            (mode,) = reporting or [Reporting.LOSS]
            runner = Runner(executor, cache_directory, features, mode, cases)
            summary |= _run_builtin_parts(runner, builtin_parts, seeds)
    finally:
        executor.shutdown(cancel_futures=True)
    print(json.dumps(round_numbers(summary)))


def _run_case_set(
    executor: Executor,
    set_name: str,
    pattern: str,
    seeds: Sequence[int],
    reportings: Sequence[Reporting],
    features: Features,
    cache_directory: Path,
) -> Report:
    if not (cases := list_cases(set_name, pattern)):
        raise InputError(f"no case of {set_name} matches --cases={pattern!r}")
    rows = compare_cases(executor, cases, seeds, reportings, features, cache_directory)
    print(f"{set_name}: {len(cases)} cases, seeds {seeds}\n\n{format_tables(rows)}", flush=True)
    return {name: row | {"cases": len(row["cases"])} for name, row in rows.items()}


def _run_builtin_parts(runner: Runner, parts: Sequence[str], seeds: Sequence[int]) -> Report:
    if "swiss" not in list_tasks():
        print(f"Skipped the task swiss: {READINGS_VARIABLE} names no file of real readings.")
    pending, summary = {part: _BUILTIN_PARTS[part](runner, seeds) for part in parts}, {}
    for part, collect_report in pending.items():
        report = round_numbers(collect_report())
        for name, value in report.items():
            print(part, name, json.dumps(value), flush=True)
        totals = {name: value for name, value in report.items() if not isinstance(value, dict)}
        summary[part] = totals or report
    return summary


if __name__ == "__main__":
    try:
        typer.run(run_benchmark)
    except FedpaceError as error:
        sys.exit(f"error: {error}")
