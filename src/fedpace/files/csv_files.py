"""Reads the CSV files that users write. Every failure is an InputError with the path."""

import csv
import re
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import chain
from pathlib import Path
from typing import TextIO

from fedpace.errors import InputError
from fedpace.files.text_files import open_text, report_read_failure

MAX_LINE_CHARACTERS = 1 << 24
TOTAL_NAMES = frozenset({"total", "sum"})  # Of a spreadsheet's summary row or column.
_DELIMITERS = ",;\t|"
_FENCE_PATTERN = re.compile(r"`{3,}\w*")  # Left over from a Markdown code block.


@dataclass(frozen=True)
class CsvTable:
    """`columns` are normalized. `rows` yields line numbers with one stripped cell per column."""

    columns: list[str]
    key_index: int  # Of the column that identified the header.
    delimiter: str
    rows: Iterator[tuple[int, list[str]]]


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
    with open_text(path) as file:
        with report_read_failure(path):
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
        with report_read_failure(path):
            yield from reader

    def read_rows() -> Iterator[tuple[int, list[str]]]:
        for row in read_cells():
            cells, row_number = [cell.strip() for cell in row], line_number + reader.line_num - 1
            if any(cells[len(columns) :]):
                raise InputError(
                    f"{path}, line {row_number}: found {len(cells)} cells separated by "
                    f"{delimiter!r}, but the header has {len(columns)}"
                )
            if any(cells) and not _FENCE_PATTERN.fullmatch("".join(cells)):
                yield row_number, cells[: len(columns)] + [""] * (len(columns) - len(cells))

    return CsvTable(columns, columns.index(key_name), delimiter, read_rows())


def _read_lines(file: TextIO, path: Path) -> Iterator[str]:
    while line := file.readline(MAX_LINE_CHARACTERS):
        if len(line) == MAX_LINE_CHARACTERS:
            raise InputError(f"{path}: a line must have under {MAX_LINE_CHARACTERS} characters")
        yield line
