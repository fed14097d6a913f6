"""Turns the fleet's job rate into a draw at each check-in.

Each node counts its recent check-ins. If they may be limited, it logs the count, from which the
other nodes and its own next process estimate the fleet's. No draw is logged or replayed.
"""

import math
from collections.abc import Iterable

import msgspec

from fedpace.policy.budget import DeviceHistory, draw_uniform

# Check-ins are counted over the time in which the job rate starts this many jobs. A fleet with
# fewer check-ins in that time is never limited, even if they all come at once.
_WINDOW_JOB_COUNT = 2000
# A device that has contributed before is admitted after this many times its expected wait.
_MAX_WAIT_RATIO = 3
# It bounds how long the fleet takes to notice a higher job rate.
_MAX_WAIT_SECONDS = 12 * 3600.0
# A wait cannot be recalled, and a low job rate may last only minutes. Waits above the initial limit
# therefore grow by at most this share of the time that passes. A gap without check-ins counts as
# at most _MAX_GAP_SECONDS.
_INITIAL_WAIT_LIMIT_SECONDS, _WAIT_GROWTH_SHARE, _MAX_GAP_SECONDS = 1800.0, 0.5, 60.0


class CheckInCount(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """The state of one node's `JobAdmission`, as of its latest check-in."""

    time_seconds: float
    count: float
    wait_limit_seconds: float


class JobAdmission:
    def __init__(self) -> None:
        self._check_in_count = 0.0  # Of this node; it decays exponentially.
        # The other nodes' count, and the fleet's over this node's; None while they are unknown.
        self._other_count = 0.0
        self._fleet_ratio: float | None = None
        self._time_seconds = -math.inf
        self._wait_limit_seconds = _INITIAL_WAIT_LIMIT_SECONDS
        self.share = 1.0  # The probability of the latest draw.

    def get_count(self, node_count: int) -> CheckInCount | None:
        """Return None if neither this node nor a busier one may need the count."""
        count, other_count = self._check_in_count, self._other_count
        # Any number of other nodes with few check-ins may not have logged theirs yet.
        is_needed = count > 0 and (count + other_count) * node_count > _WINDOW_JOB_COUNT
        if not is_needed:
            return None
        return CheckInCount(self._time_seconds, self._check_in_count, self._wait_limit_seconds)

    def restore_count(self, saved: CheckInCount) -> None:
        self._time_seconds, self._check_in_count = saved.time_seconds, saved.count
        self._wait_limit_seconds = saved.wait_limit_seconds

    def set_other_counts(
        self,
        job_rate_per_second: float,
        counts: Iterable[CheckInCount],
        *,
        now_seconds: float,
        max_age_seconds: float,
        node_count: int,
    ) -> None:
        """A count that is older than `max_age_seconds` is of a node without recent check-ins."""
        start_seconds, rate = now_seconds - max_age_seconds, job_rate_per_second
        self._other_count = sum(
            item.count * _compute_decay(rate, start_seconds - item.time_seconds) for item in counts
        )
        own_count = self._check_in_count * _compute_decay(rate, now_seconds - self._time_seconds)
        self._fleet_ratio = 1 + self._other_count / max(own_count, 1.0)
        if (own_count + self._other_count) * node_count <= _WINDOW_JOB_COUNT:
            self._fleet_ratio = None  # So few check-ins say nothing about the next burst.

    def compute_wait_seconds(
        self,
        job_rate_per_second: float,
        history: DeviceHistory | None,
        *,
        now_seconds: float,
        node_count: int = 1,
    ) -> float:
        """Count a check-in, and return how long its device should wait; 0 means train now.

        The wait grows with the excess of check-ins. That saves their bytes, and gives a device
        that checks in rarely about as many draws as one that checks in often.
        """
        if not job_rate_per_second:
            self.share = 1.0
            return 0.0
        window_seconds = _WINDOW_JOB_COUNT / job_rate_per_second
        decay = _compute_decay(job_rate_per_second, now_seconds - self._time_seconds)
        own_count = self._check_in_count = decay * self._check_in_count + 1
        fleet_count = own_count * node_count
        if self._fleet_ratio is not None:
            # The ratio follows a burst on all nodes, but not devices that move to this node.
            fleet_count = min(own_count * self._fleet_ratio, fleet_count + self._other_count)
        gap_seconds = min(max(0.0, now_seconds - self._time_seconds), _MAX_GAP_SECONDS)
        self._time_seconds = now_seconds
        share = self.share = min(1.0, _WINDOW_JOB_COUNT / fleet_count)
        limit_seconds = self._wait_limit_seconds + _WAIT_GROWTH_SHARE * gap_seconds
        wait_seconds = min(window_seconds * (1 - share) / share, limit_seconds, _MAX_WAIT_SECONDS)
        self._wait_limit_seconds = max(wait_seconds, _INITIAL_WAIT_LIMIT_SECONDS)
        if share == 1 or (draw := draw_uniform(now_seconds)) < share:
            return 0.0
        if history is not None:
            expected_seconds = max(wait_seconds, window_seconds) / share
            if now_seconds - history.arrival_time_seconds > _MAX_WAIT_RATIO * expected_seconds:
                return 0.0
        # The jitter keeps the devices of one burst from returning together.
        return wait_seconds * (0.5 + (draw - share) / (1 - share))


def _compute_decay(job_rate_per_second: float, elapsed_seconds: float) -> float:
    if not job_rate_per_second:
        return 0.0
    return math.exp(-max(0.0, elapsed_seconds) * job_rate_per_second / _WINDOW_JOB_COUNT)
