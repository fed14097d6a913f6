"""Accepted updates that are not sealed yet, numbered densely in ledger order.

The table is both the buffer and the receipt index: each row links to the previous update of the
same device, so a lookup follows a short chain from the device's row.
"""

import enum
from typing import Any, Literal

import numpy as np
from numpy.typing import NDArray

from fedpace.ledger.rows import RowBuffer, Rows
from fedpace.protocol.reasons import Reason

UpdateNumbers = NDArray[np.int64]


class Outcome(enum.IntEnum):
    """The name of each rejection, in lower case, is its reason code."""

    PENDING = 0
    APPLIED = 1
    TOO_STALE = 2
    PAYLOAD_UNAVAILABLE = 3
    STEP_FAILED = 4
    ROLLED_BACK = 5

    def get_status(self) -> Literal["pending", "applied", "rejected"]:
        if self is Outcome.PENDING:
            return "pending"
        return "applied" if self is Outcome.APPLIED else "rejected"

    def get_reason(self) -> Reason | None:
        return Reason(self.name.lower()) if self.get_status() == "rejected" else None


RECEIPT_FIELDS = [
    ("device_index", "<u4"),
    ("base_version", "<i8"),
    ("digest", "V32"),
    ("outcome", "u1"),
    ("version", "<i8"),
    ("weight", "<f4"),
    ("previous_base_version", "<i8"),  # Of the same device's previous update, or -1.
]
UPDATE_DTYPE = np.dtype(
    [
        *RECEIPT_FIELDS,
        ("previous_update", "<i8"),
        ("sample_count", "<u4"),
        ("norm", "<f8"),
        ("training_loss", "<f8"),
        ("arrival_time_seconds", "<f8"),
        ("delay_seconds", "<f8"),
        ("gap_seconds", "<f8"),
        ("segment", "<i8"),  # The sequence number of its SegmentRecord.
        ("offset", "<i8"),
        ("encoding", "u1"),
        ("work_fraction", "<f4"),
    ]
)
RESOLUTION_DTYPE = np.dtype([("offset", "<u4"), ("outcome", "u1"), ("weight", "<f4")])


class UpdateTable:
    """Holds the updates numbered from `first_number` up to, but not including, `next_number`."""

    def __init__(self, rows: Rows, first_number: int) -> None:
        self._rows = RowBuffer(rows)
        self.first_number = first_number
        # Every update below this number is resolved.
        self.first_pending_number = first_number
        self.pending_count = len(self.get_pending_numbers())
        self._advance_first_pending_number()

    @property
    def next_number(self) -> int:
        return self.first_number + self._rows.count

    def get_range(self, start_number: int, stop_number: int) -> Rows:
        """Return a view that is valid until the next change to the table."""
        rows = self._rows.get_rows()
        return rows[start_number - self.first_number : stop_number - self.first_number]

    def get_row(self, number: int) -> np.void:
        """Return a view that is valid until the next change to the table."""
        row: np.void = self._rows.array[number - self.first_number]
        return row

    def copy_rows(self, numbers: UpdateNumbers) -> Rows:
        return self._rows.get_rows().take(numbers - self.first_number)

    def get_pending_numbers(self) -> UpdateNumbers:
        outcomes = self.get_range(self.first_pending_number, self.next_number)["outcome"]
        return np.flatnonzero(outcomes == Outcome.PENDING.value) + self.first_pending_number

    def append_update(self, row: tuple[Any, ...]) -> None:
        self._rows.append_row(row)
        self.pending_count += 1

    def get_chain(self, last_update: int, minimum_base_version: int = 0) -> list[np.void]:
        """Return copies of a device's updates from `minimum_base_version` on, newest first."""
        chain, number = [], last_update
        while number >= self.first_number:
            row = self._rows.array[number - self.first_number]
            if row["base_version"] < minimum_base_version:
                break
            chain.append(row.copy())
            number = int(row["previous_update"])
        return chain

    def resolve_updates(self, numbers: UpdateNumbers, resolutions: Rows, version: int) -> None:
        rows, indexes = self._rows.array, numbers - self.first_number
        rows["outcome"][indexes] = resolutions["outcome"]
        rows["weight"][indexes] = resolutions["weight"]
        rows["version"][indexes] = version
        self.pending_count -= len(numbers)
        self._advance_first_pending_number()

    def discard_before(self, number: int) -> None:
        """Drop the updates below `number`, all of which are resolved."""
        if number > self.first_number:
            self._rows = RowBuffer(self.get_range(number, self.next_number))
            self.first_number = number

    def _advance_first_pending_number(self) -> None:
        numbers = self.get_pending_numbers()
        self.first_pending_number = int(numbers[0]) if len(numbers) else self.next_number
