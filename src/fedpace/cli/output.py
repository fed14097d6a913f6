"""Output formats that several commands share."""

import datetime
from collections.abc import Iterable, Mapping

import msgspec
import typer
from rich import box
from rich.console import Console
from rich.table import Table
from rich.text import Text

_UNWRAPPED_WIDTH = 1000


def print_json(value: object) -> None:
    typer.echo(msgspec.json.encode(value))


def print_table(rows: Iterable[Mapping[str, object]]) -> None:
    """Print rows with equal keys. A column of only None is left out, and so is an empty table."""
    rows = list(rows)
    if not rows:
        return
    names = [name for name in rows[0] if any(row[name] is not None for row in rows)]
    table = Table(*names, box=box.SIMPLE_HEAD, pad_edge=False)
    for row in rows:
        # Text keeps an identifier such as "[red]" from being read as markup.
        table.add_row(*(Text(_format_cell(row[name])) for name in names))
    Console(width=_UNWRAPPED_WIDTH).print(table)


def format_time(time_seconds: float) -> str:
    return f"{datetime.datetime.fromtimestamp(time_seconds, datetime.UTC):%Y-%m-%d %H:%M:%S}"


def _format_cell(value: object) -> str:
    match value:
        case None:
            return ""
        case bool():
            return "yes" if value else "no"
        case float():
            return f"{value:.4g}"
        case _:
            return str(value)
