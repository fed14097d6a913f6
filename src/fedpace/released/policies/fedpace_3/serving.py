"""Selects the served weights of a fleet that does not validate, from the updates' headers.

Versions are grouped into windows of one round trip of the slow devices. A window's candidate is
the average of its training weights; where the loss is convex, the window's mean reported loss is
an upper bound on the candidate's. One window later, when the slow devices have reported, the
candidate is served if that bound is no worse than the reference.

A candidate is compared with two groups of reports, and either can accept it:

- Those of the accepted windows, which the served weights average.
- Those on the served weights themselves. After a start or a rollback, training stays within one
  update of them for a baseline period. Later, unless the loss is falling, some versions are probes:
  their training weights are the served weights. Drift raises the probes' losses too, and worse
  training does not.

If every device reports within one version, and each window's losses are clearly below the previous
one's, the served weights also follow the training weights between decisions.

Windows are measured in versions, which no outage, pause or clock jump lengthens.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedpace.model.arithmetic import compute_norm
from fedpace.model.schema import Vector
from fedpace.policy.interface import HoldReason, StepContext, UpdateBatch
from fedpace.policy.recent import compute_quantiles
from fedpace.released.policies.fedpace_3 import verdict
from fedpace.released.policies.fedpace_3.majority import compare_medians
from fedpace.released.policies.fedpace_3.reports import (
    ACCEPTED,
    CLOSED,
    OPEN,
    OPEN_PROBES,
    REFERENCE,
    ReportTable,
    count_reports,
    regroup_reports,
)

BASELINE_REPORT_COUNT, _BASELINE_REPORTS_PER_DEVICE = 128, 2
# In versions. The short period applies under drift, and while a decision lacks probes.
_PROBE_PERIOD, _SHORT_PROBE_PERIOD = 7, 3
# With fewer reports on the probes of a long window, its slowest class may have none in time.
_MIN_PROBE_REPORT_COUNT, _LONG_WINDOW_LENGTH = 192, 64
_FAST_FALL_RATIO = 0.5  # Of a window's loss to the previous one's. Below it, there are no probes.
# Of the reports, per window without a comparison. Devices that have left are forgotten in the end.
_RETAINED_SHARE = 0.6
_ROUND_TRIP_PROBABILITY = 0.95
# A window holds a probe. Before the first decision, which has none, a count of reports suffices.
_MIN_WINDOW_LENGTH, _MIN_WINDOW_REPORT_COUNT = 8, 32
_MIN_ROUND_TRIP_COUNT = 3  # Of an open window that is judged without waiting for another.
# Once the known devices have reported this often, no slower ones are expected.
_DISCOVERY_REPORTS_PER_DEVICE = 12
_MAX_ELAPSED_SHARE = 1 / 8  # Of `admitted_delay_seconds`. A longer interval is an idle period.
_MAX_MEDIAN_RATIO = 2.0  # By which a lower mean loss may raise that of the median device.
_ALL_PROBES = {REFERENCE: 1.0, OPEN_PROBES: 1.0}
_NO_WEIGHTS = np.zeros(0, np.float32)


class ServingState(NamedTuple):
    served: Vector  # Like the two averages: the parameters, then the running statistics.
    closed_average: Vector
    open_average: Vector
    training: Vector  # The training parameters if the current version is a probe; else empty.
    probed: Vector  # The parameters of the latest probe; empty before the first.
    probe_versions: NDArray[np.int64]
    first_version: float  # Of the start, or of the last rollback.
    reference_version: float  # Probes from this version on measure `served`.
    baseline_stop_version: float  # Versions from `reference_version` to before this one do too.
    closed_version: float  # The first version of each window.
    open_version: float
    hold_reason: float = HoldReason.AWAITING_REPORTS
    held_seconds: float = 0.0
    age_seconds: float = 0.0
    report_count: float = 0.0
    probe_period: float = 0.0  # 0: no probes.
    loss_ratio: float = 1.0  # Of the reference to the lowest one, so tolerances cannot add up.
    descent_count: float = 0.0  # Of the consecutive positive slope tests.
    restart_count: float = 0.0  # Of the returns of training to the served weights.
    median_ratio: float = 1.0  # The rise of the median device's loss that acceptances have caused.
    is_median_worse: float = (
        0.0  # 1 once a candidate since the last one clearly exceeded its limit.
    )


def initialize_serving(context: StepContext) -> ServingState:
    """Return the state whose baseline period starts with the current version."""
    return ServingState(
        served=np.concatenate([context.parameters, context.statistics]),
        closed_average=_NO_WEIGHTS,
        open_average=_NO_WEIGHTS,
        training=_NO_WEIGHTS,
        probed=_NO_WEIGHTS,
        probe_versions=np.zeros(0, np.int64),
        first_version=context.version,
        reference_version=context.version,
        baseline_stop_version=context.version + 1,
        closed_version=context.version + 1,
        open_version=context.version + 1,
    )


def resume_serving(state: ServingState, context: StepContext) -> ServingState:
    """Return the state after a rollback, which need not wait for unknown devices again."""
    return initialize_serving(context)._replace(
        age_seconds=state.age_seconds, report_count=state.report_count
    )


def bypass_serving(state: ServingState, context: StepContext) -> ServingState:
    """Return a state without windows or `served`, from which probes resume after `end_bypass`."""
    return initialize_serving(context)._replace(
        served=_NO_WEIGHTS,
        first_version=state.first_version,
        baseline_stop_version=0,
        hold_reason=HoldReason.NONE,
        age_seconds=state.age_seconds,
        probe_period=_PROBE_PERIOD,
    )


def end_bypass(state: ServingState, context: StepContext) -> ServingState:
    """Continue from the weights that the ledger serves, if the previous step was a bypass."""
    return state if len(state.served) else state._replace(served=context.served_weights)


def is_baseline_period(state: ServingState, context: StepContext) -> bool:
    return context.version < state.baseline_stop_version


def find_probe_updates(
    state: ServingState, context: StepContext, batch: UpdateBatch
) -> NDArray[np.bool_]:
    return np.isin(context.version - batch.staleness, state.probe_versions)


def build_group_masks(
    state: ServingState, context: StepContext, batch: UpdateBatch
) -> NDArray[np.bool_]:
    """Return whether each update's base version belongs to each group of the ReportTable."""
    bases = context.version - batch.staleness
    is_served = find_probe_updates(state, context, batch) | (bases < state.baseline_stop_version)
    is_open = bases >= state.open_version
    return np.array(
        [
            is_served & ~is_open & (bases >= state.reference_version),
            ~is_served & ~is_open & (bases >= state.closed_version),
            ~is_served & is_open,
            is_served & is_open,
        ]
    )


