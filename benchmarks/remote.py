"""Benchmarks over several machines. Their clocks must agree to a fraction of a second."""

from pathlib import Path
from typing import Annotated

import msgspec
from typer import Argument, BadParameter, Option

from benchmarks import installation, options
from benchmarks.load.processes import LoadPlan, LoadRun
from benchmarks.load.results import LoadResult, merge_results
from benchmarks.load.workloads import (
    SLOW_LINK_KILOBITS_PER_SECOND,
    Burst,
    CheckInProbes,
    Cycles,
    Workload,
)
from benchmarks.report import print_report, summarize_burst, summarize_counts, summarize_cycles
from benchmarks.timing.workloads import LatenciesByNode, PopulationCheckIns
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
    reconnects: options.Reconnects = True,
    is_compact: options.IsCompact = True,
    process_count: options.ProcessCount = 2,
    seed: options.Seed = 0,
    audit_stride: options.AuditStride = 1,
    job_fraction: Annotated[
        float | None,
        Option(min=0, max=1, help="Send check-ins at --rate, and run this share of their jobs."),
    ] = None,
    resumes_session: Annotated[
        bool, Option("--resume", help="With --job-fraction: resume TLS 1.2 sessions.")
    ] = False,
) -> None:
    """Send this machine's share of the cycles. Rate and concurrency are totals over machines."""
    workload: Workload = Cycles(
        duration_seconds, device_count, concurrency, rate, reconnects, is_compact=is_compact
    )
    if job_fraction is not None:
        if rate is None:
            raise BadParameter("--job-fraction needs --rate")
        workload = PopulationCheckIns(
            duration_seconds, device_count, rate, job_fraction, resumes_session
        )
    plan = LoadPlan(
        directory,
        LatenciesByNode(workload),
        start_time,
        process_count,
        seed=seed,
        audit_stride=audit_stride,
        machine_index=machine_index,
        machine_count=machine_count,
    )
    run, peak_backlog_count = LoadRun(plan), 0.0
    if machine_index == 0:  # Each status request asks every node.
        with installation.create_backlog_sampler(load_connection(directory)) as backlog:
            plan.sleep_until(duration_seconds)
        peak_backlog_count = backlog.peak
    result = run.wait_for_result()
    result.add_count("peak_backlog_count", round(peak_backlog_count))
    output_path.write_bytes(msgspec.json.encode(result))
    print_report(summarize_counts(result) | summarize_cycles(result, 0, duration_seconds))


def generate_burst(
    directory: _Directory,
    output_path: _OutputPath,
    start_time: options.StartTime,
    machine_index: _MachineIndex = 0,
    machine_count: _MachineCount = 1,
    device_count: options.DeviceCount = 15_000,
    is_compact: options.IsCompact = True,
    is_slow: Annotated[bool, Option("--slow", help="Links of 20 to 250 kbit/s.")] = False,
    audit_stride: options.AuditStride = 1,
    process_count: options.ProcessCount = 2,
) -> None:
    """Send this machine's share of a burst, with `Expect`. Devices are a total over machines."""
    base = installation.fetch_check_in(load_connection(directory))
    link_speeds = SLOW_LINK_KILOBITS_PER_SECOND if is_slow else None
    plan = LoadPlan(
        directory,
        LatenciesByNode(Burst(base, device_count, True, link_speeds, is_compact=is_compact)),
        start_time,
        process_count,
        audit_stride=audit_stride,
        machine_index=machine_index,
        machine_count=machine_count,
    )
    result = LoadRun(plan).wait_for_result()
    output_path.write_bytes(msgspec.json.encode(result))
    print_report(summarize_counts(result) | summarize_burst(result))


def generate_probes(
    directory: _Directory,
    start_time: options.StartTime,
    duration_seconds: options.DurationSeconds = 10,
    rate: options.Rate = None,
) -> None:
    """Check in with other devices beside a burst, and print the p99 of each second and of all."""
    probes = CheckInProbes(rate or 100, 1 << 30, directory / "stop-probes", duration_seconds)
    result = LoadRun(LoadPlan(directory, probes, start_time, 1)).wait_for_result()
    histograms = [histogram for _, histogram in sorted(result.latencies["probe"].items())]
    print_report(
        {
            "check_in_p99_seconds": result.get_histogram("probe").compute_percentile(99),
            "by_second": [histogram.compute_percentile(99) for histogram in histograms],
        }
    )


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
