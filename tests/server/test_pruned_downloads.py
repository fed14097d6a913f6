"""A pruned version is refused, whatever a cache or a file still holds."""

from tests.support.installations import send_request
from tests.support.traffic import FAST_SETTINGS, call_admin, upload_and_resolve
from tests.support.waiting import wait_until


def test_cached_version_is_refused_once_it_is_pruned(start_cluster):
    settings = [*FAST_SETTINGS, "retention.prune_after_versions=4"]
    connection = start_cluster(settings=settings).connection

    def list_statuses():
        token = connection.get_device_token("reader")
        return {
            send_request(connection, "versions/1/training", token=token).status for _ in range(6)
        }

    def get_pruned_version():
        return call_admin(connection, lambda client: client.get_metadata()).pruned_version

    upload_and_resolve(connection, "first")
    assert list_statuses() == {200}
    for index in range(12):
        upload_and_resolve(connection, f"meter-{index}")
    wait_until(lambda: get_pruned_version() > 1)
    assert list_statuses() == {410}
