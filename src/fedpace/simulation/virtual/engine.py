"""Runs a scenario on a virtual clock.

On one machine the result depends on the scenario alone, not on the number of workers. Local
training uses plain BLAS, so its last bits may differ on another CPU.
"""

import heapq
import math
from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack
from copy import copy

import numpy as np
from threadpoolctl import threadpool_limits

from fedpace.errors import InputError
from fedpace.ledger.updates import Outcome
from fedpace.model.encoding import compute_digest
from fedpace.model.schema import Vector
from fedpace.simulation.devices import DeviceModel, create_devices
from fedpace.simulation.scenario import Scenario
from fedpace.simulation.tasks.interface import Task, TrainingJob
from fedpace.simulation.tasks.registry import create_task
from fedpace.simulation.virtual.baselines import prepare_policy
from fedpace.simulation.virtual.coordinator import VirtualCoordinator
from fedpace.simulation.virtual.results import CohortTotals, Sample, SimulationResult
from fedpace.simulation.virtual.trainer import LocalTrainer, Trainer
from fedpace.simulation.virtual.worker_pool import start_worker_pool

# Receives each sample and the inference weights. Returning True ends the simulation.
Observer = Callable[[Sample, Vector], bool | None]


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
    settings, training_task, concurrency_limit = prepare_policy(scenario, task)
    with ExitStack() as stack:
        stack.enter_context(threadpool_limits(1))
        trainer: Trainer = LocalTrainer(training_task)
        if worker_count:
            trainer = stack.enter_context(start_worker_pool(training_task, worker_count))
        coordinator = VirtualCoordinator(task.schema, settings, weights.astype(np.float32), trainer)
        engine = _Engine(scenario, task, coordinator, concurrency_limit)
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
    """Each device has one future event: the end of its job if it has one, or else a check-in."""

    def __init__(
        self,
        scenario: Scenario,
        task: Task,
        coordinator: VirtualCoordinator,
        concurrency_limit: float,
    ) -> None:
        self._scenario, self._task, self._coordinator = scenario, task, coordinator
        self._metadata = coordinator.state.metadata
        self._devices = create_devices(scenario, task)
        self._events = [(item.advance_to_check_in(0), item.device_index) for item in self._devices]
        heapq.heapify(self._events)
        # By device: the base version, and the job unless it will be lost.
        self._jobs: dict[int, tuple[int, TrainingJob | None]] = {}
        self._publication_seconds = math.inf
        self._cohorts = [CohortTotals() for _ in scenario.cohorts]
        self._pending_cohorts: list[CohortTotals] = []
        # Running jobs whose base version is still admissible, in total and by that version.
        self._concurrency_limit, self._running_count = concurrency_limit, 0
        self._running_counts: Counter[int] = Counter()

    def run_until(self, stop_seconds: float) -> None:
        events, devices, jobs = self._events, self._devices, self._jobs
        while True:
            now_seconds, index = events[0]
            if self._publication_seconds <= min(now_seconds, stop_seconds):
                self._publish_version()
            elif now_seconds > stop_seconds:
                return
            else:
                handle_event = self._end_job if index in jobs else self._check_in
                heapq.heapreplace(events, (handle_event(devices[index], now_seconds), index))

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

    def _check_in(self, device: DeviceModel, now_seconds: float) -> float:
        """Return the time of the device's next event."""
        scenario = self._scenario
        wait = self._coordinator.check_in(device.device_id, now_seconds / scenario.time_scale)
        if wait or self._running_count >= self._concurrency_limit:
            return device.advance_to_check_in(now_seconds + wait * scenario.time_scale)
        plan, version, job = device.plan_job(), self._metadata.version, None
        if not plan.is_lost:
            weights, drift = self._coordinator.checkpoint.training, scenario.get_drift(now_seconds)
            job = TrainingJob(weights, device.device_index, device.class_index, plan.seed, drift)
        self._jobs[device.device_index] = (version, job)
        self._running_count += 1
        self._running_counts[version] += 1
        return plan.end_seconds

    def _end_job(self, device: DeviceModel, now_seconds: float) -> float:
        """Return the time of the device's next event."""
        base_version, job = self._jobs.pop(device.device_index)
        if base_version >= self._metadata.minimum_base_version:
            self._running_count -= 1
            self._running_counts[base_version] -= 1
        totals, time_scale = self._cohorts[device.cohort_index], self._scenario.time_scale
        if job is None:
            totals.lost_count += 1
            return device.advance_to_check_in(now_seconds)
        totals.upload_count += 1
        if self._coordinator.upload_update(
            device.device_id, base_version, job, now_seconds / time_scale
        ):
            self._pending_cohorts.append(totals)
            due_seconds = self._coordinator.state.get_publication_time() * time_scale
            self._publication_seconds = max(now_seconds, due_seconds)
        else:
            totals.rejected_count += 1
        return device.advance_to_check_in(now_seconds)

    def _publish_version(self) -> None:
        version, minimum_base_version = self._metadata.version, self._metadata.minimum_base_version
        now_seconds = self._publication_seconds / self._scenario.time_scale
        publication = self._coordinator.publish_version(now_seconds)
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
