"""When the buffer becomes a version. The trigger never waits for a particular device."""

import math

from fedpace.policy.interface import Pace


def compute_publication_interval(pace: Pace, pending_count: int) -> float:
    """Return the seconds after the last version at which the next is due, for this buffer."""
    if pending_count == 0:
        return math.inf
    if pending_count >= pace.buffer_size:
        return pace.minimum_interval_seconds
    return pace.maximum_interval_seconds
