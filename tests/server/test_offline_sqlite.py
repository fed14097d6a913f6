"""`export --offline` on an embedded node whose SQLite files are damaged or read-only."""

import json
import os
import shutil
import sqlite3
from contextlib import closing

import pytest

from tests.support.installations import run_fedpace
from tests.support.traffic import FAST_SETTINGS, run_json, upload_and_resolve

UPDATE_COUNT = 10


@pytest.fixture(scope="module")
def original(start_module_cluster):
    cluster = start_module_cluster(settings=FAST_SETTINGS)
    for _ in range(UPDATE_COUNT):
        upload_and_resolve(cluster.connection, "a")
    cluster.kill_node("node1")  # SIGKILL leaves the write-ahead log.
    return cluster.directory / "node1"


@pytest.fixture
def node(original, tmp_path):
    return shutil.copytree(original, tmp_path / "node1")


@pytest.mark.parametrize(
    "offset",
    [9, 17, 25, 35, 41, 50, 200],
    ids=["page_size", "salt", "sum", "page", "frame_salt", "frame_sum", "data"],
)
def test_damaged_frame_loses_no_later_commit(node, tmp_path, offset):
    content = bytearray((path := node / "data/ledger.sqlite-wal").read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)
    run_fedpace("export", "--offline", node, tmp_path / "export")
    assert run_json("verify", tmp_path / "export")["update_count"] == UPDATE_COUNT
    assert path.read_bytes() == content


@pytest.mark.parametrize("statement", ["UPDATE records SET value = 'x'", "DELETE FROM records"])
def test_records_before_the_damage_are_exported_and_the_loss_is_named(node, tmp_path, statement):
    with closing(sqlite3.connect(node / "data/ledger.sqlite")) as database, database:
        (head,) = database.execute("SELECT max(sequence) FROM records").fetchone()
        database.execute(f"{statement} WHERE sequence >= ?", (head - 5,))
    result = run_fedpace("export", "--offline", node, tmp_path / "export", expected_status=1)
    assert f"records {head - 5} to {head} are lost" in result.stderr
    last_line = (tmp_path / "export/records.jsonl").read_text().splitlines()[-1]
    assert json.loads(last_line)["sequence"] == head - 6
    run_fedpace("import", tmp_path / "export", tmp_path / "new", "--next-version=1000")


def test_export_writes_nothing_to_the_node(node, tmp_path):
    """Root ignores modes, so this checks the times that a read-only disk could not change."""
    for name in ("lock", "ledger.sqlite-shm"):
        (node / "data" / name).unlink()
    for path in node.rglob("*"):
        os.utime(path, (0, 0))
    run_fedpace("export", "--offline", node, tmp_path / "export")
    assert [path for path in node.rglob("*") if path.stat().st_mtime] == []


def test_running_node_is_not_exported(start_cluster, tmp_path):
    command = "export", "--offline", start_cluster().directory, tmp_path / "export"
    assert "locked by a running node" in run_fedpace(*command, expected_status=1).stderr
