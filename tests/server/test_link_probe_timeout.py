"""A probe of a silent voter must end before an earlier release abandons its status query."""

from unittest.mock import AsyncMock, MagicMock

import pytest

from fedpace.server.monitoring.status import StatusCollector

_RELEASED_QUERY_TIMEOUT_SECONDS = 2.0


@pytest.mark.parametrize("format_version", [1, 2, 3])
async def test_probe_is_shorter_while_earlier_releases_may_run(format_version):
    services, probe = MagicMock(), AsyncMock(return_value=["node3"])
    services.replica.state.format_version = format_version
    services.supervisor.list_unreachable_voters = probe
    assert await StatusCollector(services)._list_unreachable_voters() == ["node3"]
    [timeout_seconds] = probe.await_args.args
    assert (timeout_seconds < _RELEASED_QUERY_TIMEOUT_SECONDS) == (format_version < 3)
