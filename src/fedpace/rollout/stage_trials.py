"""The evidence for a release's next stage, from the devices that the stage would add.

The gate has compared the version on a sample of the whole fleet, which can hide harm to one
region. These devices still have the stable version, so the request is an ordinary validation, and
released firmware answers it. A canary device is never asked: it would be offered a lower version.

A device is asked once per trial number. A request can be lost, so a trial that still lacks reports
after `validation.maximum_interval_seconds` continues under a new number.
"""

import math
from collections.abc import Set
from functools import partial
from itertools import islice

from fedpace.ledger.devices import compute_device_key
from fedpace.ledger.records import PauseRecord, StageRequestRecord, ValidationReportRecord
from fedpace.ledger.state import LedgerState, Metadata
from fedpace.protocol.labels import parse_selector
from fedpace.protocol.messages import Feature
from fedpace.rollout import membership, stage_review, stage_review_format_4
from fedpace.rollout.counts import DeviceCounter
from fedpace.rollout.state import Release, StageComparison, StageEstimate, StageTrial
from fedpace.serving import budget, usage
from fedpace.serving.estimates import limit_loss

# Far above the gate's numbers, and within firmware's 32-bit integers.
FIRST_TRIAL_NUMBER = 2**30
_MAX_REQUEST_COUNT = 2048  # Of the unanswered requests, and of the reports.
_GROWTH_RATIO = 1.1


def get_next_stage(metadata: Metadata) -> str:
    """Return the first selector of the plan that the release does not cover, or "" for stable."""
    reached = release.stages if (release := metadata.channels.release) else []
    for stage in map(parse_selector, metadata.settings.rollout.stages):
        is_covered = metadata.format_version >= 5 and (
            membership.get_share(tuple(reached), stage.labels, metadata.format_version)
            >= stage.share
        )
        if not is_covered and str(stage) not in reached:
            return str(stage)
    return ""


def create_trial(metadata: Metadata, stage: str) -> StageTrial:
    number = _allocate_number(metadata)
    return StageTrial(number, stage, first_number=number if metadata.format_version >= 5 else None)


def update_trial(state: LedgerState, *, has_same_selection: bool = False) -> None:
    """Follow a change of the stages, the settings or the labels, or else of the known devices."""
    metadata = state.metadata
    if (release := metadata.channels.release) is None:
        return
    is_upgraded = metadata.format_version >= 5 and release.trial.first_number is None
    if release.trial.stage != (stage := get_next_stage(metadata)) or is_upgraded:
        release.trial = create_trial(metadata, stage)
    release.known_count = len(state.devices)
    if metadata.format_version < 5:
        stage_review_format_4.update_trial(state, release)
        return
    counter = DeviceCounter(state)
    release.device_count = counter.count_canary(release)
    count = counter.count_added(release, stage, metadata.settings.jobs.excluded).minimum
    if has_same_selection:
        release.trial.sampled_count += count - release.trial.device_count
    elif not release.trial.is_final:
        _follow_selection(state, release, count)
    release.trial.device_count = count
    _review_trial(metadata, release.trial)


def observe_version(state: LedgerState) -> None:
    """Devices without labels become known by their updates, so a young fleet's stages grow."""
    release = state.metadata.channels.release
    if release is not None and len(state.devices) > _GROWTH_RATIO * release.known_count:
        update_trial(state, has_same_selection=True)


def observe_pause(metadata: Metadata, record: PauseRecord) -> None:
    """No device is asked during a pause, so it does not count toward the sample's duration."""
    release = metadata.channels.release
    if release is None or (trial := release.trial).sampling_start_seconds is None:
        return
    time_seconds = max(metadata.time_seconds, record.event_time_seconds)
    if trial.pause_start_seconds is not None:
        trial.sampling_start_seconds += max(time_seconds - trial.pause_start_seconds, 0.0)
    trial.pause_start_seconds = time_seconds if record.is_paused else None


