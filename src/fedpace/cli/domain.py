"""`fedpace domain declare-lost`."""

import asyncio
from typing import Annotated

import typer

from fedpace.cli.options import InstallationArgument, YesOption, confirm_action


def register_commands(app: typer.Typer) -> None:
    domain_app = typer.Typer(help="Handle the loss of a failure domain.", no_args_is_help=True)
    domain_app.command("declare-lost")(declare_lost)
    app.add_typer(domain_app, name="domain")


def declare_lost(
    directory: InstallationArgument,
    domain: Annotated[str, typer.Argument(help="Its name, as in `fedpace status`.")],
    is_confirmed: YesOption = False,
) -> None:
    """Accept uploads without a failure domain that is down, until it is back."""
    from fedpace.deployment.membership import declare_domain_lost
    from fedpace.deployment.sources import load_and_probe_connection
    from fedpace.server.redundancy.status import describe_layout

    connection = load_and_probe_connection(directory)
    confirm_action(
        f"Declare {domain} lost? Acknowledged updates may then be in only one domain.", is_confirmed
    )
    metadata = asyncio.run(declare_domain_lost(connection, domain))
    typer.echo(f"Declared {domain} lost. That ends by itself once its nodes are back.")
    typer.echo("\n".join(describe_layout(metadata.members, metadata.lost_domains)))
