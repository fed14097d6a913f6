"""Export, verification and import of a history that has lost some of its extents."""

import asyncio
import json
import shutil

import pytest

from fedpace.deployment.launcher import LocalCluster
from fedpace.history.export import open_export
from fedpace.history.salvage import salvage_state
from fedpace.history.sealing import Root
from fedpace.ledger.records import SealRecord, decode_value, encode_value
from fedpace.log.sqlite_log import SqliteLog
from fedpace.server.directory import NodeDirectory
from tests.server.test_history import UPDATE_COUNT, assert_receipts_are_kept, start_with_history
from tests.support.installations import run_fedpace
from tests.support.traffic import call_admin, open_device, run_json, upload_and_resolve
from tests.support.waiting import wait_until

OPTIONS = "--base-port=0", "--next-version=1000", "--nodes=1"


@pytest.fixture(scope="module")
def original(start_module_cluster, tmp_path_factory):
    cluster, receipts = start_with_history(start_module_cluster, 1)
    cluster.stop_nodes()
    export_directory = tmp_path_factory.mktemp("export")
    run_fedpace("export", "--offline", cluster.directory, export_directory)
    return cluster.directory / "node1", receipts, export_directory


@pytest.fixture
def export(original, tmp_path):
    return shutil.copytree(original[2], tmp_path / "export")


def read_state(export):
    return asyncio.run(open_export(export).read_final_state())


def corrupt_extent(files_directory, extent):
    content = bytearray((path := files_directory / extent.file_name).read_bytes())
    content[extent.offset + extent.length - 1] ^= 1
    path.write_bytes(content)


def get_served_digest(cluster):
    return call_admin(cluster.connection, lambda client: client.get_metadata()).inference.digest


def test_import_continues_from_the_last_intact_model(original, export, tmp_path):
    state = read_state(export)
    corrupt_extent(export / "files", state.inference.extent)
    command = "import", export, tmp_path / "new", *OPTIONS
    assert "lacks the current model" in run_fedpace(*command, expected_status=1).stderr
    output = run_fedpace(*command, "--allow-missing").stdout
    assert f"the weights of version {UPDATE_COUNT - 1}." in output
    with LocalCluster(tmp_path / "new") as cluster:
        assert get_served_digest(cluster) == state.versions[UPDATE_COUNT - 1].inference.digest
        assert_receipts_are_kept(cluster.connection, original[1])
        assert upload_and_resolve(cluster.connection, "meter 0").version == 1001
        assert run_json("verify", cluster.directory, "--from-version=1000")["last_version"] == 1001


def test_import_does_not_continue_from_a_model_that_was_rolled_back(start_cluster, tmp_path):
    source, _ = start_with_history(start_cluster, 1)
    run_fedpace("rollback", source.directory, 3, "--yes")
    run_fedpace("export", source.directory, export := tmp_path / "export")
    corrupt_extent(export / "files", read_state(export).inference.extent)
    output = run_fedpace("import", export, tmp_path / "new", *OPTIONS, "--allow-missing").stdout
    assert "the weights of version 3." in output


def test_damaged_last_snapshot_fails_verification_and_is_recomputed(original, export, tmp_path):
    corrupt_extent(export / "files", read_state(export).get_last_seal().snapshot)
    assert "snapshot-" in run_fedpace("verify", export, "--processes=1", expected_status=1).stderr
    run_fedpace("import", export, tmp_path / "new", *OPTIONS, "--allow-missing")
    with LocalCluster(tmp_path / "new") as cluster:
        assert_receipts_are_kept(cluster.connection, original[1])


@pytest.mark.parametrize(("index", "field"), [(0, "snapshot"), (1, "records")])
@pytest.mark.parametrize("is_exported_again", [False, True])
def test_replay_starts_after_a_damaged_seal(
    original, export, tmp_path, index, field, is_exported_again
):
    corrupt_extent(export / "files", getattr(read_state(export).seals[index], field))
    if is_exported_again:
        result = run_fedpace("export", export, tmp_path / "second", expected_status=1)
        assert "replay can only start at version=" in result.stderr
        run_fedpace("import", tmp_path / "second", tmp_path / "new", *OPTIONS)
    else:
        run_fedpace("import", export, tmp_path / "new", *OPTIONS, "--allow-missing")
    with LocalCluster(tmp_path / "new") as cluster:
        assert_receipts_are_kept(cluster.connection, original[1])
        upload_and_resolve(cluster.connection, "meter 0")
        status = int(field == "records")  # Pruning excuses a lost snapshot, but no lost records.
        run_fedpace("export", cluster.directory, tmp_path / "last", expected_status=status)
    assert run_json("verify", tmp_path / "last")["last_version"] == 1001


