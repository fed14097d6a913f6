"""Problems are reported wherever their runbooks say, and intact data is not called corrupt."""

from functools import partial

from fedpace.extents.archive import Archive
from fedpace.extents.runs import Span
from tests.support.installations import send_request
from tests.support.processes import list_children
from tests.support.waiting import wait_until


def test_node_that_is_down_appears_in_the_metrics_of_the_others(start_cluster):
    cluster = start_cluster(node_count=3)
    cluster.kill_node("node3")
    response = send_request(cluster.connection, "/metrics", token=cluster.connection.monitor_token)
    assert b'fedpace_problem{code="node_down"} 1' in response.body


def test_voter_whose_etcd_does_not_commit_is_reported_and_not_ready(start_cluster):
    cluster = start_cluster(node_count=3)
    token = cluster.connection.monitor_token
    get_response = partial(send_request, cluster.connection, token=token)
    (etcd,) = list_children(cluster, "etcd", "node3")
    etcd.suspend()
    try:
        wait_until(lambda: b'problem{code="node_down"} 1' in get_response("/metrics").body)
        wait_until(lambda: b"does not commit" in get_response("/ready", node_name="node3").body)
    finally:
        etcd.kill()


async def test_archive_follows_its_symbolic_link_to_a_new_volume(tmp_path):
    (tmp_path / "old").mkdir()
    (link := tmp_path / "archive").symlink_to("old")
    archive = Archive(str(link))
    await archive.write_range("file", 0, memoryview(b"content"))
    (tmp_path / "old").rename(tmp_path / "new")
    link.unlink()
    link.symlink_to("new")
    assert await archive.read_span(Span("file", 0, 7, ())) == b"content"
