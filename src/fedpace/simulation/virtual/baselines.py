"""Published policies that only the simulator offers.

They need something that the coordinator does not have: a count of running jobs, a cached update
per device, or weights that grow with staleness.
"""

import math
from collections.abc import Sequence
from typing import Annotated, Literal, NamedTuple

import msgspec
import numpy as np

from fedpace.files.toml_files import convert_value
from fedpace.ledger.settings import Settings
from fedpace.model.arithmetic import Float64Array, sum_values
from fedpace.model.encoding import round_vector
from fedpace.model.schema import Vector
from fedpace.policy.fedbuff import FedBuff
from fedpace.policy.interface import PolicySpec, PolicyState, StepContext, StepResult, UpdateBatch
from fedpace.simulation.scenario import Scenario
from fedpace.simulation.tasks.interface import LocalUpdate, Task, TrainingJob


class LimitedFedBuff(FedBuff, frozen=True, kw_only=True):
    """FedBuff as Papaya (Huba et al., 2022) runs it: at most this share of the fleet has a job."""

    concurrency_share: Annotated[float, msgspec.Meta(gt=0, le=1)] = 1.0


class SynchronousFedAdam(FedBuff, frozen=True, kw_only=True):
    """FedAdam (Reddi et al., 2021) in rounds, on the mean update weighted by sample count.

    A round ends at `buffer_size` updates or after `maximum_interval_seconds`, and later updates
    are refused. Up to `over_selection * buffer_size` of the round's jobs run at a time.
    """

    optimizer: Literal["sgd", "adam", "orthogonal"] = "adam"
    over_selection: Annotated[float, msgspec.Meta(ge=1, le=1e9)] = 1.3

    def compute_weights(
        self, state: PolicyState, context: StepContext, batch: UpdateBatch
    ) -> Float64Array:
        return np.array([batch.sample_count / sum_values(batch.sample_count)])


class FedStaleWeight(FedBuff, frozen=True, kw_only=True):
    """FedStaleWeight (Ma et al., 2024): weights follow how rarely a device contributes.

    An update's weight is proportional to 1 + buffer_size * its device's mean staleness so far.
    """

    def initialize_state(self, context: StepContext) -> PolicyState:
        return super().initialize_state(context) | {"staleness_totals": np.zeros((0, 2))}

    def compute_weights(
        self, state: PolicyState, context: StepContext, batch: UpdateBatch
    ) -> Float64Array:
        staleness_sums, counts = _add_staleness(state, batch)[batch.device_index].T
        weights = 1 + self.buffer_size * staleness_sums / counts
        return np.array([weights / sum_values(weights)])

    def apply_step(
        self,
        state: PolicyState,
        context: StepContext,
        batch: UpdateBatch,
        weights: Float64Array,
        sums: Vector,
    ) -> StepResult:
        state = state | {"staleness_totals": _add_staleness(state, batch)}
        return self.apply_direction(state, context, sums[0])


def _add_staleness(state: PolicyState, batch: UpdateBatch) -> Float64Array:
    """Return each device's sum and count of staleness values, including those of `batch`."""
    previous = state["staleness_totals"]
    totals = np.zeros((max(len(previous), int(batch.device_index.max()) + 1), 2))
    totals[: len(previous)] = previous
    np.add.at(totals[:, 0], batch.device_index, batch.staleness)
    np.add.at(totals[:, 1], batch.device_index, 1)
    return totals


class Ca2fl(FedBuff, frozen=True, kw_only=True):
    """CA2FL (Wang et al., 2024), with h the cache of each device's previous update:

    direction = the mean of h over the devices seen so far + the buffer mean of (update - h).
    CachedDifferenceTask holds h and uploads `update - h`, so only the total of h is state here.
    """

    def initialize_state(self, context: StepContext) -> PolicyState:
        cache = {"cache_total": np.zeros_like(context.parameters), "cache_count": np.array(0)}
        return super().initialize_state(context) | cache

    def compute_weights(
        self, state: PolicyState, context: StepContext, batch: UpdateBatch
    ) -> Float64Array:
        return np.full((1, len(batch.staleness)), 1 / len(batch.staleness))

    def apply_step(
        self,
        state: PolicyState,
        context: StepContext,
        batch: UpdateBatch,
        weights: Float64Array,
        sums: Vector,
    ) -> StepResult:
        total, count = state["cache_total"], int(state["cache_count"])
        state = state | {
            "cache_total": total + len(batch.staleness) * sums[0],
            "cache_count": np.array(count + np.isnan(batch.gap_seconds).sum()),
        }
        return self.apply_direction(state, context, total / max(1, count) + sums[0])


class CachedDifferenceTask:
    """Subtracts each device's previous update. The engine trains accepted jobs only, in order."""

    def __init__(self, task: Task) -> None:
        self._task, self.schema, self.classes = task, task.schema, task.classes
        self.create_weights, self.evaluate = task.create_weights, task.evaluate
        self._cache: dict[int, Vector] = {}

    def train(self, jobs: Sequence[TrainingJob]) -> list[LocalUpdate]:
        differences = []
        for job, update in zip(jobs, self._task.train(jobs), strict=True):
            difference = update.delta - self._cache.get(job.device_index, np.float32(0))
            if np.isfinite(difference).all():
                # The cache must match the total that the policy builds from the decoded uploads.
                error = round_vector(self.schema, difference, job.upload_encoding) - difference
                self._cache[job.device_index] = update.delta + error
            differences.append(update._replace(delta=difference))
        return differences


SIMULATOR_POLICIES: dict[str, type[FedBuff]] = {
    "limited_fedbuff": LimitedFedBuff,
    "synchronous": SynchronousFedAdam,
    "fedstaleweight": FedStaleWeight,
    "ca2fl": Ca2fl,
}


class PreparedPolicy(NamedTuple):
    settings: Settings
    training_task: Task
    concurrency_limit: float
    # False if training a job that is then refused would change later results.
    can_train_ahead: bool = True


def prepare_policy(scenario: Scenario, task: Task) -> PreparedPolicy:
    """Return what the engine needs to run the scenario's policy, simulator-only or not."""
    settings, spec, limit = scenario.coordinator, scenario.coordinator.policy, math.inf
    policy_type = SIMULATOR_POLICIES.get(spec.name)
    if policy_type is None:
        return PreparedPolicy(settings, task, limit)
    import_path = f"{__name__}:{policy_type.__name__}"
    settings = msgspec.structs.replace(settings, policy=PolicySpec(import_path, spec.options))
    match convert_value(spec.options, policy_type, source=f"options of policy {spec.name!r}"):
        case LimitedFedBuff() as policy:
            limit = policy.concurrency_share * scenario.device_count
        case SynchronousFedAdam() as policy:
            settings = msgspec.structs.replace(settings, max_staleness=0)
            limit = policy.over_selection * policy.buffer_size
        case Ca2fl():
            return PreparedPolicy(
                settings, CachedDifferenceTask(task), limit, can_train_ahead=False
            )
    return PreparedPolicy(settings, task, limit)
