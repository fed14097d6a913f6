"""Runs docs/tutorial.md as written, and again on three nodes of which one is killed."""

import re
import shlex
import subprocess
import sys

import pytest

from fedpace.deployment.launcher import LocalCluster
from tests.support.installations import run_fedpace
from tests.support.protocol_vectors import REPOSITORY_DIRECTORY
from tests.support.traffic import call_admin, run_json
from tests.support.waiting import wait_until

pytestmark = pytest.mark.external

PAGE = (REPOSITORY_DIRECTORY / "docs" / "tutorial.md").read_text(encoding="utf-8")
SITE = "site"


def run_command(line, *extra_arguments):
    program, *arguments = shlex.split(line)
    if program == "fedpace":
        return run_fedpace(*arguments, *extra_arguments).stdout
    assert program == "python"
    return subprocess.check_output([sys.executable, *arguments], text=True, timeout=500)


@pytest.fixture
def commands(tmp_path, monkeypatch):
    """Write the page's files and its pretrained model. Return its other commands."""
    monkeypatch.chdir(tmp_path)
    for source, name in re.findall(r"```python\n(# (\w+\.py)\n.*?)```", PAGE, re.DOTALL):
        (tmp_path / name).write_text(source)
    script = "".join(re.findall(r"```sh\n(.*?)```", PAGE, re.DOTALL))
    first_line, *lines = script.replace("\\\n", "").splitlines()
    run_command(first_line)
    return lines


def get_metadata(cluster):
    return call_admin(cluster.connection, lambda client: client.get_metadata())


def check_rollout(cluster, output):
    print(output)
    losses = {name: float(loss) for name, loss in re.findall(r"(?m)^(\w+ \S+) loss=(.*)", output)}
    assert losses["served heat-pump"] < losses["pretrained heat-pump"] / 2
    assert losses["served standard"] < losses["pretrained standard"] * 1.05
    assert re.search(r"loss +\S+, from \d+ validation reports", output)
    assert int(re.search(r"(\d+) validation reports", output)[1]) > 0
    # In the mode "required", only an accepted trial raises it.
    metadata = get_metadata(cluster)
    assert metadata.settings.validation.mode == "required"
    assert metadata.inference_version > 0
    run_fedpace("pause", SITE, "--yes")
    report = run_json("verify", SITE)
    assert report["update_count"] == int(re.search(r"(\d+) updates", output)[1])
    assert report["verified_version_count"] == report["version_count"]


def test_tutorial_improves_the_served_model(commands, tmp_path):
    run_command(commands[0], "--base-port", 0)
    with LocalCluster(tmp_path / SITE) as cluster:
        check_rollout(cluster, "".join(map(run_command, commands[1:])))


def test_cluster_improves_the_model_through_the_gate_without_its_publisher(commands, tmp_path):
    init_command, fleet_command, *later_commands = commands
    run_command(init_command, "--base-port", 0, "--nodes", 3)
    arguments = [sys.executable, *shlex.split(fleet_command)[1:]]
    with (
        LocalCluster(tmp_path / SITE) as cluster,
        subprocess.Popen(arguments, stdout=subprocess.PIPE, text=True) as fleet,
    ):
        try:
            wait_until(lambda: get_metadata(cluster).version >= 10)
            killed_name = get_metadata(cluster).publisher
            cluster.kill_node(killed_name)
            served_version = get_metadata(cluster).inference_version
            output = fleet.communicate(timeout=400)[0]
        finally:
            fleet.kill()
        assert fleet.returncode == 0
        assert get_metadata(cluster).inference_version > served_version
        cluster.start_node(killed_name)
        cluster.wait_until_ready()
        check_rollout(cluster, output + "".join(map(run_command, later_commands)))
