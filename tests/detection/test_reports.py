"""The wire form of metrics, its limits, and the threshold that a set of histograms gives."""

import numpy as np
import pytest

from fedpace.client.job import ValidationResult
from fedpace.detection.estimates import Report, find_quantile
from fedpace.errors import InputError
from fedpace.ledger import records
from fedpace.protocol import metrics
from fedpace.protocol.metrics import ModelMetrics, build_histogram, pack_ranges
from fedpace.protocol.reasons import RefusedError


def compute_quantile(histograms, rate=0.01, weights=None):
    weights = weights or [1.0] * len(histograms)
    reports = [
        Report("", weight, 16, ModelMetrics(item))
        for item, weight in zip(histograms, weights, strict=True)
    ]
    return find_quantile(reports, rate, np.inf)


def test_bins_have_the_order_of_the_scores():
    # 1.0 has the bits 0x3F800000, so its key is 0xBF800000; that of -1.0 is the complement.
    histogram = build_histogram([1.0, np.inf, -0.0, 0.0, -1.0, np.nan, -np.inf, 1e300])
    bins = 0x007FF, 0x407FF, 0x80000, 0xBF800, 0xFF800
    assert metrics.list_ranges(histogram) == list(zip(bins, bins, (2, 1, 2, 1, 2), strict=True))


def test_largest_report_survives_the_headers_and_fits_in_4_kilobytes():
    histogram = pack_ranges([(first, first + 1, 31_250) for first in range(2**20 - 64, 2**20, 2)])
    model = ModelMetrics(histogram, histogram, {c * 24: 2**32 - 1 for c in "abcdefgh"})
    headers = metrics.format_headers([model, model])
    assert metrics.parse_headers(headers, 2**32 - 1) == (model, model)
    assert sum(len(name) + len(text) + 4 for name, text in headers.items()) < 4096


def test_report_without_metrics_is_as_long_as_in_format_3():
    assert metrics.format_headers([ValidationResult(1.0, 16).build_metrics()] * 2) == {}
    record = records.ValidationReportRecord(
        1.0, 2, "m", 3.0, 4.0, 16, metrics.parse_headers({}, 16)
    )
    assert records.encode_record(record, 4)[1:] == records.encode_record(record, 3)[1:]


@pytest.mark.parametrize(
    ("suffix", "text", "expected"),
    [
        ("counters", "a=17", "from 0 to sample_count=16"),
        ("counters", "a=1,a=1", "distinct names"),
        ("counters", "a=-1", "NAME=COUNT"),
        ("counters", "<b>=1", "lower-case letters"),
        ("counters", "a" * 25 + "=1", "1 to 24"),
        ("counters", "recall=1", "scores determine"),
        ("counters", ",".join(f"{c}=1" for c in "abcdefghi"), "8 counters"),
        ("normal-scores", "12:1,", "BIN:COUNT"),
        ("normal-scores", "5-4:1", "increase"),
        ("normal-scores", "1048576:1", "increase up to 1048575"),
        ("normal-scores", "1-2:1,2:1", "increase"),
        ("anomaly-scores", "1:0", "at least 1"),
        ("anomaly-scores", "1:1000000,2:1", "1000000 scores"),
        ("anomaly-scores", ",".join(f"{i}:1" for i in range(33)), "32 ranges"),
    ],
)
def test_refusal_names_the_header_and_its_limit(suffix, text, expected):
    with pytest.raises(RefusedError, match=f"fedpace-candidate-{suffix}: .*{expected}"):
        metrics.parse_headers({f"fedpace-candidate-{suffix}": text}, 16)


@pytest.mark.parametrize(
    "fields", [{"counters": {"a": 0.5}}, {"counters": {"a": 17}}, {"normal_scores": ["x"]}]
)
def test_client_refuses_what_a_node_would(fields):
    with pytest.raises(InputError):
        ValidationResult(1.0, 16, **fields).build_metrics()


@pytest.mark.parametrize(
    "transform",
    [
        lambda x: x,
        lambda x: 1e-20 * np.exp(x),
        lambda x: 1e20 * np.exp(3 * x),
        lambda x: x - 100,
        lambda x: 1 / (1 + np.exp(-x)),
    ],
    ids=["logit", "tiny", "huge", "offset", "probability"],
)
@pytest.mark.parametrize("row_count", [32, 500])
def test_threshold_needs_no_knowledge_of_the_scale(transform, row_count):
    scores = transform(np.random.default_rng(0).normal(size=(500, row_count)))
    quantile = compute_quantile(list(map(build_histogram, scores)))
    assert np.mean(scores > quantile.score) == pytest.approx(0.01, rel=0.1)
    assert max(quantile.sampling_error, quantile.resolution_error) < 0.1


def test_devices_count_by_their_weight_and_not_by_their_rows():
    many, few = build_histogram(np.linspace(1, 2, 10_000)), build_histogram(np.linspace(2, 3, 100))
    # The devices with few rows have a quarter of the weight, and 40% of their scores exceed 2.6.
    quantile = compute_quantile([many, few] * 50, 0.1, [3.0, 1.0] * 50)
    assert quantile.score == pytest.approx(2.6, abs=0.01)


def test_few_absurd_devices_do_not_move_the_threshold():
    honest = list(map(build_histogram, np.random.default_rng(1).lognormal(size=(1000, 32))))
    expected = compute_quantile(honest).score
    high = [pack_ranges([(2**20 - 1, 2**20 - 1, 1_000_000)]), build_histogram([1e9] * 16)] * 8
    low = [pack_ranges([(0, 99, 1_000_000)])] * 4
    quantile = compute_quantile(honest + high + low)
    assert (quantile.outlier_count, quantile.score) == (16, pytest.approx(expected, rel=0.01))


def test_unusual_device_within_the_range_of_the_others_is_no_outlier():
    scores = np.random.default_rng(2).lognormal(size=(1000, 32))
    scores[:3] = np.quantile(scores, 0.9995)
    quantile = compute_quantile(list(map(build_histogram, scores)))
    assert np.mean(scores > quantile.score) == pytest.approx(0.01, rel=0.02)


@pytest.mark.parametrize("scores", [[1.0] * 100, [0.0] * 95 + [1.0] * 5, [np.inf], [np.nan]])
def test_equal_scores_have_no_threshold(scores):
    assert compute_quantile([build_histogram(scores)] * 500).resolution_error >= 1
