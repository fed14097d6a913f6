"""`fedpace status`, `versions`, `events`, `decisions`, `receipt` and `lineage`."""

import asyncio
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, Annotated, TypeVar

import typer

from fedpace.cli.options import InstallationArgument, JsonOption
from fedpace.cli.output import print_json, print_table
from fedpace.monitoring import tables
from fedpace.monitoring.detection_tables import describe_detection
from fedpace.monitoring.rollout_tables import describe_rollout

if TYPE_CHECKING:
    from fedpace.history.lineage import LineageStep
    from fedpace.protocol.admin_messages import ClusterStatus
    from fedpace.protocol.quality_status import QualityStatus
    from fedpace.protocol.scheduling_status import SchedulingStatus

_CountOption = Annotated[int, typer.Option(min=1, max=1000, help="The most rows to show.")]
_Item = TypeVar("_Item")


def register_commands(app: typer.Typer) -> None:
    app.command("status")(show_status)
    app.command("versions")(list_versions)
    app.command("events")(list_events)
    app.command("decisions")(list_decisions)
    app.command("receipt")(show_receipts)
    app.command("lineage")(show_lineage)


def show_status(directory: InstallationArgument, as_json: JsonOption = False) -> None:
    """Show the model's quality, publication, refusals, every node, and any problem."""
    from fedpace.deployment.sources import call_admin_api
    from fedpace.protocol.admin_messages import Problem

    status = call_admin_api(directory, lambda client: client.get_status(), read_only=True)
    # A node of an earlier release does not know that a later format exists.
    if status.format_version is None and all(
        problem.code != "upgrade_pending" for problem in status.problems
    ):
        message = f"{status.node} runs an earlier release than this command"
        status.problems.append(Problem("upgrade_pending", message))
    if as_json:
        print_json(status)
    else:
        _print_status(status)


def list_versions(
    directory: InstallationArgument,
    count: _CountOption = 20,
    last: Annotated[int | None, typer.Option(min=0, help="The newest version to show.")] = None,
    as_json: JsonOption = False,
) -> None:
    """List published versions with their losses, newest first."""
    from fedpace.deployment.sources import call_admin_api

    versions = call_admin_api(
        directory, lambda client: client.list_versions(count, last), read_only=True
    )
    if as_json:
        print_json(versions)
        return
    print_table(map(tables.build_version_row, versions))


def list_events(
    directory: InstallationArgument, count: _CountOption = 50, as_json: JsonOption = False
) -> None:
    """List rollbacks, pins, changes of settings, pauses, starts and publishers, newest first."""
    from fedpace.deployment.sources import call_admin_api

    events = call_admin_api(directory, lambda client: client.list_events(), read_only=True)
    _print_list(events, tables.build_event_row, count, "events", as_json)


def list_decisions(
    directory: InstallationArgument, count: _CountOption = 20, as_json: JsonOption = False
) -> None:
    """List the validation gate's decisions, newest first."""
    from fedpace.deployment.sources import call_admin_api

    decisions = call_admin_api(directory, lambda client: client.list_decisions(), read_only=True)
    _print_list(decisions, tables.build_decision_row, count, "decisions", as_json)


def show_receipts(
    directory: InstallationArgument,
    device_id: Annotated[str, typer.Argument(metavar="DEVICE")],
    count: _CountOption = 20,
    as_json: JsonOption = False,
) -> None:
    """Show what happened to one device's uploads: its receipts and recent refusals."""
    from fedpace.deployment.sources import call_admin_api

    report = call_admin_api(
        directory, lambda client: client.get_device_report(device_id, count), read_only=True
    )
    if as_json:
        print_json(report)
        return
    if warning := tables.describe_device_problem(report):
        typer.secho(warning, fg="red")
    if report.labels or report.channel != "stable":
        excluded = "; excluded from training" if report.is_excluded else ""
        labels = ", ".join(report.labels) or "none"
        typer.echo(f"Channel: {report.channel}{excluded}. Labels: {labels}")
    last_upload = ""
    if report.last_upload_seconds is not None:
        last_upload = f", the last at {tables.format_time(report.last_upload_seconds)} UTC"
    typer.echo(
        f"Acknowledged updates{last_upload}:" if report.receipts else "No acknowledged update."
    )
    print_table(map(tables.build_receipt_row, report.receipts))
    if report.has_more_receipts:
        typer.echo(f"Showing the latest {len(report.receipts):,} updates; use --count for more.")
    typer.echo("Recent refusals:" if report.refusals else "No recent refusal on any running node.")
    print_table(map(tables.build_refusal_row, report.refusals))
    if report.has_more_refusals:
        typer.echo(f"Showing the latest {len(report.refusals):,} refusals; use --count for more.")
    typer.echo(tables.describe_refusal_coverage(report))


def show_lineage(
    directory: InstallationArgument,
    version: Annotated[int, typer.Argument(min=0)],
    count: _CountOption = 20,
    as_json: JsonOption = False,
) -> None:
    """Show the updates that a version applied or rejected: outliers, then the heaviest."""
    from fedpace.deployment.sources import open_history
    from fedpace.history.lineage import find_lineage
    from fedpace.history.outliers import rank_updates
    from fedpace.ledger.timeline.outliers import OUTLIER_NORM_RATIO

    async def read_lineage() -> "LineageStep":
        async with open_history(directory, purpose="lineage") as source:
            return await find_lineage(source, version)

    step = asyncio.run(read_lineage())
    if as_json:
        print_json({"version": step.version, "updates": step.updates})
        return
    if (summary := step.version) is not None:
        origin = f"policy {summary.policy.name}"
        if summary.restored_version is not None:
            origin = f"restores version {summary.restored_version}"
        typer.echo(
            f"Version {version} ({origin}), published "
            f"{tables.format_time(summary.time_seconds)} UTC: "
            f"{summary.applied_count:,} applied, {summary.rejected_count:,} rejected"
        )
    ranked = rank_updates(step.updates)
    if outlier_count := sum(item.is_outlier for item in ranked):
        typer.echo(
            f"Outliers, listed first: {outlier_count:,}, whose norm differs from the median by a "
            f"factor of {OUTLIER_NORM_RATIO:g} or more, or which are large and got no weight"
        )
    print_table(
        {
            "device": item.device_id,
            "base version": item.base_version,
            "staleness": item.staleness,
            "weight": item.weight,
            "norm": item.norm,
            "norm / median": norm_ratio,
            "samples": item.sample_count,
            "reason": item.reason,
        }
        for item, norm_ratio, _ in ranked[:count]
    )
    if len(ranked) > count:
        typer.echo(f"Showing {count:,} of {len(ranked):,} updates; use --count or --json for more.")


