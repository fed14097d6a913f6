"""This release's commands and retention, after those of an earlier release."""

import msgspec
import pytest

from fedpace.deployment.launcher import LocalCluster
from fedpace.server.api.metadata_documents import build_metadata_document
from fedpace.server.publication.upgrader import MAX_FORMAT_VARIABLE
from tests.support.ports import reserve_base_port
from tests.support.random_history import RandomHistory
from tests.support.raw_device import get_admin_json
from tests.support.traffic import (
    FAST_SETTINGS,
    call_admin,
    run_json,
    upload_and_resolve,
    upload_constant,
)
from tests.support.waiting import wait_until

_DECODE_METADATA = """
import msgspec, pathlib, sys
from fedpace.ledger.state import Metadata
print(len(msgspec.json.Decoder(Metadata).decode_lines(pathlib.Path(sys.argv[1]).read_bytes())))
"""


@pytest.mark.parametrize(
    ("old_release", "is_postponed"),
    [(1, False), (2, False), (3, False), (3, True)],
    indirect=["old_release"],
)
def test_numbers_that_an_earlier_import_skipped_are_no_versions(
    old_release, tmp_path, is_postponed
):
    with old_release.start_cluster(tmp_path / "old", 1) as cluster:
        settings = *FAST_SETTINGS, "retention.prune_after_versions=6"
        old_release.run_fedpace("config", "set", cluster.directory, *settings, "--yes")
        for _ in range(4):
            upload_and_resolve(cluster.connection, "meter")

        def read_seals():
            source = call_admin(cluster.connection, lambda client: client.open_history())
            return [seal for seal in source.history.seals if seal.version]

        sealed_version = wait_until(read_seals)[0].version
        old_release.run_fedpace("export", cluster.directory, tmp_path / "export")
    options = "--next-version=1000", f"--base-port={reserve_base_port()}"
    old_release.run_fedpace("import", tmp_path / "export", tmp_path / "new", *options)
    cluster = LocalCluster(tmp_path / "new")
    try:
        limit = str(old_release.format_version) if is_postponed else ""
        cluster.start_node("node1", {MAX_FORMAT_VARIABLE: limit})
        cluster.wait_until_ready()

        def get_pruned_version():
            return get_admin_json(cluster.connection, "metadata")["pruned_version"]

        # Versions 0 to 4 and 1000 exist, so the first upload makes version 0 prunable.
        for max_pruned_version in range(sealed_version + 1):
            upload_and_resolve(cluster.connection, "meter")
            assert get_pruned_version() <= max_pruned_version
        wait_until(lambda: get_pruned_version() == sealed_version)
    finally:
        cluster.stop_nodes(timeout_seconds=0)


@pytest.mark.parametrize("old_release", [4], indirect=True)
def test_commands_of_release_0_4_0_change_an_installation_of_this_one(old_release, start_cluster):
    cluster = start_cluster()
    for device_id in "abc":
        upload_constant(cluster.connection, device_id, training_loss=1.0)
    for command in [
        "pause DIR --yes",
        "rollback DIR 0 --yes",
        "unpin DIR",
        "label set DIR a region=north",
        "jobs exclude DIR region=north",
        "revoke DIR b --yes",
    ]:
        old_release.run_fedpace(*command.replace("DIR", str(cluster.directory)).split())
    actions = [entry["action"] for entry in run_json("audit", cluster.directory)][::-1]
    assert actions[:6] == ["pause", "rollback", "unpin", "labels", "settings", "credentials"]


@pytest.mark.parametrize("old_release", [4], indirect=True)
def test_status_from_a_node_of_an_earlier_release_names_the_pending_upgrade(old_release, tmp_path):
    with old_release.start_cluster(tmp_path, 1):
        assert [item["code"] for item in run_json("status", tmp_path)["problems"]] == [
            "upgrade_pending"
        ]


@pytest.mark.parametrize("old_release", [4], indirect=True)
def test_commands_of_release_0_4_0_decode_the_metadata_of_random_histories(old_release, tmp_path):
    documents = []
    for seed in range(4):
        history = RandomHistory(seed)
        for _ in range(5):
            history.run_history(len(history.log) + 300)
            document = build_metadata_document(
                history.state, is_monitor=False, max_format_version=4
            )
            documents.append(msgspec.json.encode(document))
    (path := tmp_path / "metadata.jsonl").write_bytes(b"\n".join(documents))
    assert old_release.run_python("-c", _DECODE_METADATA, path).strip() == str(len(documents))
