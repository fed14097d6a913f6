"""The optional metrics of a validation report: named counters, and histograms of scores.

A score's *key* is its float32 bit pattern, mapped to an unsigned integer with the same order. Its
*bin* is `key >> BIN_SHIFT`, so the bins are fixed, logarithmic and cover every float32. A histogram
counts the scores in at most MAX_RANGE_COUNT ranges of bins. Thresholds lie among the highest
scores, so a range holds only a small share of the number of scores above it.
"""

import operator
import re
from collections.abc import Iterable, Mapping, Sequence
from typing import NewType

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

from fedpace.errors import InputError
from fedpace.protocol.reasons import Reason, RefusedError

MODEL_NAMES = ("served", "candidate")
MAX_COUNTER_COUNT = 8
MAX_RANGE_COUNT = 32
MAX_SCORE_COUNT = 1_000_000  # Per histogram.
KEY_BITS, BIN_SHIFT = 32, 12  # A bin is at most 0.05% wide.
MAX_BIN = (1 << (KEY_BITS - BIN_SHIFT)) - 1
# The coordinator derives these from the histograms, so no counter can have their names.
FALSE_ALARM_RATE, RECALL, PRECISION = ALARM_METRICS = ("false_alarm_rate", "recall", "precision")

_RANGE_DTYPE = np.dtype(("<u4", 3))
_MAX_SUM = 2**32 - 1
_SIGN_BIT, _KEY_MASK = 1 << (KEY_BITS - 1), (1 << KEY_BITS) - 1
_NAME_PATTERN = re.compile(r"[a-z][a-z0-9_]{0,23}")
_COUNTER_PATTERN = re.compile(r" *([^= ]*)=([0-9]{1,10}) *")
_RANGE_PATTERN = re.compile(r" *([0-9]{1,7})(?:-([0-9]{1,7}))?:([0-9]{1,10}) *")
# The shares to try, in percent.
_RANGE_PERCENTAGES = (5, 10, 15, 20, 30, 40, 60, 100, 1000)


# Disjoint, inclusive ranges of bins in increasing order. Each is its first bin, its last bin and
# its number of scores, as little-endian uint32, so that thousands of histograms join in one copy.
Histogram = NewType("Histogram", bytes)
Range = tuple[int, int, int]


