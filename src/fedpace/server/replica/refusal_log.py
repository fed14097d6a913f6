"""Logs this node's refusal counts, so that their totals survive its restarts."""

import asyncio
from contextlib import suppress
from typing import NoReturn

from fedpace.errors import FedpaceError
from fedpace.ledger.records import RefusalRecord
from fedpace.ledger.timeline.machine import count_unlogged_refusals
from fedpace.server.activity import Activity
from fedpace.server.replica.replica import Replica

# A crash loses the counts of one interval. A large cluster still logs only one record per second.
_MINIMUM_INTERVAL_SECONDS = 10.0


class RefusalLog:
    def __init__(self, replica: Replica, activity: Activity) -> None:
        self._replica, self._activity = replica, activity
        self.first_incarnation = replica.incarnation

    async def run(self) -> NoReturn:
        while True:
            member_count = len(self._replica.state.members)
            await asyncio.sleep(max(_MINIMUM_INTERVAL_SECONDS, member_count))
            await self.commit_counts()

    async def commit_counts(self) -> None:
        """The counts are cumulative, so the next call makes up for one that failed."""
        replica, activity = self._replica, self._activity
        record = RefusalRecord(
            replica.node_name,
            replica.incarnation,
            replica.clock.get_time(),
            self.first_incarnation,
            {reason.value: count for reason, count in activity.refusal_counts.items() if count},
            {index: count for index, count in enumerate(activity.delay_refusal_counts) if count},
        )
        timeline = replica.state.timeline
        if timeline is not None and any(count_unlogged_refusals(timeline, record)):
            with suppress(FedpaceError, OSError):
                await replica.commit_record(record)