def test_offline_export_reads_missing_extents_from_other_nodes(original, tmp_path):
    survivor, other = (shutil.copytree(original[0], tmp_path / name) for name in "ab")
    for node, kind in ((survivor, "payload"), (other, "model")):
        for path in node.glob(f"data/files/{kind}-*"):
            path.write_bytes(b"")
    run_fedpace("export", "--offline", survivor, tmp_path / "partial", expected_status=1)
    lines = (tmp_path / "partial/missing.jsonl").read_text().splitlines()
    assert [json.loads(line)[0].split("-")[0] for line in lines] == ["payload"] * UPDATE_COUNT
    run_fedpace("export", "--offline", survivor, tmp_path / "whole", "--files-from", other)
    assert run_json("verify", tmp_path / "whole")["update_count"] == UPDATE_COUNT


def test_offline_export_ignores_seals_whose_files_did_not_arrive(start_cluster, tmp_path):
    source, receipts = start_with_history(start_cluster, 3)
    source.kill_node("node3")  # The log is not trimmed to a seal that a voter lacks.

    def find_new_seals():
        seals = call_admin(source.connection, lambda client: client.open_history()).history.seals
        if new_seals := [seal for seal in seals if seal.version > UPDATE_COUNT]:
            return new_seals
        receipts.append(upload_and_resolve(source.connection, f"meter {len(receipts) % 3}"))

    seals = wait_until(find_new_seals)
    with open_device(source.connection, "a", [source.connection.node_urls["node1"]]) as device:
        device.check_in()  # A read barrier on the survivor.
    source.stop_nodes(timeout_seconds=0)
    for seal in seals:
        with (source.directory / "node1/data/files" / seal.records.file_name).open("ab") as file:
            file.truncate(seal.records.offset)
    run_fedpace("export", "--offline", source.directory / "node1", tmp_path / "export")
    run_fedpace("import", tmp_path / "export", tmp_path / "new", *OPTIONS)
    with LocalCluster(tmp_path / "new") as cluster:
        assert_receipts_are_kept(cluster.connection, receipts)
        assert run_json("verify", cluster.directory)["update_count"] == len(receipts)


def test_import_of_a_read_only_export_creates_private_writable_files(export, tmp_path):
    for path in (export / "files").iterdir():
        path.chmod(0o444)
    (export / "files").chmod(0o555)
    run_fedpace("import", export, tmp_path / "new", *OPTIONS)
    (export / "files").chmod(0o700)
    directory = tmp_path / "new/node1/data/files"
    assert directory.stat().st_mode & 0o777 == 0o700
    assert {path.stat().st_mode & 0o777 for path in directory.iterdir()} == {0o600}


@pytest.mark.parametrize("field", ["snapshot", "snapshot_metadata"])
def test_offline_export_survives_damage_to_the_snapshot_of_the_manifest(original, tmp_path, field):
    node = NodeDirectory(shutil.copytree(original[0], tmp_path / "node1"))

    async def read_seal():
        log = SqliteLog(node.sqlite_path, is_read_only=True)
        manifest = await log.read_manifest()
        await log.close()
        return decode_value(manifest.data, Root).seal

    seal = asyncio.run(read_seal())
    corrupt_extent(node.files_directory, getattr(seal, field))
    run_fedpace("export", "--offline", node.root, tmp_path / "export", expected_status=1)
    run_fedpace("import", tmp_path / "export", tmp_path / "new", *OPTIONS, "--allow-missing")
    with LocalCluster(tmp_path / "new") as cluster:
        assert_receipts_are_kept(cluster.connection, original[1])


def test_later_seal_in_the_log_replaces_a_damaged_first_snapshot(export):
    source, (first, second, *_) = open_export(export), read_state(export).seals
    corrupt_extent(export / "files", first.snapshot)
    records = [(second.sequence + 1, encode_value(SealRecord("node1", 1, second)))]
    assert asyncio.run(salvage_state(source, first, records)).get_last_seal() == second