def _print_list(
    items: Sequence[_Item],
    build_row: Callable[[_Item], tables.Row],
    count: int,
    noun: str,
    as_json: bool,
) -> None:
    if as_json:
        print_json(items[:count])
        return
    print_table(map(build_row, items[:count]))
    if not items:
        typer.echo(f"No {noun}.")
    elif len(items) > count:
        typer.echo(f"Showing {count:,} of {len(items):,} {noun}; use --count for more.")


def _describe_quality(quality: "QualityStatus") -> dict[str, str]:
    served, groups = quality.served, []
    for name, item in quality.groups.items():
        is_earlier = served and item.source == "validation" and item.version != served.version
        suffix = f" on version {item.version}" if is_earlier else ""
        groups.append(f"{name} {item.loss:.4g} (n={item.report_count:,}{suffix})")
    lines = {
        "loss": f"{served.loss:.4g}, {tables.describe_estimate(served)}" if served else "none yet",
        "training": tables.describe_unserved_loss(quality),
        "by group": ", ".join(groups),
        "trend": f"{quality.trend}: {quality.explanation}",
        "gate": quality.gate_explanation,
    }
    if quality.abnormal_devices:
        lines["abnormal"] = (
            f"{quality.abnormal_share:.1%} of the recent updates; `--json` names "
            f"{len(quality.abnormal_devices)} devices"
        )
    return {label: text for label, text in lines.items() if text}


def _describe_scheduling(status: "SchedulingStatus") -> dict[str, str]:
    def format_limit(value: float, unit: str) -> str:
        return f"{value:,.4g} {unit}" if value else "none"

    return {
        "schedule": f"deadline {format_limit(status.deadline_seconds, 's')}, "
        f"rate limit {format_limit(status.job_rate_per_second, 'jobs/s')}, "
        f"{100 * status.admission_share:.3g}% admitted, "
        f"data cap {format_limit(status.monthly_data_cap_bytes / 1e6, 'MB')}",
        **{
            direction: f"MB per device this month: mean {item.mean / 1e6:,.2f}, "
            f"median {item.median / 1e6:,.2f}, p99 {item.percentile_99 / 1e6:,.2f}, "
            f"max {item.maximum / 1e6:,.2f}"
            for direction, item in status.monthly_bytes.items()
        },
    }


def _print_status(status: "ClusterStatus") -> None:
    def format_counts(counts: "dict[str, int]") -> str:
        return ", ".join(f"{name} {count:,}" for name, count in counts.items()) or "none"

    staleness = "no recent update"
    if (summary := status.staleness) is not None:
        staleness = f"median {summary.median}, p99 {summary.percentile_99}, max {summary.maximum}"
    lines = {
        "model": f"{status.model_name}, policy {status.policy}, {status.device_count:,} devices",
        "quorum": "yes" if status.has_quorum else f"NO; this is what {status.node} last knew",
        "publisher": status.publisher or "none",
        "version": f"{status.version}, {status.version_age_seconds:,.1f} s old; "
        + ", ".join(
            filter(
                None,
                [
                    f"inference version {status.inference_version}",
                    tables.describe_served_version(status),
                ],
            )
        ),
        **(
            {"pinned": tables.describe_pin(status.inference_version, status.pin)}
            if status.pin
            else {}
        ),
        **describe_rollout(status),
        **describe_detection(status.detection),
        **(_describe_quality(status.quality) if status.quality else {}),
        "buffer": f"{status.pending_count:,} pending, size {status.buffer_size:,}",
        "staleness": f"{staleness}; bound {status.max_staleness}",
        "updates": format_counts(status.outcome_counts),
        "refusals": format_counts(
            {str(key): value for key, value in status.refusal_counts.items()}
        ),
    }
    if status.scheduling is not None:
        lines |= _describe_scheduling(status.scheduling)
    if status.redundancy is not None:
        lines["layout"] = " ".join(status.redundancy.description)
        if voters := status.redundancy.voters:
            lines["voters"] = ", ".join(voters)
        if absent_nodes := status.redundancy.absent_nodes:
            lines["absent"] = f"{', '.join(absent_nodes)}; the copies belong on other nodes"
    for label, text in lines.items():
        typer.echo(f"{label:<10} {text}")
    print_table(
        {
            "node": name,
            "domain": status.redundancy and status.redundancy.node_domains.get(name),
            "state": tables.describe_node_state(node),
            "version": node and node.version,
            "free GB": node and round(node.storage.free_bytes / 1e9, 1),
            "days until full": node and node.storage.days_until_full,
            "extents to repair": node and node.storage.missing_count,
        }
        for name, node in status.nodes.items()
    )
    for problem in status.problems:
        typer.secho(f"{problem.code}: {problem.message}", fg="red")
    typer.echo(
        "docs/guides/runbooks.md has a section for each." if status.problems else "No problems."
    )
