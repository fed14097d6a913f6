import os
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any

import numpy as np
import pytest

from fedpace.errors import InputError
from fedpace.simulation.scenario import TaskSpec, load_scenario
from fedpace.simulation.tasks.measured_profiles import MeasuredProfiles
from fedpace.simulation.tasks.readings import ReadingsOptions, read_readings
from fedpace.simulation.tasks.registry import create_task
from fedpace.simulation.virtual.engine import run_simulation

HOURS = range(48)
TIMES = [datetime(2026, 3, 1) + timedelta(hours=hour) for hour in HOURS]
SERIES = {"a": [hour + 0.5 for hour in HOURS], "b": [hour + 100.25 for hour in HOURS]}
POINTS = [(meter, TIMES[hour], SERIES[meter][hour]) for hour in HOURS for meter in SERIES]

LAYOUTS: dict[str, list[list[Any]]] = {
    "long": [["Meter ID", "Timestamp", "kWh"], *map(list, POINTS)],
    "long_unordered": [["value", "quality", "meter", "date", "time"]]
    + [[value, "ok", meter, time.date(), time.time()] for meter, time, value in reversed(POINTS)],
    "day_per_row": [["id", "date", *(f"{hour}:00" for hour in range(24))]]
    + [[meter, day, *SERIES[meter][24 * day :][:24]] for day in (0, 1) for meter in SERIES],
    "days_per_row": [["VID", "week", *(f"V{hour + 1:03d}" for hour in HOURS)]]
    + [[meter, "w9", *values] for meter, values in SERIES.items()],
    "reversed_columns_with_total": [["id", *(f"V{hour + 1}" for hour in reversed(HOURS))]]
    + [[meter, *reversed(values)] for meter, values in (SERIES | {"Total": HOURS}).items()],
    "unnamed_time": [["", *SERIES], *map(list, zip(TIMES, *SERIES.values(), strict=True))],
    "intervals": [["Meter", "Date", *(f"{hour:02d}:00 - {hour + 1:02d}:00" for hour in range(24))]]
    + [[meter, day, *SERIES[meter][24 * day :][:24]] for day in (0, 1) for meter in SERIES],
    "start_time": [["Meter", "Date", "Start Time", "End Time", "Energy (kWh)", "Cost"]]
    + [[meter, time.date(), f"{time.hour}:00", "-", value, 1] for meter, time, value in POINTS],
    "date_beside_timestamp": [["id", "date", "time", "kwh"]]
    + [[meter, time.date(), time, value] for meter, time, value in POINTS],
    "meter_per_column": [["time", *SERIES], *map(list, zip(TIMES, *SERIES.values(), strict=True))],
}


def format_rows(rows: list[list[Any]], delimiter: str = ",") -> str:
    return "".join(delimiter.join(map(str, row)) + "\n" for row in rows)


def read_text(directory: Path, text: str, **options: Any) -> dict[str, list[float]]:
    (directory / "readings.csv").write_text(text)
    options = {"readings_per_day": 24, "cumulative": False} | options
    meters = read_readings(ReadingsOptions(str(directory / "readings.csv"), **options))
    return {meter: days.ravel().tolist() for meter, days in meters.items()}


@pytest.mark.parametrize("layout", LAYOUTS)
def test_every_layout_gives_the_same_days(tmp_path: Path, layout: str) -> None:
    assert read_text(tmp_path, format_rows(LAYOUTS[layout])) == SERIES
    european = "\ufeffZählerwerte\n\n" + format_rows(LAYOUTS[layout], ";").replace(".", ",")
    assert read_text(tmp_path, european) == SERIES


def test_options_name_other_columns_and_time_formats(tmp_path: Path) -> None:
    rows = [[meter, f"{time:%d/%m/%Y %H:%M}", 230, value] for meter, time, value in POINTS]
    text = format_rows([["Serial", "Start", "Volt", "Wh"], *rows])
    columns = {"meter_column": "Serial", "time_column": "Start", "value_column": "Wh"}
    assert read_text(tmp_path, text, time_format="%d/%m/%Y %H:%M", **columns) == SERIES
    with pytest.raises(InputError, match=r"line 2: time '01/03/2026 00:00' .* set time_format"):
        read_text(tmp_path, text, **columns)


def test_short_gap_is_interpolated_and_long_gap_drops_the_day(tmp_path: Path) -> None:
    missing = {3: "", 4: "NA", 30: "", 31: "", 32: ""}
    rows = [[TIMES[hour], missing.get(hour, SERIES["a"][hour])] for hour in HOURS]
    assert read_text(tmp_path, format_rows([["time", "a"], *rows])) == {"a": SERIES["a"][:24]}


