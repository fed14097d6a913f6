"""Prints where the time of seconds START_SECOND to STOP_SECOND of a run went.

    python -m benchmarks.timing.report DIRECTORY START_TIME START_SECOND STOP_SECOND

DIRECTORY has one subdirectory per machine. That of a node is named `node1`, `node2`, ... and holds
`machine.jsonl` and `spans.jsonl`. That of a load machine holds `machine.jsonl` and `result.json`.
"""

import json
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from itertools import pairwise
from pathlib import Path

import msgspec
import numpy as np
import typer

from benchmarks.load.results import LoadResult, merge_results
from benchmarks.timing.spans import BUCKETS_PER_OCTAVE

_MINIMUM_PRINTED_RATE = 0.03


def read_lines(path: Path) -> list[dict]:
    """Skip the last line if it is incomplete, as after a kill."""
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


def format_quantiles(values: Iterable[float], percents: Sequence[float] = (50, 90, 100)) -> str:
    quantiles = np.percentile(list(values) or [math.nan], percents, method="inverted_cdf")
    return " / ".join(f"{float(f'{value:.3g}'):g}" for value in quantiles)


def compute_rates(samples: list[dict], start_time: float, stop_time: float) -> Counter[str]:
    """Return each counter's change per second, and the peak memory."""
    samples = [sample for sample in samples if start_time - 0.1 <= sample["time"] < stop_time + 0.1]
    first, last = samples[0], samples[-1]
    seconds = last["time"] - first["time"]
    rates = Counter({name: (last[name] - first.get(name, 0)) / seconds for name in last})
    rates["used_memory_mib"] = max(sample["used_memory_mib"] for sample in samples)
    rates["retransmitted_percent"] = 100 * rates["RetransSegs"] / (rates["OutSegs"] or 1)
    del rates["time"]
    return rates


def print_requests(result: LoadResult, start_second: int, stop_second: int) -> None:
    print(dict(sorted(result.counts.items())))
    print("Clients: count per second; p50 / p90 / p99 / maximum in seconds")
    names = sorted(name for name in result.latencies if "@" not in name)
    for name in names:
        histogram = result.get_histogram(name, start_second, stop_second)
        times = " / ".join(str(histogram.compute_percentile(item)) for item in (50, 90, 99, 100))
        print(f"  {name}: {histogram.count_samples() / (stop_second - start_second):.0f}; {times}")
    for name in {"cycle", "upload", "refusal"}.intersection(names):
        seconds = range(max(result.latencies[name]) + 1)
        histograms = [result.get_histogram(name, second, second + 1) for second in seconds]
        print(f"  {name} counts by second:", *(item.count_samples() for item in histograms))
        print(f"  {name} p99 by second:", *(item.compute_percentile(99) for item in histograms))


def print_machines(rates: dict[str, Counter[str]], title: str) -> None:
    print(f"{title}, per second: mean; minimum / p50 / p90 / maximum of {len(rates)} machines")
    for name in sorted(set().union(*rates.values())):
        values = [item[name] for item in rates.values()]
        if max(values) >= _MINIMUM_PRINTED_RATE:
            print(f"  {name}: {np.mean(values):.2f}; {format_quantiles(values, (0, 50, 90, 100))}")


def print_nodes(rates: dict[str, Counter[str]], result: LoadResult) -> None:
    columns = "busy", "steal", "idle", "cpu:ledger", "cpu:etcd", "received_mb", "disk_busy"
    print("By node:", *columns, "; count, p50, p99, maximum of check-ins and uploads, whole run")
    for name, item in rates.items():
        cells = [f"{item[column]:.2f}" for column in columns]
        for operation in ("check_in", "upload_update"):
            histogram = result.get_histogram(f"{operation}@{int(name.removeprefix('node')) - 1}")
            times = (histogram.compute_percentile(percent) for percent in (50, 99, 100))
            cells += [";", histogram.count_samples(), *times] if histogram.buckets else []
        print(f"  {name}:", *cells)


def print_request_spans(lines: list[dict], start_time: float, stop_time: float) -> None:
    buckets = defaultdict[str, Counter[str]](Counter)
    for line in lines:
        if start_time <= line.get("second", 0) < stop_time:
            for name, counts in line["buckets"].items():
                buckets[name].update(counts)
    print("In the nodes: count per second; mean; p50 / p90 / p99 in ms")
    for name, counts in sorted(buckets.items()):
        bounds = [1000 * 2 ** (int(bucket) / BUCKETS_PER_OCTAVE) for bucket in counts]
        values = np.repeat(bounds, list(counts.values()))
        rate, times = len(values) / (stop_time - start_time), format_quantiles(values, (50, 90, 99))
        print(f"  {name}: {rate:.0f}; {values.mean():.1f}; {times}")


def print_steps(lines: dict[str, list[dict]], start_time: float, stop_time: float) -> None:
    spans = [line | {"node": node} for node in lines for line in lines[node] if "name" in line]
    spans = [span for span in spans if span["end"] > start_time and span["start"] < stop_time]
    print("Steps: count, of which cancelled; p50 / p90 / maximum in seconds")
    for name in sorted({span["name"] for span in spans}):
        group = [span for span in spans if span["name"] == name]
        times = format_quantiles(span["end"] - span["start"] for span in group)
        print(f"  {name}: {len(group)}, {sum(not span['is_finished'] for span in group)}; {times}")
    ends = sorted(span["end"] for span in spans if span["name"] == "step/store")
    print("  between versions:", format_quantiles(last - first for first, last in pairwise(ends)))
    for name, key in (("step/sums/local", "node"), ("step/sums/call", "holder")):
        quantiles, last_holders = [], Counter[str]()
        for step in (span for span in spans if span["name"] == "step/sums"):
            offsets = {
                span[key]: span["end"] - step["start"]
                for span in spans
                if span["name"] == name and step["start"] <= span["start"] < step["end"]
            }
            if offsets:
                quantiles.append(np.percentile(list(offsets.values()), (50, 90, 100)))
                last_holders[max(offsets, key=offsets.__getitem__)] += 1
        medians = np.median(quantiles or [[math.nan]], axis=0).round(2)
        print(f"  {name} ended at 50% / 90% / all holders, median step:", *medians)
        print("    last:", dict(last_holders.most_common(5)))


def print_run(directory: Path, start_time: float, start_second: int, stop_second: int) -> None:
    window = start_time + start_second, start_time + stop_second
    paths = sorted(directory.glob("*/result.json"))
    result = merge_results([msgspec.json.decode(p.read_bytes(), type=LoadResult) for p in paths])
    print_requests(result, start_second, stop_second)
    spans = {path.parent.name: read_lines(path) for path in directory.glob("*/spans.jsonl")}
    rates = {
        path.parent.name: compute_rates(read_lines(path), *window)
        for path in sorted(directory.glob("*/machine.jsonl"))
    }
    # A killed node is left out.
    node_rates = {name: item for name, item in rates.items() if item["cpu:ledger"] > 0.05}
    print_machines(node_rates, "Nodes")
    print_machines({path.parent.name: rates[path.parent.name] for path in paths}, "Load")
    print_nodes(node_rates, result)
    print_request_spans([line for lines in spans.values() for line in lines], *window)
    print_steps(spans, *window)


if __name__ == "__main__":
    typer.run(print_run)
