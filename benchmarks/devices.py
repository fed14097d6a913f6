"""Memory and restart time with millions of distinct devices and a tiny model."""

import time
from functools import partial
from typing import Annotated

from typer import Option

from benchmarks import installation, options
from benchmarks.generated_devices import generate_devices, label_devices
from benchmarks.load.processes import START_DELAY_SECONDS, LoadPlan, LoadRun
from benchmarks.load.workloads import Enrollment
from benchmarks.report import print_report, summarize_counts
from benchmarks.resources import create_memory_sampler, measure_cpu_seconds, split_cpus

_VERIFIED_VERSION_COUNT = 50


def measure_devices(
    device_count: options.DeviceCount = 10_000_000,
    known_count: Annotated[
        int,
        Option("--known", min=0, help="Labelled devices at the start. Half of the load is theirs."),
    ] = 0,
    relabelled_count: Annotated[
        int, Option("--relabel", min=0, help="Devices that get another label before the load.")
    ] = 0,
    node_count: options.NodeCount = 1,
    process_count: options.ProcessCount = 3,
    audit_stride: options.AuditStride = 100,
    parent_directory: options.ParentDirectory = None,
    init_options: options.InitOptions = None,
) -> None:
    """Every device uploads once to a 64-parameter model; then a node is killed and restarted."""
    arguments = [f"--nodes={node_count}", "--parameter-count=64", *(init_options or [])]
    prepare = partial(generate_devices, first_index=device_count // 2, device_count=known_count)
    with installation.run_local_cluster(
        parent_directory, split_cpus(0)[0], arguments, prepare
    ) as cluster:
        with create_memory_sampler(lambda: installation.get_process_ids(cluster)) as memory:
            label_seconds = label_devices(cluster.directory, relabelled_count, "firmware")
            plan = LoadPlan(
                cluster.directory,
                Enrollment(device_count),
                time.time() + START_DELAY_SECONDS,
                process_count,
                audit_stride=audit_stride,
            )
            result = LoadRun(plan).wait_for_result()
            cpu_seconds = measure_cpu_seconds(installation.get_process_ids(cluster))
            name, kill_seconds = next(iter(cluster.processes)), time.monotonic()
            cluster.kill_node(name)
            cluster.start_node(name)
            cluster.wait_until_ready()
            restart_seconds = time.monotonic() - kill_seconds
        seal_count = cluster.get_log_path(name).read_text().count('"sealed"')
        status = installation.fetch_json(cluster.connection, "admin/status")
        installation.check_outcome_counts(cluster.connection, device_count)
        verification = installation.verify_last_versions(cluster.directory, _VERIFIED_VERSION_COUNT)
    latencies = result.get_histogram("acknowledgement")
    report = summarize_counts(result) | verification
    report |= {
        "device_count": status["device_count"],
        "label_seconds": round(label_seconds, 1),
        "seal_count": seal_count,
        "uploads_per_second": round(device_count / len(result.latencies["acknowledgement"])),
        "acknowledgement_p99_seconds": latencies.compute_percentile(99),
        "acknowledgement_max_seconds": latencies.compute_percentile(100),
        "cpu_ms_per_upload": round(1000 * cpu_seconds / device_count, 3),
        "peak_memory_mib": round(memory.peak),
        "restart_seconds": round(restart_seconds, 1),
    }
    print_report(report)
