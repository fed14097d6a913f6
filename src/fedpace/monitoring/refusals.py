"""Finds refusals that keep the fleet, or the devices of one delay, from training the model."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

from fedpace.ledger.state import LedgerState
from fedpace.ledger.timeline.state import Period, SpeedTotals
from fedpace.monitoring.history import get_timeline
from fedpace.protocol.admin_messages import DELAY_BUCKETS, Problem
from fedpace.protocol.reasons import HTTP_STATUS, Reason

_MIN_REFUSED_COUNT = 10
_DELAY_WINDOW_SECONDS, _REASON_WINDOW_SECONDS = 86400.0, 3600.0
# An invalid payload is always a fault. Other refusals also follow a rollback, a restart or a
# mistyped password, so they count only if they go on for this long.
_INVALID_PAYLOAD_STATUS, _MIN_DURATION_SECONDS = 422, 300.0
_LOG_INTERVAL_SECONDS = 10.0  # A node logs its refusals so long after they began.


class Refusals(NamedTuple):
    """Requests that were refused for one reason, and the uploads accepted in the same time."""

    reason: Reason
    refused_count: int
    accepted_count: int
    duration_seconds: float

    def describe(self) -> str:
        return (
            f"in the last {max(self.duration_seconds / 60, 1):.0f} min, {self.refused_count:,} "
            f"requests were refused as {self.reason}, and {self.accepted_count:,} uploads accepted"
        )


def list_dominant_refusals(state: LedgerState, now_seconds: float) -> list[Refusals]:
    """Return the reasons with more recent refusals than accepted uploads, the commonest first."""
    periods, start_seconds = get_timeline(state).periods, now_seconds - _REASON_WINDOW_SECONDS
    recent = [item for item in periods if item.refusal_counts and item.end_seconds > start_seconds]
    reasons = {Reason(name) for item in recent for name in item.refusal_counts}
    # A pause has a problem of its own, and the operator knows when it has ended.
    candidates = [
        _count_refusals(state, recent, reason, now_seconds) for reason in reasons - {Reason.PAUSED}
    ]
    dominant = [item for item in candidates if item and item.refused_count > item.accepted_count]
    return sorted(dominant, key=lambda item: (-item.refused_count, item.reason))


def _count_refusals(
    state: LedgerState, recent: Sequence[Period], reason: Reason, now_seconds: float
) -> Refusals | None:
    """Use the shortest sufficient window, so that the result follows a start or an end quickly."""
    periods = [item for item in recent if reason in item.refusal_counts]
    min_seconds = 0.0 if HTTP_STATUS[reason] == _INVALID_PAYLOAD_STATUS else _MIN_DURATION_SECONDS
    count = 0
    for period in reversed(periods):
        count += period.refusal_counts[reason]
        duration_seconds = periods[-1].end_seconds - period.start_seconds
        if count >= _MIN_REFUSED_COUNT and duration_seconds >= min_seconds:
            start_seconds = period.start_seconds - max(_LOG_INTERVAL_SECONDS, len(state.members))
            accepted_count = _count_accepted_uploads(state, start_seconds)
            return Refusals(reason, count, accepted_count, now_seconds - start_seconds)
    return None


def _count_accepted_uploads(state: LedgerState, start_seconds: float) -> int:
    """It also counts those that were pending at `start_seconds`, unless they still are."""
    pending = state.updates.copy_rows(state.updates.get_pending_numbers())
    return int((pending["arrival_time_seconds"] >= start_seconds).sum()) + sum(
        totals.applied_count + totals.rejected_count
        for period in get_timeline(state).periods
        if period.end_seconds >= start_seconds
        for totals in period.speeds.values()
    )


def find_refused_groups(state: LedgerState, now_seconds: float) -> Iterator[Problem]:
    timeline, max_staleness = get_timeline(state), state.settings.max_staleness
    start_seconds = now_seconds - _DELAY_WINDOW_SECONDS
    if not (timeline.stale_count and timeline.stale_time_seconds > start_seconds):
        return
    periods = [item for item in timeline.periods if item.end_seconds > start_seconds]
    for index, name in enumerate(DELAY_BUCKETS):
        totals = sum((item.speeds.get(index, SpeedTotals()) for item in periods), SpeedTotals())
        if totals.refused_count >= max(_MIN_REFUSED_COUNT, totals.applied_count):
            yield Problem(
                "updates_refused",
                f"of the recent uploads with a delay of {name}, {totals.refused_count} were "
                f"refused and {totals.applied_count} applied; max_staleness={max_staleness}",
            )
