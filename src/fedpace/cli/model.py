"""`fedpace model export`."""

from pathlib import Path
from typing import Annotated, Literal

import typer

from fedpace.cli.options import InstallationArgument


def register_commands(app: typer.Typer) -> None:
    model_app = typer.Typer(help="Work with published models.", no_args_is_help=True)
    model_app.command("export")(export_model)
    app.add_typer(model_app, name="model")


def export_model(
    directory: InstallationArgument,
    output: Annotated[Path, typer.Argument(help="A .safetensors, .npz or C header (.h) file.")],
    version: Annotated[
        int | None, typer.Option(min=0, help="Default: the version that devices are offered.")
    ] = None,
    training: Annotated[
        bool, typer.Option("--training", help="Export training instead of inference weights.")
    ] = False,
) -> None:
    """Write a published version to a file."""
    from fedpace.deployment.model_export import export_version

    kind: Literal["training", "inference"] = "training" if training else "inference"
    version = export_version(directory, output, version, kind)
    typer.echo(f"Wrote the {kind} weights of version {version} to {output}")
