"""`fedpace label`."""

from collections.abc import Mapping
from pathlib import Path
from typing import Annotated

import typer

from fedpace.cli.options import (
    ColumnOption,
    InstallationArgument,
    JsonOption,
    split_list,
)
from fedpace.cli.output import print_json, print_table, print_warning
from fedpace.errors import InputError
from fedpace.protocol.labels import LabelSet, get_label_name, parse_label

_DevicesArgument = Annotated[list[str] | None, typer.Argument(help="Device identifiers.")]
_FileOption = Annotated[Path | None, typer.Option("--file", help="A CSV file of identifiers.")]


def register_commands(app: typer.Typer) -> None:
    label_app = typer.Typer(
        help="Give devices labels, such as region and firmware.", no_args_is_help=True
    )
    label_app.command("import")(import_labels)
    label_app.command("set")(set_labels)
    label_app.command("clear")(clear_labels)
    label_app.command("list")(list_labels)
    app.add_typer(label_app, name="label")


def import_labels(
    directory: InstallationArgument,
    devices: Annotated[Path, typer.Argument(help="A CSV file with a header row.")],
    labels: Annotated[
        str, typer.Option(help="The columns to store, comma-separated. Default: all.")
    ] = "",
    column: ColumnOption = None,
) -> None:
    """Store a CSV file's columns as labels. An empty cell removes one, and other labels stay."""
    from fedpace.deployment.enrollment import read_device_labels

    names = split_list(labels) or None
    store_labels(directory, read_device_labels(devices, column, names, print_warning).changes)


def set_labels(
    directory: InstallationArgument,
    device_id: Annotated[str, typer.Argument(metavar="DEVICE")],
    assignments: Annotated[list[str], typer.Argument(metavar="NAME=VALUE...")],
) -> None:
    """Change labels of one device. `NAME=` removes one, and other labels stay."""
    from fedpace.deployment.credentials import validate_name

    validate_name(device_id)
    store_labels(directory, {device_id: tuple(map(parse_label, assignments))})


def clear_labels(
    directory: InstallationArgument,
    device_ids: _DevicesArgument = None,
    devices: _FileOption = None,
    column: ColumnOption = None,
) -> None:
    """Remove every label of these devices."""
    from fedpace.deployment.enrollment import read_device_ids

    file_ids = [] if devices is None else read_device_ids(devices, column, print_warning)
    if not (device_ids := [*(device_ids or []), *file_ids]):
        raise InputError("name the devices, or pass --file")
    change = tuple({f"{get_label_name(label)}=": None for label in _count_devices(directory)})
    store_labels(directory, dict.fromkeys(device_ids, change))


def list_labels(directory: InstallationArgument, as_json: JsonOption = False) -> None:
    """List each label with its number of devices. `fedpace receipt` shows one device's labels."""
    counts = _count_devices(directory)
    if as_json:
        print_json(counts)
    elif counts:
        print_table({"label": label, "devices": count} for label, count in counts.items())
    else:
        typer.echo("No device has a label.")


def store_labels(directory: Path, changes: Mapping[str, LabelSet]) -> None:
    from fedpace.client.rollout import change_device_labels
    from fedpace.deployment.sources import call_admin_api

    call_admin_api(directory, lambda client: change_device_labels(client, changes))
    names = sorted({get_label_name(label) for item in set(changes.values()) for label in item})
    noun = "device" if len(changes) == 1 else "devices"
    typer.echo(f"Changed the labels of {len(changes):,} {noun}: {', '.join(names) or 'none'}")


def _count_devices(directory: Path) -> dict[str, int]:
    from fedpace.deployment.sources import call_admin_api

    metadata = call_admin_api(directory, lambda client: client.get_metadata(), read_only=True)
    return metadata.labels.count_devices()