def test_finer_readings_are_averaged(tmp_path: Path) -> None:
    meters = read_text(tmp_path, format_rows(LAYOUTS["long"]), readings_per_day=12)
    assert meters["a"] == [hour + 1 for hour in range(0, 48, 2)]


@pytest.mark.parametrize("layout", LAYOUTS)
def test_register_totals_need_the_cumulative_option(tmp_path: Path, layout: str) -> None:
    with pytest.raises(InputError, match="set cumulative=true"):
        read_text(tmp_path, format_rows(LAYOUTS[layout]), cumulative=None)


def test_differences_of_a_large_register_keep_their_precision(tmp_path: Path) -> None:
    loads = [0.001 * (1 + hour % 3) for hour in range(24)]
    rows = [[TIMES[hour], f"{900_000 + sum(loads[:hour]):.3f}"] for hour in range(24)]
    meters = read_text(tmp_path, format_rows([["time", "a"], *rows]), cumulative=True)
    assert meters["a"] == pytest.approx([*loads[:23], loads[22]], rel=1e-5)


def test_interleaved_channels_are_refused_but_repeated_rows_are_not(tmp_path: Path) -> None:
    text = format_rows(LAYOUTS["long"])
    assert read_text(tmp_path, text + format_rows(LAYOUTS["long"][1:])) == SERIES
    with pytest.raises(InputError, match=r"line 98: meter 'a' has another reading .* in line 2;"):
        read_text(tmp_path, text + format_rows([[meter, time, 0] for meter, time, _ in POINTS]))


def test_finer_clock_columns_are_not_read_as_several_days(tmp_path: Path) -> None:
    with pytest.raises(InputError, match="24 times of day, but readings_per_day=12"):
        read_text(tmp_path, format_rows(LAYOUTS["day_per_row"]), readings_per_day=12)


def test_finer_numbered_columns_are_not_read_as_overlapping_days(tmp_path: Path) -> None:
    header = ["id", "date", *(f"V{hour + 1}" for hour in HOURS)]

    def format_days(*days: int) -> str:
        rows = [["a", f"2026-03-{day:02d}", *SERIES["a"]] for day in days]
        return format_rows([header, *rows, ["Total", "", *HOURS]])

    assert read_text(tmp_path, format_days(3, 1)) == {"a": 2 * SERIES["a"]}
    with pytest.raises(InputError, match=r"2 days at readings_per_day=24, .* gap_days=1"):
        read_text(tmp_path, format_days(1, 9, 2))
    assert read_text(tmp_path, format_days(1, 2), readings_per_day=48) == {"a": 2 * SERIES["a"]}


def test_file_whose_meters_are_mostly_coarser_is_refused(tmp_path: Path) -> None:
    rows = [[time, hour, *[hour if hour % 2 else ""] * 2] for hour, time in enumerate(TIMES)]
    with pytest.raises(InputError, match=r"2 of 3 meters have no day .* fullest day has 12"):
        read_text(tmp_path, format_rows([["time", "a", "b", "c"], *rows]))


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("id,time,kwh\na,2026-03-01,high\n", "line 2: expected a number .* 'kwh', got 'high'"),
        ("id,time,kwh\na,2026-03-01,inf\n", "line 2: expected a number .* got 'inf'"),
        ("id,time,kwh\n,2026-03-01,1\n", "line 2: the meter's name is empty"),
        ("id,time,x,y\na,2026-03-01,1,2\n", r"set value_column to one of \['x', 'y'\]"),
        ("id,time,kwh\na,2026-03-01,1\n", "1 of 1 meters have no day with 90% of .*=24"),
        ("id,v1,v2,v3\na,1,2,3\n", "3 reading columns, which is not a multiple"),
        ("id,time,kwh\n", "has no readings below its header"),
        ("id,time,kwh\n,,kWh\n", "line 2: the time is empty"),
        ("id,site\na,north\n", "set time_column"),
        ("serial,start,kwh\n", "no header row .*; set meter_column or time_column"),
        ("id,time,kwh\na,2026-03-01 01:00,1\na,2026-03-01 02:00,1\n", "their fullest day has 2"),
        ("id,time\na,2026-03-01\n", "no column besides the meter and the time"),
        ("time,Energy (kWh),End\n2026-03-01,1,2026-03-02\n", "no meter column.* 6 meters"),
        ("100,NEM12,202603010100,A,B\n200,M1,E1,1,E1,N1,S1,KWH,30,\n", "NEM12 .* not supported"),
        ("200,M1,E1,1,E1,N1,S1,KWH,30,\n300,20260301,1,2\n", "NEM12 .* not supported"),
        ("serial,time,kwh\n17,2026-03-01,1\n", "set meter_column"),
    ],
)
def test_unusable_file_names_the_cause(tmp_path: Path, text: str, message: str) -> None:
    with pytest.raises(InputError, match=message):
        read_text(tmp_path, text)


