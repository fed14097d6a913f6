"""What a policy receives and returns.

A policy never reads a payload. It gives each update a few scalar weights from its header, and
maps the resulting weighted sums to the next model. Replay calls it again and expects the same
bits, so it must be a pure function of its arguments, must not modify them, and must take
reductions, matrix products and transcendental functions from `fedpace.model.arithmetic`.
"""

from dataclasses import dataclass, field
from enum import IntEnum
from typing import Any, Protocol, runtime_checkable

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedpace.model.arithmetic import Float64Array
from fedpace.model.schema import Shape, Vector

# Stored in the checkpoint of each version. A scalar is a zero-dimensional array.
PolicyState = dict[str, NDArray[Any]]


class PolicySpec(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A built-in policy's name or a `module:attribute` import path, and its keyword arguments."""

    name: str = "fedpace"  # A built-in policy or an import path. A new name drops the old options.
    options: dict[str, bool | int | float | str] = {}  # The policy's keyword arguments.


class HoldReason(IntEnum):
    """Why a policy leaves the inference weights unchanged."""

    NONE = 0
    AWAITING_REPORTS = 1  # Slow devices have not had time to report on newer weights.
    INCONCLUSIVE = 2  # The reports do not rule out that newer weights are worse.
    WORSE = 3  # The reports show that newer weights are worse.


class Pace(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """When to publish next, and how often devices may train. Logged with each version."""

    buffer_size: int
    minimum_interval_seconds: float
    maximum_interval_seconds: float
    # The update budget; see `fedpace.policy.budget`.
    minimum_gap_seconds: float = 0.0
    admission_share: float = 1.0  # Of the check-ins; above 0.
    max_delay_seconds: float = 0.0  # A longer job would exceed the staleness bound. 0: unknown.
    # The model is left unchanged because local training diverges. The status reports it.
    is_model_held: bool = False
    job_rate_per_second: float = 0.0  # The jobs that the whole fleet should start. 0: unlimited.
    deadline_seconds: float = 0.0  # How long a device should train. 0: its whole job.
    hold_reason: int = 0  # A HoldReason.
    held_seconds: float = 0.0  # The training time since the inference weights last changed.


@dataclass(frozen=True)
class UpdateBatch:
    """Headers of the updates of one version, as non-empty columns in ledger order."""

    device_index: NDArray[np.int64]  # Dense, and stable for the life of the installation.
    staleness: NDArray[np.int64]  # The current version minus the update's base version.
    sample_count: NDArray[np.int64]
    norm: Float64Array
    training_loss: Float64Array  # Of the base model; NaN where the device reported none.
    delay_seconds: Float64Array  # From the publication of the base version to the arrival.
    gap_seconds: Float64Array  # Since the device's previous base version; NaN for its first.
    work_fraction: Float64Array  # The part of the device's usual job that it did, in (0, 1].


class TrialResult(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A decided comparison of two versions' inference weights on the devices' data."""

    candidate_version: int
    baseline_version: int  # The version that was served during the trial.
    report_count: int
    candidate_loss: float
    baseline_loss: float
    standard_error: float  # Of `candidate_loss - baseline_loss`.
    is_accepted: bool
    # False: probes decided. The losses are then training losses, and 0 if `report_count` is.
    is_validation: bool = True
    slope_score: float = 0.0  # The probes' slope toward the candidate, in standard errors.


@dataclass(frozen=True)
class StepContext:
    """The current version, which the step starts from.

    A policy's version numbers and staleness omit the two versions that each abort publishes.
    """

    version: int
    elapsed_seconds: float  # Since the current version was published.
    max_staleness: int
    shapes: tuple[Shape, ...]  # Of the parameter tensors, in the order of `parameters`.
    parameters: Vector
    trials: tuple[TrialResult, ...] = ()  # The latest validation trials, oldest first.
    # Devices have been sending validation reports, so a worse version will not be served.
    is_validated: bool = False
    # The validation gate withholds new inference weights, even if no report has arrived yet.
    is_gated: bool = False
    has_hook: bool = False  # An evaluation hook scores new inference weights.
    # The running statistics of the training weights, flat.
    statistics: Vector = field(default_factory=lambda: np.zeros(0, np.float32))
    stale_count: int = 0  # All uploads that `max_staleness` has refused so far.
    # The served parameters, then their running statistics. Empty before format 3, and while a hook
    # or the validation gate selects the served version.
    served_weights: Vector = field(default_factory=lambda: np.zeros(0, np.float32))
    # The running statistics lagged the parameters before this version. A loss that was computed
    # with batch statistics does not show that. It is above `version` while they may still lag.
    statistics_version: int = 0
    # Those of the last step, served or not. They equal `parameters` at a start or a rollback.
    inference_parameters: Vector = field(default_factory=lambda: np.zeros(0, np.float32))
    # The current version at the last change of the served weights, by the gate or an operator. At
    # a start or a rollback it is -1 if `parameters` are served, else `version`. None: format 4.
    served_change_version: int | None = None
    format_version: int = 5  # The ledger's. Earlier steps must replay as they were computed.


@dataclass(frozen=True)
class StepResult:
    state: PolicyState
    parameters: Vector
    pace: Pace
    inference_parameters: Vector | None = None  # None: devices detect with `parameters`.
    # How far `inference_parameters` moved toward `parameters`. Running statistics follow it.
    inference_share: float = 1.0
    inference_statistics: Vector | None = None  # If given, `inference_share` is ignored.
    # From format 3 on, they replace the running statistics of the training weights.
    statistics: Vector | None = None
    is_probe: bool = False  # `statistics` hold for this version only.


@runtime_checkable
class Policy(Protocol):
    def initialize_state(self, context: StepContext) -> PolicyState:
        """Return the state before the first step, and after a rollback or a change of policy."""

    def get_initial_pace(self) -> Pace:
        """Return the pace that holds until the first step."""

    def compute_weights(
        self, state: PolicyState, context: StepContext, batch: UpdateBatch
    ) -> Float64Array:
        """Return one row per weighted sum and one column per update.

        Row 0 is the weight in each update's receipt. Other inputs equal, it must not increase
        with staleness.
        """

    def apply_step(
        self,
        state: PolicyState,
        context: StepContext,
        batch: UpdateBatch,
        weights: Float64Array,
        sums: Vector,
    ) -> StepResult:
        """Return the next model, given `sums[k]` = the sum of `weights[k, i] * update[i]`."""


@runtime_checkable
class ResumablePolicy(Policy, Protocol):
    """A policy whose state outlasts a change of its options, and a rollback."""

    def resume_state(self, state: PolicyState, context: StepContext) -> PolicyState:
        """Return the state after a rollback has replaced the model with `context.parameters`."""


@runtime_checkable
class ClippingPolicy(Policy, Protocol):
    """A policy that also limits the updates of the running statistics, which it does not see."""

    def compute_clipping(
        self, state: PolicyState, context: StepContext, batch: UpdateBatch
    ) -> Float64Array:
        """Return each update's multiplier, from 0 to 1."""
