"""Tests whether a candidate fails on more devices than the served weights do.

A failure gives no loss, so the estimates omit it. Jobs and reports also fail at random, so once
failures are suspicious, a candidate needs a likelihood ratio that rules out a surplus of them.
The ratio carries over to the next trial, which is therefore no new chance. See
journal/failure-shares.md.
"""

import math
from collections.abc import Iterable
from typing import NamedTuple

from msgspec.structs import replace

from fedpace.serving.estimates import MAX_LOSS
from fedpace.serving.state import (
    INITIAL_LOST_SHARE,
    Comparison,
    FailureHistory,
    FailureKind,
    ServingGate,
)

# The share of the devices on which the alternative hypothesis lets the candidate fail. Probes are
# costly, so for them it rises by the second multiple of the served weights' failure share.
_HARMED_SHARE, _PROBE_NOISE_RATIO = 0.075, 0.5
# The first share replaces it once the served weights fail on the second share more validators than
# earlier ones did, since tolerated surpluses add up.
_STRICT_HARMED_SHARE, _MAX_ADDED_SHARE = 0.02, 0.015
# Of the likelihood ratio. The upper limit bounds the reports that a repaired candidate needs.
_ACCEPTED_RATIO, _MAX_RATIO = 0.05, 100.0
_MIN_SERVED_SHARE = 0.005  # It limits the ratio's factor for one failure to 16.
_MAX_SERVED_SHARE = 0.8  # Beyond it, too few devices remain for a comparison.
_MIN_EXPECTED_COUNT = 0.05  # If the served weights explain fewer failures, one is a surplus.
_FIRST_NORMAL_VALUE, _LOST_NORMAL_VALUE = 1.0, 1.5  # A surplus is suspicious beyond these.
_BOUND_NORMAL_VALUE, _WORSE_NORMAL_VALUE = 2.0, 3.0
_LOST_COUNT = 3  # Every fleet loses some jobs, so fewer are not suspicious.
_WORSE_COUNT = 6  # By chance, so many are all in one of two arms in 1 of 64 trials.
_BASELINE_COUNT, _SERVED_WINDOW_COUNT, _JOB_WINDOW_COUNT = 40, 1024, 256
_LATEST_JOB_COUNT, _RISE_NORMAL_VALUE = 64, 2.5  # Of `FailureHistory.latest_jobs`.
_MAX_REFUSAL_COUNT = 64  # In that window. Further ones are not logged, which bounds the records.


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

    def limit_total(self, max_count: float) -> "FailureCount":
        scale = max_count / max(self.total_count, max_count)
        return FailureCount(scale * self.failed_count, scale * self.total_count)


_NO_JOBS = FailureCount(0, 0)


class FailureTest(NamedTuple):
    """`served` includes the earlier trials, and so does `ratio`, which is 1 without a suspicion."""

    served: FailureCount
    candidate: FailureCount
    ratio: float = 1.0
    is_suspect: bool = False
    is_unexplained: bool = False  # The candidate has failures, and the served weights do not.
    lacks_baseline: bool = False  # Many jobs fail, and too few show whether that is usual.

    @property
    def is_worse(self) -> bool:
        return self.candidate.failed_count >= _WORSE_COUNT and _is_share_higher(
            self.candidate, self.served, _WORSE_NORMAL_VALUE
        )

    @property
    def is_undecided(self) -> bool:
        return self.lacks_baseline or (self.is_suspect and self.ratio > _ACCEPTED_RATIO)


def count_true(flags: Iterable[bool]) -> FailureCount:
    values = list(flags)
    return FailureCount(sum(values), len(values))


