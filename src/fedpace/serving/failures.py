"""Tests whether a candidate fails on more devices than the served weights do.

A failure gives no loss, so the estimates omit it. Jobs and reports also fail at random, so once
failures are suspicious, a candidate needs a likelihood ratio that rules out a surplus of them.
The ratio carries over to the next trial, which is therefore no new chance. See
journal/failure-shares.md.
"""

import math
from collections.abc import Iterable
from typing import NamedTuple

from fedpace.serving.state import FailureHistory, FailureKind, ServingGate

# The share of the devices on which the alternative hypothesis lets the candidate fail. Probes are
# costly, so for them it rises by the second multiple of the served weights' failure share.
_HARMED_SHARE, _PROBE_NOISE_RATIO = 0.075, 0.5
# Of the likelihood ratio. The upper limit bounds the reports that a repaired candidate needs.
_ACCEPTED_RATIO, _MAX_RATIO = 0.05, 100.0
_MIN_SERVED_SHARE = 0.005  # It limits the ratio's factor for one failure to 16.
_MAX_SERVED_SHARE = 0.8  # Beyond it, too few devices remain for a comparison.
_MIN_EXPECTED_COUNT = 0.05  # If the served weights explain fewer failures, one is a surplus.
_SUSPECT_NORMAL_VALUE, _BOUND_NORMAL_VALUE, _WORSE_NORMAL_VALUE = 1.5, 2.0, 2.5
_WORSE_COUNT = 6  # By chance, so many are all in one of two arms in 1 of 64 trials.
_SERVED_WINDOW_COUNT, _LEVEL_WINDOW_COUNT = 1024, 256
MAX_REFUSAL_LEVEL = 0.25  # Further refusals are not logged, which bounds their records' rate.


class FailureCount(NamedTuple):
    failed_count: float
    total_count: float

    @property
    def share(self) -> float:
        return self.failed_count / self.total_count if self.total_count else 0.0

    @property
    def variance(self) -> float:
        """Of `share`."""
        return self.share * (1 - self.share) / max(self.total_count, 1.0)

    def add_count(self, other: "FailureCount") -> "FailureCount":
        return FailureCount(
            self.failed_count + other.failed_count, self.total_count + other.total_count
        )


class FailureTest(NamedTuple):
    """`served` includes the earlier trials, and so does `ratio`, which is 1 without a suspicion."""

    served: FailureCount
    candidate: FailureCount
    ratio: float = 1.0
    is_suspect: bool = False
    is_unexplained: bool = False  # The candidate has failures, and the served weights do not.

    @property
    def is_worse(self) -> bool:
        return self.candidate.failed_count >= _WORSE_COUNT and _is_share_higher(
            self.candidate, self.served, _WORSE_NORMAL_VALUE
        )

    @property
    def is_undecided(self) -> bool:
        return self.is_suspect and self.ratio > _ACCEPTED_RATIO


def count_true(flags: Iterable[bool]) -> FailureCount:
    values = list(flags)
    return FailureCount(sum(values), len(values))


def compare_failures(
    gate: ServingGate, kind: FailureKind, served: FailureCount, candidate: FailureCount
) -> FailureTest:
    """`served` and `candidate` are the counts of the open trial."""
    history = gate.failures.get(kind) or FailureHistory()
    served = served.add_count(FailureCount(*history.served))
    if served.share > _MAX_SERVED_SHARE:
        return FailureTest(served, candidate)
    if kind == FailureKind.LOST_PROBE:  # Every fleet loses some jobs.
        has_surplus = _is_share_higher(candidate, served, _SUSPECT_NORMAL_VALUE)
    else:
        share = max(0.0, served.share - _BOUND_NORMAL_VALUE * math.sqrt(served.variance))
        deviation = math.sqrt(candidate.total_count * share * (1 - share))
        max_count = share * candidate.total_count + _SUSPECT_NORMAL_VALUE * deviation
        # Reports are cheap, and a small sample of them shows no surplus by itself.
        max_count = 0.0 if kind == FailureKind.NON_FINITE_REPORT else max_count
        has_surplus = candidate.failed_count > max_count
    if not (has_surplus or history.ratio != 1 or _is_level_high(kind, history.level, served)):
        return FailureTest(served, candidate)
    is_unexplained = (
        kind != FailureKind.LOST_PROBE
        and candidate.failed_count > 0
        and served.share * candidate.total_count < _MIN_EXPECTED_COUNT
    )
    ratio = _compute_ratio(kind, served.share, candidate, history.ratio)
    return FailureTest(served, candidate, ratio, True, is_unexplained)


