"""Reads the TOML and CSV files that users write. Every failure is an InputError with the path."""

import csv
import gzip
import lzma
import re
import tomllib
import zlib
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import chain
from pathlib import Path
from typing import Any, TextIO, TypeVar

import msgspec

from fedpace.errors import InputError

_Value = TypeVar("_Value")

MAX_TOML_CHARACTERS = 1 << 20
MAX_LINE_CHARACTERS = 1 << 24
_DELIMITERS = ",;\t|"
_OPENERS: dict[str, Callable[..., Any]] = {".gz": gzip.open, ".xz": lzma.open}


@dataclass(frozen=True)
class CsvTable:
    """`columns` are normalized. `rows` yields line numbers with one stripped cell per column."""

    columns: list[str]
    key_index: int  # Of the column that identified the header.
    delimiter: str
    rows: Iterator[tuple[int, list[str]]]


def read_toml(path: Path, value_type: type[_Value]) -> _Value:
    """Return the file as a validated `value_type`."""
    with _open_text(path) as file, _report_read_failure(path):
        text = file.read(MAX_TOML_CHARACTERS + 1)
    if len(text) > MAX_TOML_CHARACTERS:
        raise InputError(f"{path}: a TOML file may have {MAX_TOML_CHARACTERS} characters at most")
    try:
        document = tomllib.loads(text)
    except (ValueError, RecursionError) as error:
        raise InputError(f"{path}: invalid TOML: {error}") from error
    if not document:
        raise InputError(f"{path}: the file has no keys")
    return convert_value(document, value_type, source=str(path))


def convert_value(document: object, value_type: type[_Value], *, source: str) -> _Value:
    """Return dictionaries and lists as a validated `value_type`. Errors start with `source`."""
    try:
        return msgspec.convert(document, value_type)
    except (msgspec.ValidationError, InputError) as error:
        raise InputError(f"{source}: {error}") from error


def apply_assignments(value: _Value, assignments: Sequence[str]) -> _Value:
    """Return a copy of a msgspec structure with `dotted.key=value` assignments applied.

    A value is TOML, or else a string. A numeric key indexes a list.
    """
    document = msgspec.json.decode(msgspec.json.encode(value))
    for assignment in assignments:
        key, separator, text = assignment.partition("=")
        if not separator:
            raise InputError(f"expected KEY=VALUE, got {assignment!r}")
        *parents, name = key.strip().split(".")
        try:
            table = document
            for parent in parents:
                is_list = isinstance(table, list)
                table = table[int(parent)] if is_list else table.setdefault(parent, {})
            table[int(name) if isinstance(table, list) else name] = _parse_literal(text.strip())
        except (AttributeError, IndexError, TypeError, ValueError) as error:
            raise InputError(f"cannot assign {assignment!r}: unknown key {key!r}") from error
    return convert_value(document, type(value), source=f"cannot assign {' '.join(assignments)!r}")


def normalize_column_name(name: str) -> str:
    """Return `name` in lower case, with an underscore for each run of spaces and hyphens."""
    return re.sub(r"[\s-]+", "_", name.strip().casefold())


@contextmanager
def open_csv(path: Path, key_columns: Sequence[str], column_option: str = "") -> Iterator[CsvTable]:
    """Stream a CSV file, which may be compressed as .gz or .xz.

    The header is the first line with a column named as one of `key_columns`, which are in order
    of preference. Lines above it and blank rows are skipped. If there is no header, the error
    names `column_option`, with which the user selects another column.
    """
    key_names = [normalize_column_name(name) for name in key_columns]
    with _open_text(path) as file:
        with _report_read_failure(path):
            table = _find_table(path, _read_lines(file, path), key_names)
        if table is None:
            raise InputError(
                f"{path}: no header row has a column named {' or '.join(key_names)}"
                + (f"; set {column_option} to the column's name" if column_option else "")
            )
        yield table


def _find_table(path: Path, lines: Iterator[str], key_names: Sequence[str]) -> CsvTable | None:
    for line_number, line in enumerate(lines, 1):
        cells = [
            normalize_column_name(cell.strip().strip('"'))
            for cell in re.split(f"[{_DELIMITERS}]", line)
        ]
        if key_name := next((name for name in key_names if name in cells), None):
            return _create_table(path, line, lines, line_number, key_name)
    return None


def _create_table(
    path: Path, header: str, lines: Iterator[str], line_number: int, key_name: str
) -> CsvTable:
    # The header decides the delimiter, because data rows may hold decimal commas.
    has_delimiter = any(delimiter in header for delimiter in _DELIMITERS)
    delimiter = csv.Sniffer().sniff(header, _DELIMITERS).delimiter if has_delimiter else ","
    reader = csv.reader(chain([header], lines), delimiter=delimiter, skipinitialspace=True)
    columns = [normalize_column_name(cell) for cell in next(reader)]
    while columns and not columns[-1]:
        columns.pop()
    if columns.count(key_name) != 1:
        raise InputError(f"{path}, line {line_number}: expected one column named {key_name}")

    def read_cells() -> Iterator[list[str]]:
        with _report_read_failure(path):
            yield from reader

    def read_rows() -> Iterator[tuple[int, list[str]]]:
        for row in read_cells():
            cells, row_number = [cell.strip() for cell in row], line_number + reader.line_num - 1
            if any(cells[len(columns) :]):
                raise InputError(
                    f"{path}, line {row_number}: found {len(cells)} cells separated by "
                    f"{delimiter!r}, but the header has {len(columns)}"
                )
            if any(cells):
                yield row_number, cells[: len(columns)] + [""] * (len(columns) - len(cells))

    return CsvTable(columns, columns.index(key_name), delimiter, read_rows())


def _read_lines(file: TextIO, path: Path) -> Iterator[str]:
    while line := file.readline(MAX_LINE_CHARACTERS):
        if len(line) == MAX_LINE_CHARACTERS:
            raise InputError(f"{path}: a line must have under {MAX_LINE_CHARACTERS} characters")
        yield line


def _parse_literal(text: str) -> object:
    try:
        return tomllib.loads(f"value = {text}")["value"]
    except (ValueError, RecursionError):
        return text


def _open_text(path: Path) -> TextIO:
    with _report_read_failure(path):
        file: TextIO = _OPENERS.get(path.suffix.lower(), open)(path, "rt", encoding="utf-8-sig")
        return file


@contextmanager
def _report_read_failure(path: Path) -> Iterator[None]:
    try:
        yield
    except UnicodeError as error:
        raise InputError(f"{path}: not UTF-8 text ({error}); save the file as UTF-8") from error
    except (OSError, EOFError, lzma.LZMAError, zlib.error, csv.Error) as error:
        raise InputError(f"cannot read {path}: {error}") from error
