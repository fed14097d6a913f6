"""Arguments and options that several commands share."""

from pathlib import Path
from typing import Annotated

import typer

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
