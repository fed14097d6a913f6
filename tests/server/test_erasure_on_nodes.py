"""Erasure on real nodes."""

from tests.support.installations import run_fedpace
from tests.support.raw_device import RawDevice, create_payload
from tests.support.traffic import call_admin
from tests.support.waiting import wait_until

_SETTINGS = ["policy.name=fedbuff", "policy.options.buffer_size=1", "retention.erase_after_days=30"]


def test_node_closes_its_rollback_file_by_a_new_incarnation(start_cluster):
    cluster = start_cluster(settings=_SETTINGS, node_assignments=["storage.max_file_age_seconds=1"])

    def get_incarnation():
        metadata = call_admin(cluster.connection, lambda client: client.get_metadata())
        return metadata.incarnations["node1"]

    RawDevice(cluster.connection).publish_update(create_payload())
    first_incarnation = get_incarnation()
    run_fedpace("rollback", cluster.directory, "0", "--yes")
    wait_until(lambda: get_incarnation() > first_incarnation)
