import math

import numpy as np
import pytest

from fedpace.simulation.devices import create_devices
from fedpace.simulation.virtual import schedule
from tests.support.simulations import MeanTask, load_small_scenario


@pytest.mark.parametrize("batch_slot_count", [1, 1_000_000])
def test_slots_are_ordered_by_time_and_device(
    monkeypatch: pytest.MonkeyPatch, batch_slot_count: int
) -> None:
    monkeypatch.setattr(schedule, "_MIN_BATCH_SLOT_COUNT", batch_slot_count)
    scenario, expected = load_small_scenario("correlated"), []
    for device in create_devices(scenario, MeanTask()):
        while device.advance_to_check_in(0) < math.inf:
            expected.append((device.device_index, device.cohort_index, *device.slot))
    expected.sort(key=lambda slot: slot[2])

    slots = np.concatenate([*schedule.generate_slots(scenario, MeanTask())])
    assert slots["time_seconds"][-1] == math.inf
    assert slots[:-1].tolist() == expected
