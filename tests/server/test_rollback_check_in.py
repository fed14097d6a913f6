"""A rollback reaches a device at its next check-in, also under a data cap."""

from tests.support.installations import run_fedpace
from tests.support.raw_device import IMMEDIATE_PUBLICATION, RawDevice, create_payload


def test_check_in_names_the_rollback_under_a_data_cap(start_cluster):
    settings = [*IMMEDIATE_PUBLICATION, "scheduling.monthly_data_cap_bytes=200000"]
    cluster = start_cluster(settings=settings)
    device = RawDevice(cluster.connection)

    def check_in(highest_version):
        headers = {"fedpace-features": "compact", "fedpace-highest-version": str(highest_version)}
        return device.send_request(f"check-in/{device.path_segment}", headers).decode_json()

    RawDevice(cluster.connection).publish_update(create_payload())
    assert check_in(1)["inference_interval_seconds"] > 86400
    assert "minimum_inference_version" not in check_in(1)
    run_fedpace("rollback", cluster.directory, 0, "--yes")
    RawDevice(cluster.connection).publish_update(create_payload())
    assert check_in(1)["inference_interval_seconds"] == 0  # For firmware of release 0.2.0.
    assert 0 < check_in(2)["inference_interval_seconds"] < 3600
    assert check_in(2)["minimum_inference_version"] == 2
