"""Benchmarks over several machines. Their clocks must agree to a fraction of a second."""

import json
import time
from pathlib import Path
from typing import Annotated

import msgspec
import psutil
from typer import Argument, Option

from benchmarks import installation, options
from benchmarks.load.processes import LoadPlan, LoadRun
from benchmarks.load.results import LoadResult, merge_results
from benchmarks.load.workloads import Burst, Cycles
from benchmarks.report import print_report, summarize_burst, summarize_counts, summarize_cycles
from benchmarks.resources import create_memory_sampler, measure_cpu_seconds
from fedpace.deployment.connection import load_connection

_Directory = Annotated[Path, Argument(help="The installation, or its admin/ directory.")]
_OutputPath = Annotated[Path, Argument(help="Where to write the result, for `report`.")]
_MachineIndex = Annotated[int, Option(min=0, help="Of this load machine.")]
_MachineCount = Annotated[int, Option(min=1, help="Load machines.")]


def initialize_cluster(directory: Path, init_options: options.InitOptions = None) -> None:
    """`fedpace init` with the benchmark settings. Copy each node's directory to its machine."""
    installation.initialize_installation(directory, init_options or [])


def generate_load(
    directory: _Directory,
    output_path: _OutputPath,
    start_time: options.StartTime,
    machine_index: _MachineIndex = 0,
    machine_count: _MachineCount = 1,
    duration_seconds: options.DurationSeconds = 30,
    device_count: options.DeviceCount = 120_000,
    concurrency: options.Concurrency = 256,
    rate: options.Rate = None,
    reconnects: options.Reconnects = False,
    process_count: options.ProcessCount = 2,
    seed: options.Seed = 0,
    audit_stride: options.AuditStride = 1,
) -> None:
    """Send this machine's share of the cycles. Rate and concurrency are totals over machines."""
    plan = LoadPlan(
        directory,
        Cycles(duration_seconds, device_count, concurrency, rate, reconnects),
        start_time,
        process_count,
        seed=seed,
        audit_stride=audit_stride,
        machine_index=machine_index,
        machine_count=machine_count,
    )
    run = LoadRun(plan)
    with installation.create_backlog_sampler(load_connection(directory)) as backlog:
        plan.sleep_until(duration_seconds)
    result = run.wait_for_result()
    if machine_index == 0:
        result.add_count("peak_backlog_count", round(backlog.peak))
    output_path.write_bytes(msgspec.json.encode(result))
    print_report(summarize_counts(result) | summarize_cycles(result, 0, duration_seconds))


def generate_burst(
    directory: _Directory,
    output_path: _OutputPath,
    start_time: options.StartTime,
    machine_index: _MachineIndex = 0,
    machine_count: _MachineCount = 1,
    device_count: options.DeviceCount = 15_000,
    process_count: options.ProcessCount = 2,
) -> None:
    """Send this machine's share of a burst, with `Expect`. Devices are a total over machines."""
    base = installation.fetch_check_in(load_connection(directory))
    plan = LoadPlan(
        directory,
        Burst(base, device_count, expects_continue=True),
        start_time,
        process_count,
        machine_index=machine_index,
        machine_count=machine_count,
    )
    result = LoadRun(plan).wait_for_result()
    output_path.write_bytes(msgspec.json.encode(result))
    print_report(summarize_counts(result) | summarize_burst(result))


def monitor_node(
    process_id: int, start_time: options.StartTime, duration_seconds: options.DurationSeconds = 30
) -> None:
    """Print the busy cores of a node's process tree and of its machine, and its peak memory."""
    with create_memory_sampler(lambda: [process_id]) as memory:
        time.sleep(max(0.0, start_time - time.time()))
        start_cpu_seconds = measure_cpu_seconds([process_id])
        machine_percent = sum(psutil.cpu_percent(duration_seconds, percpu=True))
        cpu_seconds = measure_cpu_seconds([process_id]) - start_cpu_seconds
    report = {
        "node_cores": round(cpu_seconds / duration_seconds, 2),
        "machine_cores": round(machine_percent / 100, 2),
        "peak_memory_mib": round(memory.peak),
    }
    print(json.dumps(report))


def check_cluster(
    directory: Path,
    version_count: Annotated[int, Option("--versions", min=1, help="Replay at least these.")] = 5,
) -> None:
    """After a load: replay the last versions, and print how many updates the ledger holds."""
    connection = load_connection(directory)
    report = {"accepted_count": installation.count_accepted_updates(connection)}
    print_report(report | installation.verify_last_versions(directory, version_count))


def report_results(
    paths: Annotated[list[Path], Argument(help="The results of all load machines.")],
    stop_second: Annotated[int | None, Option(min=1, help="Omit it for a burst.")] = None,
    start_second: int = 0,
) -> None:
    """Merge results, and print the figures of the given seconds."""
    results = [msgspec.json.decode(path.read_bytes(), type=LoadResult) for path in paths]
    result = merge_results(results)
    if stop_second is None:
        figures = summarize_burst(result)
    else:
        figures = summarize_cycles(result, start_second, stop_second)
    print_report(summarize_counts(result) | figures)
