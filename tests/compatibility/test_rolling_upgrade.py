"""A cluster of an earlier release is upgraded one node at a time, while devices upload.

The old nodes and commands run the source of that release, taken from the repository's history.
"""

import contextlib
import json
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from fedpace.ledger.records import FORMAT_VERSION
from fedpace.protocol.reasons import Reason, RefusedError
from fedpace.server.publication.upgrader import MAX_FORMAT_VARIABLE
from tests.support.installations import run_fedpace, send_request
from tests.support.traffic import call_admin, get_status, open_device, run_json, upload_and_resolve
from tests.support.waiting import wait_until

DEVICE_COUNT = 4
ROLLING_RELEASE = pytest.mark.parametrize(
    "old_release", [3, 4], indirect=True, ids="format_{}".format
)
STOPPED_RELEASES = pytest.mark.parametrize("old_release", [1, 2], indirect=True)


def restart_node(cluster, name, environment=None):
    cluster.stop_nodes([name])
    cluster.start_node(name, environment)
    cluster.wait_until_ready()


def get_metadata(cluster):
    return call_admin(cluster.connection, lambda client: client.get_metadata())


def wait_for_seals(cluster):
    """Wait until the current publisher has published, sealed and trimmed."""

    def get_seal_sequence():
        history = call_admin(cluster.connection, lambda client: client.open_history()).history
        return history.seals[-1].sequence

    sequence = get_metadata(cluster).sequence
    for _ in range(3):
        wait_until(lambda sequence=sequence: get_seal_sequence() > sequence)
        sequence = get_seal_sequence()


def upload_until_stopped(connection, index, stop_event):
    """Return the identities of the acknowledged updates."""
    identities, generator = [], np.random.default_rng(index)
    with open_device(connection, f"meter {index}") as device:
        while not stop_event.wait(0.05):
            if (check_in := device.check_in()).action != "train":
                continue
            model = device.download_model(check_in)
            error = 1 + generator.standard_normal(model.weights.size, np.float32) - model.weights
            try:
                device.upload_update(
                    model, 0.1 * error, sample_count=1, training_loss=float(error @ error)
                )
                identities.append((device.device_id, model.version))
            except RefusedError as refusal:
                assert refusal.reason == Reason.TOO_STALE  # After the rollback.
    return identities


@contextlib.contextmanager
def run_traffic(connection):
    """Yield a list that holds the acknowledged identities once the context has exited."""
    identities, stop_event = [], threading.Event()
    with ThreadPoolExecutor(DEVICE_COUNT) as executor:
        futures = [
            executor.submit(upload_until_stopped, connection, index, stop_event)
            for index in range(DEVICE_COUNT)
        ]
        try:
            yield identities
        finally:
            stop_event.set()
            identities += [identity for future in futures for identity in future.result()]


def have_equal_metadata(cluster):
    connection = cluster.connection
    answers = [
        send_request(connection, "admin/metadata", token=connection.admin_token, node_name=name)
        for name in connection.node_urls
    ]
    return all(answer.decode_json() == answers[0].decode_json() for answer in answers)


