"""Conditions that need an operator, each with a code that names its runbook."""

from collections.abc import Iterator

from fedpace.ledger.clock import CLOCK_CONFIRMATION_SECONDS
from fedpace.ledger.data_usage import get_month
from fedpace.ledger.defects import describe_recent_defect
from fedpace.ledger.records import FORMAT_VERSION
from fedpace.ledger.state import LedgerState
from fedpace.monitoring.detection import find_detection_problems
from fedpace.monitoring.policy_hold import find_policy_hold_problems
from fedpace.monitoring.rollout import find_rollout_problems
from fedpace.monitoring.tables import describe_pin
from fedpace.protocol.admin_messages import PinStatus, Problem
from fedpace.protocol.storage_status import StorageStatus

# While one of these holds, the node makes no progress, and /health answers 503.
BLOCKING_CODES = frozenset(
    {"no_quorum", "etcd_waiting", "publication_stalled", "disk_full", "certificate_expired"}
)
_STALL_SECONDS = 60.0
_MINIMUM_DISK_DAYS = 1.0
_CLOCK_STEP_SECONDS = 900.0
_PIN_REMINDER_SECONDS = 86400.0


def get_pin_status(state: LedgerState) -> PinStatus | None:
    if (pin := state.pin) is None:
        return None
    accepted = state.metadata.channels.accepted
    return PinStatus(
        state.metadata.clock.convert_to_wall_time(pin.time_seconds),
        accepted.version if accepted else None,
    )


def find_ledger_problems(state: LedgerState, now_seconds: float) -> Iterator[Problem]:
    if (overdue_seconds := state.compute_overdue_seconds(now_seconds)) > _STALL_SECONDS:
        yield Problem(
            "publication_stalled",
            f"version {state.version + 1} has been due for {overdue_seconds:.0f} s",
        )
    if description := describe_recent_defect(state.metadata.last_defect, now_seconds):
        yield Problem("publication_failing", description)
    if state.is_paused:
        yield Problem("paused", "uploads are refused until `fedpace resume`")
    wall_seconds = state.metadata.clock.convert_to_wall_time(now_seconds)
    if (pin := get_pin_status(state)) and wall_seconds - pin.time_seconds > _PIN_REMINDER_SECONDS:
        yield Problem("model_pinned", describe_pin(state.inference_version, pin))
    if state.format_version < FORMAT_VERSION:
        yield Problem(
            "upgrade_pending",
            f"format_version={state.format_version} stays until every member runs this release",
        )
    if state.get_current_entry().pace.is_model_held:
        yield Problem(
            "training_diverges",
            "local training diverges on many devices, so the policy holds the inference weights; "
            "lower the devices' learning rate",
        )
    yield from find_policy_hold_problems(state)
    yield from find_rollout_problems(state, now_seconds)
    yield from find_detection_problems(state.metadata)
    if _is_inference_held_back(state):
        evaluation = state.evaluations[-1]
        cause = f"scored {evaluation.scores}" if evaluation.scores else "could not be evaluated"
        yield Problem(
            "model_regressed",
            f"version {evaluation.version} {cause}; "
            f"devices keep inference version {state.inference_version}",
        )


def _is_inference_held_back(state: LedgerState) -> bool:
    return bool(state.settings.evaluation.hook and state.evaluations) and (
        state.evaluations[-1].version > state.inference_version
        and not state.evaluations[-1].is_accepted
    )


def find_clock_problems(state: LedgerState, now_seconds: float) -> Iterator[Problem]:
    """A recent step of the wall clock is reported, and downtime only while it delays devices."""
    clock = state.metadata.clock
    period, previous = (clock.get_period(max(len(clock.periods) - item, 0)) for item in (0, 1))
    step_seconds = period.offset_seconds - previous.offset_seconds
    if state.settings.scheduling.monthly_data_cap_bytes and get_month(clock, now_seconds).is_over:
        yield Problem(
            "clock_mismatch",
            "the wall clock has jumped into a later month, so devices under the data cap wait for "
            "up to an hour; if the clock is wrong, correct it before then",
        )
    elif (
        abs(step_seconds - period.downtime_seconds) > _CLOCK_STEP_SECONDS
        and now_seconds < period.start_seconds + CLOCK_CONFIRMATION_SECONDS
    ):
        yield Problem(
            "clock_mismatch",
            f"the wall clock has jumped by {step_seconds / 3600:+.1f} h within the last hour",
        )


def find_storage_problems(storage: StorageStatus, *, has_free_space: bool) -> Iterator[Problem]:
    if not has_free_space:
        yield Problem("disk_full", f"uploads are refused: free_bytes={storage.free_bytes}")
    elif storage.days_until_full is not None and storage.days_until_full < _MINIMUM_DISK_DAYS:
        yield Problem("disk_filling", f"the disk is full in {24 * storage.days_until_full:.1f} h")
    if storage.lost_count:
        yield Problem("data_lost", f"{storage.lost_count} extents have no intact copy")
    if storage.missing_count:
        yield Problem("under_replicated", f"{storage.missing_count} or more extents await repair")
    if storage.corrupt_count or storage.write_error_count:
        yield Problem(
            "disk_errors",
            f"{storage.corrupt_count} corrupt extents and {storage.write_error_count} failed "
            "writes since the node started",
        )
    for job, error in storage.errors.items():
        yield Problem("maintenance_failing", f"{job}: {error}")
