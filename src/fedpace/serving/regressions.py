"""The gate's sums of tolerated regressions describe the stable weights, whatever it has accepted.

Each trial compares with the stable weights. The sums of an accepted version therefore wait with it
in its channel, and replace the gate's only when that version becomes stable.
"""

from fedpace.rollout.state import Regressions
from fedpace.serving.state import ServingGate


def copy_regressions(gate: ServingGate) -> Regressions:
    groups = {
        name: (item.accepted_change, item.accepted_variance, item.best_change)
        for name, item in gate.groups.items()
    }
    return Regressions(gate.loss_excess, gate.median_ratio, groups)


def restore_regressions(gate: ServingGate, regressions: Regressions) -> None:
    gate.loss_excess, gate.median_ratio = regressions.loss_excess, regressions.median_ratio
    for name, item in gate.groups.items():
        sums = regressions.groups.get(name, (0.0, 0.0, 0.0))
        item.accepted_change, item.accepted_variance, item.best_change = sums
