"""`fedpace-3`: a preconditioned, delay-corrected step, whose results are served on evidence."""

import math
from dataclasses import dataclass, replace

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedpace.model.arithmetic import Float64Array, sum_values
from fedpace.model.schema import Vector
from fedpace.policy.history import sum_base_offsets
from fedpace.policy.interface import PolicyState, StepContext, StepResult, UpdateBatch
from fedpace.policy.parts import load_part, store_part
from fedpace.released.policies.fedpace_3 import active_timing as timing
from fedpace.released.policies.fedpace_3 import (
    backlog,
    layout,
    majority,
    optimizer,
    progress,
    rate,
    reports,
    scheduling,
    serving,
    signals,
    step_ceiling,
    step_floor,
    weighting,
)
from fedpace.released.policies.fedpace_3.optimizer import OptimizerState, WeightedUpdates
from fedpace.released.policies.fedpace_3.options import PolicyOptions

# The baseline period moves the training weights by about this share of its mean update.
_BASELINE_RATE = 0.1
_MAX_RESTART_COUNT = 2  # From then on, no improvement lifts the limit on the step size.
_MIN_WORK_FRACTION = 1 / 32  # The weight of a smaller job falls with its work.


@dataclass(frozen=True)
class _State:
    optimizer: OptimizerState
    is_tensor_trained: NDArray[np.bool_]
    floor: step_floor.FloorState
    serving: serving.ServingState
    reports: reports.ReportTable
    backlog: backlog.BacklogState

    @classmethod
    def load(cls, state: PolicyState) -> "_State":
        return cls(
            OptimizerState.load(state),
            state["is_tensor_trained"],
            load_part(state, "floor", step_floor.FloorState),
            load_part(state, "serving", serving.ServingState),
            load_part(state, "reports", reports.ReportTable),
            load_part(state, "backlog", backlog.BacklogState),
        )

    def store(self) -> PolicyState:
        return {
            **self.optimizer.store(),
            "is_tensor_trained": self.is_tensor_trained,
            **store_part("floor", self.floor),
            **store_part("serving", self.serving),
            **store_part("reports", self.reports),
            **store_part("backlog", self.backlog),
        }


