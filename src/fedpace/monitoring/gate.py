"""Explains the validation gate's decisions, and finds when it freezes the served model."""

import statistics
from collections import Counter
from collections.abc import Iterator, Sequence
from itertools import takewhile

from fedpace.ledger.machine import get_rules
from fedpace.ledger.records import DecisionReason
from fedpace.ledger.state import LedgerState
from fedpace.ledger.timeline.machine import HARMFUL_REASONS
from fedpace.monitoring.policy_hold import explain_hold
from fedpace.protocol.admin_messages import Problem
from fedpace.protocol.quality_status import DecisionReport
from fedpace.serving.history import REASONS_WITHOUT_RESULT, list_trial_summaries
from fedpace.serving.state import Estimate, TrialSummary

# As a multiple of `validation.maximum_interval_seconds`: a day by default.
_SILENCE_RATIO = 4
_HARMFUL_RUN_COUNT, _GROUP_RUN_COUNT = 5, 3
# Candidates around a converged model are a little worse than the luckiest one, which is served.
_HARMFUL_CHANGE, _HARMFUL_CHANGE_AFTER_LEARNING = 0.1, 0.5
_FORGONE_GAIN = 0.05


def is_gating(state: LedgerState) -> bool:
    return get_rules(state.metadata).is_gating(state.metadata)


def list_summaries(state: LedgerState) -> list[TrialSummary]:
    """Return the latest decided trials, oldest first."""
    return list_trial_summaries(state.gate)


def select_results(summaries: Sequence[TrialSummary], restart_version: int) -> list[TrialSummary]:
    """Return the trials since the last rollback that had enough reports."""
    return [
        item
        for item in summaries
        if item.decision.served_version >= restart_version
        and item.decision.reason not in REASONS_WITHOUT_RESULT
    ]


def sum_certain_gains(trials: Sequence[TrialSummary]) -> float:
    """Return a low estimate of the accepted gains, as shares of the served loss."""
    return sum(
        max(0.0, -item.overall.difference - 2 * item.overall.standard_error)
        / (abs(item.overall.served_loss) or 1.0)
        for item in trials
        if item.overall and item.decision.reason == DecisionReason.ACCEPTED
    )


def describe_levels(trials: Sequence[TrialSummary]) -> str:
    """Return a clause with the served model's loss in the first and the last trial, or "".

    It gives no percentage. Each trial asks other devices, and a product of the accepted gains
    overstates the total, because a candidate is more often accepted on a lucky sample.
    """
    levels = [
        f"{item.overall.served_loss:.3g} on version {item.decision.served_version} "
        f"({item.overall.report_count:,} reports)"
        for item in trials
        if item.overall
    ]
    return f"; trials measured {levels[0]} and {levels[-1]}" if len(levels) > 1 else ""


def build_decision_report(summary: TrialSummary) -> DecisionReport:
    decision, overall = summary.decision, summary.overall
    return DecisionReport(
        decision.time_seconds,
        decision.candidate_version,
        decision.served_version,
        decision.reason.value,
        decision.group,
        overall.report_count if overall else 0,
        overall.served_loss if overall else None,
        overall.candidate_loss if overall else None,
    )


def explain_gate(state: LedgerState, summaries: Sequence[TrialSummary]) -> str:
    if not is_gating(state):
        is_off = state.settings.validation.mode == "off"
        mode = "off" if is_off else "inactive, because no device validates"
        return "; ".join(filter(None, [mode, explain_hold(state.get_current_entry().pace)]))
    parts = [f"serves version {state.inference_version}"]
    if withheld := _list_withheld_trials(state, summaries):
        counts = Counter(
            " for ".join(filter(None, [item.decision.reason.value, item.decision.group]))
            for item in withheld
        )
        reasons = ", ".join(f"{count} {reason}" for reason, count in counts.most_common(4))
        parts.append(f"withheld since then: {reasons}")
    if (trial := state.gate.get_open_trial()) is not None:
        parts.append(
            f"version {trial.candidate.version} is on trial, and needs more than its "
            f"{trial.report_count} reports"
        )
    elif (candidate := state.gate.candidate) is not None:
        parts.append(f"version {candidate.version} waits for a trial")
    if hold := explain_hold(state.get_current_entry().pace):
        parts.append(f"few devices validate, and {hold}")
    return "; ".join(parts)


def explain_harm(trials: Sequence[TrialSummary], *, has_learned: bool) -> str | None:
    """Describe a run of candidates that are all much worse than the served version."""
    estimates = [
        item.overall
        for item in trials[::-1][:_HARMFUL_RUN_COUNT]
        if item.overall and item.decision.reason in HARMFUL_REASONS
    ]
    if len(estimates) < _HARMFUL_RUN_COUNT:
        return None
    change = statistics.median_low(map(_compute_change, estimates))
    if change < (_HARMFUL_CHANGE_AFTER_LEARNING if has_learned else _HARMFUL_CHANGE):
        return None
    return (
        f"training harms the model: the last {len(estimates)} candidates were all worse, the "
        f"latest with a loss of {estimates[0].candidate_loss:.3g} against "
        f"{estimates[0].served_loss:.3g}"
    )


def find_gate_problems(
    state: LedgerState, summaries: Sequence[TrialSummary], now_seconds: float
) -> Iterator[Problem]:
    if not is_gating(state):
        return
    settings = state.settings.validation
    silence_seconds = state.gate.get_silence_seconds(now_seconds)
    if silence_seconds > _SILENCE_RATIO * settings.maximum_interval_seconds:
        yield Problem(
            "validators_silent",
            f"no validation report has arrived for {silence_seconds / 3600:.3g} h, so devices keep "
            f"inference version {state.inference_version}",
        )
    run = [
        (item.overall, item.decision.group, item.groups)
        for item in _list_measured_trials(state, summaries)[:_GROUP_RUN_COUNT]
        if item.overall and item.decision.group and _compute_change(item.overall) <= -_FORGONE_GAIN
    ]
    if len(run) == _GROUP_RUN_COUNT:
        overall, name, groups = run[0]
        group = groups.get(name)
        losses = f" from {group.served_loss:.3g} to {group.candidate_loss:.3g}" if group else ""
        yield Problem(
            "group_regressed",
            f"the gate withholds candidates that lower the loss from {overall.served_loss:.3g} to "
            f"{overall.candidate_loss:.3g}, because they raise that of {name}{losses}; "
            f"validation.max_regression_ratio={settings.max_regression_ratio:g}",
        )


def _list_withheld_trials(
    state: LedgerState, summaries: Sequence[TrialSummary]
) -> list[TrialSummary]:
    """Return the trials against the served version, newest first."""
    trials = (
        item for item in reversed(summaries) if item.decision.reason != DecisionReason.CANCELLED
    )
    version = state.inference_version
    return list(takewhile(lambda item: item.decision.served_version == version, trials))


def _list_measured_trials(
    state: LedgerState, summaries: Sequence[TrialSummary]
) -> list[TrialSummary]:
    return [item for item in _list_withheld_trials(state, summaries) if item.overall]


def _compute_change(estimate: Estimate) -> float:
    return estimate.difference / (abs(estimate.served_loss) or 1.0)
