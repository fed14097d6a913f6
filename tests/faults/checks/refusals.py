"""The second half of guarantee 12: `unavailable` and `overloaded` need a fault to be true."""

import bisect
import itertools
import math
from collections import Counter

from tests.faults.checks.evidence import HARMLESS_FAULTS, Evidence, Interval, Verdict
from tests.faults.history import INDETERMINATE, Request

# The time for which a fault's start and its end may disturb the other nodes.
FAILOVER_SECONDS = 2.0
UNCONDITIONAL_REASONS = ("unavailable", "overloaded")


def check_failure_rates(evidence: Evidence, verdict: Verdict) -> None:
    """Bound the share of each kind of request that fails outside the faults."""
    faults, load_end = _list_disturbed_intervals(evidence), evidence.run.load_end
    starts = [start for start, _ in faults]
    latest_ends = [-math.inf, *itertools.accumulate((end for _, end in faults), max)]
    request_counts, failure_counts, examples = Counter[str](), Counter[str](), {}
    for request in evidence.requests:
        if latest_ends[bisect.bisect(starts, request.end)] < request.start:
            kind = request.kind if request.end < load_end else f"{request.kind} after the load"
            request_counts[kind] += 1
            if _has_failed(request):
                failure_counts[kind] += 1
                examples.setdefault(kind, request)
    verdict.require(request_counts["upload"], "no upload was sent outside the faults")
    max_fraction = evidence.run.max_failure_fraction
    for kind, request_count in request_counts.items():
        verdict.require(
            failure_counts[kind] <= math.ceil(max_fraction * request_count),
            f"outside the faults, {failure_counts[kind]} of {request_count} requests of "
            f"kind={kind} were refused or unanswered, above max_failure_fraction={max_fraction}",
            examples.get(kind),
        )


def _list_disturbed_intervals(evidence: Evidence) -> list[Interval]:
    """Return, sorted, each fault until FAILOVER_SECONDS after all its nodes served again."""
    return sorted(
        (
            fault.start,
            max(evidence.get_recovery_time(fault, index) for index in fault.node_indexes)
            + FAILOVER_SECONDS,
        )
        for fault in evidence.faults
        if fault.kind not in HARMLESS_FAULTS
    )


def _has_failed(request: Request) -> bool:
    if request.http_status == INDETERMINATE:
        # The recorder itself drops the connection of some uploads, and retries none of those.
        return request.kind != "upload" or request.is_retried
    return request.response.reason in UNCONDITIONAL_REASONS
