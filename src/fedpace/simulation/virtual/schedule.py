"""Every check-in slot of the fleet, in time order.

A device's slots, and the random draws of a job that starts in each, do not depend on the policy.
They are computed ahead, device by device, and sorted in batches. The engine skips the slots of a
busy or waiting device.
"""

import math
from collections.abc import Iterator

import numpy as np

from fedpace.ledger.rows import Rows
from fedpace.simulation.devices import DeviceModel, create_devices
from fedpace.simulation.scenario import Scenario
from fedpace.simulation.tasks.interface import Task

SLOT_DTYPE = np.dtype(
    [
        ("device_index", "i4"),
        ("cohort_index", "i4"),
        # The fields of a `fedpace.simulation.devices.Slot`.
        ("time_seconds", "f8"),
        ("next_slot_seconds", "f8"),
        *((name, "f8") for name in ("training", "delay", "dropout", "seed")),
    ]
)
SlotFields = tuple[int, int, float, float, float, float, float, float]

# Each batch visits every device, so several slots must share the cost of its cache misses.
_BATCH_SLOTS_PER_DEVICE = 4
_MIN_BATCH_SLOT_COUNT = 4096


def generate_slots(scenario: Scenario, task: Task) -> Iterator[Rows]:
    """Yield batches of slots, ordered by time and device index.

    The last batch is one slot at an infinite time.
    """
    devices = create_devices(scenario, task)
    slots_per_second = sum(1 / device.interval_seconds for device in devices)
    next_slots = [device.advance_to_check_in(0) for device in devices]
    slot_count = max(_MIN_BATCH_SLOT_COUNT, _BATCH_SLOTS_PER_DEVICE * len(devices))
    stop_seconds = 0.0
    while stop_seconds <= scenario.duration_seconds:
        stop_seconds += slot_count / slots_per_second
        slots = np.fromiter(_advance_devices(devices, next_slots, stop_seconds), SLOT_DTYPE)
        yield slots.take(np.argsort(slots["time_seconds"], kind="stable"))
    last_slot = np.zeros(1, SLOT_DTYPE)
    last_slot["time_seconds"] = math.inf
    yield last_slot


def _advance_devices(
    devices: list[DeviceModel], next_slots: list[float], stop_seconds: float
) -> Iterator[SlotFields]:
    """Yield the slots before `stop_seconds`, and advance `next_slots` past them."""
    for index, (device, slot) in enumerate(zip(devices, next_slots, strict=True)):
        while slot < stop_seconds:
            yield (index, device.cohort_index, *device.slot)
            slot = next_slots[index] = device.advance_to_check_in(0)
