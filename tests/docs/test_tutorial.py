"""Runs docs/tutorial.md on its three nodes, and kills the publisher where the page kills a node."""

import contextlib
import os
import re
import shlex
import subprocess
import sys
from pathlib import Path

import pytest

from fedpace.deployment.launcher import LocalCluster
from tests.support.installations import run_fedpace
from tests.support.protocol_vectors import REPOSITORY_DIRECTORY
from tests.support.traffic import call_admin, get_status, run_json
from tests.support.waiting import wait_until

pytestmark = pytest.mark.external

PAGE = (REPOSITORY_DIRECTORY / "docs" / "tutorial.md").read_text(encoding="utf-8")
SITE = "site"


@pytest.fixture
def blocks(tmp_path, monkeypatch):
    """Write the page's files, and return the commands of each of its shell blocks."""
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PATH", str(Path(sys.executable).parent), prepend=os.pathsep)
    for source, name in re.findall(r"```python\n(# (\w+\.py)\n.*?)```", PAGE, re.DOTALL):
        (tmp_path / name).write_text(source)
    scripts = re.findall(r"```sh\n(.*?)```", PAGE, re.DOTALL)
    return [script.replace("\\\n", "").splitlines() for script in scripts]


def run_command(line, *extra_arguments):
    program, *arguments = shlex.split(line)
    if program == "fedpace":
        return run_fedpace(*arguments, *extra_arguments).stdout
    assert program == "python"
    return subprocess.check_output([sys.executable, *arguments], text=True, timeout=500)


def run_commands(lines):
    return "".join(map(run_command, lines))


@contextlib.contextmanager
def run_fleet():
    with (
        Path("fleet.log").open("w") as log_file,
        subprocess.Popen([sys.executable, "fleet.py"], stderr=log_file) as fleet,
    ):
        try:
            yield fleet
        finally:
            fleet.kill()


def read_installations():
    """Return each meter's installed versions and thresholds, in order."""
    installations = {}
    pattern = r"meter-(\d+) installed version=(\d+) with threshold=(\S+)\n"
    for index, version, threshold in re.findall(pattern, Path("fleet.log").read_text()):
        installations.setdefault(int(index), []).append((int(version), float(threshold)))
    return installations


def list_meters(version):
    return {index for index, items in read_installations().items() if items[-1][0] == version}


def test_tutorial_releases_a_detector_with_one_node_killed(blocks):
    pretrain, [init], enroll, inspect, promote, watch, abort, release, check = blocks
    run_commands(pretrain)
    run_command(init, "--base-port", 0)
    healthy_meters = {index for index in range(300) if index % 5}
    north_meters = {index for index in healthy_meters if index % 3 == 0}
    with LocalCluster(Path(SITE).resolve()) as cluster:
        run_commands(enroll)

        def get_rollout():
            assert fleet.poll() is None
            return get_status(cluster.connection).rollout

        def get_metadata():
            return call_admin(cluster.connection, lambda client: client.get_metadata())

        with run_fleet() as fleet:
            wait_until(lambda: get_rollout().accepted_version, 300)
            assert "waits for its release" in run_commands(inspect)
            assert not read_installations()
            cluster.kill_node(get_metadata().publisher)

            run_command(promote[0])
            version = get_rollout().release.version
            first_meters = wait_until(lambda: list_meters(version))
            assert len(first_meters) <= 9
            assert get_rollout().release.stages == ["1%"]
            run_command(promote[1])
            wait_until(lambda: list_meters(version) >= north_meters | first_meters)
            assert len(list_meters(version) - north_meters) <= 9

            wait_until(lambda: get_rollout().labels[0].failure_counts.get("inference"))
            assert re.search(r"firmware=2\.1: [^;]*inference", run_commands(watch))
            run_commands(abort)
            rollout = get_rollout()
            assert rollout.excluded == {"firmware=2.1": 60}
            assert (rollout.last_abort.aborted_version, rollout.release) == (version, None)
            wait_until(lambda: list_meters(rollout.last_abort.version) >= north_meters)

            wait_until(lambda: get_rollout().accepted_version, 300)
            run_commands(release)
            wait_until(lambda: list_meters(get_metadata().inference_version) == healthy_meters)
        output = run_commands(check)
        print(output)
        for items in read_installations().values():
            assert items == sorted(items, key=lambda item: item[0])
        [false_alarms, recall] = re.search(
            r"served .* false_alarms=(.*) recall=(.*)", output
        ).groups()
        # The threshold's standard error may be an eighth of the rate, and no seed fixes this run.
        assert 0.005 <= float(false_alarms) <= 0.02 and float(recall) >= 0.8
        assert float(re.search(r"pretrained .* recall=(.*)", output)[1]) < 0.1
        actions = [entry["action"] for entry in run_json("audit", SITE)]
        assert (actions.count("promote"), actions.count("abort")) == (3, 1)
        assert re.search(r"Reproduced versions 0 to [1-9]", output)