def compare_failures(
    gate: ServingGate,
    kind: FailureKind,
    served: FailureCount,
    candidate: FailureCount,
    usual_share: float = 0.0,
) -> FailureTest:
    """`served` and `candidate` are the open trial's. `usual_share` is known to be harmless."""
    history = gate.failures.get(kind) or FailureHistory()
    # Mixed firmware omits many losses, and only the served weights show how many.
    is_first = kind == FailureKind.MISSING_LOSS and history.served[1] < _BASELINE_COUNT
    is_mixed = FailureCount(*history.jobs).share > 2 * _HARMED_SHARE
    served = _pool_counts(FailureCount(*history.served), served)
    if served.share > _MAX_SERVED_SHARE:
        return FailureTest(served, candidate)
    if kind == FailureKind.LOST_PROBE:
        has_surplus = _has_lost_surplus(history, served, candidate)
    else:
        deviation = math.sqrt(candidate.total_count * usual_share * (1 - usual_share))
        surplus = candidate.failed_count - usual_share * candidate.total_count
        has_surplus = surplus > _WORSE_NORMAL_VALUE * deviation
    if is_first and is_mixed and served.total_count >= _BASELINE_COUNT:
        has_surplus |= _is_share_higher(candidate, served, _FIRST_NORMAL_VALUE)
    harmed_share = _HARMED_SHARE
    if kind != FailureKind.NON_FINITE_REPORT:
        harmed_share += _PROBE_NOISE_RATIO * _get_usual_share(kind, served)
    elif served.failed_count >= 1 and _has_share_grown(history):
        has_surplus, harmed_share = True, min(max(_STRICT_HARMED_SHARE, served.share), harmed_share)
    if not (has_surplus or _is_suspect(kind, history, served)):
        lacks_baseline = is_first and is_mixed and served.total_count < _BASELINE_COUNT
        return FailureTest(served, candidate, lacks_baseline=lacks_baseline)
    is_unexplained = (
        kind != FailureKind.LOST_PROBE
        and candidate.failed_count > 0
        and served.share * candidate.total_count < _MIN_EXPECTED_COUNT
    )
    ratio = _compute_ratio(_get_usual_share(kind, served), harmed_share, candidate, history.ratio)
    return FailureTest(served, candidate, ratio, True, is_unexplained)


def compare_report_failures(
    gate: ServingGate,
    losses: Iterable[tuple[float | None, float | None]],
    *,
    is_stage: bool = False,
) -> FailureTest:
    """`losses` are the served and the candidate loss of each validation report."""
    if is_stage and (history := gate.failures.get(FailureKind.NON_FINITE_REPORT)):
        # The ratio is evidence about the gate's later candidates, and not about the release.
        gate = replace(gate, failures={FailureKind.NON_FINITE_REPORT: replace(history, ratio=1.0)})
    flags = [(served == MAX_LOSS, candidate == MAX_LOSS) for served, candidate in losses]
    served, candidate = (
        count_true(pair[index] for pair in flags if not all(pair)) for index in (0, 1)
    )
    return compare_failures(gate, FailureKind.NON_FINITE_REPORT, served, candidate)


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
            served = _pool_counts(served, test.candidate)
        latest = count_true(history.latest_jobs)
        if (
            _has_lost_share_risen(history)
            and test.served.failed_count >= _LOST_COUNT
            and not _is_share_higher(latest, test.served, _FIRST_NORMAL_VALUE)
        ):
            history.jobs = latest[:]  # The served weights lose as many, so the network has changed.
        history.served = served.limit_total(_SERVED_WINDOW_COUNT)[:]
        # A small fleet needs several trials to rule out a surplus.
        least_ratio = _ACCEPTED_RATIO if is_decisive and test.is_undecided else 1.0
        history.ratio = 1.0 if is_accepted else max(least_ratio, min(test.ratio, _MAX_RATIO))


def record_jobs(gate: ServingGate, kind: FailureKind, count: FailureCount) -> None:
    """Count ordinary jobs, whose weights are close to those of the next candidate."""
    history = gate.failures.setdefault(kind, FailureHistory())
    history.jobs = count.add_count(FailureCount(*history.jobs)).limit_total(_JOB_WINDOW_COUNT)[:]


def record_unusable_reports(gate: ServingGate, trial: Comparison) -> None:
    """Count the validations that fail for both models, which random failures rarely cause."""
    reports = [item.observation for item in trial.invitations.values() if item.observation]
    count = count_true(item.served_loss == item.candidate_loss == MAX_LOSS for item in reports)
    record_jobs(gate, FailureKind.NON_FINITE_REPORT, count)
    history = gate.failures[FailureKind.NON_FINITE_REPORT]
    jobs = FailureCount(*history.jobs)
    margin = _BOUND_NORMAL_VALUE * math.sqrt(jobs.variance)
    history.lowest_share = min(history.lowest_share, jobs.share + margin)


