"""Problems are reported wherever their runbooks say, and intact data is not called corrupt."""

from fedpace.extents.archive import Archive
from fedpace.extents.runs import Span
from tests.support.installations import send_request


def test_node_that_is_down_appears_in_the_metrics_of_the_others(start_cluster):
    cluster = start_cluster(node_count=3)
    cluster.kill_node("node3")
    response = send_request(cluster.connection, "/metrics", token=cluster.connection.monitor_token)
    assert b'fedpace_problem{code="node_down"} 1' in response.body


async def test_archive_follows_its_symbolic_link_to_a_new_volume(tmp_path):
    (tmp_path / "old").mkdir()
    (link := tmp_path / "archive").symlink_to("old")
    archive = Archive(str(link))
    await archive.write_range("file", 0, memoryview(b"content"))
    (tmp_path / "old").rename(tmp_path / "new")
    link.unlink()
    link.symlink_to("new")
    assert await archive.read_span(Span("file", 0, 7, ())) == b"content"
