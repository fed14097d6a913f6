"""Scores one run of the policy against the baselines' runs on the same case and seed."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from benchmarks.policy.suite.curves import Curve
from fedpace.simulation.comparison.metrics import Horizon, compute_held_loss, compute_time_to_target

MISSED_SPEEDUP = 0.25


class Score(NamedTuple):
    early_speedup: float  # To the lowest loss that a baseline holds from hour 4.
    final_speedup: float  # The same from hour 12.
    speedup_to_90_percent: float  # Of the improvement up to that final loss.
    speedup_to_98_percent: float
    hours_to_90_percent: float  # Infinite for a miss.
    hours_to_98_percent: float
    missed_count: int  # Of the early and the final target.
    peak_loss_ratio: float  # Over the loss of the starting weights.
    final_loss_ratio: float  # Over that of the best baseline.
    worst_class_loss_ratio: float
    improvement_share: float  # Of the best baseline's. Near 0: the policy does not learn.


def score_curve(
    curve: Curve,
    baselines: Sequence[Curve],
    start_losses: Sequence[float],
    horizons: tuple[Horizon, Horizon],
) -> Score:
    """`start_losses` has the starting weights' loss at each time, which a drift changes."""
    early, final = horizons

    def get_held_loss(item: Curve, horizon: Horizon) -> float:
        return compute_held_loss(*item.get_arrays(), horizon)

    def compare_times(target: float) -> tuple[float, float]:
        """Return the speed-up over the fastest baseline, and the policy's hours."""
        seconds, *baseline_seconds = (
            compute_time_to_target(*item.get_arrays(), target, final)
            for item in (curve, *baselines)
        )
        speedup = min(baseline_seconds) / seconds if math.isfinite(seconds) else MISSED_SPEEDUP
        return speedup, seconds / 3600

    best = min(baselines, key=lambda item: get_held_loss(item, final))
    final_target = get_held_loss(best, final)
    # After a drift, the improvement counts from the loss that the drift left.
    first_index = np.searchsorted(best.times, final.start_seconds, "right")
    improvement = max(0.0, best.losses[first_index if final.start_seconds else 0] - final_target)
    targets = [min(get_held_loss(item, early) for item in baselines), final_target]
    targets += [final_target + share * improvement for share in (0.1, 0.02)]
    speedups, hours = zip(*map(compare_times, targets), strict=True)
    start_loss = start_losses[-1]
    return Score(
        *speedups,
        *hours[2:],
        missed_count=sum(map(math.isinf, hours[:2])),
        peak_loss_ratio=max(np.divide(curve.losses, start_losses[: len(curve.losses)])),
        final_loss_ratio=curve.losses[-1] / best.losses[-1],
        worst_class_loss_ratio=curve.worst_class_losses[-1] / best.worst_class_losses[-1],
        improvement_share=(start_loss - curve.losses[-1]) / abs(start_loss - best.losses[-1]),
    )
