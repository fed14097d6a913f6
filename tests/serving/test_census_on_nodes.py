"""The census on real nodes."""

from tests.support.raw_device import (
    IMMEDIATE_PUBLICATION,
    RawDevice,
    change_settings,
    create_payload,
    get_admin_json,
)
from tests.support.waiting import wait_until


def test_node_logs_the_check_in_of_a_waiting_panel_device(start_cluster):
    settings = [*IMMEDIATE_PUBLICATION, "scheduling.job_rate_per_second=1e9"]
    connection = start_cluster(settings=settings).connection
    device = RawDevice(connection)
    device.publish_update(create_payload())
    change_settings(connection, "minimum_interval_seconds=3600")
    device.submit_update(create_payload())

    def get_contact_count():
        return get_admin_json(connection, "metadata")["census"]["unclustered_count"]

    assert get_contact_count() == 1
    assert device.check_in()["action"] == "wait"
    wait_until(lambda: get_contact_count() == 2)
