import math

import numpy as np
import pytest

from fedpace.simulation.devices import create_devices
from fedpace.simulation.virtual import schedule
from tests.support.simulations import MeanTask, load_small_scenario


@pytest.mark.parametrize("batch_slot_count", [1, 1_000_000])
def test_events_are_ordered_by_time_device_and_slot(
    monkeypatch: pytest.MonkeyPatch, batch_slot_count: int
) -> None:
    monkeypatch.setattr(schedule, "_MIN_BATCH_SLOT_COUNT", batch_slot_count)
    # The reboot ends many jobs at one instant, several of them from one device's slots.
    scenario = load_small_scenario(
        "correlated", "reboots=[{start_seconds=9000,duration_seconds=1}]"
    )
    expected = []
    for device in create_devices(scenario, MeanTask()):
        while (slot := device.advance_to_check_in(0)) < math.inf:
            plan = device.plan_job()
            expected.append((slot, device.device_index, True, plan.seed))
            if plan.end_seconds <= scenario.duration_seconds:
                expected.append((plan.end_seconds, device.device_index, False, plan.seed))
    expected.sort(key=lambda event: event[:2])

    events = np.concatenate([*schedule.generate_events(scenario, MeanTask())])
    assert events["time_seconds"][-1] == math.inf
    events = events[events["time_seconds"] <= scenario.duration_seconds]
    assert events[["time_seconds", "device_index", "is_check_in", "seed"]].tolist() == expected
