"""The two-loop policy. It proposes inference weights, and leaves it to the gate to serve them."""

import numpy as np

from fedpace.model.arithmetic import Float64Array, compute_norm
from fedpace.model.schema import Vector
from fedpace.policy.interface import Pace, PolicyState, StepContext, StepResult, UpdateBatch
from fedpace.policy.two_loop import pacing
from fedpace.policy.two_loop.clock import start_clock
from fedpace.policy.two_loop.optimizer import ModelState, Preconditioner, advance_model, start_model
from fedpace.policy.two_loop.options import Options
from fedpace.policy.two_loop.plan import FULL, HeaderState, Plan, plan_version
from fedpace.policy.two_loop.progress import measure_signal
from fedpace.policy.two_loop.storage import decode_state, encode_state


class TwoLoopPolicy(Options, frozen=True):
    def get_initial_pace(self) -> Pace:
        return pacing.get_initial_pace(self)

    def initialize_state(self, context: StepContext) -> PolicyState:
        clock, refusals = start_clock(context.version), pacing.Refusals(context.stale_count)
        header = HeaderState(clock, refusals, compute_norm(context.parameters))
        preconditioner = Preconditioner((False,) * len(context.shapes))
        return _store_state(header, start_model(context.parameters, 0.0, preconditioner))

    def resume_state(self, state: PolicyState, context: StepContext) -> PolicyState:
        """A rollback keeps the age, the pace and the preconditioner."""
        header, model = _load_header(state), decode_state(state["model"], ModelState)
        versions = header.clock.versions + (context.version - header.clock.versions[-1])
        header = header._replace(
            clock=header.clock._replace(versions=versions),
            refusals=header.refusals._replace(stale_count=context.stale_count),
            recent=header.recent._replace(mass=0.0),
        )
        now_seconds = float(header.clock.times[-1])
        return _store_state(
            header, start_model(context.parameters, now_seconds, model.preconditioner)
        )

    def compute_weights(
        self, state: PolicyState, context: StepContext, batch: UpdateBatch
    ) -> Float64Array:
        return plan_version(_load_header(state), context, batch, self).update_weights

    def compute_clipping(
        self, state: PolicyState, context: StepContext, batch: UpdateBatch
    ) -> Float64Array:
        return plan_version(_load_header(state), context, batch, self).clipping

    def apply_step(
        self,
        state: PolicyState,
        context: StepContext,
        batch: UpdateBatch,
        weights: Float64Array,
        sums: Vector,
    ) -> StepResult:
        plan = plan_version(_load_header(state), context, batch, self)
        model, parameters, share = advance_model(
            decode_state(state["model"], ModelState), context, batch, plan, sums, self.learning_rate
        )
        header, elapsed = plan.state, plan.timing.elapsed
        progress = measure_signal(
            header.progress, header.delays, elapsed, weights[FULL], batch.norm, sums[FULL]
        )
        is_updated = np.unpackbits(model.updated_bits, count=len(parameters)).view(bool)
        weight_norm = compute_norm(model.average[is_updated]) or header.weight_norm
        header = header._replace(progress=progress, weight_norm=weight_norm)
        pace = self._compute_pace(plan._replace(state=header), context.max_staleness)
        return StepResult(_store_state(header, model), parameters, pace, model.average, share)

    def _compute_pace(self, plan: Plan, max_staleness: int) -> Pace:
        header, mean_interval = plan.state, plan.state.clock.interval_seconds
        delays, progress = header.delays, header.progress
        interval = pacing.compute_interval(
            delays, header.refusals, max_staleness, plan.timing.now, self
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


def _store_state(header: HeaderState, model: ModelState) -> PolicyState:
    """The weights need only the small first entry."""
    return {"header": encode_state(header), "model": encode_state(model)}


def _load_header(state: PolicyState) -> HeaderState:
    return decode_state(state["header"], HeaderState)
