"""What the devices do at each event. A device has one job at a time, or waits."""

import functools
import heapq
import math
from array import array
from collections import Counter
from collections.abc import Iterator
from copy import copy

import numpy as np

from fedpace.ledger.check_in import get_inference_interval, get_job_terms, get_offered_encoding
from fedpace.ledger.updates import Outcome
from fedpace.model.encoding import get_payload_length
from fedpace.protocol.messages import Feature
from fedpace.simulation.devices import DeviceFactory, JobOrder, format_device_id
from fedpace.simulation.scenario import Scenario
from fedpace.simulation.tasks.interface import Task, TrainingJob
from fedpace.simulation.virtual.baselines import PreparedPolicy
from fedpace.simulation.virtual.coordinator import VirtualCoordinator
from fedpace.simulation.virtual.results import CohortTotals
from fedpace.simulation.virtual.schedule import SlotFields
from fedpace.simulation.virtual.traffic import RequestKind, TrafficMeter
from fedpace.simulation.virtual.validators import Validators

# Workers train the uploads of this many times the interval between the last two versions.
_LOOKAHEAD_RATIO = 1.25
_INFERENCE_STREAM = 6


class VirtualFleet:
    """Times are in fleet seconds."""

    def __init__(
        self,
        scenario: Scenario,
        task: Task,
        coordinator: VirtualCoordinator,
        policy: PreparedPolicy,
    ) -> None:
        self.coordinator, self._metadata = coordinator, coordinator.state.metadata
        self._scenario, self._policy = scenario, policy
        factory = DeviceFactory(scenario, task)
        self._get_device = functools.cache(factory.create_device)
        coordinator.store_labels(factory.get_labels())
        self._features = [frozenset(cohort.features) for cohort in scenario.cohorts]
        self.traffic = TrafficMeter(scenario.device_count)
        self.validators = Validators(scenario, task, coordinator, self.traffic, self._get_device)
        # By device: the end of its last job or wait.
        self.ready_seconds = array("d", [0.0]) * scenario.device_count
        self.job_ends: list[tuple[float, int]] = []  # A heap of times and device indexes.
        # By device: the base version, and the job unless it will be lost.
        self._jobs: dict[int, tuple[int, TrainingJob | None]] = {}
        self.publication_seconds, self._previous_publication_seconds = math.inf, 0.0
        self._cohorts = [CohortTotals() for _ in scenario.cohorts]
        self._pending_cohorts: list[CohortTotals] = []
        # Running jobs whose base version is still admissible, in total and by that version.
        self._running_count = 0
        self._running_counts: Counter[int] = Counter()
        # By device: its inference version, and when it last downloaded one. The fleet starts
        # with version 0, which it downloaded at random times of the last interval.
        self._inference_versions = array("q", [0]) * scenario.device_count
        phases = np.random.default_rng([scenario.seed, _INFERENCE_STREAM]).random(
            scenario.device_count
        )
        interval_seconds = get_inference_interval(self._metadata, frozenset())
        self._inference_seconds = array("d", (phases - 1) * interval_seconds * scenario.time_scale)
        # Since the last publication, by cohort index and whether the device is a canary.
        self._inference_intervals: dict[tuple[int, bool], float] = {}

    def copy_totals(self) -> dict[str, CohortTotals]:
        names = [cohort.name for cohort in self._scenario.cohorts]
        return dict(zip(names, map(copy, self._cohorts), strict=True))

    def compute_installed_percentiles(self) -> tuple[int, ...]:
        return tuple(np.percentile(self._inference_versions, [1, 10, 50], method="lower").tolist())

    def check_in(self, slot: SlotFields) -> None:
        index, cohort_index, now_seconds = slot[:3]
        time_scale = self._scenario.time_scale
        self.traffic.add_request(index, RequestKind.CHECK_IN)
        self._download_inference_weights(index, cohort_index, now_seconds)
        validation_seconds = self.validators.start_validation(
            slot, self._features[cohort_index], self._inference_versions
        )
        wait_seconds = self.coordinator.check_in(
            format_device_id(index), self._features[cohort_index], now_seconds / time_scale
        )
        if wait_seconds or self._running_count >= self._policy.concurrency_limit:
            self.ready_seconds[index] = now_seconds + max(
                wait_seconds * time_scale, validation_seconds
            )
        else:
            self._start_job(slot, validation_seconds)

    def end_job(self) -> None:
        """End the first job of `job_ends`."""
        now_seconds, index = heapq.heappop(self.job_ends)
        base_version, job = self._jobs.pop(index)
        device, time_scale = self._get_device(index), self._scenario.time_scale
        totals = self._cohorts[device.cohort_index]
        if base_version >= self._metadata.minimum_base_version:
            self._running_count -= 1
            self._running_counts[base_version] -= 1
        if job is None:
            totals.lost_count += 1
            return
        totals.upload_count += 1
        self.traffic.add_request(index, RequestKind.UPLOAD, self._get_length(job.upload_encoding))
        downloaded_bytes = self.traffic.get_unreported_bytes(index)
        if self.coordinator.upload_update(
            device.device_id, base_version, job, downloaded_bytes, now_seconds / time_scale
        ):
            self.traffic.clear_unreported_bytes(index)
            self._pending_cohorts.append(totals)
            due_seconds = self.coordinator.state.get_publication_time() * time_scale
            self.publication_seconds = max(now_seconds, due_seconds)
        else:
            totals.rejected_count += 1

    def publish_version(self) -> None:
        version, minimum_base_version = self._metadata.version, self._metadata.minimum_base_version
        now_seconds = self.publication_seconds
        interval_seconds = now_seconds - self._previous_publication_seconds
        upcoming_jobs = self._generate_upcoming_jobs(
            now_seconds + _LOOKAHEAD_RATIO * interval_seconds
        )
        publication = self.coordinator.publish_version(
            now_seconds / self._scenario.time_scale,
            upcoming_jobs if self._policy.can_train_ahead else (),
        )
        self.publication_seconds, self._previous_publication_seconds = math.inf, now_seconds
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
        self._inference_intervals.clear()

    def _start_job(self, slot: SlotFields, validation_seconds: float) -> None:
        index, cohort_index, now_seconds = slot[:3]
        scenario, version, device = self._scenario, self._metadata.version, self._get_device(index)
        features, cohort = self._features[cohort_index], self.validators.cohort_names[cohort_index]
        self.coordinator.start_job(
            device.device_id, cohort, features, now_seconds / scenario.time_scale
        )
        terms = get_job_terms(self.coordinator.state, features)
        order = JobOrder(
            self._get_length(terms.download_encoding),
            self._get_length(terms.upload_encoding),
            terms.deadline_seconds * scenario.time_scale,
            self._metadata.settings.scheduling.minimum_sample_count,
            validation_seconds,
        )
        is_probe = self.coordinator.state.get_current_entry().probe is not None
        kind = RequestKind.PROBE if is_probe else RequestKind.TRAINING
        self.traffic.add_request(index, kind, order.download_bytes)
        plan, job = device.plan_job(order, slot[2:]), None
        if not plan.is_lost:
            job = TrainingJob(
                self.coordinator.get_training_weights(terms.download_encoding),
                index,
                device.class_index,
                plan.seed,
                scenario.get_drift(now_seconds),
                plan.work_fraction,
                terms.upload_encoding,
                self._metadata.settings.jobs.configuration
                if Feature.CONFIGURATION in features
                else {},
            )
        self._jobs[index] = (version, job)
        self._running_count += 1
        self._running_counts[version] += 1
        self.ready_seconds[index] = plan.end_seconds
        heapq.heappush(self.job_ends, (plan.end_seconds, index))

    def _download_inference_weights(
        self, index: int, cohort_index: int, now_seconds: float
    ) -> None:
        metadata, features = self._metadata, self._features[cohort_index]
        version = metadata.inference_version
        if metadata.channels.release is not None:
            version = self.coordinator.find_served_version(format_device_id(index))
        if self._inference_versions[index] == version:
            return
        # As in the clients, the interval of the latest check-in counts from the last download.
        key = cohort_index, version != metadata.inference_version
        if key not in self._inference_intervals:
            seconds = get_inference_interval(metadata, features, is_canary=key[1])
            self._inference_intervals[key] = seconds * self._scenario.time_scale
        if now_seconds >= self._inference_seconds[index] + self._inference_intervals[key]:
            encoding = get_offered_encoding(
                metadata, metadata.list_live_inference()[version], features
            )
            self.traffic.add_request(index, RequestKind.INFERENCE, self._get_length(encoding))
            self._inference_versions[index] = version
            self._inference_seconds[index] = now_seconds

    def _get_length(self, encoding: int) -> int:
        return get_payload_length(self._metadata.schema, encoding)

    def _generate_upcoming_jobs(self, stop_seconds: float) -> Iterator[TrainingJob]:
        """Yield the running jobs that the version after the one being published should apply."""
        minimum_base_version = self._metadata.version + 1 - self._metadata.settings.max_staleness
        positions = [0]  # In the heap, whose children end later than their parent.
        for position in positions:
            if position < len(self.job_ends) and self.job_ends[position][0] <= stop_seconds:
                positions += (2 * position + 1, 2 * position + 2)
                base_version, job = self._jobs[self.job_ends[position][1]]
                if job is not None and base_version >= minimum_base_version:
                    yield job
