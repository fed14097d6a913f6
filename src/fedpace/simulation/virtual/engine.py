"""Runs a scenario on a virtual clock.

On one machine the result depends on the scenario alone, not on the number of workers. Local
training uses plain BLAS, so its last bits may differ on another CPU.
"""

import math
from collections.abc import Callable
from contextlib import ExitStack, closing

import numpy as np
from threadpoolctl import threadpool_limits

from fedpace.detection.results import find_served_threshold
from fedpace.errors import InputError
from fedpace.model.encoding import compute_digest
from fedpace.model.schema import Vector
from fedpace.monitoring.detection import summarize_detection
from fedpace.serving.history import list_trial_summaries
from fedpace.simulation.scenario import Scenario
from fedpace.simulation.tasks.interface import Task
from fedpace.simulation.tasks.registry import create_task
from fedpace.simulation.virtual.baselines import prepare_policy
from fedpace.simulation.virtual.coordinator import VirtualCoordinator
from fedpace.simulation.virtual.event_loop import run_events
from fedpace.simulation.virtual.fleet import VirtualFleet
from fedpace.simulation.virtual.processes import iterate_in_process
from fedpace.simulation.virtual.results import Sample, SimulationResult
from fedpace.simulation.virtual.schedule import generate_slots
from fedpace.simulation.virtual.trainer import LocalTrainer, Trainer
from fedpace.simulation.virtual.worker_pool import start_worker_pool

# Receives each sample and the served inference weights. Returning True ends the simulation.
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
    if (count := scenario.coordinator.minimum_device_count) != 1:
        raise InputError(
            f"the virtual clock resolves every pending update in each version, so it cannot run "
            f"minimum_device_count={count}; use `fedpace fleet`"
        )
    task = task or create_task(scenario.task, scenario.seed)
    weights = task.create_weights() if initial_weights is None else initial_weights
    if weights.shape != (task.schema.size,):
        raise InputError(f"weights must have shape=({task.schema.size},), got {weights.shape}")
    policy = prepare_policy(scenario, task)
    with ExitStack() as stack:
        stack.enter_context(threadpool_limits(1))
        trainer: Trainer = LocalTrainer(policy.training_task)
        batches = generate_slots(scenario, task)
        if worker_count:
            trainer = stack.enter_context(start_worker_pool(policy.training_task, worker_count))
            remote_batches = iterate_in_process("event generator", generate_slots, scenario, task)
            batches = stack.enter_context(closing(remote_batches))
        coordinator = VirtualCoordinator(
            task.schema, policy.settings, weights.astype(np.float32), trainer, scenario.idle_seconds
        )
        fleet, samples = VirtualFleet(scenario, task, coordinator, policy), []
        interval, duration = scenario.evaluation_interval_seconds, scenario.duration_seconds
        times = [
            min(index * interval, duration) for index in range(math.ceil(duration / interval) + 1)
        ]
        for time_seconds in run_events(fleet, batches, times):
            samples.append(_take_sample(scenario, task, fleet, time_seconds, evaluate_training))
            if observer and observer(samples[-1], coordinator.get_served_weights()):
                break
    digest = compute_digest(coordinator.get_served_weights().tobytes()).hex()
    return SimulationResult(
        list(task.classes),
        samples,
        coordinator.failed_step_count,
        digest,
        coordinator.first_step_error,
        list_trial_summaries(coordinator.state.gate),
        [(seconds * scenario.time_scale, text) for seconds, text in coordinator.channel_events],
        summarize_detection(coordinator.state.metadata),
    )


def _take_sample(
    scenario: Scenario,
    task: Task,
    fleet: VirtualFleet,
    time_seconds: float,
    evaluate_training: bool,
) -> Sample:
    coordinator, drift = fleet.coordinator, scenario.get_drift(time_seconds)
    served, checkpoint = coordinator.get_inference_weights(), coordinator.checkpoint
    inference, training = task.evaluate(served, drift), None
    if checkpoint.training is coordinator.get_served_weights():
        training = inference
    elif evaluate_training or checkpoint.training is checkpoint.inference:
        training = task.evaluate(checkpoint.training, drift)
    pace, absence = coordinator.state.get_pace(), coordinator.state.metadata.census.absence
    threshold = find_served_threshold(coordinator.state.metadata, coordinator.state.inference)
    return Sample(
        time_seconds=time_seconds,
        version=coordinator.state.version,
        inference=inference,
        training=training,
        uploaded_bytes=fleet.traffic.uploaded_bytes,
        cohorts=fleet.copy_totals(),
        traffic=fleet.traffic.summarize_traffic(),
        inference_version=coordinator.state.inference_version,
        validation_request_count=fleet.validators.request_count,
        installed_versions=fleet.compute_installed_percentiles(),
        threshold=threshold.score if threshold else None,
        absent_count=absence.absent_count if absence else 0,
        job_rate_per_second=pace.job_rate_per_second / scenario.time_scale,
        deadline_seconds=pace.deadline_seconds * scenario.time_scale,
    )
