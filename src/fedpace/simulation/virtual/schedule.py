"""Every event that the fleet could produce, in time order.

A device's check-in slots, and the fate of a job that starts in each, do not depend on the policy.
They are computed ahead, device by device, and sorted in batches. The engine then needs no priority
queue: it skips the check-ins of a busy or waiting device, and the ends of jobs that never started.
"""

import math
from collections.abc import Iterator

import numpy as np

from fedpace.ledger.rows import Rows
from fedpace.simulation.devices import DeviceModel, create_devices
from fedpace.simulation.scenario import Scenario
from fedpace.simulation.tasks.interface import Task

EVENT_DTYPE = np.dtype(
    [
        ("time_seconds", "f8"),
        ("device_index", "i4"),
        ("cohort_index", "i4"),
        ("class_index", "i4"),
        ("is_check_in", "?"),  # False: the end of the job.
        # The fields of the slot's JobPlan.
        ("end_seconds", "f8"),
        ("is_lost", "?"),
        ("seed", "i8"),
    ]
)
EventFields = tuple[float, int, int, int, bool, float, bool, int]

# Each batch visits every device, so several slots must share the cost of its cache misses.
_BATCH_SLOTS_PER_DEVICE = 4
_MIN_BATCH_SLOT_COUNT = 4096


def generate_events(scenario: Scenario, task: Task) -> Iterator[Rows]:
    """Yield batches of events, ordered by time, device index and slot.

    The last batch is one event at an infinite time.
    """
    devices = create_devices(scenario, task)
    slots_per_second = sum(1 / device.interval_seconds for device in devices)
    next_slots = [device.advance_to_check_in(0) for device in devices]
    slot_count = max(_MIN_BATCH_SLOT_COUNT, _BATCH_SLOTS_PER_DEVICE * len(devices))
    later_events, stop_seconds = np.empty(0, EVENT_DTYPE), 0.0
    while stop_seconds <= scenario.duration_seconds:
        # `later_events` is sorted again with each batch, so the batch must be at least as long.
        stop_seconds += max(slot_count, len(later_events)) / slots_per_second
        slots = np.fromiter(_generate_slots(devices, next_slots, stop_seconds), EVENT_DTYPE)
        events = np.repeat(slots, 2)
        events["time_seconds"][1::2], events["is_check_in"][1::2] = slots["end_seconds"], False
        events = np.concatenate([later_events, events])
        # The sort is stable, so one device's simultaneous events stay in the order of their slots.
        events = events.take(np.lexsort((events["device_index"], events["time_seconds"])))
        event_count = np.searchsorted(events["time_seconds"], stop_seconds)
        later_events = events[event_count:]
        yield events[:event_count]
    last_event = np.zeros(1, EVENT_DTYPE)
    last_event["time_seconds"] = math.inf
    yield last_event


def _generate_slots(
    devices: list[DeviceModel], next_slots: list[float], stop_seconds: float
) -> Iterator[EventFields]:
    """Yield the check-in events before `stop_seconds`, and advance `next_slots` past them."""
    for index, (device, slot) in enumerate(zip(devices, next_slots, strict=True)):
        while slot < stop_seconds:
            yield (slot, index, device.cohort_index, device.class_index, True, *device.plan_job())
            slot = next_slots[index] = device.advance_to_check_in(0)
