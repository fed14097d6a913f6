"""The connections that a Gateway keeps."""

import asyncio

import psutil

from fedpace.log.etcd import keyspace
from tests.support.etcd_cluster import NAMES, EtcdCluster
from tests.support.waiting import wait_until_async


async def test_pool_does_not_keep_the_connections_of_a_peak(cluster: EtcdCluster):
    voter = cluster.voters[NAMES[0]]

    def count_connections():
        connections = psutil.Process().net_connections()
        return sum(item.raddr[1:] == (voter.etcd_client_port,) for item in connections)

    initial_count = count_connections()
    barriers = (keyspace.commit_barrier(cluster.gateway, voter) for _ in range(20))
    assert None in await asyncio.gather(*barriers, return_exceptions=True)
    await wait_until_async(lambda: count_connections() <= initial_count + 6)
