"""Turns load results into the figures that a benchmark prints."""

import json
from collections.abc import Mapping

from benchmarks.load.results import CheckFailedError, LoadResult

Report = dict[str, object]

_PERCENTILES = (("p50", 50), ("p99", 99), ("max", 100))


def summarize_counts(result: LoadResult) -> Report:
    return {"lost_count": 0, "pending_count": 0} | dict(sorted(result.counts.items()))


def summarize_cycles(result: LoadResult, start_second: int, stop_second: int) -> Report:
    """Return the rate and latencies of the operations that ended in the given seconds."""
    cycle_count = result.get_histogram("cycle", start_second, stop_second).count_samples()
    report: Report = {"cycles_per_second": round(cycle_count / (stop_second - start_second), 1)}
    for name in ("acknowledgement", "check_in", "cycle"):
        histogram = result.get_histogram(name, start_second, stop_second)
        for label, percent in _PERCENTILES:
            report[f"{name}_{label}_seconds"] = histogram.compute_percentile(percent)
    return report


def summarize_burst(result: LoadResult) -> Report:
    """Return the percentiles of the time from an upload's first attempt to its final answer."""
    histogram = result.get_histogram("upload")
    return {
        f"{label}_seconds": histogram.compute_percentile(value) for label, value in _PERCENTILES
    }


def print_report(report: Mapping[str, object]) -> None:
    """Print one JSON line, then fail if an acknowledged update was lost or never resolved."""
    print(json.dumps(report), flush=True)
    for name in ("lost_count", "pending_count"):
        if report.get(name):
            raise CheckFailedError(f"expected {name}=0, got {report[name]}")
