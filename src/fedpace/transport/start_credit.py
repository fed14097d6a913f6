"""Lets slow uploads start without a slot, at the rate at which earlier ones commit. No I/O.

A slow body loads the copies long after its start. Slots alone would stop all starts while earlier
bodies commit, and leave the link idle afterward. See journal/bugs/slow-uploads-are-refused.md.
"""

import math

_RATE_SECONDS = 3.0  # The time constant of the averages.
_MAX_CREDIT_PER_COMMIT = 2.0


class StartCredit:
    def __init__(self) -> None:
        self.count = 0.0  # The starts that need no slot.
        self._update_time = -math.inf
        # By Little's law, the second is the number of bodies in progress that sustains the first.
        self._commit_rate = self._body_count = 0.0

    def record_commit(self, now: float, body_seconds: float) -> None:
        decay, self._update_time = math.exp((self._update_time - now) / _RATE_SECONDS), now
        self._commit_rate = decay * self._commit_rate + 1 / _RATE_SECONDS
        self._body_count = decay * self._body_count + body_seconds / _RATE_SECONDS

    def add_credit(self, upload_count: int, commit_seconds: float, max_count: float) -> None:
        """Let the `upload_count` in progress approach that whose commits take `commit_seconds`."""
        missing_count = self._body_count + self._commit_rate * commit_seconds - upload_count
        credit = min(max(missing_count, 0.0), _MAX_CREDIT_PER_COMMIT)
        self.count = min(self.count + credit, max_count)

    def record_start(self) -> None:
        self.count = max(self.count - 1, 0.0)
