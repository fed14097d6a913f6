"""`python -m tests.faults`: run fault scenarios in parallel, and print the totals as JSON."""

import argparse
import contextlib
import json
import os
import queue
import shutil
import subprocess
import sys
import tempfile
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
from tests.faults.suite import DEFAULT_SCENARIOS, ROTATING_SCENARIOS, SCENARIOS
from tests.support.watchdog import kill_process_tree

_CORES = sorted(os.sched_getaffinity(0))
_CORES_PER_JOB = 3
# What a scenario may take besides its load: start, last fault, receipts, export, replay and checks.
_OVERHEAD_SECONDS, _OVERHEAD_RATIO = 600.0, 0.8


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m tests.faults", description=__doc__)
    parser.add_argument("scenarios", nargs="*", help=f"any of: {', '.join(SCENARIOS)}")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, help="load per scenario; default: its own")
    parser.add_argument(
        "--rotate",
        metavar="COMMIT",
        help="a hexadecimal hash that selects one scenario and the seed",
    )
    parser.add_argument("--jobs", type=int, default=max(len(_CORES) // _CORES_PER_JOB, 1))
    parser.add_argument("--busy-loops", type=int, default=0, help="per core, to saturate the CPU")
    parser.add_argument("--output-directory", type=Path, help="for histories and node logs")
    parser.add_argument("--in-process", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.rotate:
        arguments.scenarios, arguments.seed = select_by_commit(arguments.rotate)
    if unknown := [name for name in arguments.scenarios if not expand_name(name)]:
        parser.error(f"unknown scenarios: {unknown}")
    arguments.scenarios = [item for name in arguments.scenarios for item in expand_name(name)]
    return arguments


def expand_name(name: str) -> list[str]:
    """Return the scenario of that name, or the parts `name.PART` of a group."""
    return [item for item in SCENARIOS if name in (item, item.partition(".")[0])]


def select_by_commit(commit_hash: str) -> tuple[list[str], int]:
    """Return the scenarios and the seed, so that a repeated run of a commit is the same test."""
    seed, index = divmod(int(commit_hash[:6], 16), len(ROTATING_SCENARIOS))
    return [ROTATING_SCENARIOS[index]], seed


def run_in_subprocess(
    name: str, directory: Path, seed: int, seconds: float, cores: list[int]
) -> Report | None:
    """Return None if the scenario crashed or timed out."""
    directory.mkdir(parents=True)
    command = [sys.executable, "-m", "tests.faults", name, "--in-process", f"--seed={seed}"]
    command += [f"--seconds={seconds}", f"--output-directory={directory}"]
    # Namespaces also keep parallel scenarios from choosing the same ports.
    prefix = UNSHARE_COMMAND if is_isolation_available() else []
    os.sched_setaffinity(0, cores)  # Only this thread's, which the child inherits.
    with subprocess.Popen(prefix + command) as process:
        try:
            process.wait(_OVERHEAD_SECONDS + (1 + _OVERHEAD_RATIO) * seconds)
        except subprocess.TimeoutExpired:
            kill_process_tree(psutil.Process(process.pid))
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
        for core in _CORES * count_per_core:
            process = stack.enter_context(subprocess.Popen([sys.executable, "-c", code]))
            stack.callback(process.kill)
            os.sched_setaffinity(process.pid, [core])
        yield


def is_supported(name: str) -> bool:
    scenario = SCENARIOS[name]
    return (
        scenario.exclusive_core_count <= len(_CORES)
        and all(map(shutil.which, scenario.required_programs))
        and (not scenario.is_isolated or is_isolation_available())
    )


def run_scenarios(
    arguments: argparse.Namespace, names: list[str], directory: Path, core_sets: list[list[int]]
) -> list[Report | None]:
    """Run one scenario at a time on each of `core_sets`."""
    free_sets: queue.SimpleQueue[list[int]] = queue.SimpleQueue()
    for cores in core_sets:
        free_sets.put(cores)

    def run_named_scenario(name: str) -> Report | None:
        seconds, cores = arguments.seconds or SCENARIOS[name].seconds, free_sets.get()
        try:
            output_directory = directory.resolve() / f"{name}-{arguments.seed}"
            return run_in_subprocess(name, output_directory, arguments.seed, seconds, cores)
        finally:
            free_sets.put(cores)

    with ThreadPoolExecutor(max(len(core_sets), 1)) as executor:
        return list(executor.map(run_named_scenario, names))


def run_suite(arguments: argparse.Namespace) -> int:
    requested = arguments.scenarios or list(DEFAULT_SCENARIOS)
    names = list(filter(is_supported, requested))
    directory = arguments.output_directory or Path(tempfile.mkdtemp(prefix="fedpace-faults-"))
    print(f"seed {arguments.seed}, output in {directory}", flush=True)
    results: list[Report | None] = []
    with run_busy_loops(arguments.busy_loops):
        for count in sorted({SCENARIOS[name].exclusive_core_count for name in names}):
            core_sets = [_CORES] * arguments.jobs
            if count:
                core_sets = [
                    _CORES[end - count : end] for end in range(len(_CORES), count - 1, -count)
                ]
            group = [name for name in names if SCENARIOS[name].exclusive_core_count == count]
            results += run_scenarios(arguments, group, directory, core_sets)
    if skipped := [name for name in requested if name not in names]:
        print(f"skipped, for lack of root, namespaces, programs or cores: {skipped}", flush=True)
    reports = [report for report in results if report]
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
