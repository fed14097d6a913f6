"""`fedpace fleet` and `fedpace demo`."""

import contextlib
import json
import shlex
import tempfile
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from fedpace.cli.fleet_display import FleetDisplay
from fedpace.cli.interrupts import interrupt_on_sigterm
from fedpace.cli.options import (
    InstallationArgument,
    JsonOption,
    ScenarioAssignmentsOption,
    YesOption,
    confirm_action,
)
from fedpace.errors import CorruptionError

if TYPE_CHECKING:
    from fedpace.simulation.fleet.reports import FleetResult

_ScenarioOption = Annotated[
    str, typer.Option("--scenario", help="A TOML file, or a shipped scenario such as woodmere.")
]


def register_commands(app: typer.Typer) -> None:
    app.command("demo")(run_demo_command)
    app.command("fleet")(run_fleet_command)


def run_demo_command(
    nodes: Annotated[
        int, typer.Option(help="1: an embedded node. 3: a cluster, whose publisher is killed.")
    ] = 1,
    output: Annotated[Path, typer.Option(help="For the plot and the data.")] = Path("fedpace-demo"),
    keep: Annotated[bool, typer.Option("--keep", help="Keep the installation.")] = False,
    assignments: ScenarioAssignmentsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Train an anomaly detector on 1,000 simulated meters, through an outage, in a minute."""
    from fedpace.simulation.demo.run import run_demo
    from fedpace.simulation.scenario import load_scenario

    scenario = load_scenario("demo", assignments or [])
    interrupt_on_sigterm()
    output.mkdir(parents=True, exist_ok=True)
    display = FleetDisplay(scenario.duration_seconds, as_json)
    prefix = "installation-"
    with (
        contextlib.nullcontext(tempfile.mkdtemp(prefix=prefix, dir=output))
        if keep
        else tempfile.TemporaryDirectory(prefix=prefix, dir=output)
    ) as directory:
        result = run_demo(Path(directory), scenario, nodes, display)
    from fedpace.simulation.fleet.plot import write_plot  # Late, or the workers would load it too.

    plot_path, verification = output / "demo.png", result.verification
    events = [(event.time_seconds, event.description) for event in result.events]
    write_plot(plot_path, scenario, result.fleet, events)
    display.show_result(result.fleet)
    display.show_message(
        f"Replay:   {verification.verified_version_count:,} of {verification.version_count:,} "
        f"versions reproduced bit for bit\nPlot:     {plot_path}"
    )
    if keep:
        display.show_message(f"Next: fedpace cluster up {shlex.quote(directory)}")
    elif nodes == 1:
        display.show_message("Next: `fedpace demo --nodes 3`, or `fedpace init` for your own model")
    _finish_run(
        result.fleet,
        as_json,
        version_count=verification.version_count,
        verified_version_count=verification.verified_version_count,
        events=result.events,
        plot_path=str(plot_path),
        samples=None,
    )


def run_fleet_command(
    directory: InstallationArgument,
    scenario_source: _ScenarioOption = "demo",
    processes: Annotated[int | None, typer.Option(help="Default: one per two cores.")] = None,
    devices: Annotated[int | None, typer.Option(help="Default: the scenario's.")] = None,
    time_scale: Annotated[
        float | None, typer.Option(help="Fleet seconds per second. Default: the scenario's.")
    ] = None,
    assignments: ScenarioAssignmentsOption = None,
    plot: Annotated[Path | None, typer.Option(help="Write a plot to this PNG file.")] = None,
    as_json: JsonOption = False,
    is_confirmed: YesOption = False,
) -> None:
    """Run simulated devices against a running installation. Their updates change its model."""
    from fedpace.deployment.connection import load_connection
    from fedpace.deployment.sources import call_admin_api
    from fedpace.runtime.cores import get_core_count
    from fedpace.simulation.fleet.supervisor import run_fleet
    from fedpace.simulation.scenario import load_scenario

    options = {"device_count": devices, "time_scale": time_scale}
    shortcuts = [f"{key}={value}" for key, value in options.items() if value is not None]
    scenario = load_scenario(scenario_source, [*shortcuts, *(assignments or [])])
    if processes is None:
        processes = min(max(get_core_count() // 2, 1), scenario.device_count)
    if plot is not None and (plot.suffix.lower() != ".png" or not plot.parent.is_dir()):
        raise typer.BadParameter(f"--plot must be a .png file in an existing directory, got {plot}")
    status = call_admin_api(directory, lambda client: client.get_status(), read_only=True)
    if status.device_count:
        confirm_action(
            f"{status.device_count:,} devices have already contributed to {directory}. "
            "Train its model on simulated data?",
            is_confirmed,
        )
    interrupt_on_sigterm()
    display = FleetDisplay(scenario.duration_seconds, as_json)
    command = shlex.join(["fedpace", "rollback", str(directory), str(status.inference_version)])
    display.show_message(f"To undo this run: {command}")
    if status.pin is not None:
        display.show_message(
            f"Version {status.inference_version} is pinned, so the served model will not change "
            "until `fedpace unpin`."
        )
    result = run_fleet(load_connection(directory), scenario, processes, display)
    display.show_result(result)
    if plot is not None:
        from fedpace.simulation.fleet.plot import write_plot

        write_plot(plot, scenario, result)
    _finish_run(result, as_json)


def _finish_run(result: "FleetResult", as_json: bool, **fields: Any) -> None:
    """Print the JSON line, with `fields` added or, if None, removed. Fail if a receipt is wrong."""
    import msgspec

    if as_json:
        content = msgspec.to_builtins(msgspec.structs.asdict(result) | fields)
        typer.echo(json.dumps({key: value for key, value in content.items() if value is not None}))
    if result.lost_count or result.altered_count:
        raise CorruptionError(
            f"acknowledged updates have no receipt or another one: "
            f"lost_count={result.lost_count}, altered_count={result.altered_count}"
        )