class DefaultPolicy(PolicyOptions, frozen=True):
    def initialize_state(self, context: StepContext) -> PolicyState:
        is_trained = np.zeros(len(context.shapes), np.bool_)
        # A later version has been trained, and large steps would set its training back.
        has_full_rate = context.version == 0 and (self.divergence_guard or self.untrained_start)
        saved = _State(
            optimizer.initialize_optimizer(
                context.parameters,
                layout.create_layout(context.shapes, tuple(is_trained)),
                is_untrained=has_full_rate,
            ),
            is_trained,
            step_floor.initialize_floor(),
            serving.initialize_serving(context),
            reports.initialize_reports(),
            backlog.initialize_backlog(),
        )
        return saved.store() | timing.initialize_timing()

    def resume_state(self, state: PolicyState, context: StepContext) -> PolicyState:
        saved = _State.load(state)
        resumed = optimizer.resume_optimizer(saved.optimizer, context.parameters)
        # The rollback may have undone the only update of a frozen value.
        model = resumed.model._replace(is_updated=np.zeros_like(resumed.model.is_updated))
        saved = replace(
            saved,
            optimizer=replace(resumed, model=model),
            serving=serving.resume_serving(saved.serving, context),
            reports=reports.regroup_reports(saved.reports, {}),
            backlog=backlog.initialize_backlog(),
        )
        return saved.store() | timing.resume_timing(state)

    def compute_weights(
        self, state: PolicyState, context: StepContext, batch: UpdateBatch
    ) -> Float64Array:
        saved = _State.load(state)
        factors = _compute_weighting(saved, context, batch)
        rows = signals.build_weight_rows(context, batch, factors)
        rows[signals.MEAN] *= backlog.compute_multiplier(
            saved.backlog, context, batch, factors, self.admitted_delay_seconds
        )
        has_loss = np.isfinite(batch.training_loss)
        if has_loss.all() or not self._is_guarded(saved, context):
            return rows
        masks = serving.build_group_masks(saved.serving, context, batch) & ~has_loss
        return np.vstack([rows, masks * weighting.compute_device_weights(factors, batch)])

    def compute_clipping(
        self, state: PolicyState, context: StepContext, batch: UpdateBatch
    ) -> Float64Array:
        saved = _State.load(state)
        discount = weighting.compute_discount(batch, saved.optimizer.rate.age)
        # An update from a probe measures the statistics of the served parameters.
        is_probe = serving.find_probe_updates(saved.serving, context, batch)
        return _compute_weighting(saved, context, batch).clipping * discount * ~is_probe

    def apply_step(
        self,
        state: PolicyState,
        context: StepContext,
        batch: UpdateBatch,
        weights: Float64Array,
        sums: Vector,
    ) -> StepResult:
        saved = _State.load(state)
        factors = _compute_weighting(saved, context, batch)
        is_guarded = self._is_guarded(saved, context)
        if len(saved.serving.training):
            context = replace(context, parameters=saved.serving.training)
        weights, group_weights = np.split(weights, [signals.ROW_COUNT])
        sums, group_sums = np.split(sums, [signals.ROW_COUNT])
        offsets = _sum_offsets(state, saved.serving, context, batch, weights[:2], sums[0])
        updates = WeightedUpdates(factors, weights, sums, offsets)
        multiplier = backlog.compute_multiplier(
            saved.backlog, context, batch, factors, self.admitted_delay_seconds
        )
        deferred, updates = backlog.advance_backlog(
            saved.backlog, context, batch, updates, multiplier
        )
        saved = replace(saved, backlog=deferred)
        saved, parameters, share = self._train_model(saved, context, batch, updates)

        gate = serving.advance_clock(saved.serving, context, batch, self.admitted_delay_seconds)
        if is_guarded:
            gate = serving.end_bypass(gate, context)
            masks = serving.build_group_masks(gate, context, batch)
            table = reports.record_headers(saved.reports, batch, masks)
            if len(group_weights):
                table = reports.record_sums(table, group_weights, group_sums)
            saved = replace(saved, serving=gate, reports=table)
            saved, parameters, is_restored = self._select_weights(saved, context, parameters)
        else:
            gate = serving.bypass_serving(gate, context)
            saved = replace(saved, serving=gate, reports=reports.initialize_reports())

        mean = scheduling.Signals(weights[signals.MEAN], sums[signals.MEAN])
        entries, pace = timing.advance_timing(state, context, batch, mean, self)
        entries |= saved.store()
        # The baseline's versions count as one base model. Their tiny steps would fit any curvature.
        if not serving.is_baseline_period(saved.serving, context):
            entries |= optimizer.advance_snapshots(state, context)
        if not is_guarded:
            return StepResult(entries, parameters, pace, saved.optimizer.model.average, share)
        pace = msgspec.structs.replace(
            pace,
            hold_reason=int(saved.serving.hold_reason),
            held_seconds=saved.serving.held_seconds,
        )
        served, statistics = np.split(saved.serving.served, [len(parameters)])
        is_probe = bool(len(saved.serving.training))
        return StepResult(
            entries,
            parameters,
            pace,
            served,
            inference_statistics=statistics,
            statistics=statistics if is_restored or is_probe else None,
            is_probe=is_probe and not is_restored,
        )

    def _is_guarded(self, saved: _State, context: StepContext) -> bool:
        """Return whether the policy itself must protect the served model."""
        is_untrained = (
            self.untrained_start
            and not saved.serving.first_version
            and saved.serving.age_seconds < self.admitted_delay_seconds
        )
        is_protected = context.is_validated or context.is_gated or context.has_hook
        return self.divergence_guard and not (is_protected or is_untrained)

    def _train_model(
        self, saved: _State, context: StepContext, batch: UpdateBatch, updates: WeightedUpdates
    ) -> tuple[_State, Vector, float]:
        """Return the state, the training parameters, and their share of the average."""
        state, mean_update = saved.optimizer, updates.sums[signals.MEAN]
        state = replace(
            state,
            weighting=updates.factors.state,
            progress=progress.advance_progress(state.progress, context, batch),
        )
        if saved.serving.restart_count >= _MAX_RESTART_COUNT:
            state = replace(state, progress=progress.initialize_progress())
        if not mean_update.any():
            return replace(saved, optimizer=state), context.parameters, 0.0
        was_trained = saved.is_tensor_trained
        is_trained = layout.find_trained_tensors(
            context, mean_update, was_trained, state.rate.update_size
        )
        is_decayed = layout.expand_tensor_flags(context.shapes, ~is_trained) & (mean_update != 0)
        if is_decayed.any():
            updates = updates._replace(sums=np.where(is_decayed, np.float32(0), updates.sums))
        trained = layout.create_layout(context.shapes, tuple(is_trained))
        if (is_trained != was_trained).any():
            previous = layout.create_layout(context.shapes, tuple(was_trained))
            state = replace(state, blocks=layout.transfer_blocks(state.blocks, previous, trained))
        if self._is_guarded(saved, context) and serving.is_baseline_period(saved.serving, context):
            mask = serving.build_group_masks(saved.serving, context, batch)[reports.REFERENCE]
            period_share = min(1.0, np.count_nonzero(mask) / serving.BASELINE_REPORT_COUNT)
            step = np.float32(_BASELINE_RATE * period_share) * mean_update
            state = replace(state, rate=rate.advance_warm_up(state.rate))
        else:
            is_updated = state.model.is_updated | (mean_update != 0)
            weight_size = layout.compute_step_scale(context.shapes, state.model.average, is_updated)
            state, step, has_drifted = optimizer.compute_step(
                state,
                context,
                updates,
                trained,
                weight_size=weight_size,
                learning_rate=self.learning_rate,
            )
            typical_norm = updates.factors.typical_norm
            step = step_ceiling.apply_step_ceiling(state, trained, step, typical_norm)
            saved = replace(
                saved, floor=step_floor.advance_floor(saved.floor, state, batch, updates)
            )
            state, step = step_floor.apply_step_floor(
                state,
                updates,
                step,
                weight_size=weight_size,
                learning_rate=self.learning_rate,
                floor=saved.floor,
            )
            if has_drifted:
                state = optimizer.restart_after_drift(state)
        state, parameters, share = optimizer.move_model(state, context, updates, step)
        if is_decayed.any():
            plain_step = mean_update / np.float32(1 + state.weighting.mean_staleness)
            parameters = np.where(is_decayed, parameters + plain_step, parameters)
            average = np.where(is_decayed, parameters, state.model.average)
            state = replace(state, model=state.model._replace(average=average))
        return replace(saved, optimizer=state, is_tensor_trained=is_trained), parameters, share

    def _select_weights(
        self, saved: _State, context: StepContext, parameters: Vector
    ) -> tuple[_State, Vector, bool]:
        """Return the state, the parameters to publish, and whether training was restored."""
        state = saved.optimizer
        gate, table, verdict = serving.advance_windows(
            saved.serving,
            saved.reports,
            context,
            admitted_delay_seconds=self.admitted_delay_seconds,
            averaging_window=rate.compute_averaging_window(
                state.rate, state.weighting.mean_staleness
            ),
        )
        is_restored = verdict is not None and verdict.is_training_damaged
        if verdict and verdict.is_better:
            state = replace(state, progress=state.progress._replace(has_improved=1.0))
            if rate.is_annealed(state.rate) and majority.has_served_loss_jumped(saved.reports):
                state = replace(state, rate=rate.restart_rate(state.rate))
        elif is_restored:
            # Training returns to the served weights, with the small steps of a trained model.
            parameters = gate.served[: len(parameters)]
            gate = gate._replace(restart_count=gate.restart_count + 1)
            state = optimizer.restore_model(state, parameters)
            state = replace(
                state, rate=rate.halve_rate(state.rate), progress=progress.initialize_progress()
            )
        gate, parameters = serving.select_training_weights(gate, context, parameters)
        return replace(saved, optimizer=state, serving=gate, reports=table), parameters, is_restored


