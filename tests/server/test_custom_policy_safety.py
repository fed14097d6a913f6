"""A custom policy cannot stop a node, and a history cannot make a command run one."""

import pytest

from tests.support.installations import run_fedpace
from tests.support.protocol_vectors import REPOSITORY_DIRECTORY
from tests.support.raw_device import RawDevice, create_payload
from tests.support.traffic import run_json, upload_and_resolve

POLICY_SOURCE = """
from pathlib import Path

import numpy as np

from fedpace.policy.interface import StepResult
from tests.support.core import MeanPolicy

Path(__file__).with_name("marker").touch()


class IntegerKeyPolicy(MeanPolicy):
    def apply_step(self, state, context, batch, weights, sums):
        state = {batch.device_index[0]: np.zeros(1)}
        return StepResult(state, context.parameters, self.get_initial_pace())
"""


@pytest.fixture(autouse=True)
def install_policy(monkeypatch, tmp_path):
    (tmp_path / "marker_policy.py").write_text(POLICY_SOURCE)
    monkeypatch.setenv("PYTHONPATH", f"{tmp_path}:{REPOSITORY_DIRECTORY}", prepend=":")


def start_with_policy(start_cluster, name):
    cluster = start_cluster(settings=["maximum_interval_seconds=1"])
    run_fedpace("config", "set", cluster.directory, f"policy.name={name}", "--yes")
    return cluster


def test_state_with_an_integer_key_fails_only_the_step(start_cluster):
    cluster = start_with_policy(start_cluster, "marker_policy:IntegerKeyPolicy")
    device = RawDevice(cluster.connection)
    device.upload_payload(base := device.check_in(), create_payload())
    assert device.wait_for_outcome(base)["reason"] == "step_failed"


def test_policy_of_a_history_runs_only_if_it_is_allowed(start_cluster, tmp_path):
    cluster = start_with_policy(start_cluster, name := "marker_policy:MeanPolicy")
    upload_and_resolve(cluster.connection, "meter")
    run_fedpace("export", cluster.directory, export := tmp_path / "export")
    cluster.stop_nodes()
    (tmp_path / "marker").unlink()
    import_command = "import", export, tmp_path / "new", "--next-version=9"
    for command in (("verify", export), import_command):
        assert f"--allow-policy={name}" in run_fedpace(*command, expected_status=1).stderr
    assert not (tmp_path / "marker").exists()
    assert run_json("verify", export, "--allow-policy", name)["update_count"] == 1
    run_fedpace(*import_command, "--allow-policy", name)
