"""Guarantees 1 to 5 and 20: an acknowledged update has exactly one final outcome, in time."""

import math
from collections import Counter, defaultdict

from tests.faults.checks.evidence import Evidence, Verdict, get_outcome, measure_remainder
from tests.faults.history import Identity, Request


def require_single_outcome(
    evidence: Evidence, verdict: Verdict, digest: str, acknowledgement: Request
) -> None:
    rows = evidence.rows.get(acknowledgement.identity, [])
    receipt = evidence.final_receipts.get(acknowledgement.identity)
    verdict.require(
        len(rows) == 1
        and rows[0].digest == digest
        and rows[0].status in ("applied", "rejected")
        and rows[0].version in evidence.versions
        and receipt
        and get_outcome(receipt.response) == get_outcome(rows[0]),
        "an acknowledged update needs one resolved ledger row and an equal final receipt",
        acknowledgement,
        rows,
        receipt,
    )


def check_acknowledged_updates(evidence: Evidence) -> Verdict:
    """1. Every acknowledged update ends in one version or one recorded rejection, never both."""
    verdict = Verdict()
    for (_, digest), acknowledgement in evidence.acknowledgements.items():
        require_single_outcome(evidence, verdict, digest, acknowledgement)
    if evidence.acknowledgements:
        counts = Counter((row.version, row.status) for row in evidence.history.updates)
        for row in evidence.history.versions:
            actual = counts[row.version, "applied"], counts[row.version, "rejected"]
            expected = row.applied_count, row.rejected_count
            verdict.require(
                actual == expected, "a version's counts differ from its rows", row, actual
            )
    return verdict


def check_unacknowledged_updates(evidence: Evidence) -> Verdict:
    """2. Any update is applied at most once, and a permanently refused one never."""
    verdict = Verdict()
    for identity in {identity for identity, _ in evidence.submissions}:
        rows, receipt = evidence.rows.get(identity, []), evidence.final_receipts.get(identity)
        verdict.require(len(rows) <= 1, "an identity has several ledger rows", rows)
        verdict.require(
            receipt and (receipt.http_status == 200) == bool(rows),
            "the final receipt is missing or contradicts the ledger",
            identity,
            receipt,
            rows,
        )
    for request, _ in evidence.uploads:
        if request.http_status == 410:
            rows = evidence.rows.get(request.identity, [])
            verdict.require(not rows, "a refused update is in the ledger", request, rows)
    return verdict


def check_retries(evidence: Evidence) -> Verdict:
    """3. No later answer, from any node, changes a final outcome or forgets an acknowledgement."""
    verdict = Verdict()
    first_receipts: dict[Identity, Request] = {}
    first_outcomes: dict[Identity, Request] = {}
    refusals: dict[tuple[Identity, str], Request] = {}
    for request in evidence.requests:
        if request.kind not in ("upload", "receipt", "final_receipt"):
            continue
        identity, response, update = request.identity, request.response, request.update
        if request.http_status == 200:
            first_receipts.setdefault(identity, request)
            if refusal := refusals.get((identity, response.digest or "")):
                verdict.require(False, "a refused update has a receipt", refusal, request)
            if outcome := first_outcomes.get(identity):
                is_concurrent = response.status == "pending" and request.start < outcome.end
                verdict.require(
                    is_concurrent or get_outcome(response) == get_outcome(outcome.response),
                    "a final outcome changed",
                    outcome,
                    request,
                )
            elif response.status != "pending":
                first_outcomes[identity] = request
        elif request.http_status in (404, 409, 410):
            if update and request.http_status != 404:
                refusals.setdefault((identity, update.digest), request)
            if receipt := first_receipts.get(identity):
                is_other_payload = update and update.digest != receipt.response.digest
                verdict.require(
                    is_other_payload or (not update and request.start < receipt.end),
                    "an acknowledged update was refused or not found",
                    receipt,
                    request,
                )
    return verdict


def check_conflicts(evidence: Evidence) -> Verdict:
    """4. A reused identity with another payload is never acknowledged as the original."""
    verdict = Verdict()
    payload_counts = Counter(identity for identity, _ in evidence.submissions)
    acknowledged_digests: dict[Identity, str] = {}
    for request, update in evidence.uploads:
        if payload_counts[request.identity] > 1 and request.http_status == 200:
            first_digest = acknowledged_digests.setdefault(request.identity, update.digest)
            verdict.require(
                request.response.digest == update.digest == first_digest,
                "another payload of the same identity was acknowledged",
                request,
                first_digest,
            )
    return verdict


def check_resolution_deadline(evidence: Evidence) -> Verdict:
    """5. With a quorum, an acknowledged update is resolved within the deadline."""
    verdict = Verdict()
    deadline_seconds = evidence.run.resolution_deadline_seconds
    for (identity, _), acknowledgement in evidence.acknowledgements.items():
        rows = evidence.rows.get(identity)
        version = rows[0].version if rows else None
        end = math.inf if version is None else evidence.get_publication_time(version)
        pending_seconds = end - acknowledgement.end
        if deadline_seconds < pending_seconds < math.inf:
            pending_seconds = measure_remainder((acknowledgement.end, end), evidence.outages)
        verdict.require(
            pending_seconds <= deadline_seconds,
            "an update was pending for longer than resolution_deadline_seconds",
            pending_seconds,
            deadline_seconds,
            acknowledgement,
        )
    return verdict


def check_resumed_uploads(evidence: Evidence) -> Verdict:
    """20. An offset never exceeds the bytes that were sent, and uploads complete from it."""
    verdict = Verdict()
    sent_ranges = defaultdict(list)
    for request, update in evidence.uploads:
        stop = request.byte_range[1] if request.byte_range else math.inf
        sent_ranges[update].append((request.start, stop))
    for request, update in evidence.uploads:
        if request.http_status == 202:
            sent_length = max(stop for start, stop in sent_ranges[update] if start < request.end)
            offset = request.response.offset
            verdict.require(
                offset is not None and 0 <= offset <= sent_length,
                "an offset is missing, or exceeds the bytes that were sent",
                request,
                sent_length,
            )
    acknowledgements = evidence.acknowledgements.values()
    verdict.require(
        any(request.byte_range and request.byte_range[0] for request in acknowledgements),
        "no upload was completed from an offset above 0",
    )
    return verdict
