"""Makes an administrator's routine change wait for a step that is already late.

Such a change voids the step in progress, so a script that makes one every few seconds would stop
publication. Every node sees the same ledger, so the changes on all of them wait for the same step.
Emergency commands and repairs of the membership never wait. See journal/overload.md.
"""

import asyncio
import time
from collections.abc import Callable

from fedpace.ledger import records
from fedpace.ledger.state import LedgerState
from fedpace.server.replica.replica import Replica

# Publication may be stuck for a reason that the change remedies. So changes pass during the first
# seconds of each such period for which a version is overdue, and a step gets the rest of it.
_LATE_SECONDS, _PERIOD_SECONDS = 3.0, 30.0
_MAX_WAIT_SECONDS = 8.0  # An administrator's client repeats a request after 10 s.
_POLL_SECONDS = 0.1
ROUTINE_CHANNEL_ACTIONS = "promote", "unpin"


def is_routine_change(state: LedgerState, record: records.Record) -> bool:
    """Return whether `record` can void a step, and can wait for its end."""
    match record:
        case records.SettingsRecord():
            return True
        case records.PauseRecord():
            return not record.is_paused
        case records.LabelRecord():  # It can exclude or include the device of a selected update.
            return bool(state.settings.jobs.excluded)
    return False


def is_step_late(replica: Replica) -> bool:
    """After a long step the next version is overdue at once, but its own step has just begun."""
    state, now_seconds = replica.state, replica.clock.get_time()
    commit_seconds = state.get_current_entry().time_seconds + replica.last_step_seconds
    step_seconds = min(state.compute_overdue_seconds(now_seconds), now_seconds - commit_seconds)
    return max(step_seconds, 0.0) % _PERIOD_SECONDS > _LATE_SECONDS


async def wait_for_late_step(
    replica: Replica, can_publish: Callable[[], bool] = lambda: True
) -> bool:
    """Return whether it has waited, which it does until the next version or for a bounded time.

    It does not wait for a publisher that reports a failure.
    """
    version, deadline = replica.state.version, time.monotonic() + _MAX_WAIT_SECONDS
    has_waited = False
    while (
        replica.state.version == version
        and is_step_late(replica)
        and can_publish()
        and time.monotonic() < deadline
    ):
        has_waited = True
        await asyncio.sleep(_POLL_SECONDS)
    return has_waited
