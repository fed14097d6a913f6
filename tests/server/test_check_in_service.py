"""What a check-in waits for in the ledger process: its own barrier, and only its own record."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from fedpace.errors import UnavailableError
from fedpace.ledger.records import JobBatchRecord, JobRecord
from fedpace.ledger.settings import Settings
from fedpace.protocol.messages import CheckIn
from fedpace.server.activity import Activity
from fedpace.server.api.check_in import CheckInService
from fedpace.server.api.validation import ValidationService
from fedpace.server.workers.calls import ANSWER_CHECK_IN, CheckInRequest
from fedpace.transport.channel import Channel
from tests.support.core import SCHEMA, MemoryCoordinator


class ManualReplica:
    """The test ends each barrier and each append of jobs."""

    def __init__(self):
        self.coordinator = MemoryCoordinator(Settings())
        self.state, self.clock = self.coordinator.state, self.coordinator
        self.barriers, self.appends = asyncio.Queue(), asyncio.Queue()
        self._channel = Channel()
        self.activity = Activity()
        services = SimpleNamespace(
            replica=self, activity=self.activity, rate_limiter=Mock(), stale_data_guard=Mock()
        )
        CheckInService(services, ValidationService(self)).add_handlers(self._channel)

    def needs_read_barrier(self):
        return True

    async def run_read_barrier(self):
        self.barriers.put_nowait(future := asyncio.get_running_loop().create_future())
        await future

    async def commit_jobs(self, jobs):
        self.appends.put_nowait((jobs, future := asyncio.get_running_loop().create_future()))
        await future

    def add_panel_devices(self, device_ids):
        jobs = [JobRecord(self.clock.get_time(), name, 0, "", False) for name in device_ids]
        assert self.coordinator.apply_record(JobBatchRecord(jobs))

    def start_check_in(self, device_id, headers=None):
        request = CheckInRequest(device_id, f"device:{device_id}", headers or {})
        return asyncio.create_task(self._channel.call(ANSWER_CHECK_IN, request))


async def test_check_in_shares_only_a_barrier_that_began_after_it():
    replica = ManualReplica()
    replica.add_panel_devices(["first", "second", "late", "uploader"])
    first, second = replica.start_check_in("first"), replica.start_check_in("second")
    first_barrier = await replica.barriers.get()
    late = replica.start_check_in("late")
    late_barrier = await replica.barriers.get()
    first_barrier.set_result(None)
    assert await first == await second
    assert not late.done()

    replica.coordinator.upload_updates(("uploader", 0, [1.0] * SCHEMA.size))
    replica.coordinator.publish_version()
    late_barrier.set_result(None)
    answers = [msgspec.json.decode(await task, type=CheckIn) for task in (first, late)]
    assert [answer.version for answer in answers] == [0, 1]


async def test_failed_barrier_refuses_each_of_its_check_ins():
    replica = ManualReplica()
    check_ins = [replica.start_check_in(name) for name in ("first", "second")]
    (await replica.barriers.get()).set_exception(UnavailableError("no quorum"))
    for check_in in check_ins:
        with pytest.raises(UnavailableError, match="no quorum"):
            await check_in


async def test_only_the_new_device_of_a_small_panel_waits_for_its_record():
    replica = ManualReplica()
    replica.add_panel_devices(["known"])
    new, known = replica.start_check_in("new"), replica.start_check_in("known")
    (await replica.barriers.get()).set_result(None)
    (job,), append = await replica.appends.get()
    await known
    assert (job.device_id, new.done()) == ("new", False)
    append.set_result(None)
    await new


async def test_check_in_during_a_job_logs_and_admits_no_other_job():
    replica = ManualReplica()
    replica.activity.admission, replica.activity.failed_jobs = Mock(), Mock()
    replica.activity.admission.compute_wait_seconds.return_value = 0.0
    replica.commit_jobs = AsyncMock()
    for headers, job_count in (({"fedpace-job-in-progress": "1"}, 0), ({}, 1)):
        check_in = replica.start_check_in("new", headers)
        (await replica.barriers.get()).set_result(None)
        assert msgspec.json.decode(await check_in, type=CheckIn).action == "train"
        assert replica.commit_jobs.await_count == job_count
        assert replica.activity.admission.compute_wait_seconds.call_count == job_count
        assert replica.activity.failed_jobs.record_job.call_count == job_count


async def test_new_devices_of_a_large_panel_share_one_append_after_their_answers():
    replica, names = ManualReplica(), [f"new-{index}" for index in range(5)]
    replica.add_panel_devices([f"meter-{index}" for index in range(256)])
    check_ins = [replica.start_check_in(name) for name in [*names, *names]]
    (await replica.barriers.get()).set_result(None)
    await asyncio.gather(*check_ins)
    jobs, append = await replica.appends.get()
    assert [job.device_id for job in jobs] == names
    append.set_result(None)
    await asyncio.sleep(0)
