"""The logged settings of channels and jobs. Format 3 has only their defaults."""

import re
from typing import Annotated, Literal

import msgspec

from fedpace.errors import InputError
from fedpace.protocol.labels import parse_selector

MAX_STAGE_COUNT = 16
MAX_EXCLUSION_COUNT = 32
# The C client holds a job's configuration in a fixed array of float32.
MAX_CONFIGURATION_COUNT = 8
MAX_CONFIGURATION_VALUE = 2**24

_CONFIGURATION_NAME_PATTERN = re.compile(r"[a-z][a-z0-9_]{0,23}")
_MIN_CONFIGURATION_MAGNITUDE = 1e-30


class RolloutSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    # Selectors of the devices that get a version before the others. Empty: no canary channel.
    stages: tuple[str, ...] = ()
    # "evidence": the coordinator promotes and aborts. "manual": only an operator does.
    promotion: Literal["evidence", "manual"] = "evidence"
    # The least duration of a stage.
    #
    # Uploads, and so failures, can arrive six hours late.
    stage_seconds: Annotated[float, msgspec.Meta(ge=0, le=1e9)] = 6 * 3600.0
    # The least number of the next stage's devices that compare the two versions. 0: none.
    report_count: Annotated[int, msgspec.Meta(ge=0, le=128)] = 32
    # A release is aborted once this share of its devices has failed to run the model.
    max_failure_share: Annotated[float, msgspec.Meta(ge=0, le=1)] = 0.05

    def __post_init__(self) -> None:
        _validate_selectors("stages", self.stages, MAX_STAGE_COUNT)


class JobSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    # Numbers that each job passes to the device's training function.
    configuration: dict[str, int | float] = {}
    # Up to 32 selectors of devices that are served, but neither train nor validate.
    excluded: tuple[str, ...] = ()

    def __post_init__(self) -> None:
        _validate_selectors("excluded", self.excluded, MAX_EXCLUSION_COUNT)
        for text in self.excluded:
            if (selector := parse_selector(text)).share < 1 or not selector.labels:
                raise ValueError(
                    f"excluded must select by labels and without a share, got {text!r}"
                )
        if len(self.configuration) > MAX_CONFIGURATION_COUNT:
            raise ValueError(
                f"configuration can have {MAX_CONFIGURATION_COUNT} values, "
                f"got {len(self.configuration)}"
            )
        for name, value in self.configuration.items():
            if not _CONFIGURATION_NAME_PATTERN.fullmatch(name):
                raise ValueError(
                    "a name in configuration must have 1 to 24 lower-case letters, digits and "
                    f"underscores, and start with a letter, got {name[:50]!r}"
                )
            if value and not _MIN_CONFIGURATION_MAGNITUDE <= abs(value) <= MAX_CONFIGURATION_VALUE:
                raise ValueError(
                    f"configuration.{name} must be 0, or have a magnitude from "
                    f"{_MIN_CONFIGURATION_MAGNITUDE:g} to {MAX_CONFIGURATION_VALUE}, got {value}"
                )


def _validate_selectors(name: str, texts: tuple[str, ...], max_count: int) -> None:
    if len(texts) > max_count:
        raise ValueError(f"{name} can have {max_count} selectors, got {len(texts)}")
    try:
        for text in texts:
            parse_selector(text)
    except InputError as error:
        raise ValueError(f"{name}: {error}") from error
