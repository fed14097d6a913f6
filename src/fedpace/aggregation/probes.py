"""A step's part in a trial of probes. The policy sees neither their weights nor their updates.

A probe is a version whose training weights lie between the served weights and the candidate. The
policy's own weights wait in the checkpoint meanwhile. An update from a probe is applied with the
weight 0, and a further row of the sums yields its slope toward the candidate. The
ordinary updates of slow devices yield slopes too, which say whether to wait for their probes.
"""

from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from fedpace.aggregation.checkpoint import Checkpoint
from fedpace.aggregation.selection import Selection
from fedpace.ledger.records import Probe, StoredWeights
from fedpace.ledger.rows import Rows
from fedpace.ledger.updates import get_role_norms
from fedpace.model.arithmetic import Float64Array, compute_dot
from fedpace.model.encoding import round_vector
from fedpace.model.schema import Vector
from fedpace.policy.interface import Policy, ResumablePolicy, StepContext
from fedpace.serving.state import PROBE_POSITIONS, SlowClasses

ProbeSlopes = tuple[tuple[int, float | None], ...]
ClassSlopes = tuple[tuple[int, int, float], ...]

_TRAINING_KEY = "fedpace.probes.training"
# Each row of the sums takes 8 bytes per value on every holder. Further probes yield only a loss.
_MAX_ROW_VALUE_COUNT, _ROW_COUNT_RANGE = 1 << 21, (4, 64)
_MIN_NORM = 1e-30
_MAX_AVERAGING_COUNT = 256  # Versions.
# The default policy averages over 8% of its age, so a fifth of it leaves a tenth of an old lag.
_VERSIONS_PER_AVERAGED = 5


@dataclass(frozen=True)
class ProbePlan:
    is_probe: NDArray[np.bool_]  # For each applied update.
    measured_indexes: NDArray[np.int64]  # The probes that have a row of the sums.
    class_rows: dict[int, Float64Array]  # Of the slow classes: the weights of a mean direction.
    trial_weights: dict[bytes, Vector]  # By digest, which the trial's two models can share.
    is_trial_lost: bool = False

    def expand_weights(self, weights: Float64Array) -> Float64Array:
        """Insert the probes' columns into the weights of the other updates."""
        expanded = np.zeros((*weights.shape[:-1], len(self.is_probe)))
        expanded[..., ~self.is_probe] = weights
        return expanded

    def build_rows(self) -> Float64Array:
        rows = np.equal.outer(self.measured_indexes, np.arange(len(self.is_probe)))
        return np.vstack([rows, *self.class_rows.values()], dtype=np.float64)


