"""Guarantees 28 and 45: validation reports, or else probes, decide which versions are served."""

import bisect
import itertools
import math
from collections import Counter, defaultdict

from tests.faults.checks.evidence import Evidence, Verdict
from tests.faults.history import (
    CHANNEL_GUARANTEE,
    PIN_GUARANTEE,
    LedgerDecision,
    LedgerRecord,
    Request,
)
from tests.faults.recording.validation import MINORITY_COHORT, get_cohort, get_quality

# docs/guides/validation.md: a group in which this many devices all report a regression withholds.
_GROUP_REPORT_COUNT = 6
# A decision is logged by the first version whose step starts after it.
UNLOGGED_VERSION_COUNT = 2
_PROMPT_REPORT_SECONDS = 2.0  # Below the scenarios' `report_timeout_seconds`.
_NON_FINITE_LOSS = 1e30  # As the ledger logs it.


def check_validation_gate(evidence: Evidence) -> Verdict:
    """28. Once a device validates, only an accepted version or a rollback is served."""
    verdict = Verdict()
    invitations = [item for item in evidence.requests if item.response.validation_trial is not None]
    decisions = list_decisions(evidence)
    reasons = {decision.reason for _, decision in decisions if decision.evidence == "validation"}
    verdict.require(
        "accepted" in reasons and reasons & {"worse", "group_worse"},
        "the gate did not accept one version and withhold another",
        reasons,
    )
    _check_invitations(evidence, verdict, invitations)
    reporters = _check_reports(evidence, verdict, invitations)
    trial_counts = Counter(decision.trial for _, decision in decisions)
    for version, decision in decisions:
        verdict.require(trial_counts[decision.trial] == 1, "a trial was decided twice", decision)
        if decision.evidence == "validation":
            _check_decision(evidence, verdict, decision, reporters[decision.trial])
        else:
            _check_probe_decision(evidence, verdict, decision, version)
    if CHANNEL_GUARANTEE not in evidence.run.guarantees:  # That check knows each device's offer.
        _check_offers(evidence, verdict, decisions, invitations)
    return verdict


def check_probe_gate(evidence: Evidence) -> Verdict:
    """45. Without validators or a hook, only what probes or reported losses accepted is served."""
    verdict = Verdict()
    for version, decision in list_decisions(evidence):
        if decision.evidence == "losses":
            _check_loss_decision(evidence, verdict, decision, version)
        else:
            _check_probe_decision(evidence, verdict, decision, version)
    # The version before the one that logs a decision has made it.
    acceptances = [(0, 0), *((version - 1, offer) for version, offer in list_acceptances(evidence))]
    for request in evidence.requests:
        version, offer = request.response.version or 0, request.response.inference_version
        if offer is not None and version + 1 in evidence.versions:
            _, expected = acceptances[bisect.bisect(acceptances, (version, math.inf)) - 1]
            message = "the served version is not the last that probes accepted"
            verdict.require(offer == expected, message, request, expected)
    return verdict


def check_requested_reports(evidence: Evidence) -> Verdict:
    """A prompt report is recorded, also during a pause, unless a rollback intervenes."""
    verdict = Verdict()
    excluded = [(event.start, event.end) for event in evidence.get_events("rollback")]
    request_times = {
        (item.response.validation_trial, item.device_id): item.start
        for item in evidence.requests
        if item.response.validation_trial is not None
    }
    for request in evidence.requests:
        time = request_times.get((request.version, request.device_id), -math.inf)
        if (
            request.report
            and request.end < time + _PROMPT_REPORT_SECONDS
            and not any(start < request.end and time < end for start, end in excluded)
        ):
            is_ignored = request.response.status == "ignored"
            verdict.require(not is_ignored, "a requested report was ignored", request)
    verdict.require(verdict.evidence_count, "no prompt report was sent")
    return verdict


def list_decisions(evidence: Evidence) -> list[tuple[int, LedgerDecision]]:
    """Return each decision with the version that logs it."""
    return [
        (record.entry.version, decision)
        for record in evidence.history.records
        if record.entry
        for decision in record.decisions
    ]


def list_acceptances(evidence: Evidence) -> list[tuple[int, int]]:
    """Return each version that logs an accepting decision, with the version that was accepted."""
    return [
        (version, decision.candidate_version)
        for version, decision in list_decisions(evidence)
        if decision.reason == "accepted"
    ]


def find_last_ungated_version(evidence: Evidence) -> float:
    """Return the version that was current at the first check-in of a validating device."""
    version = 0
    for record in evidence.history.records:
        if record.type == "validation_request":
            return version
        if record.entry:
            version = record.entry.version
    return math.inf


def _check_invitations(evidence: Evidence, verdict: Verdict, invitations: list[Request]) -> None:
    counts = Counter((item.response.validation_trial, item.device_id) for item in invitations)
    comparisons: dict[int | None, tuple[int | None, int | None]] = {}
    for request in invitations:
        offer = request.response
        candidate = evidence.versions.get(offer.candidate_version or 0)
        pair = offer.inference_version, offer.candidate_version
        verdict.require(
            candidate
            and candidate.served_digest == offer.candidate_digest
            and candidate.version > (offer.inference_version or 0)
            and comparisons.setdefault(offer.validation_trial, pair) == pair,
            "a trial names other versions than before, an unknown candidate or an older one",
            request,
        )
        is_first = counts[offer.validation_trial, request.device_id] == 1
        verdict.require(is_first, "a device was asked twice for one trial", request)


