"""Counts the devices that selectors match, from their keys.

A device is known by its labels or by its first update. In a small fleet, a share can select far
fewer devices than its percentage, or none.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedpace.ledger.state import LedgerState
from fedpace.rollout.label_table import SHARD_COUNT
from fedpace.rollout.membership import EVERY_DEVICE, compute_position, compute_shares
from fedpace.rollout.state import Release

# Of the device table and of the label table. Counts in a larger one are estimates.
_MAX_SCANNED_COUNT = 2**17
_NORMAL_VALUE = 3.0


class DeviceCount(NamedTuple):
    expected: int
    minimum: int  # A lower confidence bound. It equals `expected` if the count is exact.


class DeviceCounter:
    """`state` must not change during its use."""

    def __init__(self, state: LedgerState) -> None:
        self._metadata, table = state.metadata, state.labels
        self._stride = max(math.ceil(len(state.devices) / _MAX_SCANNED_COUNT), 1)
        devices = state.devices.get_rows()[:: self._stride]
        has_row = table.has_rows(devices["key_high"], devices["key_low"])
        self._unlabelled_positions = np.asarray(compute_position(devices["key_high"][~has_row]))
        self._is_table_scanned = table.row_count <= _MAX_SCANNED_COUNT
        if self._is_table_scanned:
            shards = list(map(table.get_columns, range(SHARD_COUNT if table.row_count else 1)))
            keys, self._set_indexes, self._tags = (
                np.concatenate([columns[name] for columns in shards]) for name in shards[0]
            )
            self._positions = np.asarray(compute_position(np.asarray(keys, np.int64)))

    def count_selected(self, selectors: Sequence[str]) -> int:
        return self._count_devices(selectors, [], None).expected

    def count_canary(self, release: Release) -> int:
        others = self._count_devices([EVERY_DEVICE], release.stages, release.tag)
        return max(self.count_selected([EVERY_DEVICE]) - others.expected, 0)

    def count_added(self, release: Release, stage: str, excluded: Sequence[str]) -> DeviceCount:
        """Count the devices that `stage` would add to the canary, and that can validate."""
        other_selectors = [*release.stages, *excluded]
        return self._count_devices([stage or EVERY_DEVICE], other_selectors, release.tag)

    def _count_devices(
        self, selectors: Sequence[str], other_selectors: Sequence[str], other_tag: int | None
    ) -> DeviceCount:
        lower, upper = (
            compute_shares(self._metadata, item) for item in (other_selectors, selectors)
        )
        is_selected = _is_between(self._unlabelled_positions, lower[0], upper[0])
        count: float = self._stride * int(np.count_nonzero(is_selected))
        variance = count * (self._stride - 1)
        if self._is_table_scanned:
            indexes = self._set_indexes
            is_selected = _is_between(self._positions, lower[indexes], upper[indexes])
            if other_tag is not None:
                is_selected &= self._tags != other_tag
            count += int(np.count_nonzero(is_selected))
        else:
            shares = np.maximum(upper - lower, 0.0)
            counts = shares * self._metadata.labels.device_counts
            count += math.fsum(counts.tolist())
            variance += math.fsum((counts * (1 - shares)).tolist())
        return DeviceCount(round(count), max(round(count - _NORMAL_VALUE * math.sqrt(variance)), 0))


def _is_between(
    positions: NDArray[np.float64],
    lower: NDArray[np.float64] | float,
    upper: NDArray[np.float64] | float,
) -> NDArray[np.bool_]:
    return np.asarray((lower <= positions) & (positions < upper))
