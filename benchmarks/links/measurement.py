"""One run of a case: the figures of its closed loop and of its arrivals, with checked answers."""

import contextlib
import multiprocessing
import os
import shutil
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Annotated

import psutil
from typer import Argument, BadParameter, Option

from benchmarks import installation, options
from benchmarks.links.cases import BYTES_PER_MEGABIT, CASES, Case, parse_case
from benchmarks.links.network import CappedNetwork
from benchmarks.links.nodes import CappedCluster
from benchmarks.links.workload import WARM_UP_SECONDS, LinkLoad
from benchmarks.load.processes import START_DELAY_SECONDS, LoadPlan, LoadRun
from benchmarks.load.results import CheckFailedError, LoadResult, merge_results
from benchmarks.overload import check_accepted_count, compute_longest_interval
from benchmarks.report import Report, print_report, summarize_counts
from benchmarks.resources import measure_cpu_seconds, pin_to_cpus, split_cpus
from benchmarks.timing import report as timing_report
from tests.faults.injection.isolation import UNSHARE_COMMAND, is_isolation_available

CASE_HELP = f"One of {', '.join(CASES)}, and any `,FIELD=VALUE` of benchmarks/links/cases.py."
_ISOLATION_VARIABLE = "BENCHMARK_IS_ISOLATED"


def measure_links(
    case_text: Annotated[str, Argument(metavar="CASE", help=CASE_HELP)] = "jobs",
    server_cpu_count: options.ServerCpuCount = 0,
    process_count: options.ProcessCount = 2,
    seed: options.Seed = 0,
    records_spans: Annotated[
        bool, Option("--spans", help="Print for what requests and steps waited in the nodes.")
    ] = False,
    log_directory: Annotated[Path | None, Option(help="Copy the nodes' logs there.")] = None,
    parent_directory: options.ParentDirectory = None,
    init_options: options.InitOptions = None,
) -> None:
    """Goodput and the intervals between versions on full links. Needs root, `tc` and `nft`."""
    try:
        case = parse_case(case_text)
    except ValueError as error:
        raise BadParameter(str(error)) from None
    _enter_private_namespaces()
    server_cpus, load_cpus = split_cpus(server_cpu_count)
    with contextlib.ExitStack() as stack:
        name = stack.enter_context(tempfile.TemporaryDirectory(dir=parent_directory))
        directory, spans_path = Path(name, "installation"), Path(name, "spans.jsonl")
        network = stack.enter_context(contextlib.closing(CappedNetwork(Path(name), case)))
        arguments = _format_init_arguments(case, network) + (init_options or [])
        installation.initialize_installation(directory, arguments)
        if log_directory:
            stack.callback(shutil.copytree, directory / "logs", log_directory, dirs_exist_ok=True)
        with pin_to_cpus(server_cpus):
            cluster = CappedCluster(directory, network, spans_path if records_spans else None)
            stack.enter_context(cluster)
        start_time = time.time() + START_DELAY_SECONDS + WARM_UP_SECONDS + case.closed_loop_seconds
        plan = LoadPlan(directory, LinkLoad(case), start_time, process_count, load_cpus, seed)
        stack.callback(_kill_load_processes)
        with network.cap_links():
            report = _run_load(case, plan, cluster, network)
        cluster.check_processes()
        check_accepted_count(cluster, report.get("acknowledged_count", 0))
        if records_spans:
            lines = timing_report.read_lines(spans_path)
            window = [start_time + second for second in list(_list_phases(case).values())[-1]]
            timing_report.print_request_spans(lines, *window)
            timing_report.print_steps({"nodes": lines}, *window)
        print_report(report | installation.verify_last_versions(directory, 2))
        for name in list(cluster.processes):
            cluster.kill_node(name)


def _enter_private_namespaces() -> None:
    """Restart this command, unless it already is the child of the namespaces' init process."""
    if os.environ.get(_ISOLATION_VARIABLE):
        return
    if not is_isolation_available():
        raise CheckFailedError("this benchmark needs root, unshare, iproute2 and e2fsprogs")
    os.environ.pop("PYTHONPATH", None)  # --server-source must not select the generator's code.
    os.environ[_ISOLATION_VARIABLE] = "1"
    os.execvp(UNSHARE_COMMAND[0], [*UNSHARE_COMMAND, sys.executable, *sys.orig_argv[1:]])


