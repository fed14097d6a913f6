"""Commands and logs name missing copies, a node that cannot join, and faulty devices."""

import datetime
import json
import shutil
import subprocess

from fedpace.deployment import certificates
from fedpace.deployment.launcher import LocalCluster
from fedpace.log.etcd.process import find_etcd
from tests.support.installations import create_test_installation, run_fedpace, send_request
from tests.support.raw_device import IMMEDIATE_PUBLICATION, RawDevice, create_payload
from tests.support.waiting import wait_until


def test_empty_disk_is_under_replicated_until_every_copy_is_back(start_cluster):
    cluster = start_cluster(node_count=3, settings=IMMEDIATE_PUBLICATION)
    connection, node_directory = cluster.connection, cluster.directory / "node3"
    for _ in range(5):
        RawDevice(connection).publish_update(create_payload())
    cluster.kill_node("node3")
    shutil.rmtree(node_directory / "data")
    config = (node_directory / "node.toml").read_text()
    slow_config = config.replace(
        "repair_bytes_per_second = 67108864", "repair_bytes_per_second = 1"
    )
    (node_directory / "node.toml").write_text(slow_config)
    cluster.start_node("node3")
    cluster.wait_until_ready()

    def read_metrics():
        token = connection.monitor_token
        return send_request(connection, "/metrics", token=token, node_name="node3").body.decode()

    status = json.loads(run_fedpace("status", cluster.directory, "--json").stdout)
    assert [item["code"] for item in status["nodes"]["node3"]["problems"]] == ["under_replicated"]
    assert status["nodes"]["node3"]["storage"]["missing_count"] > 0
    assert 'code="under_replicated"} 1' in read_metrics()
    cluster.stop_nodes(["node3"])
    (node_directory / "node.toml").write_text(config)
    cluster.start_node("node3")
    run_fedpace("node", "wait", cluster.directory)
    assert 'code="under_replicated"} 1' not in read_metrics()


def test_node_wait_names_an_etcd_release_that_cannot_join(start_cluster, tmp_path):
    """node3 only reports an earlier release, so that the test needs a single etcd build."""
    cluster = start_cluster(node_count=3)
    (tmp_path / "sitecustomize.py").write_text(
        "from fedpace.log.etcd import process\nprocess.read_etcd_release = lambda: '3.3'\n"
    )
    cluster.stop_nodes(["node3"])
    cluster.start_node("node3", {"PYTHONPATH": str(tmp_path)})
    version_text = subprocess.check_output([find_etcd(), "--version"], text=True)
    release = version_text.split()[2].rpartition(".")[0]
    expected = f"etcd 3.3 cannot join two members that run {release}; install etcd {release}"
    arguments = ("node", "wait", cluster.directory, "--timeout=1")
    wait_until(lambda: expected in run_fedpace(*arguments, expected_status=1).stderr)


def test_voter_logs_that_certificates_are_invalid_at_its_date(tmp_path, monkeypatch):
    monkeypatch.setattr(certificates, "NODE_LIFETIME", datetime.timedelta(days=-1))
    create_test_installation(tmp_path, node_count=3)
    cluster = LocalCluster(tmp_path)
    try:
        cluster.start_nodes()
        log_path = tmp_path / "logs" / "node1.log"
        wait_until(lambda: "check the nodes' clocks and certificates" in log_path.read_text())
        assert "certificate has expired" in log_path.read_text()
    finally:
        cluster.stop_nodes(timeout_seconds=0)


def test_lineage_lists_outliers_before_heavier_updates(start_cluster):
    settings = ["policy.name=fedbuff", "policy.options.buffer_size=5"]
    cluster = start_cluster(settings=[*settings, "maximum_interval_seconds=3600"])
    values = {"healthy-1": 1, "healthy-2": 2, "zero": 0, "healthy-3": 2, "large": 2000}
    for device_id, value in values.items():
        device = RawDevice(cluster.connection, device_id)
        base = device.submit_update(create_payload(value))
    device.wait_for_outcome(base)
    output = run_fedpace("lineage", cluster.directory, 1, "--count=2").stdout
    assert "Outliers, listed first: 2" in output
    assert output.index("large") < output.index("zero") < output.index("Showing 2 of 5")
    assert "healthy" not in output
