"""The logged settings of thresholds and of bounds on metrics. Format 3 has only their defaults."""

from typing import Annotated

import msgspec

from fedpace.errors import InputError
from fedpace.protocol.metrics import ALARM_METRICS, MAX_COUNTER_COUNT, validate_metric_name

_MIN_RATE = 1e-6
_Share = Annotated[float, msgspec.Meta(ge=0, le=1)]


class DetectionSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    # The share of a device's normal rows that a version's threshold marks as anomalous, averaged
    # over the devices. 0: no thresholds.
    false_alarm_rate: Annotated[float, msgspec.Meta(ge=0, le=0.5)] = 0.0
    # The largest standard error of that share, relative to it. A trial aims for 0.8 times this.
    max_relative_error: Annotated[float, msgspec.Meta(gt=0, le=1)] = 0.125
    # The next trial replaces a threshold of this age, since the devices' data drifts.
    refresh_seconds: Annotated[float, msgspec.Meta(gt=0, le=1e9)] = 7 * 86400.0
    # Lower bounds by metric, as in `minimum.recall`. The gate withholds a candidate below one.
    minimum: dict[str, _Share] = {}
    # Upper bounds likewise. Up to 8 metrics can be bounded, each from 0 to 1.
    maximum: dict[str, _Share] = {}

    def __post_init__(self) -> None:
        if 0 < self.false_alarm_rate < _MIN_RATE:
            raise ValueError(
                f"false_alarm_rate must be 0 or at least {_MIN_RATE:g}, got {self.false_alarm_rate}"
            )
        if len(names := self.list_bounded_names()) > MAX_COUNTER_COUNT:
            raise ValueError(f"{MAX_COUNTER_COUNT} metrics can be bounded, got {len(names)}")
        for name in names:
            try:
                validate_metric_name(name)
            except InputError as error:
                raise ValueError(str(error)) from None
            minimum, maximum = self.get_bounds(name)
            if minimum > maximum:
                raise ValueError(f"minimum.{name}={minimum} exceeds maximum.{name}={maximum}")
            if name in ALARM_METRICS and not self.false_alarm_rate:
                raise ValueError(f"a bound on {name} needs a false_alarm_rate above 0")

    @property
    def is_enabled(self) -> bool:
        return bool(self.false_alarm_rate or self.list_bounded_names())

    def get_bounds(self, name: str) -> tuple[float, float]:
        return self.minimum.get(name, 0.0), self.maximum.get(name, 1.0)

    def list_bounded_names(self) -> list[str]:
        """A minimum of 0 and a maximum of 1 bound nothing, so assigning them removes a bound."""
        names = self.minimum.keys() | self.maximum.keys()
        return sorted(name for name in names if self.get_bounds(name) != (0, 1))
