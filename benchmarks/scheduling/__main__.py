"""Measures the scheduling levers with the defaults, and prints the figures as a last JSON line."""

import json
import multiprocessing
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from typing import Annotated

import typer

from benchmarks.policy.builtin.cases import list_tasks
from benchmarks.policy.cache import DEFAULT_CACHE_DIRECTORY
from benchmarks.policy.features import Features, Reporting, Scheduling
from benchmarks.policy.report import round_numbers
from benchmarks.policy.suite.catalog import CASE_SETS, list_cases
from benchmarks.policy.suite.comparison import Report, compare_cases
from benchmarks.scheduling import levers, woodmere
from fedpace.errors import FedpaceError, InputError

_PARTS = ["week", "woodmere", "deadlines", "deadline_harm", "compact", "minority", "baselines"]
_BUILTIN = "builtin"
# The figures of the last line's top level, and the part and key that each comes from.
_HEADLINES = {
    "deadline_speedup": ("deadlines", "speedup"),
    "byte_reduction": ("woodmere", "byte_reduction"),
    "time_ratio": ("woodmere", "time_ratio"),
    "megabytes_per_meter_month": ("week", "megabytes_per_meter_month"),
}


def run_benchmark(
    parts: Annotated[list[str] | None, typer.Argument(help=f"Of {_PARTS}. Default: all.")] = None,
    case_set: Annotated[
        str, typer.Option(help=f"Of {[*CASE_SETS, _BUILTIN]}. Tune nothing on held_out.")
    ] = "held_out",
    cases: Annotated[str, typer.Option(help="A regular expression for a suite's cases.")] = "",
    seed_count: Annotated[int, typer.Option(min=1)] = 1,
    day_count: Annotated[float, typer.Option(min=1, help="The length of the part week.")] = 7,
    small_week_model: Annotated[bool, typer.Option(help="Faster; bytes are scaled up.")] = False,
    process_count: Annotated[int | None, typer.Option(min=1, help="Default: all cores.")] = None,
    worker_count: Annotated[int, typer.Option(min=0, help="For each run of woodmere.")] = 2,
) -> None:
    parts, seeds = parts or _PARTS, range(1, seed_count + 1)
    if unknown := sorted(set(parts) - set(_PARTS)):
        raise InputError(f"parts must be among {_PARTS}, got {unknown}")
    if case_set not in (*CASE_SETS, _BUILTIN) or (case_set == _BUILTIN and "baselines" in parts):
        raise InputError(f"--case-set={case_set!r} is unknown, or unusable with the part baselines")
    selected = list_tasks() if case_set == _BUILTIN else list_cases(case_set, cases)
    if not selected:
        raise InputError(f"no case of {case_set} matches --cases={cases!r}")
    own_fleets = ["independent"] if case_set == _BUILTIN else ["own"]
    executor = ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn"))
    # Parts share the runs with the defaults.
    submit_run = cache(partial(executor.submit, levers.simulate_case))
    compare_lever = partial(levers.compare_lever, submit_run, selected, seeds=seeds)

    def compare_baselines() -> Report:
        """Return the lead over baselines without the levers, and over those that get them too."""
        return {
            f"{scheduling}/{name}": row["speedup"]
            for scheduling in Scheduling
            for name, row in compare_cases(
                executor,
                selected,
                seeds,
                [Reporting.VALIDATION],
                Features(scheduling),
                DEFAULT_CACHE_DIRECTORY,
            ).items()
        }

    submitters = {
        "week": lambda: (
            executor.submit(
                woodmere.simulate_week, day_count, worker_count, small_week_model
            ).result
        ),
        "woodmere": lambda: woodmere.measure_target(executor, worker_count),
        "deadlines": lambda: compare_lever(["correlated", "all_slow"], switch=levers.NO_DEADLINES),
        "deadline_harm": lambda: compare_lever(
            [*own_fleets, "radio_window"], switch=levers.NO_DEADLINES
        ),
        "compact": lambda: compare_lever(own_fleets, switch=levers.NO_COMPACT_TRANSFERS),
        "minority": lambda: levers.measure_minority(
            partial(executor.submit, levers.compute_minority_loss), list_tasks(), seeds
        ),
        "baselines": lambda: compare_baselines,
    }
    summary: Report = {}
    try:
        pending = {part: submitters[part]() for part in _PARTS if part in parts}
        for part, collect_report in reversed(pending.items()):
            summary[part] = round_numbers(collect_report())
            for name, figures in summary[part].pop("cases", {}).items():
                print(part, name, json.dumps(figures))
            print(part, json.dumps(summary[part]), flush=True)
    finally:
        executor.shutdown(cancel_futures=True)
    headlines = {
        name: summary[part][key] for name, (part, key) in _HEADLINES.items() if part in parts
    }
    print(json.dumps({**headlines, "case_set": case_set, "seeds": [*seeds], **summary}))


if __name__ == "__main__":
    try:
        typer.run(run_benchmark)
    except FedpaceError as error:
        sys.exit(f"error: {error}")
