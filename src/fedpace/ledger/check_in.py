"""The answer to a check-in: whether the device should train, and on which terms.

The node and the virtual-clock simulator both use it.
"""

from collections.abc import Set
from functools import partial
from typing import Any, NamedTuple

import msgspec

from fedpace.detection.results import find_served_threshold
from fedpace.ledger import cap_budget, data_usage
from fedpace.ledger.devices import Device, compute_device_key
from fedpace.ledger.records import StoredWeights
from fedpace.ledger.state import LedgerState, Metadata
from fedpace.ledger.timeline.state import Event, EventKind
from fedpace.model.compact import get_upload_encoding
from fedpace.model.encoding import Encoding, get_payload_length
from fedpace.policy.admission import JobAdmission
from fedpace.protocol.messages import CheckIn, Feature
from fedpace.released.clock_jumps import get_pending_jump
from fedpace.released.gate.state import Trial
from fedpace.rollout.state import Abort, Offer, StageComparison, Withdrawal
from fedpace.serving.state import Comparison

_PENDING_JUMP_WAIT_SECONDS = 600.0
# A probe then has `minimum_sample_count` samples. It returns soon, and its update is a gradient.
_PROBE_DEADLINE_SECONDS = 0.001
_MAX_CAP_WAIT_SECONDS = 86400.0
_PHASE_COUNT = 4093  # A prime, so that a phase is independent of samples by the key's bits.
_MAX_EXCLUDED_WAIT_SECONDS = 900.0
# A paused upload waits this multiple of the pause, and at least this share of a check-in's wait.
_PAUSE_WAIT_RATIO, _FIRST_PAUSE_WAIT_SHARE = 3.0, 0.05

RequestedTrial = Comparison | Trial | StageComparison


class JobTerms(NamedTuple):
    download_encoding: int = Encoding.FLOAT32
    upload_encoding: int = Encoding.FLOAT32
    deadline_seconds: float = 0.0  # 0: none.


def get_job_terms(state: LedgerState, features: Set[Feature]) -> JobTerms:
    """Return the terms of a job on the current version, for a device with `features`."""
    metadata, deadline_seconds = state.metadata, 0.0
    if Feature.DEADLINE in features:
        is_probe = state.get_current_entry().probe is not None
        deadline_seconds = (
            _PROBE_DEADLINE_SECONDS if is_probe else state.get_pace().deadline_seconds
        )
    if not _is_compact(metadata, features):
        return JobTerms(deadline_seconds=deadline_seconds)
    encoding = get_offered_encoding(metadata, state.get_current_entry().training, features)
    name = metadata.settings.scheduling.upload_encoding
    return JobTerms(encoding, get_upload_encoding(metadata.schema, name), deadline_seconds)


def get_offered_encoding(metadata: Metadata, weights: StoredWeights, features: Set[Feature]) -> int:
    """Return the encoding in which a device with `features` downloads `weights`."""
    if weights.compact is None or not _is_compact(metadata, features):
        return Encoding.FLOAT32
    return weights.compact.encoding


def get_inference_interval(
    metadata: Metadata,
    features: Set[Feature],
    *,
    is_canary: bool = False,
    abort_version: int | None = None,
) -> float:
    """Return the least time between a device's downloads of inference weights.

    It is at most the time since the last rollback, for firmware that ignores
    `minimum_inference_version`. A canary device waits only for its data cap, since a stage can
    be shorter than the configured interval, and must show whether the device can run the release.
    """
    interval_seconds = 0.0 if is_canary else metadata.settings.scheduling.inference_interval_seconds
    if metadata.settings.scheduling.monthly_data_cap_bytes:
        encoding = get_offered_encoding(metadata, metadata.inference, features)
        length = get_payload_length(metadata.schema, encoding)
        cap_seconds = cap_budget.compute_inference_interval(_get_cap_budget(metadata), length)
        interval_seconds = max(interval_seconds, cap_seconds)
    if (rollback := _find_last_rollback(metadata, abort_version)) is None:
        return interval_seconds
    return min(interval_seconds, max(metadata.time_seconds - rollback.time_seconds, 0.0))


def has_missed_rollback(
    metadata: Metadata, highest_version: int, abort_version: int | None = None
) -> bool:
    """Return whether a device that has seen `highest_version` has yet to hear of a rollback."""
    rollback = _find_last_rollback(metadata, abort_version)
    return rollback is not None and highest_version < rollback.version


def _find_last_rollback(
    metadata: Metadata, abort_version: int | None
) -> Event | Abort | Withdrawal | None:
    """An abort also withdraws weights that devices predict with. None stands for the last one."""
    abort: Abort | Withdrawal | None = metadata.channels.last_abort
    if abort_version is not None:
        items = reversed(metadata.channels.withdrawals) if abort_version else ()
        abort = next((item for item in items if item.version == abort_version), None)
    timeline = metadata.timeline
    if timeline is None or timeline.restart_version <= (abort.version if abort else 0):
        return abort
    events = reversed(timeline.events)
    event = next((event for event in events if event.restored_version is not None), None)
    # An import restarts the timeline too, and withdraws nothing.
    return event if event and (abort is None or event.version > abort.version) else abort


