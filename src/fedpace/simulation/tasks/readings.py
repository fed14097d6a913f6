"""Reads meter readings from CSV as one array of days per meter."""

import re
from pathlib import Path

import numpy as np

from fedpace.errors import InputError
from fedpace.files.csv_files import TOTAL_NAMES, MissingHeaderError, open_csv
from fedpace.files.numbers import AmbiguousNumberError
from fedpace.simulation.tasks.networks import Array
from fedpace.simulation.tasks.reading_days import compute_loads
from fedpace.simulation.tasks.reading_layouts import ReadingsReader
from fedpace.simulation.tasks.reading_options import ReadingsOptions as ReadingsOptions

_METER_COLUMNS = ("meter_id", "device_id", "meter", "device", "household", "vid", "lclid", "id")
_TIME_COLUMNS = ("timestamp", "datetime", "date_time", "time", "start_time", "date")
# Its header record, or the records of a meter and of a day.
_NEM12_RECORDS = re.compile(r"^\W?100\W+NEM1[23]\b|^\W?200\W.*\n\W?300\W+\d{8}\W", re.MULTILINE)


def read_readings(options: ReadingsOptions) -> dict[str, Array]:
    """Return each meter's days as rows, in order of meter name.

    Gaps are interpolated, and a day that lacks too many readings is dropped.
    """
    path = Path(options.path)
    meter_names = [options.meter_column] if options.meter_column else _METER_COLUMNS
    time_names = [options.time_column] if options.time_column else _TIME_COLUMNS
    key_names = meter_names if options.meter_column else [*meter_names, *time_names]
    is_named = bool(options.meter_column or options.time_column)
    try:
        with open_csv(
            path,
            key_names,
            "meter_column or time_column",
            allows_unnamed_key=not is_named,
            prefers_widest=True,
        ) as table:
            days = ReadingsReader(table, options).read_days(meter_names, time_names)
    except AmbiguousNumberError as error:
        raise InputError(f"{path}, {error}") from error
    except MissingHeaderError as error:
        if _NEM12_RECORDS.search("".join(error.first_lines)):
            raise InputError(
                f"{path}: the NEM12 and NEM13 formats are not supported; convert one channel to "
                "CSV with the columns meter_id, timestamp and kwh"
            ) from error
        raise
    days = {meter: days[meter] for meter in sorted(days) if meter.casefold() not in TOTAL_NAMES}
    # float32 would round a register of 100,000 kWh to 8 Wh, so differences are taken first.
    return {meter: rows.astype(np.float32) for meter, rows in compute_loads(days, options).items()}
