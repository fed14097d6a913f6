"""Which of a trial's reports represent the fleet, and with which weights.

Devices that check in often are asked often, and fast ones answer first. A report therefore counts
with its device's gap between jobs, and only once nearly all earlier requests are answered too.
"""

import enum
import math
from collections import Counter
from collections.abc import Callable
from itertools import groupby
from typing import NamedTuple

from fedpace.ledger.records import Evidence
from fedpace.ledger.settings import ValidationSettings
from fedpace.serving.estimates import compute_mean, compute_quantile
from fedpace.serving.fleet import FleetView
from fedpace.serving.groups import are_slow_classes_improving, have_slow_classes_confirmed
from fedpace.serving.state import (
    INITIAL_LOST_SHARE,
    INITIAL_STRICTNESS,
    PROBE_POSITIONS,
    Comparison,
    Invitation,
    Observation,
    ServingGate,
)

# A trial need not hear from this share of the fleet, beyond the requests that are usually lost. By
# chance, a small sample has fewer slow devices, so the margin over sqrt(requests) is subtracted.
_UNHEARD_SHARE, _STRICT_MARGIN, _LENIENT_MARGIN = 0.08, 0.65, 0.25
_MIN_STRATUM_SHARE = 0.05
_MIN_LONG_DELAY_COUNT = 2  # Per arm. One response cannot show the variance of its stratum.
_PENDING_DELAY_WEIGHT = 0.5  # An unanswered probe can be lost, or have a shorter delay.
_OVERDUE_RATIO = 2.0  # Of the longest latency so far.
_AGREEING_UNHEARD_SHARE = 0.5  # The same for `Coverage.FAST`.
# Requests that are older than nearly all latencies are lost, unless there are too many for chance.
_USUAL_LATENCY_SHARE, _MIN_LATENCY_COUNT, _LOST_MARGIN = 0.95, 48, -0.6
# So many unanswered requests in a row, of at most this share of the validators, are left out.
_MIN_BURST_COUNT, _MAX_BURST_SHARE = 8, 0.02
_MIN_ABANDONED_COUNT = 3  # A slow device starts no further job before it has answered.
_SLOW_CLASS_INDEX, _SLOW_GAIN_SHARE = 1, 2 / 3
_MAX_UNKNOWN_SHARE = 0.07  # Beyond the lost jobs.
_MIN_CLASS_VERSION_COUNT, _CLASS_NORMAL_VALUE, _LENIENT_UPDATE_COUNT = 3, 1.0, 24


class Coverage(enum.Enum):
    """Whose reports a sample waits for."""

    ALL = enum.auto()
    FAST = enum.auto()  # It needs `do_slow_devices_agree`.
    NONE = enum.auto()  # It is biased, so it may end a trial, but not accept its candidate.


class Response(NamedTuple):
    weight: float
    invitation: Invitation
    observation: Observation
    has_long_delay: bool = False  # Of at least `FleetView.long_delay_seconds`.


class Sample(NamedTuple):
    responses: list[Response]
    # Of the responses from devices with long gaps, if each arm had the fewest. None: it needs none.
    long_gap_count: int | None
    is_settled: bool  # Whether the unanswered requests are too few to wait for.
    has_long_delays: bool = True  # In every arm, or the fleet has none.


