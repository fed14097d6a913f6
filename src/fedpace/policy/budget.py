"""The update budget: whether a device that checks in should train.

Check-in stores nothing, so admission is a pseudo-random draw from the time of the request. A
device that is not drawn waits as long as a slow job takes, which gives slow and fast devices
about the same number of draws.
"""

import hashlib
import struct
from typing import NamedTuple

from fedpace.policy.interface import Pace

# A device that has contributed before is admitted after this many times its expected wait.
_MAX_WAIT_RATIO = 3


class DeviceHistory(NamedTuple):
    """What the ledger holds about a device's last accepted update."""

    base_version: int
    base_time_seconds: float  # When that base version was published.
    arrival_time_seconds: float


def compute_wait_seconds(
    pace: Pace, history: DeviceHistory | None, *, now_seconds: float, is_near_bound: bool = False
) -> float:
    """Return how long the device should wait before it asks again; 0 means train now.

    `is_near_bound` says that half of the staleness bound has passed since the device's last base
    version. Otherwise a long delay came from an idle period or a clock jump, not from the device.
    """
    if history is not None:
        ready_seconds = history.base_time_seconds + pace.minimum_gap_seconds
        delay_seconds = history.arrival_time_seconds - history.base_time_seconds
        if is_near_bound and 0 < pace.max_delay_seconds < delay_seconds:
            # An equally slow job would arrive past the bound. The device still tries again later.
            ready_seconds = max(
                ready_seconds, history.arrival_time_seconds + pace.max_delay_seconds
            )
        if now_seconds < ready_seconds:
            return ready_seconds - now_seconds
        admitted_seconds = (now_seconds - ready_seconds) * pace.admission_share
        if admitted_seconds > _MAX_WAIT_RATIO * pace.minimum_gap_seconds:
            return 0.0
    if pace.admission_share == 1 or draw_uniform(now_seconds) < pace.admission_share:
        return 0.0
    return pace.minimum_gap_seconds


def draw_uniform(seed: float) -> float:
    digest = hashlib.blake2b(struct.pack("<d", seed), digest_size=4).digest()
    return int.from_bytes(digest) / (1 << 32)
