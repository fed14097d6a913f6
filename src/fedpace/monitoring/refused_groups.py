"""Finds the delays at which most uploads are refused, so that their data is not learned."""

from collections.abc import Iterator

from fedpace.ledger.state import LedgerState
from fedpace.ledger.timeline.state import SpeedTotals
from fedpace.protocol.admin_messages import DELAY_BUCKETS, Problem

_RECENT_SECONDS = 86400.0
_MIN_REFUSED_COUNT = 10


def find_refused_groups(state: LedgerState, now_seconds: float) -> Iterator[Problem]:
    timeline, max_staleness = state.timeline, state.settings.max_staleness
    start_seconds = now_seconds - _RECENT_SECONDS
    if not (timeline and timeline.stale_count and timeline.stale_time_seconds > start_seconds):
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
