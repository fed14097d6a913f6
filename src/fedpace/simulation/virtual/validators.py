"""The devices' side of validation: their downloads, their time and their reports."""

import heapq
from array import array
from collections.abc import Callable, Set
from typing import cast

from fedpace.ledger.check_in import get_offered_encoding
from fedpace.ledger.records import ValidationReportRecord
from fedpace.model.encoding import get_payload_length
from fedpace.protocol.messages import Feature
from fedpace.protocol.metrics import join_metrics
from fedpace.simulation.devices import (
    DeviceModel,
    can_validate,
    format_cohort_name,
    format_device_id,
)
from fedpace.simulation.scenario import Scenario
from fedpace.simulation.tasks.interface import (
    Task,
    TrainingJob,
    ValidationTask,
    get_validation_sample_count,
    supports_validation,
    validate_models,
)
from fedpace.simulation.virtual.coordinator import VirtualCoordinator
from fedpace.simulation.virtual.schedule import SlotFields
from fedpace.simulation.virtual.traffic import RequestKind, TrafficMeter


class Validators:
    """Times are in fleet seconds."""

    def __init__(
        self,
        scenario: Scenario,
        task: Task,
        coordinator: VirtualCoordinator,
        traffic: TrafficMeter,
        get_device: Callable[[int], DeviceModel],
    ) -> None:
        self._scenario, self._task = scenario, cast(ValidationTask, task)
        self._coordinator, self._traffic, self._get_device = coordinator, traffic, get_device
        self._is_enabled = supports_validation(task) and scenario.validation_share > 0
        self._sample_count = get_validation_sample_count(task)
        self.cohort_names = [format_cohort_name(scenario, item) for item in scenario.cohorts]
        # A heap by the time of arrival, the device's index and the trial.
        self.reports: list[tuple[float, int, int, ValidationReportRecord]] = []
        self.request_count = 0

    def start_validation(
        self, slot: SlotFields, features: Set[Feature], inference_versions: "array[int]"
    ) -> float:
        """Return how long the device is busy validating; 0 if its check-in does not ask it to.

        `inference_versions` has the served version that each device holds, and is updated.
        """
        index, cohort_index, now_seconds = slot[:3]
        scenario, coordinator = self._scenario, self._coordinator
        if not (self._is_enabled and can_validate(scenario, index, features)):
            return 0.0
        device_id, cohort = format_device_id(index), self.cohort_names[cohort_index]
        time_seconds = now_seconds / scenario.time_scale
        if (
            trial := coordinator.request_validation(device_id, cohort, features, time_seconds)
        ) is None:
            return 0.0
        self.request_count += 1
        metadata, byte_count, weights = coordinator.state.metadata, 0, []
        for version in (trial.served_version, trial.candidate.version):
            encoding = get_offered_encoding(
                metadata, metadata.list_live_inference()[version], features
            )
            weights.append(coordinator.get_live_weights(version, encoding))
            if version != inference_versions[index]:
                length = get_payload_length(metadata.schema, encoding)
                self._traffic.add_request(index, RequestKind.VALIDATION, length)
                byte_count += length
        inference_versions[index] = trial.served_version
        device = self._get_device(index)
        plan = device.plan_validation(byte_count, self._sample_count, slot[2:])
        if plan.report_seconds is not None:
            drift, work_fraction = scenario.get_drift(now_seconds), plan.work_fraction
            jobs = [
                TrainingJob(vector, index, device.class_index, plan.seed, drift, work_fraction)
                for vector in weights
            ]
            losses, metrics, sample_count = validate_models(self._task, jobs, plan.sample_count)
            record = ValidationReportRecord(
                plan.report_seconds / scenario.time_scale,
                trial.number,
                device_id,
                losses[0],
                losses[1],
                sample_count,
                join_metrics(*metrics),
            )
            heapq.heappush(self.reports, (plan.report_seconds, index, trial.number, record))
        return plan.duration_seconds

    def deliver_report(self) -> None:
        """Deliver the first report of `reports`."""
        _, index, _, record = heapq.heappop(self.reports)
        self._traffic.add_request(index, RequestKind.VALIDATION)
        self._coordinator.report_validation(record)
