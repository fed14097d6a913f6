"""Detection metrics from which a check can tell which weights and which reports a result is of.

A model's scores are uniform within a range that its digest selects. Each report on a candidate adds
1 to a base-4 digit of its own in the counters, so their sums show how often it was counted.
"""

import random
import struct
import zlib
from collections import Counter
from collections.abc import Mapping

FALSE_ALARM_RATE = 0.2
SERVED_COUNTER, OVERFLOW_COUNTER = "served", "overflow"
_BASE, _DIGIT_COUNT, _COUNTER_COUNT = 4, 15, 14
# A counter is at most the sample count.
METRICS_SAMPLE_COUNT = _BASE**_DIGIT_COUNT
_SCORE_COUNT, _RANGE_BIN_COUNT, _RANGE_COUNT = 32, 2048, 64


def compute_bin(score: float) -> int:
    """`score` is positive."""
    return (int.from_bytes(struct.pack(">f", score)) | 0x80000000) >> 12


def compute_alarm_share(digest: str, threshold: float) -> float:
    """Return the share of the scores of the weights with `digest` that are above `threshold`."""
    bins = _get_bins(digest)
    return min(max((bins.stop - 1 - compute_bin(threshold)) / len(bins), 0), 1)


def format_metric_headers(
    served_digest: str, candidate_digest: str, report_index: int, generator: random.Random
) -> dict[str, str]:
    headers = {"fedpace-served-counters": f"{SERVED_COUNTER}=1"}
    [(name, count)] = encode_report_index(report_index).items()
    headers["fedpace-candidate-counters"] = f"{name}={count}"
    for model, digest in (("served", served_digest), ("candidate", candidate_digest)):
        bins = sorted(generator.sample(_get_bins(digest), _SCORE_COUNT))
        headers[f"fedpace-{model}-normal-scores"] = ",".join(f"{item}:1" for item in bins)
    return headers


def encode_report_index(report_index: int) -> dict[str, int]:
    counter_index, digit_index = divmod(report_index, _DIGIT_COUNT)
    if counter_index >= _COUNTER_COUNT:
        return {OVERFLOW_COUNTER: 1}
    return {f"digits_{counter_index}": _BASE**digit_index}


def decode_report_indexes(counters: Mapping[str, int]) -> Counter[int]:
    """Return how often each report index is in the sums."""
    counts = Counter[int]()
    for index in range(_COUNTER_COUNT * _DIGIT_COUNT):
        [(name, count)] = encode_report_index(index).items()
        counts[index] = counters.get(name, 0) // count % _BASE
    return +counts


def _get_bins(digest: str) -> range:
    start = compute_bin(1.0) + _RANGE_BIN_COUNT * (zlib.adler32(digest.encode()) % _RANGE_COUNT)
    return range(start, start + _RANGE_BIN_COUNT)
