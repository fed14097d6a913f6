"""`fedpace rollout` and `fedpace jobs`."""

from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, Literal

import typer

from fedpace.cli.control import record_serving_change, record_version
from fedpace.cli.options import InstallationArgument, JsonOption, YesOption, confirm_action
from fedpace.cli.output import print_json, print_table, print_warning, warn_if_unreadable
from fedpace.errors import InputError
from fedpace.protocol.labels import fold_label, parse_selector

if TYPE_CHECKING:
    from fedpace.ledger.settings import Settings
    from fedpace.protocol.rollout_status import RolloutStatus

_SelectorsArgument = Annotated[list[str], typer.Argument(metavar="LABEL[,LABEL]...")]


def register_commands(app: typer.Typer) -> None:
    rollout_app = typer.Typer(help="Release versions in stages.", no_args_is_help=True)
    rollout_app.command("plan")(set_plan)
    rollout_app.command("promote")(promote_version)
    rollout_app.command("abort")(abort_release)
    rollout_app.command("status")(show_rollout)
    app.add_typer(rollout_app, name="rollout")
    jobs_app = typer.Typer(help="Control the devices' training jobs.", no_args_is_help=True)
    jobs_app.command("configure")(configure_jobs)
    jobs_app.command("exclude")(exclude_devices)
    jobs_app.command("include")(include_devices)
    jobs_app.command("status")(show_rollout)
    app.add_typer(jobs_app, name="jobs")


def set_plan(
    directory: InstallationArgument,
    stages: Annotated[
        list[str] | None,
        typer.Argument(help="Selectors, such as 1% or region=north. None: no canary channel."),
    ] = None,
    promotion: Annotated[
        Literal["evidence", "manual"] | None,
        typer.Option(help="Who promotes and aborts. Default: as before; at first, evidence."),
    ] = None,
) -> None:
    """Set the stages that each version passes before every device gets it."""
    changes = {"stages": _normalize_selectors(directory, stages or [])}
    record_serving_change(directory)
    _change_section(
        directory, "rollout", lambda old: changes | {"promotion": promotion or old.promotion}
    )


def promote_version(
    directory: InstallationArgument,
    version: Annotated[
        int | None, typer.Argument(min=0, help="Default: the canary's, or else the accepted one.")
    ] = None,
    stage: Annotated[
        str | None, typer.Option("--to", help="A selector, or `stable`. Default: the next stage.")
    ] = None,
    is_confirmed: YesOption = False,
) -> None:
    """Release a version to more devices, whatever the evidence."""
    from fedpace.client import rollout
    from fedpace.deployment.sources import call_admin_api

    if stage is not None:
        stage = "" if stage.lower() == "stable" else _normalize_selectors(directory, [stage])[0]
    if version is not None:
        confirm_action(f"Release version {version}, whatever the gate decides?", is_confirmed)
    record_serving_change(directory)
    call_admin_api(directory, lambda client: rollout.promote_version(client, version, stage))
    with warn_if_unreadable():
        _print_summary(directory)


def abort_release(
    directory: InstallationArgument,
    is_pinned: Annotated[
        bool, typer.Option("--pin/--no-pin", help="Start no other release until `fedpace unpin`.")
    ] = True,
) -> None:
    """Return the canary's devices to the stable weights, under a higher version number."""
    from fedpace.client import rollout
    from fedpace.deployment.sources import call_admin_api

    call_admin_api(directory, lambda client: rollout.abort_release(client, is_pinned=is_pinned))
    with warn_if_unreadable():
        metadata = call_admin_api(directory, lambda client: client.get_metadata())
        record_version(directory, metadata.version)
        _print_summary(directory)


def show_rollout(directory: InstallationArgument, as_json: JsonOption = False) -> None:
    """Show the channels, the jobs' configuration, and each label's exclusions and failures."""
    from fedpace.deployment.sources import call_admin_api
    from fedpace.monitoring.rollout_tables import build_label_rows

    if as_json:
        print_json(
            call_admin_api(directory, lambda client: client.get_status(), read_only=True).rollout
        )
    else:
        print_table(build_label_rows(_print_summary(directory)))


