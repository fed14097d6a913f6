"""Tells firmware that reports constant losses from devices that have equal data.

Both send the same reports in one trial. After an acceptance, only the firmware claims the same gain
again, although the served weights should now have its candidate's loss.
"""

from collections import Counter

from fedpace.serving.estimates import LossPair
from fedpace.serving.state import Comparison, ServingGate

_MAX_CONSTANT_COUNT = 16


def record_constants(gate: ServingGate, trial: Comparison) -> None:
    """Call it when the validation `trial` has accepted its candidate."""
    reports = [item.observation for item in trial.invitations.values() if item.observation]
    counts = Counter((item.served_loss or 0.0, item.candidate_loss or 0.0) for item in reports)
    gains = [losses for losses, count in counts.items() if count > 1 and losses[1] < losses[0]]
    gate.accepted_constants = [*dict.fromkeys(gate.accepted_constants + gains)][
        -_MAX_CONSTANT_COUNT:
    ]


def remove_constants(gate: ServingGate, pairs: list[LossPair]) -> list[LossPair]:
    """Losses with few values, such as error rates, repeat by chance, so those are all kept."""
    counts = Counter(pair[1:] for pair in pairs)
    if 2 * sum(count == 1 for count in counts.values()) <= len(pairs):
        return pairs
    return [pair for pair in pairs if pair[1:] not in gate.accepted_constants] or pairs
