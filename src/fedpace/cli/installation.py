"""`fedpace init`, `serve` and `cluster up`."""

import asyncio
import shlex
import time
from pathlib import Path
from typing import Annotated, Literal

import typer

from fedpace.cli.interrupts import interrupt_on_sigterm
from fedpace.cli.options import (
    BasePortOption,
    FailureDomainsOption,
    HostsOption,
    NodeAssignmentsOption,
    NodeCountOption,
    TlsOption,
    split_list,
)
from fedpace.errors import InputError
from fedpace.protocol.messages import DEFAULT_PORT

_DEFAULT_TASK = "autoencoder"


def register_commands(app: typer.Typer) -> None:
    app.command("init")(initialize_directory)
    app.command("serve")(serve_node)
    cluster_app = typer.Typer(help="Run a cluster on this machine.", no_args_is_help=True)
    cluster_app.command("up")(start_cluster)
    app.add_typer(cluster_app, name="cluster")


def initialize_directory(
    directory: Annotated[Path, typer.Argument(help="An absent or empty directory.")],
    nodes: NodeCountOption = None,
    hosts: HostsOption = "",
    failure_domains: FailureDomainsOption = "",
    base_port: BasePortOption = DEFAULT_PORT,
    tls: TlsOption = "auto",
    name: Annotated[str, typer.Option(help="The model's name in URLs.")] = "default",
    model: Annotated[Path | None, typer.Option(help="A .safetensors or .npz file.")] = None,
    roles: Annotated[
        list[str] | None,
        typer.Option("--role", metavar="PATTERN=ROLE", help="The role of tensors in --model."),
    ] = None,
    task: Annotated[
        str | None, typer.Option(help=f"Take a simulation task's model. Default: {_DEFAULT_TASK}.")
    ] = None,
    parameter_count: Annotated[
        int | None, typer.Option(min=1, max=1 << 28, help="Take a model of this many zeros.")
    ] = None,
    scenario: Annotated[
        str | None, typer.Option(help="Take a scenario's model and coordinator settings.")
    ] = None,
    assignments: Annotated[
        list[str] | None,
        typer.Option("--set", metavar="KEY=VALUE", help="Set a setting, such as max_staleness."),
    ] = None,
    node_assignments: NodeAssignmentsOption = None,
    credentials_from: Annotated[
        Path | None,
        typer.Option(
            help="Share this installation's tokens, and take its data cap and validation."
        ),
    ] = None,
    weights_from: Annotated[
        Path | None,
        typer.Option(help="Copy the matching tensors of a running installation or a model file."),
    ] = None,
) -> None:
    """Create an installation: configuration, credentials and version 0 of the model."""
    from fedpace.deployment.installation import create_zero_model, initialize_installation
    from fedpace.deployment.layout import Layout
    from fedpace.deployment.overrides import override_settings
    from fedpace.ledger.settings import Settings

    if sum(value is not None for value in (model, task, parameter_count, scenario)) > 1:
        raise InputError("pass only one of --model, --task, --parameter-count and --scenario")
    if roles and model is None:
        raise InputError(f"--role {roles[0]} needs --model")
    settings, model_metadata = Settings(), None
    if model is not None:
        from fedpace.model.files import parse_roles, read_model_file

        schema, weights, model_metadata = read_model_file(model, parse_roles(roles or []))
    elif parameter_count is not None:
        schema, weights = create_zero_model(parameter_count)
    else:
        from fedpace.simulation.scenario import Scenario, TaskSpec, load_scenario
        from fedpace.simulation.tasks.registry import create_task

        default_scenario = Scenario(task=TaskSpec(name=task or _DEFAULT_TASK))
        source = default_scenario if scenario is None else load_scenario(scenario)
        source_task, settings = create_task(source.task, source.seed), source.coordinator
        schema, weights = source_task.schema, source_task.create_weights()
    if weights_from is not None:
        from fedpace.deployment.model_export import load_served_model
        from fedpace.model.transfer import copy_matching_tensors

        source_model = load_served_model(weights_from)
        weights, copied_names = copy_matching_tensors(schema, weights, *source_model)
    refresh_failure = first_settings = None
    if credentials_from is not None:
        from fedpace.deployment.connection import load_connection
        from fedpace.deployment.revocation import refresh_token_state
        from fedpace.deployment.second_model import inherit_settings, read_first_settings

        # First, since it replaces an admin.token that another operator has revoked.
        refresh_failure = refresh_token_state(first := load_connection(credentials_from))
        settings = inherit_settings(settings, first_settings := read_first_settings(first))
    settings = override_settings(settings, assignments or [])
    layout = Layout(
        node_count=nodes,
        hosts=split_list(hosts),
        failure_domains=split_list(failure_domains),
        base_port=base_port,
        tls=tls,
        node_assignments=node_assignments or [],
    )
    connection = initialize_installation(
        directory,
        layout=layout,
        schema=schema,
        weights=weights,
        settings=settings,
        model_name=name,
        model_metadata=model_metadata,
        credentials_from=credentials_from,
    )
    typer.echo(f"Created model {name!r} with {schema.size:,} values in {directory}")
    if weights_from is not None:
        other_names = [item.name for item in schema.tensors if item.name not in copied_names]
        typer.echo(
            f"Copied {len(copied_names)} of {len(schema.tensors)} tensors from {weights_from}; "
            f"not copied: {', '.join(other_names) or 'none'}"
        )
    if first_settings is not None:
        from fedpace.deployment.link_records import try_commit_links
        from fedpace.deployment.links import load_group
        from fedpace.deployment.second_model import describe_inheritance

        for member in load_group(connection)[1:]:
            failure = asyncio.run(try_commit_links(member, [name], is_linked=True))
            refresh_failure = refresh_failure or failure
        typer.echo(f"It accepts the tokens of {credentials_from}, and revocations reach both.")
        for notice in describe_inheritance(settings, first_settings):
            typer.echo(notice)
    if refresh_failure is not None:
        typer.echo(
            f"warning: cannot reach a linked installation ({refresh_failure}), so {directory} may "
            f"lack revocations from other copies of its admin/; once all installations run, "
            f"run `fedpace link {shlex.join([str(credentials_from), str(directory)])}`",
            err=True,
        )
    _print_urls(connection.node_urls)
    typer.echo("\n".join(layout.describe_tolerance()))
    typer.echo(f"Keep {connection.admin_directory} private, and back it up: it holds every secret.")
    quoted_directory = shlex.quote(str(directory))
    if hosts:
        typer.echo("Next: copy each node's directory to its host, and run `fedpace serve` on it.")
    elif len(connection.urls) > 1:
        typer.echo(f"Next: fedpace cluster up {quoted_directory}")
    else:
        typer.echo(f"Next: fedpace serve {quoted_directory}")


