"""`fedpace simulate` and `fedpace compare`."""

import shlex
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fedpace.cli.interrupts import interrupt_on_sigterm
from fedpace.cli.options import (
    JsonOption,
    ScenarioAssignmentsOption,
    split_list,
    validate_output_path,
)
from fedpace.cli.output import print_json
from fedpace.errors import InputError

if TYPE_CHECKING:
    from fedpace.model.schema import Vector
    from fedpace.simulation.virtual.results import Sample, SimulationResult

_ScenarioArgument = Annotated[
    str,
    typer.Argument(
        metavar="SCENARIO", help="A TOML file, or a shipped scenario such as correlated."
    ),
]
_PolicyOption = Annotated[
    str | None, typer.Option(help="A policy's name or import path. Default: the scenario's.")
]
_ROW_COUNT = 14


def register_commands(app: typer.Typer) -> None:
    app.command("simulate")(run_simulate_command)
    app.command("compare")(run_compare_command)


def run_simulate_command(
    source: _ScenarioArgument,
    assignments: ScenarioAssignmentsOption = None,
    policy: _PolicyOption = None,
    model: Annotated[Path | None, typer.Option(help="Start from this model file.")] = None,
    output_model: Annotated[
        Path | None, typer.Option(help="Save the last inference weights to this model file.")
    ] = None,
    workers: Annotated[
        int | None,
        typer.Option(min=0, max=1024, help="Training processes. Default: by size and cores."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Run a scenario on a virtual clock, through the coordinator's own ledger and policy."""
    from fedpace.model.files import save_model, validate_export_path
    from fedpace.runtime.cores import get_core_count
    from fedpace.simulation.scenario import load_scenario
    from fedpace.simulation.tasks.registry import create_task, load_task_weights
    from fedpace.simulation.virtual.engine import run_simulation
    from fedpace.simulation.virtual.worker_pool import choose_worker_count

    scenario = load_scenario(source, _prepend_policy(policy, assignments))
    task = create_task(scenario.task, scenario.seed)
    weights = load_task_weights(task, model) if model else task.create_weights()
    if output_model:
        validate_export_path(output_model)
        validate_output_path(output_model)
    if workers is None:
        workers = choose_worker_count(scenario.device_count, task.schema.size, get_core_count())
    row_seconds, next_row_seconds = scenario.duration_seconds / _ROW_COUNT, 0.0

    def show_sample(sample: "Sample", inference_weights: "Vector") -> None:
        nonlocal weights, next_row_seconds
        weights = inference_weights
        if sample.time_seconds >= min(next_row_seconds, scenario.duration_seconds):
            typer.echo(_format_sample(sample), err=as_json)
            next_row_seconds = (sample.time_seconds // row_seconds + 1) * row_seconds

    interrupt_on_sigterm()
    result = run_simulation(
        scenario, task=task, initial_weights=weights, worker_count=workers, observer=show_sample
    )
    _report_failed_steps(result)
    if output_model:
        save_model(output_model, task.schema, weights, version=result.samples[-1].version)
    if as_json:
        print_json(result)
    else:
        typer.echo(_format_result(result))


def run_compare_command(
    source: _ScenarioArgument,
    assignments: ScenarioAssignmentsOption = None,
    policy: _PolicyOption = None,
    baselines: Annotated[str, typer.Option(help="Comma-separated families. Default: all.")] = "",
    seeds: Annotated[int, typer.Option(min=1, max=100, help="Seeds to report on.")] = 5,
    trials: Annotated[int, typer.Option(min=1, help="The trial limit of a search.")] = 60,
    processes: Annotated[int | None, typer.Option(min=1, help="Default: one per core.")] = None,
    output: Annotated[Path, typer.Option(help="The HTML report.")] = Path("comparison.html"),
    cache: Annotated[Path, typer.Option(help="Keeps the tuning trials.")] = Path("fedpace-cache"),
    as_json: JsonOption = False,
) -> None:
    """Tune the published baselines, then compare them with the scenario's policy."""
    from rich.console import Console
    from rich.table import Column, Table

    from fedpace.runtime.cores import get_core_count
    from fedpace.simulation.comparison import report
    from fedpace.simulation.comparison.families import FAMILIES
    from fedpace.simulation.comparison.run import compare_policies
    from fedpace.simulation.scenario import load_scenario

    scenario = load_scenario(source, _prepend_policy(policy, assignments))
    family_names = list(dict.fromkeys(split_list(baselines) or FAMILIES))
    validate_output_path(output)
    interrupt_on_sigterm()
    with _show_progress() as report_progress:
        comparison = compare_policies(
            scenario,
            family_names,
            seed_count=seeds,
            max_trial_count=trials,
            process_count=processes or min(get_core_count(), (len(family_names) + 1) * seeds),
            cache_directory=cache,
            report_progress=report_progress,
        )
    for result in comparison.rankings[-1].entries[0].results:  # The scenario's own policy.
        _report_failed_steps(result)
    if warning := report.describe_stopped_searches(comparison, trials):
        typer.echo(f"warning: {warning}", err=True)
    command = shlex.join(["fedpace", *sys.argv[1:]])
    report.write_report(output, comparison, command=command, warning=warning)
    if as_json:
        print_json(report.summarize_comparison(comparison) | {"report_path": str(output)})
        return
    console = Console(markup=False, highlight=False, emoji=False, width=110)
    for ranking in comparison.rankings:
        first_name, *names = report.COLUMNS
        table = Table(first_name, *(Column(name, justify="right") for name in names), box=None)
        for score in ranking.scores:
            table.add_row(*report.format_row(score))
        console.print(report.format_title(ranking), table, "")
    typer.echo(report.describe_seeds(comparison))
    typer.echo(f"{report.describe_result(comparison)}\nReport: {output}")


@contextmanager
def _show_progress() -> Iterator[Callable[[str, int, int], None]]:
    from rich.console import Console
    from rich.progress import BarColumn, MofNCompleteColumn, Progress, TimeElapsedColumn

    if not (console := Console(stderr=True)).is_terminal:
        yield lambda stage, count, total: typer.echo(f"{stage}: {count} of {total}", err=True)
        return
    columns = ("{task.description}", BarColumn(), MofNCompleteColumn(), TimeElapsedColumn())
    with Progress(*columns, console=console, transient=True) as progress:
        task_id = progress.add_task("Starting", total=None)
        yield lambda stage, count, total: progress.update(
            task_id, description=stage, completed=count, total=total
        )


def _prepend_policy(policy: str | None, assignments: list[str] | None) -> list[str]:
    selection = [f"coordinator.policy.name={policy}", "coordinator.policy.options={}"]
    return [*(selection if policy else []), *(assignments or [])]


def _report_failed_steps(result: "SimulationResult") -> None:
    """Warn about failed steps, and raise InputError if no step succeeded."""
    if not result.failed_step_count:
        return
    message = f"{result.failed_step_count} steps failed; first, {result.first_step_error}"
    if not result.samples[-1].sum_cohorts().applied_count:
        raise InputError(f"no update was applied: {message}")
    typer.echo(f"warning: {message}", err=True)


def _format_sample(sample: "Sample") -> str:
    totals, quality = sample.sum_cohorts(), sample.inference
    row = (
        f"{sample.time_seconds / 3600:11.2f}{sample.version:9,}{totals.applied_count:11,}"
        f"{totals.rejected_count:11,}{quality.loss:11.4g}{quality.worst_class_loss:13.4g}"
    )
    header = "fleet hours  version    applied   rejected       loss  worst class\n"
    return row if sample.time_seconds else header + row


def _format_result(result: "SimulationResult") -> str:
    from fedpace.monitoring.detection_tables import describe_detection

    sample = result.samples[-1]
    lines = ["", f"{'cohort':20}{'uploads':>11}{'rejected':>11}{'staleness':>11}{'weight':>9}"]
    for name, share in sample.compute_weight_shares().items():
        totals = sample.cohorts[name]
        lines.append(
            f"{name:20}{totals.upload_count:11,}{totals.rejected_count:11,}"
            f"{totals.staleness_sum / max(1, totals.applied_count):11.1f}{share:9.1%}"
        )
    quality = sample.inference
    if quality.class_losses:
        lines += ["", f"{'class':20}{'loss':>11}{'recall':>11}"]
    for index, loss in enumerate(quality.class_losses):
        recall = f"{quality.class_recalls[index]:.1%}" if quality.class_recalls else "-"
        lines.append(f"{result.classes[index].name:20}{loss:11.4g}{recall:>11}")
    if result.detection is not None:
        lines += ["", *map(": ".join, describe_detection(result.detection).items())]
        lines += [
            f"no threshold: {item.shortfall}"
            for item in result.detection.models[-1:]
            if item.shortfall
        ]
    if result.channel_events:
        lines += [
            "",
            *(f"{seconds / 3600:6.2f} h  {text}" for seconds, text in result.channel_events),
        ]
    lines += [
        "",
        f"Uploaded {sample.uploaded_bytes / 1e9:.3g} GB. {result.failed_step_count} steps failed. "
        f"SHA-256 of the model: {result.inference_digest[:16]}",
    ]
    return "\n".join(lines)
