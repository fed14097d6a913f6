"""The job rate of a cluster whose uploads share a link with a fifth of the offered throughput."""

from collections import deque

import numpy as np
import pytest

from fedpace.ledger.check_in import compute_wait_seconds
from fedpace.ledger.scheduling_settings import SchedulingSettings
from fedpace.ledger.settings import Settings
from fedpace.policy.admission import JobAdmission
from tests.support.core import NODE_NAMES, MemoryCoordinator

UPLOADS_PER_SECOND, CHECK_INS_PER_SECOND, UPLOAD_TIMEOUT_SECONDS = 4, 20, 10


class CongestedCluster(MemoryCoordinator):
    """Runs the default policy on a virtual clock. Each check-in is from a new device."""

    def __init__(self, scheduling):
        self._now_seconds, self._uploads = 0, deque()
        super().__init__(Settings(scheduling=scheduling).resolve_defaults())
        self._admissions = [JobAdmission() for _ in self.state.metadata.members]
        self._generator = np.random.default_rng(0)

    def get_time(self):
        return float(self._now_seconds)

    def measure_job_rate(self, duration_seconds):
        job_count = 0
        for _ in range(duration_seconds):
            job_count += self._admit_jobs()
            self._now_seconds += 1
            self._transfer_uploads()
            if self.state.get_publication_time() <= self.get_time():
                self.publish_version()
        return job_count / duration_seconds

    def _admit_jobs(self):
        """Return the number of jobs that start in this second. Each queues its upload at once."""
        job_count = 0
        for index in range(CHECK_INS_PER_SECOND):
            admission = self._admissions[index % len(self._admissions)]
            time_seconds = self._now_seconds + index / CHECK_INS_PER_SECOND
            if compute_wait_seconds(self.state, admission, None, set(), time_seconds) == 0:
                device_id = f"device-{self._now_seconds}-{index}"
                self.start_job(device_id)
                self._uploads.append((self._now_seconds, device_id, self.state.metadata.version))
                job_count += 1
        return job_count

    def _transfer_uploads(self):
        """Drop the uploads that have timed out, and commit the oldest `UPLOADS_PER_SECOND`."""
        while self._uploads and self._uploads[0][0] < self._now_seconds - UPLOAD_TIMEOUT_SECONDS:
            self._uploads.popleft()
        count = min(len(self._uploads), UPLOADS_PER_SECOND)
        uploads = [
            (*self._uploads.popleft()[1:], self._generator.normal(0, 0.01, self.schema.size))
            for _ in range(count)
        ]
        if uploads:
            self.upload_updates(*uploads)


@pytest.mark.parametrize(
    "scheduling",
    [
        pytest.param(SchedulingSettings(job_rate_per_second=UPLOADS_PER_SECOND), id="fixed_rate"),
        pytest.param(
            SchedulingSettings(),
            id="default_rate",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the job rate ignores upload timeouts"
            ),
        ),
    ],
)
def test_job_rate_falls_to_at_most_twice_the_link_capacity(scheduling):
    cluster = CongestedCluster(scheduling)
    cluster.measure_job_rate(600)
    assert cluster.measure_job_rate(200) <= 2 * UPLOADS_PER_SECOND


_EQUAL_SHARES = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="every node admits an equal share of the jobs"
)


@pytest.mark.timeout(120)
@pytest.mark.parametrize("capacities", [(3, 3), pytest.param((4, 2), marks=_EQUAL_SHARES)])
def test_node_admits_only_what_its_link_can_receive(capacities):
    """`capacities` are two nodes' uploads per second. The fleet's job rate is their sum."""
    cluster = CongestedCluster(SchedulingSettings(job_rate_per_second=sum(capacities)))
    queues, job_counts = [deque(), deque()], [0, 0]
    for seconds in range(800):
        cluster._admit_jobs()
        while cluster._uploads:
            _, device_id, version = cluster._uploads.popleft()
            node_index = int(device_id.rpartition("-")[2]) % 2
            queues[node_index].append((device_id, version, 0.01))
            job_counts[node_index] += seconds >= 600
        cluster._now_seconds += 1
        for queue, capacity, name in zip(queues, capacities, NODE_NAMES, strict=True):
            if uploads := [queue.popleft() for _ in range(min(capacity, len(queue)))]:
                cluster.apply_record(cluster.prepare_segment(uploads, name))
        if cluster.state.get_publication_time() <= cluster.get_time():
            cluster.publish_version()
    assert job_counts[1] <= 1.2 * capacities[1] * 200
