"""Converts stored structures to the fields that an earlier release knows."""

import functools
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any, NamedTuple

import msgspec

from fedpace.policy.interface import PolicySpec

_CONTAINER_TYPES = (msgspec.Struct, list, tuple, dict)


class NotRepresentableError(Exception):
    """The message names the record, field or column that the format lacks."""


class _Layout(NamedTuple):
    field_names: list[str]
    added_defaults: dict[str, Any]
    omitted_defaults: dict[str, Any]  # Empty without `omit_defaults`.


@dataclass(frozen=True)
class ReleasedFormat:
    field_names: Mapping[str, str]  # Separated by spaces, by class name.
    policy_names: tuple[str, ...]  # The built-in ones.
    drops_added_fields: bool = False  # For a view of the state that is never stored.

    def convert_value(self, value: Any) -> Any:
        """Return `value` in a form that encodes to the MessagePack or JSON of this format."""
        if not isinstance(value, _CONTAINER_TYPES):
            return value
        if isinstance(value, msgspec.Struct):
            return self._convert_struct(value)
        if isinstance(value, dict):
            return {key: self.convert_value(item) for key, item in value.items()}
        return [self.convert_value(item) for item in value]

    def _convert_struct(self, value: msgspec.Struct) -> Any:
        config, type_name = value.__struct_config__, type(value).__name__
        if type_name not in self.field_names:
            if config.tag is not None:
                raise NotRepresentableError(f"a record of type={config.tag!r}")
            return value
        layout = _get_layout(type(value), self.field_names[type_name])
        for name, default in layout.added_defaults.items():
            if not self.drops_added_fields and (item := getattr(value, name)) != default:
                raise NotRepresentableError(f"{name}={item!r:.100}")
        if isinstance(value, PolicySpec) and not (
            ":" in value.name or value.name in self.policy_names
        ):
            raise NotRepresentableError(f"policy.name={value.name!r}")
        omitted = layout.omitted_defaults
        fields = {
            name: self.convert_value(getattr(value, name))
            for name in layout.field_names
            if name not in omitted or getattr(value, name) != omitted[name]
        }
        if config.array_like:
            return list(fields.values())
        return fields if config.tag is None else {config.tag_field: config.tag, **fields}


@functools.cache
def _get_layout(struct_type: type[msgspec.Struct], joined_names: str) -> _Layout:
    field_names = joined_names.split()
    defaults = {
        field.name: (
            field.default if field.default_factory is msgspec.NODEFAULT else field.default_factory()
        )
        for field in msgspec.structs.fields(struct_type)
    }
    added_defaults = {name: item for name, item in defaults.items() if name not in field_names}
    omitted_defaults = defaults if struct_type.__struct_config__.omit_defaults else {}
    return _Layout(field_names, added_defaults, omitted_defaults)
