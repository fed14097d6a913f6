"""Thousands of simultaneous uploads, as after an outage, with check-ins of other devices beside."""

import enum
import json
import math
import subprocess
import time
from typing import Annotated, Any

from typer import Option

from benchmarks import installation, options
from benchmarks.load.processes import START_DELAY_SECONDS, LoadPlan, LoadRun
from benchmarks.load.results import CheckFailedError, LoadResult, merge_histograms
from benchmarks.load.workloads import SLOW_LINK_KILOBITS_PER_SECOND, Burst, CheckInProbes, Cycles
from benchmarks.report import Report, print_report, summarize_burst, summarize_counts
from benchmarks.resources import create_memory_sampler, split_cpus
from fedpace.deployment.launcher import LocalCluster
from fedpace.deployment.node_files import load_node_config
from fedpace.log.etcd.supervisor import find_etcd
from fedpace.server.directory import NodeDirectory
from fedpace.transport.tls import TlsFiles

_PROBES_PER_SECOND = 200.0
_STALE_MAX_STALENESS = 2
# Probes that start in the second of the kill or in the next one count as part of the failover.
_FAILOVER_SECONDS = 2
_KILL_TIMEOUT_SECONDS = 120.0


class BurstKind(enum.StrEnum):
    FAILOVER = "failover"  # Full speed. The etcd leader, which also publishes, is killed.
    FAST = "fast"
    SLOW = "slow"  # 20 to 250 kbit/s each.
    STALE = "stale"


def measure_burst(
    kind: BurstKind = BurstKind.FAILOVER,
    expects_continue: Annotated[bool, Option("--expect/--no-expect")] = True,
    device_count: options.DeviceCount = 15_000,
    uses_tls: options.UsesTls = True,
    is_compact: options.IsCompact = True,
    node_count: options.NodeCount = 3,
    server_cpu_count: options.ServerCpuCount = 12,
    process_count: options.ProcessCount = 4,
    seed: options.Seed = 0,
    parent_directory: options.ParentDirectory = None,
    init_options: options.InitOptions = None,
) -> None:
    """Time from the first attempt to the final answer, when all devices upload at once."""
    server_cpus, load_cpus = split_cpus(server_cpu_count)
    arguments = installation.format_init_arguments(node_count, 50_000, uses_tls, init_options or [])
    if kind is BurstKind.STALE:
        arguments.append(f"--set=max_staleness={_STALE_MAX_STALENESS}")
    with installation.run_local_cluster(parent_directory, server_cpus, arguments) as cluster:
        directory, connection = cluster.directory, cluster.connection
        base = installation.fetch_check_in(connection)
        # Other devices advance the version while those of the burst are offline.
        ordinary_count = _run_ordinary_traffic(cluster, first_index=device_count)
        killed_name = _make_publisher_leader(cluster) if kind is BurstKind.FAILOVER else None
        workload = Burst(
            base,
            device_count,
            expects_continue,
            SLOW_LINK_KILOBITS_PER_SECOND if kind is BurstKind.SLOW else None,
            "too_stale" if kind is BurstKind.STALE else None,
            is_compact,
        )
        start_time, stop_path = time.time() + START_DELAY_SECONDS, directory / "stop-probes"
        plan = LoadPlan(directory, workload, start_time, process_count, load_cpus, seed)
        probes = CheckInProbes(_PROBES_PER_SECOND, 2 * device_count, stop_path)
        probe_run = LoadRun(LoadPlan(directory, probes, start_time, 1, load_cpus, seed))
        kill_seconds = math.inf
        with create_memory_sampler(lambda: installation.get_process_ids(cluster)) as memory:
            try:
                run = LoadRun(plan)
                if killed_name is not None:
                    plan.sleep_until(0)
                    _wait_for_accepted_count(cluster, ordinary_count + device_count // 4)
                    kill_seconds = time.time() - start_time
                    cluster.kill_node(killed_name)
                result = run.wait_for_result()
            finally:
                stop_path.touch()
        probe_result = probe_run.wait_for_result()
        acknowledged_count = result.counts.get("acknowledged_count", 0)
        installation.check_outcome_counts(connection, ordinary_count + acknowledged_count)
        verification = installation.verify_history(directory)
    report = summarize_counts(result) | verification | summarize_burst(result)
    report |= _summarize_probes(probe_result, max(result.latencies["upload"]) + 1, kill_seconds)
    report |= {
        "kill_seconds": None if killed_name is None else round(kill_seconds, 2),
        "peak_memory_mib": round(memory.peak),
    }
    print_report(report)


def _run_ordinary_traffic(cluster: LocalCluster, first_index: int) -> int:
    """Run light traffic until version 0 is past the smallest bound. Return the upload count."""
    workload = Cycles(1.0, rate=100.0, first_index=first_index, warm_up_seconds=0.0)
    upload_count = 0
    while _fetch_status(cluster)["version"] <= _STALE_MAX_STALENESS:
        plan = LoadPlan(cluster.directory, workload, time.time() + 1, 1, seed=upload_count)
        upload_count += LoadRun(plan).wait_for_result().counts["acknowledged_count"]
    return upload_count


def _fetch_status(cluster: LocalCluster) -> Any:
    return installation.fetch_json(cluster.connection, "admin/status")


def _wait_for_accepted_count(cluster: LocalCluster, expected_count: int) -> None:
    deadline = time.monotonic() + _KILL_TIMEOUT_SECONDS
    while installation.count_accepted_updates(cluster.connection) < expected_count:
        if time.monotonic() > deadline:
            raise CheckFailedError(f"the ledger did not reach {expected_count} updates")
        time.sleep(0.05)


def _make_publisher_leader(cluster: LocalCluster) -> str:
    """Move etcd's leadership to the publisher's node, and return its name."""
    publisher: str = _fetch_status(cluster)["publisher"]
    directory = NodeDirectory(cluster.directory / publisher)
    tls = TlsFiles(directory.credentials_directory)
    endpoints = {
        member.name: f"https://{member.host}:{member.etcd_client_port}"
        for member in load_node_config(directory).get_voters()
    }

    def run_etcdctl(endpoint: str, *arguments: str) -> bytes:
        credentials = [f"--cacert={tls.authority_path}", f"--cert={tls.certificate_path}"]
        command = [str(find_etcd().with_name("etcdctl")), *credentials, f"--key={tls.key_path}"]
        return subprocess.check_output([*command, f"--endpoints={endpoint}", *arguments])

    output = run_etcdctl(endpoints[publisher], "endpoint", "status", "--write-out=json")
    status = json.loads(output)[0]["Status"]
    if (member_id := status["header"]["member_id"]) != status["leader"]:
        run_etcdctl(",".join(endpoints.values()), "move-leader", f"{member_id:x}")
    return publisher


def _summarize_probes(result: LoadResult, stop_second: int, kill_seconds: float) -> Report:
    """Return the p99 of the probes that started during the burst, with and without the failover."""
    first_second = math.floor(min(kill_seconds, stop_second))
    outside = merge_histograms(
        [
            result.get_histogram("probe", 0, first_second),
            result.get_histogram("probe", first_second + _FAILOVER_SECONDS, stop_second),
        ]
    )
    overall = result.get_histogram("probe", 0, stop_second)
    return {
        "check_in_p99_seconds": outside.compute_percentile(99),
        "check_in_p99_with_failover_seconds": overall.compute_percentile(99),
    }
