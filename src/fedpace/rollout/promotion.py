"""Decides when a release starts, advances or is aborted without an operator.

The publisher and the simulator log the decision as the record that an operator's command would
write. It changes what a step reads, so it must be a record that voids a running step.
"""

import math
from typing import Literal, NamedTuple

from fedpace.detection.results import lacks_threshold
from fedpace.ledger.records import ChannelRecord
from fedpace.ledger.state import Metadata
from fedpace.rollout import approvals, stage_trials
from fedpace.rollout.channels import is_promotion_manual
from fedpace.rollout.state import Release, StageTrial

_MIN_FAILED_COUNT = 3  # A few devices fail with any model.
MAX_FAILED_COUNT = 1000  # Of the stored keys, which are those with the lowest ranks.


class Review(NamedTuple):
    """What the evidence calls for, whether or not promotion is manual, and why."""

    action: Literal["promote", "abort"] | None
    explanation: str


def get_key_rank(key: int) -> int:
    """Return a uniform 32-bit hash. A stage's share depends only on the key's other bits."""
    return key % 2**32


def count_failed_devices(release: Release) -> int:
    """From MAX_FAILED_COUNT on, it is an estimate with a standard error of 3%."""
    if len(keys := release.failed_keys) < MAX_FAILED_COUNT:
        return len(keys)
    share = (max(map(get_key_rank, keys)) + 1) / 2**32  # Of all failures, the stored ones.
    return max(min(round((len(keys) - 1) / share), release.device_count), len(keys))


def review_release(metadata: Metadata, release: Release, now_seconds: float) -> Review:
    settings, trial = metadata.settings.rollout, release.trial
    failed_limit = math.floor(settings.max_failure_share * release.device_count) + 1
    if metadata.format_version < 5:  # Its keys are no sample, so the count stops there.
        failed_limit = min(failed_limit, MAX_FAILED_COUNT)
    if (failed_count := count_failed_devices(release)) >= max(failed_limit, _MIN_FAILED_COUNT):
        prefix = "about " * (len(release.failed_keys) == MAX_FAILED_COUNT)
        return Review("abort", f"{prefix}{failed_count:,} of its devices could not run it")
    if approvals.lacks_hook_approval(metadata, release.offer):
        return Review("abort", "no acceptance by the evaluation hook in force is on record")
    # The stage's own reports can stand in for the gate's.
    if not trial.required_count and approvals.lacks_trial_approval(metadata, release.offer):
        return Review("abort", "no acceptance by the gate in force is on record")
    is_worse = stage_trials.find_verdict(metadata, trial, now_seconds)
    explanation = _explain_trial(trial, is_decided=is_worse is not None)
    if is_worse is None:
        return Review(None, explanation)
    if trial.is_final or (is_worse and metadata.format_version < 5):
        return Review("abort", explanation)
    if (seconds := stage_trials.get_stage_end_seconds(metadata, release) - now_seconds) > 0:
        return Review(None, f"{explanation}; the stage lasts another {seconds:,.0f} s")
    return Review("abort" if is_worse else "promote", explanation)


def _explain_trial(trial: StageTrial, *, is_decided: bool) -> str:
    devices = f"devices of {trial.stage}" if trial.stage else "other devices"
    count = trial.count_reports()
    if not is_decided:
        text = f"{count} of {min(trial.required_count, trial.max_report_count)} {devices}"
        unusable_count = max(len(trial.losses) - count, 0)
        suffix = f", and {unusable_count} more had unusable losses" if unusable_count else ""
        return f"{text} have reported{suffix}"
    if (estimate := stage_trials.get_estimate(trial)) is None:
        return "no report is required"
    if estimate.has_failures:
        return f"its loss is not finite on some of {count} {devices}"
    return (
        f"the loss changed by {estimate.change:+.1%} ± {estimate.standard_error:.1%} on {count} "
        f"{devices}{', with the largest losses scaled down' if estimate.is_limited else ''}"
    )


def build_due_record(
    metadata: Metadata, node: str, incarnation: int, now_seconds: float
) -> ChannelRecord | None:
    """A pause stops it too, so that a paused installation's export stays current."""
    channels, stage = metadata.channels, stage_trials.get_next_stage(metadata)
    if is_promotion_manual(metadata) or metadata.is_paused:
        return None
    if channels.release is not None:
        offer, review = (
            channels.release.offer,
            review_release(metadata, channels.release, now_seconds),
        )
    elif channels.accepted is not None and _can_start_release(metadata, now_seconds):
        offer, review = channels.accepted, Review("promote", "the gate accepted it")
    else:
        return None
    if review.action is None:
        return None
    return ChannelRecord(
        node,
        incarnation,
        now_seconds,
        metadata.control_epoch,
        review.action,
        is_pinned=False,
        version=offer.version,
        stage=stage if review.action == "promote" else "",
        cause=review.explanation,
    )


def _can_start_release(metadata: Metadata, now_seconds: float) -> bool:
    """The next version resembles an aborted one, and each abort changes every device's version."""
    accepted, abort = metadata.channels.accepted, metadata.channels.last_abort
    if accepted is None or lacks_threshold(metadata, accepted.weights):
        return False
    if not approvals.is_approved(metadata, accepted):
        return False
    return accepted.weights.digest != metadata.inference.digest and (
        abort is None or now_seconds >= abort.time_seconds + metadata.settings.rollout.stage_seconds
    )