def configure_jobs(
    directory: InstallationArgument,
    assignments: Annotated[list[str], typer.Argument(metavar="NAME=NUMBER...")],
) -> None:
    """Set numbers that each job passes to the training function. `NAME=` removes one."""
    changes = dict(map(_parse_assignment, assignments))

    def change_configuration(old: Any) -> dict[str, object]:
        items = (old.configuration | changes).items()
        return {"configuration": {name: value for name, value in items if value is not None}}

    _change_section(directory, "jobs", change_configuration)


def exclude_devices(directory: InstallationArgument, selectors: _SelectorsArgument) -> None:
    """Stop training on the devices with these labels. They are still served."""
    added = _normalize_selectors(directory, selectors)
    _change_section(
        directory, "jobs", lambda old: {"excluded": list(dict.fromkeys([*old.excluded, *added]))}
    )


def include_devices(directory: InstallationArgument, selectors: _SelectorsArgument) -> None:
    """Undo `fedpace jobs exclude` with the same labels."""
    from fedpace.deployment.sources import call_admin_api

    removed = {parse_selector(text).fold_case() for text in selectors}
    excluded = call_admin_api(
        directory, lambda client: client.get_metadata()
    ).settings.jobs.excluded
    for selector in removed - {parse_selector(text).fold_case() for text in excluded}:
        print_warning(f"{selector} was not excluded")
    _change_section(
        directory,
        "jobs",
        lambda old: {
            "excluded": [
                text for text in old.excluded if parse_selector(text).fold_case() not in removed
            ]
        },
    )


def _parse_assignment(assignment: str) -> tuple[str, int | float | None]:
    name, separator, text = (part.strip() for part in assignment.partition("="))
    try:
        if separator:
            return name, None if not text else int(text) if text.lstrip(
                "+-"
            ).isdecimal() else float(text)
    except ValueError:
        pass
    raise InputError(f"expected NAME=NUMBER, such as learning_rate=0.05, got {assignment[:100]!r}")


def _normalize_selectors(directory: Path, texts: list[str]) -> list[str]:
    """Warn about a label that no device has, since a misspelled one would silently select none."""
    from fedpace.deployment.sources import call_admin_api

    selectors = list(dict.fromkeys(map(parse_selector, texts)))
    counts = call_admin_api(directory, lambda client: client.get_metadata()).labels.count_devices()
    known_labels = set(map(fold_label, counts))
    for label in sorted({label for item in selectors for label in item.labels}):
        if fold_label(label) not in known_labels:
            print_warning(f"no device has the label {label}; see `fedpace label list`")
    return list(map(str, selectors))


def _change_section(
    directory: Path, name: str, get_changes: Callable[[Any], dict[str, Any]]
) -> None:
    import msgspec

    from fedpace.deployment.sources import call_admin_api
    from fedpace.files.toml_files import convert_value

    def apply_change(settings: "Settings") -> "Settings":
        section = getattr(settings, name)
        fields = msgspec.structs.asdict(section) | get_changes(section)
        return msgspec.structs.replace(
            settings, **{name: convert_value(fields, type(section), source=name)}
        )

    call_admin_api(directory, lambda client: client.change_settings(apply_change))
    with warn_if_unreadable():
        _print_summary(directory)


def _print_summary(directory: Path) -> "RolloutStatus | None":
    from fedpace.deployment.sources import call_admin_api
    from fedpace.monitoring.rollout_tables import describe_rollout
    from fedpace.monitoring.tables import describe_pin

    status = call_admin_api(directory, lambda client: client.get_status(), read_only=True)
    version = status.inference_version
    stable = describe_pin(version, status.pin) if status.pin else f"version {version}"
    for heading, text in {"stable": stable, **describe_rollout(status)}.items():
        typer.echo(f"{heading:<10} {text}")
    return status.rollout
