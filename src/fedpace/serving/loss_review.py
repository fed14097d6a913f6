"""Serves candidates between trials of probes, on the losses of the ordinary updates.

The default policy's inference weights average its recent training weights, so the level of the
training losses rises before their loss does. That evidence is free, but it compares different
times and omits the slow devices. It therefore counts only for a while after a trial has shown a
gain, and further trials verify the weights that it has served. See journal/loss-review.md.
"""

import math

from fedpace.ledger.records import Decision, DecisionReason, Evidence
from fedpace.ledger.state import LedgerState, Metadata
from fedpace.rollout import channels
from fedpace.serving import requests
from fedpace.serving.departures import has_group_departed, is_batch_served, needs_contacts
from fedpace.serving.estimates import compute_quantile
from fedpace.serving.failures import are_jobs_failing
from fedpace.serving.formats import is_format_4
from fedpace.serving.history import append_decision
from fedpace.serving.loss_level import (
    compute_level_error,
    is_near_reference,
    is_rise_excluded,
    record_losses,
)
from fedpace.serving.review import get_departure_seconds
from fedpace.serving.state import (
    Candidate,
    Comparison,
    FailureKind,
    LossLevel,
    QueuedCandidate,
    ServingGate,
)

# A candidate waits for this many losses on later versions. The census gets that time too.
_LATER_LOSS_COUNT = 32
# Their mean, over at least this many, shows no rise within this many standard errors.
_MIN_LEVEL_COUNT, _LATER_NORMAL_VALUE = 8, 1.0
_UNDECIDED_SCORE = 2.0  # In standard errors. Faulty firmware gives significant slopes.
# Candidates are this share of the level's age apart, which limits the devices' downloads.
_INTERVAL_SHARE, _MAX_QUEUE_LENGTH = 1 / 32, 4


def trust_losses(metadata: Metadata) -> None:
    """Let the losses serve candidates until the level's age has doubled."""
    metadata.serving.trust_end_seconds = metadata.time_seconds + _get_age_seconds(metadata)


def is_trial_undecided(gate: ServingGate, decision: Decision) -> bool:
    """Return whether neither a trial's slopes nor the level show a change.

    That refutes nothing, so the trust and the baseline remain.
    """
    return (
        decision.reason == DecisionReason.NOT_BETTER
        and abs(decision.slope_score) < _UNDECIDED_SCORE
        and decision.time_seconds < gate.trust_end_seconds
        and is_rise_excluded(gate.loss_level)
    )


def get_baseline(metadata: Metadata) -> Candidate:
    """Return the weights that an open trial compares its candidate with."""
    return metadata.serving.baseline or Candidate(metadata.inference_version, metadata.inference)


def record_reports(metadata: Metadata, reports: list[tuple[int, float, float]]) -> None:
    """`reports` are the base versions, delays and losses of a version's ordinary updates."""
    gate, level = metadata.serving, metadata.serving.loss_level
    included = record_losses(gate, reports, metadata.time_seconds)

    def list_later_losses(least_version: int) -> list[float]:
        return [loss for version, loss in included if version >= least_version]

    for item in gate.queue:
        item.loss_count += sum(version >= item.candidate.version for version, _, _ in reports)
        if item.level_count < _LATER_LOSS_COUNT:  # Further ones describe later candidates.
            losses = list_later_losses(item.candidate.version)
            item.level_count += len(losses)
            item.level_sum += math.fsum(losses)
    # The level lags a fall, so it describes a version only once that version's losses have arrived.
    if (trial := gate.trial) and trial.later_loss_count < _LATER_LOSS_COUNT:
        trial.later_loss_count += len(list_later_losses(trial.candidate.version))
        if trial.start_level is not None:
            trial.start_level = min(trial.start_level, level.mean)
    if level.reference is not None and level.later_loss_count < _LATER_LOSS_COUNT:
        level.later_loss_count += len(list_later_losses(metadata.inference_version))
        level.reference = min(level.reference, level.mean)


def update_reference(level: LossLevel, trial: Comparison) -> None:
    """Call it when `trial` has served. A fault can raise the level, but not the reference."""
    reference = trial.start_level
    if reference is not None and level.reference is not None:
        reference = min(reference, level.reference)
    level.reference, level.later_loss_count = reference, trial.later_loss_count


