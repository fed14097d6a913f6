"""Reads a CSV file of device identifiers and labels, and issues tokens in bulk."""

import csv
import functools
import json
import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec

from fedpace.deployment.credentials import TokenIssuer, validate_name
from fedpace.deployment.private_files import open_private_file
from fedpace.errors import InputError
from fedpace.files.csv_files import TOTAL_NAMES, CsvTable, normalize_column_name, open_csv
from fedpace.files.text_files import open_text, report_read_failure
from fedpace.protocol.labels import MAX_LABEL_SET_COUNT, MAX_NAME_COUNT, LabelSet, format_label
from fedpace.protocol.tokens import Role

# In order of preference.
ID_COLUMNS = (
    "device_id",
    "deviceid",
    "meter_id",
    "serial_number",
    "serial",
    "device",
    "meter",
    "id",
)
# These names also occur as values, in columns such as `type` and `interface`.
_VALUE_WORDS = ("serial", "device", "meter")
# What a spreadsheet saves after it has read a serial as a number: 1.2E+11, 1,200,345 or 1200345.0.
_EXPONENT_PATTERN = re.compile(r"[0-9]([.,][0-9]+)?E\+[0-9]{2,}", re.IGNORECASE)
_FORMATTED_NUMBER_PATTERN = re.compile(
    rf"{_EXPONENT_PATTERN.pattern}|"
    r"[1-9][0-9]{0,2}(,[0-9]{3})+|[1-9][0-9]{3,}[.,]0+",
    re.IGNORECASE,
)
_SPREADSHEET_DIGIT_COUNT, _MIN_ZERO_COUNT = 15, 3
_FORMULA_ERROR_PATTERN = re.compile(r"#(N/A|NAME\?|(DIV/0|NULL|NUM|REF|SPILL|VALUE)!)")
# A spreadsheet evaluates a cell that starts with one of these; the apostrophe is the escape.
_ESCAPED_PREFIXES = ("=", "+", "-", "@", "'")
_SUMMARY_LABEL_PATTERN = re.compile(
    r"((.+ )?(sub-?)?totals?( .+)?|(sum|count|number)( of .+)?):?", re.IGNORECASE
)
_TOTAL_LABEL_PATTERN = re.compile(rf"(grand )?({'|'.join(TOTAL_NAMES)}):?", re.IGNORECASE)
_COUNT_PATTERN = re.compile(r"[0-9][0-9,. ]*|")
_CELL_SEPARATOR_PATTERN = re.compile(r'[,;\t|"]')


class _TokenLine(msgspec.Struct):
    device_id: str


class DeviceLabels(NamedTuple):
    changes: dict[str, LabelSet]  # By device_id, in file order. An empty cell gives `name=`.
    other_columns: list[str]


class _LabelColumns:
    """Collects the cells of the columns `names`, or with None of all columns that can be labels."""

    def __init__(self, path: Path, names: Sequence[str] | None) -> None:
        self._path = path
        self._names = None if names is None else [*dict.fromkeys(map(normalize_column_name, names))]
        self._indexes: dict[str, int] = {}
        self._distinct_cells: dict[tuple[str, ...], tuple[str, ...]] = {}
        self._cells: dict[int, tuple[str, ...]] = {}
        self.other_columns: list[str] = []

    def select_columns(self, table: CsvTable) -> None:
        # A token is a secret, and each device has its own.
        excluded_names = ("", "token", table.columns[table.key_index])
        columns = [name for name in table.columns if name not in excluded_names]
        names = columns if self._names is None else self._names
        if self._names is None and not 0 < len(names) <= MAX_NAME_COUNT:
            raise InputError(
                f"{self._path} must have 1 to {MAX_NAME_COUNT} columns of labels, got "
                f"{len(names)}" + ("; select some with --labels" if names else "")
            )
        for name in names:
            if columns.count(name) != 1:
                raise InputError(
                    f"{self._path} must have one column named {name}, but its columns for labels "
                    f"are: {', '.join(columns)[:300] or 'none'}"
                )
        self._indexes = {name: table.columns.index(name) for name in sorted(names)}
        self.other_columns = [name for name in columns if name not in names]

    def add_row(self, line_number: int, cells: Sequence[str]) -> None:
        if self._indexes:
            selected = tuple([cells[index] for index in self._indexes.values()])
            self._cells[line_number] = self._distinct_cells.setdefault(selected, selected)

    def get_labels(self, line_number: int) -> LabelSet:
        return _format_labels(tuple(self._indexes), self._cells.get(line_number, ()))


