"""Devices with given job lengths, which train against a MemoryCoordinator on a virtual clock."""

import heapq

import msgspec
import numpy as np

from fedpace.ledger.records import FORMAT_VERSION
from fedpace.ledger.settings import Settings
from fedpace.model.encoding import decode_vector
from tests.support.core import MemoryCoordinator


class VirtualFleet(MemoryCoordinator):
    """`train(device_index, weights)` returns the update, and the training loss or None."""

    def __init__(
        self, schema, weights, train, job_seconds, settings=None, format_version=FORMAT_VERSION
    ):
        self.now_seconds = 0.0
        settings = (settings or Settings()).resolve_defaults(format_version)
        super().__init__(settings, schema, np.float32(weights), format_version)
        self._train, self._job_seconds = train, job_seconds
        self._generator = np.random.default_rng(0)
        self._intervals = 300 * 12 ** self._generator.random(len(job_seconds))
        start_times = self._intervals * self._generator.random(len(job_seconds))
        self._events = sorted((seconds, index, None) for index, seconds in enumerate(start_times))

    def get_time(self):
        return self.now_seconds

    def read_weights(self, stored):
        return decode_vector(self.schema, self.contents[stored.extent])

    def run_until(self, end_seconds):
        while min(self._events[0][0], due := self.state.get_publication_time()) < end_seconds:
            self.now_seconds = float(max(self.now_seconds, min(self._events[0][0], due)))
            if due <= self.now_seconds:
                obsolete_extent = self.state.get_current_entry().policy_state
                self.publish_version()
                self.contents[obsolete_extent] = b""
            else:
                _, index, job = heapq.heappop(self._events)
                event = self._finish_job(index, *job) if job else self._start_job(index)
                heapq.heappush(self._events, event)

    def upload_update(self, index, version, update, loss):
        record = self.prepare_segment([(f"meter-{index}", version, update)])
        record.headers[0] = msgspec.structs.replace(record.headers[0], training_loss=loss)
        self.apply_record(record)

    def _start_job(self, index):
        self.start_job(f"meter-{index}")
        entry = self.state.get_current_entry()
        result = self._train(index, self.read_weights(entry.training))
        duration = self._job_seconds[index] * self._generator.uniform(0.8, 1.2)
        job = self.now_seconds + self._intervals[index], entry.version, *result
        return self.now_seconds + duration, index, job

    def _finish_job(self, index, next_seconds, *upload):
        self.upload_update(index, *upload)
        return max(self.now_seconds + 30, next_seconds), index, None
