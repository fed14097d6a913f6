"""Serves candidates between trials of probes, on the losses of the ordinary updates.

The default policy's inference weights average its recent training weights, so the level of the
training losses rises before their loss does. That evidence is free, but it compares different
times and omits the slow devices. It therefore counts only for a while after a trial has shown a
gain, and further trials verify the weights that it has served. See journal/loss-review.md.
"""

import numpy as np
from numpy.typing import NDArray

from fedpace.ledger.records import Decision, DecisionReason, Evidence
from fedpace.ledger.state import LedgerState, Metadata
from fedpace.rollout.channels import is_staged
from fedpace.serving import requests
from fedpace.serving.departures import has_group_departed
from fedpace.serving.estimates import compute_quantile
from fedpace.serving.history import append_decision
from fedpace.serving.loss_level import compute_level_error, is_rise_excluded
from fedpace.serving.state import Candidate, QueuedCandidate, ServingGate

# A candidate waits for this many losses on later versions. The census gets that time too.
_LATER_LOSS_COUNT = 32
# Candidates are this share of the level's age apart, which limits the devices' downloads.
_INTERVAL_SHARE, _MAX_QUEUE_LENGTH = 1 / 32, 4


def trust_losses(metadata: Metadata) -> None:
    """Let the losses serve candidates until the level's age has doubled."""
    metadata.serving.trust_end_seconds = metadata.time_seconds + _get_age_seconds(metadata)


def get_baseline(metadata: Metadata) -> Candidate:
    """Return the weights that an open trial compares its candidate with."""
    return metadata.serving.baseline or Candidate(metadata.inference_version, metadata.inference)


def count_later_losses(gate: ServingGate, base_versions: NDArray[np.int64]) -> None:
    for item in gate.queue:
        item.loss_count += int(np.count_nonzero(base_versions >= item.candidate.version))


def review_losses(state: LedgerState, *, has_lagging_statistics: bool) -> None:
    """Serve the latest queued candidate that the losses allow, and queue the newest one."""
    metadata, gate, now_seconds = state.metadata, state.metadata.serving, state.time_seconds
    if has_lagging_statistics or not _can_use_losses(metadata):
        gate.queue = []
        return
    queue = [item for item in gate.queue if item.candidate.version > metadata.inference_version]
    covered_count = sum(item.loss_count >= _LATER_LOSS_COUNT for item in queue)
    gate.queue = queue[max(covered_count - 1, 0) :]
    is_permitted = now_seconds < gate.trust_end_seconds and is_rise_excluded(gate.loss_level)
    if (
        covered_count
        and is_permitted
        and not has_group_departed(state, gate.queue[0].candidate.version)
    ):
        _serve_candidate(metadata, gate.queue.pop(0).candidate)
    if gate.candidate is not None and len(gate.queue) < _MAX_QUEUE_LENGTH and _is_due(metadata):
        gate.queue.append(QueuedCandidate(gate.candidate))
        gate.queued_seconds = now_seconds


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
        and not is_staged(metadata)
        and requests.has_default_policy(metadata)
        and requests.select_evidence(metadata) == Evidence.PROBES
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
    metadata.inference_version, metadata.inference = candidate.version, candidate.weights
    gate.served_time_seconds = metadata.time_seconds


def _get_age_seconds(metadata: Metadata) -> float:
    """Return the level's age, but at most `maximum_interval_seconds`."""
    start_seconds = metadata.serving.loss_level.start_seconds
    seconds = 0.0 if start_seconds is None else metadata.time_seconds - start_seconds
    return min(seconds, metadata.settings.validation.maximum_interval_seconds)
