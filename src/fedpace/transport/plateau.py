"""Detects a full link without a peer: the transfers in progress double, and the bytes do not grow.

Devices that are slow by themselves each add their own rate, and fast ones still end quickly. So
neither they, nor random loss, nor distance cause a plateau. See journal/transfer-window.md.
"""

import math
from collections import deque
from dataclasses import dataclass

QUICK_SECONDS = 0.5  # A body that takes less has not waited for the link.
_INTERVAL_SECONDS = 0.5  # Rates are averages over this time.
_MINIMUM_COUNT = 16.0
_MINIMUM_BYTES_PER_SECOND = 250_000
# Within these ratios, the rate counts as unchanged. So a false plateau costs at most a fifth of it.
_LOWER_RATIO, _UPPER_RATIO = 0.8, 1.2
_BASE_HALVING_SECONDS = 20.0  # Noise only ever raises the base count.


@dataclass(slots=True)
class Traffic:
    """The bodies of one direction in one process. The bytes are totals."""

    active_count: int = 0
    started_bytes: int = 0
    quick_bytes: int = 0


class PlateauDetector:
    """For one direction. `process_count` processes with similar traffic share the interfaces."""

    def __init__(self, traffic: Traffic, process_count: int) -> None:
        self._traffic, self._process_count = traffic, process_count
        # The time, the interfaces' bytes, and those of `traffic`.
        self._samples: deque[tuple[float, int, int, int]] = deque()
        self._base_rate, self._base_count = 0.0, math.inf
        self._has_plateau, self.bytes_per_second = False, 0.0

    def compute_congestion(self, now: float, interface_bytes: int) -> float:
        traffic, samples = self._traffic, self._samples
        elapsed_seconds = now - samples[-1][0] if samples else 0.0
        samples.append((now, interface_bytes, traffic.started_bytes, traffic.quick_bytes))
        while len(samples) > 2 and samples[1][0] <= now - _INTERVAL_SECONDS:
            samples.popleft()
        seconds, *byte_counts = (
            new - old for new, old in zip(samples[-1], samples[0], strict=True)
        )
        if seconds <= 0:
            return 0.0
        rate, started_rate, quick_rate = (count / seconds for count in byte_counts)
        self.bytes_per_second, count = rate, max(traffic.active_count, _MINIMUM_COUNT)
        if (
            not _LOWER_RATIO * self._base_rate <= rate <= _UPPER_RATIO * self._base_rate
            or rate < _MINIMUM_BYTES_PER_SECOND
        ):
            self._base_rate, self._base_count, self._has_plateau = rate, count, False
        if quick_rate * self._process_count > rate / 2:
            self._base_count = count
        if self._has_plateau:
            self._base_count *= 0.5 ** (elapsed_seconds / _BASE_HALVING_SECONDS)
        self._base_count = max(min(self._base_count, count), _MINIMUM_COUNT)
        congestion = count / (2 * self._base_count)
        # Otherwise the rate is that of other programs, or of the copies.
        self._has_plateau |= congestion > 1 and started_rate * self._process_count > rate
        return congestion if self._has_plateau else 0.0