def advance_clock(
    state: ServingState, context: StepContext, batch: UpdateBatch, admitted_delay_seconds: float
) -> ServingState:
    max_seconds = _MAX_ELAPSED_SHARE * admitted_delay_seconds or math.inf
    seconds = min(max(context.elapsed_seconds, 0.0), max_seconds)
    return state._replace(
        age_seconds=state.age_seconds + seconds,
        held_seconds=state.held_seconds + seconds,
        report_count=state.report_count + len(batch.norm),
    )


def advance_windows(
    state: ServingState,
    table: ReportTable,
    context: StepContext,
    *,
    admitted_delay_seconds: float,
    averaging_window: float,
) -> tuple[ServingState, ReportTable, verdict.Verdict | None]:
    """Add the current version, whose `context.parameters` are the training parameters.

    Also return the verdict on the closed window, if one was due.
    """
    version, device_count = context.version + 1, len(table.devices)
    if is_baseline_period(state, context):
        required_count = min(BASELINE_REPORT_COUNT, _BASELINE_REPORTS_PER_DEVICE * device_count)
        stop = version + (count_reports(table, REFERENCE) < required_count)
        state = state._replace(baseline_stop_version=stop, closed_version=stop, open_version=stop)
        return state, table, None
    may_lag = context.statistics_version > context.version
    if state.closed_version < context.statistics_version and not may_lag:
        # The windows hold lagging statistics, whose harm the reports need not show.
        state = state._replace(
            closed_average=_NO_WEIGHTS, closed_version=context.version, open_version=context.version
        )
        table = regroup_reports(table, {REFERENCE: _ALL_PROBES, ACCEPTED: {ACCEPTED: 1.0}})
    length = version - state.open_version
    current = np.concatenate([context.parameters, context.statistics])
    state = state._replace(open_average=_blend_weights(state.open_average, current, 1 / length))
    if not device_count:
        return state, table, None
    (round_trip,) = compute_quantiles(table.staleness.astype(np.float64), _ROUND_TRIP_PROBABILITY)
    # Slower devices than any seen so far may exist. The first window takes a third of that wait.
    share = 1 if len(state.closed_average) else 1 / 3
    has_waited = (
        state.age_seconds >= share * admitted_delay_seconds
        or state.report_count
        >= share * _DISCOVERY_REPORTS_PER_DEVICE * device_count * table.device_stride
    )
    is_first = state.hold_reason == HoldReason.AWAITING_REPORTS
    is_complete = length >= max(round_trip, _MIN_WINDOW_LENGTH) or (
        is_first and length > round_trip and count_reports(table, OPEN) >= _MIN_WINDOW_REPORT_COUNT
    )
    is_accepting = state.hold_reason == HoldReason.NONE
    if may_lag and len(state.closed_average):
        return state, table, None
    if not (is_complete and has_waited):
        is_following = is_accepting and not state.probe_period and round_trip <= 1
        if is_following and _is_open_window_better(state, table, CLOSED):
            served = _blend_weights(state.served, current, 1 / averaging_window)
            state = state._replace(served=served, held_seconds=0.0)
        return state, table, None
    if not len(state.closed_average):
        return *_shift_windows(state, table, version, {REFERENCE: _ALL_PROBES}), None
    is_long = length >= _MIN_ROUND_TRIP_COUNT * (1 + round_trip)
    if is_first and is_long and _is_open_window_better(state, table, REFERENCE):
        # Every speed class has reported on most of the open window.
        state = _record_median_ratio(state, table, REFERENCE, OPEN)
        return _serve_open_window(state, table, version, {REFERENCE: 1.0}, probe_period=0)
    if is_accepting and _is_open_window_better(state, table, OPEN_PROBES):
        # The served weights, which passed one window ago, are behind the data already.
        state = _record_median_ratio(state, table, OPEN_PROBES, OPEN)
        return _serve_open_window(state, table, version, {OPEN: 1.0}, _SHORT_PROBE_PERIOD)
    return _decide_window(state, table, context, averaging_window)


