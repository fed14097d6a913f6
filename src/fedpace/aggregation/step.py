"""One version: header weights, the policy step and the publication record.

The publisher, the virtual-clock simulator and replay all make the same calls:

    plan = plan_step(selection, checkpoint)
    totals = the total of sum_segments(...) over any partition of plan.rows
    publication = finish_step(plan, totals)
    record = publication.build_record(...)

The first and third raise StepFailedError; `skip_step` then records the rejections.
"""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace
from threading import current_thread, main_thread

import numpy as np
from numpy.typing import NDArray

from fedpace.aggregation.checkpoint import Checkpoint, SavedPolicy
from fedpace.aggregation.continuation import (
    get_served_change_version,
    get_served_weights,
    load_policy_state,
    mark_rollback,
    select_start,
)
from fedpace.aggregation.probes import (
    ClassSlopes,
    ProbePlan,
    ProbeSlopes,
    compute_slopes,
    has_lagging_statistics,
    insert_probe,
    plan_probes,
    remove_probe,
    restore_training,
)
from fedpace.aggregation.rounding import remove_inexact_form, select_tolerance
from fedpace.aggregation.selection import Selection
from fedpace.aggregation.served_rounding import restore_inference, round_inference
from fedpace.aggregation.statistics import (
    CLIP_RATIO,
    StatisticsPlan,
    advance_statistics,
    plan_statistics,
    store_statistics,
    update_context,
)
from fedpace.aggregation.sums import (
    FixedPointWeights,
    IntegerArray,
    quantize_by_role,
    quantize_weights,
)
from fedpace.errors import FedpaceError
from fedpace.ledger.census_updates import SKETCH_DTYPE
from fedpace.ledger.records import (
    Extent,
    Probe,
    PublicationRecord,
    StoredWeights,
    VersionEntry,
    encode_value,
)
from fedpace.ledger.rows import Rows
from fedpace.ledger.settings import MAX_UPDATES_PER_VERSION
from fedpace.ledger.step_numbers import compute_staleness
from fedpace.ledger.updates import RESOLUTION_DTYPE, Outcome, get_role_norms
from fedpace.model.arithmetic import Float64Array
from fedpace.model.compact import EXACT_TOLERANCE
from fedpace.model.schema import ModelSchema, Vector
from fedpace.policy.interface import (
    ClippingPolicy,
    Pace,
    Policy,
    PolicyState,
    StepContext,
    UpdateBatch,
)
from fedpace.policy.registry import create_policy
from fedpace.serving.census.sketch import SKETCH_SIZE


class StepFailedError(FedpaceError):
    """The policy raised an exception, or returned a non-finite or misshapen result."""


@dataclass(frozen=True)
class StepPlan:
    selection: Selection
    parent: Checkpoint
    policy: Policy
    policy_state: PolicyState
    context: StepContext
    rows: Rows  # The updates to apply, one per column of `fixed_point`.
    batch: UpdateBatch  # Without the updates from probes, as are the columns of `weights`.
    weights: Float64Array
    fixed_point: FixedPointWeights
    probes: ProbePlan
    statistics: StatisticsPlan | None = None  # None before format 3, or without statistics.

    def create_totals(self) -> IntegerArray:
        """Return zeros to which the results of `sum_segments` are added."""
        sum_length = len(self.fixed_point.integers) * self.selection.schema.size
        sketch_count = len(self.selection.find_sketched_indexes())
        return np.zeros(sum_length + sketch_count * SKETCH_SIZE, np.int64)