def plan_probes(selection: Selection, parent: Checkpoint, rows: Rows) -> ProbePlan:
    """`rows` are the applied updates."""
    probes, trial = selection.base_probes, selection.probe_trial
    is_probe = np.isin(rows["base_version"], list(probes))
    is_lost = any(
        item.digest not in parent.trial_weights for item in selection.list_trial_weights()
    )
    if trial is None or is_lost:
        return ProbePlan(is_probe, np.zeros(0, np.int64), {}, {}, is_lost)
    versions = [version for version, probe in probes.items() if probe.trial == trial.number]
    lower, upper = _ROW_COUNT_RANGE
    row_count = min(max(_MAX_ROW_VALUE_COUNT // selection.schema.size, lower), upper)
    return ProbePlan(
        is_probe,
        np.flatnonzero(np.isin(rows["base_version"], versions))[:row_count],
        _build_class_rows(trial.slow_classes, rows, ~is_probe) if trial.slow_classes else {},
        {
            item.digest: _decode_weights(selection, item, parent.trial_weights[item.digest])
            for item in selection.list_trial_weights()
        },
    )


def _decode_weights(selection: Selection, stored: StoredWeights, weights: Vector) -> Vector:
    """Return what devices predict with. Release 0.2.0 served a compact form that is not exact."""
    compact = stored.compact
    return round_vector(selection.schema, weights, compact.encoding) if compact else weights


def _get_trial_models(plan: ProbePlan, selection: Selection) -> list[Vector]:
    """Return the served weights and the candidate."""
    return [plan.trial_weights[item.digest] for item in selection.list_trial_weights()]


def _build_class_rows(
    classes: SlowClasses, rows: Rows, is_ordinary: NDArray[np.bool_]
) -> dict[int, Float64Array]:
    norms, delays = get_role_norms(rows)[0], rows["delay_seconds"]
    masks = (
        is_ordinary
        & (norms > _MIN_NORM)
        & np.array(
            [
                (classes.medium_delay_seconds <= delays) & (delays <= classes.slow_delay_seconds),
                classes.slow_delay_seconds <= delays,
                ~(rows["gap_seconds"] < classes.long_gap_seconds),  # A first update has no gap.
            ]
        )
    )
    return {
        index: mask / (count * np.maximum(norms, _MIN_NORM))
        for index, mask in enumerate(masks)
        if (count := np.count_nonzero(mask))
    }


def compute_slopes(
    plan: ProbePlan, selection: Selection, sums: Vector
) -> tuple[ProbeSlopes, ClassSlopes]:
    """Return the fields of the record. `sums` start with those of `ProbePlan.build_rows`."""
    slopes = []
    if row_count := len(plan.measured_indexes) + len(plan.class_rows):
        served, candidate = _get_trial_models(plan, selection)
        is_parameter = selection.schema.get_mask("parameter")
        direction = np.subtract(served, candidate, dtype=np.float64)[is_parameter]
        slopes = [compute_dot(row[is_parameter], direction) for row in sums[:row_count]]
    by_index = dict(zip(plan.measured_indexes.tolist(), slopes, strict=False))
    classes = zip(plan.class_rows.items(), slopes[len(by_index) :], strict=True)
    return (
        tuple((index, by_index.get(index)) for index in np.flatnonzero(plan.is_probe).tolist()),
        tuple((index, int(np.count_nonzero(row)), slope) for (index, row), slope in classes),
    )


def has_lagging_statistics(selection: Selection, context: StepContext) -> bool:
    """Neither slopes nor losses in training mode show a lag, which an average keeps for a while."""
    version = context.statistics_version
    averaging_count = min(version // _VERSIONS_PER_AVERAGED, _MAX_AVERAGING_COUNT)
    return selection.can_probe and context.version < version + averaging_count


def remove_probe(selection: Selection, parent: Checkpoint) -> Checkpoint:
    """Return `parent` with the policy's training weights, unless a rollback has replaced them."""
    if parent.policy is None or _TRAINING_KEY not in parent.policy.state:
        return parent
    state = dict(parent.policy.state)
    hidden = state.pop(_TRAINING_KEY)
    training = hidden if selection.parent.probe else parent.training
    return replace(parent, training=training, policy=replace(parent.policy, state=state))


def restore_training(
    plan: ProbePlan, selection: Selection, parent: Checkpoint, policy: Policy
) -> Checkpoint:
    """Return the served weights if the gate has found that training diverged, as for a rollback."""
    trial, saved = selection.probe_trial, parent.policy
    if not (trial and trial.should_restore and saved and isinstance(policy, ResumablePolicy)):
        return parent
    served = plan.trial_weights.get(trial.served.digest)
    return (
        parent
        if served is None
        else Checkpoint(served, served, replace(saved, is_rolled_back=True))
    )


def insert_probe(
    plan: ProbePlan, selection: Selection, checkpoint: Checkpoint
) -> tuple[Checkpoint, Probe | None]:
    """Return `checkpoint` with the training weights of a probe, if the gate has asked for one."""
    trial, policy = selection.probe_trial, checkpoint.policy
    checkpoint = replace(checkpoint, trial_weights=plan.trial_weights)
    if trial is None or trial.next_arm is None or policy is None or plan.is_trial_lost:
        return checkpoint, None
    served, candidate = _get_trial_models(plan, selection)
    position = np.float32(PROBE_POSITIONS[trial.next_arm])
    # A value that is equal in both keeps its bits.
    training = np.where(served == candidate, served, (1 - position) * served + position * candidate)
    policy = replace(policy, state=policy.state | {_TRAINING_KEY: checkpoint.training})
    return replace(checkpoint, training=training, policy=policy), Probe(
        trial.number, trial.next_arm
    )
