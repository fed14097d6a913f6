"""The `fedpace` command.

Every module in this package that defines `register_commands(app)` contributes commands. They import
their implementation when they run, so that a node never loads the simulator or matplotlib.
"""

import importlib
import importlib.metadata
import os
import pkgutil
import signal
import sys
from typing import Annotated

import typer

import fedpace.cli
from fedpace.errors import FedpaceError

# Parallelism comes from processes. BLAS reads these once, when NumPy is imported.
_THREAD_VARIABLES = ("OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "MKL_NUM_THREADS")


def create_app() -> typer.Typer:
    app = typer.Typer(
        help="A durable, staleness-aware training coordinator for large fleets of slow devices. "
        "Start with `fedpace demo`.",
        no_args_is_help=True,
        add_completion=False,
        # Tracebacks with local variables could show secrets.
        pretty_exceptions_enable=False,
    )
    app.callback()(_accept_global_options)
    for module_info in pkgutil.iter_modules(fedpace.cli.__path__, "fedpace.cli."):
        module = importlib.import_module(module_info.name)
        if hasattr(module, "register_commands"):
            module.register_commands(app)
    return app


def main() -> None:
    for variable in _THREAD_VARIABLES:
        os.environ.setdefault(variable, "1")
    try:
        create_app()(prog_name="fedpace")
    except (FedpaceError, OSError) as error:
        sys.exit(f"error: {error}")
    except KeyboardInterrupt:  # Typer handles it only once the commands are imported.
        sys.exit(128 + signal.SIGINT)


def _print_version(is_requested: bool) -> None:
    if is_requested:
        typer.echo(f"fedpace {importlib.metadata.version('fedpace')}")
        raise typer.Exit


def _accept_global_options(
    version: Annotated[
        bool, typer.Option("--version", callback=_print_version, help="Print the release.")
    ] = False,
) -> None:
    """Declares the options that precede a command; their callbacks do the work."""
