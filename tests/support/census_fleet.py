"""Feeds a census with the uploads of a synthetic fleet, without a model."""

import numpy as np

from fedpace.serving.census import panel
from fedpace.serving.census.machine import MAX_SKETCH_COUNT, record_presence, record_version
from fedpace.serving.census.sketch import SKETCH_SIZE
from fedpace.serving.census.state import Census

HOUR = 3600.0


class CensusFleet:
    """The first `region_share` of the devices have their own kind of updates.

    Tests may change `is_offline`, `gaps` and `directions` between calls to `run`.
    """

    def __init__(self, device_count=300, region_share=0.3, seed=0, timeout_seconds=24 * HOUR):
        self.generator = generator = np.random.default_rng(seed)
        self.census, self.timeout_seconds, self.now_seconds = Census(), timeout_seconds, 0.0
        self.keys = generator.integers(-(2**63), 2**63, device_count)
        self.is_region = np.arange(device_count) < region_share * device_count
        self.kinds = np.where(self.is_region, 0, 1 + np.arange(device_count) % 3)
        self.directions = generator.standard_normal((4, SKETCH_SIZE))
        self.gaps = 300 * 12 ** generator.random(device_count)
        self.is_offline = np.zeros(device_count, bool)
        self.has_loss = np.ones(device_count, bool)
        self.job_share = 1.0  # The other check-ins are told to wait.
        # A device's upload waits for a multiple of its period.
        self.batch_seconds = np.full(device_count, 1e-3)
        self._ready_seconds = self.gaps * generator.random(device_count)

    def run(self, hours, step_seconds=120.0):
        """Return whether the census reported an absence after each step."""
        is_held = []
        for _ in range(round(hours * HOUR / step_seconds)):
            self.now_seconds += step_seconds
            times = np.ceil(self._ready_seconds / self.batch_seconds) * self.batch_seconds
            indexes = np.flatnonzero(times <= self.now_seconds)
            delays = 10 + times - self._ready_seconds
            jitter = self.generator.uniform(0.9, 1.1, len(indexes))
            self._ready_seconds[indexes] = times[indexes] + self.gaps[indexes] * jitter
            indexes = indexes[~self.is_offline[indexes]]
            has_job = self.generator.random(len(indexes)) < self.job_share
            if not has_job.all():
                record_presence(self.census, self.keys[indexes[~has_job]], self.now_seconds)
            indexes = indexes[has_job]
            if len(indexes := indexes[np.argsort(times[indexes])]):
                self._publish_version(indexes, times[indexes], delays[indexes])
            is_held.append(self.census.absence is not None)
        return np.array(is_held)

    def _publish_version(self, indexes, times, delays):
        keys = self.keys[indexes]
        arrivals = panel.Arrivals(keys, times, delays, self.has_loss[indexes])
        sketched = panel.find_last_indexes(self.census, keys)[-MAX_SKETCH_COUNT:]
        noise = self.generator.standard_normal((len(sketched), SKETCH_SIZE))
        updates = self.directions[self.kinds[indexes[sketched]]] + 2 * noise
        sketches = np.clip(10 * updates, -127, 127).astype(np.int8)
        record_version(self.census, arrivals, keys[sketched], sketches, self.timeout_seconds)
