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
    # From format 4 on. They reuse the codes of refusals, since released clients decode no others.
    FORBIDDEN = 6  # By `jobs.excluded`.
    PRECONDITION_FAILED = 7  # By `minimum_device_count`.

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
RECEIPT_DTYPE = np.dtype(RECEIPT_FIELDS)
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
        ("segment", "<i8"),  # Its segment's identifier; see `fedpace.ledger.segments`.
        ("offset", "<i8"),
        ("encoding", "u1"),
        ("work_fraction", "<f4"),
        ("parameter_norm", "<f8"),  # With the next, the header's `role_norms` or NO_ROLE_NORMS.
        ("statistic_norm", "<f8"),
    ]
)
RESOLUTION_DTYPE = np.dtype([("offset", "<u4"), ("outcome", "u1"), ("weight", "<f4")])
NO_ROLE_NORMS = (-1.0, -1.0)


def get_role_norms(rows: Rows) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Return the norms of the parameters and of the statistics. `norm` bounds an unlogged one."""
    is_logged = rows["parameter_norm"] >= 0
    return (
        np.where(is_logged, rows["parameter_norm"], rows["norm"]),
        np.where(is_logged, rows["statistic_norm"], rows["norm"]),
    )


class UpdateTable:
    """Holds every update from `first_number` to before `next_number`, and some earlier ones.

    The earlier ones are the retained updates: those that were still pending at the last seal.
    """

    def __init__(
        self, rows: Rows, first_number: int, retained_numbers: UpdateNumbers | None = None
    ) -> None:
        """`rows` starts with one row for each of the increasing `retained_numbers`."""
        self._replace_rows(
            rows,
            first_number,
            np.empty(0, np.int64) if retained_numbers is None else retained_numbers,
        )

    def __len__(self) -> int:
        return self._rows.count

    @property
    def next_number(self) -> int:
        return self._number_offset + self._rows.count

    @property
    def first_pending_number(self) -> int:
        """Every update below this number is resolved."""
        if self._first_pending_index < len(self._retained_numbers):
            return int(self._retained_numbers[self._first_pending_index])
        return self._number_offset + self._first_pending_index

    def get_range(self, start_number: int, stop_number: int) -> Rows:
        """Return a view that is valid until the next change to the table."""
        start, stop = self._get_indexes(np.array([start_number, stop_number])).tolist()
        return self._rows.get_rows()[start:stop]

    def get_row(self, number: int) -> np.void:
        """Return a view until the next change. `number` must be at least `first_number`."""
        row: np.void = self._rows.array[number - self._number_offset]
        return row

    def copy_rows(self, numbers: UpdateNumbers) -> Rows:
        return self._rows.get_rows().take(self._get_indexes(numbers))

    def has_numbers(self, numbers: UpdateNumbers) -> bool:
        """`numbers` must be increasing and not empty."""
        if numbers[-1] >= self.next_number:
            return False
        return bool(
            numbers[0] >= self.first_number
            or np.isin(numbers[numbers < self.first_number], self._retained_numbers).all()
        )

    def get_pending_numbers(self) -> UpdateNumbers:
        return self._get_numbers(self._get_pending_indexes())

    def get_pending_segment_ids(self) -> set[int]:
        return set(self._rows.array["segment"][self._get_pending_indexes()].tolist())

    def copy_receipts(self, stop_number: int) -> Rows:
        """Return the resolved updates below `stop_number`, as RECEIPT_DTYPE."""
        rows = self.get_range(0, stop_number)
        # A receipt is the start of a row, and NumPy copies opaque bytes fastest.
        prefixes = rows.getfield(np.dtype((np.void, RECEIPT_DTYPE.itemsize)))
        receipts: Rows = prefixes[rows["outcome"] != Outcome.PENDING.value].view(RECEIPT_DTYPE)
        return receipts

    def append_update(self, row: tuple[Any, ...]) -> None:
        self._rows.append_row(row)
        self.pending_count += 1

    def append_updates(self, rows: Rows) -> None:
        self._rows.append_rows(rows)
        self.pending_count += len(rows)

    def get_chain(self, last_update: int, minimum_base_version: int = 0) -> list[np.void]:
        """Return copies of a device's updates from `minimum_base_version` on, newest first.

        The chain ends at `first_number`; see `find_retained_row`.
        """
        chain, number = [], last_update
        while number >= self.first_number:
            row = self.get_row(number)
            if row["base_version"] < minimum_base_version:
                break
            chain.append(row.copy())
            number = int(row["previous_update"])
        return chain

    def find_retained_row(self, device_index: int, base_version: int) -> np.void | None:
        for index in (self._retained_device_indexes == device_index).nonzero()[0].tolist():
            row: np.void = self._rows.array[index]
            if row["base_version"] == base_version:
                return row.copy()
        return None

    def resolve_updates(self, numbers: UpdateNumbers, resolutions: Rows, version: int) -> None:
        rows, indexes = self._rows.array, self._get_indexes(numbers)
        rows["outcome"][indexes] = resolutions["outcome"]
        rows["weight"][indexes] = resolutions["weight"]
        rows["version"][indexes] = version
        self._count_pending_updates()

    def discard_resolved(self, stop_number: int, last_version: int) -> None:
        """Drop the updates below `stop_number` that versions up to `last_version` resolved."""
        if stop_number < self.first_number:
            return
        rows = self.get_range(0, stop_number)
        is_retained = (rows["outcome"] == Outcome.PENDING.value) | (rows["version"] > last_version)
        indexes = np.flatnonzero(is_retained)
        kept_indexes = np.concatenate([indexes, np.arange(len(rows), len(self))])
        self._replace_rows(
            self._rows.array.take(kept_indexes), stop_number, self._get_numbers(indexes)
        )

    def _replace_rows(self, rows: Rows, first_number: int, retained_numbers: UpdateNumbers) -> None:
        self._rows, self.first_number = RowBuffer(rows), first_number
        self._retained_numbers = retained_numbers.copy()
        # A contiguous copy, since every lookup of a sealed receipt scans it.
        self._retained_device_indexes = rows["device_index"][: len(retained_numbers)].copy()
        # From `first_number` on, an update's number is its index plus this.
        self._number_offset = first_number - len(retained_numbers)
        self._first_pending_index = 0
        self._count_pending_updates()

    def _get_indexes(self, numbers: UpdateNumbers) -> NDArray[np.int64]:
        """`numbers` must be increasing. An absent one gets the index of the next update."""
        indexes = numbers - self._number_offset
        if len(numbers) and numbers[0] < self.first_number:
            count = np.searchsorted(numbers, self.first_number)
            indexes[:count] = np.searchsorted(self._retained_numbers, numbers[:count])
        return indexes

    def _get_numbers(self, indexes: NDArray[np.int64]) -> UpdateNumbers:
        """`indexes` must be increasing."""
        numbers = indexes + self._number_offset
        if len(indexes) and indexes[0] < len(self._retained_numbers):
            count = np.searchsorted(indexes, len(self._retained_numbers))
            numbers[:count] = self._retained_numbers[indexes[:count]]
        return numbers

    def _get_pending_indexes(self) -> NDArray[np.int64]:
        outcomes = self._rows.get_rows()[self._first_pending_index :]["outcome"]
        return np.flatnonzero(outcomes == Outcome.PENDING.value) + self._first_pending_index

    def _count_pending_updates(self) -> None:
        indexes = self._get_pending_indexes()
        self.pending_count = len(indexes)
        self._first_pending_index = int(indexes[0]) if len(indexes) else len(self)