@functools.lru_cache(maxsize=MAX_LABEL_SET_COUNT)  # Devices with equal cells share one tuple.
def _format_labels(names: tuple[str, ...], cells: tuple[str, ...]) -> LabelSet:
    for name, cell in zip(names, cells, strict=False):
        _check_formula_error(name, cell)
        if _EXPONENT_PATTERN.fullmatch(cell):
            raise InputError(
                f"{name}={cell!r} is a number that a spreadsheet has reformatted; format the "
                "column as text and export it again"
            )
    return tuple(map(format_label, names, cells))


def read_device_ids(
    path: Path,
    column: str | None = None,
    report_skipped_row: Callable[[str], None] = lambda message: None,
) -> list[str]:
    """Return the distinct identifiers in file order, as text. It reverses `write_tokens`.

    `report_skipped_row` gets a message for a total that could also name a device.
    """
    return list(read_device_labels(path, column, [], report_skipped_row).changes)


def read_device_labels(
    path: Path,
    column: str | None,
    label_names: Sequence[str] | None,
    report_skipped_row: Callable[[str], None] = lambda message: None,
) -> DeviceLabels:
    """As `read_device_ids`, with the labels in the columns `label_names`, or with None in all."""
    is_json_lines = _is_json_lines(path)
    if is_json_lines and (label_names is None or label_names):
        raise InputError(f"labels need a CSV file, got {path}")
    changes, label_columns = dict[str, LabelSet](), _LabelColumns(path, label_names)
    rows = (
        _read_json_lines(path)
        if is_json_lines
        else _read_csv_rows(path, column, label_columns, report_skipped_row)
    )
    for line_number, device_id in rows:
        try:
            validate_name(device_id)
            if not is_json_lines:
                _check_spreadsheet_identifier(device_id)
            labels = label_columns.get_labels(line_number)
        except InputError as error:
            raise InputError(f"{path}, line {line_number}: {error}") from error
        if (earlier_labels := changes.setdefault(device_id, labels)) != labels:
            raise InputError(
                f"{path}, line {line_number}: device_id={device_id!r} has {', '.join(labels)}, "
                f"but an earlier line gives it {', '.join(earlier_labels)}"
            )
    if not is_json_lines:
        _check_rounded_digits(path, changes)
    if not changes:
        raise InputError(f"{path} has no rows below its header")
    return DeviceLabels(changes, label_columns.other_columns)


def _is_json_lines(path: Path) -> bool:
    return path.suffix.lower() == ".jsonl"


def _check_spreadsheet_identifier(device_id: str) -> None:
    _check_formula_error("device_id", device_id)
    if _FORMATTED_NUMBER_PATTERN.fullmatch(device_id):
        raise InputError(
            f"device_id={device_id!r} is a number that a spreadsheet has rounded or reformatted; "
            "format the column as text and export it again, or use a .jsonl file if it is exact"
        )


def _check_rounded_digits(path: Path, device_ids: Iterable[str]) -> None:
    """A spreadsheet keeps 15 digits of a number, and replaces the others with zeros."""
    long_ids = [item for item in device_ids if item.isdecimal() and item[_SPREADSHEET_DIGIT_COUNT:]]
    endings = "".join(item[_SPREADSHEET_DIGIT_COUNT:] for item in long_ids)
    if len(endings) >= _MIN_ZERO_COUNT and not endings.strip("0"):
        raise InputError(
            f"{path}: every long device_id, such as {long_ids[0]!r}, has only zeros after its "
            f"first {_SPREADSHEET_DIGIT_COUNT} digits, as when a spreadsheet has rounded it; "
            "format the column as text and export it again, or use a .jsonl file if they are exact"
        )


def _check_formula_error(name: str, cell: str) -> None:
    if _FORMULA_ERROR_PATTERN.fullmatch(cell):
        raise InputError(f"{name}={cell!r} is a spreadsheet's formula error; correct the cell")


def _read_json_lines(path: Path) -> Iterator[tuple[int, str]]:
    with open_text(path) as file, report_read_failure(path):
        for line_number, line in enumerate(file, 1):
            try:
                if line.strip():
                    yield line_number, msgspec.json.decode(line, type=_TokenLine).device_id
            except msgspec.DecodeError as error:
                raise InputError(f"{path}, line {line_number}: {error}") from error


