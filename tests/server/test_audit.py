"""The audit trail, through the commands of a second operator."""

import asyncio
import shutil

import msgspec

from fedpace.deployment.connection import load_connection
from fedpace.deployment.sources import create_admin_client
from fedpace.ledger.records import Attribution, PauseRecord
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
            assert not await client.commit_record(record)  # It is outdated, so it has no entry.
            source = await client.open_history(history)
            await source.read_extent(history.seals[0].snapshot)

    asyncio.run(call_as_alice())
    assert list_entries(cluster.directory, "--actor", "bob") == []
    assert list_entries(cluster.directory, "--actor", "alice") == [
        ("pause", "Uploads were paused"),
        ("history", "stored data"),
    ]
