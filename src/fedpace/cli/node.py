"""`fedpace node add`, `remove`, `replace`, `wait`, `certify` and `confirm-current`."""

import asyncio
from pathlib import Path
from typing import Annotated

import typer

from fedpace.cli.options import (
    InstallationArgument,
    NodeAssignmentsOption,
    TlsOption,
    YesOption,
    confirm_action,
    split_list,
)

_NameArgument = Annotated[str, typer.Argument(help="The node's name, such as node4.")]
_TimeoutOption = Annotated[float, typer.Option(min=0, help="Fail after this many seconds.")]


def register_commands(app: typer.Typer) -> None:
    node_app = typer.Typer(help="Change and maintain a cluster's nodes.", no_args_is_help=True)
    node_app.command("add")(add_member)
    node_app.command("remove")(remove_member)
    node_app.command("replace")(replace_member)
    node_app.command("wait")(wait_for_members)
    node_app.command("certify")(certify_member)
    node_app.command("confirm-current")(confirm_node_data)
    app.add_typer(node_app, name="node")


def add_member(
    directory: InstallationArgument,
    name: _NameArgument,
    host: Annotated[str, typer.Option(help="Its host name or address.")] = "127.0.0.1",
    failure_domain: Annotated[
        str, typer.Option(help="Its rack or zone, if the others have one.")
    ] = "",
    base_port: Annotated[
        int | None,
        typer.Option(
            min=0, max=65532, help="Its first port. Default: the installation's. 0: free ports."
        ),
    ] = None,
    tls: TlsOption = "auto",
    node_assignments: NodeAssignmentsOption = None,
) -> None:
    """Add a node that ingests and stores updates, and that can take over a vote."""
    from fedpace.deployment.layout import Layout
    from fedpace.deployment.membership import add_node
    from fedpace.deployment.sources import load_and_probe_connection

    layout = Layout(base_port=base_port or 0, tls=tls, node_assignments=node_assignments or [])
    connection = load_and_probe_connection(directory)
    node = asyncio.run(
        add_node(
            connection,
            name,
            host,
            failure_domain=failure_domain,
            layout=layout,
            inherits_base_port=base_port is None,
        )
    )
    typer.echo(f"Added {name}. Next: copy {node.root} to {host}, and run `fedpace serve` on it.")


def remove_member(
    directory: InstallationArgument,
    name: _NameArgument,
    force: Annotated[
        bool, typer.Option("--force", help="At once, even if nodes are down or lack copies.")
    ] = False,
    timeout: _TimeoutOption = 3600,
    is_confirmed: YesOption = False,
) -> None:
    """Remove a node, once the others have taken over its copies and its vote."""
    from fedpace.deployment.membership import remove_node
    from fedpace.deployment.sources import load_and_probe_connection
    from fedpace.files.number_bounds import check_number_bounds

    check_number_bounds({"--timeout": timeout})
    connection = load_and_probe_connection(directory)
    confirm_action(f"Remove {name} from the cluster?", is_confirmed)
    asyncio.run(remove_node(connection, name, force=force, timeout_seconds=timeout))
    typer.echo(f"Removed {name}. Stop it, and keep its disk until `fedpace node wait` succeeds.")


def replace_member(
    directory: InstallationArgument,
    name: _NameArgument,
    host: Annotated[str | None, typer.Option(help="Its new host. Default: the old one.")] = None,
    failure_domain: Annotated[
        str | None, typer.Option(help="Its new rack or zone. Default: the old one.")
    ] = None,
    tls: TlsOption = "auto",
    is_confirmed: YesOption = False,
) -> None:
    """Give a stopped node an empty directory, from which it catches up under the same name.

    It keeps the settings in DIRECTORY/NAME/node.toml; --tls applies only if that file is absent.
    """
    from fedpace.deployment.layout import Layout
    from fedpace.deployment.membership import replace_node
    from fedpace.deployment.sources import load_and_probe_connection

    connection = load_and_probe_connection(directory)
    confirm_action(f"Replace {name}? Its old machine must never start it again.", is_confirmed)
    node, changed_nodes = asyncio.run(
        replace_node(
            connection, name, host=host, layout=Layout(tls=tls), failure_domain=failure_domain
        )
    )
    typer.echo(f"Replaced {name}. Next: copy {node.root} to its host, and run `fedpace serve`.")
    for changed_node in changed_nodes:
        typer.echo(f"Also copy {changed_node.config_path} to its host.")
    if changed_nodes:
        typer.echo("The nodes that got a new node.toml report config_outdated until they restart.")
    typer.echo("If the old disk is readable, keep it until `fedpace node wait` succeeds.")


def wait_for_members(
    directory: InstallationArgument,
    timeout: _TimeoutOption = 3600,
    allows_lost_data: Annotated[
        bool, typer.Option("--allow-lost", help="Do not wait for data that has no intact copy.")
    ] = False,
) -> None:
    """Wait until any one node may stop: all serve, vote and hold their copies."""
    from fedpace.deployment.link_records import commit_missing_links
    from fedpace.deployment.readiness import wait_for_redundancy
    from fedpace.deployment.sources import load_and_probe_connection
    from fedpace.files.number_bounds import check_number_bounds

    check_number_bounds({"--timeout": timeout})

    def show_problems(problems: list[str]) -> None:
        typer.echo(f"Waiting: {'; '.join(problems)}", err=True)

    asyncio.run(
        wait_for_redundancy(
            connection := load_and_probe_connection(directory),
            timeout,
            show_problems,
            allows_lost_data=allows_lost_data,
        )
    )
    asyncio.run(commit_missing_links(connection))  # Every upgrade runs this command.
    typer.echo("Every node is ready.")


def certify_member(
    directory: InstallationArgument,
    name: _NameArgument,
    aliases: Annotated[
        str | None,
        typer.Option(
            help="Further host names, such as a load balancer's, comma-separated. "
            "Default: those of the present certificate."
        ),
    ] = None,
    renews_authority: Annotated[
        bool, typer.Option("--renew-authority", help="First renew admin/ca.pem, for 30 years.")
    ] = False,
) -> None:
    """Renew a node's certificate. The node uses the new file without a restart."""
    from fedpace.deployment.certificates import renew_authority
    from fedpace.deployment.connection import load_connection
    from fedpace.deployment.node_files import load_node_config, write_certificate
    from fedpace.server.directory import NodeDirectory

    connection = load_connection(directory)
    node = NodeDirectory(connection.installation_directory / name)
    names = None if aliases is None else split_list(aliases)
    config = load_node_config(node)
    if renews_authority:
        renew_authority(connection.admin_directory)
    write_certificate(node, config, connection.admin_directory, names, keeps_key=True)
    restart = ", and restart it" if renews_authority else ""
    typer.echo(f"Next: copy {node.credentials_directory} to the node's host{restart}.")


def confirm_node_data(
    directory: Annotated[Path, typer.Argument(help="A stopped embedded node's directory.")],
) -> None:
    """Confirm that an embedded node's directory is current, after a move or a wrong report."""
    from fedpace.deployment.node_files import find_node_directory
    from fedpace.server.stale_data.guard import confirm_current_data

    confirm_current_data(find_node_directory(directory))
    typer.echo("Dismissed the evidence. Next: start the node.")
