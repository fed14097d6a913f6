"""`fedpace model export` and `key`."""

from pathlib import Path
from typing import Annotated, Literal

import typer

from fedpace.cli.options import InstallationArgument
from fedpace.cli.output import print_warning


def register_commands(app: typer.Typer) -> None:
    model_app = typer.Typer(help="Work with published models.", no_args_is_help=True)
    model_app.command("export")(export_model)
    model_app.command("key")(print_model_key)
    app.add_typer(model_app, name="model")


def print_model_key(directory: InstallationArgument) -> None:
    """Print the public key with which devices verify served models. It needs no running node."""
    from fedpace.deployment.connection import load_connection
    from fedpace.protocol.signatures import ModelSigner

    typer.echo(ModelSigner(load_connection(directory).issuer.root_secret).format_public_key())


def export_model(
    directory: InstallationArgument,
    output: Annotated[Path, typer.Argument(help="A .safetensors, .npz or C header (.h) file.")],
    version: Annotated[
        int | None, typer.Option(min=0, help="Default: the stable channel's version.")
    ] = None,
    training: Annotated[
        bool, typer.Option("--training", help="Export training instead of inference weights.")
    ] = False,
) -> None:
    """Write a published version to a file."""
    from fedpace.deployment.audit_reports import report_action
    from fedpace.deployment.connection import load_connection
    from fedpace.deployment.model_export import export_version

    kind: Literal["training", "inference"] = "training" if training else "inference"
    version = export_version(directory, output, version, kind)
    description = f"The {kind} weights of version {version} were exported"
    report_action(load_connection(directory), "model", description, print_warning)
    typer.echo(f"Wrote the {kind} weights of version {version} to {output}")
