"""Runs a scenario on a virtual clock.

On one machine the result depends on the scenario alone, not on the number of workers. Local
training uses plain BLAS, so its last bits may differ on another CPU.
"""

import math
from array import array
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing
from copy import copy

import numpy as np
from threadpoolctl import threadpool_limits

from fedpace.errors import InputError
from fedpace.ledger.rows import Rows
from fedpace.ledger.updates import Outcome
from fedpace.model.encoding import compute_digest
from fedpace.model.schema import Vector
from fedpace.simulation.devices import format_device_id
from fedpace.simulation.scenario import Scenario
from fedpace.simulation.tasks.interface import Task, TrainingJob
from fedpace.simulation.tasks.registry import create_task
from fedpace.simulation.virtual.baselines import PreparedPolicy, prepare_policy
from fedpace.simulation.virtual.coordinator import VirtualCoordinator
from fedpace.simulation.virtual.processes import iterate_in_process
from fedpace.simulation.virtual.results import CohortTotals, Sample, SimulationResult
from fedpace.simulation.virtual.schedule import EVENT_DTYPE, EventFields, generate_events
from fedpace.simulation.virtual.trainer import LocalTrainer, Trainer
from fedpace.simulation.virtual.worker_pool import start_worker_pool

# Receives each sample and the inference weights. Returning True ends the simulation.
Observer = Callable[[Sample, Vector], bool | None]

# Workers train the uploads among this many times the number of events in the last version.
_LOOKAHEAD_RATIO = 1.25
# Rows become tuples in slices that stay in the cache, and below the garbage collector's threshold.
_EVENTS_PER_CONVERSION = 256


def run_simulation(
    scenario: Scenario,
    *,
    task: Task | None = None,
    initial_weights: Vector | None = None,
    worker_count: int = 0,
    evaluate_training: bool = True,
    observer: Observer | None = None,
) -> SimulationResult:
    """Simulate `scenario` under the policy in `scenario.coordinator`.

    `task` replaces the scenario's task; reusing one across runs keeps its generated data.
    With `worker_count=0`, this process trains too.
    """
    task = task or create_task(scenario.task, scenario.seed)
    weights = task.create_weights() if initial_weights is None else initial_weights
    if weights.shape != (task.schema.size,):
        raise InputError(f"weights must have shape=({task.schema.size},), got {weights.shape}")
    policy = prepare_policy(scenario, task)
    with ExitStack() as stack:
        stack.enter_context(threadpool_limits(1))
        trainer: Trainer = LocalTrainer(policy.training_task)
        batches = generate_events(scenario, task)
        if worker_count:
            trainer = stack.enter_context(start_worker_pool(policy.training_task, worker_count))
            remote_batches = iterate_in_process("event generator", generate_events, scenario, task)
            batches = stack.enter_context(closing(remote_batches))
        coordinator = VirtualCoordinator(
            task.schema, policy.settings, weights.astype(np.float32), trainer, scenario.idle_seconds
        )
        engine = _Engine(scenario, task, coordinator, policy, batches)
        samples = []
        interval, duration = scenario.evaluation_interval_seconds, scenario.duration_seconds
        for index in range(math.ceil(duration / interval) + 1):
            time_seconds = min(index * interval, duration)
            engine.run_until(time_seconds)
            samples.append(engine.take_sample(time_seconds, evaluate_training))
            if observer and observer(samples[-1], coordinator.checkpoint.inference):
                break
    digest = compute_digest(coordinator.checkpoint.inference.tobytes()).hex()
    return SimulationResult(
        list(task.classes),
        samples,
        coordinator.failed_step_count,
        digest,
        coordinator.first_step_error,
    )


