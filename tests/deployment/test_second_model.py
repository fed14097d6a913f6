"""A second installation with the first one's credentials and tensors."""

import asyncio
import shutil
import socket
import subprocess
from contextlib import ExitStack, suppress
from dataclasses import replace

import numpy as np
import pytest
import safetensors.numpy

from fedpace.deployment.connection import Connection, load_connection
from fedpace.deployment.launcher import LocalCluster
from fedpace.deployment.offline import read_stopped_settings
from fedpace.deployment.ports import find_free_ports
from fedpace.deployment.second_model import read_first_settings
from fedpace.errors import UnavailableError
from fedpace.ledger.records import CredentialsRecord
from fedpace.model.files import read_model_file
from fedpace.protocol.tokens import Role
from tests.support.installations import create_test_installation, run_fedpace
from tests.support.protocol_vectors import REPOSITORY_DIRECTORY
from tests.support.raw_device import (
    IMMEDIATE_PUBLICATION,
    RawDevice,
    commit_control_record,
    create_payload,
)
from tests.support.waiting import wait_until


@pytest.fixture
def clusters(start_cluster, tmp_path):
    """The second starts after one version and one revocation of the first."""
    first = start_cluster(settings=IMMEDIATE_PUBLICATION)
    RawDevice(first.connection).publish_update(create_payload(3))
    run_fedpace("revoke", first.directory, "early", "--yes")
    arrays = {"head": np.ones(2, np.float32), "weights": np.zeros(64, np.float32)}
    safetensors.numpy.save_file(arrays, path := tmp_path / "a.safetensors", {"license": "mit"})
    output = run_fedpace(
        *("init", tmp_path / "second", "--name=second", "--base-port=0", "--model", path),
        *("--credentials-from", first.directory, "--weights-from", first.directory),
    ).stdout
    assert "Copied 1 of 2 tensors" in output
    with LocalCluster(tmp_path / "second") as second:
        yield first, second


def get_statuses(clusters, device_id, token):
    devices = [RawDevice(cluster.connection, device_id) for cluster in clusters]
    for device in devices:
        device.token = token
    return [device.send_request(f"check-in/{device_id}").status for device in devices]


def issue_token(cluster, device_id):
    return load_connection(cluster.directory).get_device_token(device_id)


def test_second_model_has_the_served_tensors_and_its_own_metadata(clusters, tmp_path):
    run_fedpace("model", "export", clusters[1].directory, path := tmp_path / "b.safetensors")
    model = read_model_file(path)
    assert model.weights.tolist() == [1, 1, *[3] * 64]
    assert model.metadata == {"format": "pt", "license": "mit"}


def test_revocations_and_rotations_reach_both(clusters):
    first, second = clusters
    early_token = first.connection.issuer.issue_token(Role.DEVICE, "early", 0)
    assert get_statuses(clusters, "early", early_token) == [401, 401]
    for cluster, other in (clusters, (second, first)):
        token = issue_token(other, "meter")
        assert get_statuses(clusters, "meter", token) == [200, 200]
        run_fedpace("revoke", cluster.directory, "meter", "--yes")
        assert get_statuses(clusters, "meter", token) == [401, 401]
    run_fedpace("revoke", first.directory, "default", "--role=administrator", "--yes")
    old_token = issue_token(first, "meter")
    run_fedpace("rotate-key", second.directory)
    run_fedpace("rotate-key", first.directory, "--retire", "--yes")
    assert get_statuses(clusters, "meter", old_token) == [401, 401]
    assert get_statuses(clusters, "meter", issue_token(first, "meter")) == [200, 200]


def test_revocation_that_misses_an_installation_fails_until_it_is_finished(clusters, tmp_path):
    first, second = clusters
    token = issue_token(first, "meter")
    (second.directory / "admin").rename(tmp_path / "moved")
    result = run_fedpace("revoke", first.directory, "meter", "--yes", expected_status=1)
    assert "fedpace link" in result.stderr
    (tmp_path / "moved").rename(second.directory / "admin")
    assert get_statuses(clusters, "meter", token) == [401, 200]
    run_fedpace("link", first.directory, second.directory)
    assert get_statuses(clusters, "meter", token) == [401, 401]
    run_fedpace("link", first.directory, second.directory, "--remove")
    token = issue_token(first, "meter")
    run_fedpace("revoke", second.directory, "meter", "--yes")
    assert get_statuses(clusters, "meter", token) == [200, 401]


