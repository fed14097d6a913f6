import socket
import sys

import pytest

from fedpace.extents.config import StorageConfig
from fedpace.transport.retransmission import MINIMUM_TIMEOUT_MICROSECONDS, TCP_RTO_MIN_US
from fedpace.transport.stream_server import create_listener
from tests.support.extent_cluster import ExtentCluster


def read_minimum_timeout(descriptor: int) -> int:
    with socket.fromfd(descriptor, socket.AF_INET, socket.SOCK_STREAM) as copy:
        return copy.getsockopt(socket.IPPROTO_TCP, TCP_RTO_MIN_US)


@pytest.mark.skipif(sys.platform != "linux", reason="the option is Linux's")
async def test_only_connections_between_nodes_have_the_lower_timeout(tmp_path):
    with create_listener("127.0.0.1", 0) as device_listener:
        try:
            assert read_minimum_timeout(device_listener.fileno()) > MINIMUM_TIMEOUT_MICROSECONDS
        except OSError:
            pytest.skip("the kernel has no TCP_RTO_MIN_US")
    cluster = ExtentCluster(tmp_path, 2, StorageConfig(reserved_disk_bytes=0))
    try:
        for name in cluster.members:
            await cluster.start_node(name)
        client, server = cluster.nodes["node1"].client, cluster.nodes["node2"].server
        await client.call(cluster.members["node2"], "identity", b"", timeout_seconds=60)
        streams = [client._pools[cluster.members["node2"]][0][0], *server._server._streams.values()]
        timeouts = [read_minimum_timeout(stream.get_descriptor()) for stream in streams]
        assert timeouts == [MINIMUM_TIMEOUT_MICROSECONDS] * 2
    finally:
        await cluster.close()
