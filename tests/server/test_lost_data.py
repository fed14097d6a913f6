"""An embedded node has one copy of each file. It reports a loss, and keeps publishing."""

import re
import subprocess

import numpy as np

from tests.support.installations import run_fedpace
from tests.support.protocol_vectors import REPOSITORY_DIRECTORY
from tests.support.traffic import FAST_SETTINGS, open_device, run_json, upload_and_resolve
from tests.support.waiting import wait_until


def damage_files(cluster, pattern):
    paths = list((cluster.directory / "node1/data/files").glob(pattern))
    assert paths
    for path in paths:
        with path.open("r+b") as file:
            file.write(b"\xff" * 16)


def test_corrupt_payload_is_rejected_at_its_deadline_while_others_are_applied(start_cluster):
    held = ["minimum_interval_seconds=300", "maximum_interval_seconds=300"]
    cluster = start_cluster(settings=[*FAST_SETTINGS, *held, "payload_deadline_seconds=3"])
    with open_device(cluster.connection, "damaged") as device:
        device.upload_update(device.check_in(), np.ones(64, np.float32), sample_count=1)
        damage_files(cluster, "payload-*")
        run_fedpace("config", "set", cluster.directory, *FAST_SETTINGS, "--yes")
        assert upload_and_resolve(cluster.connection, "intact").status == "applied"
        wait_until(lambda: device.get_receipt(0).status != "pending")
        assert device.get_receipt(0).reason == "payload_unavailable"
    assert run_json("verify", cluster.directory)["update_count"] == 1


def test_lost_policy_state_is_reset_and_the_history_still_replays(start_cluster):
    cluster = start_cluster(settings=[*FAST_SETTINGS, "policy.options.momentum=0.5"])
    upload_and_resolve(cluster.connection, "a", 1.0)
    cluster.kill_node("node1")
    damage_files(cluster, "state-*")
    cluster.start_nodes()
    cluster.wait_until_ready()
    assert upload_and_resolve(cluster.connection, "a", 5.0).status == "applied"
    assert run_json("verify", cluster.directory)["verified_version_count"] == 3


def test_import_names_a_lost_policy_state(start_cluster, tmp_path):
    cluster = start_cluster(settings=[*FAST_SETTINGS, "policy.options.momentum=0.5"])
    upload_and_resolve(cluster.connection, "a", 1.0)
    cluster.kill_node("node1")
    damage_files(cluster, "state-*")
    arguments = "--offline", cluster.directory, tmp_path / "export"
    assert "policy's state" in run_fedpace("export", *arguments, expected_status=1).stderr
    result = run_fedpace("import", tmp_path / "export", tmp_path / "new", "--next-version=9")
    assert "lacks the policy's state" in result.stdout


def test_export_of_a_running_node_reports_a_lost_policy_state(start_cluster, tmp_path):
    cluster = start_cluster(settings=[*FAST_SETTINGS, "policy.options.momentum=0.5"])
    upload_and_resolve(cluster.connection, "a", 1.0)
    damage_files(cluster, "state-*")
    result = run_fedpace("export", cluster.directory, tmp_path / "export", expected_status=1)
    assert "policy's state has no intact copy" in result.stderr


def run_runbook_command(cluster, command_index, **replacements):
    """Run one `dd` command on the stopped node, and start the node."""
    runbooks = (REPOSITORY_DIRECTORY / "docs/guides/runbooks.md").read_text(encoding="utf-8")
    arguments = [
        re.sub("[A-Z]+", lambda match: replacements[match[0]], argument)
        for argument in re.findall(r"`(dd [^`]+)`", runbooks)[command_index].split()
    ]
    subprocess.run(arguments, cwd=cluster.directory / "node1", check=True)
    cluster.start_nodes()
    cluster.wait_until_ready()


def test_runbook_restores_a_file_without_losing_its_later_payloads(start_cluster, tmp_path):
    cluster = start_cluster(settings=FAST_SETTINGS, node_assignments=["worker_count=0"])
    upload_and_resolve(cluster.connection, "exported")
    run_fedpace("export", cluster.directory, tmp_path / "export")
    upload_and_resolve(cluster.connection, "later")
    cluster.stop_nodes()
    (path,) = (cluster.directory / "node1/data/files").glob("payload-*")
    damage_files(cluster, path.name)
    run_runbook_command(cluster, 0, BACKUP=str(tmp_path / "export"), FILE=path.name)
    assert run_json("verify", cluster.directory)["update_count"] == 2


def test_runbook_restores_damage_in_blocks_of_zeros(start_cluster, tmp_path):
    cluster = start_cluster(settings=FAST_SETTINGS, node_assignments=["worker_count=0"])
    for index in range(3):
        upload_and_resolve(cluster.connection, f"exported-{index}", 0.0)
    run_fedpace("export", cluster.directory, tmp_path / "export")
    upload_and_resolve(cluster.connection, "later")
    cluster.stop_nodes()
    (path,) = (cluster.directory / "node1/data/files").glob("payload-*")
    content = bytearray(expected := path.read_bytes())
    content[0] = content[8192] = 1
    path.write_bytes(content)
    cluster.start_nodes()

    def list_logged_ranges():
        pattern = rf"file={path.name} offset=(\d+) length=(\d+).*no good copy"
        return set(re.findall(pattern, cluster.get_log_path("node1").read_text()))

    wait_until(lambda: len(list_logged_ranges()) == 2)
    for offset, length in list_logged_ranges():
        cluster.stop_nodes()
        run_runbook_command(
            cluster,
            1,
            OFFSET=offset,
            LENGTH=length,
            FILE=path.name,
            BACKUP=str(tmp_path / "export"),
        )
    assert path.read_bytes() == expected
    assert run_json("verify", cluster.directory)["update_count"] == 4
