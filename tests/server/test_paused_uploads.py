"""Retries of an upload during a pause stay within the data cap."""

import time

import pytest

from fedpace.ledger import cap_budget, data_usage
from fedpace.ledger.check_in import compute_pause_wait
from fedpace.ledger.records import PauseRecord
from fedpace.ledger.settings import SchedulingSettings, Settings
from tests.server.test_node_process import run_node
from tests.support.core import MEAN_POLICY, MemoryCoordinator
from tests.support.raw_device import RawDevice, assert_refusal, change_settings, create_payload
from tests.support.traffic import call_admin

CAP_BYTES = 10_000_000
# Any pause then counts as a long one.
LONG_PAUSE = "from fedpace.ledger import check_in; check_in._PAUSE_WAIT_RATIO = 1e9"


def test_retries_during_a_month_of_pause_take_about_the_share_of_check_ins():
    scheduling = SchedulingSettings(monthly_data_cap_bytes=CAP_BYTES)
    coordinator = MemoryCoordinator(Settings(MEAN_POLICY, scheduling=scheduling))
    state, start_seconds = coordinator.state, 1e6
    record = PauseRecord(state.control_epoch, True, event_time_seconds=start_seconds)
    assert coordinator.apply_record(record)
    times = [start_seconds]
    while times[-1] < start_seconds + 31 * 86400:
        times.append(times[-1] + 10 + compute_pause_wait(state.metadata, times[-1]))
    request_bytes = data_usage.REQUEST_SENT_BYTES + data_usage.REQUEST_RECEIVED_BYTES
    assert len(times) * request_bytes < 0.11 * CAP_BYTES
    assert compute_pause_wait(state.metadata, start_seconds + 60) < 600


@pytest.mark.parametrize("worker_count", [0, 1])
def test_refusal_of_a_paused_upload_has_the_wait_of_the_data_cap(tmp_path, worker_count):
    with run_node(tmp_path, preamble=LONG_PAUSE, worker_count=worker_count) as (_, connection):
        device = RawDevice(connection)
        base = device.check_in()

        def get_retry_seconds():
            response = device.upload_payload(base, create_payload())
            return assert_refusal(response, "paused")["retry_after_seconds"]

        call_admin(connection, lambda client: client.set_paused(True))
        time.sleep(0.1)
        assert get_retry_seconds() <= 60
        change_settings(connection, f"scheduling.monthly_data_cap_bytes={CAP_BYTES}")
        assert 0 < get_retry_seconds() - cap_budget.compute_minimum_wait(CAP_BYTES) < 61
