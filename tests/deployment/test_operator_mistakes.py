"""Wrong directories, wrong output paths and nodes that are not running."""

import re
import socket
from dataclasses import replace
from types import SimpleNamespace

import pytest

from fedpace.cli.control import pause_uploads
from fedpace.deployment.connection import load_connection
from fedpace.deployment.layout import Layout
from fedpace.deployment.membership import add_node
from fedpace.deployment.node_files import find_node_directory, load_node_config
from fedpace.deployment.node_process import run_node_process
from fedpace.deployment.sources import load_and_probe_connection
from fedpace.errors import InputError, UnavailableError
from tests.support.installations import create_test_installation, run_fedpace


@pytest.fixture
def directory(tmp_path):
    create_test_installation(tmp_path / "site")
    return tmp_path / "site"


@pytest.mark.parametrize(
    ("load_directory", "relative_path"),
    [(load_connection, "site/node1"), (load_connection, "."), (find_node_directory, "site/admin")],
)
def test_wrong_directory_suggests_the_installation(directory, load_directory, relative_path):
    with pytest.raises(InputError, match=f"such as {re.escape(str(directory))}$"):
        load_directory(directory.parent / relative_path)


def test_missing_directory_is_reported_as_missing(tmp_path):
    with pytest.raises(InputError, match="stie is not a directory"):
        load_connection(tmp_path / "stie")


def test_warning_appears_only_while_no_node_listens(directory, capsys):
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        replace(load_connection(directory), node_urls={"node1": url}).save_file()
        load_and_probe_connection(directory)
        assert f"No node is listening at {url}" in capsys.readouterr().err
        listener.listen()
        load_and_probe_connection(directory)
        assert capsys.readouterr().err == ""


def test_enroll_names_an_output_in_a_missing_directory(directory, tmp_path):
    (source := tmp_path / "meters.csv").write_text("meter_id\n17\n")
    output = tmp_path / "missing" / "tokens.csv"
    result = run_fedpace("enroll", directory, source, output, expected_status=1)
    assert f"existing directory, got {output}" in result.stderr


def test_copied_node_files_are_synced_before_the_node_runs(directory, monkeypatch):
    synced_paths, node = set(), find_node_directory(directory)
    expected_paths = {node.root, *node.root.rglob("*")}

    def stop_start(*arguments):
        raise InterruptedError

    monkeypatch.setattr("fedpace.deployment.node_files.sync_path", synced_paths.add)
    monkeypatch.setattr("fedpace.deployment.node_process.configure_logging", stop_start)
    with pytest.raises(InterruptedError):
        run_node_process(directory, log_level="info", stop_with_parent=False)
    assert synced_paths == expected_paths


def test_pause_fails_while_updates_stay_pending(directory, monkeypatch):
    status = SimpleNamespace(version=4, pending_count=3, is_paused=True)
    monkeypatch.setattr("fedpace.deployment.sources.call_admin_api", lambda *arguments: status)
    with pytest.raises(UnavailableError, match="3 updates are still pending at version 4"):
        pause_uploads(directory, is_confirmed=True)


async def test_loopback_node_cannot_join_other_machines(directory, monkeypatch):
    members = Layout(hosts=["a.example", "b.example", "c.example"]).plan_members()

    async def get_members(connection):
        return {member.name: member for member in members}

    monkeypatch.setattr("fedpace.deployment.membership._get_members", get_members)
    with pytest.raises(InputError, match="pass the new node's address as --host"):
        await add_node(
            load_connection(directory), "node4", "127.0.0.1", failure_domain="", layout=Layout()
        )


def test_import_suggests_a_next_version_and_keeps_failure_domains(start_cluster, tmp_path):
    source, export, restored = start_cluster(), tmp_path / "export", tmp_path / "restored"
    run_fedpace("export", source.directory, export)
    error = run_fedpace("import", export, restored, expected_status=1).stderr
    [next_version] = re.findall(r"--next-version (\d+) is high enough", error)
    assert int(next_version) > 365 * 86400  # A year at the default pace, if a clock is wrong.
    options = "--nodes", 3, "--base-port", 0, "--failure-domains", "x,y,z"
    run_fedpace("import", export, restored, "--next-version", next_version, *options)
    members = load_node_config(find_node_directory(restored / "node1")).members
    assert [member.failure_domain for member in members] == ["x", "y", "z"]


def test_installation_is_ignored_by_git(directory):
    assert (directory / ".gitignore").read_text() == "*\n"
