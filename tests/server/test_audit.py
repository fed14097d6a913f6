"""The audit trail, through the commands of a second operator."""

import asyncio
import shutil
from functools import partial
from unittest.mock import AsyncMock

import msgspec
import pytest
from typer.testing import CliRunner

from fedpace.cli.main import create_app
from fedpace.client.admin import AdminClient
from fedpace.client.rollout import change_device_labels
from fedpace.deployment.connection import load_connection
from fedpace.deployment.sources import create_admin_client
from fedpace.errors import UnavailableError
from fedpace.ledger.records import Attribution, CredentialsRecord, PauseRecord
from tests.support.installations import run_fedpace
from tests.support.raw_device import send_request
from tests.support.traffic import FAST_SETTINGS, call_admin, run_json, upload_and_resolve
from tests.support.waiting import wait_until


def create_operator_directory(cluster, directory, name):
    directory.mkdir()
    for file_name in ("connection.toml", "ca.pem"):
        shutil.copy(cluster.connection.admin_directory / file_name, directory)
    token = run_fedpace("token", cluster.directory, name, "--role", "administrator").stdout
    (directory / "admin.token").write_text(token)
    return directory


def list_entries(directory, *arguments):
    entries = run_json("audit", directory, *arguments)
    return [(entry["action"], entry["description"]) for entry in reversed(entries)]


def test_entries_name_their_actor_and_outlast_pruning_and_a_restart(start_cluster, tmp_path):
    cluster = start_cluster(settings=[*FAST_SETTINGS, "seal_bytes=1024"])
    connection, directory = cluster.connection, cluster.directory
    alice = create_operator_directory(cluster, tmp_path / "alice", "alice")
    upload_and_resolve(connection, "meter")
    run_fedpace("rollback", alice, 0, "--yes")
    run_fedpace("unpin", alice)
    for _ in range(2):  # The repetitions change nothing and reveal nothing new.
        run_fedpace("pause", alice, "--yes")
        run_fedpace("receipt", alice, "meter")
    run_fedpace("resume", directory)
    run_fedpace("revoke", alice, "[red]meter", "--yes")
    run_fedpace("export", alice, tmp_path / "early")
    run_fedpace("config", "set", alice, "retention.prune_after_versions=1", "--yes")
    send_request(connection, "/dashboard?device=meter", token=connection.monitor_token)

    def has_pruned():
        upload_and_resolve(connection, "meter")
        return call_admin(connection, lambda client: client.get_metadata()).pruned_version > 5

    wait_until(has_pruned)
    cluster.kill_node("node1")
    cluster.start_node("node1")
    cluster.wait_until_ready()
    expected = [
        ("rollback", "Version 0 was restored"),
        ("unpin", "Version 2 was unpinned"),
        ("pause", "Uploads were paused"),
        ("lookup", "meter"),
        ("credentials", "Tokens were revoked: 1 (device:[red]meter)"),
        ("lookup", "[red]meter"),  # The command checks that the device is known.
        ("history", "export"),
        ("settings", "retention.prune_after_versions: 0 to 1"),
    ]
    assert list_entries(directory, "--actor", "alice") == expected
    assert list_entries(tmp_path / "early", "--actor", "administrator:alice") == expected[:-1]
    lookups = run_json("audit", directory, "--device", "meter")
    assert [entry["actor"] for entry in lookups] == ["monitor:default", "administrator:alice"]
    assert list_entries(directory, "--count", 1) == [("history", "audit")]
    assert "device:[red]meter" in run_fedpace("audit", directory).stdout
    run_fedpace("verify", tmp_path / "early")


def test_client_can_neither_forge_nor_avoid_an_entry(start_cluster, tmp_path):
    cluster = start_cluster(settings=FAST_SETTINGS)
    alice = create_operator_directory(cluster, tmp_path / "alice", "alice")
    forged = Attribution(0.0, "administrator:bob", "node1", "pause", "Forged")
    history = call_admin(cluster.connection, lambda client: client.open_history()).history

    async def call_as_alice():
        async with create_admin_client(load_connection(alice)) as client:
            record = PauseRecord((await client.get_metadata()).control_epoch, True)
            assert await client.commit_record(msgspec.structs.replace(record, attribution=forged))
            assert await client.commit_record(record)  # It is a retry, so it has no entry.
            assert not await client.commit_record(msgspec.structs.replace(record, is_paused=False))
            source = await client.open_history(history)
            await source.read_extent(history.seals[0].snapshot)

    asyncio.run(call_as_alice())
    assert list_entries(cluster.directory, "--actor", "bob") == []
    assert list_entries(cluster.directory, "--actor", "alice") == [
        ("pause", "Uploads were paused"),
        ("history", "stored data"),
    ]


