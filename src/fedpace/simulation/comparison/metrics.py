"""Fleet time until a loss is reached and held, and the times at which targets are set."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedpace.model.arithmetic import Float64Array
from fedpace.simulation.scenario import Scenario
from fedpace.simulation.virtual.results import SimulationResult

HOLD_SECONDS = 7200.0


class Horizon(NamedTuple):
    """A target is the loss held from `time_seconds` on; time counts from `start_seconds`."""

    name: str
    start_seconds: float
    time_seconds: float
    hold_seconds: float

    @property
    def end_seconds(self) -> float:
        return self.time_seconds + self.hold_seconds


class RunScore(NamedTuple):
    """One run against its seed's target. A missed target has infinite time and a speed-up of 0."""

    target_loss: float
    baseline_seconds: float
    held_loss: float
    seconds: float
    speedup: float


def score_run(
    result: SimulationResult, baselines: Sequence[SimulationResult], horizon: Horizon
) -> RunScore:
    """The target is the lowest loss that one of `baselines` holds; the fastest to it counts."""
    curve, *curves = [(item.get_times(), item.get_losses()) for item in (result, *baselines)]
    target = min(compute_held_loss(*item, horizon) for item in curves)
    baseline_seconds = min(compute_time_to_target(*item, target, horizon) for item in curves)
    seconds = compute_time_to_target(*curve, target, horizon)
    speedup = baseline_seconds / seconds if math.isfinite(seconds) else 0.0
    return RunScore(target, baseline_seconds, compute_held_loss(*curve, horizon), seconds, speedup)


def get_horizons(scenario: Scenario) -> tuple[Horizon, Horizon]:
    """Return the early and the final horizon: 4 h and 12 h in a 14-hour scenario.

    The final one leaves time for the hold, and the early one is a third of the way there. After
    a drift, time counts from that drift.
    """
    hold = min(HOLD_SECONDS, scenario.duration_seconds / 7)
    final = scenario.duration_seconds - hold
    starts = [drift.start_seconds for drift in scenario.drifts if drift.start_seconds < final]
    start = max(starts, default=0.0)
    early = start + (final - start) / 3
    return Horizon("early", start, early, hold), Horizon("final", start, final, hold)


def compute_held_loss(times: Float64Array, losses: Float64Array, horizon: Horizon) -> float:
    """Return the highest loss during the horizon's hold, or infinity if the run ended earlier."""
    first = int(times.searchsorted(horizon.time_seconds, side="right")) - 1
    last = int(times.searchsorted(horizon.end_seconds))
    return float(losses[first : last + 1].max()) if last < len(times) else math.inf


def compute_time_to_target(
    times: Float64Array, losses: Float64Array, target: float, horizon: Horizon
) -> float:
    """Return the seconds until the loss is at most `target` for a whole hold, or infinity.

    The result is the time of a sample after the horizon's start, so it is never zero.
    """
    last_indexes = times.searchsorted(times + horizon.hold_seconds)
    for first in np.flatnonzero((times > horizon.start_seconds) & (last_indexes < len(times))):
        if losses[first] <= target and losses[first : last_indexes[first] + 1].max() <= target:
            return float(times[first]) - horizon.start_seconds
    return math.inf
