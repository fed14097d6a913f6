"""Turns the fleet's job rate into a draw at each check-in.

Each node counts the recent check-ins itself. Nothing here is logged or replayed: the ledger holds
only the updates that result.
"""

import math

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


class JobAdmission:
    def __init__(self) -> None:
        self._check_in_count = 0.0  # Of the whole fleet; it decays exponentially.
        self._time_seconds = -math.inf
        self._wait_limit_seconds = _INITIAL_WAIT_LIMIT_SECONDS
        self.share = 1.0  # The probability of the latest draw.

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
        self._check_in_count *= math.exp(min(0, self._time_seconds - now_seconds) / window_seconds)
        self._check_in_count += node_count
        gap_seconds = min(max(0.0, now_seconds - self._time_seconds), _MAX_GAP_SECONDS)
        self._time_seconds = now_seconds
        share = self.share = min(1.0, _WINDOW_JOB_COUNT / self._check_in_count)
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
