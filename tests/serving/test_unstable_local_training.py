"""The gate serves nothing for days while the candidates are worse, as in the month's benchmark."""

from unittest.mock import patch

import pytest

from benchmarks.scheduling.month import scale_constants
from fedpace.simulation.scenario import load_scenario
from fedpace.simulation.tasks import networks
from fedpace.simulation.virtual.engine import run_simulation

DAY_SECONDS, DEVICE_COUNT = 86400, 1800


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the local learning rate is too high")
def test_candidates_of_a_trained_autoencoder_stay_near_the_served_loss():
    assignments = [
        f"device_count={DEVICE_COUNT}",
        f"duration_seconds={5 * DAY_SECONDS}",
        f"evaluation_interval_seconds={DAY_SECONDS}",
        "task.options={hidden_size=48,code_size=16}",
        "coordinator.scheduling.inference_encoding=float16",
        "coordinator.scheduling.monthly_data_cap_bytes=2000000",
    ]
    ratio = DEVICE_COUNT / load_scenario("woodmere").device_count
    with scale_constants(ratio), patch.object(networks, "NEGATIVE_SLOPE", 0.0):
        result = run_simulation(load_scenario("woodmere", assignments), evaluate_training=False)
    ratios = [
        item.overall.candidate_loss / item.overall.served_loss
        for item in result.trials
        if item.overall and item.decision.time_seconds > 2 * DAY_SECONDS
    ]
    assert max(ratios) <= 1.1
