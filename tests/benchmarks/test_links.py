"""The limits and shares that the benchmark of capped links reports."""

import pytest

from benchmarks.links.cases import parse_case
from benchmarks.links.comparison import format_rows
from benchmarks.overload import compute_longest_interval

_LINK_BYTES = 12_500_000 * 1448 / 1514  # TCP's payload in 100 Mbit/s.


@pytest.mark.parametrize(
    ("text", "link_count", "job_bytes"),
    [
        ("jobs", 3, 400_000),  # A download and two copies leave.
        ("jobs,capped_directions=in", 3, 300_000),
        ("reconnection", 3, 300_000),
        ("reconnection,capped_directions=out", 3, 200_000),
        ("jobs,node_count=1", 1, 200_000),
        ("slow-node,value_count=5000", 4.5, 40_000),
    ],
)
def test_link_limit_counts_the_busier_capped_direction(text, link_count, job_bytes):
    expected = link_count * _LINK_BYTES / job_bytes
    assert parse_case(text).compute_link_limit() == pytest.approx(expected)


@pytest.mark.parametrize("text", ["job", "jobs,megabit=20", "jobs,fault=crash", "jobs,queue_ms"])
def test_misspelled_case_is_refused(text):
    with pytest.raises(ValueError, match=r"job|megabit|crash|queue_ms"):
        parse_case(text)


def test_candidate_with_a_slow_closed_loop_does_not_lower_the_capacity():
    def create_report(closed_loop_rate, rate):
        figures = {"rate": rate, "limit_share": rate / 100, "version_gap_seconds": 4}
        return {"closed_loop": {"rate": closed_loop_rate}, "open_loop": figures}

    rows = format_rows({"reference": [create_report(80, 8)], "candidate": [create_report(40, 40)]})
    assert rows == ["reference | 8.0 | 8 | 10 | 4.0", "candidate | 40.0 | 40 | 50 | 4.0"]


def test_longest_interval_includes_the_time_after_the_last_version():
    assert compute_longest_interval([-1, 6, 2, 31], 0, 30) == 24
