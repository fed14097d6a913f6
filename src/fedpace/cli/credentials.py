"""`fedpace token`, `enroll`, `revoke`, `readmit`, `rotate-key` and `link`."""

import asyncio
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fedpace.cli.labels import store_labels
from fedpace.cli.options import (
    ColumnOption,
    InstallationArgument,
    YesOption,
    confirm_action,
    split_list,
    validate_output_path,
)
from fedpace.cli.output import print_warning, warn_if_unreadable
from fedpace.errors import InputError
from fedpace.protocol.tokens import Role, derive_role_key, format_subject

if TYPE_CHECKING:
    from fedpace.deployment.connection import Connection
    from fedpace.deployment.credentials import TokenIssuer

# Each check is one request, and a file's identifiers share one spelling convention.
_CHECKED_DEVICE_COUNT = 20

_RoleOption = Annotated[Role, typer.Option(case_sensitive=False, help="The kind of credential.")]
_RefreshOption = Annotated[
    bool,
    typer.Option(
        "--refresh", help="First synchronize revocations and rotations with the running cluster."
    ),
]


def register_commands(app: typer.Typer) -> None:
    app.command("token")(print_token)
    app.command("fleet-key")(print_fleet_key)
    app.command("enroll")(enroll_devices)
    app.command("revoke")(revoke_credentials)
    app.command("readmit")(readmit_revoked_devices)
    app.command("rotate-key")(rotate_fleet_key)
    app.command("link")(link_credentials)


def print_token(
    directory: InstallationArgument,
    name: Annotated[str, typer.Argument(help="The device_id, or a name for another role.")],
    role: _RoleOption = Role.DEVICE,
    refresh: _RefreshOption = False,
) -> None:
    """Print a token. It needs no running node."""
    token = _load_issuer(directory, refresh).issue_token(role, name)
    _report_issuance(directory, f"A token was issued for {format_subject(role, name)}")
    typer.echo(token)


def print_fleet_key(directory: InstallationArgument, refresh: _RefreshOption = False) -> None:
    """Print the key_id and the key with which a provisioning system derives device tokens."""
    issuer = _load_issuer(directory, refresh)
    key_id = issuer.state.current_key_id
    _report_issuance(directory, f"The key of device tokens with key_id={key_id} was printed")
    typer.echo(f"{key_id} {derive_role_key(issuer.root_secret, Role.DEVICE, key_id).hex()}")


def enroll_devices(
    directory: InstallationArgument,
    devices: Annotated[Path, typer.Argument(help="A CSV file with a header row.")],
    output: Annotated[Path, typer.Argument(help="A new .csv or .jsonl file.")],
    column: ColumnOption = None,
    labels: Annotated[
        str, typer.Option(help="The columns to store as labels, comma-separated.")
    ] = "",
    refresh: _RefreshOption = False,
) -> None:
    """Write a token for every device in a CSV file. Only --labels needs a running node."""
    from fedpace.deployment.enrollment import read_device_labels, write_tokens

    if output.exists():
        raise InputError(f"{output} already exists; name a new file")
    validate_output_path(output)
    changes, other_columns = read_device_labels(devices, column, split_list(labels), print_warning)
    issuer = _load_issuer(directory, refresh)
    if split_list(labels):  # First, so that the command can be repeated if no node answers.
        store_labels(directory, changes)
    write_tokens(output, issuer, list(changes))
    _report_issuance(directory, f"Tokens were issued for {len(changes):,} devices")
    typer.echo(f"Wrote the tokens of {len(changes):,} devices to {output}")
    if other_columns:
        typer.echo(f"Columns that --labels could also store: {', '.join(other_columns)[:300]}")


