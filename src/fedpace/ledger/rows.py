"""A growable NumPy array of fixed-size rows."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

Rows = NDArray[np.void]

_MINIMUM_GROWTH = 1024
# The value of a column in rows that were stored without it, where that value is not 0.
_COLUMN_DEFAULTS = {"work_fraction": 1}


class RowBuffer:
    """`array[:count]` holds the rows. Appending may replace `array`, so keep no view across it."""

    def __init__(self, rows: Rows) -> None:
        self.array = _copy_rows(rows, len(rows))
        self.count = len(rows)

    def get_rows(self) -> Rows:
        return self.array[: self.count]

    def append_row(self, row: tuple[Any, ...]) -> None:
        if self.count == len(self.array):
            self.array = _copy_rows(self.array, self.count)
        self.array[self.count] = row
        self.count += 1


def get_column_default(name: str) -> int:
    return _COLUMN_DEFAULTS.get(name, 0)


def convert_rows(rows: Rows, dtype: np.dtype[np.void]) -> Rows:
    """Return `rows` as `dtype`. Columns are matched by name, and absent ones get their default."""
    if rows.dtype == dtype:
        return rows
    converted = np.empty(len(rows), dtype)
    for name in dtype.names or ():
        is_present = name in (rows.dtype.names or ())
        converted[name] = rows[name] if is_present else get_column_default(name)
    return converted


def _copy_rows(rows: Rows, count: int) -> Rows:
    # Untouched pages of the spare capacity cost no resident memory.
    array = np.empty(count + max(_MINIMUM_GROWTH, count // 2), rows.dtype)
    # Copying as bytes is several times faster than NumPy's field-by-field copy.
    array[:count].view(np.uint8)[:] = rows.view(np.uint8)
    return array
