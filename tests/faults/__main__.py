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
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import psutil

from tests.faults.injection.faults import find_failpoints
from tests.faults.injection.isolation import UNSHARE_COMMAND, is_isolation_available
from tests.faults.report import Report, format_report
from tests.faults.scenario import run_scenario
from tests.faults.suite import DEFAULT_SCENARIOS, SCENARIOS

_CPU_COUNT = os.cpu_count() or 1
_TIME_LIMIT_SECONDS = 880.0
# What a scenario needs besides its load: start, last fault, receipts, export, replay and checks.
_OVERHEAD_SECONDS, _OVERHEAD_RATIO = 40.0, 0.8


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m tests.faults", description=__doc__)
    parser.add_argument("scenarios", nargs="*", help=f"any of: {', '.join(SCENARIOS)}")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, help="load per scenario; default: fit 15 minutes")
    parser.add_argument("--jobs", type=int, default=min(max(_CPU_COUNT // 3, 1), 4))
    parser.add_argument("--busy-loops", type=int, default=0, help="per core, to saturate the CPU")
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


@contextlib.contextmanager
def run_busy_loops(count_per_core: int) -> Iterator[None]:
    """Compete for each core that this process may use. A loop also ends when its parent dies."""
    code = f"import os\nwhile os.getppid() == {os.getpid()}: sum(range(100_000))"
    with contextlib.ExitStack() as stack:
        for core in sorted(os.sched_getaffinity(0)) * count_per_core if count_per_core else []:
            process = stack.enter_context(subprocess.Popen([sys.executable, "-c", code]))
            stack.callback(process.kill)
            os.sched_setaffinity(process.pid, [core])
        yield


def is_supported(name: str) -> bool:
    scenario = SCENARIOS[name]
    return scenario.minimum_cpu_count <= _CPU_COUNT and (
        not scenario.is_isolated or is_isolation_available()
    )


def allocate_seconds(name: str, slot_count: int, deadline: float) -> float | None:
    """Return the scenario's share of the time that is left, or None if its minimum does not fit."""
    remaining_seconds = deadline - time.monotonic()
    share_seconds, available_seconds = (
        (seconds - _OVERHEAD_SECONDS) / (1 + _OVERHEAD_RATIO)
        for seconds in (remaining_seconds / slot_count, remaining_seconds)
    )
    seconds = max(share_seconds, SCENARIOS[name].minimum_seconds)
    return seconds if seconds <= available_seconds else None


def run_suite(arguments: argparse.Namespace) -> int:
    requested = arguments.scenarios or list(DEFAULT_SCENARIOS)
    names = list(filter(is_supported, requested))
    directory = arguments.output_directory or Path(tempfile.mkdtemp(prefix="fedpace-faults-"))
    deadline = None if arguments.seconds else time.monotonic() + _TIME_LIMIT_SECONDS
    print(f"seed {arguments.seed}, output in {directory}", flush=True)
    results: dict[str, Report | None] = {}

    def run_named_scenario(index: int, name: str) -> None:
        slot_count = math.ceil((len(names) - index) / arguments.jobs)
        if (
            seconds := allocate_seconds(name, slot_count, deadline)
            if deadline
            else arguments.seconds
        ):
            output_directory = directory.resolve() / f"{name}-{arguments.seed}"
            results[name] = run_in_subprocess(
                name, output_directory, arguments.seed, seconds, deadline
            )

    with run_busy_loops(arguments.busy_loops), ThreadPoolExecutor(arguments.jobs) as executor:
        list(executor.map(run_named_scenario, range(len(names)), names))
    if skipped := [name for name in requested if name not in results]:
        print(f"skipped, for lack of root, namespaces, cores or time: {skipped}", flush=True)
    reports = [report for report in results.values() if report]
    kinds = sum((Counter(report.event_counts) for report in reports), Counter[str]())
    totals = {
        "fault_count": sum(report.fault_count for report in reports),
        "acknowledged_count": sum(report.acknowledged_count for report in reports),
        "violation_count": sum(report.violation_count for report in reports)
        + len(results)
        - len(reports),
        "skipped_scenarios": skipped,
        "unreached_failpoints": [
            name for name in find_failpoints() if f"crash_at:{name}" not in kinds
        ],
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
