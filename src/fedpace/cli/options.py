"""Arguments and options that several commands share."""

from pathlib import Path
from typing import Annotated

import typer

from fedpace.errors import InputError

InstallationArgument = Annotated[
    Path, typer.Argument(metavar="DIRECTORY", help="The directory that `fedpace init` wrote.")
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON.")]
YesOption = Annotated[bool, typer.Option("--yes", "-y", help="Do not ask for confirmation.")]


def confirm_action(question: str, is_confirmed: bool) -> None:
    """Abort the command unless `is_confirmed`, or the user answers yes."""
    if not is_confirmed:
        typer.confirm(question, abort=True, err=True)


def split_list(text: str) -> list[str]:
    """Return the items of a comma-separated option."""
    return [item.strip() for item in text.split(",") if item.strip()]


def validate_output_path(path: Path) -> None:
    if path.is_dir() or not path.parent.is_dir():
        raise InputError(f"the output must be a file in an existing directory, got {path}")
