"""Output formats that several commands share."""

from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager

import msgspec
import typer
from rich import box
from rich.console import Console
from rich.table import Table
from rich.text import Text

from fedpace.errors import FedpaceError
from fedpace.monitoring.tables import format_cells

_UNWRAPPED_WIDTH = 1000


def print_json(value: object) -> None:
    typer.echo(msgspec.json.encode(value))


def print_warning(message: str) -> None:
    typer.echo(f"warning: {message}", err=True)


@contextmanager
def warn_if_unreadable() -> Iterator[None]:
    """Enclose the reads that follow a confirmed change, which decides the exit status alone."""
    try:
        yield
    except FedpaceError as error:
        print_warning(f"the change took effect, but its result could not be read: {error}")


def print_table(rows: Iterable[Mapping[str, object]]) -> None:
    """Print rows with equal keys. A column of only None is left out, and so is an empty table."""
    if not (cells := format_cells(rows)):
        return
    table = Table(*cells[0], box=box.SIMPLE_HEAD, pad_edge=False)
    for row in cells:
        # Text keeps an identifier such as "[red]" from being read as markup.
        table.add_row(*map(Text, row.values()))
    Console(width=_UNWRAPPED_WIDTH).print(table)
