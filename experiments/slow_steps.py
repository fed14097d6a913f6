"""Four ways to resolve an update that misses a slow step; see journal/open-wrong-answers-policy.md.

Usage: python -m experiments.slow_steps

Each step takes 10 s on the in-memory ledger, and an update arrives every 2 s for 200 s.
"""

from fedpace.aggregation.selection import exclude_segments, select_updates
from fedpace.aggregation.step import skip_step
from fedpace.ledger.settings import Settings
from fedpace.ledger.updates import Outcome
from tests.support.core import MEAN_POLICY, MemoryCoordinator

_STEP_SECONDS, _ARRIVAL_SECONDS, _DEADLINE_SECONDS = 10, range(0, 200, 2), 15.5


class SlowCoordinator(MemoryCoordinator):
    def __init__(self) -> None:
        self.seconds, self.arrivals, self.delays = 0.0, {}, {}
        super().__init__(Settings(policy=MEAN_POLICY, payload_deadline_seconds=1))
        self.advance_clock(0)

    def get_time(self) -> float:
        return self.seconds

    def advance_clock(self, seconds: float) -> None:
        end_seconds = self.seconds + seconds
        for arrival in _ARRIVAL_SECONDS:
            if arrival <= end_seconds and arrival not in self.arrivals:
                self.seconds = float(arrival)
                record = self.prepare_segment([(f"device-{arrival}", self.state.version, 1)])
                self.apply_record(record)
                self.arrivals[arrival] = self.state.version, next(reversed(self.state.segments))
        self.seconds = end_seconds

    def get_outcomes(self) -> dict[int, Outcome]:
        return {
            arrival: self.get_outcome(f"device-{arrival}", version)
            for arrival, (version, _) in self.arrivals.items()
        }

    def run_concurrent_steps(self) -> None:
        """Start a further step for each new update, as if cores were free, and commit them all."""
        records = []
        for _ in range(0, _STEP_SECONDS, _ARRIVAL_SECONDS.step):
            records.append(self.prepare_publication())
            self.advance_clock(_ARRIVAL_SECONDS.step)
        for record in records:  # The ledger ignores all but the first, since they share a parent.
            self.apply_record(record)
        self.record_delays()

    def run_step(self, variant: str) -> None:
        if variant == "concurrent":
            return self.run_concurrent_steps()
        if variant == "delay":  # The step starts as late as its oldest update allows.
            oldest_seconds = min(self.arrivals.keys() - self.delays.keys())
            start_seconds = oldest_seconds + _DEADLINE_SECONDS - _STEP_SECONDS
            self.advance_clock(max(start_seconds - self.seconds, 0))
        outcomes = self.get_outcomes()
        pending = [arrival for arrival in outcomes if outcomes[arrival] == Outcome.PENDING]
        late_sequences = [
            self.arrivals[arrival][1]
            for arrival in pending
            if variant == "reject" and self.seconds + _STEP_SECONDS - arrival > _DEADLINE_SECONDS
        ]
        if late_sequences:  # A version that applies nothing needs no step, and takes no time.
            selection = select_updates(self.state, self.seconds)
            selection = exclude_segments(selection, set(self.state.segments), set(late_sequences))
            entry = self.state.get_current_entry()
            record = skip_step(selection, self.read_checkpoint()).build_record(
                node="first",
                incarnation=self.state.incarnations["first"],
                training=entry.training,
                inference=entry.inference,
                policy_state=entry.policy_state,
            )
        else:
            record, count = self.prepare_publication(), len(self.arrivals)
            self.advance_clock(_STEP_SECONDS)
            if variant == "restart" and len(self.arrivals) > count:
                return
        self.apply_record(record)
        self.record_delays()

    def record_delays(self) -> None:
        for arrival, outcome in self.get_outcomes().items():
            if outcome != Outcome.PENDING:
                self.delays.setdefault(arrival, self.seconds - arrival)


if __name__ == "__main__":
    for variant in ("sequential", "restart", "reject", "delay", "concurrent"):
        coordinator = SlowCoordinator()
        while coordinator.state.updates.pending_count:
            coordinator.run_step(variant)
        delays, outcomes = coordinator.delays.values(), coordinator.get_outcomes().values()
        print(
            f"{variant}: max_delay_seconds={max(delays)}",
            f"late_count={sum(delay > _DEADLINE_SECONDS for delay in delays)}",
            f"rejected_count={sum(outcome != Outcome.APPLIED for outcome in outcomes)}",
        )