def record_tests(
    gate: ServingGate,
    tests: dict[FailureKind, FailureTest],
    *,
    is_accepted: bool,
    is_decisive: bool,
) -> None:
    """With `is_decisive`, only the failures have withheld the trial's candidate."""
    for kind, test in tests.items():
        history, served = gate.failures.setdefault(kind, FailureHistory()), test.served
        if is_accepted:  # Failures that the candidate has repaired must not excuse later ones.
            is_repaired = _is_share_higher(served, test.candidate, _BOUND_NORMAL_VALUE)
            served = test.candidate if is_repaired else served.add_count(test.candidate)
        scale = _SERVED_WINDOW_COUNT / max(served.total_count, _SERVED_WINDOW_COUNT)
        history.served = scale * served.failed_count, scale * served.total_count
        # A small fleet needs several trials to rule out a surplus.
        least_ratio = _ACCEPTED_RATIO if is_decisive and test.is_undecided else 1.0
        history.ratio = 1.0 if is_accepted else max(least_ratio, min(test.ratio, _MAX_RATIO))


def record_jobs(gate: ServingGate, kind: FailureKind, count: FailureCount) -> None:
    """Add ordinary jobs to the level. Their weights are close to those of the next candidate."""
    if count.failed_count or kind in gate.failures:
        history = gate.failures.setdefault(kind, FailureHistory())
        weight = count.total_count / (count.total_count + _LEVEL_WINDOW_COUNT)
        history.level += weight * (count.share - history.level)


def get_failure_level(gate: ServingGate, kind: FailureKind) -> float:
    return gate.failures[kind].level if kind in gate.failures else 0.0


def are_jobs_failing(gate: ServingGate) -> bool:
    """Return whether the next candidate may fail on more devices than the served weights do."""
    return any(
        history.ratio != 1 or _is_level_high(kind, history.level, FailureCount(*history.served))
        for kind, history in gate.failures.items()
        if kind != FailureKind.NON_FINITE_REPORT
    )


def _is_level_high(kind: FailureKind, level: float, served: FailureCount) -> bool:
    if kind == FailureKind.FAILED_PROBE and level >= MAX_REFUSAL_LEVEL / 2:
        return True  # The level may omit refusals.
    jobs = FailureCount(2 * _LEVEL_WINDOW_COUNT * level, 2 * _LEVEL_WINDOW_COUNT)
    return level - served.share > _BOUND_NORMAL_VALUE * math.sqrt(jobs.variance + served.variance)


def _is_share_higher(first: FailureCount, second: FailureCount, normal_value: float) -> bool:
    if not (first.total_count and second.total_count):
        return False
    share = first.add_count(second).share
    variance = max(0.0, share * (1 - share)) * (1 / first.total_count + 1 / second.total_count)
    return first.share - second.share > normal_value * math.sqrt(variance)


def _compute_ratio(
    kind: FailureKind, served_share: float, candidate: FailureCount, earlier_ratio: float
) -> float:
    """Return the likelihood of a surplus over that of none. Only products are bit-exact."""
    share, harmed_share = max(served_share, _MIN_SERVED_SHARE), _HARMED_SHARE
    if kind != FailureKind.NON_FINITE_REPORT:
        harmed_share += _PROBE_NOISE_RATIO * share
    failure_factor = 1 + harmed_share * (1 - share) / share
    ratio, failed_count = earlier_ratio, round(candidate.failed_count)
    # In this order, the product leaves the range of a float only if the result does.
    for _ in range(round(candidate.total_count) - failed_count):
        while failed_count and ratio < 1:
            ratio, failed_count = ratio * failure_factor, failed_count - 1
        ratio *= 1 - harmed_share
    return min(math.prod([failure_factor] * failed_count, start=ratio), _MAX_RATIO)
