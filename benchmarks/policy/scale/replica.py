"""Runs a policy on a recorded stream of jobs, without the ledger, for tuning and screening.

The stream comes from the simulator's devices and admission. The replica ignores a policy's job
rate and deadline, and has no gate, so its losses are those of the candidates.
"""

import heapq
from collections.abc import Iterator

import msgspec
import numpy as np
from numpy.typing import NDArray

from benchmarks.policy.scale.cases import JOB_RATE_PER_SECOND, SAMPLE_SECONDS, Case
from benchmarks.policy.scale.storage import load_cached_array
from benchmarks.policy.scale.task import ScaleTask
from fedpace.model.schema import Vector
from fedpace.policy.admission import JobAdmission
from fedpace.policy.budget import DeviceHistory
from fedpace.policy.interface import Policy, StepContext, StepResult, UpdateBatch
from fedpace.policy.trigger import compute_publication_interval
from fedpace.simulation.devices import JobOrder, create_devices
from fedpace.simulation.scenario import Scenario, TaskSpec
from fedpace.simulation.virtual.schedule import generate_slots

Jobs = NDArray[np.void]
_JOB_DTYPE = np.dtype(
    [(name, "f8") for name in ("start", "end", "gap")]
    + [(name, "i8") for name in ("class", "device", "seed")]
)
# Problems on the same fleet share a stream, so each transfer has a typical model's size.
_ORDER = JobOrder(80_000, 80_000)


def load_jobs(case: Case, seed: int, task: ScaleTask) -> Jobs:
    """Return the jobs that upload an update, in order of arrival."""
    scenario = case.create_scenario(seed)
    fingerprint = msgspec.json.encode([scenario.cohorts, scenario.outages, JOB_RATE_PER_SECOND])
    name = f"jobs-{case.device_count}-{scenario.duration_seconds:.0f}-{seed}"
    scenario = msgspec.structs.replace(scenario, task=TaskSpec())
    return load_cached_array(name, fingerprint, lambda: _record_jobs(scenario, task))


def _record_jobs(scenario: Scenario, task: ScaleTask) -> Jobs:
    devices, admission = create_devices(scenario, task), JobAdmission()
    ready_seconds, histories, jobs = [0.0] * len(devices), dict[int, DeviceHistory](), []
    for slots in generate_slots(scenario, task):
        for index, _, *slot in slots[np.isfinite(slots["time_seconds"])].tolist():
            if (start := slot[0]) < ready_seconds[index]:
                continue
            history = histories.get(index)
            wait = admission.compute_wait_seconds(JOB_RATE_PER_SECOND, history, now_seconds=start)
            if wait:
                ready_seconds[index] = start + wait
                continue
            plan = devices[index].plan_job(_ORDER, slot)
            ready_seconds[index] = end = plan.end_seconds
            if not plan.is_lost and end < scenario.duration_seconds:
                gap = start - history[1] if history else np.nan
                histories[index] = DeviceHistory(0, start, end)
                jobs.append((start, end, gap, devices[index].class_index, index, plan.seed))
    return np.sort(np.array(jobs, _JOB_DTYPE), order="end")


class Replica:
    def __init__(self, task: ScaleTask, jobs: Jobs, policy: Policy, max_staleness: int) -> None:
        self._task, self._jobs, self._policy = task, jobs, policy
        self._max_staleness, self._shapes = max_staleness, task.schema.parameter_shapes
        self._starts, self._ends = jobs["start"].copy(), jobs["end"].copy()
        self._order = np.argsort(self._starts)
        self._sorted_starts = self._starts[self._order]
        self._version, self._times = 0, np.zeros(len(jobs) + 1)
        self._next_index = 0
        # The base models, and a heap of the last job that needs each.
        self._bases, self._expiries = dict[int, Vector](), list[tuple[int, int]]()
        weights = task.create_weights()
        state = policy.initialize_state(StepContext(0, 0.0, max_staleness, self._shapes, weights))
        self.result = StepResult(state, weights, policy.get_initial_pace(), weights)

    def generate_samples(self) -> Iterator[StepResult]:
        """Yield the current version every SAMPLE_SECONDS, from time 0 on and without end."""
        sample_count = 0
        while True:
            seconds, indexes = self._select_jobs()
            while sample_count * SAMPLE_SECONDS < seconds:
                sample_count += 1
                yield self.result
            self._publish_version(seconds, indexes)

    def _select_jobs(self) -> tuple[float, NDArray[np.int64]]:
        """Return the time of the next version, and the jobs that it applies."""
        pace, previous_seconds = self.result.pace, self._times[self._version]
        oldest_seconds = self._times[max(0, self._version - self._max_staleness)]
        indexes, due_seconds, index = [], np.inf, self._next_index
        while index < len(self._ends) and self._ends[index] <= due_seconds:
            if self._starts[index] >= oldest_seconds:
                indexes.append(index)
                interval = compute_publication_interval(pace, len(indexes))
                due_seconds = max(self._ends[index], previous_seconds + interval)
            index += 1
        self._next_index = index
        return due_seconds, np.array(indexes)

    def _publish_version(self, seconds: float, indexes: NDArray[np.int64]) -> None:
        version, jobs, current = self._version, self._jobs[indexes], self.result
        first, stop = self._sorted_starts.searchsorted([self._times[version], seconds])
        if first < stop:
            self._bases[version] = np.ascontiguousarray(current.parameters, np.float32)
            heapq.heappush(self._expiries, (self._order[first:stop].max(), version))
        bases = self._times[: version + 1].searchsorted(jobs["start"], "right") - 1
        updates, losses = self._task.train_columns(
            [self._bases[base] for base in bases.tolist()],
            jobs["class"],
            jobs["device"],
            jobs["seed"],
        )
        while self._expiries and self._expiries[0][0] < self._next_index:
            del self._bases[heapq.heappop(self._expiries)[1]]
        norms = np.sqrt(np.vecdot(updates, updates)).astype(np.float64)
        if not np.isfinite(norms).all():
            updates[~np.isfinite(norms)], norms[~np.isfinite(norms)] = 0, 0
        batch = UpdateBatch(
            device_index=jobs["device"],
            staleness=version - bases,
            sample_count=np.full(len(jobs), self._task.job_sample_count),
            norm=norms,
            training_loss=losses.astype(np.float64),
            delay_seconds=jobs["end"] - self._times[bases],
            gap_seconds=jobs["gap"],
            work_fraction=np.ones(len(jobs)),
        )
        elapsed_seconds = float(seconds - self._times[version])
        context = StepContext(
            version,
            elapsed_seconds,
            self._max_staleness,
            self._shapes,
            current.parameters,
            inference_parameters=current.inference_parameters,
        )
        weights = self._policy.compute_weights(current.state, context, batch)
        sums = weights.astype(np.float32) @ updates
        self.result = self._policy.apply_step(current.state, context, batch, weights, sums)
        self._version += 1
        self._times[self._version] = seconds