def _check_reports(
    evidence: Evidence, verdict: Verdict, invitations: list[Request]
) -> dict[int, list[str]]:
    """Return, by trial and in the ledger's order, the invited devices that reported."""
    invited = {(item.response.validation_trial, item.device_id) for item in invitations}
    logged: dict[tuple[int, str], LedgerRecord] = {}
    for record in evidence.history.records:
        if record.type == "validation_report":
            logged.setdefault((record.trial, record.device_id), record)
    first_losses: dict[tuple[int, str], float | None] = {}
    for request in evidence.requests:
        if request.report:
            key = request.version, request.device_id
            loss = first_losses.setdefault(key, request.report.candidate_loss or _NON_FINITE_LOSS)
            if request.response.status == "recorded":
                verdict.require(
                    key in invited and key in logged and logged[key].candidate_loss == loss,
                    "a recorded report was not asked for, or the ledger lacks its first values",
                    request,
                    logged.get(key),
                )
    reporters = defaultdict(list)
    for trial, device_id in logged:
        if (trial, device_id) in invited:
            reporters[trial].append(device_id)
    return reporters


def _check_decision(
    evidence: Evidence, verdict: Verdict, decision: LedgerDecision, reporters: list[str]
) -> None:
    candidate = evidence.versions.get(decision.candidate_version)
    quality = get_quality(candidate.served_digest) if candidate else None
    cohorts = [get_cohort(device_id) for device_id in reporters[: decision.report_count]]
    verdict.require(
        decision.report_count <= len(reporters),
        "a decision counts more reports than invited devices have sent",
        decision,
        len(reporters),
    )
    if decision.reason == "accepted":
        is_regression_unknown = cohorts.count(MINORITY_COHORT) < _GROUP_REPORT_COUNT
        verdict.require(
            cohorts
            and (quality == "better" or (quality == "worse_for_cohort" and is_regression_unknown)),
            "a version was accepted without reports, or against them",
            decision,
            quality,
        )
    elif decision.reason == "worse":
        verdict.require(quality != "better", "a better version counted as worse", decision)


def _check_probe_decision(
    evidence: Evidence, verdict: Verdict, decision: LedgerDecision, logged_version: int
) -> None:
    """A publication ends a trial of probes, so the version before `logged_version` decided it."""
    entries = (record.entry for record in evidence.history.records if record.entry)
    probes = {item.version for item in entries if item.probe and item.probe[0] == decision.trial}
    update_count = sum(
        row.base_version in probes
        for version in range(min(probes, default=logged_version), logged_version)
        for row in evidence.applied_rows.get(version, [])
    )
    count = max(decision.report_count, decision.slope_count)
    verdict.require(
        count <= update_count,
        "a decision counts more results than its probes have updates",
        decision,
        update_count,
    )
    verdict.require(
        decision.reason != "accepted"
        or (count and logged_version - 1 <= find_last_ungated_version(evidence)),
        "probes accepted a version without a result, or although devices validate",
        decision,
    )


def _check_loss_decision(
    evidence: Evidence, verdict: Verdict, decision: LedgerDecision, logged_version: int
) -> None:
    """Losses count only after probes have shown a gain, and only from the candidate on."""
    submissions = (
        evidence.submissions.get(((row.device_id, row.base_version), row.digest))
        for version in range(decision.candidate_version, logged_version)
        for row in evidence.applied_rows.get(version, [])
        if row.base_version >= decision.candidate_version
    )
    loss_count = sum(item[1].training_loss is not None for item in submissions if item)
    verdict.require(
        0 < decision.report_count <= loss_count
        and any(
            (item.evidence, item.reason) == ("probes", "accepted") and version <= logged_version
            for version, item in list_decisions(evidence)
        ),
        "losses accepted a version before probes showed a gain, or were not reported",
        decision,
        loss_count,
    )


def _check_offers(
    evidence: Evidence,
    verdict: Verdict,
    decisions: list[tuple[int, LedgerDecision]],
    invitations: list[Request],
) -> None:
    accepted = list_acceptances(evidence)
    versions = evidence.history.versions
    rollbacks = [(row.version, row.version) for row in versions if row.restored_version is not None]
    # From each of `thresholds` on, the offer is at least the corresponding minimum.
    thresholds, offers = zip(*sorted([(0, 0), *accepted, *rollbacks]), strict=True)
    minimums, allowed_offers = list(itertools.accumulate(offers, max)), set(offers)
    decided_trials = {decision.trial for _, decision in decisions}
    undecided_offers = {
        item.response.candidate_version
        for item in invitations
        if item.response.validation_trial not in decided_trials
        and get_quality(item.response.candidate_digest or "") in ("better", "worse_for_cohort")
    }
    last_ungated_version = find_last_ungated_version(evidence)
    has_pins = PIN_GUARANTEE in evidence.run.guarantees  # They withhold accepted versions.
    last_logged_version = max(evidence.versions, default=0) - UNLOGGED_VERSION_COUNT
    for request in evidence.requests:
        version, offer = request.response.version or 0, request.response.inference_version
        if offer is not None:
            verdict.require(
                offer <= last_ungated_version
                or offer in allowed_offers
                or (version > last_logged_version and offer in undecided_offers),
                "a check-in offered a version that the gate has not accepted",
                request,
            )
            minimum = 0 if has_pins else minimums[bisect.bisect(thresholds, version) - 1]
            verdict.require(offer >= minimum, "an accepted version was withheld", request, minimum)