@ROLLING_RELEASE
def test_cluster_upgrades_one_node_at_a_time_under_load(old_release, tmp_path):
    with old_release.start_cluster(tmp_path, 3) as cluster:
        with run_traffic(cluster.connection) as identities:
            old_name = wait_until(lambda: get_metadata(cluster).publisher)
            new_names = sorted(cluster.connection.node_urls.keys() - {old_name})
            for name in new_names:
                run_fedpace("node", "wait", tmp_path)
                restart_node(cluster, name)
            run_fedpace("config", "set", tmp_path, "max_staleness=4000", "--yes")
            wait_for_seals(cluster)

            cluster.stop_nodes([old_name])
            wait_until(lambda: get_metadata(cluster).publisher != old_name)
            run_fedpace("rollback", tmp_path, 2, "--yes")
            old_release.run_fedpace("config", "set", tmp_path, "max_staleness=3000", "--yes")
            wait_for_seals(cluster)
            cluster.start_node(old_name, old_release.environment)
            cluster.wait_until_ready()
            for name in ("fedbuff", "fedasync", "fedpace"):
                run_fedpace("config", "set", tmp_path, f"policy.name={name}", "--yes")
                upload_and_resolve(cluster.connection, name)
            wait_for_seals(cluster)

        wait_until(lambda: have_equal_metadata(cluster))
        assert get_metadata(cluster).format_version == old_release.format_version
        for status in run_json("status", tmp_path), get_old_status(old_release, tmp_path):
            assert all(status["nodes"].values())
        old_release.run_fedpace("verify", tmp_path)
        if old_release.format_version == 3:
            setting = "policy.name=fedpace-4"
            result = run_fedpace("config", "set", tmp_path, setting, "--yes", expected_status=1)
            assert "needs format_version=4" in result.stderr

        with run_traffic(cluster.connection) as later_identities:
            restart_node(cluster, old_name)
            wait_until(lambda: get_metadata(cluster).format_version == FORMAT_VERSION)
            wait_for_seals(cluster)
        policy = get_metadata(cluster).settings.policy
        assert policy.name == "fedpace-4"

        cluster.stop_nodes([old_name])
        cluster.start_node(old_name, old_release.environment)
        assert wait_until(cluster.remove_exited_nodes) == {old_name: 1}
        last_line = cluster.get_log_path(old_name).read_text().splitlines()[-1]
        assert f"], but this release reads only 1 to {old_release.format_version}" in last_line

        check_updates_are_resolved(cluster, identities + later_identities, other_update_count=3)


def check_updates_are_resolved(cluster, identities, other_update_count=0):
    run_fedpace("pause", cluster.directory, "--yes")
    statuses = []
    for device_id, base_version in identities:
        with open_device(cluster.connection, device_id) as device:
            statuses.append(device.get_receipt(base_version).status)
    assert "pending" not in statuses
    update_count = run_json("verify", cluster.directory)["update_count"]
    assert update_count == statuses.count("applied") + other_update_count


@STOPPED_RELEASES
def test_cluster_of_an_earlier_format_serves_once_every_node_is_upgraded(old_release, tmp_path):
    with old_release.start_cluster(tmp_path, 3) as cluster:
        with run_traffic(cluster.connection) as identities:
            wait_for_seals(cluster)
            cluster.stop_nodes(["node1"])
            cluster.start_node("node1")
            log_path = cluster.get_log_path("node1")
            wait_until(lambda: "format upgrade waits for members" in log_path.read_text())
            wait_for_seals(cluster)
            assert (
                send_request(cluster.connection, "/ready", token=None, node_name="node1").status
                == 503
            )
            assert get_metadata(cluster).format_version == old_release.format_version
        cluster.stop_nodes()
        cluster.start_nodes()
        cluster.wait_until_ready()
        assert get_metadata(cluster).settings.policy.name == "fedpace-4"
        with run_traffic(cluster.connection) as later_identities:
            wait_for_seals(cluster)
        check_updates_are_resolved(cluster, identities + later_identities)


@STOPPED_RELEASES
def test_limit_below_the_live_formats_stops_the_node_without_an_upgrade(old_release, tmp_path):
    with old_release.start_cluster(tmp_path, 1) as cluster:
        cluster.stop_nodes()
        cluster.start_node("node1", {MAX_FORMAT_VARIABLE: str(old_release.format_version)})
        assert wait_until(cluster.remove_exited_nodes) == {"node1": 1}
        assert "must be an integer of at least 3" in cluster.get_log_path("node1").read_text()
        cluster.start_node("node1", old_release.environment)
        cluster.wait_until_ready()
        assert upload_and_resolve(cluster.connection, "meter").status == "applied"


def get_old_status(old_release, directory):
    return json.loads(old_release.run_fedpace("status", directory, "--json"))


@ROLLING_RELEASE
def test_limited_node_keeps_its_format_and_can_be_downgraded(old_release, tmp_path):
    with old_release.start_cluster(tmp_path, 1) as cluster:
        restart_node(cluster, "node1", {MAX_FORMAT_VARIABLE: str(old_release.format_version)})
        with run_traffic(cluster.connection):
            wait_for_seals(cluster)
        assert "upgrade_pending" in [item.code for item in get_status(cluster.connection).problems]
        restart_node(cluster, "node1", old_release.environment)
        assert upload_and_resolve(cluster.connection, "after the downgrade").status == "applied"
        old_release.run_fedpace("verify", tmp_path)
