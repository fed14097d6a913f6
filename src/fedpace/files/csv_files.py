"""Reads the CSV files that users write. Every failure is an InputError with the path."""

import csv
import re
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from itertools import chain, islice
from pathlib import Path
from typing import NamedTuple, TextIO

from fedpace.errors import InputError
from fedpace.files.text_files import open_text, report_read_failure

MAX_LINE_CHARACTERS = 1 << 24
MAX_TITLE_LINE_COUNT = 1000
TOTAL_NAMES = frozenset({"total", "sum"})  # Of a spreadsheet's summary row or column.
_DELIMITERS = ",;\t|"
_FENCE_PATTERN = re.compile(r"`{3,}\w*")  # Left over from a Markdown code block.
# A formula that keeps a spreadsheet from reading its text as a number: ="0012" or =T("0012").
_TEXT_FORMULA_PATTERN = re.compile(r'=(?P<call>T\()?"(?P<text>(?:[^"]|"")*)"(?(call)\))', re.I)
_MARKED_SERIAL_PATTERN = re.compile(r"['\u2019]((?=[^\W_])(?=\D*\d).*?)['\u2019]?", re.DOTALL)


class MissingHeaderError(InputError):
    """No line is a header. `first_lines` lets the caller name a format that has none."""

    first_lines: Sequence[str] = ()


@dataclass(frozen=True)
class CsvTable:
    """`columns` are normalized. `rows` yields line numbers with one stripped cell per column."""

    columns: list[str]
    key_index: int  # Of the column that identified the header.
    delimiter: str
    rows: Iterator[tuple[int, list[str]]]


class _Header(NamedTuple):
    line_index: int
    delimiter: str
    key_name: str
    column_count: int


def normalize_column_name(name: str) -> str:
    """Return `name` in lower case, with an underscore for each run of spaces and hyphens."""
    return re.sub(r"[\s-]+", "_", name.strip().casefold())


@contextmanager
def open_csv(
    path: Path,
    key_columns: Sequence[str],
    column_option: str = "",
    *,
    allows_unnamed_key: bool = False,
    prefers_widest: bool = False,
) -> Iterator[CsvTable]:
    """Stream a CSV file, which may be compressed as .gz or .xz.

    The header is the first line with a column named as one of `key_columns`, which are in order
    of preference, or else with `allows_unnamed_key` the first whose only unnamed column is the
    first. With `prefers_widest`, it is the first of the widest such lines, so that a title such as
    `Meter,17` is none. Lines above it and blank rows are skipped. If there is no header, the error
    names `column_option`, with which the user selects another column.
    """
    key_names = [normalize_column_name(name) for name in key_columns]
    with open_text(path) as file:
        lines = _read_lines(file, path)
        first_lines = list(islice(lines, MAX_TITLE_LINE_COUNT + 1))
        header = _find_header(first_lines, key_names, prefers_widest)
        if allows_unnamed_key and (header is None or header.column_count <= 2):
            unnamed = _find_header(first_lines, [""], prefers_widest=False)
            # A line of two cells above a wider header is a title, such as `Date,2026-03-01`.
            if header is None or (unnamed and unnamed.column_count > 2):
                header = unnamed
        if header is None:
            error = MissingHeaderError(
                f"{path}: no header row has a column named {' or '.join(key_names)}"
                + (f" by line {len(first_lines)}" if first_lines[MAX_TITLE_LINE_COUNT:] else "")
                + (f"; set {column_option} to the column's name" if column_option else "")
            )
            error.first_lines = first_lines
            raise error
        index, delimiter, key_name, _ = header
        records = _read_records(path, chain(first_lines[index:], lines), index + 1, delimiter)
        yield _create_table(path, records, delimiter, key_name)


def _find_header(
    lines: Sequence[str], key_names: Sequence[str], prefers_widest: bool
) -> _Header | None:
    header = None
    for index, line in enumerate(lines):
        if header is not None and max(map(line.count, _DELIMITERS)) < header.column_count:
            continue
        candidate = _parse_header(index, line, key_names)
        if candidate and (header is None or candidate.column_count > header.column_count):
            header = candidate
            if not prefers_widest:
                break
    return header


