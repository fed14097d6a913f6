"""The job rate of a cluster whose uploads share links with a fraction of the offered throughput."""

import numpy as np
import pytest

from fedpace.ledger.check_in import compute_wait_seconds
from fedpace.ledger.scheduling_settings import SchedulingSettings
from fedpace.ledger.settings import Settings
from fedpace.policy.admission import JobAdmission
from tests.support.core import NODE_NAMES, MemoryCoordinator
from tests.support.shared_link import SharedLink

UPLOADS_PER_SECOND, CHECK_INS_PER_SECOND, UPLOAD_TIMEOUT_SECONDS = 4, 20, 10
POLLS_PER_SECOND = 10


class CongestedCluster(MemoryCoordinator):
    """Runs the default policy on a virtual clock. Each check-in is from a new device.

    `capacities` are the uploads per second of two nodes' links, or of one that both share.
    """

    def __init__(self, scheduling, capacities):
        self._now_seconds = 0
        super().__init__(Settings(scheduling=scheduling).resolve_defaults())
        self._admissions = [JobAdmission() for _ in self.state.metadata.members]
        self._links = [SharedLink(capacity, UPLOAD_TIMEOUT_SECONDS) for capacity in capacities]
        self._generator = np.random.default_rng(0)

    def get_time(self):
        return float(self._now_seconds)

    async def measure_rates(self, duration_seconds):
        """Return each link's jobs and committed uploads per second."""
        self._job_counts, self._upload_counts = np.zeros((2, len(self._links)))
        for _ in range(duration_seconds):
            for index in range(CHECK_INS_PER_SECOND):
                self._check_in(index)
                if (index + 1) % (CHECK_INS_PER_SECOND // POLLS_PER_SECOND) == 0:
                    for link in self._links:
                        await link.run_poll_interval()
            self._now_seconds += 1
            self._commit_uploads()
            if self.state.get_publication_time() <= self.get_time():
                self.publish_version()
        return self._job_counts / duration_seconds, self._upload_counts / duration_seconds

    def _check_in(self, index):
        """A job starts its upload at once."""
        admission = self._admissions[index % len(self._admissions)]
        link = self._links[link_index := index % len(self._links)]
        time_seconds = self._now_seconds + index / CHECK_INS_PER_SECOND
        link_seconds = link.window.compute_job_wait_seconds()
        if not compute_wait_seconds(
            self.state, admission, None, set(), time_seconds, link_wait_seconds=link_seconds
        ):
            device_id = f"device-{self._now_seconds}-{index}"
            self.start_job(device_id)
            link.start_transfer((device_id, self.state.metadata.version))
            self._job_counts[link_index] += 1

    def _commit_uploads(self):
        for index, (link, name) in enumerate(zip(self._links, NODE_NAMES, strict=False)):
            uploads = [
                (*label, self._generator.normal(0, 0.01, self.schema.size))
                for label in link.completed_labels
            ]
            link.completed_labels.clear()
            self._upload_counts[index] += len(uploads)
            if uploads:
                self.apply_record(self.prepare_segment(uploads, name))


@pytest.mark.parametrize(
    "scheduling",
    [
        pytest.param(SchedulingSettings(job_rate_per_second=UPLOADS_PER_SECOND), id="fixed_rate"),
        pytest.param(SchedulingSettings(), id="default_rate"),
    ],
)
async def test_job_rate_falls_to_at_most_twice_the_link_capacity(scheduling):
    cluster = CongestedCluster(scheduling, [UPLOADS_PER_SECOND])
    await cluster.measure_rates(600)
    (job_rate,), (upload_rate,) = await cluster.measure_rates(200)
    assert job_rate <= 2 * UPLOADS_PER_SECOND
    assert upload_rate >= 0.8 * UPLOADS_PER_SECOND


@pytest.mark.timeout(120)
@pytest.mark.parametrize("capacities", [(3, 3), (4, 2)])
async def test_node_admits_only_what_its_link_can_receive(capacities):
    """The fleet's job rate is the sum of `capacities`."""
    cluster = CongestedCluster(SchedulingSettings(job_rate_per_second=sum(capacities)), capacities)
    await cluster.measure_rates(600)
    job_rates, upload_rates = await cluster.measure_rates(200)
    assert job_rates[1] <= 1.2 * capacities[1]
    assert upload_rates[1] >= 0.8 * capacities[1]
