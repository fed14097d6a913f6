"""Retries of an upload during an outage stay within the data cap's reserve."""

import random

import pytest

from fedpace.client.retry import RetryPolicy, RetrySchedule, TransientError
from fedpace.ledger.data_usage import REQUEST_RECEIVED_BYTES, REQUEST_SENT_BYTES
from fedpace.protocol.reasons import Reason
from tests.support.raw_device import RawDevice, assert_refusal, change_settings, create_payload

CAP_BYTES = 10_000_000


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="the cap does not delay an outage's retries"
)
def test_retries_during_six_hours_of_a_full_disk_fit_the_reserve(start_cluster):
    """The refusals are a node's. The client's default delays are summed instead of awaited."""
    connection = start_cluster(node_assignments=[f"storage.reserved_disk_bytes={2**53}"]).connection
    change_settings(connection, f"scheduling.monthly_data_cap_bytes={CAP_BYTES}")
    device, schedule = RawDevice(connection), RetrySchedule(RetryPolicy(), 1, random.Random(0))
    base, elapsed_seconds, used_bytes = device.check_in(), 0.0, 0
    while elapsed_seconds < 6 * 3600:
        refusal = assert_refusal(device.upload_payload(base, create_payload()), "disk_full")
        used_bytes += REQUEST_SENT_BYTES + REQUEST_RECEIVED_BYTES
        if used_bytes > 0.1 * CAP_BYTES:
            pytest.fail(f"{used_bytes=} after {elapsed_seconds=:.0f}")
        error = TransientError(
            "", reason=Reason.DISK_FULL, retry_after_seconds=refusal["retry_after_seconds"]
        )
        elapsed_seconds += schedule.schedule_retry(0, error, elapsed_seconds)[1]
