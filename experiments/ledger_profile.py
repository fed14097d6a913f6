"""Runs the throughput benchmark's load, and reports where each process's time goes.

    python -m experiments.ledger_profile --server-cpus 16 --processes 16 --concurrency 1000
    python -m experiments.ledger_profile --nodes 3 --server-cpus 12 --rate 400 --kill

It checks every download, every acknowledgement, the ledger's count and every twentieth final
receipt, but replays no version. See journal/ledger-path.md.
"""

import argparse
import contextlib
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path

import psutil

from benchmarks import installation
from benchmarks.load.processes import START_DELAY_SECONDS, LoadPlan, LoadRun
from benchmarks.load.workloads import Cycles
from benchmarks.resources import split_cpus
from benchmarks.timing.spans import BUCKETS_PER_OCTAVE


def list_process_tree(process_id):
    root = psutil.Process(process_id)
    return [root, *root.children(recursive=True)]


def read_counters(process_ids, server_cpus, load_cpus):
    """Return seconds so far. `loop_wait` is the ledger's event loop in the kernel's run queue."""
    seconds = Counter()
    for process_id in process_ids:
        for process in list_process_tree(process_id):
            with contextlib.suppress(psutil.NoSuchProcess):
                name = "ledger" if process.pid == process_id else process.name()
                seconds[name.removeprefix("fedpace-")] += sum(process.cpu_times()[:2])
        running, waiting, _ = Path(f"/proc/{process_id}/schedstat").read_text().split()
        seconds.update(loop=int(running) / 1e9, loop_wait=int(waiting) / 1e9)
    times = psutil.cpu_times(percpu=True)
    seconds["server_idle"] = sum(times[cpu].idle + times[cpu].iowait for cpu in server_cpus)
    seconds["load_idle"] = sum(times[cpu].idle + times[cpu].iowait for cpu in load_cpus)
    seconds["steal"] = sum(times[cpu].steal for cpu in {*server_cpus, *load_cpus})
    return seconds


def pin_nodes_separately(process_ids, cpus):
    count = len(cpus) // len(process_ids)
    for index, process_id in enumerate(process_ids):
        for process in list_process_tree(process_id):
            for thread in process.threads():
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(thread.id, cpus[index * count : (index + 1) * count])


def profile_process(py_spy, process_id, duration_seconds, line_count):
    """Return the functions that held the GIL in the most samples, with their callees."""
    with tempfile.NamedTemporaryFile("r") as file:
        options = f"record -p {process_id} -d {duration_seconds} -r 100 -F -g -f raw"
        subprocess.run([py_spy, *options.split(), "-o", file.name], capture_output=True)
        counts, total_count = Counter(), 0
        for line in file:
            stack, count = line.rsplit(" ", 1)
            frames = re.sub(r" \(.*?\)", "", stack.split("runners.py")[-1]).split(";")
            counts.update(dict.fromkeys(frames[1:] or ["loop"], int(count)))
            total_count += int(count)
    shares = (f"{name} {100 * n / total_count:.1f}" for name, n in counts.most_common(line_count))
    return f"GIL held {total_count / duration_seconds:.0f}%: " + ", ".join(shares)


def record_spans(path):
    """Make every node that starts from now on append its spans to `path`."""
    start_process = subprocess.Popen

    def start_with_spans(command, **options):
        if command[:3] == [sys.executable, "-m", "fedpace"] and "serve" in command:
            command = [sys.executable, "-m", "benchmarks.timing.spans", path, *command[3:]]
        return start_process(command, **options)

    subprocess.Popen = start_with_spans