def compute_cap_wait(
    metadata: Metadata,
    device: Device | None,
    now_seconds: float,
    *,
    upload_bytes: int,
    download_bytes: int,
    device_id: str | None = None,
) -> float:
    """Return the seconds until the data cap allows the device these bodies; 0 means now.

    Under a low cap, that depends on `device_id`. None stands for the earliest device.
    """
    if not metadata.settings.scheduling.monthly_data_cap_bytes:
        return 0.0
    month = data_usage.get_month(metadata.clock, now_seconds)
    jump_seconds = get_pending_jump(metadata.clock_lags, now_seconds)  # Only in format 3.
    if month.is_over or now_seconds + jump_seconds >= month.end_seconds:
        return _PENDING_JUMP_WAIT_SECONDS  # The traffic would count towards a month that is over.
    usage = device.get_usage(month) if device else data_usage.DataUsage()
    total = data_usage.add_job(usage, upload_bytes, download_bytes)
    budget, phase = _get_cap_budget(metadata), 0.0
    if budget.slot_bytes and device_id is not None:
        phase = compute_device_key(device_id)[1] % _PHASE_COUNT / _PHASE_COUNT
    return cap_budget.compute_allowance_wait(budget, usage, total, month, now_seconds, phase=phase)


def _get_cap_budget(metadata: Metadata) -> cap_budget.CapBudget:
    scheduling = metadata.settings.scheduling
    lengths = scheduling.get_model_lengths(metadata.schema)
    return cap_budget.divide_cap(scheduling.monthly_data_cap_bytes, *lengths)


def compute_pause_wait(metadata: Metadata, now_seconds: float) -> float:
    """Return the seconds by which the data cap delays the retry of a paused upload.

    They grow with the pause's duration, so that a short pause does not make the update stale.
    """
    if not (cap_bytes := metadata.settings.scheduling.monthly_data_cap_bytes):
        return 0.0
    events = reversed(metadata.timeline.events if metadata.timeline else [])
    start_seconds = next((item.time_seconds for item in events if item.kind == EventKind.PAUSE), 0)
    wait_seconds = _PAUSE_WAIT_RATIO * (now_seconds - start_seconds)
    max_seconds = cap_budget.compute_minimum_wait(cap_bytes)
    return min(max(wait_seconds, _FIRST_PAUSE_WAIT_SHARE * max_seconds), max_seconds)


def get_validation_bytes(metadata: Metadata, features: Set[Feature]) -> int:
    """Return the most that a device with `features` downloads for one validation."""
    weights = [
        metadata.inference,
        *(item.weights for item in metadata.channels.list_offers()),
        *(item.weights for item in metadata.gate.list_candidates()),
    ]
    encodings = (get_offered_encoding(metadata, item, features) for item in weights)
    return 2 * max(get_payload_length(metadata.schema, item) for item in encodings)


def _compute_job_wait(
    state: LedgerState,
    device: Device | None,
    features: Set[Feature],
    now_seconds: float,
    device_id: str | None,
    failures: cap_budget.FailureHistory | None,
) -> float:
    """Return the seconds until the data cap allows a job, or instead a validation if it may come.

    Jobs would otherwise spend each allowance before it suffices for a larger validation.
    """
    metadata, terms = state.metadata, get_job_terms(state, features)
    upload_bytes = get_payload_length(metadata.schema, terms.upload_encoding)
    download_bytes = get_payload_length(metadata.schema, terms.download_encoding)
    compute_wait = partial(compute_cap_wait, metadata, device, now_seconds, device_id=device_id)
    wait_seconds = compute_wait(upload_bytes=upload_bytes, download_bytes=download_bytes)
    # An update that was accepted after the failure has reported its traffic.
    if failures and not (device and device.history.arrival_time_seconds > failures.time_seconds):
        # The clients send an update that the job's encoding cannot hold as float32.
        upload_bytes = get_payload_length(metadata.schema, Encoding.FLOAT32)
        delay_seconds = cap_budget.compute_failure_delay(
            _get_cap_budget(metadata),
            metadata.settings.scheduling.monthly_data_cap_bytes,
            1024 * sum(data_usage.compute_job_kibibytes(upload_bytes, download_bytes)),
            failures.job_count,
            max(len(metadata.members), 1),
        )
        wait_seconds = max(wait_seconds, failures.time_seconds + delay_seconds - now_seconds)
    if Feature.VALIDATION in features and metadata.settings.validation.mode != "off":
        length = get_validation_bytes(metadata, features)
        if cap_budget.is_affordable(_get_cap_budget(metadata), length):
            return max(wait_seconds, compute_wait(upload_bytes=0, download_bytes=length))
    return wait_seconds


