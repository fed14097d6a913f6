"""How often trials run. A validation costs downloads, and a probe costs a training job."""

import math

from fedpace.ledger.records import Evidence
from fedpace.ledger.settings import ValidationSettings
from fedpace.serving.loss_level import are_losses_serving
from fedpace.serving.state import HEAVY_CONCENTRATION, Comparison, Estimate, ServingGate

_HOUR_SECONDS = 3600.0
# The fleet is asked for at most this many validations per age of the gate: 1,000 an hour at the
# age of one hour, and 6 at the age of a week. In a large fleet, it is one per this many devices.
_MIN_VALIDATIONS_PER_AGE, _MAX_VALIDATIONS_PER_AGE, _DEVICES_PER_VALIDATION = 1000, 10_000, 3
_HEAVY_TAIL_RATIO = 4  # Of that count, once trials are sized for a heavy tail.
_TRIALS_PER_AGE = 32
MAX_VALIDATION_COUNT = 512  # Per trial.
_RESTART_GAIN_RATIO = 0.2  # A gain of this size resets the age; a smaller one, proportionally.

# With n probes per trial and a share s of the jobs, training takes 1 + s times as long, and the
# served model is n / (2 s) jobs behind. After j jobs, s = sqrt(n / (2 j)) minimizes the sum.
_PROBE_SCALE, _MIN_PROBE_SHARE, _MAX_PROBE_SHARE = 32, 0.05, 0.3
_CHEAP_PROBE_SHARE = 0.1
_VERIFYING_RATIO = 0.5  # Of that share, while the losses serve weights without waiting for trials.
_MAX_JOBS_PER_DEVICE = 4  # A small fleet would otherwise take days to follow a drift.
_MAX_PROBE_DEBT = 128  # Beyond it, an open trial gets only its share of the jobs.
_MAX_PROBE_COUNT, _UPDATES_PER_PROBE = 1536, 64  # Per trial.


