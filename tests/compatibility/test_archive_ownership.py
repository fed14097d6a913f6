"""What release 0.2.0 leaves in an archive to identify the owner of a payload."""

import numpy as np
import pytest

from fedpace.extents.names import parse_file_name
from tests.support.traffic import upload_and_resolve
from tests.support.waiting import wait_until

pytestmark = pytest.mark.parametrize("old_release", [2], indirect=True, ids=["format_2"])


def read_files(directory):
    paths = (path for path in directory.rglob("*") if path.is_file())
    return {str(path.relative_to(directory)): path.read_bytes() for path in paths}


def archive_first_payload(old_release, directory):
    """Return the first payload's file name and objects, and the files of an earlier export."""
    (archive := directory / "archive").mkdir(parents=True)
    with old_release.start_cluster(directory / "installation", 1) as cluster:
        setting = f"retention.archive_url={archive}"
        old_release.run_fedpace("config", "set", cluster.directory, setting, "--yes")
        cluster.stop_nodes()
        old_release.run_fedpace("export", "--offline", cluster.directory, directory / "export")
        cluster.start_node("node1", old_release.environment)
        cluster.wait_until_ready()
        upload_and_resolve(cluster.connection, "meter")

        def find_object():
            upload_and_resolve(cluster.connection, "meter")
            return min(archive.glob("payload-*/" + "[0-9a-f]" * 8 + "*"), default=None)

        path = wait_until(find_object)
    # It has no owner marker, only the objects of files.
    assert all(parse_file_name(item.name) for item in archive.iterdir())
    return parse_file_name(path.parent.name), path, read_files(directory / "export")


def test_two_installations_differ_in_an_archive_only_by_a_random_token(old_release, tmp_path):
    """After a recovery from the first export, one has expired and the other is foreign."""
    own_name, own_path, export = archive_first_payload(old_release, tmp_path / "own")
    foreign_name, foreign_path, _ = archive_first_payload(old_release, tmp_path / "foreign")
    # The other parts of a name are counters, which every installation starts alike.
    assert (own_name.kind, own_name.writer) == (foreign_name.kind, foreign_name.writer)
    for path in (own_path, foreign_path):  # Only the uploaded values, and padding between them.
        assert set(np.fromfile(path, np.float32)) - {0} == {np.float32(0.01)}
    evidence = b"".join(name.encode() + content for name, content in export.items())
    assert own_name.writer.encode() in evidence
    assert own_name.token.encode() not in evidence