def test_rotation_and_retirement_take_effect_although_an_installation_fails(clusters, tmp_path):
    first, second = clusters
    token = issue_token(first, "meter")
    (second.directory / "admin").rename(tmp_path / "moved")
    run_fedpace("rotate-key", first.directory, expected_status=1)
    run_fedpace("rotate-key", first.directory, "--retire", "--yes", expected_status=1)
    (tmp_path / "moved").rename(second.directory / "admin")
    assert get_statuses(clusters, "meter", token) == [401, 200]
    run_fedpace("link", first.directory, second.directory)
    assert get_statuses(clusters, "meter", token) == [401, 401]
    assert get_statuses(clusters, "meter", issue_token(second, "meter")) == [200, 200]


def test_revocation_reaches_the_linked_installation_while_the_named_one_is_down(clusters):
    first, second = clusters
    token = issue_token(first, "meter")
    first.stop_nodes()
    result = run_fedpace("revoke", first.directory, "meter", "--yes", expected_status=1)
    assert get_statuses([second], "meter", token) == [401]
    assert "fedpace link" in result.stderr


def test_unusable_sources_are_refused_before_anything_is_created(tmp_path):
    first, other, second = (tmp_path / name for name in ("first", "other", "second"))
    run_fedpace("init", first, "--parameter-count=4")
    np.savez(tmp_path / "a.npz", weights=np.ones(5))
    for options, expected in [
        (["--credentials-from", first, "--base-port=0"], "already has the model name 'default'"),
        (["--credentials-from", first, "--name=second"], "already has http://"),
        (["--weights-from", tmp_path / "a.npz"], "no tensor has the same name and shape"),
    ]:
        result = run_fedpace("init", second, "--parameter-count=4", *options, expected_status=1)
        assert expected in result.stderr
        assert not list(second.glob("*"))
    create_test_installation(other)
    assert "other credentials" in run_fedpace("link", first, other, expected_status=1).stderr


