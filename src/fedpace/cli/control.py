"""`fedpace pause`, `resume`, `rollback`, `pin`, `unpin` and `config`."""

import shlex
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fedpace.cli.options import InstallationArgument, JsonOption, YesOption, confirm_action
from fedpace.cli.output import print_json, warn_if_unreadable
from fedpace.errors import FedpaceError, UnavailableError

if TYPE_CHECKING:
    from fedpace.ledger.settings import Settings
    from fedpace.ledger.state import Metadata

_UNPINNED_MESSAGE = "It was pinned, and another command has unpinned it since."


def register_commands(app: typer.Typer) -> None:
    app.command("pause")(pause_uploads)
    app.command("resume")(resume_uploads)
    app.command("rollback")(roll_back_model)
    app.command("pin")(pin_model)
    app.command("unpin")(unpin_model)
    config_app = typer.Typer(help="Show or change the logged settings.", no_args_is_help=True)
    config_app.command("show")(show_settings)
    config_app.command("set")(set_settings)
    app.add_typer(config_app, name="config")


def pause_uploads(directory: InstallationArgument, is_confirmed: YesOption = False) -> None:
    """Refuse new uploads, and wait until the buffer is published."""
    from fedpace.deployment.sources import call_admin_api

    confirm_action("Refuse every upload until `fedpace resume`?", is_confirmed)
    call_admin_api(directory, lambda client: client.set_paused(True))
    status = call_admin_api(directory, lambda client: client.wait_until_drained())
    record_version(directory, status.version)
    if not status.is_paused:
        raise FedpaceError("uploads were paused, but another command has resumed them since")
    if status.pending_count:
        raise UnavailableError(
            f"uploads are paused, but {status.pending_count} updates are still pending at version "
            f"{status.version}; see `fedpace status`, and repeat this command to wait again"
        )
    typer.echo(f"Paused at version {status.version}, with 0 updates pending.")


def resume_uploads(directory: InstallationArgument) -> None:
    """Accept uploads again."""
    from fedpace.deployment.sources import call_admin_api

    call_admin_api(directory, lambda client: client.set_paused(False))
    typer.echo("Uploads are accepted.")


def roll_back_model(
    directory: InstallationArgument,
    version: Annotated[int, typer.Argument(min=0, help="The version whose weights to restore.")],
    is_pinned: Annotated[
        bool, typer.Option("--pin/--no-pin", help="Keep serving it until `fedpace unpin`.")
    ] = True,
    is_confirmed: YesOption = False,
) -> None:
    """Publish an earlier version's inference weights under a new, higher number, and pin it."""
    from fedpace.deployment.sources import call_admin_api
    from fedpace.rollout.channels import supports_channels

    confirm_action(
        f"Restore version {version}? Pending updates are rejected, and training in progress is "
        "refused as too stale.",
        is_confirmed,
    )
    new_version = call_admin_api(
        directory, lambda client: client.roll_back(version, is_pinned=is_pinned)
    )
    record_version(directory, new_version)
    typer.echo(f"Version {new_version} has the weights of version {version}.")
    if not is_pinned:
        return
    with warn_if_unreadable():
        metadata = call_admin_api(directory, lambda client: client.get_metadata())
        if metadata.pin is not None:
            _show_pin(directory, metadata)
        elif supports_channels(metadata):
            typer.echo(_UNPINNED_MESSAGE)
        else:
            typer.echo(
                "It is not pinned, so the next accepted version replaces it. Until every member "
                "runs this release, only `fedpace pause` prevents that.",
                err=True,
            )


def pin_model(
    directory: InstallationArgument,
    version: Annotated[
        int | None,
        typer.Argument(min=0, help="The served version (the default), or a later one."),
    ] = None,
    is_confirmed: YesOption = False,
) -> None:
    """Keep serving one version until `fedpace unpin`. Training continues."""
    from fedpace.deployment.sources import call_admin_api

    if version is not None:
        confirm_action(f"Serve version {version}, whatever the gate decides?", is_confirmed)
        record_serving_change(directory)
    call_admin_api(directory, lambda client: client.pin_model(version))
    with warn_if_unreadable():
        metadata = call_admin_api(directory, lambda client: client.get_metadata())
        if metadata.pin is not None:
            _show_pin(directory, metadata)
        else:
            typer.echo(_UNPINNED_MESSAGE)


def unpin_model(directory: InstallationArgument) -> None:
    """End a pin or a rollback's hold, so that the gate decides again what is served."""
    from fedpace.deployment.sources import call_admin_api

    record_serving_change(directory)
    call_admin_api(directory, lambda client: client.unpin_model())
    typer.echo(
        "Nothing is pinned. The next version that the gate accepts is served, or else follows the "
        "plan that `fedpace rollout status` shows."
    )


def _show_pin(directory: Path, metadata: "Metadata") -> None:
    command, release = shlex.join(["fedpace", "unpin", str(directory)]), metadata.channels.release
    typer.echo(
        f"Devices{' outside the canary' if release else ''} are served version "
        f"{metadata.inference_version} until `{command}`. Training continues."
    )
    if release is not None:
        command = shlex.join(["fedpace", "rollout", "abort", str(directory)])
        typer.echo(
            f"The canary ({' and '.join(release.stages)}) keeps version {release.offer.version}, "
            f"and the pin also stops an automatic abort. `{command}` withdraws it."
        )


def show_settings(directory: InstallationArgument, as_json: JsonOption = False) -> None:
    """Print the settings in force."""
    import msgspec

    from fedpace.deployment.sources import call_admin_api

    metadata = call_admin_api(directory, lambda client: client.get_metadata(), read_only=True)
    if as_json:
        print_json(metadata.settings)
    else:
        typer.echo(msgspec.toml.encode(metadata.settings).decode(), nl=False)


def set_settings(
    directory: InstallationArgument,
    assignments: Annotated[list[str], typer.Argument(metavar="KEY=VALUE...")],
    is_confirmed: YesOption = False,
) -> None:
    """Change settings on every node at once. The ledger records the change."""
    from fedpace.deployment.overrides import override_settings
    from fedpace.deployment.sources import call_admin_api

    def apply_change(settings: "Settings") -> "Settings":
        return override_settings(settings, assignments)

    metadata = call_admin_api(directory, lambda client: client.get_metadata())
    current, changed = metadata.settings, apply_change(metadata.settings)
    for consequence in current.list_irreversible_effects(changed, metadata.format_version):
        confirm_action(f"{consequence} Continue?", is_confirmed)
    if any(
        getattr(changed, name) != getattr(current, name)
        for name in ("evaluation", "validation", "rollout")
    ):
        record_serving_change(directory)
    call_admin_api(directory, lambda client: client.change_settings(apply_change))
    typer.echo(f"In force: {' '.join(assignments)}")


def record_serving_change(directory: Path) -> None:
    """Call this before the change, since that may take effect although the command fails."""
    from fedpace.deployment.connection import load_connection
    from fedpace.deployment.sources import call_admin_api
    from fedpace.server.stale_data.admin_state import record_serving_change

    metadata = call_admin_api(directory, lambda client: client.get_metadata())
    record_serving_change(load_connection(directory).admin_directory, metadata)


def record_version(directory: Path, version: int) -> None:
    """An import with `--credentials-from` then refuses to reuse `version`."""
    from fedpace.deployment.connection import load_connection
    from fedpace.server.stale_data.admin_state import raise_highest_version

    raise_highest_version(load_connection(directory).admin_directory, version)