def revoke_credentials(
    directory: InstallationArgument,
    names: Annotated[list[str] | None, typer.Argument(help="Device identifiers or names.")] = None,
    devices: Annotated[Path | None, typer.Option("--file", help="A CSV file of names.")] = None,
    column: ColumnOption = None,
    role: _RoleOption = Role.DEVICE,
    is_confirmed: YesOption = False,
) -> None:
    """Invalidate every token issued so far for these names."""
    from fedpace.deployment.enrollment import read_device_ids
    from fedpace.deployment.revocation import find_unknown_devices, revoke_tokens
    from fedpace.deployment.sources import load_and_probe_connection

    connection = load_and_probe_connection(directory)
    names = [
        *(names or []),
        *([] if devices is None else read_device_ids(devices, column, print_warning)),
    ]
    if not names:
        raise InputError("name the credentials to revoke, or pass --file")
    described = f"{role} {names[0]!r}" if len(names) == 1 else f"{len(names):,} {role}s"
    confirm_action(f"Revoke the tokens of {described}?", is_confirmed)
    asyncio.run(revoke_tokens(connection, role, names))
    typer.echo(f"Revoked the tokens of {described}. `fedpace token` now issues new ones.")
    _print_changed_models(connection)
    unknown_ids = []
    if role is Role.DEVICE:
        with warn_if_unreadable():
            unknown_ids = asyncio.run(
                find_unknown_devices(connection, names[:_CHECKED_DEVICE_COUNT])
            )
    if unknown_ids:
        print_warning(
            f"no update was ever acknowledged from {', '.join(map(repr, unknown_ids))}; "
            "check the spelling and the letter case, or the intended device's token is still valid"
        )


def readmit_revoked_devices(
    directory: InstallationArgument,
    device_ids: Annotated[list[str], typer.Argument(help="Identifiers of revoked devices.")],
) -> None:
    """Let gateways act for revoked devices again. Their old tokens stay invalid."""
    from fedpace.deployment.revocation import readmit_devices
    from fedpace.deployment.sources import load_and_probe_connection

    connection = load_and_probe_connection(directory)
    asyncio.run(readmit_devices(connection, device_ids))
    typer.echo(f"Gateways can act again for {', '.join(map(repr, device_ids))}.")
    _print_changed_models(connection)


def rotate_fleet_key(
    directory: InstallationArgument,
    retire: Annotated[
        bool, typer.Option("--retire", help="Finish a rotation: invalidate the earlier keys.")
    ] = False,
    is_confirmed: YesOption = False,
) -> None:
    """Issue device and gateway tokens under a new key. Old ones work until --retire."""
    from fedpace.deployment.revocation import retire_keys, rotate_key
    from fedpace.deployment.sources import load_and_probe_connection

    connection = load_and_probe_connection(directory)
    if retire:
        confirm_action(
            "Refuse every device and gateway that has a token of an earlier key?", is_confirmed
        )
        state = asyncio.run(retire_keys(connection))
        typer.echo(f"Only key {state.minimum_key_id} is valid.")
    else:
        state = asyncio.run(rotate_key(connection))
        typer.echo(
            f"Keys {state.minimum_key_id} to {state.current_key_id} are valid. Next: "
            "`fedpace enroll`, distribute the tokens, then `fedpace rotate-key --retire`."
        )
    _print_changed_models(connection)


def link_credentials(
    directory: InstallationArgument,
    other: Annotated[Path, typer.Argument(help="An installation with the same credentials.")],
    remove: Annotated[
        bool, typer.Option("--remove", help="Unlink OTHER, a directory or a model name.")
    ] = False,
) -> None:
    """Give two installations each other's revocations and key rotations, now and from now on."""
    from fedpace.deployment.connection import load_connection
    from fedpace.deployment.link_records import remove_link
    from fedpace.deployment.revocation import link_and_synchronize

    connection = load_connection(directory)
    if remove:
        for message in asyncio.run(remove_link(connection, other)):
            print_warning(message)
        typer.echo(f"Unlinked {other}. Its secrets can still issue tokens for {directory}.")
    else:
        asyncio.run(link_and_synchronize(connection, load_connection(other)))
        typer.echo(f"{directory} and {other} have the same revocations and keys.")


def _load_issuer(directory: Path, refresh: bool) -> "TokenIssuer":
    from fedpace.deployment.connection import load_connection

    connection = load_connection(directory)
    if refresh:
        from fedpace.deployment.revocation import synchronize_token_state

        asyncio.run(synchronize_token_state(connection))
    return connection.issuer


def _report_issuance(directory: Path, description: str) -> None:
    from fedpace.deployment.audit_reports import report_action
    from fedpace.deployment.connection import load_connection

    report_action(load_connection(directory), "token", description, print_warning)


def _print_changed_models(connection: "Connection") -> None:
    from fedpace.deployment.links import load_group

    names = [repr(member.model_name) for member in load_group(connection)]
    typer.echo(f"Changed {'the models' if names[1:] else 'only the model'} {', '.join(names)}.")
