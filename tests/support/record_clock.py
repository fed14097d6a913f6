"""A clock for a `MemoryCoordinator` that the sampling of jobs does not advance."""

from fedpace.serving.check_ins import build_job_record, must_precede_update
from tests.support.core import MemoryCoordinator


class BlockingRecordClock(MemoryCoordinator):
    _sampled_job_count = 0

    def get_time(self):
        """Each record takes a second, except those of sampled jobs, which no device waits for."""
        return super().get_time() - self._sampled_job_count

    def start_job(self, device_id):
        if record := build_job_record(self.state, device_id, "", set(), self.get_time()):
            self._sampled_job_count += not must_precede_update(self.state, record)
            assert self.apply_record(record)
