import msgspec
import pytest

from fedpace.ledger.check_in import build_check_in, compute_wait_seconds
from fedpace.ledger.data_usage import get_month, get_monthly_bytes
from fedpace.ledger.scheduling_settings import SchedulingSettings
from fedpace.ledger.settings import Settings
from fedpace.policy.admission import JobAdmission
from fedpace.protocol.messages import Feature
from tests.support.core import MEAN_POLICY, MemoryCoordinator
from tests.support.monitoring import TimelineDriver

FEATURES = frozenset(Feature)
DAY_SECONDS = 86400


def upload_update(coordinator, day, downloaded_bytes):
    segment = coordinator.prepare_segment([("a", coordinator.state.metadata.version, 1.0)])
    header = msgspec.structs.replace(segment.headers[0], downloaded_bytes=downloaded_bytes)
    segment = msgspec.structs.replace(segment, time_seconds=day * DAY_SECONDS, headers=[header])
    assert coordinator.apply_record(segment)
    coordinator.upload_updates(("b", coordinator.state.metadata.version, 1.0))
    coordinator.publish_version()
    coordinator.upload_updates(("b", coordinator.state.metadata.version, 1.0))
    coordinator.publish_version()


@pytest.mark.parametrize(("age_seconds", "expected"), [(0, 0), (600, 600), (10**5, DAY_SECONDS)])
def test_only_inference_downloads_before_a_rollback_are_due_at_once(age_seconds, expected):
    driver = TimelineDriver()
    driver.publish_version([1.0])
    assert build_check_in(driver.state, FEATURES, 0.0).inference_interval_seconds == DAY_SECONDS
    driver.roll_back(0)
    driver.now_seconds = driver.state.metadata.time_seconds
    driver.publish_version([1.0], interval_seconds=age_seconds)
    assert build_check_in(driver.state, FEATURES, 0.0).inference_interval_seconds == expected


def test_usage_adds_up_within_a_month_and_restarts_with_the_next():
    coordinator = MemoryCoordinator()

    def get_downloaded_bytes(day):
        month = get_month(coordinator.state.metadata.clock, day * DAY_SECONDS)
        return get_monthly_bytes(coordinator.state.devices.get_rows(), month)[1][0]

    # A sixteenth for framing and three requests of 2,500 bytes make 1,708 KiB.
    upload_update(coordinator, 1, 1600 * 1024)
    upload_update(coordinator, 30, 1600 * 1024)
    assert (get_downloaded_bytes(30), get_downloaded_bytes(31)) == (2 * 1708 * 1024, 0)
    upload_update(coordinator, 31, 1600 * 1024)
    assert get_downloaded_bytes(31) == 1708 * 1024


@pytest.mark.parametrize(("day", "is_waiting"), [(1, True), (10, True), (11, False), (31, False)])
def test_allowance_accrues_over_the_month(day, is_waiting):
    scheduling = SchedulingSettings(monthly_data_cap_bytes=100_000_000)
    coordinator = MemoryCoordinator(Settings(policy=MEAN_POLICY, scheduling=scheduling))
    # With framing this is half of the 60 MB for jobs, which accrues after a third of January.
    upload_update(coordinator, 0, 28_200_000)
    state = coordinator.state
    device, now_seconds = state.find_device("a"), day * DAY_SECONDS
    wait_seconds = compute_wait_seconds(state, JobAdmission(), device, FEATURES, now_seconds)
    assert (wait_seconds > 0) == is_waiting
    assert wait_seconds <= DAY_SECONDS
