"""Turns readings into complete days. Every merged, filled or scaled value comes from here."""

import math

import numpy as np
from numpy.typing import NDArray

from fedpace.errors import InputError
from fedpace.model.arithmetic import Float64Array
from fedpace.simulation.tasks.reading_options import ReadingsOptions
from fedpace.simulation.tasks.reading_times import (
    DAY_SECONDS,
    convert_to_datetime,
    is_repeated_time,
)

MAX_MISSING_SHARE = 0.1
# Intervals are whole fractions of each other, whereas the times of a logger only jitter.
_MIN_INTERVAL_RATIO = 1.4
# Of one difference of a register, to the sum of all its others.
_MAX_JUMP_RATIO = 10
_MIN_OUTLIER_RATIO, _MAX_ERROR_CODE_COUNT = 100, 3
_PEAK_QUANTILE = 0.9


def arrange_days(
    meter: str, points: Float64Array, options: ReadingsOptions, has_interval_ends: bool
) -> Float64Array:
    """Return the mean reading in each slot of each day, or NaN.

    Each row of `points` has a time in seconds, a value and a line number.
    """
    times, values = _merge_repeated_times(meter, points, options)
    if has_interval_ends and not options.cumulative:
        times = times - 1
    width = options.readings_per_day
    slots = times * width // DAY_SECONDS
    day_numbers, day_indexes = np.unique(slots // width, return_inverse=True)
    indexes, size = day_indexes * width + slots % width, len(day_numbers) * width
    if options.cumulative:
        # A mean of totals would depend on which of a slot's readings are missing.
        indexes, first_indexes = np.unique(indexes, return_index=True)
        values = values[first_indexes]
    with np.errstate(invalid="ignore"):
        days = (np.bincount(indexes, values, size) / np.bincount(indexes, None, size)).reshape(
            -1, width
        )
    if not options.cumulative and options.is_energy is not False:
        is_complete = _is_complete(days)
        day_times = np.split(times, np.flatnonzero(np.diff(day_indexes)) + 1)
        complete_times = [day_times[index] for index in np.flatnonzero(is_complete)]
        days[is_complete] *= _compute_energy_scales(meter, complete_times, options)[:, None]
    return days


def _merge_repeated_times(
    meter: str, points: Float64Array, options: ReadingsOptions
) -> tuple[NDArray[np.int64], Float64Array]:
    """Count a repeated row once, and average the two readings of a time that a clock repeats."""
    points = points[np.lexsort((points[:, 1], points[:, 0]))]
    points = points[np.append(True, np.diff(points[:, :2], axis=0).any(axis=1))]
    times, starts, counts = np.unique(
        points[:, 0].astype(np.int64), return_index=True, return_counts=True
    )
    for index in np.flatnonzero(counts > 1):
        if counts[index] > 2 or not is_repeated_time(int(times[index])):
            first_line, second_line = sorted(points[starts[index] :][:2, 2].astype(int))
            raise InputError(
                f"{options.path}, line {second_line}: meter {meter!r} has another reading for "
                f"{convert_to_datetime(int(times[index]))} in line {first_line}; set row_filter "
                "to select one channel, include the time of day in time_column, or remove a row"
            )
    return times, np.add.reduceat(points[:, 1], starts) / counts


def _compute_energy_scales(
    meter: str, day_times: list[NDArray[np.int64]], options: ReadingsOptions
) -> Float64Array:
    """Return each day's factor from a mean reading to the energy in a slot, if that is known."""
    intervals: Float64Array = np.array([np.median(np.diff(times)) for times in day_times])
    if options.is_energy:
        return DAY_SECONDS / options.readings_per_day / intervals
    if len(intervals) and intervals.max() > _MIN_INTERVAL_RATIO * intervals.min():
        raise InputError(
            f"{options.path}: meter {meter!r} has a reading every {intervals.min():g} s on some "
            f"days and every {intervals.max():g} s on others; set is_energy=true for values per "
            "interval, such as kWh, or is_energy=false for rates, such as kW"
        )
    return np.ones(len(intervals))


def compute_loads(
    days: dict[str, Float64Array], options: ReadingsOptions
) -> dict[str, Float64Array]:
    """Return each meter's complete days, with gaps interpolated and registers differenced."""
    meters = _select_complete_days(days, options)
    if options.cumulative:
        loads = {
            meter: _compute_consumption(meter, rows, options) for meter, rows in meters.items()
        }
        loads = {meter: rows for meter, rows in loads.items() if len(rows)}
        keeps_jumps = options.register_faults == "keep" and not options.outlier_days
        return loads if keeps_jumps else _remove_outlier_days(loads, options)
    meters = {meter: _fill_gaps(rows) for meter, rows in meters.items()}
    if options.cumulative is None:
        _refuse_registers(meters, options)
    return _remove_outlier_days(meters, options)


def _remove_outlier_days(
    meters: dict[str, Float64Array], options: ReadingsOptions
) -> dict[str, Float64Array]:
    """A meter's load is divided by its mean, so one error code would flatten all its other days."""
    magnitudes = {meter: np.sort(np.abs(days[days != 0])) for meter, days in meters.items()}
    peaks = [_compute_usual_peak(days) for days in meters.values() if days.any()]
    if options.outlier_days == "keep" or not peaks:
        return meters
    kept, fleet_peak = {}, float(np.quantile(peaks, 0.5, method="lower"))
    for meter, days in meters.items():
        bound = _find_outlier_bound(magnitudes[meter], fleet_peak) if len(days) > 1 else math.inf
        is_outlier = np.abs(days) >= bound
        if is_outlier.any() and not options.outlier_days:
            value = max(days[is_outlier], key=abs)
            raise InputError(
                f"{options.path}: meter {meter!r} has the value {value:.10g}, which is over "
                f"{_MIN_OUTLIER_RATIO} times its other readings and may be an error code; set "
                "outlier_days=drop to omit such days, or outlier_days=keep to use them"
            )
        if len(rows := days[~is_outlier.any(axis=1)] if is_outlier.any() else days):
            kept[meter] = rows
    return kept


def _compute_usual_peak(days: Float64Array) -> float:
    """Return the median day's peak, so that a day of nothing but codes does not count."""
    rows = np.sort(np.abs(days[days.any(axis=1)]), axis=1)
    # The quantile of each day's non-zero values, which are last.
    offsets = np.ceil((1 - _PEAK_QUANTILE) * (np.count_nonzero(rows, axis=1) - 1)).astype(np.intp)
    peaks = rows[np.arange(len(rows)), -1 - offsets]
    return float(np.quantile(peaks, 0.5, method="lower"))


def _find_outlier_bound(magnitudes: Float64Array, fleet_peak: float) -> float:
    """Return the first of the sorted `magnitudes` above a wide gap, or infinity.

    A load that is switched on and off has a gap too, so the value must also be far above the usual
    peak of the fleet. A large consumer's many different values above a gap are its load.
    """
    references = np.maximum(magnitudes[:-1], fleet_peak)
    for index in np.flatnonzero(magnitudes[1:] >= _MIN_OUTLIER_RATIO * references) + 1:
        is_minority = 2 * index > len(magnitudes)
        if is_minority or len(np.unique(magnitudes[index:])) <= _MAX_ERROR_CODE_COUNT:
            return float(magnitudes[index])
    return math.inf


def _select_complete_days(
    days: dict[str, Float64Array], options: ReadingsOptions
) -> dict[str, Float64Array]:
    """Refuse a file in which most meters would be dropped, as one of mixed resolutions."""
    if not days:
        raise InputError(f"{options.path} has no readings below its header")
    meters = {meter: kept for meter, rows in days.items() if len(kept := rows[_is_complete(rows)])}
    if 2 * len(meters) < len(days):
        dropped = [rows for meter, rows in days.items() if meter not in meters]
        raise InputError(
            f"{options.path}: {len(dropped)} of {len(days)} meters have no day with "
            f"{1 - MAX_MISSING_SHARE:.0%} of readings_per_day={options.readings_per_day} readings; "
            f"their fullest day has {max(np.isfinite(rows).sum(axis=1).max() for rows in dropped)}"
            ". Set readings_per_day to the file's lowest resolution"
        )
    return meters


def _is_complete(days: Float64Array) -> NDArray[np.bool_]:
    return np.asarray(np.isnan(days).mean(axis=1) <= MAX_MISSING_SHARE)


def _refuse_registers(meters: dict[str, Float64Array], options: ReadingsOptions) -> None:
    """One meter whose readings keep rising is evidence, and one that only never falls is not."""
    width = options.readings_per_day
    names = [meter for meter, days in meters.items() if _is_cumulative(days, 1)]
    if 2 * len(names) <= len(meters):
        names = [meter for meter in names if _is_cumulative(meters[meter], width // 2)]
    if names:
        raise InputError(
            f"{options.path}: the readings of {len(names)} of {len(meters)} meters, such as "
            f"{names[0]!r}, never fall during a day, as a register's do; set cumulative=true to "
            "use every meter's differences, or cumulative=false to use the values as given"
        )


def _is_cumulative(days: Float64Array, minimum_rise_count: int) -> bool:
    differences = np.diff(days, axis=1)
    is_rising = (differences >= 0).all(axis=1) & (
        (differences > 0).sum(axis=1) >= minimum_rise_count
    )
    return bool(2 * is_rising.sum() > len(days))


def _compute_consumption(meter: str, days: Float64Array, options: ReadingsOptions) -> Float64Array:
    """Return each reading's difference to the next. A day's ends repeat the nearest one."""
    if options.register_faults != "keep" and (faults := _find_register_faults(days)):
        if not options.register_faults:
            first, second = next(iter(faults.values()))
            raise InputError(
                f"{options.path}: the register of meter {meter!r} goes from {first:.10g} to "
                f"{second:.10g}, which is no consumption; set register_faults=drop to omit such "
                "days, or register_faults=keep to use the difference, as for a net meter"
            )
        days = np.delete(days, list(faults), axis=0)
    differences = np.diff(_fill_gaps(days, edge_value=np.nan), axis=1, append=np.nan)
    return _fill_gaps(differences)


def _find_register_faults(days: Float64Array) -> dict[int, tuple[float, float]]:
    """Return two consecutive readings for each day with a fall, or a rise that is no load.

    A wrong reading at the start or the end of a day shows only as a rise.
    """
    day_indexes, slots = np.nonzero(~np.isnan(days))
    readings = days[day_indexes, slots]
    indexes = np.flatnonzero(np.diff(day_indexes) == 0)
    starts, rises = readings[indexes], np.diff(readings)[indexes]
    is_fault = rises < 0
    rates = rises / np.diff(slots)[indexes]
    if (usual_rate := rates[starts != 0].max(initial=0)) > 0:
        is_fault |= (starts == 0) & (rates > _MAX_JUMP_RATIO * usual_rate)
    other_rises = np.maximum(rises, 0)[~is_fault].sum() - rises
    is_fault |= (other_rises > 0) & (rises > _MAX_JUMP_RATIO * other_rises)
    return {
        int(day_indexes[index]): (readings[index], readings[index + 1])
        for index in indexes[is_fault][::-1]
    }


def _fill_gaps(days: Float64Array, edge_value: float | None = None) -> Float64Array:
    """Interpolate in place. By default, a gap at a day's start or end gets the nearest value."""
    for index in np.flatnonzero(np.isnan(days).any(axis=1)):
        day, is_known = days[index], ~np.isnan(days[index])
        slots = np.arange(len(day))
        day[:] = np.interp(slots, slots[is_known], day[is_known], edge_value, edge_value)
    return days
