"""Runs cases alternately on an earlier release and on this code, and prints every run."""

import json
import os
import statistics
import subprocess
import sys
from pathlib import Path
from typing import Annotated, Any

from typer import Argument, Option

from benchmarks import options
from benchmarks.links.measurement import CASE_HELP
from benchmarks.load.results import CheckFailedError

_Reports = dict[str, list[dict[str, Any]]]  # Of "reference" and "candidate".


def compare_links(
    reference_source: Annotated[Path, Argument(help="The src/ of an earlier release.")],
    case_texts: Annotated[list[str], Argument(metavar="CASE...", help=CASE_HELP)],
    repeat_count: Annotated[int, Option("--repeats", min=1)] = 3,
    server_cpu_count: options.ServerCpuCount = 0,
    process_count: options.ProcessCount = 2,
) -> None:
    """`links` with REFERENCE_SOURCE and with these servers in turn, and a table of all runs."""
    sources = {"reference": reference_source, "candidate": os.environ.get("PYTHONPATH")}
    reports: dict[str, _Reports] = {text: {name: [] for name in sources} for text in case_texts}
    environment = {name: value for name, value in os.environ.items() if name != "PYTHONPATH"}
    failure_count = 0
    for seed in range(repeat_count):
        for text in case_texts:
            for name, source in sources.items():
                command = [sys.executable, "-m", "benchmarks"]
                command += [f"--server-source={source}"] if source else []
                command += ["links", text, f"--seed={seed}", f"--processes={process_count}"]
                command.append(f"--server-cpus={server_cpu_count}")
                process = subprocess.run(command, stdout=subprocess.PIPE, env=environment)
                report = {"case": text, "servers": name, "exit_status": process.returncode}
                if process.stdout:
                    report |= json.loads(process.stdout)
                    reports[text][name].append(report)
                failure_count += process.returncode != 0
                print(json.dumps(report), flush=True)
    print("| Case | Servers | Rate | % of the limit | % of the reference's closed loop | Gap, s |")
    print("|---|---|---|---|---|---|")
    for text in case_texts:
        for row in format_rows(reports[text]):
            print(f"| {text} | {row} |")
    if failure_count:
        raise CheckFailedError(f"expected no failed run, got {failure_count=}")


def format_rows(reports: _Reports) -> list[str]:
    """The capacity is the reference's alone, so that servers which throttle cannot lower it."""
    rates = [report["closed_loop"]["rate"] for report in reports["reference"]]
    capacity, rows = statistics.median(rates or [float("nan")]), []
    for name, runs in reports.items():
        phases = [report.get("open_loop", report["closed_loop"]) for report in runs]
        columns = (
            [f"{phase['rate']:.1f}" for phase in phases],
            [f"{100 * phase['limit_share']:.0f}" for phase in phases],
            [f"{100 * phase['rate'] / capacity:.0f}" for phase in phases],
            [f"{phase['version_gap_seconds']:.1f}" for phase in phases],
        )
        rows.append(" | ".join([name, *map(", ".join, columns)]))
    return rows