class ModelMetrics(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """One model on one device. A higher score is more anomalous, and a counter counts rows."""

    normal_scores: Histogram | None = None
    anomaly_scores: Histogram | None = None
    counters: dict[str, int] = {}


MetricsPair = tuple[ModelMetrics, ModelMetrics]  # In the order of MODEL_NAMES.
NO_METRICS = ModelMetrics()


def build_metrics(
    normal_scores: ArrayLike, anomaly_scores: ArrayLike, counters: Mapping[str, int], row_count: int
) -> ModelMetrics:
    """`row_count` is the report's sample count. Raise InputError if a limit is exceeded."""
    try:
        counts = {name: operator.index(count) for name, count in counters.items()}
    except TypeError:
        raise InputError(f"counters must be integers, got {counters!r:.200}") from None
    _validate_counters(counts, row_count)
    return ModelMetrics(build_histogram(normal_scores), build_histogram(anomaly_scores), counts)


def build_histogram(scores: ArrayLike) -> Histogram | None:
    """Return None for no scores. NaN counts as -inf, because it exceeds no threshold either."""
    try:
        with np.errstate(over="ignore"):
            values = np.asarray(scores, np.float32).ravel()
    except (TypeError, ValueError, RuntimeError) as error:
        raise InputError(f"scores must be an array of numbers: {error}") from None
    if len(values) > MAX_SCORE_COUNT:
        raise InputError(f"a histogram can have {MAX_SCORE_COUNT} scores, got {len(values)}")
    bits = np.where(np.isnan(values), np.float32(-np.inf), values).view(np.uint32).astype(np.int64)
    keys = np.where(bits > _SIGN_BIT, _KEY_MASK - bits, bits | _SIGN_BIT)
    return _group_bins(keys >> BIN_SHIFT, np.ones_like(keys))


def sum_histograms(histograms: Iterable[Histogram | None]) -> Histogram | None:
    """Ranges overlap, so each counts in its middle bin. A sum saturates at 2**32 - 1."""
    first_bins, last_bins, counts = join_ranges(histograms)
    return _group_bins((first_bins + last_bins) // 2, counts)


def pack_ranges(ranges: ArrayLike) -> Histogram:
    return Histogram(np.array(ranges, "<u4").tobytes())


def list_ranges(histogram: Histogram | None) -> list[Range]:
    return list(map(tuple, join_ranges([histogram]).T.tolist()))


def count_ranges(histogram: Histogram) -> int:
    return len(histogram) // _RANGE_DTYPE.itemsize


def join_ranges(histograms: Iterable[Histogram | None]) -> NDArray[np.int64]:
    """Return three rows: the first bins, the last bins and the counts."""
    ranges = np.frombuffer(b"".join(filter(None, histograms)), _RANGE_DTYPE)
    return ranges.T.astype(np.int64, order="C")


def compute_bin(score: float) -> int:
    return list_ranges(build_histogram(score))[0][0]


def convert_key_to_score(key: int) -> float:
    bits = key - _SIGN_BIT if key >= _SIGN_BIT else _KEY_MASK - key
    return float(np.array(bits, np.uint32).view(np.float32))


def validate_metric_name(name: str) -> None:
    if not isinstance(name, str) or not _NAME_PATTERN.fullmatch(name):
        raise InputError(
            "a metric's name must have 1 to 24 lower-case letters, digits and underscores, and "
            f"start with a letter, got {name!r:.50}"
        )


def format_headers(pair: Sequence[ModelMetrics]) -> dict[str, str]:
    headers: dict[str, str] = {}
    for model_name, metrics in zip(MODEL_NAMES, pair, strict=True):
        texts = (
            _format_histogram(metrics.normal_scores),
            _format_histogram(metrics.anomaly_scores),
            ",".join(f"{name}={count}" for name, count in metrics.counters.items()),
        )
        headers |= dict(zip(_list_header_names(model_name), texts, strict=True))
    return {name: text for name, text in headers.items() if text}


def parse_headers(headers: Mapping[str, str], row_count: int) -> MetricsPair | None:
    """Return None for a report without metrics, or raise RefusedError."""
    return join_metrics(*(_parse_model(headers, name, row_count) for name in MODEL_NAMES))


def join_metrics(served: ModelMetrics, candidate: ModelMetrics) -> MetricsPair | None:
    return None if served == candidate == NO_METRICS else (served, candidate)


def _group_bins(bins: NDArray[np.int64], counts: NDArray[np.int64]) -> Histogram | None:
    """`bins` can repeat. Each range takes the next lower bins while it stays within its share."""
    if not len(bins):
        return None
    order = np.argsort(-bins)
    is_last = np.diff(bins[order], append=-1) != 0
    descending = bins[order][is_last]
    totals = np.append(0, np.cumsum(counts[order])[is_last])  # Of the bins before each index.
    edges = list(range(len(descending) + 1)) if len(descending) <= MAX_RANGE_COUNT else [0]
    for percentage in _RANGE_PERCENTAGES:
        if edges[-1] == len(descending):
            break
        edges = [0]
        while edges[-1] < len(descending) and len(edges) <= MAX_RANGE_COUNT:
            limit = int(totals[edges[-1]]) * (100 + percentage) // 100
            edges.append(max(int(totals.searchsorted(limit, "right")) - 1, edges[-1] + 1))
    edges[-1] = len(descending)
    starts, ends = np.array(edges[:-1]), np.array(edges[1:])
    sums = np.minimum(totals[ends] - totals[starts], _MAX_SUM)
    return pack_ranges(np.array([descending[ends - 1], descending[starts], sums]).T[::-1])


def _list_header_names(model_name: str) -> list[str]:
    suffixes = ("normal-scores", "anomaly-scores", "counters")
    return [f"fedpace-{model_name}-{suffix}" for suffix in suffixes]


def _format_histogram(histogram: Histogram | None) -> str:
    return ",".join(
        f"{first}:{count}" if first == last else f"{first}-{last}:{count}"
        for first, last, count in list_ranges(histogram)
    )


def _parse_model(headers: Mapping[str, str], model_name: str, row_count: int) -> ModelMetrics:
    *histogram_names, name = _list_header_names(model_name)
    try:
        counters = _parse_counters(headers.get(name, ""), row_count)
        histograms = []
        for name in histogram_names:
            histograms.append(_parse_histogram(headers.get(name, "")))
    except InputError as error:
        raise RefusedError(Reason.INVALID_REQUEST, f"{name}: {error}") from None
    return ModelMetrics(histograms[0], histograms[1], counters)


def _parse_counters(text: str, row_count: int) -> dict[str, int]:
    counters: dict[str, int] = {}
    for item in text.split(",") if text else ():
        if (match := _COUNTER_PATTERN.fullmatch(item)) is None or match[1] in counters:
            raise InputError(f"expected NAME=COUNT, with distinct names, got {item!r:.50}")
        counters[match[1]] = int(match[2])
    _validate_counters(counters, row_count)
    return counters


def _validate_counters(counters: Mapping[str, int], row_count: int) -> None:
    if len(counters) > MAX_COUNTER_COUNT:
        raise InputError(f"a report can have {MAX_COUNTER_COUNT} counters, got {len(counters)}")
    for name, count in counters.items():
        validate_metric_name(name)
        if name in ALARM_METRICS:
            raise InputError(f"a counter cannot have the name {name!r}, which scores determine")
        if not 0 <= count <= row_count:
            raise InputError(
                f"the counter {name!r} counts rows, so it must be from 0 to "
                f"sample_count={row_count}, got {count}"
            )


def _parse_histogram(text: str) -> Histogram | None:
    if not text:
        return None
    if len(items := text.split(",")) > MAX_RANGE_COUNT:
        raise InputError(f"a histogram can have {MAX_RANGE_COUNT} ranges, got {len(items)}")
    ranges: list[Range] = []
    for item in items:
        if (match := _RANGE_PATTERN.fullmatch(item)) is None:
            raise InputError(f"expected BIN:COUNT or FIRST-LAST:COUNT, got {item!r:.50}")
        first, last, count = int(match[1]), int(match[2] or match[1]), int(match[3])
        if not (ranges[-1][1] if ranges else -1) < first <= last <= MAX_BIN or not count:
            raise InputError(
                f"bins must increase up to {MAX_BIN}, with counts of at least 1, got {item!r}"
            )
        ranges.append((first, last, count))
    if (total := sum(count for _, _, count in ranges)) > MAX_SCORE_COUNT:
        raise InputError(f"a histogram can have {MAX_SCORE_COUNT} scores, got {total}")
    return pack_ranges(ranges)