def get_stage_end_seconds(metadata: Metadata, release: Release) -> float:
    """The sample needs a whole stage's time too, or else it lacks the rare devices."""
    start_seconds = max(release.stage_time_seconds, release.trial.sampling_start_seconds or 0.0)
    return start_seconds + metadata.settings.rollout.stage_seconds


def build_request(
    state: LedgerState, device_id: str, features: Set[Feature], now_seconds: float
) -> StageRequestRecord | None:
    """Return the record to log before a device that can validate is asked to."""
    release = state.metadata.channels.release
    if release is None or state.is_paused:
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
    return False if device_id in trial.request_times else trial.has_report(device_id) or None


def apply_request(state: LedgerState, record: StageRequestRecord) -> bool:
    metadata, trial = state.metadata, _find_trial(state.metadata, record.trial)
    if trial is None or not _is_needed(state, record):
        return False
    trial.request_times.pop(record.device_id, None)
    trial.request_times[record.device_id] = record.time_seconds
    if len(trial.request_times) > _MAX_REQUEST_COUNT:
        del trial.request_times[next(iter(trial.request_times))]
    usage.count_validation(state, record.device_id)
    if metadata.format_version >= 5:
        if _is_number_expired(metadata, trial, record.time_seconds):
            trial.number, trial.start_seconds = _allocate_number(metadata), None
        if trial.start_seconds is None:
            trial.start_seconds = record.time_seconds
        if trial.sampling_start_seconds is None:
            trial.sampling_start_seconds = record.time_seconds
        settings, now_seconds = metadata.settings.validation, record.time_seconds
        budget.charge_report(metadata.serving, settings, now_seconds)
        trial.budget_time_seconds = budget.add_report_cost(
            trial.budget_time_seconds, settings, now_seconds
        )
        if trial.budget_time_seconds > now_seconds:  # Until then, the sample skips devices.
            trial.sampling_start_seconds = trial.budget_time_seconds
        _review_trial(metadata, trial)
    return True


def apply_report(metadata: Metadata, record: ValidationReportRecord) -> bool:
    trial = _find_trial(metadata, record.trial)
    if trial is None or trial.request_times.pop(record.device_id, None) is None:
        return False
    if metadata.format_version < 5:
        stage_review_format_4.add_report(trial, record, metadata.settings)
        return True
    losses = limit_loss(record.served_loss), limit_loss(record.candidate_loss)
    trial.losses[record.device_id] = losses
    if not trial.is_final:
        if len(trial.losses) > _MAX_REQUEST_COUNT and not _lacks_reports(trial):
            del trial.losses[max(trial.losses, key=partial(stage_review.compute_rank, trial))]
        _update_estimate(metadata, trial)
        _review_trial(metadata, trial)
    return True


def find_verdict(metadata: Metadata, trial: StageTrial, now_seconds: float) -> bool | None:
    """Return `is_worse`, or what the estimate shows once the stage has no further validators."""
    if trial.is_worse is not None or trial.estimate is None:
        return trial.is_worse
    is_expired = trial.number != trial.first_number or _is_number_expired(
        metadata, trial, now_seconds
    )
    if is_expired and trial.count_reports() >= metadata.settings.rollout.report_count:
        return stage_review.shows_harm(trial.estimate, metadata.settings)
    return None


def get_estimate(trial: StageTrial) -> StageEstimate | None:
    return trial.estimate or stage_review_format_4.estimate_change(trial)


def _allocate_number(metadata: Metadata) -> int:
    metadata.channels.trial_count += 1
    return FIRST_TRIAL_NUMBER + metadata.channels.trial_count


def _update_estimate(metadata: Metadata, trial: StageTrial) -> None:
    tolerance = metadata.settings.validation.max_regression_ratio
    trial.estimate = stage_review.estimate_change(trial, tolerance, metadata.serving)


