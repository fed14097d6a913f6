"""Tells congestion that fewer transfers would end from that with another cause. No I/O."""

import math

_OFFSET_SECONDS = 30.0  # The time constant with which foreign congestion is forgotten.
# A link that stays below this share of its recent rate for this long is not full.
_FULL_RATE_SHARE, _FOREIGN_SECONDS = 0.5, 3.0
# Below this share of the link's bytes, the node has not caused the queue.
_MINIMUM_OWN_SHARE, _SHARE_SECONDS = 0.35, 1.0
_MAX_BACKLOG_SECONDS = 30.0


def _decay_offset(offset: float, congestion: float, elapsed_seconds: float) -> float:
    if congestion >= offset:
        return offset
    return congestion + math.exp(-elapsed_seconds / _OFFSET_SECONDS) * (offset - congestion)


class ForeignCongestion:
    """Subtracts congestion that outlasts a fall of the link's rate, as that of a new route."""

    def __init__(self) -> None:
        self._offset, self._update_time = 0.0, -math.inf
        # Of the current congestion: the peak rate, and when the rate was last near it.
        self._peak_rate, self._full_time, self._least_congestion = 0.0, 0.0, math.inf

    def subtract_offset(self, now: float, congestion: float, bytes_per_second: float) -> float:
        self._offset = _decay_offset(self._offset, congestion, now - self._update_time)
        self._update_time, is_congested = now, congestion - self._offset > 1
        self._peak_rate = max(self._peak_rate, bytes_per_second) if is_congested else 0.0
        if not is_congested or bytes_per_second > _FULL_RATE_SHARE * self._peak_rate:
            self._full_time, self._least_congestion = now, math.inf
        self._least_congestion = min(self._least_congestion, congestion)
        if now - self._full_time > _FOREIGN_SECONDS:
            self._offset = self._least_congestion
        return max(congestion - self._offset, 0.0)


class ForeignTraffic:
    """The bytes and the queue of other programs, which would take whatever devices gave up."""

    def __init__(self) -> None:
        self.delay_ratio, self.dominates_link = 0.0, False
        self._last_sample: tuple[float, int, int] | None = None
        self._own_bytes = self._link_bytes = 0.0  # They decay.
        self._backlog_bytes = 0.0  # Own bytes that the link has not carried yet.

    def add_sample(self, now: float, delay_ratio: float, own_total: int, link_total: int) -> None:
        last_time, last_own, last_link = self._last_sample or (now, own_total, link_total)
        self._last_sample, seconds = (now, own_total, link_total), now - last_time
        link_bytes, decay = link_total - last_link, math.exp(-seconds / _SHARE_SECONDS)
        self._backlog_bytes += max(own_total - last_own, 0)
        own_bytes = min(self._backlog_bytes, link_bytes)
        self._own_bytes = decay * self._own_bytes + own_bytes
        self._link_bytes = decay * self._link_bytes + link_bytes
        max_bytes = self._link_bytes / _SHARE_SECONDS * _MAX_BACKLOG_SECONDS
        self._backlog_bytes = min(self._backlog_bytes - own_bytes, max_bytes)
        self.delay_ratio = _decay_offset(self.delay_ratio, delay_ratio, seconds)
        self.dominates_link = self._own_bytes < _MINIMUM_OWN_SHARE * self._link_bytes
        if self.dominates_link:
            self.delay_ratio = max(self.delay_ratio, delay_ratio)