def serve_node(
    directory: Annotated[
        Path, typer.Argument(help="A node's directory, or an installation with one node.")
    ],
    log_level: Literal["debug", "info", "warning", "error"] = "info",
    stop_with_parent: Annotated[bool, typer.Option(hidden=True)] = False,
) -> None:
    """Run one node. SIGTERM or Ctrl-C finishes the requests in progress, then stops it."""
    from fedpace.deployment.node_process import run_node_process

    run_node_process(directory, log_level=log_level, stop_with_parent=stop_with_parent)


def start_cluster(
    directory: Annotated[
        Path, typer.Argument(help="An installation. If it is absent, one is created.")
    ] = Path("fedpace-cluster"),
    nodes: Annotated[int | None, typer.Option(help="For a new installation. Default: 3.")] = None,
    base_port: BasePortOption = DEFAULT_PORT,
) -> None:
    """Start every node and etcd member on this machine. Ctrl-C stops them all."""
    from fedpace.deployment.launcher import LocalCluster
    from fedpace.deployment.logs import ignore_standard_error_failures
    from fedpace.log.etcd.process import find_etcd

    if not directory.exists() or not any(directory.iterdir()):
        if nodes != 1:
            find_etcd()
        initialize_directory(directory, nodes=3 if nodes is None else nodes, base_port=base_port)
    cluster = LocalCluster(directory)
    if nodes not in (None, node_count := len(cluster.connection.urls)):
        raise InputError(f"{directory} already holds {node_count} nodes, but --nodes is {nodes}")
    interrupt_on_sigterm()
    ignore_standard_error_failures()
    typer.echo(f"Starting {node_count} nodes; logs are in {directory / 'logs'}")
    try:
        with cluster:
            _print_urls(cluster.connection.node_urls)
            quoted_directory = shlex.quote(str(directory))
            typer.echo(f"Ready. Ctrl-C stops all. Next: fedpace status {quoted_directory}")
            while True:
                time.sleep(0.5)
                for name, status in cluster.remove_exited_nodes().items():
                    typer.echo(f"{name} exited with status {status}; the others continue", err=True)
                if not cluster.processes:
                    raise typer.Exit(1)
    except KeyboardInterrupt:
        typer.echo("Stopped every node.")


def _print_urls(node_urls: dict[str, str]) -> None:
    for name, url in node_urls.items():
        typer.echo(f"  {name}  {url}")
