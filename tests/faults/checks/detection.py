"""Guarantees 43 and 44: a threshold belongs to its weights, and a report is summed once."""

import math
from collections import Counter, defaultdict

from tests.faults.checks.evidence import Evidence, Verdict
from tests.faults.checks.validation import list_acceptances, list_decisions
from tests.faults.recording.metrics import (
    FALSE_ALARM_RATE,
    OVERFLOW_COUNTER,
    SERVED_COUNTER,
    compute_alarm_share,
    decode_report_indexes,
)

# Four times the default `detection.max_relative_error`.
_MAX_RELATIVE_DEVIATION = 0.5
# A release's stages have trials from this number on, and add nothing to the sums.
_FIRST_STAGE_TRIAL = 2**30


def check_thresholds(evidence: Evidence) -> Verdict:
    """43. Accepted weights are served with a threshold, and each gives them the configured rate."""
    verdict, accepted_versions = Verdict(), dict[str | None, int]()
    for _, version in list_acceptances(evidence):
        if row := evidence.versions.get(version):
            accepted_versions.setdefault(row.served_digest, version)
    for request in evidence.requests:
        reply = request.response
        if reply.inference_threshold is not None:
            share = compute_alarm_share(reply.inference_digest or "", reply.inference_threshold)
            verdict.require(
                abs(share / FALSE_ALARM_RATE - 1) <= _MAX_RELATIVE_DEVIATION,
                "a threshold gives its weights another false alarm rate",
                request,
                share,
            )
        elif (reply.inference_version or 0) >= accepted_versions.get(
            reply.inference_digest, math.inf
        ):
            verdict.require(False, "accepted weights were served without a threshold", request)
    return verdict


def check_metric_sums(evidence: Evidence) -> Verdict:
    """44. A model's sums have each logged report at most once, and all that accepted it.

    A rejection may rest on more reports, since the sums take only a prefix of the requests.
    """
    verdict = Verdict()
    candidate_indexes, served_counts = _count_logged_reports(evidence)
    decided_counts = _count_accepting_reports(evidence)
    for sample in evidence.run.metric_samples:
        row, indexes = evidence.versions.get(sample.version), decode_report_indexes(sample.counters)
        digest, served_count = row and row.served_digest, sample.counters.get(SERVED_COUNTER, 0)
        candidate_count = indexes.total() + sample.counters.get(OVERFLOW_COUNTER, 0)
        verdict.require(
            indexes <= candidate_indexes[digest]
            and served_count <= served_counts[digest]
            and sample.report_count == candidate_count + served_count,
            "the sums have a report twice, or one that the ledger lacks for these weights",
            sample,
            indexes - candidate_indexes[digest],
            served_counts[digest],
        )
        # A new threshold for served weights restarts their sums.
        verdict.require(
            served_count or candidate_count >= decided_counts.get(sample.version, 0),
            "the sums lack reports that accepted the version",
            sample,
            decided_counts.get(sample.version),
        )
    return verdict


def _count_accepting_reports(evidence: Evidence) -> dict[int, int]:
    """Return by accepted version the fewest reports with which its weights were accepted.

    A version without applied updates has its parent's weights. Their next acceptance computes
    another threshold, and restarts their sums.
    """
    acceptances = [
        (row, decision.report_count)
        for _, decision in list_decisions(evidence)
        if decision.reason == "accepted"
        and (row := evidence.versions.get(decision.candidate_version))
    ]
    return {
        row.version: min(
            count for other, count in acceptances if other.served_digest == row.served_digest
        )
        for row, _ in acceptances
    }


def _count_logged_reports(
    evidence: Evidence,
) -> tuple[dict[str | None, Counter[int]], Counter[str | None]]:
    """Return by digest the report indexes as a candidate, and the count as the served weights."""
    offers = {
        (request.response.validation_trial, request.device_id): request.response
        for request in evidence.requests
        if request.response.validation_trial is not None
    }
    indexes = {
        (request.version, request.device_id): request.report.index
        for request in evidence.requests
        if request.report
    }
    keys = {
        (record.trial, record.device_id)
        for record in evidence.history.records
        if record.type == "validation_report" and record.trial < _FIRST_STAGE_TRIAL
    }
    candidate_indexes: dict[str | None, Counter[int]] = defaultdict(Counter)
    served_counts = Counter[str | None]()
    for key in keys & offers.keys() & indexes.keys():
        candidate_indexes[offers[key].candidate_digest][indexes[key]] += 1
        served_counts[offers[key].inference_digest] += 1
    return candidate_indexes, served_counts
