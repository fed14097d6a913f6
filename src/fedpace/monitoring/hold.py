"""Why the newest weights are not served. It is a problem only while the gate gets no evidence."""

from collections import Counter
from collections.abc import Iterator, Sequence

from fedpace.ledger.state import LedgerState
from fedpace.monitoring import gate
from fedpace.monitoring.policy_hold import explain_policy_hold
from fedpace.protocol.admin_messages import Problem
from fedpace.protocol.quality_status import HoldStatus
from fedpace.serving.hold import get_hold
from fedpace.serving.state import HoldCause, TrialSummary

_HOUR_SECONDS = 3600.0
_MAX_ABSENCE_SECONDS = 4 * _HOUR_SECONDS
# As multiples of `validation.maximum_interval_seconds`: half a day and a day by default.
_NO_RESULT_RATIO, _SILENCE_RATIO = 2, 4
_CAUSES = {
    HoldCause.NO_CANDIDATE: "training has produced no other weights",
    HoldCause.ABSENT_DEVICES: "devices with distinct data are absent",
    HoldCause.CHECK_IN_DROP: "the rate of check-ins has just dropped",
    HoldCause.DISCOVERING_DEVICES: "new devices are still appearing",
    HoldCause.AWAITING_BUDGET: "the next trial is not due yet",
    HoldCause.AWAITING_REPORTS: "the trial needs more reports",
    HoldCause.SLOW_DEVICES: "the trial waits for slow devices",
    HoldCause.RARE_COHORT: "the trial waits for a rare cohort",
    HoldCause.AWAITING_METRICS: "the trial needs more reports for a threshold or a bound",
    HoldCause.WORSE: "the last candidate was worse",
    HoldCause.GROUP_WORSE: "the last candidate was worse for a group",
    HoldCause.NOT_BETTER: "the last candidate was not measurably better",
    HoldCause.TOO_FEW_REPORTS: "the last trial got too few reports",
    HoldCause.OUT_OF_BOUNDS: "a metric of the last candidate was missing or out of its bounds",
    HoldCause.NO_THRESHOLD: "the reports gave the last candidate no threshold",
}


def get_hold_status(state: LedgerState) -> HoldStatus | None:
    """Return None if no gate applies. A pin is reported apart, since trials continue under it."""
    if (hold := get_hold(state.metadata)) is None:
        return None
    return HoldStatus(hold.cause.value, hold.group, hold.since_seconds, hold.evidence.value)


def explain_gate(state: LedgerState, summaries: Sequence[TrialSummary]) -> str:
    parts = [f"serves version {state.inference_version}"]
    if not gate.is_gating(state):
        is_off = state.settings.validation.mode == "off"
        parts = ["off" if is_off else "inactive, because no device validates"]
        if state.settings.evaluation.hook:
            parts = ["the evaluation hook decides"]
    elif withheld := gate.list_withheld_trials(summaries, state.inference_version):
        counts = Counter(
            " for ".join(filter(None, [item.decision.reason.value, item.decision.group]))
            for item in withheld
        )
        reasons = ", ".join(f"{count} {reason}" for reason, count in counts.most_common(4))
        parts.append(f"withheld since then: {reasons}")
    if (trial := state.gate.get_open_trial()) is not None:
        parts.append(
            f"version {trial.candidate.version} is on trial, with {trial.report_count} reports "
            "so far"
        )
    causes = _explain_cause(state), explain_policy_hold(state.get_current_entry().pace)
    return "; ".join([*parts, *filter(None, causes)])


def find_hold_problems(
    state: LedgerState, trials: Sequence[TrialSummary], now_seconds: float
) -> Iterator[Problem]:
    """`trials` are those with a result."""
    if not gate.is_gating(state):
        return
    interval_seconds = state.settings.validation.maximum_interval_seconds
    silence_seconds = state.gate.get_silence_seconds(now_seconds)
    if silence_seconds > _SILENCE_RATIO * interval_seconds:
        yield Problem(
            "validators_silent",
            f"no validation report has arrived for {silence_seconds / _HOUR_SECONDS:.3g} h, so "
            f"devices keep inference version {state.inference_version}",
        )
        return
    if (hold := get_hold(state.metadata)) is None or hold.cause == HoldCause.NO_CANDIDATE:
        return
    if (absence := state.metadata.census.absence) is not None:
        start_seconds, max_seconds = absence.start_seconds, _MAX_ABSENCE_SECONDS
    else:
        start_seconds = max([hold.since_seconds, *(item.decision.time_seconds for item in trials)])
        max_seconds = _NO_RESULT_RATIO * interval_seconds
    # Nothing is withheld from a fleet that has stopped training.
    if (seconds := state.get_current_entry().time_seconds - start_seconds) > max_seconds:
        yield Problem(
            "served_model_held",
            f"no trial has had a result for {seconds / _HOUR_SECONDS:.3g} h, so devices keep "
            f"inference version {state.inference_version}: {_explain_cause(state)}",
        )


def _explain_cause(state: LedgerState) -> str | None:
    if (hold := get_hold(state.metadata)) is None:
        return None
    details = [hold.group] if hold.group else []
    if (absence := state.metadata.census.absence) is not None:
        details.append(f"{absence.absent_count:,} of {absence.panel_count:,} sampled devices")
    return _CAUSES[hold.cause] + (f" ({', '.join(details)})" if details else "")
