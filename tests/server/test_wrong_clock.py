"""A real embedded node that starts with its clock ahead."""

import os
import time

import msgspec

from fedpace.server.replica.timekeeper import _Reading
from tests.support.installations import restart_node
from tests.support.raw_device import RawDevice, create_payload
from tests.support.traffic import call_admin

_CLOCK_AHEAD = "import time; get_time = time.time; time.time = lambda: get_time() + {} * 86400"
_SETTINGS = ["policy.name=fedbuff", "policy.options.buffer_size=1"]


def start_with_clock_ahead(cluster, tmp_path, lead_days=40, names=("node1",)):
    (tmp_path / "sitecustomize.py").write_text(_CLOCK_AHEAD.format(lead_days))
    python_path = os.pathsep.join(filter(None, [str(tmp_path), os.environ.get("PYTHONPATH")]))
    for name in names:
        cluster.start_node(name, {"PYTHONPATH": python_path})
    cluster.wait_until_ready()


def add_measured_downtime(cluster, name="node1"):
    """Make the node's next start find that the kernel has measured 40 days."""
    path = cluster.directory / name / "data/clock.json"
    reading = msgspec.json.decode(path.read_bytes(), type=_Reading)
    reading.time_seconds += 40 * 86400
    reading.checksum = reading.compute_checksum()
    path.write_bytes(msgspec.json.encode(reading))


def test_start_with_the_clock_ahead_is_reported_and_moves_no_time(start_cluster, tmp_path):
    cluster = start_cluster(settings=_SETTINGS)
    cluster.stop_nodes()
    start_with_clock_ahead(cluster, tmp_path)
    RawDevice(cluster.connection).publish_update(create_payload())
    metadata = call_admin(cluster.connection, lambda client: client.get_metadata())
    assert metadata.time_seconds < time.time() + 86400
    status = call_admin(cluster.connection, lambda client: client.get_status())
    assert [problem.code for problem in status.problems] == ["clock_mismatch"]


def test_start_compares_the_clock_with_records_after_the_last_seal(start_cluster, tmp_path):
    cluster = start_cluster(settings=_SETTINGS)
    RawDevice(cluster.connection).publish_update(create_payload())
    cluster.stop_nodes()
    (cluster.directory / "node1/data/clock.json").unlink()
    start_with_clock_ahead(cluster, tmp_path)
    metadata = call_admin(cluster.connection, lambda client: client.get_metadata())
    assert [round((end - start) / 86400) for start, end in metadata.clock_jumps] == [40]
    restart_node(cluster, "node1")
    status = call_admin(cluster.connection, lambda client: client.get_status())
    assert [problem.code for problem in status.problems] == ["clock_mismatch"]


def test_voter_without_a_saved_time_takes_no_idle_period_for_a_jump(start_cluster, tmp_path):
    cluster = start_cluster(node_count=3, settings=_SETTINGS)
    RawDevice(cluster.connection).publish_update(create_payload())
    cluster.stop_nodes()
    for name in cluster.connection.node_urls:
        add_measured_downtime(cluster, name)
    start_with_clock_ahead(cluster, tmp_path, names=cluster.connection.node_urls)
    cluster.stop_nodes(["node3"])
    (cluster.directory / "node3/data/clock.json").unlink()
    start_with_clock_ahead(cluster, tmp_path, names=["node3"])
    assert call_admin(cluster.connection, lambda client: client.get_metadata()).clock_jumps == []
