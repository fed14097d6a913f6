"""What a long history costs a node: memory per seal, and the time to restore its copies."""

import shutil
import time
from functools import partial
from typing import Annotated

import psutil
from typer import Option

from benchmarks import installation, options
from benchmarks.generated_history import generate_history
from benchmarks.load.processes import START_DELAY_SECONDS, LoadPlan, LoadRun
from benchmarks.load.workloads import Cycles
from benchmarks.report import print_report, summarize_counts
from benchmarks.resources import split_cpus
from fedpace.deployment.launcher import LocalCluster

_SMALL_MODEL = "--parameter-count=256"
_SAMPLE_COUNT = 10
_POLL_SECONDS = 0.1
_WARM_UP_SECONDS = 5.0
_RESTARTED_NODE = "node3"


def measure_seals(
    duration_seconds: options.DurationSeconds = 600,
    parent_directory: options.ParentDirectory = None,
    init_options: options.InitOptions = None,
) -> None:
    """One embedded node seals as often as it can; its memory is sampled ten times."""
    settings = ["minimum_interval_seconds=0", "maximum_interval_seconds=0.001", "seal_bytes=1024"]
    arguments = [_SMALL_MODEL, *(f"--set={item}" for item in settings), *(init_options or [])]
    workload = Cycles(duration_seconds, device_count=500, rate=40, warm_up_seconds=0)
    with installation.run_local_cluster(parent_directory, split_cpus(0)[0], arguments) as cluster:
        plan, samples = _create_plan(cluster, workload), []
        run = LoadRun(plan)
        for index in range(1, _SAMPLE_COUNT + 1):
            plan.sleep_until(index * duration_seconds / _SAMPLE_COUNT)
            samples.append(_sample_node(cluster, "node1"))
        result = run.wait_for_result()
        verification = installation.verify_history(cluster.directory)
    print_report(summarize_counts(result) | verification | {"samples": samples})


def measure_repair(
    seal_count: Annotated[int, Option("--seals", min=1)] = 104,
    records_per_seal: Annotated[int, Option(min=1)] = 3300,
    duration_seconds: options.DurationSeconds = 120,
    rate: options.Rate = 300,
    parent_directory: options.ParentDirectory = None,
) -> None:
    """With a generated history and under load, one of three nodes restarts: intact, then empty."""
    prepare = partial(generate_history, seal_count=seal_count, records_per_seal=records_per_seal)
    cpus, arguments = split_cpus(0)[0], ["--nodes=3", _SMALL_MODEL]
    with installation.run_local_cluster(parent_directory, cpus, arguments, prepare) as cluster:
        installation.run_command("node", "wait", cluster.directory)
        plan = _create_plan(cluster, Cycles(duration_seconds, rate=rate, warm_up_seconds=0))
        run = LoadRun(plan)
        plan.sleep_until(_WARM_UP_SECONDS)
        report = {
            "intact_disk": _restart_node(cluster, erases_disk=False),
            "empty_disk": _restart_node(cluster, erases_disk=True),
            "was_under_load_throughout": time.time() < plan.start_time + duration_seconds,
        }
        result = run.wait_for_result()
        verification = installation.verify_history(cluster.directory)
    print_report(summarize_counts(result) | verification | report)


def _create_plan(cluster: LocalCluster, workload: Cycles) -> LoadPlan:
    return LoadPlan(cluster.directory, workload, time.time() + START_DELAY_SECONDS, process_count=1)


def _sample_node(cluster: LocalCluster, name: str) -> dict[str, float]:
    resident_bytes = psutil.Process(cluster.processes[name].pid).memory_info().rss
    return {
        "seal_count": cluster.get_log_path(name).read_text().count('"sealed"'),
        "memory_mib": round(resident_bytes / 2**20, 1),
    }


def _restart_node(cluster: LocalCluster, *, erases_disk: bool) -> dict[str, float]:
    """Return the time from serving until the node has confirmed all its copies."""
    cluster.kill_node(_RESTARTED_NODE)
    if erases_disk:
        shutil.rmtree(cluster.directory / _RESTARTED_NODE / "data")
    cluster.start_node(_RESTARTED_NODE)
    cluster.wait_until_ready()
    start_seconds = time.monotonic()
    while True:
        node = installation.fetch_json(cluster.connection, "admin/status")["nodes"][_RESTARTED_NODE]
        if node is not None and not node["storage"]["is_repairing"]:
            return {
                "walk_seconds": round(time.monotonic() - start_seconds, 1),
                "repaired_count": node["storage"]["repaired_count"],
            }
        time.sleep(_POLL_SECONDS)
