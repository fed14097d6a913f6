"""Validation keeps a device within the data cap."""

import re

import msgspec
import pytest

from fedpace.errors import InputError
from fedpace.ledger.check_in import compute_wait_seconds
from fedpace.ledger.data_usage import REQUEST_RECEIVED_BYTES, REQUEST_SENT_BYTES
from fedpace.ledger.scheduling_settings import SchedulingSettings
from fedpace.ledger.settings import Settings, ValidationSettings
from fedpace.model.schema import ModelSchema, TensorSpec
from fedpace.policy.admission import JobAdmission
from fedpace.protocol.messages import Feature
from fedpace.server.settings_check import validate_data_cap
from fedpace.serving.check_ins import should_ask_device
from tests.support.core import MEAN_POLICY, SCHEMA, MemoryCoordinator
from tests.support.validation import GateDriver, Validator

CAP_BYTES, DAY_SECONDS = 1_000_000, 86400
VALIDATION_BYTES = 3 * (REQUEST_SENT_BYTES + REQUEST_RECEIVED_BYTES)
VALIDATOR = Validator("meter")


class CappedDriver(GateDriver):
    def __init__(self, schema=SCHEMA):
        scheduling = SchedulingSettings(monthly_data_cap_bytes=CAP_BYTES)
        validation = ValidationSettings(mode="required")
        settings = Settings(MEAN_POLICY, scheduling=scheduling, validation=validation)
        super().__init__([VALIDATOR], lambda _, version: 0.9**version, settings=settings)
        self.coordinator = MemoryCoordinator(settings, schema)

    def is_device_asked(self):
        state = self.coordinator.state
        return should_ask_device(state, VALIDATOR.device_id, "", set(), self.now_seconds)

    def check_in(self, validator):
        return super().check_in(validator) if self.is_device_asked() else None

    def upload_update(self, downloaded_bytes):
        record = self.coordinator.prepare_segment([("meter", self.metadata.version, 1.0)])
        header = msgspec.structs.replace(record.headers[0], downloaded_bytes=downloaded_bytes)
        self.apply_record(
            msgspec.structs.replace(record, time_seconds=self.now_seconds, headers=[header])
        )


def test_capped_device_is_not_asked_before_the_gate_is_active():
    driver = CappedDriver()
    driver.publish_version()
    assert driver.is_device_asked()
    driver.upload_update(downloaded_bytes=CAP_BYTES)
    assert not driver.is_device_asked()


def test_device_that_only_validates_stays_within_the_cap():
    driver = CappedDriver()
    driver.run_fleet(30 * DAY_SECONDS, check_in_seconds=1800, version_seconds=7200)
    assert 0.4 * CAP_BYTES < driver.request_count * VALIDATION_BYTES <= 0.6 * CAP_BYTES
    driver.run_fleet(3 * DAY_SECONDS, check_in_seconds=1800, version_seconds=7200)
    assert driver.request_count * VALIDATION_BYTES > 0.7 * CAP_BYTES  # The next month has begun.


def test_reported_validations_are_not_counted_twice():
    driver = CappedDriver()
    driver.run_fleet(10 * DAY_SECONDS, check_in_seconds=1800, version_seconds=7200)
    driver.upload_update(downloaded_bytes=1)
    count = driver.request_count
    driver.run_fleet(DAY_SECONDS, check_in_seconds=1800, version_seconds=7200)
    assert driver.request_count >= count + 4


def test_device_that_trains_whenever_it_may_can_also_validate():
    driver = CappedDriver(ModelSchema((TensorSpec("weights", (5000,)),)))
    state, features, asked_count = (
        driver.coordinator.state,
        {Feature.VALIDATION, Feature.COMPACT},
        0,
    )
    for _ in range(10):
        driver.publish_version()
        device = state.find_device("meter")
        arguments = state, JobAdmission(), device, features
        while wait_seconds := compute_wait_seconds(*arguments, driver.now_seconds):
            driver.now_seconds += wait_seconds
        asked_count += should_ask_device(state, "meter", "", features, driver.now_seconds)
        driver.upload_update(downloaded_bytes=1)
    assert driver.now_seconds > 5 * DAY_SECONDS  # The cap has limited the device.
    assert asked_count == 10


def create_settings(cap_bytes):
    return Settings(MEAN_POLICY, scheduling=SchedulingSettings(monthly_data_cap_bytes=cap_bytes))


@pytest.mark.parametrize("size", [5000, 50_000, 50_100])
@pytest.mark.parametrize("features", [set(), {Feature.COMPACT, Feature.VALIDATION}])
def test_minimum_cap_allows_a_job_on_the_first_day_and_each_device_one_in_the_month(size, features):
    schema = ModelSchema((TensorSpec("weights", (size,)),))
    with pytest.raises(InputError) as caught:
        validate_data_cap(create_settings(1), schema)
    settings = create_settings(int(re.search(r"at least (\d+)", str(caught.value))[1]))
    validate_data_cap(settings, schema)
    state = MemoryCoordinator(settings, schema).state
    assert compute_wait_seconds(state, JobAdmission(), None, features, now_seconds=0.0) == 0
    for index in range(100):
        arguments = state, JobAdmission(), None, features, 31 * DAY_SECONDS - 1.0
        assert compute_wait_seconds(*arguments, device_id=f"meter-{index}") == 0


def test_low_cap_of_an_earlier_release_does_not_block_other_settings():
    validate_data_cap(create_settings(1), SCHEMA, current_cap_bytes=1)
    with pytest.raises(InputError):
        validate_data_cap(create_settings(2), SCHEMA, current_cap_bytes=1)
