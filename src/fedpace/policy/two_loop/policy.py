"""The two-loop policy. It proposes inference weights, and leaves it to the gate to serve them."""

import math

from fedpace.model.arithmetic import Float64Array, compute_norm
from fedpace.model.schema import Vector
from fedpace.policy.interface import Pace, PolicyState, StepContext, StepResult, UpdateBatch
from fedpace.policy.two_loop import pacing
from fedpace.policy.two_loop.clock import is_launch_wait, start_clock
from fedpace.policy.two_loop.layout import compute_usual_norm
from fedpace.policy.two_loop.optimizer import ModelState, advance_model, start_model
from fedpace.policy.two_loop.options import DEFAULT_LEARNING_RATE, Options
from fedpace.policy.two_loop.plan import FULL, HeaderState, plan_version
from fedpace.policy.two_loop.preconditioner import Preconditioner
from fedpace.policy.two_loop.progress import measure_signal
from fedpace.policy.two_loop.restart import RestartState, discard_replaced_start, review_training
from fedpace.policy.two_loop.storage import decode_state, encode_state
from fedpace.policy.two_loop.weighting import extend_usual_norm

# The served weights lag the training weights, so a rollback has to repeat the last part of the
# descent. With the steps and the average of the whole age, that took twice as long as before.
_ROLLBACK_AGE_SHARE = 0.5


class TwoLoopPolicy(Options, frozen=True):
    def get_initial_pace(self) -> Pace:
        return pacing.get_initial_pace(self)

    def initialize_state(self, context: StepContext) -> PolicyState:
        clock, refusals = start_clock(context.version), pacing.Refusals(context.stale_count)
        header = HeaderState(clock, refusals, compute_norm(context.parameters), context.version)
        model = start_model(context.parameters, 0.0, Preconditioner((False,) * len(context.shapes)))
        return _store_state(header, model, RestartState(context.parameters, context.version))

    def resume_state(self, state: PolicyState, context: StepContext) -> PolicyState:
        """A rollback keeps the pace and the preconditioner, and lowers the age."""
        header, model = _load_header(state), decode_state(state["model"], ModelState)
        versions = header.clock.versions + (context.version - header.clock.versions[-1])
        header = header._replace(
            clock=header.clock._replace(versions=versions),
            refusals=header.refusals._replace(stale_count=context.stale_count),
            recent=header.recent._replace(mass=0.0),
            progress=header.progress._replace(
                age_seconds=_ROLLBACK_AGE_SHARE * header.progress.age_seconds
            ),
        )
        model = start_model(context.parameters, float(header.clock.times[-1]), model.preconditioner)
        restart = decode_state(state["restart"], RestartState)._replace(
            start=context.parameters, version=context.version, is_served=True, min_norm=math.inf
        )
        return _store_state(header, model, restart)

    def compute_weights(
        self, state: PolicyState, context: StepContext, batch: UpdateBatch
    ) -> Float64Array:
        header = _load_header(self._discard_launch_wait(state, context))
        return plan_version(header, context, batch, self).update_weights

    def compute_clipping(
        self, state: PolicyState, context: StepContext, batch: UpdateBatch
    ) -> Float64Array:
        header = _load_header(self._discard_launch_wait(state, context))
        return plan_version(header, context, batch, self).clipping

    def apply_step(
        self,
        state: PolicyState,
        context: StepContext,
        batch: UpdateBatch,
        weights: Float64Array,
        sums: Vector,
    ) -> StepResult:
        state = self._discard_launch_wait(state, context)
        header, restart = _load_header(state), decode_state(state["restart"], RestartState)
        restart = discard_replaced_start(restart, context, int(header.clock.versions[-1]))
        plan = plan_version(header, context, batch, self)
        header, timing = plan.state, plan.timing
        model = decode_state(state["model"], ModelState)
        model = model._replace(average=context.inference_parameters)
        restart, must_restart = review_training(restart, context, model.average, header.usual)
        if must_restart:
            header = HeaderState(
                header.clock,
                header.refusals,
                compute_norm(restart.start),
                context.version + 1,
                header.delays,
            )
            parameters, share = restart.start, 1.0
            model = start_model(
                parameters, timing.now, Preconditioner((False,) * len(context.shapes))
            )
        else:
            rate = max(self.learning_rate, DEFAULT_LEARNING_RATE) * restart.radius_multiplier
            multiplier = min(1.0, self.learning_rate / DEFAULT_LEARNING_RATE)
            model, parameters, share = advance_model(
                model, context, batch, plan, sums, rate, multiplier
            )
            progress = measure_signal(
                header.progress,
                header.delays,
                timing.elapsed,
                weights[FULL],
                batch.norm,
                sums[FULL],
            )
            weight_norm = (
                compute_norm(model.average[model.get_updated_mask()]) or header.weight_norm
            )
            usual_norm = compute_usual_norm(context.shapes, model.preconditioner.is_trained)
            usual_norm = extend_usual_norm(
                header.usual, weight_norm, usual_norm, header.usual_weight_norm
            )
            header = header._replace(
                progress=progress, weight_norm=weight_norm, usual_weight_norm=usual_norm
            )
        pace = self._compute_pace(header, context.max_staleness)
        return StepResult(
            _store_state(header, model, restart), parameters, pace, model.average, share
        )

    def _discard_launch_wait(self, state: PolicyState, context: StepContext) -> PolicyState:
        """Return a state whose training time starts at the current version, if it must."""
        previous = _load_header(state)
        if not is_launch_wait(previous.clock, context):
            return state
        initial = self.initialize_state(context)
        header = _load_header(initial)._replace(start_version=previous.start_version)
        return initial | {"header": encode_state(header), "restart": state["restart"]}

    def _compute_pace(self, header: HeaderState, max_staleness: int) -> Pace:
        now_seconds, mean_interval = float(header.clock.times[-1]), header.clock.interval_seconds
        delays, progress = header.delays, header.progress
        interval = pacing.compute_interval(
            delays, header.refusals, max_staleness, now_seconds, self
        )
        buffer_size, max_interval = pacing.compute_buffer(delays, interval)
        return Pace(
            buffer_size,
            interval,
            max_interval,
            max_delay_seconds=(1 + max_staleness) * max(mean_interval, interval),
            job_rate_per_second=pacing.compute_job_rate(
                delays, progress.noise_count, progress.round_count, interval, self
            ),
            deadline_seconds=pacing.compute_deadline(
                delays, progress.noise_count, progress.age_seconds, mean_interval
            ),
        )


def _store_state(header: HeaderState, model: ModelState, restart: RestartState) -> PolicyState:
    """The weights need only the small first entry. The version itself stores the average."""
    model = model._replace(average=model.average[:0])
    parts = {"header": header, "model": model, "restart": restart}
    return {name: encode_state(part) for name, part in parts.items()}


def _load_header(state: PolicyState) -> HeaderState:
    return decode_state(state["header"], HeaderState)