@dataclass(frozen=True)
class Publication:
    selection: Selection
    checkpoint: Checkpoint
    pace: Pace
    applied_weights: Float64Array
    rounding_tolerance: float = 0.0  # For `fedpace.model.compact.round_weights`.
    sketches: bytes = b""
    probe: Probe | None = None
    probe_slopes: ProbeSlopes = ()
    class_slopes: ClassSlopes = ()
    has_lagging_statistics: bool = False
    is_trial_lost: bool = False

    def encode_resolutions(self) -> bytes:
        numbers, outcomes = self.selection.numbers, self.selection.outcomes
        resolutions = np.zeros(len(numbers), RESOLUTION_DTYPE)
        resolutions["offset"], resolutions["outcome"] = numbers - numbers[0], outcomes
        resolutions["weight"][outcomes == Outcome.APPLIED] = self.applied_weights
        return resolutions.tobytes()

    def build_record(
        self,
        *,
        node: str,
        incarnation: int,
        training: StoredWeights,
        inference: StoredWeights,
        policy_state: Extent | None,
        is_policy_reset: bool = False,
    ) -> PublicationRecord:
        """Return the record to append once the checkpoint is durable at the given extents."""
        selection, applied_count = self.selection, len(self.applied_weights)
        inference = remove_inexact_form(selection.schema, self.checkpoint.inference, inference)
        # Release 0.2.0 served rounded weights. Without that form, they would be another model.
        for held in (selection.served, selection.parent.inference):
            if held is not None and held.compact and held.digest == inference.digest:
                inference = StoredWeights(inference.digest, inference.extent, held.compact)
        entry = VersionEntry(
            version=selection.parent.version + 1,
            time_seconds=selection.time_seconds,
            training=training,
            inference=inference,
            policy_state=policy_state,
            pace=self.pace,
            applied_count=applied_count,
            rejected_count=len(selection.numbers) - applied_count,
            probe=self.probe,
        )
        return PublicationRecord(
            node=node,
            incarnation=incarnation,
            parent_version=selection.parent.version,
            control_epoch=selection.control_epoch,
            entry=entry,
            first_update=int(selection.numbers[0]),
            resolutions=self.encode_resolutions(),
            is_policy_reset=is_policy_reset,
            decisions=selection.decisions,
            sketches=self.sketches,
            probe_slopes=self.probe_slopes,
            class_slopes=self.class_slopes,
            has_lagging_statistics=self.has_lagging_statistics,
            is_trial_lost=self.is_trial_lost,
            has_isolated_updates=selection.has_isolated_updates,
        )


def plan_step(selection: Selection, parent: Checkpoint) -> StepPlan:
    """Compute the weights of a selection that applies at least one update.

    A policy that cannot be imported raises InputError, which must not reject any update.
    """
    schema, settings, all_rows = selection.schema, selection.settings, selection.get_applied_rows()
    probes = plan_probes(selection, parent, all_rows)
    rows = all_rows.compress(~probes.is_probe)
    policy = create_policy(settings.policy, selection.format_version)
    parent = restore_inference(selection, remove_probe(selection, parent))
    parent = select_start(selection, parent, policy)
    parent = restore_training(probes, selection, parent, policy)
    context = StepContext(
        version=selection.get_step_number(selection.parent.version),
        elapsed_seconds=selection.time_seconds - selection.parent.time_seconds,
        max_staleness=settings.max_staleness,
        shapes=schema.parameter_shapes,
        parameters=parent.training[_get_parameter_index(schema)].copy(),
        inference_parameters=parent.inference[_get_parameter_index(schema)].copy(),
        trials=selection.list_policy_trials(),
        is_validated=selection.is_validated,
        is_gated=selection.is_gated,
        stale_count=selection.stale_count,
        served_weights=_flatten_served_weights(selection, parent),
        served_change_version=get_served_change_version(selection, parent),
        format_version=selection.format_version,
        has_hook=bool(settings.evaluation.hook),
        statistics=parent.training[schema.get_mask("statistic", "variance")],
    )
    entries = parent.policy.state if parent.policy and not parent.policy.is_rolled_back else {}
    context = update_context(entries, context)
    parameter_norms, statistic_norms = get_role_norms(rows)
    batch = UpdateBatch(
        device_index=rows["device_index"].astype(np.int64),
        staleness=compute_staleness(
            selection.copied_versions, selection.parent.version, rows["base_version"]
        ),
        sample_count=rows["sample_count"].astype(np.int64),
        # Where devices only adapt the statistics, those norms are the policy's only evidence.
        norm=(parameter_norms if parameter_norms.any() else statistic_norms).copy(),
        training_loss=rows["training_loss"].copy(),
        delay_seconds=rows["delay_seconds"].copy(),
        gap_seconds=rows["gap_seconds"].copy(),
        work_fraction=rows["work_fraction"].astype(np.float64),
    )
    if not len(rows):
        weights = np.zeros((1, 0))
        fixed_point = _quantize_rows(schema, all_rows, probes, weights, None)
        return StepPlan(
            selection, parent, policy, {}, context, all_rows, batch, weights, fixed_point, probes
        )
    with _report_policy_failure():
        state = load_policy_state(parent.policy, policy, context)
        weights = np.asarray(policy.compute_weights(state, context, batch), np.float64)
        _check_array("weights", weights.astype(np.float32), (max(1, len(weights)), len(rows)))
        all_weights, statistics = weights, None
        if _has_statistics(schema):
            if isinstance(policy, ClippingPolicy):
                parameter_batch = replace(batch, norm=parameter_norms)
                clipping = policy.compute_clipping(state, context, parameter_batch)
            else:
                clipping = _compute_clipping(parameter_norms)
            if selection.format_version >= 3:
                statistics = plan_statistics(entries, context, batch, clipping, statistic_norms)
            else:
                # Dividing by 1 + staleness keeps the updates in flight from overshooting together.
                all_weights = np.vstack([weights, clipping / (len(rows) * (1 + batch.staleness))])
    if selection.format_version >= 3:
        fixed_point = _quantize_rows(schema, all_rows, probes, weights, statistics)
    else:
        fixed_point = quantize_weights(all_weights, parameter_norms)
    return StepPlan(
        selection,
        parent,
        policy,
        state,
        context,
        all_rows,
        batch,
        weights,
        fixed_point,
        probes,
        statistics,
    )


