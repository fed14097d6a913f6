"""The clock of retention by age in formats 2 and 3.

The publisher logs the time at intervals. A much longer step is either downtime or a wrong clock,
and nothing can tell them apart. Erasure is irreversible, so only the start of such a step counts.
"""

import math

import msgspec

from fedpace.ledger.settings import RetentionSettings

_MAX_STEP_SECONDS = 86400.0


class ErasureClock(msgspec.Struct, forbid_unknown_fields=True):
    time_seconds: float
    # The periods that do not count, as start and end. Those before the erased history are dropped.
    skipped_periods: list[tuple[float, float]] = []

    def advance_to(self, time_seconds: float, retention: RetentionSettings) -> None:
        limit = self.time_seconds + min(retention.erase_after_seconds / 4, _MAX_STEP_SECONDS)
        if time_seconds > limit:
            self.skipped_periods.append((limit, time_seconds))
        self.time_seconds = max(self.time_seconds, time_seconds)

    def compute_skipped_seconds(self, since_seconds: float) -> float:
        return sum_periods(self.skipped_periods, since_seconds)

    def compute_age_seconds(self, since_seconds: float) -> float:
        return self.time_seconds - since_seconds - self.compute_skipped_seconds(since_seconds)

    def discard_periods_before(self, time_seconds: float) -> None:
        self.skipped_periods = [item for item in self.skipped_periods if item[1] > time_seconds]


def sum_periods(periods: list[tuple[float, float]], since_seconds: float) -> float:
    # Python 3.12 changed the rounding of `sum`, and every node must get the same result.
    return math.fsum(max(0.0, end - max(start, since_seconds)) for start, end in periods)
