"""A node answers before a proxy's timeout, and one full disk delays no device for long."""

import asyncio

import pytest

from fedpace.errors import UnavailableError
from fedpace.protocol.reasons import Reason, RefusedError
from fedpace.server.http import deadline
from fedpace.transport.http.messages import Response, build_refusal_response


async def test_slow_read_is_refused_but_completes_and_releases_its_body(monkeypatch):
    monkeypatch.setattr(deadline, "READ_DEADLINE_SECONDS", 0.01)
    is_readable, is_released = asyncio.Event(), asyncio.Event()

    async def read_weights():
        await is_readable.wait()
        return Response(200, [], b"weights", is_released.set)

    with pytest.raises(UnavailableError, match="did not end"):
        await deadline.add_deadline(read_weights)()
    is_readable.set()
    await asyncio.wait_for(is_released.wait(), 60)


def test_full_disk_asks_for_a_prompt_retry():
    response = build_refusal_response(RefusedError(Reason.DISK_FULL, "the disk is full"))
    assert int(dict(response.headers)["retry-after"]) <= 2