def start_trial(gate: ServingGate, evidence: Evidence, now_seconds: float) -> int:
    """Return the most requests that the trial is worth."""
    if evidence == Evidence.PROBES:
        return min(_MAX_PROBE_DEBT + gate.update_count // _UPDATES_PER_PROBE, _MAX_PROBE_COUNT)
    if gate.age_start_seconds is None:
        gate.age_start_seconds = now_seconds
    # A trial that only `maximum_interval_seconds` has started looks for large changes.
    is_paid = now_seconds >= gate.next_trial_seconds
    gate.last_trial_seconds = now_seconds
    gate.next_trial_seconds = now_seconds
    return MAX_VALIDATION_COUNT if is_paid else 0


def compute_affordable_count(gate: ServingGate) -> int:
    """Return the validations that a trial asks for at once. Small gains need large samples."""
    return (_get_validations_per_age(gate) - _MIN_VALIDATIONS_PER_AGE) // _TRIALS_PER_AGE


def _get_validations_per_age(gate: ServingGate) -> int:
    count = gate.device_count // _DEVICES_PER_VALIDATION
    return min(max(count, _MIN_VALIDATIONS_PER_AGE), _MAX_VALIDATIONS_PER_AGE)


def charge_validation(gate: ServingGate, settings: ValidationSettings, now_seconds: float) -> None:
    is_heavy = gate.change_variance is not None and gate.loss_concentration > HEAVY_CONCENTRATION
    count = _get_validations_per_age(gate) * (_HEAVY_TAIL_RATIO if is_heavy else 1)
    gate.next_trial_seconds += gate.get_age_seconds(now_seconds) / count
    charge_report(gate, settings, now_seconds)


def charge_report(gate: ServingGate, settings: ValidationSettings, now_seconds: float) -> None:
    gate.budget_time_seconds = add_report_cost(gate.budget_time_seconds, settings, now_seconds)


def add_report_cost(paid_seconds: float, settings: ValidationSettings, now_seconds: float) -> float:
    """Return when `max_reports_per_hour` has paid for one more request.

    Unused ones accumulate for an hour.
    """
    paid_seconds = max(now_seconds - _HOUR_SECONDS, paid_seconds)
    return paid_seconds + _HOUR_SECONDS / settings.max_reports_per_hour


def rescale_validation_debt(gate: ServingGate, ratio: float, now_seconds: float) -> None:
    """`ratio` is the previous `max_reports_per_hour` over the new one."""
    if (debt_seconds := gate.budget_time_seconds - now_seconds) > 0:
        gate.budget_time_seconds = now_seconds + min(ratio, 1.0) * debt_seconds


def restart_age(gate: ServingGate) -> None:
    """Make validation trials frequent again."""
    gate.age_start_seconds, gate.next_trial_seconds = None, 0.0


def reduce_age(gate: ServingGate, accepted: Estimate, now_seconds: float) -> None:
    """Bring the next validation trials forward. Only a gain beyond the noise counts."""
    gain = max(0.0, -accepted.difference - 2 * accepted.standard_error)
    restart_gain = _RESTART_GAIN_RATIO * abs(accepted.served_loss)
    kept_ratio = 1 - gain / restart_gain if gain < restart_gain else 0.0
    gate.age_start_seconds = now_seconds - kept_ratio * gate.get_age_seconds(now_seconds)
    wait_seconds = max(0.0, gate.next_trial_seconds - now_seconds)
    gate.next_trial_seconds = now_seconds + kept_ratio * wait_seconds


def charge_updates(gate: ServingGate, update_count: int, probe_count: int) -> None:
    """`update_count` includes the probes."""
    gate.update_count += update_count
    share = _compute_probe_share(gate) * (_VERIFYING_RATIO if are_losses_serving(gate) else 1)
    credit = gate.probe_credit + share * update_count - probe_count
    gate.probe_credit = min(credit, _MAX_PROBE_DEBT / 2)


def are_probes_cheap(gate: ServingGate) -> bool:
    """Return whether a round trip delays the served model more than some surplus probes do."""
    return gate.probe_credit > 0 and _compute_probe_share(gate) < _CHEAP_PROBE_SHARE


def compute_round_trip_count(gate: ServingGate, trial: Comparison, delay_seconds: float) -> int:
    """Return the probes that the jobs of `delay_seconds` pay for, at the trial's first job rate."""
    times = [item.time_seconds for item in trial.invitations.values()][:_PROBE_SCALE]
    if len(times) < _PROBE_SCALE or times[-1] <= times[0]:
        return 0
    # Every other version is a probe.
    job_count = 2 * len(times) * delay_seconds / (times[-1] - times[0])
    return math.floor(min(_compute_probe_share(gate) * job_count, _MAX_PROBE_COUNT))


def _compute_probe_share(gate: ServingGate) -> float:
    job_count = max(1, min(gate.update_count, _MAX_JOBS_PER_DEVICE * gate.device_count))
    return max(_MIN_PROBE_SHARE, min(math.sqrt(_PROBE_SCALE / job_count), _MAX_PROBE_SHARE))


def restart_probes(gate: ServingGate) -> None:
    """The first trial is the largest, and its debt would delay the second."""
    gate.probe_credit = max(gate.probe_credit, _PROBE_SCALE / 2)


def delay_probes(gate: ServingGate) -> None:
    """Let training move away from the served weights before the next trial."""
    gate.probe_credit = min(gate.probe_credit, -_PROBE_SCALE / 2)


def select_arm(gate: ServingGate, trial: Comparison) -> int | None:
    """Return the arm of the next version if the trial needs, and can afford, another probe."""
    count, arm = min((count, arm) for arm, count in enumerate(trial.arm_counts))
    is_short = len(trial.arm_counts) * count < trial.request_limit
    # A device that checks in periodically must not get the same arm each time.
    if count == max(trial.arm_counts) or not is_short:
        arm = (trial.number + trial.probe_version_count) % len(trial.arm_counts)
    if not is_short and trial.awaited_gap_seconds is None:
        if not trial.awaited_arms:
            return None
        arm = trial.awaited_arms[trial.probe_version_count % len(trial.awaited_arms)]
    return arm if gate.probe_credit > -_MAX_PROBE_DEBT else None