def _compute_weighting(
    saved: _State, context: StepContext, batch: UpdateBatch
) -> weighting.Weighting:
    # Before the first step, any value may be trained.
    state, is_updated = saved.optimizer, saved.optimizer.model.is_updated
    values = context.parameters[is_updated] if is_updated.any() else context.parameters
    weight_norm = layout.compute_weight_size(values) * math.sqrt(len(values))
    factors = weighting.compute_weighting(state.weighting, batch, state.rate.age, weight_norm)
    # The scaling of a job with almost no work would dwarf the other weights of its version.
    shares = np.minimum(1.0, batch.work_fraction / _MIN_WORK_FRACTION)
    return factors._replace(weights=factors.weights * shares, clipping=factors.clipping * shares)


def _sum_offsets(
    state: PolicyState,
    gate: serving.ServingState,
    context: StepContext,
    batch: UpdateBatch,
    weights: Float64Array,
    mean_update: Vector,
) -> Vector:
    """Return `sum_base_offsets`, given that the snapshots do not hold the probes' parameters."""
    # A partial job's update depends less on its base model, so its weight's scaling is undone.
    weights = weights * np.sqrt(batch.work_fraction)
    is_probe = serving.find_probe_updates(gate, context, batch)
    offsets = sum_base_offsets(state, context, batch.staleness, weights * ~is_probe)
    if not is_probe.any():
        return offsets
    totals = np.array(list(map(sum_values, weights * is_probe)), np.float32)
    # Otherwise the probes would keep pulling rarely updated values back to the served ones.
    probe_offset = np.where(mean_update == 0, np.float32(0), gate.probed - context.parameters)
    return offsets + totals[:, None] * probe_offset
