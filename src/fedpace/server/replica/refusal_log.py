"""Logs this node's counts of refusals, check-ins and failed jobs, so that they outlast it."""

import asyncio
from contextlib import suppress
from typing import NoReturn

from fedpace.errors import FedpaceError
from fedpace.ledger.census_updates import needs_check_in_count
from fedpace.ledger.records import FailureRecord, PresenceRecord, RefusalRecord
from fedpace.ledger.timeline.machine import count_unlogged_refusals
from fedpace.policy.admission import CheckInCount
from fedpace.rollout.channels import supports_channels
from fedpace.server.activity import Activity
from fedpace.server.replica.replica import Replica

# A crash loses the counts of one interval. A large cluster still logs only one record per second.
_MINIMUM_INTERVAL_SECONDS = 10.0


class RefusalLog:
    def __init__(self, replica: Replica, activity: Activity) -> None:
        self._replica, self._activity = replica, activity
        self.first_incarnation = replica.incarnation
        self._failure_record: FailureRecord | None = None
        if (saved := self._get_check_in_counts().get(replica.node_name)) is not None:
            activity.admission.restore_count(saved)
        self.read_check_in_counts()

    async def run(self) -> NoReturn:
        while True:
            await asyncio.sleep(self._get_interval_seconds())
            self.read_check_in_counts()
            await self.commit_counts()
            await self.commit_presence()
            await self.commit_failures()

    def read_check_in_counts(self) -> None:
        """Tell admission how the check-ins are spread over the nodes."""
        replica, counts = self._replica, self._get_check_in_counts()
        if counts:
            state = replica.state
            self._activity.admission.set_other_counts(
                state.settings.scheduling.get_job_rate(state.get_current_entry().pace),
                (count for name, count in counts.items() if name != replica.node_name),
                now_seconds=replica.clock.get_time(),
                max_age_seconds=2 * self._get_interval_seconds(),
                node_count=len(state.members),
            )

    async def commit_counts(self) -> None:
        """The counts are cumulative, so the next call makes up for one that failed."""
        replica, activity = self._replica, self._activity
        check_ins = activity.admission.get_count(len(replica.state.members))
        logged = self._get_check_in_counts().get(replica.node_name)
        if check_ins == logged:
            check_ins = None
        record = RefusalRecord(
            replica.node_name,
            replica.incarnation,
            replica.clock.get_time(),
            self.first_incarnation,
            {reason.value: count for reason, count in activity.refusal_counts.items() if count},
            {index: count for index, count in enumerate(activity.delay_refusal_counts) if count},
            check_ins,
        )
        timeline = replica.state.timeline
        if timeline is not None and (check_ins or any(count_unlogged_refusals(timeline, record))):
            with suppress(FedpaceError, OSError):
                await replica.commit_record(record)

    async def commit_presence(self) -> None:
        """A lost record only makes a few devices look late, and the check-in rate low once."""
        activity, is_counted = self._activity, needs_check_in_count(self._replica.state.metadata)
        keys, activity.presence_keys = sorted(activity.presence_keys), set()
        count, activity.unlogged_check_in_count = activity.unlogged_check_in_count * is_counted, 0
        if keys or count:
            record = PresenceRecord(self._replica.clock.get_time(), keys, count)
            with suppress(FedpaceError, OSError):
                await self._replica.commit_record(record)

    async def commit_failures(self) -> None:
        """A record that may not have committed is sent again; the ledger ignores a repetition."""
        replica = self._replica
        if not supports_channels(replica.state.metadata):
            return
        self._failure_record = self._failure_record or self._activity.failures.take_record(
            replica.node_name, replica.incarnation, replica.clock.get_time()
        )
        if self._failure_record is not None:
            with suppress(FedpaceError, OSError):
                await replica.commit_record(self._failure_record)
                self._failure_record = None

    def _get_check_in_counts(self) -> dict[str, CheckInCount]:
        timeline = self._replica.state.timeline
        return timeline.check_in_counts if timeline else {}

    def _get_interval_seconds(self) -> float:
        return max(_MINIMUM_INTERVAL_SECONDS, len(self._replica.state.members))
