"""The job rate of a cluster whose uploads share a link with a fifth of the offered throughput."""

from collections import deque

import numpy as np
import pytest

from fedpace.ledger.check_in import compute_wait_seconds
from fedpace.ledger.scheduling_settings import SchedulingSettings
from fedpace.ledger.settings import Settings
from fedpace.policy.admission import JobAdmission
from tests.support.core import MemoryCoordinator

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