class _Engine:
    """Handles the schedule's events that apply: a device has one job at a time, or waits."""

    def __init__(
        self,
        scenario: Scenario,
        task: Task,
        coordinator: VirtualCoordinator,
        policy: PreparedPolicy,
        batches: Iterator[Rows],
    ) -> None:
        self._scenario, self._task, self._coordinator = scenario, task, coordinator
        self._metadata, self._policy = coordinator.state.metadata, policy
        self._batches, self._events = batches, np.empty(0, EVENT_DTYPE)
        # Indexes in `_events`: of the next event, and of the first since the last version.
        self._event_index = self._version_event_index = 0
        # By device: the end of its last job or wait.
        self._ready_seconds = array("d", [0.0]) * scenario.device_count
        # By device: the base version, and the job unless it will be lost.
        self._jobs: dict[int, tuple[int, TrainingJob | None]] = {}
        self._publication_seconds = math.inf
        self._cohorts = [CohortTotals() for _ in scenario.cohorts]
        self._pending_cohorts: list[CohortTotals] = []
        # Running jobs whose base version is still admissible, in total and by that version.
        self._running_count = 0
        self._running_counts: Counter[int] = Counter()

    def run_until(self, stop_seconds: float) -> None:
        ready_seconds, jobs = self._ready_seconds, self._jobs
        while True:
            if self._event_index == len(self._events):
                self._version_event_index -= len(self._events)
                self._events, self._event_index = next(self._batches), 0
            for event in self._events[self._event_index :][:_EVENTS_PER_CONVERSION].tolist():
                now_seconds, index, cohort_index, _, is_check_in, _, _, _ = event
                due_seconds = self._publication_seconds
                if due_seconds <= now_seconds and due_seconds <= stop_seconds:
                    self._publish_version()
                if now_seconds > stop_seconds:
                    return
                if is_check_in:
                    if now_seconds >= ready_seconds[index]:
                        ready_seconds[index] = self._check_in(event)
                elif now_seconds == ready_seconds[index] and index in jobs:
                    self._end_job(index, self._cohorts[cohort_index], now_seconds)
                self._event_index += 1

    def take_sample(self, time_seconds: float, evaluate_training: bool) -> Sample:
        checkpoint, drift = self._coordinator.checkpoint, self._scenario.get_drift(time_seconds)
        inference, training = self._task.evaluate(checkpoint.inference, drift), None
        if checkpoint.training is checkpoint.inference:
            training = inference
        elif evaluate_training:
            training = self._task.evaluate(checkpoint.training, drift)
        names = [cohort.name for cohort in self._scenario.cohorts]
        upload_count = sum(totals.upload_count for totals in self._cohorts)
        return Sample(
            time_seconds=time_seconds,
            version=self._metadata.version,
            inference=inference,
            training=training,
            uploaded_bytes=upload_count * checkpoint.training.nbytes,
            cohorts=dict(zip(names, map(copy, self._cohorts), strict=True)),
        )

    def _check_in(self, event: EventFields) -> float:
        """Return the end of the device's job or wait."""
        now_seconds, index, _, class_index, _, end_seconds, is_lost, seed = event
        scenario = self._scenario
        wait = self._coordinator.check_in(
            format_device_id(index), now_seconds / scenario.time_scale
        )
        if wait or self._running_count >= self._policy.concurrency_limit:
            return now_seconds + wait * scenario.time_scale
        version, job = self._metadata.version, None
        if not is_lost:
            weights, drift = self._coordinator.checkpoint.training, scenario.get_drift(now_seconds)
            job = TrainingJob(weights, index, class_index, seed, drift)
        self._jobs[index] = (version, job)
        self._running_count += 1
        self._running_counts[version] += 1
        return end_seconds

    def _end_job(self, device_index: int, totals: CohortTotals, now_seconds: float) -> None:
        base_version, job = self._jobs.pop(device_index)
        if base_version >= self._metadata.minimum_base_version:
            self._running_count -= 1
            self._running_counts[base_version] -= 1
        if job is None:
            totals.lost_count += 1
            return
        totals.upload_count += 1
        device_id, time_scale = format_device_id(device_index), self._scenario.time_scale
        if self._coordinator.upload_update(device_id, base_version, job, now_seconds / time_scale):
            self._pending_cohorts.append(totals)
            due_seconds = self._coordinator.state.get_publication_time() * time_scale
            self._publication_seconds = max(now_seconds, due_seconds)
        else:
            totals.rejected_count += 1

    def _generate_upcoming_jobs(self) -> Iterator[TrainingJob]:
        """Yield the running jobs that the version after the one being published should apply."""
        event_count = int(_LOOKAHEAD_RATIO * (self._event_index - self._version_event_index))
        events = self._events[self._event_index :][:event_count]
        indexes = events["device_index"]
        is_job_end = events["time_seconds"] == np.frombuffer(self._ready_seconds)[indexes]
        minimum_base_version = self._metadata.version + 1 - self._metadata.settings.max_staleness
        for index in indexes[is_job_end].tolist():
            base_version, job = self._jobs.get(index, (0, None))
            if job is not None and base_version >= minimum_base_version:
                yield job

    def _publish_version(self) -> None:
        version, minimum_base_version = self._metadata.version, self._metadata.minimum_base_version
        now_seconds = self._publication_seconds / self._scenario.time_scale
        upcoming_jobs = self._generate_upcoming_jobs() if self._policy.can_train_ahead else ()
        publication = self._coordinator.publish_version(now_seconds, upcoming_jobs)
        self._version_event_index = self._event_index
        self._publication_seconds = math.inf
        for expired_version in range(minimum_base_version, self._metadata.minimum_base_version):
            self._running_count -= self._running_counts.pop(expired_version, 0)
        selection, weights = publication.selection, iter(publication.applied_weights.tolist())
        for totals, is_applied, base_version in zip(
            self._pending_cohorts,
            (selection.outcomes == Outcome.APPLIED.value).tolist(),
            selection.rows["base_version"].tolist(),
            strict=True,
        ):
            if is_applied:
                totals.applied_count += 1
                totals.staleness_sum += version - base_version
                totals.weight_sum += next(weights)
            else:
                totals.rejected_count += 1
        self._pending_cohorts.clear()
