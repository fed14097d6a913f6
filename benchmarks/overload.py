"""More new connections than a deployment on this machine can serve, and how it refuses them."""

import enum
import time
from collections.abc import Iterable
from itertools import pairwise

from benchmarks import installation, options
from benchmarks.load.processes import START_DELAY_SECONDS, LoadPlan, LoadRun
from benchmarks.load.results import CheckFailedError
from benchmarks.load.workloads import CheckInBurst, Cycles, Workload
from benchmarks.report import Report, print_report, summarize_counts
from benchmarks.resources import create_memory_sampler, split_cpus
from fedpace.deployment.launcher import LocalCluster

_TIMEOUT_SECONDS = 10.0


class OverloadKind(enum.StrEnum):
    CYCLES = "cycles"  # At `rate`, with one attempt each.
    CHECK_INS = "check-ins"  # The same, with only the check-in.
    MINUTE = "minute"  # All devices check in at once, and retry.


def measure_overload(
    kind: OverloadKind = OverloadKind.CYCLES,
    rate: options.Rate = 2000,
    duration_seconds: options.DurationSeconds = 60,
    device_count: options.DeviceCount = 120_000,
    uses_tls: options.UsesTls = True,
    is_compact: options.IsCompact = True,
    node_count: options.NodeCount = 1,
    server_cpu_count: options.ServerCpuCount = 2,
    process_count: options.ProcessCount = 4,
    audit_stride: options.AuditStride = 1,
    parent_directory: options.ParentDirectory = None,
    init_options: options.InitOptions = None,
) -> None:
    """Goodput, the time until a refusal, and the longest interval between versions."""
    server_cpus, load_cpus = split_cpus(server_cpu_count)
    arguments = installation.format_init_arguments(node_count, 50_000, uses_tls, init_options or [])
    workload: Workload = CheckInBurst(device_count)
    if kind is not OverloadKind.MINUTE:
        workload = Cycles(
            duration_seconds,
            device_count,
            rate=rate,
            reconnects=True,
            is_compact=is_compact,
            attempt_timeout_seconds=_TIMEOUT_SECONDS,
            uploads=kind is OverloadKind.CYCLES,
        )
    with installation.run_local_cluster(parent_directory, server_cpus, arguments) as cluster:
        start_time = time.time() + 2 * START_DELAY_SECONDS
        plan = LoadPlan(
            cluster.directory, workload, start_time, process_count, load_cpus, 0, audit_stride
        )
        with create_memory_sampler(lambda: installation.get_process_ids(cluster)) as memory:
            result = LoadRun(plan).wait_for_result()
        report = summarize_counts(result) | {"peak_memory_mib": round(memory.peak)}
        if kind is OverloadKind.CYCLES:
            report |= _check_versions(cluster, start_time, duration_seconds)
            check_accepted_count(cluster, result.counts["acknowledged_count"])
    served_count = result.get_histogram("cycle", 0, duration_seconds).count_samples()
    if kind is not OverloadKind.MINUTE:
        report["cycles_per_second"] = round(served_count / duration_seconds, 1)
    for name in ("cycle", "refusal"):
        for label, percent in (("p50", 50), ("p99", 99), ("max", 100)):
            report[f"{name}_{label}_seconds"] = result.get_histogram(name).compute_percentile(
                percent
            )
    print_report(report)


def check_accepted_count(cluster: LocalCluster, acknowledged_count: int) -> None:
    """The ledger may hold more updates, since an upload that failed may have been accepted."""
    accepted_count = installation.count_accepted_updates(cluster.connection)
    if accepted_count < acknowledged_count:
        raise CheckFailedError(f"{acknowledged_count=}, but the ledger has {accepted_count=}")


def compute_longest_interval(times: Iterable[float], start_time: float, stop_time: float) -> float:
    """Return the longest part of `start_time` to `stop_time` without any of `times`."""
    bounds = [start_time, *sorted(item for item in times if start_time < item < stop_time)]
    return round(max(later - earlier for earlier, later in pairwise([*bounds, stop_time])), 2)


def _check_versions(cluster: LocalCluster, start_time: float, duration_seconds: int) -> Report:
    versions = installation.fetch_json(cluster.connection, "admin/versions?count=1000")
    times = (item["time_seconds"] for item in versions)
    seconds = compute_longest_interval(times, start_time, start_time + duration_seconds)
    report: Report = {"max_version_interval_seconds": seconds}
    return report | installation.verify_last_versions(cluster.directory, 5)
