"""The evidence for a release's next stage, from the devices that the stage would add.

The gate has compared the version on a sample of the whole fleet, which can hide harm to one
region. These devices still have the stable version, so the request is an ordinary validation, and
released firmware answers it. A canary device is never asked: it would be offered a lower version.
"""

import math
from collections.abc import Collection, Set
from itertools import islice
from typing import NamedTuple

from fedpace.ledger.devices import compute_device_key
from fedpace.ledger.records import StageRequestRecord, ValidationReportRecord
from fedpace.ledger.state import LedgerState, Metadata
from fedpace.protocol.labels import parse_selector
from fedpace.protocol.messages import Feature
from fedpace.rollout import membership
from fedpace.rollout.state import StageComparison, StageTrial
from fedpace.serving import usage

# Far above the gate's numbers, and within firmware's 32-bit integers.
FIRST_TRIAL_NUMBER = 2**30
# The number of reports doubles up to this multiple of `report_count`, so there are four reviews.
_MAX_REPORT_RATIO = 8
# In standard errors. Each review errs with a probability of 0.6% at the tolerated loss.
_CRITICAL_SCORE = 2.5
_MIN_SCORED_COUNT = 8  # The standard error of fewer reports is unreliable.
_MAX_REQUEST_COUNT = 2048
_GROWTH_RATIO = 1.1
_MIN_DIVISOR = 0.04  # A loss is shown as at most about a hundred times the stable one.


class Change(NamedTuple):
    mean: float
    standard_error: float


def get_next_stage(metadata: Metadata) -> str:
    """Return the first selector of the plan that the release lacks, or "" for stable."""
    reached = release.stages if (release := metadata.channels.release) else []
    stages = (str(parse_selector(text)) for text in metadata.settings.rollout.stages)
    return next((stage for stage in stages if stage not in reached), "")


def create_trial(metadata: Metadata, stage: str) -> StageTrial:
    metadata.channels.trial_count += 1
    return StageTrial(FIRST_TRIAL_NUMBER + metadata.channels.trial_count, stage)


