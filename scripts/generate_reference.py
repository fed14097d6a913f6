"""Writes the generated pages of docs/reference/ from the source. `make docs` runs it.

A field's description is the comment above it, or the one at the end of its line. A line with only
`#` ends the description, so that notes for maintainers can follow. Every field needs a description.
A command's description is the first paragraph of its help text.
"""

import ast
import dataclasses
import inspect
import itertools
import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec
import typer

from fedpace.cli.main import create_app
from fedpace.client.device import DeviceOptions
from fedpace.client.retry import RetryPolicy
from fedpace.client.runner import RunOptions
from fedpace.ledger.settings import Settings
from fedpace.policy.fedbuff import FedBuff
from fedpace.policy.two_loop.options import Options
from fedpace.server.config import NodeConfig
from fedpace.simulation.scenario import Cohort, Drift, Interruption, Scenario
from fedpace.simulation.tasks.reading_options import ReadingsOptions

OUTPUT_DIRECTORY = Path(__file__).parents[1] / "docs" / "reference"
NOTICE = "<!-- `make docs` generates this page. Edit the source instead. -->"
MEBIBYTE = 1 << 20


def read_field_comments(structure: type) -> dict[str, str]:
    """Return the description of each field, which is empty if it has no comment."""
    comments = {}
    for base in reversed(structure.__mro__):
        if base is not structure and not base.__module__.startswith("fedpace."):
            continue
        lines = inspect.getsource(base).splitlines()
        for node in ast.parse("\n".join(lines)).body[0].body:
            if not isinstance(node, ast.AnnAssign):
                continue
            preceding_lines = (line.strip() for line in reversed(lines[: node.lineno - 1]))
            block = list(itertools.takewhile(lambda line: line.startswith("#"), preceding_lines))
            trailing_comment = lines[node.end_lineno - 1][node.end_col_offset :].strip()
            description = itertools.takewhile("#".__ne__, block[::-1] or [trailing_comment])
            comments[node.target.id] = " ".join(line.removeprefix("# ") for line in description)
    return comments


def get_defaults(structure: type) -> dict[str, Any]:
    if dataclasses.is_dataclass(structure):
        return dataclasses.asdict(structure())
    if not issubclass(structure, msgspec.Struct):
        return {}
    return {
        field.name: field.default_factory() if field.default is msgspec.NODEFAULT else field.default
        for field in msgspec.structs.fields(structure)
        if not field.required
    }


def format_value(value: Any) -> str:
    """Return `value` in TOML syntax."""
    if isinstance(value, msgspec.Struct):
        items = msgspec.structs.asdict(value).items()
        pairs = (f"{name}={format_value(item)}" for name, item in items if item is not None)
        return "{" + ",".join(pairs) + "}"
    if isinstance(value, float) and value.is_integer():
        return str(int(value))
    return json.dumps(value, separators=(",", ":"))


def format_default(name: str, value: Any) -> str:
    if value in (None, "", (), {}):
        return ""
    if "bytes" in name and value and value % MEBIBYTE == 0:
        return f" ({value // MEBIBYTE:,} MiB)"
    return f" (`{format_value(value)}`)"


def format_fields(structure: type, prefix: str = "", omitted: tuple[str, ...] = ()) -> str:
    defaults, lines = get_defaults(structure), []
    for name, description in read_field_comments(structure).items():
        if name in omitted:
            continue
        if not description:
            raise ValueError(f"{structure.__name__}.{name} needs a comment that describes it")
        lines.append(f"- `{prefix}{name}`{format_default(name, defaults.get(name))}: {description}")
    return "\n".join(lines)


def format_sections(structure: type) -> Iterator[str]:
    """Yield the plain fields, then a section for each field that is itself a structure."""
    sections = {
        name: type(value)
        for name, value in get_defaults(structure).items()
        if isinstance(value, msgspec.Struct)
    }
    yield format_fields(structure, omitted=tuple(sections))
    for name, section in sections.items():
        yield f"### {name}"
        yield format_fields(section, f"{name}.")


def format_commands(command: Any, path: str) -> Iterator[str]:
    if hasattr(command, "commands"):
        for name, subcommand in sorted(command.commands.items()):
            yield from format_commands(subcommand, f"{path} {name}".strip())
        return
    words = [path]
    for parameter in command.params:
        if parameter.param_type_name != "option":
            name = parameter.metavar or parameter.name.upper()
            name += "..." if parameter.nargs < 0 and not name.endswith("...") else ""
            words.append(name if parameter.required or name[0] == "[" else f"[{name}]")
    summary = " ".join(command.help.split("\n\n")[0].split())
    yield f"- `{' '.join(words)}`: {summary}"


def build_pages() -> dict[str, str]:
    """Return the text of each page by its file name."""
    pages = {
        "commands.md": [
            "# Commands",
            "Run each as `fedpace COMMAND`; `--help` explains its options. Reports take `--json`. "
            "Destructive commands ask first, unless given `--yes`.",
            "\n".join(format_commands(typer.main.get_command(create_app()), "")),
        ],
        "settings.md": [
            "# Settings",
            "Defaults are in parentheses, and sizes are written in bytes. An unknown key or a "
            "value out of range is refused. An integer is at most 2^53, and any other nonzero "
            "number has a magnitude from 1e-30 to 1e30.",
            "## Shared settings",
            "Set these with `fedpace init --set KEY=VALUE`, or without a restart with "
            "`fedpace config set DIR KEY=VALUE`. The ledger logs each change.",
            *format_sections(Settings),
            "## Options of the default policy",
            "Their keys start with `policy.options`.",
            format_fields(Options, omitted=("untrained_start",)),  # Only `fedpace-3` reads it.
            "## Options of the baselines",
            "These are `fedbuff`'s. `fedasync` lacks the last three, and has a `buffer_size` of 1 "
            "and a `learning_rate` of 0.6.",
            format_fields(FedBuff),
            "## node.toml",
            "Each node reads its own at its start. `fedpace init --node-set KEY=VALUE` sets a key "
            "on every node.",
            *format_sections(NodeConfig),
        ],
        "scenarios.md": [
            "# Scenario keys",
            "Defaults are in parentheses. Times are fleet seconds, except under `coordinator`. "
            "`--set` takes a list index too, as in `cohorts.0.offline_share=0.5`.",
            format_fields(Scenario, omitted=("task", "coordinator", "cohorts")),
            "`[task]` has a [task's](../guides/simulation.md#tasks) `name` and `options`, and "
            "`[coordinator]` has [settings](settings.md).",
            "## Cohorts",
            "A distribution is a number, `{minimum, maximum}` for log-uniform, or with `median` "
            "and `sigma` a clipped log-normal.",
            format_fields(Cohort),
            "## Outages and reboots",
            format_fields(Interruption),
            "## Drifts",
            format_fields(Drift),
            "## Readings",
            "Their keys start with `task.options.readings`.",
            format_fields(ReadingsOptions),
        ],
        "client-options.md": [
            "# Options of the Python client",
            "## run_device",
            format_fields(RunOptions),
            "## DeviceClient",
            format_fields(DeviceOptions),
            "## RetryPolicy",
            format_fields(RetryPolicy),
        ],
    }
    return {name: "\n\n".join([NOTICE, *blocks]) + "\n" for name, blocks in pages.items()}


if __name__ == "__main__":
    for file_name, text in build_pages().items():
        (OUTPUT_DIRECTORY / file_name).write_text(text, encoding="utf-8")