def _quantize_rows(
    schema: ModelSchema,
    rows: Rows,
    probes: ProbePlan,
    weights: Float64Array,
    statistics: StatisticsPlan | None,
) -> FixedPointWeights:
    """The sums are the policy's, then the trial's, then the statistics'."""
    parameter_norms, statistic_norms = get_role_norms(rows)
    weights = np.vstack([probes.expand_weights(weights), probes.build_rows()])
    statistic_weights = probes.expand_weights(statistics.weights) if statistics else None
    return quantize_by_role(schema, weights, parameter_norms, statistic_weights, statistic_norms)


def finish_step(plan: StepPlan, totals: IntegerArray) -> Publication:
    schema, row_count = plan.selection.schema, len(plan.fixed_point.integers)
    totals, sketches = np.split(totals, [row_count * schema.size])
    sums = plan.fixed_point.scale_totals(totals.reshape(row_count, schema.size))
    selection, probes = plan.selection, plan.probes
    checkpoint, pace, tolerance = replace(plan.parent, served=None), selection.parent.pace, 0.0
    if len(plan.batch.norm):
        checkpoint, pace, tolerance = _run_policy(plan, sums)
    checkpoint = round_inference(selection, plan.parent, checkpoint)
    checkpoint, probe = insert_probe(probes, selection, checkpoint)
    if probe:  # Rounding could differ by more than the trial's two models.
        tolerance = 0.0
    if selection.settings.scheduling.is_inference_rounded:
        tolerance = max(tolerance, EXACT_TOLERANCE)
    return Publication(
        selection,
        checkpoint,
        pace,
        probes.expand_weights(plan.weights[0]),
        tolerance,
        _encode_sketches(selection, sketches),
        probe,
        *compute_slopes(probes, selection, sums[len(plan.weights) :]),
        has_lagging_statistics(selection, plan.context),
        probes.is_trial_lost,
    )


def _run_policy(plan: StepPlan, sums: Vector) -> tuple[Checkpoint, Pace, float]:
    """Return the next checkpoint, its pace and its rounding tolerance."""
    schema, training = plan.selection.schema, plan.parent.training.copy()
    with _report_policy_failure():
        is_statistic = schema.get_mask("statistic", "variance")
        if plan.statistics:
            is_variance = schema.get_mask("variance")[is_statistic]
            training[is_statistic], statistics_state = advance_statistics(
                plan.statistics, plan.context, sums[-1, is_statistic], is_variance
            )
        elif _has_statistics(schema):
            training[is_statistic] += sums[-1, is_statistic]
            training[schema.get_mask("variance") & (training < 0)] = 0
        parameter_sums = np.ascontiguousarray(
            sums[: len(plan.weights), _get_parameter_index(schema)]
        )
        result = plan.policy.apply_step(
            plan.policy_state, plan.context, plan.batch, plan.weights, parameter_sums
        )
        entries = PolicyState()
        if plan.statistics:
            values = training[is_statistic]
            entries = store_statistics(plan.statistics, statistics_state, values, result)
            if result.statistics is not None:
                training[is_statistic] = result.statistics
        inference = training = _insert_parameters(schema, training, result.parameters)
        if result.inference_parameters is not None:
            if _has_statistics(schema):
                # Statistics must match the parameters, so they are averaged at the same rate.
                previous, share = plan.parent.inference, result.inference_share
                if plan.statistics and not (parameter_sums.any() or result.pace.is_model_held):
                    share = max(share, plan.statistics.period_share)  # The parameters are frozen.
                inference = previous + np.float32(share) * (training - previous)
                if result.inference_statistics is not None:
                    inference[is_statistic] = result.inference_statistics
            inference = _insert_parameters(schema, inference, result.inference_parameters)
        state = {name: np.asarray(array) for name, array in result.state.items()}
        state |= entries
        encode_value(list(state))  # The checkpoint must be able to store the keys.
        for name, array in state.items():
            if plan.selection.format_version >= 3 and not isinstance(name, str):
                raise TypeError(f"the keys of the state must be strings, got {name!r}")
            _check_array(f"state[{name!r}]", array, array.shape)
        encode_value(pace := normalize_pace(result.pace))  # An integer can be too large for it.
    if plan.selection.format_version >= 5:
        is_shared, training = inference is training, _keep_signs(plan.parent.training, training)
        inference = training if is_shared else _keep_signs(plan.parent.inference, inference)
    saved = SavedPolicy(plan.selection.settings.policy, state)
    checkpoint, tolerance = Checkpoint(training, inference, saved), 0.0
    if plan.selection.settings.scheduling.compact_transfers:
        tolerance = select_tolerance(
            plan.selection, plan.parent, training, plan.batch, plan.weights, sums
        )
    return checkpoint, pace, tolerance


