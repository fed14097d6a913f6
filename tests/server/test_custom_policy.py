"""A user's policy must not be able to log a record that no node can read."""

import pytest

from tests.support.installations import run_fedpace
from tests.support.protocol_vectors import REPOSITORY_DIRECTORY
from tests.support.traffic import upload_and_resolve

POLICY = "policy.name=tests.support.policies:ComputedPacePolicy"


@pytest.fixture(autouse=True)
def set_python_path(monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(REPOSITORY_DIRECTORY), prepend=":")


@pytest.mark.parametrize("buffer_size", ["1.0", "1e30"])
def test_pace_is_converted_before_it_is_logged(start_cluster, buffer_size):
    cluster, option = start_cluster(), f"policy.options.buffer_size={buffer_size}"
    run_fedpace("config", "set", cluster.directory, POLICY, option, "--yes")
    assert upload_and_resolve(cluster.connection, "meter").status == "applied"


def test_non_finite_initial_pace_is_refused(tmp_path):
    arguments = "--parameter-count", 4, "--set", POLICY, "--set", "policy.options.buffer_size=inf"
    assert "pace" in run_fedpace("init", tmp_path, *arguments, expected_status=1).stderr