def test_change_whose_response_was_lost_has_one_entry_and_one_event(start_cluster, monkeypatch):
    cluster = start_cluster(settings=FAST_SETTINGS)
    commit_record, repeated = AdminClient.commit_record, set()

    async def commit_twice(client, record, **options):
        if type(record) not in repeated:
            repeated.add(type(record))
            await commit_record(client, record, **options)
        return await commit_record(client, record, **options)

    monkeypatch.setattr(AdminClient, "commit_record", commit_twice)
    for labels in [("region=north",), ("region=south",)]:
        call_admin(cluster.connection, partial(change_device_labels, changes={"meter": labels}))
    record = CredentialsRecord(minimum_generations={"device:meter": 1})
    call_admin(cluster.connection, lambda client: client.commit_record(record))
    expected = ["labels", "labels", "credentials"]
    assert [action for action, _ in list_entries(cluster.directory)] == [*expected, "history"]
    kinds = [event["kind"] for event in run_json("events", cluster.directory)]
    assert sorted(kind for kind in kinds if kind in expected) == sorted(expected)


def test_personal_token_beside_the_root_key_stays_until_it_is_revoked(start_cluster):
    directory = start_cluster(settings=FAST_SETTINGS).directory
    token = run_fedpace("token", directory, "alice", "--role", "administrator").stdout
    (directory / "admin" / "admin.token").write_text(token)
    run_fedpace("revoke", directory, "meter", "--yes")
    run_fedpace("pause", directory, "--yes")
    run_fedpace("revoke", directory, "alice", "--role", "administrator", "--yes")
    run_fedpace("resume", directory)
    entries = [
        entry for entry in run_json("audit", directory) if "loads were" in entry["description"]
    ]
    assert [entry["actor"] for entry in entries] == ["administrator:default", "administrator:alice"]


@pytest.mark.parametrize("command", ["revoke DIR meter --yes", "jobs configure DIR epoch_count=2"])
def test_command_succeeds_although_a_later_read_fails(start_cluster, monkeypatch, command):
    directory = start_cluster().directory
    for name in ("get_device_report", "get_status"):
        monkeypatch.setattr(AdminClient, name, AsyncMock(side_effect=UnavailableError("no quorum")))
    result = CliRunner().invoke(create_app(), command.replace("DIR", str(directory)).split())
    assert (result.exit_code, "the change took effect" in result.stderr) == (0, True)


class EntryMissingError(Exception):
    """Distinguishes the expected failure from a failed assertion in the setup."""


def test_issued_tokens_and_exported_models_have_one_entry_each(start_cluster, tmp_path):
    directory = start_cluster().directory
    (tmp_path / "meters.csv").write_text("device_id\na\nb\n")
    results = [
        run_fedpace("token", directory, "alice", "--role", "administrator"),
        run_fedpace("enroll", directory, tmp_path / "meters.csv", tmp_path / "tokens.csv"),
        run_fedpace("fleet-key", directory),
        run_fedpace("model", "export", directory, tmp_path / "model.npz"),
    ]
    assert [result.stderr for result in results] == [""] * 4
    assert list_entries(directory) == [
        ("token", "A token was issued for administrator:alice"),
        ("token", "Tokens were issued for 2 devices"),
        ("token", "The key of device tokens with key_id=0 was printed"),
        ("model", "The inference weights of version 0 were exported"),
        ("history", "audit"),
    ]


def test_token_is_issued_with_a_warning_if_no_node_takes_the_report(start_cluster):
    cluster = start_cluster(node_count=3)
    expected_token = cluster.connection.get_device_token("meter")
    for names, warning in [(["node1", "node2"], "may not list"), (["node3"], "will not list")]:
        for name in names:
            cluster.kill_node(name)
        result = run_fedpace("token", cluster.directory, "meter")
        assert (result.stdout.strip(), warning in result.stderr) == (expected_token, True)


def test_token_can_be_derived_without_any_request(start_cluster):
    """A node cannot tell a directory whose `root.key` was used from one whose key was not."""
    cluster = start_cluster()
    cluster.stop_nodes()
    paths = [path for path in cluster.directory.rglob("*") if path.is_file()]
    contents = [path.read_bytes() for path in paths]
    token = run_fedpace("token", cluster.directory, "alice", "--role", "administrator").stdout
    assert [path.read_bytes() for path in paths] == contents
    cluster.start_node("node1")
    cluster.wait_until_ready()
    path = "/v1/models/default/admin/metadata"
    assert send_request(cluster.connection, path, token=token.strip()).status == 200


@pytest.mark.timeout(120)
@pytest.mark.xfail(
    strict=True, raises=EntryMissingError, reason="a token is derived from root.key, without a node"
)
def test_token_that_is_issued_without_a_node_has_an_entry(start_cluster):
    cluster = start_cluster()
    cluster.stop_nodes()
    run_fedpace("token", cluster.directory, "alice", "--role", "administrator")
    cluster.start_node("node1")
    cluster.wait_until_ready()
    if not any("alice" in description for _, description in list_entries(cluster.directory)):
        raise EntryMissingError("no entry names the token")