def select_training_weights(
    state: ServingState, context: StepContext, training: Vector
) -> tuple[ServingState, Vector]:
    """Return the state, and the next version's parameters: `training`, or those of a probe."""
    version = context.version + 1
    if not state.probe_period or version % state.probe_period:
        return state._replace(training=_NO_WEIGHTS), training
    versions = state.probe_versions[state.probe_versions >= version - context.max_staleness]
    probed, versions = state.served[: len(training)], np.append(versions, version)
    return state._replace(training=training, probed=probed, probe_versions=versions), probed


def _is_open_window_better(state: ServingState, table: ReportTable, reference: int) -> bool:
    is_better = verdict.is_open_window_better(table, than_group=reference)
    return is_better and _is_median_acceptable(state, table, reference, OPEN)


def _is_median_acceptable(
    state: ServingState, table: ReportTable, reference: int, candidate: int
) -> bool:
    """After a clear excess, a small sample with many faulty devices must not end the hold."""
    _, estimate, upper = compare_medians(table, reference, candidate)
    return state.median_ratio * (upper if state.is_median_worse else estimate) <= _MAX_MEDIAN_RATIO


def _record_median_ratio(
    state: ServingState, table: ReportTable, reference: int, candidate: int
) -> ServingState:
    """Only a significant rise adds up, or noise would reach the limit."""
    ratio = state.median_ratio * compare_medians(table, reference, candidate).lower
    return state._replace(median_ratio=max(1.0, ratio), is_median_worse=0.0)


def _decide_window(
    state: ServingState, table: ReportTable, context: StepContext, averaging_window: float
) -> tuple[ServingState, ReportTable, verdict.Verdict]:
    version = context.version + 1
    move = (state.closed_average - state.served)[: len(context.parameters)]
    result = verdict.judge_closed_window(table, move, state.loss_ratio, state.descent_count)
    if state.hold_reason == HoldReason.WORSE and verdict.is_damage_recurring(table, result):
        result = result._replace(reason=HoldReason.WORSE)
    if result.reason is HoldReason.NONE and verdict.is_acceptance_outdated(table):
        result = result._replace(reason=HoldReason.WORSE, is_better=False)
    if result.reason is HoldReason.NONE and result.group is not None:
        if _is_median_acceptable(state, table, result.group, CLOSED):
            return *_accept_window(state, table, context, result, averaging_window), result
        if (
            state.median_ratio * compare_medians(table, result.group, CLOSED).lower
            > _MAX_MEDIAN_RATIO
        ):
            state = state._replace(is_median_worse=1.0)
        result = result._replace(reason=HoldReason.WORSE, is_better=False)
    state = state._replace(
        hold_reason=result.reason,
        probe_period=_PROBE_PERIOD if result.group == REFERENCE else _SHORT_PROBE_PERIOD,
        descent_count=result.descent_count,
    )
    retained = _RETAINED_SHARE if result.group is None else 1.0
    # Earlier probes may precede a drift, so later ones must replace them.
    is_worse = result.reason is HoldReason.WORSE
    shares = {
        REFERENCE: {REFERENCE: 0.5 if is_worse else retained, OPEN_PROBES: 1.0},
        ACCEPTED: {ACCEPTED: retained},
    }
    # A plausible candidate keeps its reports.
    is_merged = not is_worse and state.loss_ratio * result.ratio <= verdict.MAX_LOSS_RATIO
    if verdict.has_served_loss_fallen(table):
        shares, is_merged = {REFERENCE: {OPEN_PROBES: 1.0}}, False
    return *_shift_windows(state, table, version, shares, retained * is_merged), result