def _review_trial(metadata: Metadata, trial: StageTrial) -> None:
    """If the review changes the size of the sample, earlier reports can fill it."""
    required_count = trial.required_count
    stage_review.review_trial(trial, metadata.settings)
    if trial.required_count != required_count and not trial.is_final:
        _update_estimate(metadata, trial)
        _review_trial(metadata, trial)


def _lacks_reports(trial: StageTrial) -> bool:
    return trial.count_reports() < trial.required_count


def _follow_selection(state: LedgerState, release: Release, device_count: int) -> None:
    """Reports represent neither devices that have joined the stage since, nor those that left."""
    trial = release.trial
    if (trial.losses or trial.request_times) and device_count > _GROWTH_RATIO * trial.sampled_count:
        trial = release.trial = create_trial(state.metadata, trial.stage)
    for device_id in [*trial.request_times, *trial.losses]:
        if not _is_in_stage(state, trial, device_id):
            trial.request_times.pop(device_id, None)
            trial.losses.pop(device_id, None)
    if not (trial.losses or trial.request_times):
        trial.sampling_start_seconds = trial.pause_start_seconds = None
        trial.sampled_count = device_count
    trial.sampled_count = min(trial.sampled_count, device_count)
    _update_estimate(state.metadata, trial)


def _find_trial(metadata: Metadata, number: int) -> StageTrial | None:
    if (release := metadata.channels.release) is None:
        return None
    trial = release.trial
    return trial if (trial.first_number or trial.number) <= number <= trial.number else None


def _is_number_expired(metadata: Metadata, trial: StageTrial, now_seconds: float) -> bool:
    interval_seconds = metadata.settings.validation.maximum_interval_seconds
    return trial.start_seconds is not None and now_seconds >= trial.start_seconds + interval_seconds


def _is_needed(state: LedgerState, record: StageRequestRecord) -> bool:
    trial = _find_trial(state.metadata, record.trial)
    if trial is None or trial.has_report(record.device_id):
        return False
    times, open_count = trial.request_times, trial.required_count - trial.count_reports()
    oldest_seconds = record.time_seconds - state.settings.validation.report_timeout_seconds
    if state.format_version >= 5:
        is_affordable = record.time_seconds >= trial.budget_time_seconds
        max_rank = trial.estimate.max_rank if trial.estimate and is_affordable else 0
        if open_count <= 0 and stage_review.compute_rank(trial, record.device_id) < max_rank:
            open_count = trial.required_count  # Its report would displace one from the sample.
        can_ask = open_count > 0 and _can_ask_device(state.metadata, trial, record)
    else:
        can_ask = (
            trial.is_worse is None and times.get(record.device_id, -math.inf) <= oldest_seconds
        )
    # The requests are in order of time, so the last `open_count` show whether enough are due.
    if not can_ask or (
        len(times) >= open_count
        and next(islice(reversed(times.values()), open_count - 1, None)) > oldest_seconds
    ):
        return False
    return _is_in_stage(state, trial, record.device_id)


def _can_ask_device(metadata: Metadata, trial: StageTrial, record: StageRequestRecord) -> bool:
    if trial.is_final or (len(trial.losses) >= _MAX_REQUEST_COUNT and _lacks_reports(trial)):
        return False
    if trial.start_seconds is None or _is_number_expired(metadata, trial, record.time_seconds):
        return True
    times = trial.request_times
    # A further request must not displace one under the same number.
    is_full = len(times) >= _MAX_REQUEST_COUNT and next(iter(times.values())) >= trial.start_seconds
    last_seconds = times.get(record.device_id, -math.inf)
    return not is_full and last_seconds < trial.start_seconds <= record.time_seconds


def _is_in_stage(state: LedgerState, trial: StageTrial, device_id: str) -> bool:
    key = compute_device_key(device_id)
    return (
        membership.is_selected(state, [trial.stage or membership.EVERY_DEVICE], key)
        and membership.find_release(state, key) is None
        and not membership.is_excluded(state, key)
    )
