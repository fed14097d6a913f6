"""`fedpace model export`."""

from pathlib import Path
from typing import Annotated

import typer

from fedpace.cli.options import InstallationArgument

# A check-in names a device, but stores nothing for it.
_DEVICE_ID = "fedpace-model-export"
_DEADLINE_SECONDS = 15.0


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
    from fedpace.client.device import DeviceClient, WeightsKind
    from fedpace.client.retry import RetryPolicy
    from fedpace.deployment.sources import load_and_probe_connection
    from fedpace.model.files import save_model, validate_export_path

    validate_export_path(output)
    connection = load_and_probe_connection(directory)
    kind: WeightsKind = "training" if training else "inference"
    with DeviceClient(
        connection.urls,
        connection.model_name,
        _DEVICE_ID,
        connection.gateway_token,
        ssl_context=connection.ssl_context,
        retry_policy=RetryPolicy(deadline_seconds=_DEADLINE_SECONDS),
    ) as client:
        if version is None:
            check_in = client.check_in()
            version = check_in.version if training else check_in.inference_version
        model = client.download_version(version, kind)
        save_model(output, client.get_schema(), model.weights, version=version)
    typer.echo(f"Wrote the {kind} weights of version {version} to {output}")
