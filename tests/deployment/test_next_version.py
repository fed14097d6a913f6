"""The suggested `--next-version` is also above the versions of an earlier recovery."""

import re

import msgspec
import pytest

from fedpace.ledger.records import SkipVersionsRecord
from fedpace.server.stale_data.next_version import compute_skip_version, compute_unreachable_version
from tests.support.core import MemoryCoordinator
from tests.support.installations import run_fedpace
from tests.support.traffic import FAST_SETTINGS, upload_and_resolve

NOW_SECONDS = 1.8e9


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("version", [0, 10**9])
def test_later_suggestion_exceeds_a_recovery_from_another_export(version, order):
    metadata = MemoryCoordinator().state.metadata
    first, second = [
        msgspec.structs.replace(metadata, version=version, time_seconds=NOW_SECONDS - 86400),
        msgspec.structs.replace(metadata, version=version + 500, time_seconds=NOW_SECONDS),
    ][::order]
    version_count = 60 / metadata.settings.minimum_interval_seconds
    last_version = compute_unreachable_version(first, NOW_SECONDS) + version_count
    assert compute_unreachable_version(second, NOW_SECONDS + 60) > last_version


@pytest.mark.parametrize("version", [0, 10**9, 10**12])
def test_suggestion_exceeds_every_skip_after_the_export(version):
    metadata = MemoryCoordinator().state.metadata
    metadata.version, metadata.time_seconds = version, NOW_SECONDS
    export, now_seconds = msgspec.structs.replace(metadata), NOW_SECONDS
    for _ in range(30):
        now_seconds += 86400
        lost_version = metadata.version + 86400 / metadata.settings.minimum_interval_seconds
        metadata.version = compute_skip_version(metadata, now_seconds)
        metadata.runs.last_skip = SkipVersionsRecord(now_seconds, 0, metadata.version, "")
        assert lost_version < metadata.version < compute_unreachable_version(export, now_seconds)


def test_suggestion_exceeds_the_version_of_an_earlier_import(start_cluster, tmp_path):
    run_fedpace("export", start_cluster().directory, export := tmp_path / "export")
    run_fedpace("import", export, tmp_path / "first", "--next-version", 10**14)
    options = "--credentials-from", tmp_path / "first"
    error = run_fedpace("import", export, tmp_path / "second", *options, expected_status=1).stderr
    assert int(re.search(r"--next-version (\d+) is high enough", error)[1]) > 10**14


def test_move_refuses_an_export_before_a_paused_clusters_rollback(start_cluster, tmp_path):
    cluster = start_cluster(node_count=3, settings=FAST_SETTINGS)
    upload_and_resolve(cluster.connection, "meter")
    run_fedpace("pause", cluster.directory, "--yes")
    run_fedpace("export", cluster.directory, tmp_path / "before")
    run_fedpace("rollback", cluster.directory, 0, "--yes")
    run_fedpace("export", cluster.directory, tmp_path / "after")
    options = (
        tmp_path / "new",
        "--nodes=1",
        "--keep-version",
        "--credentials-from",
        cluster.directory,
    )
    result = run_fedpace("import", tmp_path / "before", *options, expected_status=1)
    assert "records that version=2 was published" in result.stderr
    run_fedpace("import", tmp_path / "after", *options)