@pytest.mark.parametrize("layout", ["long", "meter_per_column"])
def test_total_row_without_a_time_is_skipped(tmp_path: Path, layout: str) -> None:
    assert read_text(tmp_path, format_rows([*LAYOUTS[layout], ["Total", "", 9]])) == SERIES


def test_classes_follow_night_load_and_held_out_meters_never_train() -> None:
    meters = [np.array([[night, 0, 1, 1, 1, 1, 1, 1]], np.float32) for night in range(20)]
    source, generator = MeasuredProfiles(meters, seed=0), np.random.default_rng(0)
    night_values = []
    for class_index, meter_count in enumerate([14, 6]):
        held_out = set(source.get_held_out_rows(class_index)[:, 0])
        trained = {source.create_device_rows(class_index, generator)[0, 0] for _ in range(200)}
        assert held_out.isdisjoint(trained)
        assert len(held_out | trained) == meter_count
        night_values.append(held_out | trained)
    assert max(night_values[0]) < min(night_values[1])
    with pytest.raises(InputError, match=r"at least 6 meters .* found 5"):
        MeasuredProfiles([*meters[:5], np.zeros((3, 8), np.float32)], seed=0)


@pytest.mark.skipif(
    "FEDPACE_READINGS" not in os.environ, reason="FEDPACE_READINGS names no file of real readings"
)
def test_autoencoder_learns_real_readings() -> None:
    task = TaskSpec(options={"readings": {"path": os.environ["FEDPACE_READINGS"]}})
    scenario = load_scenario("correlated", ["device_count=200", "duration_seconds=14400"])
    losses = run_simulation(scenario, task=create_task(task)).get_losses()
    assert losses[-1] < losses[0] / 2


def format_numbers(texts: list[str], delimiter: str) -> str:
    rows = [[TIMES[hour], f'"{texts[hour % 2]}"'] for hour in range(24)]
    return format_rows([["time", "a"], *rows], delimiter)


@pytest.mark.parametrize(
    ("texts", "delimiter", "decimal_separator", "expected"),
    [
        (["950", "1,250"], "\t", ".", [950, 1250]),
        (["950", "1,250"], ",", ".", [950, 1250]),
        (["950", "1,250"], ";", ",", [950, 1.25]),
        (["950", "1.250"], ";", ",", [950, 1250]),
        (["0,5", "1.250"], ";", ",", [0.5, 1250]),
        (["0.5", "1,250"], "|", ".", [0.5, 1250]),
        (["0.5", "1,001,250.5"], "\t", ".", [0.5, 1001250.5]),
    ],
)
def test_thousands_separators_need_the_option(
    tmp_path, texts, delimiter, decimal_separator, expected
):
    text = format_numbers(texts, delimiter)
    with pytest.raises(InputError, match=f"line 3: '{texts[1]}' .* set decimal_separator"):
        read_text(tmp_path, text)
    assert read_text(tmp_path, text, decimal_separator=decimal_separator) == {"a": 12 * expected}


@pytest.mark.parametrize("delimiter", ",;\t")
@pytest.mark.parametrize("texts", [["1,250", "0,250"], ["1.250", "0.25"]])
def test_one_unambiguous_number_decides_the_decimal_separator(tmp_path, texts, delimiter):
    assert read_text(tmp_path, format_numbers(texts, delimiter)) == {"a": 12 * [1.25, 0.25]}


def test_decimal_comma_is_not_read_as_a_thousands_separator(tmp_path):
    with pytest.raises(InputError, match=r"line 2: expected a number .* got '0,25'"):
        read_text(tmp_path, format_numbers(["0,25", "1"], ";"), decimal_separator=".")


@pytest.mark.parametrize("columns", [("date", "kind"), ("week", "Channel")])
def test_day_rows_of_a_second_channel_are_refused(tmp_path, columns):
    header = ["id", *columns, *(f"{hour}:00" for hour in range(24))]
    rows = [["a", "1/3/2026", "load", *range(24)], ["a", "1/3/2026", "solar", *[0] * 24]]
    with pytest.raises(InputError, match=r"line 3: meter 'a' has .* one channel"):
        read_text(tmp_path, format_rows([header, *rows]))


def test_repeated_day_rows_count_once(tmp_path):
    rows = LAYOUTS["day_per_row"]
    assert read_text(tmp_path, format_rows([*rows, *rows[1:]])) == SERIES