def _keep_signs(previous: Vector, vector: Vector) -> Vector:
    """Return `vector` with the previous bits of unchanged values. Adding 0 turns -0.0 into 0.0."""
    return np.where(vector == previous, previous, vector)


def skip_step(selection: Selection, parent: Checkpoint) -> Publication:
    """Republish the parent's model, and reject with STEP_FAILED whatever was to be applied.

    A failure also drops the policy state, which could otherwise make every later step fail.
    """
    is_failed = selection.outcomes == Outcome.APPLIED
    outcomes = np.where(is_failed, Outcome.STEP_FAILED, selection.outcomes).astype(np.uint8)
    parent = remove_probe(selection, parent)
    parent = replace(parent, inference=get_served_weights(parent), served=None)
    checkpoint = (
        replace(parent, policy=None) if is_failed.any() else mark_rollback(selection, parent)
    )
    return Publication(
        replace(selection, outcomes=outcomes), checkpoint, selection.parent.pace, np.empty(0)
    )


def _encode_sketches(selection: Selection, values: IntegerArray) -> bytes:
    numbers = selection.numbers[selection.outcomes == Outcome.APPLIED]
    sketches = np.zeros(len(indexes := selection.find_sketched_indexes()), SKETCH_DTYPE)
    sketches["offset"] = numbers[indexes] - selection.numbers[0]
    sketches["sketch"] = values.reshape(len(indexes), SKETCH_SIZE)
    return sketches.tobytes()


def _flatten_served_weights(selection: Selection, parent: Checkpoint) -> Vector:
    if selection.served is None:
        return np.zeros(0, np.float32)
    schema, served = selection.schema, get_served_weights(parent)
    indexes = _get_parameter_index(schema), schema.get_mask("statistic", "variance")
    return np.concatenate([served[index] for index in indexes])


def _get_parameter_index(schema: ModelSchema) -> slice | NDArray[np.bool_]:
    if len(schema.parameter_shapes) == len(schema.tensors):
        return slice(None)
    return schema.get_mask("parameter")


def _has_statistics(schema: ModelSchema) -> bool:
    return any(tensor.role in ("statistic", "variance") for tensor in schema.tensors)


def _compute_clipping(norms: Float64Array) -> Float64Array:
    """Statistics bypass the policy's clipping, so one faulty device could otherwise set them."""
    limit = CLIP_RATIO * np.median(norms[norms > 0]) if norms.any() else 1.0
    return np.asarray(limit / np.maximum(norms, limit))


def _insert_parameters(schema: ModelSchema, vector: Vector, parameters: Vector) -> Vector:
    vector = vector.copy()
    vector[_get_parameter_index(schema)] = parameters
    _check_array("model", vector, (schema.size,))
    return vector


def normalize_pace(pace: Pace) -> Pace:
    """Return `pace` with Python numbers in its fields, which a record can store."""
    values = {name: getattr(pace, name) for name in Pace.__struct_fields__}
    _check_array("pace", np.array(list(values.values()), np.float64), (len(values),))
    values["buffer_size"] = min(max(pace.buffer_size, 0), MAX_UPDATES_PER_VERSION)
    return Pace(**{name: Pace.__annotations__[name](value) for name, value in values.items()})


def _check_array(name: str, array: Float64Array | Vector, shape: tuple[int, ...]) -> None:
    if array.shape != shape:
        raise ValueError(f"{name} must have shape={shape}, got {array.shape}")
    if not np.isfinite(array).all():
        raise ValueError(f"{name} has a non-finite value")


@contextmanager
def _report_policy_failure() -> Iterator[None]:
    try:
        with np.errstate(all="ignore"):
            yield
    except MemoryError:
        raise  # Not a property of the updates: another attempt may succeed.
    except (Exception, SystemExit, KeyboardInterrupt, asyncio.CancelledError) as error:
        # Ctrl-C reaches only the main thread, in which no node runs a custom policy.
        if isinstance(error, KeyboardInterrupt) and current_thread() is main_thread():
            raise
        raise StepFailedError(f"the policy step failed: {error!r}") from error
