"""When a simulated device checks in, trains, uploads and fails. Both engines use this model.

Each device has its own generator and draws the same numbers for every check-in slot, used or
not. Its slots, offline days and job durations therefore do not depend on the policy. The cycle:

    start = device.advance_to_check_in(not_before_seconds)
    check in at `start`; if told to train: plan = device.plan_job(order)
    unless plan.is_lost, upload at plan.end_seconds
"""

import math
import random
from collections.abc import Collection, Iterable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedpace.errors import InputError
from fedpace.protocol.labels import LabelSet
from fedpace.protocol.messages import Feature
from fedpace.protocol.validation import is_valid_cohort
from fedpace.simulation.scenario import Cohort, Interruption, Scenario, compute_quantile
from fedpace.simulation.tasks.interface import DataClass, Task, get_job_sample_count

_DAY_SECONDS = 86400
_INTERVAL_JITTER = 0.1
_TRAINING_JITTER = 0.2
_DEVICE_STREAM = 1
# Validation takes two forward passes per row, and training one forward and one backward pass.
_VALIDATION_COST_RATIO = 2 / 3
_VALIDATION_LIMIT_SECONDS, _MINIMUM_VALIDATION_COUNT = 60.0, 4
_ASSUMED_VALIDATION_COUNT, _ASSUMED_JOB_COUNT = 16, 64  # If the task does not say.
_GOLDEN_RATIO = 0.6180339887498949


class JobOrder(NamedTuple):
    """What a check-in asks of a device, in the units of the simulation."""

    download_bytes: int
    upload_bytes: int
    deadline_seconds: float = 0.0  # In fleet seconds. 0: none.
    minimum_sample_count: int = 1
    validation_seconds: float = 0.0  # The job starts after the device has validated.


class JobPlan(NamedTuple):
    end_seconds: float  # When the upload's last byte arrives, or when the job is lost.
    is_lost: bool
    seed: int  # For `TrainingJob.seed`.
    work_fraction: float = 1.0


class ValidationPlan(NamedTuple):
    duration_seconds: float  # Of the downloads and the computation.
    report_seconds: float | None  # When the report arrives. None: it is lost.
    sample_count: int
    work_fraction: float
    seed: int


# The time of a check-in slot and of the next one, then four uniform draws that decide its job: the
# training time, the upload delay, the dropout and the seed.
Slot = tuple[float, float, float, float, float, float]


class _Disconnection(NamedTuple):
    start_seconds: float
    end_seconds: float


