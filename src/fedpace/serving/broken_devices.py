"""Finds the devices of a small fleet whose jobs fail on any weights.

Their failures are no evidence against a candidate, but would be a large share of each trial. A
device that only new weights harm looks the same until it gets a probe of the served weights.
A job fails if it is refused, or if it lacks a plausible loss although most devices report one.
"""

import numpy as np
from numpy.typing import NDArray

from fedpace.ledger.devices import compute_device_key
from fedpace.ledger.rows import Rows
from fedpace.ledger.state import LedgerState
from fedpace.serving.estimates import ArmValue, limit_loss, select_plausible_losses
from fedpace.serving.state import (
    CANDIDATE_ARM,
    SERVED_ARM,
    Comparison,
    FailureKind,
    FailureStreak,
    Invitation,
    ServingGate,
)

_SMALL_FLEET_COUNT = 256
_MIN_STREAK_COUNT = 2
_FEW_STREAK_COUNT = 4
# Of the served arm's probes, while a trial awaits one of a failing device. The second count applies
# if only the candidate has failures, since no further probes of the candidate can then accept it.
_MAX_SURPLUS_COUNT, _MAX_UNEXPLAINED_COUNT = 48, 144


def is_refused_on_any_weights(gate: ServingGate, device_id: str) -> bool:
    streak = _find_streak(gate, device_id)
    return streak is not None and streak.is_refused and _is_broken(gate, streak)


def is_failure_expected(gate: ServingGate, probe: Invitation) -> bool:
    """A device that never reports a loss still shows harm by a refused or lost probe."""
    streak = _find_streak(gate, probe.device_id)
    return (
        streak is not None and _is_broken(gate, streak) and (streak.is_refused or probe.has_report)
    )


def record_refusal(gate: ServingGate, device_id: str, arm: int | None) -> None:
    """`arm` is None for an ordinary job."""
    _extend_streak(gate, compute_device_key(device_id)[0], arm, is_refused=True)


def record_updates(state: LedgerState, rows: Rows) -> NDArray[np.bool_]:
    """Return whether each of the applied `rows` is from a broken device."""
    gate, is_broken = state.metadata.serving, np.zeros(len(rows), np.bool_)
    if gate.device_count > _SMALL_FLEET_COUNT:
        gate.failure_streaks = {}
        return is_broken
    keys = state.devices.get_rows()["key_high"][rows["device_index"]].tolist()
    is_faulty = _find_faulty_losses(gate, rows)
    for index, version in enumerate(rows["base_version"].tolist()):
        entry = state.find_shared_entry(version)
        arm = entry.probe.arm if entry and entry.probe else None
        if is_faulty[index]:
            _extend_streak(gate, keys[index], arm, is_refused=False)
            is_broken[index] = _is_broken(gate, gate.failure_streaks.get(keys[index]))
        elif gate.failure_streaks.pop(keys[index], None) and entry and arm is None:
            gate.has_random_failures = True
    return is_broken


def needs_served_probes(gate: ServingGate, trial: Comparison, *, is_unexplained: bool) -> bool:
    """Return whether a probe of the served weights may still show that a device is broken."""
    surplus_count = trial.arm_counts[SERVED_ARM] - min(trial.arm_counts)
    max_count = _MAX_UNEXPLAINED_COUNT if is_unexplained else _MAX_SURPLUS_COUNT
    if surplus_count >= max_count or len(gate.failure_streaks) > _FEW_STREAK_COUNT:
        return False
    probes = trial.invitations.values()
    names = {item.device_id for item in probes if item.arm == CANDIDATE_ARM}
    succeeded = {item.device_id for item in probes if item.arm == SERVED_ARM and item.has_report}
    return any(
        (streak := _find_streak(gate, name))
        and not _is_broken(gate, streak)
        and (streak.served_count or name not in succeeded)
        for name in names
    )


def _extend_streak(gate: ServingGate, key: int, arm: int | None, *, is_refused: bool) -> None:
    streaks = gate.failure_streaks
    if gate.device_count > _SMALL_FLEET_COUNT or (
        key not in streaks and len(streaks) >= _SMALL_FLEET_COUNT
    ):
        return
    streak = streaks.setdefault(key, FailureStreak())
    was_broken = _is_broken(gate, streak)
    streak.job_count += 1
    if arm == SERVED_ARM:
        streak.served_count, streak.is_refused = streak.served_count + 1, is_refused
    if was_broken or not _is_broken(gate, streak):
        return
    is_explained = _are_streaks_explained(gate)
    for kind in (FailureKind.FAILED_PROBE, FailureKind.MISSING_LOSS):
        if (history := gate.failures.get(kind)) is not None:
            history.jobs = 0.0, 0.0  # They include its failures.
            if is_explained and not gate.has_random_failures:
                history.ratio, history.served = 1.0, (0.0, history.served[1])


def _find_streak(gate: ServingGate, device_id: str) -> FailureStreak | None:
    streaks = gate.failure_streaks
    return streaks.get(compute_device_key(device_id)[0]) if streaks else None


def _is_broken(gate: ServingGate, streak: FailureStreak | None) -> bool:
    """Of many such devices, omitting only the known ones would clear just the served arm."""
    return (
        streak is not None
        and _includes_served_weights(gate, streak)
        and (len(gate.failure_streaks) <= _FEW_STREAK_COUNT or _are_streaks_explained(gate))
    )


def _are_streaks_explained(gate: ServingGate) -> bool:
    return all(_includes_served_weights(gate, item) for item in gate.failure_streaks.values())


def _includes_served_weights(gate: ServingGate, streak: FailureStreak) -> bool:
    """Where jobs also fail at random, a harmed device can fail once on the served weights."""
    return streak.job_count >= _MIN_STREAK_COUNT and streak.served_count > gate.has_random_failures


def _find_faulty_losses(gate: ServingGate, rows: Rows) -> NDArray[np.bool_]:
    if 2 * len(gate.usual_losses) <= gate.device_count:
        return np.zeros(len(rows), np.bool_)
    losses = rows["training_loss"]
    known = [*gate.usual_losses.values(), *map(limit_loss, losses[np.isfinite(losses)].tolist())]
    plausible = select_plausible_losses([ArmValue(1.0, item, None) for item in known])
    limit = max(abs(item.value) for item in plausible)
    return np.asarray(~(np.abs(losses) <= limit))
