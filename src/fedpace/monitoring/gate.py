"""Describes the gate's trials, and finds the results that need an operator."""

import statistics
from collections.abc import Callable, Iterator, Sequence

from fedpace.ledger.machine import get_rules
from fedpace.ledger.records import DecisionReason
from fedpace.ledger.state import LedgerState
from fedpace.ledger.timeline.machine import HARMFUL_REASONS
from fedpace.protocol.admin_messages import Problem
from fedpace.protocol.quality_status import DecisionReport
from fedpace.rollout.channels import is_staged
from fedpace.serving.history import REASONS_WITHOUT_RESULT, list_trial_summaries
from fedpace.serving.state import Estimate, TrialSummary

_GAIN_SCORE = 2.0  # In standard errors.
_HARMFUL_RUN_COUNT, _WITHHELD_RUN_COUNT = 5, 3
# Candidates around an optimum are somewhat worse than the luckiest one, which is served.
_HARMFUL_CHANGE = 0.5
_FORGONE_GAIN = 0.05


def is_gating(state: LedgerState) -> bool:
    return get_rules(state.metadata).is_gating(state.metadata)


def build_decision_report(summary: TrialSummary) -> DecisionReport:
    decision, overall = summary.decision, summary.overall
    return DecisionReport(
        decision.time_seconds,
        decision.candidate_version,
        decision.served_version,
        decision.reason.value,
        decision.group,
        overall.report_count if overall else summary.report_count,
        overall.served_loss if overall else None,
        overall.candidate_loss if overall else None,
        evidence=decision.evidence.value,
        standard_error=overall.standard_error if overall else None,
        slope_count=decision.slope_count,
        slope_score=decision.slope_score if decision.slope_count else None,
    )


def select_results(summaries: Sequence[TrialSummary], restart_version: int) -> list[TrialSummary]:
    """Return the trials since the last rollback that had enough reports."""
    return [
        item
        for item in summaries
        if item.decision.served_version >= restart_version
        and item.decision.reason not in REASONS_WITHOUT_RESULT
    ]


def list_withheld_trials(
    summaries: Sequence[TrialSummary], served_version: int
) -> list[TrialSummary]:
    """Return the trials against the served version since the last acceptance, newest first."""
    trials = []
    for item in reversed(summaries):
        decision = item.decision
        if decision.served_version != served_version or decision.reason == DecisionReason.ACCEPTED:
            break
        if decision.reason != DecisionReason.CANCELLED:
            trials.append(item)
    return trials


def has_shown_gain(summary: TrialSummary) -> bool:
    """The gate also accepts a candidate that is only no worse."""
    decision = summary.decision
    return decision.reason == DecisionReason.ACCEPTED and (
        decision.slope_score < -_GAIN_SCORE or _compute_certain_gain(summary) > 0
    )


def sum_certain_gains(trials: Sequence[TrialSummary]) -> float:
    """Return a low estimate of the accepted gains, as shares of the served loss."""
    return sum(map(_compute_certain_gain, filter(has_shown_gain, trials)))


def build_served_test(state: LedgerState) -> Callable[[TrialSummary], bool]:
    """Return a test of whether a trial's candidate became the stable version.

    An accepted one can be pinned out, wait for its release, or be aborted.
    """
    abort = state.metadata.channels.last_abort
    is_immediate = abort is None and not is_staged(state.metadata)
    versions = {item.decision.served_version for item in list_trial_summaries(state.gate)}
    versions |= {state.inference_version, abort.source_version if abort else -1}

    def is_served(summary: TrialSummary) -> bool:
        version = summary.decision.candidate_version
        return summary.decision.reason == DecisionReason.ACCEPTED and (
            version in versions or (is_immediate and version <= state.inference_version)
        )

    return is_served


def describe_levels(
    trials: Sequence[TrialSummary], is_served: Callable[[TrialSummary], bool]
) -> str:
    """Return a clause with the served loss before the first trial and after the last, or "".

    It gives no percentage. Each trial asks other devices, and a product of the accepted gains
    overstates the total, because a candidate is more often accepted on a lucky sample.
    """
    levels = []
    for item in trials:
        if (overall := item.overall) is not None:
            levels.append((overall.served_loss, item.decision.served_version, overall.report_count))
            if is_served(item):
                version = item.decision.candidate_version
                levels.append((overall.candidate_loss, version, overall.report_count))
    if not levels or levels[0][1] == levels[-1][1]:
        return ""
    first, last = (
        f"{loss:.3g} on version {version} (n={count:,})"
        for loss, version, count in (levels[0], levels[-1])
    )
    return f"; the served loss was {first} and {last}"


def explain_harm(trials: Sequence[TrialSummary]) -> str | None:
    """Describe a run of candidates that are all much worse than the served version."""
    estimates = [
        item.overall
        for item in trials[-_HARMFUL_RUN_COUNT:]
        if item.overall and item.decision.reason in HARMFUL_REASONS
    ]
    if len(estimates) < _HARMFUL_RUN_COUNT:
        return None
    if statistics.median_low(map(_compute_change, estimates)) < _HARMFUL_CHANGE:
        return None
    return (
        f"training harms the model: the last {len(estimates)} candidates were all worse, the "
        f"latest with a loss of {estimates[-1].candidate_loss:.3g} against "
        f"{estimates[-1].served_loss:.3g}"
    )


def find_withheld_gains(state: LedgerState, trials: Sequence[TrialSummary]) -> Iterator[Problem]:
    """Yield a problem if the latest trials all found a gain, and all withheld it."""
    run = list_withheld_trials(trials, state.inference_version)[:_WITHHELD_RUN_COUNT]
    if len(run) < _WITHHELD_RUN_COUNT or not all(map(_has_material_gain, run)):
        return
    overall, name = run[0].overall, run[0].decision.group
    gain = "lower the mean loss"
    if overall is not None:
        gain += f" from {overall.served_loss:.3g} to {overall.candidate_loss:.3g}"
    if name is None:
        message = f"the gate withholds candidates that {gain}, because their evidence is too weak"
        yield Problem("served_model_held", message)
        return
    group = run[0].groups.get(name)
    losses = f" from {group.served_loss:.3g} to {group.candidate_loss:.3g}" if group else ""
    yield Problem(
        "group_regressed",
        f"the gate withholds candidates that {gain}, because they raise that of {name}{losses}; "
        f"validation.max_regression_ratio={state.settings.validation.max_regression_ratio:g}",
    )


def _has_material_gain(summary: TrialSummary) -> bool:
    if summary.decision.group is None:
        return _compute_certain_gain(summary) >= _FORGONE_GAIN
    if summary.overall is None:
        return summary.decision.slope_score < -_GAIN_SCORE
    return _compute_change(summary.overall) <= -_FORGONE_GAIN


def _compute_certain_gain(summary: TrialSummary) -> float:
    if (overall := summary.overall) is None:
        return 0.0
    gain = -overall.difference - _GAIN_SCORE * overall.standard_error
    return max(gain, 0.0) / (abs(overall.served_loss) or 1.0)


def _compute_change(estimate: Estimate) -> float:
    return estimate.difference / (abs(estimate.served_loss) or 1.0)
