"""Bounds on every number that a user sets."""

from fedpace.errors import InputError

# JSON readers keep 53 bits. Products and quotients of several such floats stay finite.
_MAX_INTEGER = 2**53
_MIN_MAGNITUDE, _MAX_MAGNITUDE = 1e-30, 1e30


def check_number_bounds(table: dict[str, object], prefix: str = "") -> None:
    """These are no constraints of the types, so that stored values beyond them still load."""
    for name, value in table.items():
        if isinstance(value, dict):
            check_number_bounds(value, f"{prefix}{name}.")
        elif isinstance(value, int) and abs(value) > _MAX_INTEGER:
            raise InputError(
                f"{prefix}{name} must be at most {_MAX_INTEGER} in magnitude, got {value}"
            )
        elif (
            isinstance(value, float)
            and value
            and not _MIN_MAGNITUDE <= abs(value) <= _MAX_MAGNITUDE
        ):
            raise InputError(
                f"{prefix}{name} must have a magnitude from {_MIN_MAGNITUDE} to {_MAX_MAGNITUDE}, "
                f"got {value}"
            )
