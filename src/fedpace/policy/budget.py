"""The update budget: whether a device that checks in should train."""

from typing import NamedTuple

from fedpace.policy.interface import Pace


class DeviceHistory(NamedTuple):
    """What the ledger holds about a device's last accepted update."""

    base_version: int
    base_time_seconds: float  # When that base version was published.
    arrival_time_seconds: float


def compute_wait_seconds(
    pace: Pace, history: DeviceHistory, *, now_seconds: float, max_staleness: int
) -> float:
    """Return how long the device should wait before it trains again; 0 means train now."""
    return max(0.0, history.base_time_seconds + pace.minimum_gap_seconds - now_seconds)
