"""The baseline families, their search spaces and their starting points."""

from dataclasses import dataclass, field

import msgspec

from fedpace.ledger.settings import ValidationSettings
from fedpace.policy.interface import PolicySpec
from fedpace.simulation.comparison.search import Axis, GeometricAxis, ListedAxis, Point
from fedpace.simulation.scenario import Scenario

# Every baseline gets the default policy's averaging of inference weights.
AVERAGING_OPTIONS = {"averaging_fraction": 0.06, "max_averaging_seconds": 1800.0}
_UNBOUNDED = 1_000_000
_MAX_INTERVAL_SECONDS = 86400.0
# Starting buffer sizes are for this many devices, and scale with the fleet.
_REFERENCE_DEVICE_COUNT = 2000

_AXES: dict[str, Axis] = {
    "learning_rate": GeometricAxis(2),
    "buffer_size": GeometricAxis(2, 1, _UNBOUNDED, is_integer=True),
    "maximum_interval_seconds": GeometricAxis(2, 1, _MAX_INTERVAL_SECONDS),
    "exponent": ListedAxis((0, 0.25, 0.5, 1, 2, 4, 16)),
    "momentum": ListedAxis((0, 0.5, 0.8, 0.9, 0.97, 0.99, 0.999)),
    "decay_per_hour": ListedAxis((0, *(0.5 * 4**power for power in range(12)))),
    "second_moment_decay": ListedAxis((0, 0.5, 0.9, 0.99, 0.999, 0.9999)),
    "max_staleness": ListedAxis((0, 1, 4, 16, 64, 256, _UNBOUNDED)),
    "concurrency_share": ListedAxis((0.001, 0.003, 0.01, 0.03, 0.1, 1)),
    "over_selection": ListedAxis((1, 1.3, 4, 16, _UNBOUNDED)),
}
# The best rate rises with the buffer size and with the decay.
_DIAGONALS = (("learning_rate", "buffer_size"), ("learning_rate", "decay_per_hour"))


@dataclass(frozen=True)
class Family:
    """The keys of `start` are the tuned parameters, most important first."""

    policy_name: str
    fixed_options: dict[str, str]
    start: Point
    other_starts: tuple[Point, ...] = ()  # Changes to `start` that reach other local minima.
    trial_share: float = 1.0  # Of the trial limit.
    is_published: bool = True  # Only published policies set a target.
    limited_axes: dict[str, Axis] = field(default_factory=dict)

    def get_axes(self) -> dict[str, Axis]:
        return {name: _AXES[name] for name in self.start} | self.limited_axes

    def get_diagonals(self) -> list[tuple[str, str]]:
        return [names for names in _DIAGONALS if set(names) <= self.start.keys()]

    def get_starts(self, device_count: int) -> list[Point]:
        starts = [self.start | changes for changes in ({}, *self.other_starts)]
        for start in starts:
            if "buffer_size" in start:
                size = start["buffer_size"] * device_count / _REFERENCE_DEVICE_COUNT
                start["buffer_size"] = max(2, round(size))
        return starts

    def configure_scenario(self, scenario: Scenario, point: Point) -> Scenario:
        """Return `scenario` under this family at `point`, with the coordinator in fleet seconds."""
        options: dict[str, bool | int | float | str] = {
            "maximum_interval_seconds": _MAX_INTERVAL_SECONDS,
            **AVERAGING_OPTIONS,
            **self.fixed_options,
            **point,
        }
        max_staleness, name = int(options.pop("max_staleness", _UNBOUNDED)), self.policy_name
        if options.get("concurrency_share", 1) == 1:
            options.pop("concurrency_share", None)
        else:
            name = "limited_fedbuff"
        minimum_seconds = scenario.coordinator.minimum_interval_seconds * scenario.time_scale
        settings = msgspec.structs.replace(
            scenario.coordinator,
            policy=PolicySpec(name, options),
            max_staleness=max_staleness,
            minimum_interval_seconds=min(minimum_seconds, _MAX_INTERVAL_SECONDS),
            maximum_interval_seconds=_MAX_INTERVAL_SECONDS,
            validation=ValidationSettings(),
        )
        # The published policies have no validation gate.
        return msgspec.structs.replace(
            scenario, coordinator=settings, time_scale=1.0, validation_share=0.0
        )


def _create_start(learning_rate: float, buffer_size: int, **others: float) -> Point:
    return {"learning_rate": learning_rate, "buffer_size": buffer_size, **others}


_ADAM = {"optimizer": "adam"}
_FEDBUFF = {"exponent": 0.5, "momentum": 0, "decay_per_hour": 2, "max_staleness": _UNBOUNDED}
_FRESH_ONLY = {"max_staleness": 1, "momentum": 0.8, "buffer_size": 8}
_UNDISCOUNTED = {"exponent": 0, "learning_rate": 0.0005, "buffer_size": 4}

FAMILIES = {
    "fedbuff_adam": Family(
        "fedbuff",
        _ADAM,
        _create_start(0.002, 16, **_FEDBUFF, second_moment_decay=0.99, concurrency_share=1),
        (
            _FRESH_ONLY | {"learning_rate": 0.008},
            {"exponent": 1, "learning_rate": 0.004},
            _UNDISCOUNTED,
        ),
    ),
    "synchronous_adam": Family(
        "synchronous",
        {},
        _create_start(
            0.008,
            8,
            maximum_interval_seconds=3840,
            momentum=0.8,
            decay_per_hour=0.5,
            second_moment_decay=0.99,
            over_selection=_UNBOUNDED,
        ),
        ({"buffer_size": 256, "maximum_interval_seconds": 60}, {"buffer_size": 256}),
    ),
    "fedbuff_sgd": Family(
        "fedbuff", {}, _create_start(8, 16, **_FEDBUFF), (_FRESH_ONLY,), trial_share=0.5
    ),
    "fedstaleweight": Family(
        "fedstaleweight",
        _ADAM,
        _create_start(0.001, 32, momentum=0, decay_per_hour=2),
        trial_share=0.3,
    ),
    "ca2fl": Family(
        "ca2fl", {}, _create_start(0.25, 32, momentum=0, decay_per_hour=0), trial_share=0.3
    ),
    "fedasync": Family(
        "fedasync",
        {},
        {"learning_rate": 0.5, "exponent": 0.5},
        trial_share=0.15,
        limited_axes={"learning_rate": GeometricAxis(2, maximum=1)},
    ),
    # FedBuff with the default policy's server optimizer isolates the gain of the staleness policy.
    "fedbuff_orthogonal": Family(
        "fedbuff",
        {"optimizer": "orthogonal"},
        _create_start(0.02, 16, **_FEDBUFF) | {"momentum": 0.8},
        (_FRESH_ONLY, {"momentum": 0}),
        is_published=False,
    ),
}
