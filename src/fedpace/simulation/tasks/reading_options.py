"""What a user specifies about a file of meter readings."""

from typing import Annotated, Literal

import msgspec

from fedpace.files.numbers import DecimalSeparator


class ReadingsOptions(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """An empty column name stands for the usual names, and an empty format for ISO 8601."""

    path: str
    readings_per_day: Annotated[int, msgspec.Meta(ge=8, le=1440)] = 96
    meter_column: str = ""
    time_column: str = ""
    value_column: str = ""
    time_format: str = ""
    # Empty: the file's numbers must show it, and have no thousands separators.
    decimal_separator: DecimalSeparator = ""
    # Whether values are register totals. None: they are not, and a file that looks so is refused.
    cumulative: bool | None = None
    # What to do with a day on which a register falls or jumps. Empty: the file is refused.
    register_faults: Literal["", "drop", "keep"] = ""
    # Whether values grow with their interval, as kWh do. None: a change of interval is refused.
    is_energy: bool | None = None
    # Only rows with one of these values in each of these columns are read.
    row_filter: dict[str, str | list[str]] = {}
    # In a file with a column per meter, a glob pattern for those columns. Empty: all, unless
    # they look like the quantities of one meter.
    meter_pattern: str = ""