def record_tracked_job(gate: ServingGate, *, is_lost: bool) -> None:
    """A suspicious share must not become the usual one, unless the served weights show it too."""
    history = gate.failures.setdefault(FailureKind.LOST_PROBE, FailureHistory())
    had_risen = _has_lost_share_risen(history)
    if len(history.latest_jobs) >= _LATEST_JOB_COUNT and not had_risen:
        record_jobs(gate, FailureKind.LOST_PROBE, count_true(history.latest_jobs[:1]))
    flags = history.latest_jobs = [*history.latest_jobs[1 - _LATEST_JOB_COUNT :], is_lost]
    if not had_risen and _has_lost_share_risen(history):
        # The jobs before the rise remain its reference, although further ones would displace them.
        earlier = flags[: -_LATEST_JOB_COUNT // 2]
        if count_true(earlier).share <= count_true(flags).share / 2:
            record_jobs(gate, FailureKind.LOST_PROBE, count_true(earlier))
            del flags[: len(earlier)]


def can_count_refusal(gate: ServingGate) -> bool:
    history = gate.failures.get(FailureKind.FAILED_PROBE)
    return history is None or history.jobs[0] < _MAX_REFUSAL_COUNT


def are_jobs_failing(gate: ServingGate, ignored_kind: FailureKind | None = None) -> bool:
    """Return whether the next candidate may fail on more devices than the served weights do."""
    return any(
        _is_suspect(kind, history, FailureCount(*history.served))
        for kind, history in gate.failures.items()
        if kind not in (FailureKind.NON_FINITE_REPORT, ignored_kind)
    )


def _is_suspect(kind: FailureKind, history: FailureHistory, served: FailureCount) -> bool:
    """Return whether earlier trials or the ordinary jobs suggest a surplus."""
    jobs = FailureCount(*history.jobs)
    if kind == FailureKind.NON_FINITE_REPORT:
        return history.ratio != 1
    if kind == FailureKind.FAILED_PROBE and jobs.failed_count >= _MAX_REFUSAL_COUNT / 2:
        return True  # The count may omit refusals.
    if kind == FailureKind.LOST_PROBE:
        return history.ratio != 1 or _has_lost_share_risen(history)
    # An exponential mean over n values has the variance of a plain mean of 2 n.
    error = math.sqrt(jobs.variance / 2 + served.variance)
    return history.ratio != 1 or jobs.share - served.share > _BOUND_NORMAL_VALUE * error


def _has_lost_surplus(
    history: FailureHistory, served: FailureCount, candidate: FailureCount
) -> bool:
    return (candidate.failed_count > 0 and _has_lost_share_risen(history, candidate)) or (
        candidate.failed_count >= _LOST_COUNT
        and _is_share_higher(candidate, served, _LOST_NORMAL_VALUE)
    )


def _has_lost_share_risen(history: FailureHistory, probes: FailureCount = _NO_JOBS) -> bool:
    """Slow jobs count as lost until the census knows their delay, so only a rise is suspicious."""
    flags = history.latest_jobs
    for length in (_LATEST_JOB_COUNT // 2, _LATEST_JOB_COUNT):
        latest = count_true(flags[-length:]).add_count(probes)
        earlier = FailureCount(*history.jobs).add_count(count_true(flags[:-length]))
        if (
            latest.failed_count >= _LOST_COUNT
            and latest.share - earlier.share > _HARMED_SHARE
            # Half a job corrects the normal approximation of so small a count.
            and _is_share_higher(
                latest.add_count(FailureCount(-0.5, 0)), earlier, _RISE_NORMAL_VALUE
            )
        ):
            return True
    return False


def _has_share_grown(history: FailureHistory) -> bool:
    jobs = FailureCount(*history.jobs)
    return jobs.share - math.sqrt(jobs.variance) > history.lowest_share + _MAX_ADDED_SHARE


def _get_usual_share(kind: FailureKind, served: FailureCount) -> float:
    return max(
        served.share, INITIAL_LOST_SHARE if kind == FailureKind.LOST_PROBE else _MIN_SERVED_SHARE
    )


def _pool_counts(earlier: FailureCount, latest: FailureCount) -> FailureCount:
    """Other firmware or other weights can change the share, which outdates `earlier`."""
    pairs = (earlier, latest), (latest, earlier)
    has_changed = any(_is_share_higher(*pair, _BOUND_NORMAL_VALUE) for pair in pairs)
    return latest if has_changed else earlier.add_count(latest)


def _is_share_higher(first: FailureCount, second: FailureCount, normal_value: float) -> bool:
    if not (first.total_count and second.total_count):
        return False
    share = first.add_count(second).share
    variance = max(0.0, share * (1 - share)) * (1 / first.total_count + 1 / second.total_count)
    return first.share - second.share > normal_value * math.sqrt(variance)


def _compute_ratio(
    share: float, harmed_share: float, candidate: FailureCount, earlier_ratio: float
) -> float:
    """Return the likelihood of a surplus over that of none. Only products are bit-exact."""
    failure_factor = 1 + harmed_share * (1 - share) / share
    ratio, failed_count = earlier_ratio, round(candidate.failed_count)
    # In this order, the product leaves the range of a float only if the result does.
    for _ in range(round(candidate.total_count) - failed_count):
        while failed_count and ratio < 1:
            ratio, failed_count = ratio * failure_factor, failed_count - 1
        ratio *= 1 - harmed_share
    return min(math.prod([failure_factor] * failed_count, start=ratio), _MAX_RATIO)
