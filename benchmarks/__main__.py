"""The benchmark commands. Each prints its figures as a last line of JSON."""

import os
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Annotated

import typer

from benchmarks import (
    burst,
    cluster_outage,
    devices,
    history,
    overload,
    relay,
    remote,
    restart,
    rooflines,
    sealed_receipts,
    throughput,
    verification,
)
from benchmarks.links import comparison, measurement
from benchmarks.load.results import CheckFailedError
from fedpace.errors import FedpaceError

_COMMANDS: dict[str, Callable[..., None]] = {
    "throughput": throughput.measure_throughput,
    "overload": overload.measure_overload,
    "links": measurement.measure_links,
    "links-compare": comparison.compare_links,
    "burst": burst.measure_burst,
    "outage": cluster_outage.measure_cluster_outage,
    "restart": restart.measure_restart,
    "devices": devices.measure_devices,
    "verify": verification.measure_verification,
    "seals": history.measure_seals,
    "repair": history.measure_repair,
    "receipts": sealed_receipts.measure_receipts,
    "rooflines": rooflines.measure_rooflines,
    "network": rooflines.measure_network,
    "relay": relay.serve_relay,
    "relay-load": relay.measure_relays,
    "init": remote.initialize_cluster,
    "load": remote.generate_load,
    "load-burst": remote.generate_burst,
    "load-probes": remote.generate_probes,
    "check": remote.check_cluster,
    "report": remote.report_results,
}


def set_server_source(
    server_source: Annotated[
        Path | None,
        typer.Option(help="Run the nodes from this src/, such as an earlier release's."),
    ] = None,
) -> None:
    if server_source is not None:
        os.environ["PYTHONPATH"] = str(server_source.absolute())


def main() -> None:
    app = typer.Typer(help=__doc__, add_completion=False, pretty_exceptions_enable=False)
    app.callback()(set_server_source)
    for name, function in _COMMANDS.items():
        app.command(name)(function)
    try:
        app()
    except (CheckFailedError, FedpaceError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()