def summarize_spans(lines, start_time, stop_time):
    """Return each span's rate, and its mean in milliseconds."""
    durations = defaultdict(Counter)
    for line in map(json.loads, lines):
        if start_time <= line.get("second", line.get("start")) < stop_time:
            if "name" in line:
                durations[line["name"]][line["end"] - line["start"]] += 1
            for name, buckets in line.get("buckets", {}).items():
                for bucket, count in buckets.items():
                    durations[name][2 ** (int(bucket) / BUCKETS_PER_OCTAVE)] += count
    return ", ".join(
        f"{name} {counts.total() / (stop_time - start_time):.0f}/s "
        f"{1000 * sum(counts.elements()) / counts.total():.0f}"
        for name, counts in sorted(durations.items())
    )


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {"nodes": 1, "server-cpus": 0, "processes": 2, "concurrency": 1000, "rate": 0}
    defaults |= {"duration": 8, "parameters": 50_000, "devices": 120_000, "lines": 40}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    for name in ("keep-alive", "no-tls", "check-ins", "kill", "timeline", "spans"):
        parser.add_argument(f"--{name}", action="store_true")
    parser.add_argument("--init", action="append", default=[])
    parser.add_argument("--directory", type=Path)
    parser.add_argument("--py-spy")
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    duration_seconds, rate = arguments.duration, arguments.rate or None
    server_cpus, load_cpus = split_cpus(arguments.server_cpus)
    workload = Cycles(
        duration_seconds,
        arguments.devices,
        arguments.concurrency,
        rate,
        reconnects=not arguments.keep_alive,
        is_compact=True,
        uploads=not arguments.check_ins,
    )
    options = installation.format_init_arguments(
        arguments.nodes, arguments.parameters, not arguments.no_tls, arguments.init
    )
    spans_file = tempfile.NamedTemporaryFile("r")  # noqa: SIM115
    if arguments.spans:
        record_spans(spans_file.name)
    with installation.run_local_cluster(arguments.directory, server_cpus, options) as cluster:
        if arguments.kill:
            if arguments.server_cpus:
                pin_nodes_separately(installation.get_process_ids(cluster), server_cpus)
            cluster.kill_node(list(cluster.processes)[-1])
        process_ids = installation.get_process_ids(cluster)
        start_time = time.time() + START_DELAY_SECONDS + workload.warm_up_seconds
        plan = LoadPlan(
            cluster.directory, workload, start_time, arguments.processes, load_cpus, audit_stride=20
        )
        run = LoadRun(plan)
        plan.sleep_until(0)
        start_seconds = read_counters(process_ids, server_cpus, load_cpus)
        if arguments.py_spy:
            print(
                profile_process(arguments.py_spy, process_ids[0], duration_seconds, arguments.lines)
            )
        plan.sleep_until(duration_seconds)
        seconds = read_counters(process_ids, server_cpus, load_cpus) - start_seconds
        elapsed_seconds = time.time() - start_time
        result = run.wait_for_result()
        acknowledged_count = result.counts.get("acknowledged_count", 0)
        installation.check_outcome_counts(cluster.connection, acknowledged_count)
    assert not (result.counts.get("lost_count") or result.counts.get("pending_count"))
    if arguments.spans:
        print(summarize_spans(spans_file, start_time, start_time + duration_seconds))
    print("cores:", *(f"{name}={value / elapsed_seconds:.2f}" for name, value in seconds.items()))
    for name in ["check_in"] if arguments.check_ins else ["check_in", "acknowledgement"]:
        histogram = result.get_histogram(name, 0, duration_seconds)
        values = (1000 * histogram.compute_percentile(percent) for percent in (50, 99, 100))
        print(f"{name} ms: p50={{:.0f}} p99={{:.0f}} max={{:.0f}}".format(*values))
        if arguments.timeline:
            histograms = (result.get_histogram(name, i, i + 1) for i in range(duration_seconds))
            print(" max:", *(round(1000 * item.compute_percentile(100)) for item in histograms))
    rate = result.get_histogram("cycle", 0, duration_seconds).count_samples() / duration_seconds
    print(f"ledger_us={1e6 * seconds['ledger'] / elapsed_seconds / rate:.0f} rate={rate:.0f}")


if __name__ == "__main__":
    main()
