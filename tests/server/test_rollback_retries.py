"""A rollback whose response is lost, or whose request outlasts the command."""

import asyncio
import contextlib
import os
import signal
from unittest.mock import AsyncMock, Mock

import msgspec
import psutil
import pytest

from fedpace.client.admin import AdminClient
from fedpace.client.retry import RetryPolicy
from fedpace.errors import UnavailableError
from fedpace.protocol.admin_messages import RollbackRequest
from fedpace.server.api import operations
from tests.support.expected_failures import convert_setup_errors
from tests.support.raw_device import get_admin_json, send_request
from tests.support.traffic import FAST_SETTINGS, call_admin, upload_and_resolve
from tests.support.waiting import wait_until


def test_retry_finds_a_rollback_that_is_older_than_max_staleness(start_cluster):
    settings = [*FAST_SETTINGS, "seal_bytes=1024", "max_staleness=1"]
    connection = start_cluster(settings=settings).connection
    upload_and_resolve(connection, "meter")
    epoch = get_admin_json(connection, "metadata")["control_epoch"]
    body, token = msgspec.json.encode(RollbackRequest(0, epoch, 1)), connection.admin_token

    def send_rollback():
        response = send_request(connection, "admin/rollback", token=token, method="POST", body=body)
        return response.decode_json()

    def seal_later_version():
        upload_and_resolve(connection, "meter")
        source = call_admin(connection, lambda client: client.open_history())
        return source.history.seals[-1].version > 5

    assert send_rollback() == {"version": 2}
    wait_until(seal_later_version)
    assert send_rollback() == {"version": 2}


async def test_rollback_is_abandoned_after_a_hung_read(monkeypatch):
    services, request, clock = AsyncMock(), AsyncMock(), Mock()
    clock.monotonic.return_value = 0.0

    async def read_weights(*_):
        clock.monotonic.return_value += 300
        return b"weights"

    services.versions.read_weights = read_weights
    services.replica.state = Mock(metadata=Mock(format_version=4, control_epoch=0))
    request.read_json.return_value = RollbackRequest(0, 0, 0)
    monkeypatch.setattr(operations, "time", clock)
    monkeypatch.setattr(operations, "authorize_administrator", AsyncMock())
    monkeypatch.setattr(operations, "is_restorable", lambda *_: True)
    services.replica.commit_record.side_effect = AssertionError("the rollback was committed")
    with pytest.raises(UnavailableError, match="took over 60 s"):
        await operations.OperationsApi(services)._roll_back(request)


@pytest.mark.timeout(300)
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a request carries no deadline")
def test_paused_node_does_not_execute_a_rollback_that_has_failed(start_cluster):
    """The node stops after the command has read the metadata, so the request waits in a socket."""

    class PausingClient(AdminClient):
        async def request_json(self, method, endpoint, *arguments):
            if endpoint == "rollback":
                os.killpg(process.pid, signal.SIGSTOP)
                wait_until(lambda: process.status() == psutil.STATUS_STOPPED)
            return await super().request_json(method, endpoint, *arguments)

    async def roll_back():
        arguments = connection.urls, connection.model_name, connection.admin_token
        retry_policy = RetryPolicy(deadline_seconds=0, idle_timeout_seconds=2)
        options = {"ssl_context": connection.operator_ssl_context, "retry_policy": retry_policy}
        async with PausingClient(*arguments, **options) as client:
            with pytest.raises(UnavailableError):
                await client.roll_back(0)

    def get_version():
        return get_admin_json(connection, "metadata")["version"]

    with convert_setup_errors():
        cluster = start_cluster(settings=FAST_SETTINGS)
        connection, process = cluster.connection, psutil.Process(cluster.processes["node1"].pid)
        upload_and_resolve(connection, "meter")
        try:
            asyncio.run(roll_back())
            assert process.status() == psutil.STATUS_STOPPED
        finally:
            os.killpg(process.pid, signal.SIGCONT)
        with contextlib.suppress(TimeoutError):  # Only the passing outcome takes that long.
            wait_until(lambda: get_version() > 1, timeout_seconds=60)
        version = get_version()
    assert version == 1