def _parse_header(index: int, line: str, key_names: Sequence[str]) -> _Header | None:
    """The delimiter is the one that makes the key a column.

    Counting delimiters instead would fail on commas in other columns' names, and on decimal commas.
    """
    candidates = {}
    for delimiter in _DELIMITERS:
        with suppress(csv.Error):  # With a wrong delimiter, a wide line is one oversized cell.
            cells = next(csv.reader([line], delimiter=delimiter, skipinitialspace=True))
            candidates[delimiter] = _normalize_columns(cells)
    for name in key_names:
        for delimiter, columns in candidates.items():
            if name in columns and (name or (not columns[0] and all(columns[1:]))):
                return _Header(index, delimiter, name, len(columns))
    return None


def _clean_cell(cell: str) -> str:
    """Remove what marks a cell as text: a formula around it, or an apostrophe before a serial."""
    if (cell := cell.strip())[:1] not in ("=", "'", "\u2019"):
        return cell
    if match := _TEXT_FORMULA_PATTERN.fullmatch(cell):
        return match["text"].replace('""', '"').strip()
    match = _MARKED_SERIAL_PATTERN.fullmatch(cell)
    return match[1] if match else cell


def _normalize_columns(cells: Sequence[str]) -> list[str]:
    columns = [normalize_column_name(_clean_cell(cell)) for cell in cells]
    while columns and not columns[-1]:
        columns.pop()
    return columns


def _create_table(
    path: Path, records: Iterator[tuple[int, list[str]]], delimiter: str, key_name: str
) -> CsvTable:
    header_line_number, header = next(records)
    columns = _normalize_columns(header)
    if columns.count(key_name) != 1:
        raise InputError(f"{path}, line {header_line_number}: expected one column named {key_name}")

    def read_rows() -> Iterator[tuple[int, list[str]]]:
        for line_number, record in records:
            cells = list(map(_clean_cell, record))
            if any(cells[len(columns) :]):
                raise InputError(
                    f"{path}, line {line_number}: found {len(cells)} cells separated by "
                    f"{delimiter!r}, but the header has {len(columns)}"
                )
            if any(cells) and not _FENCE_PATTERN.fullmatch("".join(cells)):
                yield line_number, cells[: len(columns)] + [""] * (len(columns) - len(cells))

    return CsvTable(columns, columns.index(key_name), delimiter, read_rows())


def _read_records(
    path: Path, lines: Iterator[str], line_number: int, delimiter: str
) -> Iterator[tuple[int, list[str]]]:
    """Yield each record with its first line's number, and refuse a quote that may hide rows.

    Two stray quotes, such as ditto marks, form a valid quoted cell. It then holds the end of one
    row and the start of another, and so at least as many delimiters as the rest of its record.
    In a record's last cell, one of them must follow the line break, or no row can start there.
    """
    first_line_number, is_at_end = line_number, False

    def iterate_lines() -> Iterator[str]:
        nonlocal is_at_end
        yield from lines
        is_at_end = True

    def create_error(cause: str) -> InputError:
        return InputError(
            f"{path}, line {line_number}: a quote opens a cell {cause}; remove or close the quote"
        )

    reader = csv.reader(iterate_lines(), delimiter=delimiter, skipinitialspace=True)
    try:
        for record in reader:
            last_line_number = first_line_number + reader.line_num - 1
            if is_at_end:
                raise create_error("that never ends")
            if last_line_number > line_number and any(
                "\n" in cell
                and cell.count(delimiter) >= len(record) - 1
                and (index == 0 or index < len(record) - 1 or delimiter in cell.partition("\n")[2])
                for index, cell in enumerate(record)
            ):
                raise create_error(f"that includes what may be rows, up to line {last_line_number}")
            yield line_number, record
            line_number = last_line_number + 1
    except csv.Error as error:
        if first_line_number + reader.line_num - 1 > line_number:
            raise create_error(f"of over {csv.field_size_limit()} characters") from error
        raise InputError(f"{path}, line {line_number}: {error}") from error


def _read_lines(file: TextIO, path: Path) -> Iterator[str]:
    with report_read_failure(path):
        while line := file.readline(MAX_LINE_CHARACTERS):
            if len(line) == MAX_LINE_CHARACTERS:
                raise InputError(f"{path}: a line must have under {MAX_LINE_CHARACTERS} characters")
            yield line
