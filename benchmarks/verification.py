"""How fast `fedpace verify` replays a running installation over HTTP, and its export."""

import contextlib
import json
import tempfile
import time
from pathlib import Path
from typing import Annotated

from typer import Option

from benchmarks import installation, options
from benchmarks.load.processes import START_DELAY_SECONDS, LoadPlan, LoadRun
from benchmarks.load.results import CheckFailedError
from benchmarks.load.workloads import Cycles
from benchmarks.report import print_report
from benchmarks.resources import pin_to_cpus, split_cpus
from fedpace.deployment.launcher import LocalCluster


def measure_verification(
    verifier_cpu_count: Annotated[int, Option("--cpus", min=1, help="CPUs of `verify`.")] = 8,
    duration_seconds: options.DurationSeconds = 100,
    rate: options.Rate = None,
    is_compact: options.IsCompact = True,
    process_count: options.ProcessCount = 2,
    init_options: options.InitOptions = None,
    history_directory: Annotated[
        Path | None, Option(help="Keep the history here, and reuse it in later runs.")
    ] = None,
) -> None:
    """Record a history of 50,000-parameter updates; then time `verify`, start-up included."""
    verifier_cpus, other_cpus = split_cpus(verifier_cpu_count)
    with contextlib.ExitStack() as stack:
        root = history_directory or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        directory, export_directory = root / "installation", root / "export"
        stack.enter_context(pin_to_cpus(other_cpus))
        if not directory.exists():
            arguments = ["--base-port=0", "--parameter-count=50000", *(init_options or [])]
            installation.initialize_installation(directory, arguments)
        cluster = stack.enter_context(LocalCluster(directory))
        if not export_directory.exists():
            workload = Cycles(duration_seconds, rate=rate, warm_up_seconds=0, is_compact=is_compact)
            start_time = time.time() + START_DELAY_SECONDS
            LoadRun(LoadPlan(directory, workload, start_time, process_count)).wait_for_result()
            installation.run_command("pause", directory, "--yes")
            installation.run_command("export", directory, export_directory)
        update_count = installation.count_accepted_updates(cluster.connection)
        with pin_to_cpus(verifier_cpus):
            report = {
                "update_count": update_count,
                "network_updates_per_second": _measure_rate(directory, update_count),
                "export_updates_per_second": _measure_rate(export_directory, update_count),
            }
    print_report(report)


def _measure_rate(directory: Path, expected_count: int) -> int:
    start_seconds = time.monotonic()
    report = json.loads(installation.run_command("verify", directory, "--json").splitlines()[-1])
    if report["update_count"] != expected_count:
        raise CheckFailedError(f"{expected_count=}, but verify gave {report}")
    return round(expected_count / (time.monotonic() - start_seconds))
