"""What this node has answered since it started. Best effort: none of it is in the ledger."""

from collections import Counter, deque
from typing import NamedTuple

from fedpace.protocol.reasons import Reason

# Holds a whole reconnect burst of 15,000 refusals.
_RECENT_REFUSAL_COUNT = 20_000


class RecentRefusal(NamedTuple):
    time_seconds: float
    device_id: str
    base_version: int
    reason: Reason


class Activity:
    def __init__(self) -> None:
        self.response_counts: Counter[tuple[str, int]] = Counter()  # By endpoint and status.
        self.refusal_counts: Counter[Reason] = Counter()
        self.recent_refusals: deque[RecentRefusal] = deque(maxlen=_RECENT_REFUSAL_COUNT)