def select_sample(
    gate: ServingGate,
    trial: Comparison,
    fleet: FleetView,
    now_seconds: float,
    coverage: Coverage,
    *,
    has_cohort_requests: bool = False,
) -> Sample:
    """Return the answers to the longest prefix of the requests that few unanswered ones bias."""
    invitations = [
        item for item in trial.invitations.values() if has_cohort_requests or not item.is_for_cohort
    ]
    is_validation = trial.evidence == Evidence.VALIDATION
    if is_validation:
        invitations = _remove_lost_burst(invitations, fleet)
    idle_counts = _count_abandoned_jobs(invitations)
    invitations = [item for item in invitations if item.device_id not in idle_counts]
    weights = _compute_weights(trial, invitations)
    unheard_share = {
        Coverage.ALL: _UNHEARD_SHARE,
        Coverage.FAST: _AGREEING_UNHEARD_SHARE if is_validation else 1 - fleet.fast_share,
        Coverage.NONE: math.inf,
    }[coverage]
    lost_seconds = now_seconds - _get_usual_latency(gate, trial, fleet)
    # A lost probe shows only after an hour or more, so a strict margin would cost too much.
    is_strict = gate.strictness >= INITIAL_STRICTNESS and is_validation
    margin = _STRICT_MARGIN if is_strict else _LENIENT_MARGIN
    # Before any request has timed out, one unanswered request may be the only sign of slow devices.
    lost_share = gate.lost_share if gate.resolved_count or not is_strict else 0.0
    margin -= math.sqrt(max(0.0, lost_share - INITIAL_LOST_SHARE))  # The lost count varies too.
    latencies = [item.observation.latency_seconds for item in invitations if item.observation]
    # A prefix must not end just before requests that are overdue, since they show slow devices.
    overdue_seconds = now_seconds - _OVERDUE_RATIO * max(latencies, default=0.0)
    min_length = sum(item.time_seconds < overdue_seconds for item in invitations)
    total = lost = outstanding = 0.0
    length = 0
    for count, (item, weight) in enumerate(zip(invitations, weights, strict=True), 1):
        total += weight
        if item.observation is None:
            lost += weight * item.is_lost
            outstanding += weight * (not item.is_lost)
        share = unheard_share + max(0.0, lost_share - lost / total)
        share -= (_LOST_MARGIN if item.time_seconds < lost_seconds else margin) / math.sqrt(count)
        if count >= min_length and outstanding <= max(0.0, share) * total:
            length = count
    responses = [
        Response(weight, item, report, _has_long_delay(item, fleet))
        for item, weight in zip(invitations[:length], weights, strict=False)
        if (report := item.observation) is not None
    ]
    is_settled, long_seconds = length == len(invitations), fleet.slow_classes.long_gap_seconds
    if coverage == Coverage.FAST:
        return Sample(responses, None, is_settled)
    arms = split_arms(responses) if trial.evidence == Evidence.PROBES else [responses]

    def has_long_gap(item: Response) -> bool:
        return item.invitation.has_gap(long_seconds)

    def has_long_delay(item: Response) -> bool:
        return item.has_long_delay

    counts = [sum(map(has_long_gap, arm)) for arm in arms]
    # The census takes a device that never uploads for one with a long gap.
    long_count = len(arms) * min(counts) + sum(idle_counts.values())
    # The census knows only a lower bound on the gap of a device with one job.
    first_share = 0.0 if is_validation else _compute_first_job_share(responses)
    responses = _stratify_responses(responses, has_long_gap, max(fleet.long_gap_share, first_share))
    if is_validation or not math.isfinite(fleet.long_delay_seconds):
        return Sample(responses, long_count, is_settled)
    # A first job has no gap, and a fast device can have a long one, so latencies count too.
    responses = _stratify_responses(responses, has_long_delay, fleet.long_delay_share)
    counts = [sum(map(has_long_delay, arm)) for arm in arms]
    # That stratum's fastest devices answer first, and would get the weight of its slowest ones.
    pending_count = sum(_is_pending(item, fleet, now_seconds) for item in invitations[:length])
    pending_share = fleet.long_delay_share * pending_count / max(pending_count + sum(counts), 1)
    has_long_delays = (
        min(counts) >= _MIN_LONG_DELAY_COUNT and pending_share <= _UNHEARD_SHARE + lost_share
    )
    return Sample(responses, long_count, is_settled, has_long_delays)


def list_arms_without_slow_devices(
    trial: Comparison, fleet: FleetView, now_seconds: float
) -> list[int]:
    """Return the arms whose answered and pending probes will probably have too few long delays.

    A slow device's gap is at least its delay. A fast device with such a gap soon stops counting,
    so the shortage shows within minutes, and not only after the slow devices' round trip.
    """
    if not math.isfinite(long_seconds := fleet.long_delay_seconds):
        return []
    counts = [0.0] * len(PROBE_POSITIONS)
    for item in trial.invitations.values():
        if item.has_report:
            counts[item.arm or 0] += _has_long_delay(item, fleet)
        elif _is_pending(item, fleet, now_seconds):
            counts[item.arm or 0] += _PENDING_DELAY_WEIGHT * item.has_gap(long_seconds)
    return [arm for arm, count in enumerate(counts) if count < _MIN_LONG_DELAY_COUNT]


def find_first_pending_seconds(trial: Comparison, fleet: FleetView, now_seconds: float) -> float:
    """Return the time of the first request that may still be answered, or else infinity."""
    pending = (item for item in trial.invitations.values() if _is_pending(item, fleet, now_seconds))
    return min((item.time_seconds for item in pending), default=math.inf)


def are_slow_devices_known(gate: ServingGate, fleet: FleetView) -> bool:
    return fleet.unknown_share <= _MAX_UNKNOWN_SHARE + gate.lost_share