def _read_csv_rows(
    path: Path,
    column: str | None,
    label_columns: _LabelColumns,
    report_skipped_row: Callable[[str], None],
) -> list[tuple[int, str]]:
    """Return each device's line number and identifier, without summary rows and headers."""
    key_names = ID_COLUMNS if column is None else (normalize_column_name(column),)
    rows: list[tuple[int, str]] = []
    possible_counts: list[tuple[int, str]] = []
    final_total = None
    with open_csv(path, key_names, "--column") as table:
        label_columns.select_columns(table)
        for line_number, cells in table.rows:
            value = cells[table.key_index]
            has_token = any(cell.startswith(f"{Role.DEVICE}.") for cell in cells)
            if list(map(normalize_column_name, cells)) == table.columns:
                continue  # Files were concatenated.
            if not has_token and _is_possible_header(table, cells, key_names):
                raise InputError(
                    f"{path}: both line {line_number} and an earlier line with the column "
                    f"{table.columns[table.key_index]} could be the header; set --column to the "
                    "column's name, or delete the lines above the header"
                )
            label, item = next(filter(None, cells)), (line_number, value)
            is_total = _TOTAL_LABEL_PATTERN.fullmatch(label) is not None and not has_token
            if _COUNT_PATTERN.fullmatch(value) and _SUMMARY_LABEL_PATTERN.fullmatch(label):
                if value:
                    possible_counts.append(item)
                    is_row_count = re.sub(r"\D", "", value) == str(len(rows))
                    final_total = item if is_total and is_row_count else None
                continue
            label_columns.add_row(line_number, cells)
            is_escaped = value.startswith("'") and value[1:].startswith(_ESCAPED_PREFIXES)
            rows.append((line_number, value[1:] if is_escaped else value))
            final_total = item if is_total and value == label else None
    rows = [row for row in rows if row != final_total]
    _check_possible_counts(path, [row for row in possible_counts if row != final_total], rows)
    if final_total is not None and all(value != final_total[1] for _, value in rows):
        report_skipped_row(
            f"{path}, line {final_total[0]}: skipped as a total; if {final_total[1]!r} is a "
            "device_id, name it separately"
        )
    return rows


def _is_possible_header(table: CsvTable, cells: Sequence[str], key_names: Sequence[str]) -> bool:
    """A preamble such as `Device,E450` passes for the header, and the real one then for a row."""
    if _has_digit([cells[table.key_index]]):
        return False
    has_number = _has_digit(table.columns)
    is_label_with_number = has_number and table.key_index == 0 and len(table.columns) == 2
    if is_label_with_number and len(key_names) > 1 and not _has_digit(cells):
        return True  # The real header may name its identifiers in any way.
    if not has_number and table.columns[table.key_index] not in _VALUE_WORDS:
        key_names = [name for name in key_names if name not in _VALUE_WORDS]
        if normalize_column_name(cells[table.key_index]) in _VALUE_WORDS:
            return len(key_names) > 1
    names = (name for cell in cells for name in _CELL_SEPARATOR_PATTERN.split(cell))
    return any(normalize_column_name(name) in key_names for name in names)


def _has_digit(cells: Sequence[str]) -> bool:
    return any(map(str.isdigit, "".join(cells)))


def _check_possible_counts(
    path: Path, possible_counts: Sequence[tuple[int, str]], rows: Sequence[tuple[int, str]]
) -> None:
    """Refuse a number beside a label such as `Total` if reading it as a device would matter."""
    device_ids = {value for _, value in rows}
    for line_number, value in possible_counts:
        if value not in device_ids:
            raise InputError(
                f"{path}, line {line_number}: {value!r} could be a total or a device_id; delete "
                "the row if it is a total, or else the cell that labels it as one"
            )


def write_tokens(path: Path, issuer: TokenIssuer, device_ids: Sequence[str]) -> None:
    """Write JSON lines if `path` ends in .jsonl, or else CSV that is safe in a spreadsheet."""
    tokens = ((name, issuer.issue_token(Role.DEVICE, name)) for name in device_ids)
    with open_private_file(path) as file:
        if _is_json_lines(path):
            file.writelines(
                json.dumps({"device_id": name, "token": token}) + "\n" for name, token in tokens
            )
            return
        writer = csv.writer(file, quoting=csv.QUOTE_ALL)
        writer.writerow(["device_id", "token"])
        writer.writerows(
            (f"'{name}" if name.startswith(_ESCAPED_PREFIXES) else name, token)
            for name, token in tokens
        )