@pytest.mark.parametrize("time_format", ["%H:%M", "%I:%M %p"])
@pytest.mark.parametrize(
    ("hours", "expected"),
    [
        (range(23, -1, -1), range(24)),
        (sorted(range(24), key=str), range(24)),
        ([*range(1, 24), 0], [*range(1, 24), 0]),
    ],
)
def test_clock_columns_are_read_in_order_of_time(tmp_path, time_format, hours, expected):
    rows = [["id", *(TIMES[hour].strftime(time_format) for hour in hours)], ["a", *hours]]
    assert read_text(tmp_path, format_rows(rows)) == {"a": list(expected)}


def test_one_conflicting_reading_is_refused(tmp_path):
    with pytest.raises(InputError, match="2026-03-01 02:00:00 in line 6; set row_filter"):
        read_text(tmp_path, format_rows([*LAYOUTS["long"], ["a", TIMES[2], 7]]))


@pytest.mark.parametrize(("day", "hour"), [("2026-10-25", 2), ("2026-11-01", 1)])
def test_hour_that_daylight_saving_repeats_is_averaged(tmp_path, day, hour):
    rows = [["time", "a"], *([f"{day} {index:02d}:00", 1] for index in range(24))]
    rows.append([f"{day} {hour:02d}:00", 3])
    assert read_text(tmp_path, format_rows(rows))["a"] == [1 + (i == hour) for i in range(24)]
    with pytest.raises(InputError, match="another reading"):
        read_text(tmp_path, format_rows([*rows, [rows[-1][0], 5]]))


@pytest.mark.parametrize(
    ("column", "first", "second"),
    [("Type", "Active Import", "Active Export"), ("Channel", "E1", "B1"), ("Unit", "kWh", "Wh")],
)
@pytest.mark.parametrize("hour", [47, 48], ids=["same_time", "other_time"])
def test_second_channel_needs_a_row_filter(tmp_path, column, first, second, hour):
    rows = [["id", "time", "kwh", column], *([*point, first] for point in POINTS)]
    text = format_rows([*rows, ["a", TIMES[0] + timedelta(hours=hour), 9, second]])
    with pytest.raises(InputError, match=f"line 98: .* '{first}' and '{second}' .* set row_filter"):
        read_text(tmp_path, text)
    assert read_text(tmp_path, text, row_filter={column: first.upper()}) == SERIES
    for row_filter, message in [({column: "none"}, "no row has"), ({"x": ""}, "names 'x'")]:
        with pytest.raises(InputError, match=message):
            read_text(tmp_path, text, row_filter=row_filter)


def format_register(replacements):
    rows = [[time, replacements.get(hour, 20_000 + hour)] for hour, time in enumerate(TIMES)]
    return format_rows([["time", "a"], *rows])


@pytest.mark.parametrize(
    "replacements",
    [{0: 0}, {5: 0}, {23: 0}, {0: 0, 1: ""}, {23: 99_999}, {hour: hour for hour in range(9, 24)}],
    ids=["first_zero", "zero", "last_zero", "zero_before_gap", "last_spike", "reset"],
)
def test_register_fault_is_refused_or_its_day_dropped(tmp_path, replacements):
    text = format_register(replacements)
    with pytest.raises(InputError, match=r"meter 'a' goes from .* set register_faults=drop"):
        read_text(tmp_path, text, cumulative=True)
    assert read_text(tmp_path, text, cumulative=True, register_faults="drop") == {"a": [1] * 24}
    assert len(read_text(tmp_path, text, cumulative=True, register_faults="keep")["a"]) == 48


def test_missing_register_readings_at_the_ends_of_a_day_are_no_zero_load(tmp_path):
    text = format_register({0: "", 23: "", 30: ""})
    assert read_text(tmp_path, text, cumulative=True) == {"a": [1] * 48}
    text = format_register({4: ""}).replace("20005", "")
    assert read_text(tmp_path, text, cumulative=True) == {"a": [1] * 48}
    text = format_register({5: ""})
    assert read_text(tmp_path, text, cumulative=True, readings_per_day=12) == {"a": [2] * 24}


def test_one_register_among_interval_meters_is_refused(tmp_path):
    rows = [[time, hour % 3, hour % 5, 900 + hour] for hour, time in enumerate(TIMES)]
    with pytest.raises(InputError, match="1 of 3 meters, such as 'c'"):
        read_text(tmp_path, format_rows([["time", "a", "b", "c"], *rows]), cumulative=None)


