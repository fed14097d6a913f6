"""Selects parts of the ledger's timeline."""

from collections.abc import Sequence

from fedpace.ledger.state import LedgerState
from fedpace.ledger.timeline.state import LossSum, Period, Timeline

_WINDOW_RANGE = (200, 20_000)


def get_timeline(state: LedgerState) -> Timeline:
    """Return an empty timeline if the state keeps none, as in the simulator."""
    return state.timeline or Timeline()


def get_training_loss(period: Period) -> LossSum | None:
    """Periods before format 3 have only losses that were cut to ten times the median."""
    return period.uncut_loss or period.training_loss


def list_current_periods(timeline: Timeline) -> list[Period]:
    """Return the periods since the last rollback, which describe the present model's descent."""
    return [item for item in timeline.periods if item.restart_version == timeline.restart_version]


def list_hook_periods(timeline: Timeline) -> list[Period]:
    """Return the current periods since the hook was changed. Each hook has its own scale."""
    changes = (item.version for item in timeline.events if "evaluation.hook:" in item.description)
    change_version = max(changes, default=-1)
    return [item for item in list_current_periods(timeline) if item.first_version > change_version]


def compute_window_count(device_count: int) -> int:
    """Return the number of updates in which most devices that still train appear."""
    lower, upper = _WINDOW_RANGE
    return min(max(3 * device_count, lower), upper)


def take_last_updates(periods: Sequence[Period], update_count: int) -> Sequence[Period]:
    """Return the shortest tail of `periods` with `update_count` applied updates, or all."""
    for index in reversed(range(len(periods))):
        if (update_count := update_count - periods[index].applied_count) <= 0:
            return periods[index:]
    return periods