def _kill_load_processes() -> None:
    """After an error, they would retry for minutes."""
    for process in multiprocessing.active_children():
        process.kill()


def _format_init_arguments(case: Case, network: CappedNetwork) -> list[str]:
    arguments = [
        f"--hosts={','.join(network.hosts[: case.node_count])}",
        f"--node-set=worker_count={case.worker_count}",
        f"--set=minimum_interval_seconds={case.interval_seconds}",
        f"--set=maximum_interval_seconds={case.interval_seconds}",
    ]
    return installation.format_init_arguments(case.node_count, case.value_count, True, arguments)


def _list_phases(case: Case) -> dict[str, tuple[int, int]]:
    """Return the first and the last second of each measurement."""
    phases = {"closed_loop": (-case.closed_loop_seconds, 0)}
    if case.load_factor:
        phases["open_loop"] = case.settling_seconds, case.settling_seconds + case.open_loop_seconds
    return phases


def _run_load(case: Case, plan: LoadPlan, cluster: CappedCluster, network: CappedNetwork) -> Report:
    publisher = installation.fetch_json(cluster.connection, "admin/status")["publisher"]
    phases, counters = _list_phases(case), {}

    def inject_fault() -> None:
        plan.sleep_until(case.settling_seconds if case.load_factor else 0)
        cluster.inject_fault(case.fault, publisher or "node1")

    with network.enter_namespace(network.device_index):
        run = LoadRun(plan)
    with cluster.probe_nodes(plan.start_time), ThreadPoolExecutor(1) as executor:
        fault = executor.submit(inject_fault)
        for second in sorted({second for phase in phases.values() for second in phase}):
            plan.sleep_until(second)
            counters[second] = network.read_counters() + _read_cpu_counters(cluster)
        result = run.wait_for_result()
        fault.result()
    result = merge_results([result, cluster.probe_results])
    report: Report = {"link_limit": round(case.compute_link_limit(), 1)}
    times = [item - plan.start_time for item in cluster.version_times.values()]
    for name, (start, stop) in phases.items():
        figures = _summarize_requests(case, result, start, stop)
        figures |= _summarize_resources(case, counters[stop] - counters[start])
        # The gap of the arrivals includes their first seconds.
        figures["version_gap_seconds"] = compute_longest_interval(times, min(start, 0), stop)
        report[name] = figures
    seconds = range(max(result.latencies.get("cycle", [0])) + 1)
    counts = [result.get_histogram("cycle", item, item + 1).count_samples() for item in seconds]
    return report | {"acknowledgements_by_second": counts} | summarize_counts(result)


def _read_cpu_counters(cluster: CappedCluster) -> Counter[str]:
    times, cpus = psutil.cpu_times(percpu=True), os.sched_getaffinity(0)
    return Counter(
        seconds=time.monotonic(),
        idle=sum(times[cpu].idle + times[cpu].iowait for cpu in cpus),
        stolen=sum(times[cpu].steal for cpu in cpus),
        nodes=measure_cpu_seconds(installation.get_process_ids(cluster)),
    )


def _summarize_requests(case: Case, result: LoadResult, start: int, stop: int) -> Report:
    def compute_rate(name: str) -> float:
        return result.get_histogram(name, start, stop).count_samples() / (stop - start)

    figures: Report = {"rate": round(compute_rate("cycle"), 2)}
    figures["limit_share"] = round(compute_rate("cycle") / case.compute_link_limit(), 2)
    for name in ("wait", "download", "probe_failure"):
        figures[f"{name}_rate"] = round(compute_rate(name), 2)
    for name in ("check_in", "download", "acknowledgement", "probe"):
        histogram = result.get_histogram(name, start, stop)
        figures[f"{name}_p50_p99_seconds"] = [histogram.compute_percentile(p) for p in (50, 99)]
    return figures


def _summarize_resources(case: Case, counters: Counter[str]) -> Report:
    seconds = counters["seconds"]
    link_bytes = seconds * sum(case.list_link_megabits()) * BYTES_PER_MEGABIT
    figures = {
        "inbound_share": counters["in"] / link_bytes,
        "outbound_share": counters["out"] / link_bytes,
        "drop_share": counters["drops"] / max(counters["packets"] + counters["drops"], 1),
        "node_cores": counters["nodes"] / seconds,
        "idle_cores": counters["idle"] / seconds,
        "stolen_cores": counters["stolen"] / seconds,
    }
    return {name: round(value, 3) for name, value in figures.items()}