def review_losses(state: LedgerState, *, has_lagging_statistics: bool) -> None:
    """Serve the latest queued candidate that the losses allow, and queue the newest one."""
    metadata, gate, now_seconds = state.metadata, state.metadata.serving, state.time_seconds
    if has_lagging_statistics or not _can_use_losses(metadata):
        gate.queue = []
        return
    if is_batch_served(state):
        # The average needs some time to include the next batch.
        wait_seconds = get_departure_seconds(metadata.settings.validation) / 2
        gate.queue, gate.queued_seconds = [], now_seconds + wait_seconds
        return
    queue = [item for item in gate.queue if item.candidate.version > metadata.inference_version]
    covered_count = sum(
        item.loss_count >= _LATER_LOSS_COUNT and not needs_contacts(metadata, item.time_seconds)
        for item in queue
    )
    gate.queue = queue[max(covered_count - 1, 0) :]
    is_permitted = now_seconds < gate.trust_end_seconds and is_rise_excluded(gate.loss_level)
    if (
        covered_count
        and is_permitted
        and not are_jobs_failing(gate)  # The level omits those jobs.
        and _are_later_losses_low(gate.loss_level, gate.queue[0])
        and not has_group_departed(state, gate.queue[0].candidate.version)
    ):
        _serve_candidate(metadata, gate.queue.pop(0).candidate)
        is_outdated = gate.candidate is not None and (
            gate.candidate.version <= metadata.inference_version
            or gate.candidate.weights.digest == metadata.inference.digest
        )
        if is_outdated and not is_format_4(metadata):
            gate.candidate = None
    if gate.candidate is not None and len(gate.queue) < _MAX_QUEUE_LENGTH and _is_due(metadata):
        time_seconds = 0.0 if is_format_4(metadata) else now_seconds
        gate.queue.append(QueuedCandidate(gate.candidate, time_seconds=time_seconds))
        gate.queued_seconds = now_seconds


def _are_later_losses_low(level: LossLevel, item: QueuedCandidate) -> bool:
    """With long jobs, nearly all of the level's losses come from versions before the candidate."""
    if level.reference is None or item.level_count < _MIN_LEVEL_COUNT:
        return False
    mean, error = item.level_sum / item.level_count, math.sqrt(level.variance / item.level_count)
    return mean - _LATER_NORMAL_VALUE * error <= level.reference or is_near_reference(
        level, mean, error
    )


def _is_due(metadata: Metadata) -> bool:
    """Spread the queue over the time until a candidate's first losses arrive."""
    gate = metadata.serving
    delay_seconds = compute_quantile([delay for delay, _ in gate.recent_losses] or [0.0], 0.1)
    return metadata.time_seconds - gate.queued_seconds >= max(
        _INTERVAL_SHARE * _get_age_seconds(metadata), delay_seconds / _MAX_QUEUE_LENGTH
    )


def _can_use_losses(metadata: Metadata) -> bool:
    return (
        metadata.serving.loss_level.count > 0
        and metadata.census.absence is None
        and not channels.is_staged(metadata)
        and requests.has_default_policy(metadata)
        and requests.select_evidence(metadata) == Evidence.PROBES
        and not requests.needs_confirmation(metadata)
        # A suspicion of lost jobs is often brief, so it keeps the queue.
        and not are_jobs_failing(metadata.serving, ignored_kind=FailureKind.LOST_PROBE)
    )


def _serve_candidate(metadata: Metadata, candidate: Candidate) -> None:
    gate, level = metadata.serving, metadata.serving.loss_level
    reference = level.mean if level.reference is None else level.reference
    decision = Decision(
        trial=gate.trial_count,
        time_seconds=metadata.time_seconds,
        candidate_version=candidate.version,
        served_version=metadata.inference_version,
        reason=DecisionReason.ACCEPTED,
        group=None,
        report_count=_LATER_LOSS_COUNT,
        served_loss=reference,
        candidate_loss=level.mean,
        standard_error=compute_level_error(level),
        evidence=Evidence.LOSSES,
    )
    append_decision(gate, decision)
    gate.trial_count, level.reference = gate.trial_count + 1, min(reference, level.mean)
    gate.baseline = get_baseline(metadata)
    # Format 4 can have the scores of a removed hook here, and keeps them.
    scores = metadata.inference_scores
    channels.serve_candidate(metadata, candidate.version, candidate.weights, scores)
    gate.served_time_seconds = metadata.time_seconds


def _get_age_seconds(metadata: Metadata) -> float:
    """Return the level's age, but at most `maximum_interval_seconds`."""
    start_seconds = metadata.serving.loss_level.start_seconds
    seconds = 0.0 if start_seconds is None else metadata.time_seconds - start_seconds
    return min(seconds, metadata.settings.validation.maximum_interval_seconds)