class DeviceModel:
    def __init__(
        self,
        scenario: Scenario,
        device_index: int,
        cohort_index: int,
        cumulative_class_shares: NDArray[np.float64],
        payload_bytes: int,
        job_sample_count: int,
    ) -> None:
        self.device_index, self.cohort_index = device_index, cohort_index
        self.device_id = format_device_id(device_index)
        self._cohort = cohort = scenario.cohorts[cohort_index]
        self._generator = np.random.default_rng([scenario.seed, _DEVICE_STREAM, device_index])
        data_class, interval, training, link, day, phase = self._generator.random(6).tolist()
        self.class_index = int(cumulative_class_shares.searchsorted(data_class, side="right"))
        self.interval_seconds = compute_quantile(cohort.check_in_interval_seconds, interval)
        self.training_seconds = compute_quantile(cohort.training_seconds, training)
        self._link_bits_per_second = compute_quantile(cohort.link_bits_per_second, link)
        self._payload_bytes, self._job_sample_count = payload_bytes, job_sample_count
        self._radio_offset_seconds = day * cohort.radio_period_seconds
        self._outages = self._draw_disconnections(scenario.outages)
        self._reboots = self._draw_disconnections(scenario.reboots)
        self._disconnections = self._outages + self._reboots
        self._duration_seconds = scenario.duration_seconds
        self._day_end_seconds, self._is_offline = (day - 1) * _DAY_SECONDS, False
        self._next_slot_seconds: float = phase * self.interval_seconds
        self.can_validate = can_validate(scenario, device_index, cohort.features)
        self.slot: Slot = (0.0, 0.0, 0.0, 0.0, 0.0, 0.0)

    def advance_to_check_in(self, not_before_seconds: float) -> float:
        """Move to the next slot in which the device is online and return its time.

        Returns infinity once the scenario has no such slot left.
        """
        while (slot := self._next_slot_seconds) <= self._duration_seconds:
            interval, offline, training, delay, dropout, seed = self._generator.random(6).tolist()
            jitter = 1 + _INTERVAL_JITTER * (2 * interval - 1)
            self._next_slot_seconds = slot + self.interval_seconds * jitter
            while slot >= self._day_end_seconds:
                self._day_end_seconds += _DAY_SECONDS
                self._is_offline = offline < self._cohort.offline_share
            if slot < not_before_seconds or self._is_offline:
                continue
            if self._disconnections and any(
                start <= slot < end for start, end in self._disconnections
            ):
                continue
            self.slot = (slot, self._next_slot_seconds, training, delay, dropout, seed)
            return slot
        return math.inf

    def plan_job(self, order: JobOrder | None = None, slot: Slot | None = None) -> JobPlan:
        """Return the fate of a job, by default a whole one in float32 in the current slot."""
        start, next_slot_seconds, training, delay, dropout, seed = slot or self.slot
        cohort, order = self._cohort, order or JobOrder(self._payload_bytes, self._payload_bytes)
        training_seconds = self.training_seconds * (1 + _TRAINING_JITTER * (2 * training - 1))
        if (work_fraction := self._compute_work_fraction(order, training_seconds)) < 1:
            training_seconds *= 1 - (1 - cohort.fixed_time_share) * (1 - work_fraction)
        end = (
            start + order.validation_seconds + 8 * order.download_bytes / self._link_bits_per_second
        )
        if is_lost := dropout < cohort.dropout_probability:
            end += training_seconds * dropout / cohort.dropout_probability
        else:
            delay_seconds = compute_quantile(cohort.upload_delay_seconds, delay)
            if period_seconds := cohort.radio_period_seconds:
                ready_seconds = end + training_seconds
                delay_seconds += (self._radio_offset_seconds - ready_seconds) % period_seconds
            transfer_seconds = 8 * order.upload_bytes / self._link_bits_per_second
            end += training_seconds + delay_seconds + transfer_seconds
            for outage in self._outages:
                # A job from the last slot before an outage is held even if it is short, so that
                # fast devices take part in the burst too.
                last_seconds = max(end, next_slot_seconds)
                if start < outage.start_seconds <= last_seconds:
                    end = max(end, outage.end_seconds)
        for reboot in self._reboots:
            if start < reboot.start_seconds < end:
                end, is_lost = reboot.start_seconds, True
        return JobPlan(end, is_lost, int(seed * (1 << 32)), work_fraction)

    def plan_validation(
        self, download_bytes: int, sample_count: int, slot: Slot | None = None
    ) -> ValidationPlan:
        """Return the fate of a validation of `sample_count` rows; 0 means that none can be omitted.

        The report is delayed and lost like an upload, but independently of the slot's job.
        """
        start, *_, seed = slot or self.slot
        cohort, generator = self._cohort, random.Random(seed)
        count = total_count = sample_count or _ASSUMED_VALIDATION_COUNT
        job_count = self._job_sample_count or _ASSUMED_JOB_COUNT
        seconds = _VALIDATION_COST_RATIO * self.training_seconds * total_count / job_count
        if sample_count and seconds > _VALIDATION_LIMIT_SECONDS:
            count = math.floor(total_count * _VALIDATION_LIMIT_SECONDS / seconds)
            count = min(max(count, _MINIMUM_VALIDATION_COUNT), total_count)
            seconds *= 1 - (1 - cohort.fixed_time_share) * (1 - count / total_count)
        seconds += 8 * download_bytes / self._link_bits_per_second
        end = start + seconds + compute_quantile(cohort.upload_delay_seconds, generator.random())
        if period_seconds := cohort.radio_period_seconds:
            end += (self._radio_offset_seconds - start - seconds) % period_seconds
        is_lost = generator.random() < cohort.dropout_probability or any(
            start < item.start_seconds <= end for item in self._disconnections
        )
        return ValidationPlan(
            seconds, None if is_lost else end, count, count / total_count, generator.getrandbits(32)
        )

    def _compute_work_fraction(self, order: JobOrder, training_seconds: float) -> float:
        """Return the part of the job that the deadline allows, in whole samples."""
        total_count, fixed_share = self._job_sample_count, self._cohort.fixed_time_share
        if not (total_count and fixed_share < 1 and 0 < order.deadline_seconds < training_seconds):
            return 1.0
        fraction = (order.deadline_seconds / training_seconds - fixed_share) / (1 - fixed_share)
        count = max(order.minimum_sample_count, math.floor(fraction * total_count))
        return min(1.0, count / total_count)

    def _draw_disconnections(self, interruptions: Sequence[Interruption]) -> list[_Disconnection]:
        disconnections = []
        for interruption in interruptions:
            selection, reconnection = self._generator.random(2).tolist()
            is_eligible = not interruption.cohorts or self._cohort.name in interruption.cohorts
            if is_eligible and selection < interruption.share:
                start = interruption.start_seconds
                length = (
                    interruption.duration_seconds + reconnection * interruption.reconnect_seconds
                )
                disconnections.append(_Disconnection(start, start + length))
        return sorted(disconnections)


