"""Past trials, as the policy, the publication record and monitoring see them."""

from fedpace.ledger.records import Decision, DecisionReason, Evidence
from fedpace.policy.interface import TrialResult
from fedpace.serving.state import GateBase, TrialSummary

MAX_SUMMARY_COUNT = 200
POLICY_DECISION_COUNT = 32
# A step's decisions must still be in the state when its record is replayed. Only a few can follow
# them by then, because each trial needs a new version.
MAX_DECISION_COUNT = 2 * POLICY_DECISION_COUNT

REASONS_WITHOUT_RESULT = (DecisionReason.TOO_FEW_REPORTS, DecisionReason.CANCELLED)


def append_decision(gate: GateBase, decision: Decision) -> None:
    gate.decisions = [*gate.decisions[1 - MAX_DECISION_COUNT :], decision]
    gate.decision_count += 1


def list_decisions(gate: GateBase, start: int, stop: int) -> list[Decision]:
    """Return those of the decisions with an index in [start, stop) that the state still holds."""
    first_index = gate.decision_count - len(gate.decisions)
    return gate.decisions[max(start - first_index, 0) : max(stop - first_index, 0)]


def list_trial_results(gate: GateBase, decision_count: int) -> tuple[TrialResult, ...]:
    """Return `StepContext.trials` as of the first `decision_count` decisions."""
    return tuple(
        TrialResult(
            candidate_version=decision.candidate_version,
            baseline_version=decision.served_version,
            report_count=decision.report_count,
            candidate_loss=decision.candidate_loss,
            baseline_loss=decision.served_loss,
            standard_error=decision.standard_error,
            is_accepted=decision.reason == DecisionReason.ACCEPTED,
            is_validation=decision.evidence == Evidence.VALIDATION,
            slope_score=decision.slope_score,
        )
        for decision in list_decisions(gate, decision_count - POLICY_DECISION_COUNT, decision_count)
        if decision.reason not in REASONS_WITHOUT_RESULT and decision.evidence != Evidence.LOSSES
    )


def list_trial_summaries(gate: GateBase) -> list[TrialSummary]:
    """Return the latest decided trials, oldest first."""
    return gate.list_summaries()
