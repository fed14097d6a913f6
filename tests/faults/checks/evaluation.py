"""Guarantee 24: the evaluation hook decides which versions are offered for inference."""

import bisect
import itertools
import math
from collections import deque

from tests.faults.checks.evidence import Evidence, Verdict, measure_remainder
from tests.faults.checks.validation import find_last_ungated_version, list_acceptances
from tests.faults.history import LedgerRecord
from tests.faults.injection.evaluation_hook import MAX_REGRESSION_RATIO, compute_loss


def check_evaluations(evidence: Evidence) -> Verdict:
    """24. Only a version that did not regress, or a rollback, is offered, and scoring continues."""
    verdict = Verdict()
    evaluations = [record for record in evidence.history.records if record.type == "evaluation"]
    # These versions are offered without a score, and each resets the best loss.
    initial_versions = [
        row.version
        for row in evidence.history.versions
        if row.version == 0 or row.restored_version is not None
    ]
    verdict.require(
        len({record.is_accepted for record in evaluations if record.scores}) == 2,
        "the hook did not accept one version and reject another",
    )
    _check_decisions(evidence, verdict, evaluations, initial_versions)
    accepted_versions = {record.version for record in evaluations if record.is_accepted}
    offered_versions = accepted_versions.union(initial_versions)
    # The ledger's order gives a lower bound on each offer, until the devices' gate takes over.
    minimum_offers = {version: version for version in initial_versions}
    last_offer, last_ungated_version = 0, find_last_ungated_version(evidence)
    for record in evidence.history.records:
        if record.is_accepted and record.version is not None:
            last_offer = record.version
        elif record.entry and record.entry.version <= last_ungated_version:
            minimum_offers[record.entry.version] = last_offer
    for request in evidence.requests:
        version, offer = request.response.version or 0, request.response.inference_version
        if offer is not None:
            verdict.require(
                offer in offered_versions
                and offer >= minimum_offers.get(version, 0)
                and offer >= _find_initial_version(initial_versions, version),
                "a check-in offered an unaccepted version, or withheld an accepted one",
                request,
            )
    _check_progress(evidence, verdict, evaluations)
    return verdict


def _find_initial_version(initial_versions: list[int], version: int) -> int:
    return initial_versions[bisect.bisect(initial_versions, version) - 1]


def _check_decisions(
    evidence: Evidence, verdict: Verdict, records: list[LedgerRecord], initial_versions: list[int]
) -> None:
    """A record without scores is always allowed to reject: a fault may have killed the hook.

    Once devices validate, a version that the hook accepted may be served later or never. The best
    loss then lies between that of all accepted versions and that of those known to be served.
    The record's own `best_loss` must lie in that range, and determines the decision.
    """

    def compute_version_loss(version: int) -> float:
        return compute_loss(evidence.versions[version].served_digest) or math.inf

    accepted_losses = {version: compute_version_loss(version) for version in initial_versions}
    served_losses, last_ungated_version = dict(accepted_losses), find_last_ungated_version(evidence)
    has_best_losses = any("best_loss" in record.scores for record in records)
    gate_acceptances = deque(list_acceptances(evidence))
    for record in records:
        version = record.version or 0
        while gate_acceptances and gate_acceptances[0][0] <= version:
            _, served_version = gate_acceptances.popleft()
            key = _find_initial_version(initial_versions, served_version)
            served_losses[key] = min(served_losses[key], compute_version_loss(served_version))
        loss, key = compute_version_loss(version), _find_initial_version(initial_versions, version)
        best_loss = (served_losses if record.is_accepted else accepted_losses)[key]
        is_acceptable = bool(record.scores) and loss <= best_loss * (1 + MAX_REGRESSION_RATIO)
        verdict.require(
            record.scores.get("loss", loss) == loss and record.is_accepted == is_acceptable,
            "an evaluation has the wrong loss, or the wrong decision for the best loss so far",
            record,
            loss,
            best_loss,
        )
        if record.scores and has_best_losses:
            logged_loss = record.scores.get("best_loss", math.nan)
            verdict.require(
                min(accepted_losses[key], loss) <= logged_loss <= min(served_losses[key], loss)
                and record.is_accepted == (loss <= logged_loss * (1 + MAX_REGRESSION_RATIO)),
                "the logged best_loss is impossible, or the decision does not follow from it",
                record,
                accepted_losses[key],
                served_losses[key],
            )
        if record.is_accepted:
            accepted_losses[key] = min(accepted_losses[key], loss)
            if version < last_ungated_version:
                served_losses[key] = min(served_losses[key], loss)


def _check_progress(evidence: Evidence, verdict: Verdict, records: list[LedgerRecord]) -> None:
    """The hook returns at once, so no long series of versions may stay without a score."""
    scored_versions = sorted({record.version or 0 for record in records if record.scores})
    last_version = evidence.get_received_version(evidence.run.load_end)
    excluded = evidence.list_outages_and_pauses()
    for first, last in itertools.pairwise([0, *scored_versions, last_version]):
        if first + 1 < last <= last_version:
            interval = evidence.get_publication_time(first + 1), evidence.get_publication_time(last)
            seconds = measure_remainder(interval, excluded)
            verdict.require(
                seconds <= evidence.run.resolution_deadline_seconds,
                "no version between these two was scored, although there was a quorum",
                first,
                last,
                seconds,
            )
