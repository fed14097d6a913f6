"""`fedpace verify`, `export` and `import`."""

import asyncio
import json
import shlex
import time
from pathlib import Path
from typing import Annotated

import typer
from rich.console import Console

from fedpace.cli.options import (
    BasePortOption,
    FailureDomainsOption,
    HostsOption,
    JsonOption,
    NodeAssignmentsOption,
    NodeCountOption,
    SourceArgument,
    TlsOption,
    split_list,
)
from fedpace.cli.output import print_json
from fedpace.errors import InputError
from fedpace.protocol.messages import DEFAULT_PORT

_AllowPolicyOption = Annotated[
    list[str] | None,
    typer.Option(
        "--allow-policy", metavar="MODULE:CLASS", help="A custom policy that may run. Repeatable."
    ),
]


def register_commands(app: typer.Typer) -> None:
    app.command("verify")(verify_directory)
    app.command("export")(export_directory)
    app.command("import")(import_directory)


def verify_directory(
    directory: SourceArgument,
    from_version: Annotated[
        int, typer.Option(min=0, help="Start at the last snapshot at or before this version.")
    ] = 0,
    process_count: Annotated[
        int | None,
        typer.Option("--processes", min=1, help="Default: one per core, as far as memory allows."),
    ] = None,
    allowed_policies: _AllowPolicyOption = None,
    as_json: JsonOption = False,
) -> None:
    """Recompute every version from the logged updates, and compare the digests."""
    import msgspec

    from fedpace.deployment.parallel_verification import verify_in_parallel

    start_time = time.monotonic()
    with Console(stderr=True).status("Reading the ledger") as status:
        report = asyncio.run(
            verify_in_parallel(
                directory,
                from_version=from_version,
                process_count=process_count,
                allowed_policies=allowed_policies or [],
                on_progress=lambda version, last_version: status.update(
                    f"Verified version {version} of {last_version}"
                ),
            )
        )
    duration_seconds = round(time.monotonic() - start_time, 3)
    if as_json:
        typer.echo(json.dumps(msgspec.to_builtins(report) | {"duration_seconds": duration_seconds}))
    elif report.first_version == report.last_version:
        typer.echo(
            f"No version was recomputed: the replay starts and ends at version "
            f"{report.last_version}. If pruning has overtaken it, repeat the command."
        )
    else:
        typer.echo(
            f"Reproduced versions {report.first_version} to {report.last_version} bit for bit "
            f"from {report.update_count:,} updates in {duration_seconds:.1f} s."
        )


def export_directory(
    directory: SourceArgument,
    output: Annotated[Path, typer.Argument(help="An absent or empty directory.")],
    offline: Annotated[
        bool,
        typer.Option(
            "--offline", help="Read one stopped node's own directory, when no quorum is left."
        ),
    ] = False,
    other_nodes: Annotated[
        list[Path] | None,
        typer.Option(
            "--files-from", help="With --offline: another surviving node's directory. Repeatable."
        ),
    ] = None,
    without_payloads: Annotated[
        bool,
        typer.Option(
            "--without-payloads",
            help="Omit resolved updates and earlier models. It can be imported, but not verified.",
        ),
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Copy the ledger, payloads and models into a directory that needs no coordinator."""

    from fedpace.deployment.offline import open_stopped_node
    from fedpace.deployment.sources import open_history
    from fedpace.history.export import ExportReport, write_export

    if other_nodes and not offline:
        raise InputError("--files-from needs --offline")

    log_losses: list[str] = []

    async def export_source() -> ExportReport:
        async with (
            open_stopped_node(directory, other_nodes or [], log_losses.append)
            if offline
            else open_history(directory, purpose="export")
        ) as source:
            with Console(stderr=True).status("Reading the ledger") as status:
                return await write_export(
                    source,
                    output,
                    lambda report: status.update(
                        f"Copied version {report.version} of {source.history.version}"
                    ),
                    has_payloads=not without_payloads,
                )

    report = asyncio.run(export_source())
    report.losses += log_losses
    if as_json:
        print_json(report)
    else:
        typer.echo(
            f"Exported {report.update_count:,} updates through version {report.version} "
            f"({report.byte_count / 1e6:,.1f} MB) to {output}"
        )
    if report.losses:
        typer.echo(
            f"error: {'; '.join(report.losses)}. The versions that need them cannot be verified. "
            "If the served model is missing, the import needs --allow-missing and an earlier one.",
            err=True,
        )
        raise typer.Exit(1)


def import_directory(
    export: Annotated[Path, typer.Argument(help="The directory that `fedpace export` wrote.")],
    directory: Annotated[Path, typer.Argument(help="An absent or empty directory.")],
    nodes: NodeCountOption = None,
    hosts: HostsOption = "",
    failure_domains: FailureDomainsOption = "",
    base_port: BasePortOption = DEFAULT_PORT,
    tls: TlsOption = "auto",
    credentials_from: Annotated[
        Path | None, typer.Option(help="The old installation, so that its tokens stay valid.")
    ] = None,
    next_version: Annotated[
        int | None,
        typer.Option(help="Continue from this version, above any that was ever published."),
    ] = None,
    keep_version: Annotated[
        bool,
        typer.Option(
            "--keep-version",
            help="The old installation has stayed paused since the export, without a rollback.",
        ),
    ] = False,
    keep_archive: Annotated[
        bool,
        typer.Option(
            "--keep-archive",
            help="Write to the old installation's archive. Only if that will never run again.",
        ),
    ] = False,
    allow_missing: Annotated[
        bool,
        typer.Option(
            "--allow-missing", help="Continue if the export has lost payloads, models or records."
        ),
    ] = False,
    allowed_policies: _AllowPolicyOption = None,
    node_assignments: NodeAssignmentsOption = None,
) -> None:
    """Create an installation that continues an export's history."""
    from fedpace.deployment.layout import Layout
    from fedpace.deployment.restore import import_installation

    layout = Layout(
        node_count=nodes,
        hosts=split_list(hosts),
        failure_domains=split_list(failure_domains),
        base_port=base_port,
        tls=tls,
        node_assignments=node_assignments or [],
    )
    with Console(stderr=True).status("Copying the history"):
        notices = import_installation(
            export,
            directory,
            layout=layout,
            next_version=next_version,
            keep_version=keep_version,
            credentials_from=credentials_from,
            keep_archive=keep_archive,
            allow_missing=allow_missing,
            allowed_policies=allowed_policies or [],
        )
    typer.echo(
        f"Imported {export} into {directory}. Once devices use it, never start the old "
        "installation again."
    )
    for notice in [*notices, *layout.describe_tolerance()]:
        typer.echo(notice)
    if credentials_from is None:
        typer.echo("The credentials are new, so every device needs a new token.")
    typer.echo(
        f"Next: start the nodes and, if paused, `fedpace resume {shlex.quote(str(directory))}`"
    )
