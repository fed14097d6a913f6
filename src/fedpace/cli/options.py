"""Arguments and options that several commands share."""

from pathlib import Path
from typing import Annotated, Literal

import typer

from fedpace.errors import InputError

InstallationArgument = Annotated[
    Path, typer.Argument(metavar="DIRECTORY", help="The directory that `fedpace init` wrote.")
]
ColumnOption = Annotated[
    str | None, typer.Option(help="The CSV column of identifiers. Default: device_id or similar.")
]
SourceArgument = Annotated[
    Path, typer.Argument(metavar="DIRECTORY", help="A running installation, or an export.")
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON.")]
YesOption = Annotated[bool, typer.Option("--yes", "-y", help="Do not ask for confirmation.")]
ScenarioAssignmentsOption = Annotated[
    list[str] | None,
    typer.Option("--set", metavar="KEY=VALUE", help="Change the scenario, as in device_count=500."),
]
NodeCountOption = Annotated[
    int | None, typer.Option(help="1 (embedded), or 3 and more. Default: one per host.")
]
HostsOption = Annotated[
    str, typer.Option(help="Each node's host name or address, comma-separated. Default: loopback.")
]
FailureDomainsOption = Annotated[
    str, typer.Option(help="Each node's rack or zone, comma-separated.")
]
BasePortOption = Annotated[
    int, typer.Option(min=0, max=65532, help="The first of a node's four ports. 0: free ports.")
]
TlsOption = Annotated[
    Literal["auto", "on", "proxy"],
    typer.Option(help="auto: serve TLS except on loopback. proxy: a proxy terminates TLS."),
]
NodeAssignmentsOption = Annotated[
    list[str] | None,
    typer.Option("--node-set", metavar="KEY=VALUE", help="Set a key of every node.toml."),
]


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