def do_slow_devices_agree(
    gate: ServingGate,
    trial: Comparison,
    fleet: FleetView,
    settings: ValidationSettings,
    *,
    is_format_4: bool,
) -> bool:
    """Their probes can take an hour, but updates that they began earlier keep arriving.

    Those show whether the candidate lies in a direction in which their loss was falling.
    Their validation reports of earlier candidates count only with a first one of this candidate.
    """
    if trial.evidence == Evidence.VALIDATION:
        return gate.strictness < INITIAL_STRICTNESS and (
            (
                are_slow_classes_improving(gate)
                and (is_format_4 or have_slow_classes_confirmed(gate, trial, settings))
            )
            or (fleet.are_slow_devices_alike and are_slow_devices_known(gate, fleet))
        )
    if trial.slow_classes is None or not are_slow_devices_known(gate, fleet):
        return False
    if fleet.are_slow_devices_alike:
        return True
    bounds, is_gaining = [], gate.strictness < INITIAL_STRICTNESS
    for index in range(len(trial.slow_classes)):
        if len(slopes := trial.class_slopes.get(index, [])) < _MIN_CLASS_VERSION_COUNT:
            return False
        counts, values = zip(*slopes, strict=True)
        # During a series of gains, it suffices that many of their updates show no harm.
        is_lenient = is_gaining and sum(counts) >= _LENIENT_UPDATE_COUNT
        normal_value = -_CLASS_NORMAL_VALUE if is_lenient else _CLASS_NORMAL_VALUE
        bounds.append(compute_mean(values, counts).get_upper_bound(normal_value))
    # The other classes overlap with the fast devices, and may pay for a larger gain of the slowest.
    share = _SLOW_GAIN_SHARE if is_gaining else 0.0
    return max(bounds) < -share * bounds[_SLOW_CLASS_INDEX]


def split_arms(responses: list[Response]) -> list[list[Response]]:
    return [
        [item for item in responses if (item.invitation.arm or 0) == arm]
        for arm in range(len(PROBE_POSITIONS))
    ]


def _has_long_delay(invitation: Invitation, fleet: FleetView) -> bool:
    """An outage that held a device's update gives it a long delay, which no probe repeats."""
    seconds = invitation.observation.latency_seconds if invitation.observation else 0.0
    return max(seconds, invitation.usual_delay_seconds) >= fleet.long_delay_seconds


def _is_pending(invitation: Invitation, fleet: FleetView, now_seconds: float) -> bool:
    is_overdue = now_seconds - invitation.time_seconds > _OVERDUE_RATIO * fleet.max_delay_seconds
    return not (invitation.has_report or invitation.is_lost or is_overdue)


def _get_usual_latency(gate: ServingGate, trial: Comparison, fleet: FleetView) -> float:
    """Return the time within which nearly all reports arrive, or infinity if it is unknown."""
    if trial.evidence == Evidence.PROBES:
        return fleet.max_delay_seconds if are_slow_devices_known(gate, fleet) else math.inf
    if len(gate.latencies) < _MIN_LATENCY_COUNT:
        return math.inf
    latencies, gaps = zip(*gate.latencies, strict=True)
    return compute_quantile(latencies, _USUAL_LATENCY_SHARE, [max(item, 1e-3) for item in gaps])


def _remove_lost_burst(invitations: list[Invitation], fleet: FleetView) -> list[Invitation]:
    """A crash loses consecutive requests, whereas slow devices are spread among the others.

    Slow devices that check in together look the same, so the burst must be a small share of the
    fleet. A trial that had started just after them would not have asked them either.
    """
    runs = [list(run) for _, run in groupby(invitations, lambda item: item.has_report)]
    for index, run in enumerate(runs[:-1]):
        is_burst = _MIN_BURST_COUNT <= len(run) <= _MAX_BURST_SHARE * fleet.known_validator_count
        if is_burst and not run[0].has_report and len(runs[index + 1]) >= _MIN_BURST_COUNT:
            return [item for other in runs if other is not run for item in other]
    return invitations


def _count_abandoned_jobs(invitations: list[Invitation]) -> dict[str, int]:
    """Return the requests of each device that keeps starting probes, and has answered none."""
    counts = Counter(item.device_id for item in invitations)
    reporters = {item.device_id for item in invitations if item.has_report}
    return {
        device_id: count
        for device_id, count in counts.items()
        if count >= _MIN_ABANDONED_COUNT and device_id not in reporters
    }


def _compute_weights(trial: Comparison, invitations: list[Invitation]) -> list[float]:
    """Return the inverse of each device's expected number of requests, up to a factor."""
    if not invitations:
        return []
    # A device validates only once per trial, however often it checks in.
    is_once = trial.evidence == Evidence.VALIDATION
    duration_seconds = (invitations[-1].time_seconds - trial.start_time_seconds) * is_once
    return [max(item.gap_seconds, duration_seconds, 1e-3) for item in invitations]


def _compute_first_job_share(responses: list[Response]) -> float:
    weight = math.fsum(item.weight for item in responses if item.invitation.is_first_job)
    return weight / (math.fsum(item.weight for item in responses) or 1.0)


def _stratify_responses(
    responses: list[Response], is_member: Callable[[Response], bool], member_share: float
) -> list[Response]:
    """Give the responses that satisfy `is_member` the weight `member_share`, in each arm."""
    result = []
    for arm in split_arms(responses):
        for is_in_stratum, share in ((False, 1 - member_share), (True, member_share)):
            members = [item for item in arm if is_member(item) == is_in_stratum]
            # The census can lack a kind of device that has answered.
            scale = max(share, _MIN_STRATUM_SHARE) / (
                math.fsum(item.weight for item in members) or 1.0
            )
            result += [item._replace(weight=scale * item.weight) for item in members]
    return result