def update_trial(state: LedgerState) -> None:
    """Follow a change of the stages, the settings or the labels."""
    metadata = state.metadata
    if (release := metadata.channels.release) is None:
        return
    if release.trial.stage != (stage := get_next_stage(metadata)):
        release.trial = create_trial(metadata, stage)
    trial, settings = release.trial, metadata.settings
    release.known_count = len(state.devices)
    release.device_count = membership.count_devices(state, release.stages)
    other_selectors = [*release.stages, *settings.jobs.excluded]
    added_count = membership.count_devices(
        state, [stage or membership.EVERY_DEVICE], other_selectors
    )
    # A third of the devices can be offline, so a small stage needs only half of them.
    max_count = min(_MAX_REPORT_RATIO * settings.rollout.report_count, (added_count + 1) // 2)
    # A stage that seemed small may have passed with fewer reports than it now needs.
    is_short = len(trial.changes) < min(settings.rollout.report_count, max_count)
    if trial.is_worse is None or (is_short and not trial.is_worse):
        trial.max_report_count, trial.is_worse = max_count, None
        count = max(settings.rollout.report_count, trial.required_count)
        trial.required_count = min(count, max_count)
        _review_trial(metadata, trial)


def observe_version(state: LedgerState) -> None:
    """Devices without labels become known by their updates, so a young fleet's stages grow."""
    release = state.metadata.channels.release
    if release is not None and len(state.devices) > _GROWTH_RATIO * release.known_count:
        update_trial(state)


def build_request(
    state: LedgerState, device_id: str, features: Set[Feature], now_seconds: float
) -> StageRequestRecord | None:
    """Return the record to log before a device that can validate is asked to."""
    if (release := state.metadata.channels.release) is None:
        return None
    record = StageRequestRecord(now_seconds, release.trial.number, device_id)
    is_due = _is_needed(state, record) and usage.is_within_cap(
        state, device_id, features, now_seconds
    )
    return record if is_due else None


def find_comparison(metadata: Metadata, record: StageRequestRecord) -> StageComparison | None:
    """Return None unless `record` has joined the trial, and that is still open."""
    trial, release = _find_trial(metadata, record.trial), metadata.channels.release
    if not (trial and release and trial.request_times.get(record.device_id) == record.time_seconds):
        return None
    return StageComparison(trial.number, release.offer, metadata.inference_version)


def has_report(metadata: Metadata, trial_number: int, device_id: str) -> bool | None:
    """Return None if the device was not asked, or the trial has ended."""
    if (trial := _find_trial(metadata, trial_number)) is None:
        return None
    return False if device_id in trial.request_times else device_id in trial.changes or None


def apply_request(state: LedgerState, record: StageRequestRecord) -> bool:
    trial = _find_trial(state.metadata, record.trial)
    if trial is None or not _is_needed(state, record):
        return False
    trial.request_times.pop(record.device_id, None)
    trial.request_times[record.device_id] = record.time_seconds
    if len(trial.request_times) > _MAX_REQUEST_COUNT:
        del trial.request_times[next(iter(trial.request_times))]
    usage.count_validation(state, record.device_id)
    return True


def apply_report(metadata: Metadata, record: ValidationReportRecord) -> bool:
    trial = _find_trial(metadata, record.trial)
    if trial is None or trial.request_times.pop(record.device_id, None) is None:
        return False
    trial.changes[record.device_id] = _compute_change(record.served_loss, record.candidate_loss)
    _review_trial(metadata, trial)
    return True


def estimate_loss_change(trial: StageTrial) -> Change:
    """Return the change as a share of the stable loss, as an operator reads a percentage."""
    mean, standard_error = _summarize_changes(trial.changes.values())
    divisor = max(2 - mean, _MIN_DIVISOR)
    return Change(2 * mean / divisor, 4 * standard_error / divisor**2)


def _summarize_changes(changes: Collection[float]) -> Change:
    """`changes` is not empty. Each operation is correctly rounded, so every node agrees."""
    mean = math.fsum(changes) / len(changes)
    squares = math.fsum((change - mean) * (change - mean) for change in changes)
    return Change(mean, math.sqrt(squares / max(len(changes) - 1, 1) / len(changes)))


def _compute_change(served_loss: float, candidate_loss: float) -> float:
    """The result is in [-2, 2], so that a few devices with absurd losses cannot decide."""
    scale = (abs(served_loss) + abs(candidate_loss)) / 2
    return (candidate_loss - served_loss) / scale if scale else 0.0


def _find_trial(metadata: Metadata, number: int) -> StageTrial | None:
    release = metadata.channels.release
    return release.trial if release and release.trial.number == number else None


def _is_needed(state: LedgerState, record: StageRequestRecord) -> bool:
    trial = _find_trial(state.metadata, record.trial)
    if trial is None or trial.is_worse is not None or record.device_id in trial.changes:
        return False
    # The requests are in order of time, so the last `open_count` show whether enough are due.
    oldest_seconds = record.time_seconds - state.settings.validation.report_timeout_seconds
    times, open_count = trial.request_times, trial.required_count - len(trial.changes)
    if (
        len(times) >= open_count
        and next(islice(reversed(times.values()), open_count - 1, None)) > oldest_seconds
    ):
        return False
    key = compute_device_key(record.device_id)
    return (
        times.get(record.device_id, -math.inf) <= oldest_seconds
        and membership.is_selected(state, [trial.stage or membership.EVERY_DEVICE], key)
        and membership.find_release(state, key) is None
        and not membership.is_excluded(state, key)
    )


def _review_trial(metadata: Metadata, trial: StageTrial) -> None:
    count, tolerance = len(trial.changes), metadata.settings.validation.max_regression_ratio
    if trial.is_worse is not None or count < trial.required_count:
        return
    if not count:
        trial.is_worse = False
        return
    mean, standard_error = _summarize_changes(trial.changes.values())
    is_clear = abs(mean - tolerance) > _CRITICAL_SCORE * standard_error
    if count >= trial.max_report_count or (is_clear and count >= _MIN_SCORED_COUNT):
        trial.is_worse = mean > tolerance
    else:
        trial.required_count = min(2 * count, trial.max_report_count)
