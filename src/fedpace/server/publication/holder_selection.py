"""Chooses the holders that sum a step in a large cluster.

Every holder with a share returns totals of the same size, and the step waits for the last. Each
segment has three holders, so most of them, and first the slowest, can be left out. See
journal/sum-tree.md.
"""

from collections import defaultdict
from collections.abc import Callable, Mapping

# What a holder's processes read and sum.
SUM_BYTES_PER_SECOND = 500e6
# A holder is left out if the others then end at most this much later than it would.
_TOLERATED_SUM_SECONDS = 0.25
# A holder without recent calls looks ever faster, and is tried again in the end.
_DELAY_HALF_LIFE_SECONDS = 60.0


class HolderDelays:
    """The time that each holder's recent calls took, beyond that for their bytes."""

    def __init__(self) -> None:
        self._delays: dict[str, tuple[float, float]] = {}  # The seconds, and when they were set.

    def add_call(self, holder: str, seconds: float, byte_count: int, now: float) -> None:
        """A longer delay counts at once, and a shorter one by half."""
        delay_seconds = max(seconds - byte_count / SUM_BYTES_PER_SECOND, 0.0)
        mean_seconds = (delay_seconds + self.compute_seconds(holder, now)) / 2
        self._delays[holder] = max(delay_seconds, mean_seconds), now

    def compute_seconds(self, holder: str, now: float) -> float:
        seconds, update_time = self._delays.get(holder, (0.0, now))
        return float(seconds * 0.5 ** ((now - update_time) / _DELAY_HALF_LIFE_SECONDS))


def select_holders(
    byte_counts: Mapping[tuple[str, ...], int], get_delay_seconds: Callable[[str], float]
) -> set[str]:
    """Return few and fast holders, among them one of each non-empty key of `byte_counts`."""
    groups: defaultdict[str, list[tuple[set[str], int]]] = defaultdict(list)
    for holders, byte_count in byte_counts.items():
        group = set(holders), byte_count  # Its holders share it, and remove themselves from it.
        for holder in holders:
            groups[holder].append(group)
    delays = {holder: get_delay_seconds(holder) for holder in groups}

    def estimate_seconds(holder: str, removed: str | None = None) -> float:
        byte_count = sum(count / len(names - {removed}) for names, count in groups[holder])
        return delays[holder] + byte_count / SUM_BYTES_PER_SECOND

    for removed in sorted(groups, key=delays.__getitem__, reverse=True):
        others = [names - {removed} for names, _ in groups[removed]]
        max_seconds = estimate_seconds(removed) + _TOLERATED_SUM_SECONDS
        if all(others) and all(
            estimate_seconds(holder, removed) <= max_seconds for holder in set().union(*others)
        ):
            for names, _ in groups.pop(removed):
                names.remove(removed)
    return set(groups)
