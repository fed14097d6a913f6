"""On a congested link, a voter's join is reported to the transfer windows."""

import asyncio
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from fedpace.log.etcd.supervisor import SupervisorStatus
from fedpace.server.redundancy import join_monitor
from fedpace.transport.link_probe import LinkState


@pytest.mark.parametrize("is_congested", [False, True])
@pytest.mark.parametrize("phase", ["joining", "running", "waiting"])
async def test_only_a_join_on_a_congested_link_is_reported(monkeypatch, phase, is_congested):
    sleep = AsyncMock(side_effect=[None, asyncio.CancelledError])
    monkeypatch.setattr(join_monitor, "asyncio", SimpleNamespace(sleep=sleep))
    read_statuses = AsyncMock(return_value={"node3": SupervisorStatus(phase, "", "nonce")})
    client = SimpleNamespace(read_statuses=read_statuses)
    link = LinkState(congestion_time=time.monotonic() + (1e6 if is_congested else -1e6))
    with pytest.raises(asyncio.CancelledError):
        await join_monitor.monitor_joins(SimpleNamespace(is_in_roster=True, client=client), link)
    assert read_statuses.called == is_congested
    assert bool(link.join_time) == (is_congested and phase == "joining")