def _accept_window(
    state: ServingState,
    table: ReportTable,
    context: StepContext,
    result: verdict.Verdict,
    averaging_window: float,
) -> tuple[ServingState, ReportTable]:
    version, size = context.version + 1, len(context.parameters)
    reference = ACCEPTED if result.group == ACCEPTED else REFERENCE
    is_open_served = verdict.is_open_window_acceptable(table, result)
    is_open_served = is_open_served and _is_median_acceptable(state, table, reference, OPEN)
    state = _record_median_ratio(state, table, reference, CLOSED)
    candidate = state.open_average if is_open_served else state.closed_average
    # Without a clear gain, a longer average has less noise.
    length = state.open_version - state.closed_version
    share = 1.0 if result.is_better else min(1.0, length / averaging_window)
    retained = 1 - share if result.group == ACCEPTED else 0.0
    deviation = compute_norm(context.parameters - state.open_average[:size])
    distance = compute_norm((candidate - state.served)[:size])
    if result.has_losses and result.group == ACCEPTED and distance < deviation:
        # Training oscillates around the served weights. Its losses show only the amplitude.
        share = min(share, 0.5)
    count = count_reports(table, CLOSED)
    report_share = count / (count + retained * count_reports(table, ACCEPTED))
    probe_period = _select_probe_period(state, table, result)
    state = _serve_weights(state, _blend_weights(state.served, candidate, share), version)._replace(
        probe_period=probe_period,
        descent_count=result.descent_count,
        loss_ratio=max(1.0, state.loss_ratio * (1 + report_share * (result.ratio - 1))),
    )
    return _shift_windows(state, table, version, {ACCEPTED: {ACCEPTED: retained, CLOSED: 1.0}})


def _select_probe_period(state: ServingState, table: ReportTable, result: verdict.Verdict) -> int:
    """Return the period after an accepted window."""
    if result.is_better and result.group == REFERENCE and state.probe_period:
        return _SHORT_PROBE_PERIOD  # The data drifts.
    is_falling = result.ratio < _FAST_FALL_RATIO and not verdict.is_loss_rising(table)
    if result.is_better and (is_falling or not result.has_losses):
        return 0
    is_long = state.open_version - state.closed_version >= _LONG_WINDOW_LENGTH
    is_sparse = count_reports(table, CLOSED) < _PROBE_PERIOD * _MIN_PROBE_REPORT_COUNT
    return _SHORT_PROBE_PERIOD if result.has_losses and is_long and is_sparse else _PROBE_PERIOD


def _serve_open_window(
    state: ServingState,
    table: ReportTable,
    version: int,
    accepted_shares: dict[int, float],
    probe_period: int,
) -> tuple[ServingState, ReportTable, verdict.Verdict]:
    state = _serve_weights(state, state.open_average, version)._replace(probe_period=probe_period)
    result = verdict.Verdict(HoldReason.NONE, is_better=True)
    return *_shift_windows(state, table, version, {ACCEPTED: accepted_shares}), result


def _serve_weights(state: ServingState, weights: Vector, version: int) -> ServingState:
    return state._replace(
        served=weights, reference_version=version, hold_reason=HoldReason.NONE, held_seconds=0.0
    )


def _shift_windows(
    state: ServingState,
    table: ReportTable,
    version: int,
    shares: dict[int, dict[int, float]],
    closed_share: float = 0.0,
) -> tuple[ServingState, ReportTable]:
    """Close the open window before `version`, and regroup the other reports by `shares`.

    It replaces the closed window if `closed_share` is 0, and is merged with it otherwise.
    """
    closed_version = state.closed_version if closed_share else state.open_version
    share = (version - state.open_version) / (version - closed_version)
    state = state._replace(
        closed_average=_blend_weights(state.closed_average, state.open_average, share),
        closed_version=closed_version,
        open_version=version,
    )
    return state, regroup_reports(table, shares | {CLOSED: {CLOSED: closed_share, OPEN: 1.0}})


def _blend_weights(average: Vector, weights: Vector, share: float) -> Vector:
    """A value that is equal in `average` and `weights` keeps its bits."""
    if share >= 1:
        return weights
    return np.where(average == weights, average, average + np.float32(share) * (weights - average))
