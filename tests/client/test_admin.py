"""The administrator's client against nodes with fixed answers."""

import contextlib
import random
import socket

import msgspec
import pytest
from aiohttp import test_utils, web

from fedpace.client.admin import AdminClient
from fedpace.client.retry import RetryPolicy
from fedpace.errors import UnavailableError
from fedpace.protocol.admin_messages import ClusterStatus
from tests.support.protocol_vectors import format_response


@contextlib.asynccontextmanager
async def create_client(*answers: tuple[bool, int, int]):
    """A node gives `answers` of (has_quorum, version, pending_count), and repeats the last."""
    remaining = list(answers)

    async def handle_status(_: web.Request) -> web.Response:
        has_quorum, version, pending_count = remaining.pop(0) if remaining[1:] else remaining[0]
        status = ClusterStatus(
            node="node1",
            model_name="model",
            has_quorum=has_quorum,
            problems=[],
            publisher=None,
            is_paused=True,
            version=version,
            version_age_seconds=0,
            inference_version=version,
            policy="fedpace",
            device_count=1,
            pending_count=pending_count,
            buffer_size=1,
            max_staleness=1,
            staleness=None,
            outcome_counts={},
            refusal_counts={},
            nodes={},
        )
        return web.json_response(msgspec.to_builtins(status))

    application = web.Application()
    application.router.add_get("/v1/models/model/admin/status", handle_status)
    policy = RetryPolicy(deadline_seconds=10 if answers[1:] else 0)
    async with (
        test_utils.TestServer(application) as server,
        AdminClient([str(server.make_url(""))], "model", "token", retry_policy=policy) as client,
    ):
        yield client


async def test_drain_ignores_the_status_of_a_node_without_quorum():
    async with create_client((False, 4, 0), (True, 7, 3), (True, 8, 0)) as client:
        assert (await client.wait_until_drained()).version == 8


async def test_drain_fails_if_no_node_has_a_quorum():
    async with create_client((False, 4, 0)) as client:
        with pytest.raises(UnavailableError, match="node=node1 has no quorum"):
            await client.wait_until_drained()


@pytest.mark.parametrize("probe_order", [[0, 1], [1, 0]])
async def test_first_request_avoids_a_silent_node(nodes, probe_order, monkeypatch):
    monkeypatch.setattr(random, "randrange", lambda _: 0)
    monkeypatch.setattr(random, "sample", lambda *_: probe_order)
    monkeypatch.setattr("fedpace.client.transport._SELECTION_INTERVAL_SECONDS", 2.0)
    nodes.responses.append(format_response(200, "[]"))
    policy = RetryPolicy(deadline_seconds=0, failover_seconds=5)  # It allows only one attempt.
    with socket.create_server(("127.0.0.1", 0)) as silent:
        urls = [f"http://127.0.0.1:{silent.getsockname()[1]}", nodes.urls[0]]
        async with AdminClient(urls, "model", "token", retry_policy=policy) as client:
            await client.select_ready_node()
            assert await client.list_events() == []
