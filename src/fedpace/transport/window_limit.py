"""How many transfers of devices one process may run at once. No I/O: time is an argument.

The link stays full over a wide range of limits, so the limit need not be exact. See
journal/transfer-window.md for the constants.
"""

import math
from dataclasses import dataclass

# The node's least limit. Its processes share it, but each gets at least the second value.
_MINIMUM_COUNT, _MINIMUM_PROCESS_COUNT = 8.0, 2.0
# The limit stays above the transfers that end in this time. So it scales with the link, and no
# false signal can throttle transfers that take less than this.
_MINIMUM_SECONDS = 0.5
# A step's totals are as large as 18 or more uploads, and get one connection's share. So once a step
# has lasted this long, the floor falls in inverse proportion to its duration, down to this share.
# The least limit matters on slow links, and falls with the square, to one transfer for the node.
_STEP_SECONDS, _MINIMUM_FLOOR_SHARE = 1.0, 0.125
_COMMIT_ROUND_TRIP_COUNT = 6  # Between sites, that time and the slots' grow by this many.
_RATE_SECONDS, _PEAK_SECONDS = 2.0, 30.0  # The time constants of the rates, and of `peak_rate`.
_DECREASE_RATIO, _INCREASE_RATIO, _FAST_INCREASE_RATIO = 0.9, 1.05, 1.25  # Per update.
_MAX_DECREASE_EXPONENT = 3.0
# The decrease grows with the recent share of congested updates, so a step's burst changes little.
_CONGESTED_WEIGHT = 0.07
# After this long without congestion, the limit grows quickly, and ends once nothing waits.
_RECOVERY_SECONDS = 3.0
# Slow devices load the link seconds after their start, and a quick limit would oscillate. If every
# slot expires, it rises and falls this many times more slowly,
_INCREASE_SLOWDOWN, _DECREASE_SLOWDOWN = 4.0, 10.0
_PEAK_RATE_SECONDS = 0.6  # and stays above the transfers that end in this time at `peak_rate`.
_OVERSHOOT_RATIO = 1.5  # Neither holds back a fall from this multiple of `end_rate`.


@dataclass(slots=True)
class WindowUsage:
    """What has happened since the previous update of the limit."""

    start_count: int = 0
    expiry_count: int = 0
    max_slot_count: int = 0
    end_count: int = 0
    byte_count: int = 0  # Of the transfers that ended.
    squared_byte_count: int = 0


class WindowLimit:
    def __init__(self) -> None:
        self.count, self.is_recovering = math.inf, True
        self.process_count = 1  # Of those that serve the node's devices.
        self.is_exhausted = False  # The link is congested even at the least limit.
        self.start_rate = self.end_rate = self.peak_rate = self._expiry_rate = 0.0
        self._byte_rate = self._squared_byte_rate = 0.0
        self.slot_count = 0.0  # The recent maximum of the slots in use.
        self._update_time = self._congestion_time = -math.inf
        self._congested_share, self.time_scale, self._floor_share = 0.0, 1.0, 1.0

    def set_round_trip(self, seconds: float) -> None:
        """`seconds` is that to the nearest peer with a copy, on an empty path."""
        self.time_scale = 1 + _COMMIT_ROUND_TRIP_COUNT * seconds / _MINIMUM_SECONDS

    def set_ledger_demand(self, step_seconds: float, is_voter_joining: bool) -> None:
        """`step_seconds` is the duration of the step in progress so far, or 0."""
        seconds = math.inf if is_voter_joining else step_seconds
        self._floor_share = max(_STEP_SECONDS / max(seconds, _STEP_SECONDS), _MINIMUM_FLOOR_SHARE)

    def get_target_seconds(self) -> float:
        """Return how long a transfer may take on a full link, apart from its device's slowness."""
        return _MINIMUM_SECONDS * self.time_scale * self._floor_share

    def update_count(
        self, now: float, congestion: float, usage: WindowUsage, *, has_waiters: bool
    ) -> None:
        self._add_usage(now, usage)
        if is_congested := congestion > 1:
            self._congestion_time = now
        self._congested_share += _CONGESTED_WEIGHT * (is_congested - self._congested_share)
        expired_share = min(self._expiry_rate / self.start_rate, 1.0) if self.start_rate else 0.0
        slowdown = 1 + (_INCREASE_SLOWDOWN - 1) * expired_share
        self.is_recovering = now - self._congestion_time > _RECOVERY_SECONDS * slowdown
        if is_congested:
            exponent = min(congestion, _MAX_DECREASE_EXPONENT) * self._congested_share
            if self.start_rate < _OVERSHOOT_RATIO * self.end_rate:
                exponent /= 1 + (_DECREASE_SLOWDOWN - 1) * expired_share
            self.count = min(self.count, 2 * self.slot_count) * _DECREASE_RATIO**exponent
        elif self.is_recovering and not has_waiters:
            self.count = math.inf
        elif has_waiters or self.count < 2 * self.slot_count:
            ratio = _FAST_INCREASE_RATIO if self.is_recovering else _INCREASE_RATIO
            self.count *= ratio ** (1 / slowdown)
        rate = self._compute_large_rate()
        slow_count = expired_share * min(self.peak_rate, _OVERSHOOT_RATIO * rate)
        slow_count *= _PEAK_RATE_SECONDS
        minimum_count = max(rate * _MINIMUM_SECONDS, slow_count) * self.time_scale
        least_count = max(_MINIMUM_COUNT / self.process_count, _MINIMUM_PROCESS_COUNT)
        lowered_count = max(least_count * self._floor_share**2, 1 / self.process_count)
        self.count = max(self.count, minimum_count * self._floor_share, lowered_count)
        self.is_exhausted = is_congested and self.count <= least_count

    def _add_usage(self, now: float, usage: WindowUsage) -> None:
        decay = math.exp((self._update_time - now) / _RATE_SECONDS)
        self._update_time = now
        self.start_rate = decay * self.start_rate + usage.start_count / _RATE_SECONDS
        self.end_rate = decay * self.end_rate + usage.end_count / _RATE_SECONDS
        self._expiry_rate = decay * self._expiry_rate + usage.expiry_count / _RATE_SECONDS
        self._byte_rate = decay * self._byte_rate + usage.byte_count / _RATE_SECONDS
        self._squared_byte_rate *= decay
        self._squared_byte_rate += usage.squared_byte_count / _RATE_SECONDS
        self.peak_rate = max(
            decay ** (_RATE_SECONDS / _PEAK_SECONDS) * self.peak_rate, self.end_rate
        )
        self.slot_count = max(decay * self.slot_count, usage.max_slot_count)

    def _compute_large_rate(self) -> float:
        """Return `end_rate`, but with small ranges among large bodies counted by their size."""
        return self._byte_rate**2 / max(self._squared_byte_rate, 1.0)
