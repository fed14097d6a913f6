"""`fedpace audit`."""

import asyncio
from typing import TYPE_CHECKING, Annotated

import typer

from fedpace.cli.options import JsonOption, SourceArgument
from fedpace.cli.output import print_json, print_table
from fedpace.monitoring.tables import format_time

if TYPE_CHECKING:
    from fedpace.ledger.records import Attribution


def register_commands(app: typer.Typer) -> None:
    app.command("audit")(list_audit_entries)


def list_audit_entries(
    directory: SourceArgument,
    actor: Annotated[
        str | None, typer.Option(help="Only this token's entries, as NAME or ROLE:NAME.")
    ] = None,
    device_id: Annotated[
        str | None, typer.Option("--device", help="Only the lookups of this device.")
    ] = None,
    count: Annotated[int, typer.Option(min=1, help="The most entries to show.")] = 50,
    as_json: JsonOption = False,
) -> None:
    """List who changed the installation, read its history or looked up a device, newest first."""
    from fedpace.deployment.sources import open_history
    from fedpace.history.audit import iterate_attributions

    def is_selected(entry: "Attribution") -> bool:
        return actor in (None, entry.actor, entry.actor.partition(":")[2]) and (
            device_id is None or (entry.action, entry.description) == ("lookup", device_id)
        )

    async def read_entries() -> list["Attribution"]:
        entries = []
        async with open_history(directory, purpose="audit") as source:
            async for entry in iterate_attributions(source):
                if is_selected(entry):
                    entries.append(entry)
                if len(entries) > count:
                    break
        return entries

    entries = asyncio.run(read_entries())
    if as_json:
        print_json(entries[:count])
        return
    print_table(
        {
            "time (UTC)": format_time(entry.wall_seconds),
            "actor": entry.actor,
            "action": entry.action,
            "description": entry.description,
        }
        for entry in entries[:count]
    )
    if not entries:
        typer.echo("No entries.")
    elif len(entries) > count:
        typer.echo(f"Showing the latest {count:,} entries; use --count for more.")
