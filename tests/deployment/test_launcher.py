"""`fedpace serve` and `fedpace cluster up` as an operator runs them."""

import signal
import socket
import subprocess
import sys

import psutil
import pytest

from fedpace.deployment.connection import load_connection
from fedpace.deployment.launcher import LocalCluster
from fedpace.deployment.node_files import find_node_directory, load_node_config
from fedpace.errors import UnavailableError
from fedpace.log.etcd.process import has_terminated
from tests.support.installations import create_test_installation, run_fedpace
from tests.support.traffic import upload_and_resolve
from tests.support.waiting import wait_until


@pytest.mark.parametrize(("node_count", "stop_signal"), [(3, signal.SIGINT), (1, signal.SIGKILL)])
def test_cluster_up_leaves_no_process(tmp_path, node_count, stop_signal):
    arguments = ["cluster", "up", str(tmp_path), f"--nodes={node_count}", "--base-port=0"]
    command = [sys.executable, "-m", "fedpace", *arguments]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert any(line.startswith("Ready") for line in process.stdout)
            children = psutil.Process(process.pid).children(recursive=True)
            assert load_connection(tmp_path).is_node_ready("node1")
            assert sum(child.name() == "etcd" for child in children) == 3 * (node_count == 3)
            process.send_signal(stop_signal)
            assert process.wait() == (0 if stop_signal == signal.SIGINT else -stop_signal)
        finally:
            process.kill()
    wait_until(lambda: all(map(has_terminated, children)))


def test_cluster_up_without_etcd_says_how_to_install_it(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(tmp_path))
    monkeypatch.delenv("FEDPACE_ETCD", raising=False)
    assert "etcd-server" in run_fedpace("cluster", "up", tmp_path, expected_status=1).stderr
    assert not any(tmp_path.iterdir())


def test_port_in_use_is_named(tmp_path):
    create_test_installation(tmp_path)
    port = load_node_config(find_node_directory(tmp_path)).get_own_member().port
    with socket.create_server(("127.0.0.1", port)):
        message = run_fedpace("serve", tmp_path, expected_status=1).stderr
        assert str(port) in message and "in use" in message
        assert run_fedpace("cluster", "up", tmp_path, expected_status=1).stderr == message


def test_launcher_reports_why_a_node_exited(tmp_path):
    create_test_installation(tmp_path)
    (tmp_path / "node1" / "credentials" / "root.key").unlink()
    with pytest.raises(UnavailableError, match=r"(?s)node1 exited.*root\.key"):
        LocalCluster(tmp_path).__enter__()


def test_second_node_on_a_directory_is_refused_and_harms_nothing(start_cluster):
    cluster = start_cluster(settings=["maximum_interval_seconds=1"])
    assert "locked" in run_fedpace("serve", cluster.directory, expected_status=1).stderr
    assert upload_and_resolve(cluster.connection, "a").status == "applied"


def test_serving_needs_no_plotting_or_simulation_code(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPROFILEIMPORTTIME", "1")
    imports = run_fedpace("serve", tmp_path, expected_status=1).stderr
    assert "fedpace.server.node" in imports
    assert "matplotlib" not in imports and "fedpace.simulation" not in imports
