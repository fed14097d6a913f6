"""Tells the node's transfer windows that a voter is joining, so that they leave it a full link.

etcd sends a learner its entries on one connection, and repeats each message until it has arrived.
So the join's duration grows faster than the number of connections that share the link.
"""

import asyncio
import time
from typing import NoReturn

from fedpace.log.etcd.supervisor import EtcdSupervisor
from fedpace.transport.link_probe import LinkState

_INTERVAL_SECONDS = 1.0


async def monitor_joins(supervisor: EtcdSupervisor, link: LinkState) -> NoReturn:
    while True:
        await asyncio.sleep(_INTERVAL_SECONDS)
        if link.was_congested(time.monotonic()) and supervisor.is_in_roster:
            statuses = await supervisor.client.read_statuses()
            if any(status.phase == "joining" for status in statuses.values()):
                link.join_time = time.monotonic()
