"""Retries of an upload during an outage stay within the data cap's shares."""

import pytest

from fedpace.client.device import DeviceClient
from fedpace.client.retry import RetryPolicy
from fedpace.errors import UnavailableError
from fedpace.ledger.data_usage import REQUEST_RECEIVED_BYTES, REQUEST_SENT_BYTES
from tests.support.raw_device import change_settings, create_payload

CAP_BYTES = 10_000_000
REQUEST_BYTES = REQUEST_SENT_BYTES + REQUEST_RECEIVED_BYTES


def test_retries_during_a_month_of_a_full_disk_fit_the_cap(start_cluster):
    """Each call makes one attempt, and its delay is summed instead of awaited."""
    connection = start_cluster(node_assignments=[f"storage.reserved_disk_bytes={2**53}"]).connection
    change_settings(connection, f"scheduling.monthly_data_cap_bytes={CAP_BYTES}")
    arguments = connection.urls, connection.model_name, "a", connection.get_device_token("a")
    with DeviceClient(*arguments, retry_policy=RetryPolicy(deadline_seconds=0)) as client:

        def measure_delay():
            with pytest.raises(UnavailableError, match="disk_full") as failure:
                client.upload_payload(check_in, create_payload(), sample_count=1)
            return failure.value.retry_after_seconds

        check_in, delays = client.check_in(), []
        for duration_seconds, share in ((6 * 3600, 0.01), (31 * 86400, 0.11)):
            while sum(delays) < duration_seconds:
                delays.append(measure_delay())
                assert len(delays) * REQUEST_BYTES < share * CAP_BYTES
        assert max(delays[:8]) < 3
        client.check_in()
        assert measure_delay() > 3600
        client.download_model(check_in)
        assert measure_delay() < 3
        change_settings(connection, "scheduling.monthly_data_cap_bytes=0")
        client.check_in()
        assert max(measure_delay() for _ in range(20)) < 3