@pytest.mark.external
def test_proxy_example_routes_by_model_name(clusters, tmp_path):
    [port], credentials = find_free_ports(1), clusters[0].directory / "node1" / "credentials"
    config = (REPOSITORY_DIRECTORY / "deploy" / "nginx.conf").read_text()
    for cluster, example_port in zip(clusters, (8700, 8800), strict=True):
        for host in "abc":
            address = cluster.connection.urls[0].removeprefix("http://")
            config = config.replace(f"{host}.example:{example_port}", address)
    for example, actual in {
        "listen 443": f"listen 127.0.0.1:{port}",
        "/etc/ssl/fedpace": credentials / "node",
        "/var/lib/nginx": tmp_path,
    }.items():
        config = config.replace(example, str(actual))
    paths = "".join(
        f"{name}_temp_path {tmp_path}/{name};"
        for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    (path := tmp_path / "nginx.conf").write_text(
        f"daemon off; master_process off; pid {tmp_path}/pid; events {{}} "
        f"http {{ access_log off; {paths} {config} }}"
    )

    def is_listening():
        with suppress(OSError), socket.create_connection(("127.0.0.1", port)):
            return True

    with ExitStack() as stack:
        command = [shutil.which("nginx") or "/usr/sbin/nginx", "-e", "stderr", "-c", path]
        stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        wait_until(is_listening, 20)
        token = issue_token(clusters[0], "a/b c")
        for cluster, value_count in zip(clusters, (64, 66), strict=True):
            proxied = replace(cluster.connection, node_urls={"node1": f"https://127.0.0.1:{port}"})
            device = RawDevice(proxied, "a/b c")
            device.token = token
            assert device.submit_update(create_payload(1, value_count))["length"] == 4 * value_count


def copy_operator_files(cluster, directory):
    (copy := directory / f"operator_{cluster.connection.model_name}").mkdir()
    for name in ("connection.toml", "ca.pem", "admin.token"):
        shutil.copy(cluster.directory / "admin" / name, copy)
    return copy


def test_revocation_by_a_second_operator_reaches_the_linked_model(clusters, tmp_path):
    token = issue_token(clusters[0], "meter")
    copies = [copy_operator_files(cluster, tmp_path) for cluster in clusters]
    result = run_fedpace("revoke", copies[1], "meter", "--yes", expected_status=1)
    assert "the linked model 'default' does not" in result.stderr
    assert get_statuses(clusters, "meter", token) == [200, 401]
    run_fedpace("link", *copies)
    assert get_statuses(clusters, "meter", token) == [401, 401]
    run_fedpace("revoke", copies[0], "other", "--yes")
    assert get_statuses(clusters, "other", issue_token(clusters[0], "other")) == [401, 401]


def test_command_fails_unless_it_changes_every_linked_model(clusters, tmp_path):
    first, second = clusters
    copy, token = copy_operator_files(first, tmp_path), issue_token(first, "meter")
    replace(load_connection(copy), linked_models=frozenset()).save_file()  # As before the link.
    for command, *options in (
        ("revoke", "meter", "--yes"),
        ("readmit", "meter"),
        ("rotate-key",),
        ("rotate-key", "--retire", "--yes"),
    ):
        result = run_fedpace(command, copy, *options, expected_status=1)
        assert "has the change, but the linked model 'second' does not" in result.stderr
    assert get_statuses(clusters, "meter", token) == [401, 200]
    run_fedpace("link", first.directory, second.directory)
    assert get_statuses(clusters, "meter", token) == [401, 401]
    result = run_fedpace("rotate-key", second.directory)
    assert f"Changed the models 'second', {first.connection.model_name!r}." in result.stdout
    assert not result.stderr


def test_second_operator_follows_the_removal_and_return_of_a_link(clusters, tmp_path):
    directories = [cluster.directory for cluster in clusters]
    copies = [copy_operator_files(cluster, tmp_path) for cluster in clusters]
    for options, expected_status in ((["--remove"], 0), ([], 1)):
        notice = run_fedpace("link", *directories, *options).stderr
        assert not notice if options else notice.startswith("Separate rotations")
        for copy in copies:
            run_fedpace("rotate-key", copy, expected_status=expected_status)


def test_link_that_was_removed_without_its_directory_is_removed_by_model_name(clusters, tmp_path):
    first, second = clusters
    copy = copy_operator_files(second, tmp_path)
    (second.directory / "admin").rename(tmp_path / "moved")
    run_fedpace("link", first.directory, second.directory, "--remove")
    run_fedpace("rotate-key", first.directory)
    assert "default --remove" in run_fedpace("rotate-key", copy, expected_status=1).stderr
    assert "['default']" in run_fedpace("link", copy, "x", "--remove", expected_status=1).stderr
    run_fedpace("link", copy, "default", "--remove")
    run_fedpace("rotate-key", copy)


def test_init_takes_the_revocations_of_a_second_operator(start_cluster, tmp_path):
    first = start_cluster()
    token = issue_token(first, "meter")
    shutil.copytree(first.directory / "admin", tmp_path / "operator")
    run_fedpace("revoke", tmp_path / "operator", "meter", "--yes")
    run_fedpace("revoke", tmp_path / "operator", "default", "--role=administrator", "--yes")
    options = ("--base-port=0", "--parameter-count=4", "--credentials-from", first.directory)
    assert not run_fedpace("init", tmp_path / "second", "--name=second", *options).stderr
    with LocalCluster(tmp_path / "second") as second:
        assert get_statuses([first, second], "meter", token) == [401, 401]
        assert get_statuses([first, second], "meter", issue_token(second, "meter")) == [200, 200]


def test_init_warns_if_it_cannot_read_the_revocations(tmp_path):
    first, options = tmp_path / "first", ("--base-port=0", "--parameter-count=4")
    run_fedpace("init", first, *options)
    options += ("--name=second", "--credentials-from", first)
    assert "fedpace link" in run_fedpace("init", tmp_path / "second", *options).stderr


@pytest.mark.parametrize("state", ["running", "stopped", "new"])
def test_second_model_has_the_first_ones_data_cap_and_validation(tmp_path, state):
    first, options = tmp_path / "first", ("--base-port=0", "--parameter-count=4")
    settings = "scheduling.monthly_data_cap_bytes=9000000", "validation.mode=required"
    settings += ("retention.erase_after_days=30",)
    run_fedpace("init", first, *options, *(f"--set={item}" for item in settings if state == "new"))
    options += "--name=second", "--credentials-from", first, "--set=max_staleness=7"
    with ExitStack() as stack:
        if state != "new":
            stack.enter_context(LocalCluster(first))
            run_fedpace("config", "set", first, *settings, "--yes")
        if state == "stopped":
            stack.close()
        output = run_fedpace("init", tmp_path / "second", *options).stdout
    assert "It lacks the first model's retention.erase_after_days=30." in output
    logged = asyncio.run(read_stopped_settings(tmp_path / "second"))
    assert (logged.scheduling.monthly_data_cap_bytes, logged.validation.mode) == (9e6, "required")
    assert (logged.max_staleness, logged.retention.erase_after_days) == (7, 0)


def test_init_refuses_a_first_installation_on_other_hosts_that_is_down(tmp_path, monkeypatch):
    run_fedpace("init", tmp_path, "--parameter-count=4", "--hosts=a.invalid")
    monkeypatch.setattr(Connection, "is_any_node_listening", lambda _: False)
    with pytest.raises(UnavailableError, match="start them"):
        read_first_settings(load_connection(tmp_path))


@pytest.mark.parametrize("is_admin_beside", [True, False])
def test_second_operator_detects_a_link_to_a_stopped_installation(
    start_cluster, tmp_path, is_admin_beside
):
    first = start_cluster()
    first.stop_nodes()
    copy = copy_operator_files(first, tmp_path)
    options = ("--base-port=0", "--parameter-count=4", "--credentials-from", first.directory)
    run_fedpace("init", tmp_path / "second", "--name=second", *options)
    if not is_admin_beside:
        (first.directory / "admin" / "linked.json").rename(first.directory / "remote")
    with LocalCluster(first.directory):
        if not is_admin_beside:
            (first.directory / "remote").rename(first.directory / "admin" / "linked.json")
            run_fedpace("node", "wait", first.directory)
        result = run_fedpace("revoke", copy, "meter", "--yes", expected_status=1)
    assert "the linked model 'second' does not" in result.stderr


@pytest.mark.parametrize("revocation_count", [1, 2])
def test_revocation_covers_a_token_that_was_reissued_while_unlinked(clusters, revocation_count):
    first, second = clusters
    run_fedpace("link", first.directory, second.directory, "--remove")
    for _ in range(revocation_count):
        run_fedpace("revoke", first.directory, "meter", "other", "--yes")
    run_fedpace("readmit", first.directory, "meter")
    tokens = {name: issue_token(first, name) for name in ("meter", "other", "early")}
    run_fedpace("revoke", second.directory, "meter", "--yes")
    result = run_fedpace("link", second.directory, first.directory)
    assert get_statuses(clusters, "meter", tokens["meter"]) == [401, 401]
    assert get_statuses(clusters, "meter", first.connection.gateway_token) == [403, 403]
    assert result.stderr.count("Issue new ones for 'device:meter'.") == 1
    tokens["meter"] = issue_token(second, "meter")
    assert not run_fedpace("link", first.directory, second.directory).stderr
    for name, token in tokens.items():
        assert get_statuses(clusters, name, token) == [200, 200]


def test_import_merges_separate_revocations_and_is_not_linked(clusters, tmp_path):
    first, second = clusters
    copy = copy_operator_files(first, tmp_path)
    run_fedpace("revoke", copy, "meter", "--yes", expected_status=1)
    run_fedpace("export", first.directory, tmp_path / "export")
    run_fedpace("link", first.directory, second.directory, "--remove")
    run_fedpace("revoke", second.directory, "meter", "--yes")
    options = "--base-port=0", "--next-version=9", "--credentials-from", second.directory
    result = run_fedpace("import", tmp_path / "export", tmp_path / "new", *options)
    assert "Issue new ones for 'device:meter'." in result.stdout
    with LocalCluster(tmp_path / "new") as new:
        assert get_statuses([new], "meter", issue_token(second, "meter")) == [401]
        assert get_statuses([new], "meter", issue_token(new, "meter")) == [200]
        assert get_statuses([new], "early", issue_token(second, "early")) == [200]
        run_fedpace("rotate-key", new.directory)
        run_fedpace("verify", new.directory)


@pytest.mark.parametrize("has_identifiers", [True, False])
def test_retirement_covers_a_key_from_an_earlier_rotation_while_unlinked(clusters, has_identifiers):
    def rotate_key(cluster):
        if has_identifiers:
            run_fedpace("rotate-key", cluster.directory)
        else:  # As release 0.3.0 does.
            commit_control_record(cluster.connection, CredentialsRecord(current_key_id=1))
            run_fedpace("token", cluster.directory, "meter", "--refresh")

    first, second = clusters
    run_fedpace("link", first.directory, second.directory, "--remove")
    rotate_key(first)
    token = issue_token(first, "meter")
    rotate_key(second)
    assert "key 2 is now current" in run_fedpace("link", first.directory, second.directory).stderr
    assert get_statuses(clusters, "meter", token) == [200, 200]
    run_fedpace("link", first.directory, second.directory, "--remove")
    assert not run_fedpace("link", first.directory, second.directory).stderr
    run_fedpace("rotate-key", second.directory, "--retire", "--yes")
    assert get_statuses(clusters, "meter", token) == [401, 401]
    assert get_statuses(clusters, "meter", issue_token(first, "meter")) == [200, 200]
