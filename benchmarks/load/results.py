"""Counters and latency histograms that add up across processes and machines."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from typing import TypeVar

import msgspec

# A bucket is 1% wide, and a percentile is reported as its bucket's upper bound.
_LOG_BUCKET_RATIO = math.log(1.01)
_MINIMUM_SECONDS = 1e-6

_Key = TypeVar("_Key")


class CheckFailedError(Exception):
    """The coordinator gave a wrong answer, so the benchmark has no valid figure."""


class Histogram(msgspec.Struct):
    buckets: dict[int, int] = {}

    def add_sample(self, seconds: float) -> None:
        bucket = math.ceil(math.log(max(seconds, _MINIMUM_SECONDS)) / _LOG_BUCKET_RATIO)
        self.buckets[bucket] = self.buckets.get(bucket, 0) + 1

    def count_samples(self) -> int:
        return sum(self.buckets.values())

    def compute_percentile(self, percent: float) -> float | None:
        remaining_count = math.ceil(self.count_samples() * percent / 100)
        for bucket, count in sorted(self.buckets.items()):
            remaining_count -= count
            if remaining_count <= 0:
                return round(math.exp(bucket * _LOG_BUCKET_RATIO), 4)
        return None


class LoadResult(msgspec.Struct):
    """`latencies[name][second]` holds the operations that ended in that second of the run.

    Seconds of the warm-up are negative.
    """

    counts: dict[str, int] = {}
    latencies: dict[str, dict[int, Histogram]] = {}

    def add_count(self, name: str, count: int = 1) -> None:
        self.counts[name] = self.counts.get(name, 0) + count

    def add_latency(self, name: str, end_seconds: float, latency_seconds: float) -> None:
        histograms, second = self.latencies.setdefault(name, {}), math.floor(end_seconds)
        if second not in histograms:
            histograms[second] = Histogram()
        histograms[second].add_sample(latency_seconds)

    def get_histogram(self, name: str, start: float = 0, stop: float = math.inf) -> Histogram:
        """Return the latencies of the operations that ended in seconds `start` to `stop`."""
        histograms = self.latencies.get(name, {}).items()
        return merge_histograms(value for second, value in histograms if start <= second < stop)


def merge_histograms(histograms: Iterable[Histogram]) -> Histogram:
    return Histogram(_add_counts(histogram.buckets for histogram in histograms))


def _add_counts(mappings: Iterable[dict[_Key, int]]) -> dict[_Key, int]:
    total: Counter[_Key] = Counter()
    for mapping in mappings:
        total.update(mapping)
    return dict(total)


def merge_results(results: list[LoadResult]) -> LoadResult:
    groups: defaultdict[tuple[str, int], list[Histogram]] = defaultdict(list)
    for result in results:
        for name, histograms in result.latencies.items():
            for second, histogram in histograms.items():
                groups[name, second].append(histogram)
    merged = LoadResult(_add_counts(result.counts for result in results))
    for (name, second), group in groups.items():
        merged.latencies.setdefault(name, {})[second] = merge_histograms(group)
    return merged
