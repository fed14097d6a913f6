"""`fedpace detection`."""

from typing import Annotated

import typer

from fedpace.cli.options import InstallationArgument, JsonOption
from fedpace.cli.output import print_json, print_table
from fedpace.errors import InputError


def register_commands(app: typer.Typer) -> None:
    app.command("detection")(show_detection)


def show_detection(
    directory: InstallationArgument,
    version: Annotated[
        int | None, typer.Argument(min=0, help="Show its labels. Default: the stable version's.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Show each version's threshold, precision, recall, false alarms and counters."""
    from fedpace.deployment.sources import call_admin_api
    from fedpace.monitoring import detection_tables

    status = call_admin_api(directory, lambda client: client.get_status(), read_only=True).detection
    models = [*status.list_channels().values(), *status.models] if status else []
    model = next((item for item in models if version in (None, item.version)), None)
    if model is None and version is not None:
        raise InputError(f"version={version} has no metrics; omit it to list those that do")
    if as_json:
        print_json(status if version is None else model)
        return
    if status is None or model is None:
        typer.echo("No device has reported a metric, and detection.false_alarm_rate is not set.")
        return
    for heading, text in detection_tables.describe_detection(status).items():
        typer.echo(f"{heading.capitalize()}: {text}")
    print_table(detection_tables.build_model_rows(status.models if version is None else [model]))
    if model.shortfall:
        typer.echo(f"The last attempt at its threshold failed: {model.shortfall}")
    if len(model.labels) > 1:
        typer.echo(f"Version {model.version} by label:")
        print_table(detection_tables.build_metric_rows(model))
