"""Turns TOML files and `key=value` assignments into validated structures, or raises InputError."""

import tomllib
from collections.abc import Sequence
from pathlib import Path
from typing import TypeVar

import msgspec

from fedpace.errors import InputError
from fedpace.files.text_files import open_text, report_read_failure

_Value = TypeVar("_Value")

MAX_TOML_CHARACTERS = 1 << 20


def read_toml(path: Path, value_type: type[_Value]) -> _Value:
    """Return the file as a validated `value_type`."""
    with open_text(path) as file, report_read_failure(path):
        text = file.read(MAX_TOML_CHARACTERS + 1)
    if len(text) > MAX_TOML_CHARACTERS:
        raise InputError(f"{path}: a TOML file may have {MAX_TOML_CHARACTERS} characters at most")
    try:
        document = tomllib.loads(text)
    except (ValueError, RecursionError) as error:
        raise InputError(f"{path}: invalid TOML: {error}") from error
    if not document:
        raise InputError(f"{path}: the file has no keys")
    return convert_value(document, value_type, source=str(path))


def convert_value(document: object, value_type: type[_Value], *, source: str) -> _Value:
    """Return dictionaries and lists as a validated `value_type`. Errors start with `source`."""
    try:
        return msgspec.convert(document, value_type)
    except (msgspec.ValidationError, InputError) as error:
        raise InputError(f"{source}: {error}") from error


def apply_assignments(value: _Value, assignments: Sequence[str]) -> _Value:
    """Return a copy of a msgspec structure with `dotted.key=value` assignments applied.

    A value is TOML, or else a string. A numeric key indexes a list.
    """
    document = msgspec.json.decode(msgspec.json.encode(value))
    for assignment in assignments:
        key, separator, text = assignment.partition("=")
        if not separator:
            raise InputError(f"expected KEY=VALUE, got {assignment!r}")
        *parents, name = key.strip().split(".")
        try:
            table = document
            for parent in parents:
                is_list = isinstance(table, list)
                table = table[int(parent)] if is_list else table.setdefault(parent, {})
            table[int(name) if isinstance(table, list) else name] = _parse_literal(text.strip())
        except (AttributeError, IndexError, TypeError, ValueError) as error:
            raise InputError(f"cannot assign {assignment!r}: unknown key {key!r}") from error
    return convert_value(document, type(value), source=f"cannot assign {' '.join(assignments)!r}")


def _parse_literal(text: str) -> object:
    try:
        return tomllib.loads(f"value = {text}")["value"]
    except (ValueError, RecursionError):
        return text
