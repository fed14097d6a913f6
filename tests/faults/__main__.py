"""`python -m tests.faults`: run fault scenarios in parallel, and print the totals as JSON."""

import argparse
import contextlib
import json
import math
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import psutil

from tests.faults.injection.faults import find_failpoints
from tests.faults.injection.isolation import UNSHARE_COMMAND, is_isolation_available
from tests.faults.report import Report, format_report
from tests.faults.scenario import run_scenario
from tests.faults.suite import DEFAULT_SCENARIOS, SCENARIOS

_TIME_LIMIT_SECONDS = 880.0
# What a scenario needs besides its load: start, last fault, receipts, export, replay and checks.
_OVERHEAD_SECONDS, _OVERHEAD_RATIO = 40.0, 0.3


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m tests.faults", description=__doc__)
    parser.add_argument("scenarios", nargs="*", help=f"any of: {', '.join(SCENARIOS)}")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, help="load per scenario; default: fit 15 minutes")
    parser.add_argument("--jobs", type=int, default=min(max((os.cpu_count() or 2) // 3, 1), 4))
    parser.add_argument("--output-directory", type=Path, help="for histories and node logs")
    parser.add_argument("--in-process", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if unknown := set(arguments.scenarios) - set(SCENARIOS):
        parser.error(f"unknown scenarios: {sorted(unknown)}")
    return arguments


def run_in_subprocess(
    name: str, directory: Path, seed: int, seconds: float, deadline: float | None
) -> Report | None:
    """Return None if the scenario crashed or was not finished at `deadline`."""
    directory.mkdir(parents=True)
    command = [sys.executable, "-m", "tests.faults", name, "--in-process", f"--seed={seed}"]
    command += [f"--seconds={seconds}", f"--output-directory={directory}"]
    # Namespaces also keep parallel scenarios from choosing the same ports.
    prefix = UNSHARE_COMMAND if is_isolation_available() else []
    with subprocess.Popen(prefix + command) as process:
        try:
            process.wait(None if deadline is None else max(deadline - time.monotonic(), 0))
        except subprocess.TimeoutExpired:
            root = psutil.Process(process.pid)
            for member in [root, *root.children(recursive=True)]:
                with contextlib.suppress(psutil.NoSuchProcess):
                    member.kill()
    if process.returncode:
        print(
            f"{name}: VIOLATION ended with code {process.returncode}; see {directory}", flush=True
        )
        return None
    report = msgspec.json.decode((directory / "report.json").read_bytes(), type=Report)
    print(format_report(report), flush=True)
    return report


def run_suite(arguments: argparse.Namespace) -> int:
    names = arguments.scenarios or list(DEFAULT_SCENARIOS)
    skipped = [n for n in names if SCENARIOS[n].is_isolated and not is_isolation_available()]
    names = [name for name in names if name not in skipped]
    directory = arguments.output_directory or Path(tempfile.mkdtemp(prefix="fedpace-faults-"))
    seconds, deadline = arguments.seconds, None
    if seconds is None:
        slot_seconds = _TIME_LIMIT_SECONDS / max(math.ceil(len(names) / arguments.jobs), 1)
        seconds = (slot_seconds - _OVERHEAD_SECONDS) / (1 + _OVERHEAD_RATIO)
        deadline = time.monotonic() + _TIME_LIMIT_SECONDS
    print(f"seed {arguments.seed}, {seconds:.0f} s per scenario, output in {directory}", flush=True)
    if skipped:
        print(f"skipped, for lack of root, namespaces or loop devices: {skipped}", flush=True)

    def run_named_scenario(name: str) -> Report | None:
        output_directory = directory.resolve() / f"{name}-{arguments.seed}"
        return run_in_subprocess(name, output_directory, arguments.seed, seconds, deadline)

    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(executor.map(run_named_scenario, names))
    reports = [report for report in results if report]
    kinds = sum((Counter(report.event_counts) for report in reports), Counter[str]())
    totals = {
        "fault_count": sum(report.fault_count for report in reports),
        "acknowledged_count": sum(report.acknowledged_count for report in reports),
        "violation_count": sum(report.violation_count for report in reports) + results.count(None),
        "skipped_scenarios": skipped,
        "unreached_failpoints": [n for n in find_failpoints() if f"crash_at:{n}" not in kinds],
    }
    print(json.dumps(totals))
    return int(bool(totals["violation_count"]) or not reports)


def main() -> int:
    arguments = parse_arguments()
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    if not arguments.in_process:
        return run_suite(arguments)
    [name], directory = arguments.scenarios, arguments.output_directory
    report = run_scenario(
        name, SCENARIOS[name], directory, seed=arguments.seed, seconds=arguments.seconds
    )
    (directory / "report.json").write_bytes(msgspec.json.encode(report))
    return 0


if __name__ == "__main__":
    sys.exit(main())
