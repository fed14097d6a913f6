"""The disk watermark, and the forecast of when the disk reaches it."""

import math
import shutil
import time
from collections import deque
from pathlib import Path
from typing import NamedTuple

from fedpace.errors import UnavailableError

_REFRESH_SECONDS = 0.05
# The forecast looks back one day at most.
_SAMPLE_SECONDS = 60.0
_SAMPLE_COUNT = 1440
# The backlog that devices send after a restart then falls into the earlier half of the samples.
_MINIMUM_SAMPLE_COUNT = 5
# For a seal, the next version, and a superseded policy state that is not deleted yet.
_RESERVED_CHECKPOINT_COUNT = 3


class DiskFullError(UnavailableError):
    """The disk is at its watermark, or a write found no space."""


class _Sample(NamedTuple):
    time_seconds: float
    written_bytes: int
    peak_bytes: int  # The most that was written and not deleted, since the previous sample.


class DiskSpace:
    """Its owner adds to `written_bytes` and `deleted_bytes`.

    `restored_bytes` is the part of `written_bytes` that refills the disk, and so is no trend.
    """

    def __init__(self, directory: Path, reserved_bytes: int) -> None:
        self._directory, self._configured_bytes = directory, reserved_bytes
        self.written_bytes = self.deleted_bytes = self.free_bytes = self.used_bytes = 0
        self.restored_bytes = 0
        self.checkpoint_bytes = 0  # The current version's weights and policy state.
        self._refresh_time, self._peak_bytes = -math.inf, 0
        self._samples = deque([_Sample(time.monotonic(), 0, 0)], _SAMPLE_COUNT)

    @property
    def _reserved_bytes(self) -> int:
        return max(self._configured_bytes, _RESERVED_CHECKPOINT_COUNT * self.checkpoint_bytes)

    def has_free_space(self) -> bool:
        now = time.monotonic()
        net_bytes = self.written_bytes - self.restored_bytes - self.deleted_bytes
        self._peak_bytes = max(self._peak_bytes, net_bytes)
        if now - self._refresh_time >= _REFRESH_SECONDS:
            self._refresh_time = now
            try:
                _, self.used_bytes, self.free_bytes = shutil.disk_usage(self._directory)
            except OSError:
                self.free_bytes = 0  # The disk is gone, and takes no more uploads.
            if now - self._samples[-1].time_seconds >= _SAMPLE_SECONDS:
                self._samples.append(_Sample(now, self.written_bytes, self._peak_bytes))
                self._peak_bytes = net_bytes
        return self.free_bytes > self._reserved_bytes

    def get_available_bytes(self) -> int:
        return self.free_bytes - self._reserved_bytes if self.has_free_space() else 0

    def check_free_space(self) -> None:
        if not self.has_free_space():
            raise DiskFullError(
                f"free_bytes={self.free_bytes} is not above "
                f"reserved_disk_bytes={self._reserved_bytes}"
            )

    def compute_write_rate(self) -> float:
        """Return the bytes written per second over the last minute or two."""
        sample = self._samples[max(0, len(self._samples) - 2)]
        return (self.written_bytes - sample.written_bytes) / _get_age_seconds(sample)

    def compute_days_until_full(self) -> float | None:
        """Return None if the files are not growing, or were observed for too short a time.

        Pruning and archiving make the usage a sawtooth, so the growth is taken from the peak of
        the earlier half of the samples to the peak of the later half.
        """
        if not self.has_free_space():
            return 0.0
        if len(self._samples) < _MINIMUM_SAMPLE_COUNT:
            return None
        peaks = [*(sample.peak_bytes for sample in self._samples), self._peak_bytes]
        middle = len(peaks) // 2
        growth_bytes = max(peaks[middle:]) - max(peaks[:middle])
        if growth_bytes <= 0:
            return None
        bytes_per_day = 86400 * growth_bytes / _get_age_seconds(self._samples[middle - 1])
        return self.get_available_bytes() / bytes_per_day


def _get_age_seconds(sample: _Sample) -> float:
    return max(time.monotonic() - sample.time_seconds, 1.0)
