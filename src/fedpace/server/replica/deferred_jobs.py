"""Logs the job records that no answer has to wait for. A crash or a full batch loses some."""

import asyncio
from contextlib import suppress

from fedpace.errors import FedpaceError
from fedpace.ledger.records import JobRecord
from fedpace.runtime.tasks import start_supervised_task
from fedpace.server.replica.replica import Replica

# While the census fills, up to every check-in has a job to log. They share one append per interval.
_DEFERRAL_SECONDS, _MAX_DEFERRED_JOBS = 0.1, 128


class DeferredJobs:
    def __init__(self, replica: Replica) -> None:
        self._replica = replica
        self._records: dict[tuple[str, int], JobRecord] = {}  # By device_id and base_version.
        self._task: asyncio.Task[None] | None = None

    def add_record(self, record: JobRecord) -> None:
        if len(self._records) < _MAX_DEFERRED_JOBS:
            self._records[record.device_id, record.base_version] = record
        if self._task is None or self._task.done():
            self._task = start_supervised_task("deferred jobs", self._log_records())

    async def _log_records(self) -> None:
        while self._records:
            await asyncio.sleep(_DEFERRAL_SECONDS)
            records, self._records = list(self._records.values()), {}
            with suppress(FedpaceError):  # The device's next job is logged instead.
                await self._replica.commit_jobs(records)
