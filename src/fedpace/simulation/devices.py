"""When a simulated device checks in, trains, uploads and fails. Both engines use this model.

Each device has its own generator and draws the same numbers for every check-in slot, used or
not. Its slots, offline days and job durations therefore do not depend on the policy. The cycle:

    start = device.advance_to_check_in(not_before_seconds)
    check in at `start`; if told to train: plan = device.plan_job()
    unless plan.is_lost, upload at plan.end_seconds
"""

import math
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedpace.errors import InputError
from fedpace.simulation.scenario import Cohort, Interruption, Scenario, compute_quantile
from fedpace.simulation.tasks.interface import DataClass, Task

_DAY_SECONDS = 86400
_INTERVAL_JITTER = 0.1
_TRAINING_JITTER = 0.2
_DEVICE_STREAM = 1


class JobPlan(NamedTuple):
    end_seconds: float  # When the upload's last byte arrives, or when the job is lost.
    is_lost: bool
    seed: int  # For `TrainingJob.seed`.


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
    ) -> None:
        self.device_index, self.cohort_index = device_index, cohort_index
        self.device_id = format_device_id(device_index)
        self._cohort = cohort = scenario.cohorts[cohort_index]
        self._generator = np.random.default_rng([scenario.seed, _DEVICE_STREAM, device_index])
        data_class, interval, training, link, day, phase = self._generator.random(6).tolist()
        self.class_index = int(cumulative_class_shares.searchsorted(data_class, side="right"))
        self.interval_seconds = compute_quantile(cohort.check_in_interval_seconds, interval)
        self.training_seconds = compute_quantile(cohort.training_seconds, training)
        link_bits_per_second = compute_quantile(cohort.link_bits_per_second, link)
        self.transfer_seconds = 8 * payload_bytes / link_bits_per_second
        self._outages = self._draw_disconnections(scenario.outages)
        self._reboots = self._draw_disconnections(scenario.reboots)
        self._disconnections = self._outages + self._reboots
        self._duration_seconds = scenario.duration_seconds
        self._day_end_seconds, self._is_offline = (day - 1) * _DAY_SECONDS, False
        self._slot_seconds = 0.0
        self._next_slot_seconds: float = phase * self.interval_seconds
        self._draws: list[float] = []

    def advance_to_check_in(self, not_before_seconds: float) -> float:
        """Move to the next slot in which the device is online and return its time.

        Returns infinity once the scenario has no such slot left.
        """
        while (slot := self._next_slot_seconds) <= self._duration_seconds:
            draws = self._generator.random(6).tolist()
            jitter = 1 + _INTERVAL_JITTER * (2 * draws[0] - 1)
            self._next_slot_seconds = slot + self.interval_seconds * jitter
            while slot >= self._day_end_seconds:
                self._day_end_seconds += _DAY_SECONDS
                self._is_offline = draws[1] < self._cohort.offline_share
            if slot < not_before_seconds or self._is_offline:
                continue
            if self._disconnections and any(
                start <= slot < end for start, end in self._disconnections
            ):
                continue
            self._slot_seconds, self._draws = slot, draws
            return slot
        return math.inf

    def plan_job(self) -> JobPlan:
        """Return the fate of a job that starts in the current slot."""
        cohort, start = self._cohort, self._slot_seconds
        _, _, training, delay, dropout, seed = self._draws
        training_seconds = self.training_seconds * (1 + _TRAINING_JITTER * (2 * training - 1))
        end = start + self.transfer_seconds
        if is_lost := dropout < cohort.dropout_probability:
            end += training_seconds * dropout / cohort.dropout_probability
        else:
            delay_seconds = compute_quantile(cohort.upload_delay_seconds, delay)
            end += training_seconds + delay_seconds + self.transfer_seconds
            for outage in self._outages:
                # A job from the last slot before an outage is held even if it is short, so that
                # fast devices take part in the burst too.
                last_seconds = max(end, self._next_slot_seconds)
                if start < outage.start_seconds <= last_seconds:
                    end = max(end, outage.end_seconds)
        for reboot in self._reboots:
            if start < reboot.start_seconds < end:
                end, is_lost = reboot.start_seconds, True
        return JobPlan(end, is_lost, int(seed * (1 << 32)))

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


def create_devices(
    scenario: Scenario, task: Task, device_indexes: Iterable[int] | None = None
) -> list[DeviceModel]:
    """Return the given devices, by default all. Cohorts take consecutive ranges of indexes."""
    shares = np.cumsum([cohort.share for cohort in scenario.cohorts])
    boundaries = np.rint(shares / shares[-1] * scenario.device_count)
    mixes = [np.cumsum(_compute_class_shares(cohort, task.classes)) for cohort in scenario.cohorts]
    mixes = [mix / mix[-1] for mix in mixes]
    devices = []
    for index in range(scenario.device_count) if device_indexes is None else device_indexes:
        cohort_index = int(boundaries.searchsorted(index, side="right"))
        mix = mixes[cohort_index]
        devices.append(DeviceModel(scenario, index, cohort_index, mix, 4 * task.schema.size))
    return devices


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
