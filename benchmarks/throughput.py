"""Full cycles against a deployment on this machine, and optionally against Flower."""

import time
from pathlib import Path
from typing import Annotated

from typer import Option

from benchmarks import installation, options
from benchmarks.flower.measure import measure_flower
from benchmarks.load.processes import START_DELAY_SECONDS, LoadPlan, LoadRun
from benchmarks.load.workloads import Cycles
from benchmarks.report import print_report, summarize_counts, summarize_cycles
from benchmarks.resources import (
    create_memory_sampler,
    measure_cpu_seconds,
    measure_own_cpu_seconds,
    split_cpus,
)

# Flower's best of 32, 64, 128 and 256 streams, from 2, 4 and 8 client processes.
_FLOWER_CLIENT_COUNT = 64
_MAX_FLOWER_PROCESS_COUNT = 8


def measure_throughput(
    node_count: options.NodeCount = 1,
    server_cpu_count: options.ServerCpuCount = 2,
    duration_seconds: options.DurationSeconds = 10,
    device_count: options.DeviceCount = 120_000,
    parameter_count: options.ParameterCount = 50_000,
    concurrency: options.Concurrency = 256,
    rate: options.Rate = None,
    reconnects: options.Reconnects = True,
    splits_connection: Annotated[
        bool, Option("--two-connections", help="Close the connection between download and upload.")
    ] = False,
    resumes_session: Annotated[
        bool, Option("--resume", help="TLS 1.2, and a cycle's second connection resumes its first.")
    ] = False,
    uses_tls: options.UsesTls = True,
    is_compact: options.IsCompact = True,
    audit_stride: options.AuditStride = 1,
    process_count: options.ProcessCount = 2,
    seed: options.Seed = 0,
    parent_directory: options.ParentDirectory = None,
    init_options: options.InitOptions = None,
    peer_python: Annotated[
        Path | None, Option(help="An interpreter that has Flower; measures it on the same CPUs.")
    ] = None,
) -> None:
    """Cycles per second, latency, CPU and memory; then every receipt and `verify`."""
    server_cpus, load_cpus = split_cpus(server_cpu_count)
    workload = Cycles(
        duration_seconds,
        device_count,
        concurrency,
        rate,
        reconnects,
        is_compact=is_compact,
        splits_connection=splits_connection,
        resumes_session=resumes_session,
    )
    arguments = installation.format_init_arguments(node_count, parameter_count, uses_tls)
    with installation.run_local_cluster(
        parent_directory, server_cpus, [*arguments, *(init_options or [])]
    ) as cluster:
        process_ids = installation.get_process_ids(cluster)
        start_time = time.time() + START_DELAY_SECONDS + workload.warm_up_seconds
        plan = LoadPlan(
            cluster.directory, workload, start_time, process_count, load_cpus, seed, audit_stride
        )
        run = LoadRun(plan)
        with (
            create_memory_sampler(lambda: process_ids) as memory,
            installation.create_backlog_sampler(cluster.connection) as backlog,
        ):
            plan.sleep_until(0)
            start_cpu_seconds = measure_cpu_seconds(process_ids)
            start_own_seconds = measure_own_cpu_seconds(process_ids)
            plan.sleep_until(duration_seconds)
            own_seconds = measure_own_cpu_seconds(process_ids) - start_own_seconds
            cpu_seconds = measure_cpu_seconds(process_ids) - start_cpu_seconds
        result = run.wait_for_result()
        acknowledged_count = result.counts["acknowledged_count"]
        installation.check_outcome_counts(cluster.connection, acknowledged_count)
        verification = installation.verify_history(cluster.directory)
    cycle_count = result.get_histogram("cycle", 0, duration_seconds).count_samples()
    report = summarize_counts(result) | verification | summarize_cycles(result, 0, duration_seconds)
    report |= {
        "load_cpu_ms_per_cycle": round(result.counts["load_cpu_ms"] / acknowledged_count, 3),
        "cpu_ms_per_cycle": round(1000 * cpu_seconds / cycle_count, 3),
        "ledger_cpu_ms_per_cycle": round(1000 * own_seconds / cycle_count, 3),
        "peak_memory_mib": round(memory.peak),
        "peak_backlog_count": round(backlog.peak),
    }
    if peer_python is not None:
        report |= measure_flower(
            peer_python,
            server_cpu_count=server_cpu_count,
            parameter_count=parameter_count,
            duration_seconds=duration_seconds,
            process_count=min(len(load_cpus), _MAX_FLOWER_PROCESS_COUNT),
            client_count=_FLOWER_CLIENT_COUNT,
        )
    print_report(report)
