"""Sends each change of a device's failed jobs to the other nodes.

Behind a load balancer, each node would otherwise grant the device's whole allowance. A lost message
is not repeated: the device's next failure sends its whole history again.
"""

import asyncio

from fedpace.ledger.cap_budget import FailureHistory
from fedpace.runtime.tasks import start_supervised_task
from fedpace.server.failed_jobs import FailedJobs
from fedpace.server.replica.broadcast import Broadcast
from fedpace.server.replica.replica import Replica

_TIMEOUT_SECONDS = 1.0


class FailedJobExchange:
    def __init__(self, replica: Replica, broadcast: Broadcast, failed_jobs: FailedJobs) -> None:
        self._replica, self._failed_jobs = replica, failed_jobs
        self._send_histories = broadcast.register_query(
            "failed_jobs",
            self._merge_histories,
            dict[str, FailureHistory],
            type(None),
            timeout_seconds=_TIMEOUT_SECONDS,
            skips_failing_members=True,
        )
        self._unsent_histories: dict[str, FailureHistory] = {}  # By device_id.
        self._task: asyncio.Task[None] | None = None

    def queue_history(self, device_id: str, history: FailureHistory) -> None:
        self._unsent_histories[device_id] = history
        if self._task is None or self._task.done():
            self._task = start_supervised_task("failed jobs", self._send_queued_histories())

    async def _send_queued_histories(self) -> None:
        """One call at a time, so a burst makes them larger."""
        while histories := self._unsent_histories:
            self._unsent_histories = {}
            await self._send_histories(histories)

    async def _merge_histories(self, histories: dict[str, FailureHistory]) -> None:
        for device_id, history in histories.items():
            self._failed_jobs.merge_history(self._replica.state.metadata, device_id, history)
