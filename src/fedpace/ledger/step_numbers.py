"""Counts versions without those of aborts, which only repeat the training weights.

A version's step number is its number minus the `copied_versions` up to it. Staleness is a
difference of step numbers, and a policy sees no other numbers, so an abort changes neither.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Sequence

import numpy as np

from fedpace.ledger.key_index import IntegerColumn


def get_step_number(copied_versions: Sequence[int], version: int) -> int:
    return version - bisect_right(copied_versions, version)


def get_staleness(copied_versions: Sequence[int], version: int, base_version: int) -> int:
    """Return the staleness of an update on `base_version` while `version` is current."""
    copied_count = bisect_right(copied_versions, version)
    return version - copied_count - get_step_number(copied_versions, base_version)


def compute_staleness(
    copied_versions: Sequence[int], version: int, base_versions: IntegerColumn
) -> IntegerColumn:
    """Return `get_staleness` for each of `base_versions`."""
    if copied_versions:
        base_versions = base_versions - np.searchsorted(copied_versions, base_versions, "right")
    return get_step_number(copied_versions, version) - base_versions


def find_oldest_base(copied_versions: Sequence[int], version: int, max_staleness: int) -> int:
    """Return the lowest base version within `max_staleness` while `version` is current."""
    number = get_step_number(copied_versions, version) - max_staleness
    indexes = range(len(copied_versions))
    return number + bisect_left(indexes, number, key=lambda i: copied_versions[i] - i - 1)
