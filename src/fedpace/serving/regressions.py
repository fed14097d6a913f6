"""The gate's sums of tolerated regressions describe the stable weights, whatever it has accepted.

Each trial compares with the stable weights. The sums of an accepted version therefore wait with it
in its channel, and replace the gate's only when that version becomes stable.
"""

from fedpace.ledger.records import DecisionReason
from fedpace.rollout.state import Regressions
from fedpace.serving.groups import record_group_changes
from fedpace.serving.state import ServingGate


def copy_regressions(gate: ServingGate) -> Regressions:
    groups = {
        name: (item.accepted_change, item.accepted_variance, item.best_change)
        for name, item in gate.groups.items()
    }
    return Regressions(gate.loss_excess, gate.median_ratio, groups)


def derive_regressions(gate: ServingGate, version: int, stable_version: int) -> Regressions | None:
    """Return the sums of a version whose offer a later acceptance replaced, or else None.

    Its trial's summary has the groups' changes. The other sums stay those of the stable weights.
    """
    for summary in gate.summaries:
        decision = summary.decision
        versions = decision.candidate_version, decision.served_version
        if versions == (version, stable_version) and decision.reason == DecisionReason.ACCEPTED:
            stable_regressions = copy_regressions(gate)
            record_group_changes(gate, summary.groups)
            regressions = copy_regressions(gate)
            restore_regressions(gate, stable_regressions)
            return regressions
    return None


def restore_regressions(gate: ServingGate, regressions: Regressions) -> None:
    gate.loss_excess, gate.median_ratio = regressions.loss_excess, regressions.median_ratio
    for name, item in gate.groups.items():
        sums = regressions.groups.get(name, (0.0, 0.0, 0.0))
        item.accepted_change, item.accepted_variance, item.best_change = sums
