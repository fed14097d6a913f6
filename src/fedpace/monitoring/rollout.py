"""Channels, labels and job control as status reports them."""

from collections import Counter
from collections.abc import Iterator

import msgspec

from fedpace.ledger.state import LedgerState
from fedpace.protocol.admin_messages import Problem
from fedpace.protocol.labels import parse_selector
from fedpace.protocol.rollout_status import AbortStatus, LabelStatus, ReleaseStatus, RolloutStatus
from fedpace.rollout.channels import is_promotion_manual
from fedpace.rollout.counts import DeviceCounter
from fedpace.rollout.failures import ALL_DEVICES
from fedpace.rollout.membership import EVERY_DEVICE, compute_shares
from fedpace.rollout.promotion import count_failed_devices, review_release
from fedpace.rollout.stage_trials import get_stage_end_seconds
from fedpace.rollout.state import Release

# A stage that has had no verdict for this long after its least duration is a problem.
_STALLED_SECONDS = 86400.0


def summarize_rollout(state: LedgerState, now_seconds: float) -> RolloutStatus:
    """Its times are ledger times."""
    metadata, channels, jobs = state.metadata, state.metadata.channels, state.settings.jobs
    abort, counter = channels.last_abort, DeviceCounter(state)
    return RolloutStatus(
        stages=_count_selected_devices(counter, state.settings.rollout.stages),
        is_manual=is_promotion_manual(metadata),
        accepted_version=channels.accepted.version if channels.accepted else None,
        release=_describe_release(state, channels.release, now_seconds)
        if channels.release
        else None,
        last_abort=AbortStatus(*msgspec.structs.astuple(abort)) if abort else None,
        configuration=jobs.configuration,
        excluded=_count_selected_devices(counter, jobs.excluded),
        labels=list(_describe_labels(state, counter)),
    )


def find_rollout_problems(state: LedgerState, now_seconds: float) -> Iterator[Problem]:
    metadata = state.metadata
    if (release := metadata.channels.release) is None:
        return
    review, version = review_release(metadata, release, now_seconds), release.offer.version
    end_seconds = get_stage_end_seconds(metadata, release)
    is_manual = is_promotion_manual(metadata)
    if review.action == "abort" and (is_manual or metadata.is_paused):
        yield Problem(
            "release_harmful",
            f"version {version} is in the canary channel, and {review.explanation}",
        )
    elif not (review.action or is_manual) and now_seconds > end_seconds + _STALLED_SECONDS:
        yield Problem("release_stalled", f"version {version} awaits evidence: {review.explanation}")


def _count_selected_devices(counter: DeviceCounter, selectors: tuple[str, ...]) -> dict[str, int]:
    return {str(parse_selector(text)): counter.count_selected([text]) for text in selectors}


def _describe_release(state: LedgerState, release: Release, now_seconds: float) -> ReleaseStatus:
    review = review_release(state.metadata, release, now_seconds)
    return ReleaseStatus(
        version=release.offer.version,
        stages=list(release.stages),
        device_count=release.device_count,
        stage_time_seconds=release.stage_time_seconds,
        next_stage=release.trial.stage,
        report_count=release.trial.count_reports(),
        failed_count=count_failed_devices(release),
        verdict=review.action,
        explanation=review.explanation,
    )


def _describe_labels(state: LedgerState, counter: DeviceCounter) -> Iterator[LabelStatus]:
    catalog, excluded_counts = state.metadata.labels, Counter[str]()
    for index in compute_shares(state.metadata, state.settings.jobs.excluded).nonzero()[0].tolist():
        for label in (ALL_DEVICES, *catalog.label_sets[index]):
            excluded_counts[label] += catalog.device_counts[index]
    counts = {ALL_DEVICES: counter.count_selected([EVERY_DEVICE]), **catalog.count_devices()}
    for label, count in counts.items():
        failures = state.metadata.failures.counts.get(label, {})
        yield LabelStatus(
            label,
            count,
            excluded_counts[label],
            {code: failures[code].count for code in sorted(failures)},
            max((item.time_seconds for item in failures.values()), default=None),
        )
