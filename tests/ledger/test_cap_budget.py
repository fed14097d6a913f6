"""A low data cap gives each device a model every week, and spreads the jobs over the month."""

import numpy as np
import pytest

from fedpace.errors import InputError
from fedpace.ledger import cap_budget
from fedpace.ledger.check_in import compute_cap_wait
from fedpace.ledger.data_usage import (
    REQUEST_RECEIVED_BYTES,
    REQUEST_SENT_BYTES,
    DataUsage,
    add_framing,
    compute_job_kibibytes,
)
from fedpace.ledger.devices import Device
from fedpace.ledger.scheduling_settings import SchedulingSettings
from fedpace.ledger.settings import Settings
from fedpace.model.schema import ModelSchema, TensorSpec
from fedpace.policy.budget import DeviceHistory
from fedpace.server.settings_check import validate_data_cap
from tests.support.core import MEAN_POLICY, MemoryCoordinator

DAY_SECONDS, SIZE = 86400, 49_664
REQUEST_BYTES = REQUEST_SENT_BYTES + REQUEST_RECEIVED_BYTES


@pytest.mark.parametrize("inference_length", [2 * SIZE, 4 * SIZE])
@pytest.mark.parametrize("ratio", [1, 1.05, 1.3, 2, 3, 5, 50])
def test_valid_cap_has_weekly_models_a_job_and_a_reserve(inference_length, ratio):
    cap_bytes = int(ratio * cap_budget.compute_minimum_cap(4 * SIZE, inference_length))
    budget = cap_budget.divide_cap(cap_bytes, 4 * SIZE, inference_length)
    interval_seconds = cap_budget.compute_inference_interval(budget, inference_length)
    assert interval_seconds < 7 * DAY_SECONDS
    assert budget.counted_bytes >= add_framing(8 * SIZE + 2 * inference_length) + 6 * REQUEST_BYTES
    download_count = round(31 * DAY_SECONDS / interval_seconds)
    check_in_count = 31 * DAY_SECONDS / cap_budget.compute_minimum_wait(cap_bytes)
    other_bytes = download_count * (add_framing(inference_length) + REQUEST_BYTES)
    other_bytes += check_in_count * REQUEST_BYTES
    assert budget.counted_bytes + other_bytes <= 0.9 * cap_bytes + 1


def compute_wait_days(cap_bytes):
    """Return when each of 1,000 devices may do its first and second float32 job."""
    settings = Settings(
        MEAN_POLICY, scheduling=SchedulingSettings(monthly_data_cap_bytes=cap_bytes)
    )
    metadata = MemoryCoordinator(settings, ModelSchema((TensorSpec("w", (SIZE,)),))).state.metadata
    sizes = {"upload_bytes": 4 * SIZE, "download_bytes": 4 * SIZE}
    trained = Device(
        0, 0, DeviceHistory(0, 0.0, 0.0), DataUsage(*compute_job_kibibytes(*sizes.values()))
    )
    waits = [
        compute_cap_wait(metadata, device, 0.0, **sizes, device_id=f"meter-{index}")
        for device in (None, trained)
        for index in range(1000)
    ]
    return np.array(waits) / DAY_SECONDS


def test_low_cap_spreads_the_fleet_over_the_whole_month():
    days = compute_wait_days(2_500_000)
    assert np.mean(days == 0) == pytest.approx(0.25, abs=0.05)
    assert np.histogram(days[days > 0], 4, (0, 31))[0] == pytest.approx([375] * 4, rel=0.25)
    assert days.max() < 31


def test_ordinary_cap_lets_every_device_train_at_once():
    assert not compute_wait_days(10_000_000).any()


def test_refusal_of_a_low_cap_names_the_encoding_that_fits():
    schema = ModelSchema((TensorSpec("w", (SIZE,)),))

    def validate_encoding(name):
        scheduling = SchedulingSettings(inference_encoding=name, monthly_data_cap_bytes=2_000_000)
        validate_data_cap(Settings(MEAN_POLICY, scheduling=scheduling), schema)

    validate_encoding("float16")
    with pytest.raises(InputError, match="inference_encoding=float16"):
        validate_encoding("float32")