def test_change_of_a_meters_interval_needs_the_kind_of_value(tmp_path):
    rows = [[time, 2] for time in TIMES[:24]]
    rows += [[TIMES[24] + timedelta(minutes=30 * index), 1] for index in range(48)]
    text = format_rows([["time", "a"], *rows])
    with pytest.raises(InputError, match=r"every 1800 s .* every 3600 s .* set is_energy"):
        read_text(tmp_path, text)
    assert read_text(tmp_path, text, is_energy=True) == {"a": [2] * 48}
    assert read_text(tmp_path, text, is_energy=False) == {"a": [2] * 24 + [1] * 24}


@pytest.mark.parametrize(
    "names", [("Import T1 kWh", "Import T2 kWh"), ("a import", "a export"), ("L1 (W)", "L1 (V)")]
)
def test_columns_of_different_quantities_are_not_meters(tmp_path, names):
    text = format_rows([["time", *names], *LAYOUTS["meter_per_column"][1:]])
    with pytest.raises(InputError, match="different quantities, not meters; set meter_pattern"):
        read_text(tmp_path, text)
    assert list(read_text(tmp_path, text, meter_pattern=names[0]).values()) == [SERIES["a"]]


@pytest.mark.parametrize("names", [("a import kWh", "b import kWh"), ("M2", "M3"), ("T3", "T4")])
def test_columns_of_one_quantity_are_meters(tmp_path, names):
    text = format_rows([["time", *names], *LAYOUTS["meter_per_column"][1:]])
    assert list(read_text(tmp_path, text).values()) == list(SERIES.values())


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("title", ["Meter,17", "Date,2026-03-01,,,"])
def test_title_with_the_name_of_a_column_is_skipped(tmp_path, layout, title):
    assert read_text(tmp_path, f"{title}\n{format_rows(LAYOUTS[layout])}") == SERIES


@pytest.mark.parametrize(
    ("pattern", "time_format"),
    [
        ("2024-03-{day}T{hour:02d}:00:00", ""),
        ("{day}.03.24 {hour}:00", "%d.%m.%y %H:%M"),
        ("202403{day} {hour:02d}00", "%Y%m%d %H%M"),
    ],
)
def test_intervals_that_end_at_hour_24_belong_to_their_day(tmp_path, pattern, time_format):
    rows = [
        [pattern.format(day=24 + hour // 24, hour=hour % 24 + 1), SERIES["a"][hour]]
        for hour in HOURS
    ]
    text = format_rows([["time", "a"], *rows])
    assert read_text(tmp_path, text, time_format=time_format) == {"a": SERIES["a"]}


def format_meter_days(loads: np.ndarray) -> str:
    header = ["id", "date", *(f"{hour}:00" for hour in range(24))]
    rows = [[f"m{meter}", day, *loads[meter, day]] for meter, day in np.ndindex(loads.shape[:2])]
    return format_rows([header, *rows])


@pytest.mark.parametrize("code", [999, -9999, 999_999, 2**32 - 1])
@pytest.mark.parametrize(
    "indexes", [np.s_[0, 1, 5], np.s_[:, 1, 5], np.s_[0, 1:], np.s_[0, 1:, 23], np.s_[:, 1]]
)
def test_error_code_is_refused_or_dropped_with_its_day(
    tmp_path: Path, code: int, indexes: Any
) -> None:
    loads = np.random.default_rng(0).uniform(0.1, 2, (3, 3, 24)).round(2)
    loads[indexes] = code
    with pytest.raises(InputError, match=f"meter 'm0' has the value {code}, .* outlier_days=drop"):
        read_text(tmp_path, format_meter_days(loads))
    kept = read_text(tmp_path, format_meter_days(loads), outlier_days="drop")["m0"]
    assert kept == pytest.approx(loads[0][(loads[0] != code).all(axis=1)].ravel())
    assert len(read_text(tmp_path, format_meter_days(loads), outlier_days="keep")["m0"]) == 72


def test_switched_and_large_loads_are_no_error_codes(tmp_path: Path) -> None:
    loads = np.random.default_rng(0).uniform(0.1, 2, (5, 3, 24)).round(2)
    loads[0, :, :20] = 0.001
    loads[1] *= 5000
    loads[1, 0, 0] = 1
    assert all(len(days) == 72 for days in read_text(tmp_path, format_meter_days(loads)).values())


def test_fleet_of_heaters_with_two_standby_values_has_no_error_code(tmp_path: Path) -> None:
    loads = np.tile([*[3.0] * 8, *[0.01, 0.02] * 8], (3, 3, 1))
    assert all(len(days) == 72 for days in read_text(tmp_path, format_meter_days(loads)).values())
