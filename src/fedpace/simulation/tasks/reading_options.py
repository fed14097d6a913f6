"""What a user specifies about a file of meter readings."""

from typing import Annotated, Literal

import msgspec

from fedpace.files.numbers import DecimalSeparator


class ReadingsOptions(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    path: str  # A UTF-8 CSV file, optionally `.gz` or `.xz`.
    # Finer timestamped readings are averaged.
    readings_per_day: Annotated[int, msgspec.Meta(ge=8, le=1440)] = 96
    meter_column: str = ""  # The meter's column, if its name is unusual.
    time_column: str = ""  # The same for the time.
    value_column: str = ""  # The same for the reading.
    time_format: str = ""  # A `strptime` format for local times. Empty: ISO 8601.
    # "." or ",". Empty: the file's numbers must show it, and have no thousands separators.
    decimal_separator: DecimalSeparator = ""
    # Whether values are register totals. Unset: a file that looks so is refused.
    cumulative: bool | None = None
    # Whether to "drop" or "keep" a day on which a register falls or jumps. Empty: it is refused.
    register_faults: Literal["", "drop", "keep"] = ""
    # Whether to "drop" or "keep" a day with a value of 100 times all of its meter's others, such as
    # an error code. Empty: it is refused.
    outlier_days: Literal["", "drop", "keep"] = ""
    # Whether values grow with their interval, as kWh do. Unset: a change of interval is refused.
    is_energy: bool | None = None
    # Only rows with one of these values in each of these columns are read.
    row_filter: dict[str, str | list[str]] = {}
    # In a file with a column per meter, a glob pattern for those columns. Empty: all, unless
    # they look like the quantities of one meter.
    meter_pattern: str = ""