def compute_wait_seconds(
    state: LedgerState,
    admission: JobAdmission,
    device: Device | None,
    features: Set[Feature],
    now_seconds: float,
    *,
    is_excluded: bool = False,
    device_id: str | None = None,
    failures: cap_budget.FailureHistory | None = None,
    link_wait_seconds: float = 0.0,
) -> float:
    """Return the seconds that a device should wait before it asks again; 0 means train now."""
    metadata, wait_seconds = state.metadata, state.compute_check_in_wait(device, now_seconds)
    if is_excluded:  # It must still notice new inference weights, and the end of its exclusion.
        wait_seconds = min(metadata.settings.maximum_interval_seconds, _MAX_EXCLUDED_WAIT_SECONDS)
    cap_bytes = metadata.settings.scheduling.monthly_data_cap_bytes
    if cap_bytes and not wait_seconds:
        wait_seconds = _compute_job_wait(state, device, features, now_seconds, device_id, failures)
        # The device must notice a higher cap, and new inference weights.
        wait_seconds = min(wait_seconds, _MAX_CAP_WAIT_SECONDS)
    wait_seconds = wait_seconds or admission.compute_wait_seconds(
        metadata.settings.scheduling.get_job_rate(state.get_current_entry().pace),
        device.history if device else None,
        now_seconds=now_seconds,
        node_count=len(metadata.members),
    )
    wait_seconds = wait_seconds or link_wait_seconds
    if cap_bytes and wait_seconds:
        return max(wait_seconds, cap_budget.compute_minimum_wait(cap_bytes))
    return wait_seconds


def build_check_in(
    state: LedgerState,
    features: Set[Feature],
    wait_seconds: float,
    trial: RequestedTrial | None = None,
    *,
    is_rollback_new: bool = False,
    canary: Offer | None = None,
    abort_version: int | None = None,
) -> CheckIn:
    """Return the reply to a device with `features`, given `compute_wait_seconds`.

    `trial` is the one on which the device is asked to report. `is_rollback_new` is the result of
    `has_missed_rollback`. `canary` is the offer of the device's channel, unless that is stable.
    `abort_version` is the result of `find_abort_version`.
    """
    metadata, training = state.metadata, state.get_current_entry().training
    inference = canary.weights if canary else metadata.inference
    fields: dict[str, Any] = {}
    if cap_bytes := metadata.settings.scheduling.monthly_data_cap_bytes:
        interval_seconds = cap_budget.compute_minimum_wait(cap_bytes)
        fields["retry_interval_seconds"] = _round_duration(interval_seconds)
    if Feature.COMPACT in features:
        interval_seconds = get_inference_interval(
            metadata, features, is_canary=canary is not None, abort_version=abort_version
        )
        fields["inference_interval_seconds"] = 0.0 if is_rollback_new else interval_seconds
        if (rollback := _find_last_rollback(metadata, abort_version)) is not None:
            fields["minimum_inference_version"] = rollback.version
        fields |= _describe_compact_form(metadata, inference, features, "inference_")
    if (threshold := find_served_threshold(metadata, inference)) is not None:
        fields["inference_threshold"] = threshold.score
    if trial is not None:
        candidate = trial.candidate
        fields |= {"validation_trial": trial.number, "candidate_version": candidate.version}
        fields["candidate_digest"] = candidate.weights.digest.hex()
        fields["accepts_served_nan"] = metadata.format_version >= 5
        fields |= _describe_compact_form(metadata, candidate.weights, features, "candidate_")
    if features and not wait_seconds:
        terms = get_job_terms(state, features)
        if terms.deadline_seconds:
            fields["deadline_seconds"] = _round_duration(terms.deadline_seconds)
            fields["minimum_sample_count"] = metadata.settings.scheduling.minimum_sample_count
        if Feature.CONFIGURATION in features and metadata.settings.jobs.configuration:
            fields["configuration"] = metadata.settings.jobs.configuration
        if _is_compact(metadata, features):
            fields["upload_encoding"] = Encoding(terms.upload_encoding).name.lower()
            fields |= _describe_compact_form(metadata, training, features, "")
    return CheckIn(
        action="wait" if wait_seconds else "train",
        retry_after_seconds=_round_duration(wait_seconds) if wait_seconds else 0.0,
        version=metadata.version,
        digest=training.digest.hex(),
        length=training.extent.length,
        inference_version=canary.version if canary else metadata.inference_version,
        inference_digest=inference.digest.hex(),
        **fields,
    )


def replace_wait(reply: CheckIn, wait_seconds: float) -> CheckIn:
    """Return `build_check_in` for another positive `wait_seconds` than that of `reply`."""
    return msgspec.structs.replace(reply, retry_after_seconds=_round_duration(wait_seconds))


def _is_compact(metadata: Metadata, features: Set[Feature]) -> bool:
    return Feature.COMPACT in features and metadata.settings.scheduling.compact_transfers


def _describe_compact_form(
    metadata: Metadata, weights: StoredWeights, features: Set[Feature], prefix: str
) -> dict[str, Any]:
    if (compact := weights.compact) is None or not _is_compact(metadata, features):
        return {}
    return {
        f"{prefix}compact_encoding": Encoding(compact.encoding).name.lower(),
        f"{prefix}compact_digest": compact.digest.hex(),
        f"{prefix}compact_length": get_payload_length(metadata.schema, compact.encoding),
    }


def _round_duration(seconds: float) -> float:
    return max(round(seconds, 3), 0.001)