def format_device_id(device_index: int) -> str:
    return f"meter-{device_index:07d}"


def can_validate(scenario: Scenario, device_index: int, features: Collection[Feature]) -> bool:
    """The validating devices are spread evenly over the indexes, and so over the cohorts."""
    position = device_index * _GOLDEN_RATIO % 1
    return position < scenario.validation_share and Feature.VALIDATION in features


def format_cohort_name(scenario: Scenario, cohort: Cohort) -> str:
    """Return what the cohort's devices declare at check-in."""
    if is_valid_cohort(cohort.name):
        return cohort.name
    return f"cohort-{scenario.cohorts.index(cohort) + 1}"


class DeviceFactory:
    """Creates any device of a scenario. Cohorts take consecutive ranges of indexes."""

    def __init__(self, scenario: Scenario, task: Task) -> None:
        shares = np.cumsum([cohort.share for cohort in scenario.cohorts])
        self._boundaries = np.rint(shares / shares[-1] * scenario.device_count)
        mixes = [np.cumsum(_compute_class_shares(item, task.classes)) for item in scenario.cohorts]
        self._scenario, self._mixes = scenario, [mix / mix[-1] for mix in mixes]
        self._job_sizes = 4 * task.schema.size, get_job_sample_count(task)

    def get_labels(self) -> dict[str, LabelSet]:
        """Return the labels of the devices that have any, by device_id."""
        stops = self._boundaries.astype(int).tolist()
        return {
            format_device_id(index): labels
            for cohort, start, stop in zip(self._scenario.cohorts, [0, *stops], stops, strict=False)
            if (labels := cohort.list_labels())
            for index in range(start, stop)
        }

    def create_device(self, device_index: int) -> DeviceModel:
        cohort_index = int(self._boundaries.searchsorted(device_index, side="right"))
        mix = self._mixes[cohort_index]
        return DeviceModel(self._scenario, device_index, cohort_index, mix, *self._job_sizes)


def create_devices(
    scenario: Scenario, task: Task, device_indexes: Iterable[int] | None = None
) -> list[DeviceModel]:
    """Return the given devices, by default all."""
    indexes = range(scenario.device_count) if device_indexes is None else device_indexes
    return list(map(DeviceFactory(scenario, task).create_device, indexes))


def _compute_class_shares(cohort: Cohort, classes: Sequence[DataClass]) -> NDArray[np.float64]:
    task_shares = np.array([data_class.share for data_class in classes])
    if not cohort.data_mix:
        return task_shares
    shares = np.zeros(len(classes))
    for name, share in cohort.data_mix.items():
        selected = task_shares * [name in (item.name, item.group) for item in classes]
        if not selected.any():
            names = sorted({name for item in classes for name in (item.name, item.group)})
            raise InputError(f"data_mix of cohort {cohort.name!r} has {name!r}; expected {names}")
        shares += share * selected / selected.sum()
    if not shares.any():
        raise InputError(f"data_mix of cohort {cohort.name!r} has no positive share")
    return shares
