"""The description of a fleet, read from TOML. Both simulation engines run it.

Times are in fleet seconds, except in `coordinator` and `idle_seconds`: the coordinator's clock
shows fleet seconds divided by `time_scale`.
"""

import math
from collections.abc import Sequence
from pathlib import Path
from statistics import NormalDist
from typing import Annotated, Any

import msgspec

from fedpace.errors import InputError
from fedpace.files.number_bounds import check_number_bounds
from fedpace.files.toml_files import apply_assignments, read_toml
from fedpace.ledger.settings import Settings
from fedpace.protocol.labels import LabelSet, format_label
from fedpace.protocol.messages import Feature

SCENARIO_DIRECTORY = Path(__file__).with_name("scenarios")
MAX_EVALUATION_COUNT = 100_000

_Positive = Annotated[float, msgspec.Meta(gt=0, le=1e12)]
_NonNegative = Annotated[float, msgspec.Meta(ge=0, le=1e12)]
_Share = Annotated[float, msgspec.Meta(ge=0, le=1)]

_get_normal_quantile = NormalDist().inv_cdf


class _Table(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    pass


class Distribution(_Table, frozen=True):
    """Log-uniform between the bounds or, given `median`, log-normal and clipped to them."""

    minimum: _Positive
    maximum: _Positive
    median: _Positive | None = None
    sigma: Annotated[float, msgspec.Meta(ge=0, le=10)] = 1.0

    def __post_init__(self) -> None:
        if self.minimum > self.maximum:
            raise ValueError(f"minimum={self.minimum} exceeds maximum={self.maximum}")


def compute_quantile(distribution: Distribution | float, probability: float) -> float:
    """Return the value at `probability` in [0, 1). A number stands for a constant."""
    if not isinstance(distribution, Distribution):
        return distribution
    minimum, maximum = distribution.minimum, distribution.maximum
    if distribution.median is None:
        return minimum * math.pow(maximum / minimum, probability)
    deviation = distribution.sigma * _get_normal_quantile(probability or 1e-17)
    return min(max(distribution.median * math.exp(deviation), minimum), maximum)


class Cohort(_Table, frozen=True):
    """Devices with the same distributions. Only the upload delay is drawn again for each job."""

    name: str  # The cohort that its devices declare.
    share: _Positive = 1.0  # Its size, relative to the other cohorts.
    # Drawn per device; each interval varies by 10%.
    check_in_interval_seconds: _Positive | Distribution = Distribution(300, 3600)
    # Drawn per device; each job varies by 20%.
    training_seconds: _NonNegative | Distribution = Distribution(5, 3600)
    # Drawn per job.
    upload_delay_seconds: _NonNegative | Distribution = Distribution(0.01, 21600, 3.5, 1.7)
    # Drawn per device.
    link_bits_per_second: _Positive | Distribution = Distribution(2e4, 1e7, 1e6, 1.3)
    offline_share: _Share = 0.3  # The share of a device's days without check-ins.
    dropout_probability: _Share = 0.05  # The chance that a job is abandoned.
    fixed_time_share: _Share = 0.1  # The part of `training_seconds` that no deadline shortens.
    # An upload waits for the device's radio window, which opens at this interval. 0: always open.
    radio_period_seconds: _NonNegative = 0.0
    # What the firmware announces.
    features: tuple[Feature, ...] = tuple(item for item in Feature if item != Feature.SIGNATURE)
    # Relative shares by class, or by `majority` and `minority`. Empty: the task's own shares.
    data_mix: dict[str, _NonNegative] = {}
    labels: dict[str, str] = {}  # The devices' labels, by name.

    def __post_init__(self) -> None:
        self.list_labels()

    def list_labels(self) -> LabelSet:
        return tuple(sorted(format_label(name, value) for name, value in self.labels.items()))


class Interruption(_Table, frozen=True):
    """Disconnects `share` of the devices in `cohorts` (empty: in all cohorts)."""

    start_seconds: _NonNegative  # When it starts.
    duration_seconds: _NonNegative  # How long it lasts.
    share: _Share = 1.0  # The share of the devices that it affects.
    cohorts: tuple[str, ...] = ()  # The affected cohorts. Empty: all.
    # After an outage, each held update is uploaded at a random time within this period.
    reconnect_seconds: _NonNegative = 60.0


class Drift(_Table, frozen=True):
    """Adds `amount` to the data's shift: hours for load profiles, pixels for images."""

    start_seconds: _NonNegative  # When it starts.
    # Hours for load profiles, or pixels for images. Amounts add up.
    amount: Annotated[float, msgspec.Meta(ge=-1000, le=1000)]


class TaskSpec(_Table, frozen=True):
    """A built-in task's name or a `module:attribute` import path, and its keyword arguments."""

    name: str = "autoencoder"
    options: dict[str, Any] = {}


class Scenario(_Table, frozen=True):
    name: str = "scenario"  # The name in reports.
    # It fixes the devices, their data and the initial weights.
    seed: Annotated[int, msgspec.Meta(ge=0)] = 0
    device_count: Annotated[int, msgspec.Meta(ge=1, le=10_000_000)] = 1000  # Up to 10 million.
    duration_seconds: _Positive = 14 * 3600.0  # The length of the run.
    evaluation_interval_seconds: _Positive = 300.0  # The time between samples of the served loss.
    # Fleet seconds per coordinator second.
    time_scale: Annotated[float, msgspec.Meta(ge=1e-6, le=1e6)] = 1.0
    # The age of version 0 at the start, in coordinator seconds. Set 5 to predict a real run at a
    # high `time_scale`.
    #
    # A real version 0 is always some seconds old, which at a high time_scale makes the first update
    # a version by itself.
    idle_seconds: _NonNegative = 0.0
    validation_share: _Share = 1.0  # The share of devices that validate, if the task can.
    task: TaskSpec = msgspec.field(default_factory=TaskSpec)
    coordinator: Settings = msgspec.field(default_factory=Settings)
    cohorts: Annotated[tuple[Cohort, ...], msgspec.Meta(min_length=1)] = (Cohort("all"),)
    # During one, a device keeps its last update and uploads it later.
    outages: tuple[Interruption, ...] = ()
    reboots: tuple[Interruption, ...] = ()  # In one, a device loses its job.
    drifts: tuple[Drift, ...] = ()  # Shifts of the data.

    def __post_init__(self) -> None:
        names = [cohort.name for cohort in self.cohorts]
        if len(set(names)) != len(names):
            raise ValueError(f"cohort names must be unique, got {names}")
        for interruption in (*self.outages, *self.reboots):
            if unknown := sorted(set(interruption.cohorts) - set(names)):
                raise ValueError(f"cohorts={unknown} are not among the scenario's {names}")
        if self.duration_seconds > MAX_EVALUATION_COUNT * self.evaluation_interval_seconds:
            raise ValueError(
                f"duration_seconds={self.duration_seconds} is more than {MAX_EVALUATION_COUNT} "
                f"times evaluation_interval_seconds={self.evaluation_interval_seconds}"
            )

    def get_drift(self, time_seconds: float) -> float:
        """Return the total amount of the drifts that started before `time_seconds`."""
        if not self.drifts:
            return 0.0
        return sum(drift.amount for drift in self.drifts if drift.start_seconds < time_seconds)


def list_scenarios() -> list[str]:
    return sorted(path.stem for path in SCENARIO_DIRECTORY.glob("*.toml"))


def load_scenario(source: str | Path, assignments: Sequence[str] = ()) -> Scenario:
    """Return a shipped scenario by name or a file by path, after `dotted.key=value` assignments.

    A change of the task's or the policy's name drops the options that the file gives it.
    """
    path = Path(source)
    if source in list_scenarios():
        path = SCENARIO_DIRECTORY / f"{source}.toml"
    elif not path.exists():
        raise InputError(f"scenario must be a file or one of {list_scenarios()}, got '{source}'")
    scenario = read_toml(path, Scenario)
    changed, resets = apply_assignments(scenario, assignments), []
    if changed.task.name != scenario.task.name:
        resets.append("task.options={}")
    if changed.coordinator.policy.name != scenario.coordinator.policy.name:
        resets.append("coordinator.policy.options={}")
    if resets:
        changed = apply_assignments(scenario, [*resets, *assignments])
    check_number_bounds(msgspec.to_builtins(changed.coordinator), "coordinator.")
    return changed
