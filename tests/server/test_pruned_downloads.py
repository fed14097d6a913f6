"""A pruned version is refused, whatever a cache or a file still holds."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from fedpace.protocol.reasons import Reason, RefusedError
from fedpace.server.config import Limits
from fedpace.server.workers.calls import ForwardedResponse
from fedpace.server.workers.download_cache import DownloadCache
from fedpace.transport.http.messages import Request
from tests.support.installations import send_request
from tests.support.traffic import FAST_SETTINGS, call_admin, upload_and_resolve
from tests.support.waiting import wait_until


def test_cached_version_is_refused_once_it_is_pruned(start_cluster):
    settings = [*FAST_SETTINGS, "retention.prune_after_versions=4"]
    connection = start_cluster(settings=settings).connection

    def list_statuses():
        token = connection.get_device_token("reader")
        return {
            send_request(connection, "versions/1/training", token=token).status for _ in range(6)
        }

    def get_pruned_version():
        return call_admin(connection, lambda client: client.get_metadata()).pruned_version

    upload_and_resolve(connection, "first")
    assert list_statuses() == {200}
    for index in range(12):
        upload_and_resolve(connection, f"meter-{index}")
    wait_until(lambda: get_pruned_version() > 1)
    assert list_statuses() == {410}


def build_response(release_number):
    headers = [("etag", f'"{bytes(32).hex()}"'), ("cache-control", "public")]
    return ForwardedResponse(200, headers, memoryview(b"weights"), release_number)


def create_cache(answer_fetch):
    """Return a worker's cache, its channel to the ledger process, and a download request."""
    ledger = Mock(call=AsyncMock(side_effect=answer_fetch))
    cache = DownloadCache(Mock(authorize_device=lambda *_: ""), AsyncMock(), ledger, Limits(), 1)
    return cache, ledger, Request("GET", "/v1/models/default/versions/1/training", "", {}, None)


@pytest.mark.parametrize("release_number", [None, 7])
async def test_change_of_the_view_during_a_fetch_costs_one_more_fetch(release_number):
    async def answer_fetch(*_):
        await is_answering.wait()
        await asyncio.sleep(0)
        return build_response(release_number)

    (cache, ledger, request), is_answering, tasks = create_cache(answer_fetch), asyncio.Event(), []
    for _ in range(2):
        tasks += [asyncio.create_task(cache.handle_download(request)) for _ in range(10)]
        await asyncio.sleep(0)
        cache.clear()
    is_answering.set()
    assert {bytes(item.body) for item in await asyncio.gather(*tasks)} == {b"weights"}
    assert ledger.call.await_count == 2


@pytest.mark.parametrize("is_pruned_during_fetch", [False, True])
@pytest.mark.parametrize("release_number", [None, 7])
async def test_unfinished_download_does_not_keep_a_pruned_version_available(
    release_number, is_pruned_during_fetch
):
    """The ledger process gives only an old version a `release_number`."""

    def prune_version():
        ledger.call.side_effect = RefusedError(Reason.PRUNED, "version=1 was pruned")
        cache.clear()

    def answer_fetch(*_):
        if is_pruned_during_fetch:
            prune_version()
        return build_response(release_number)

    cache, ledger, request = create_cache(answer_fetch)
    response = await cache.handle_download(request)
    assert bytes(response.body) == b"weights"
    if not is_pruned_during_fetch:
        (await cache.handle_download(request)).release_body()
        assert ledger.call.await_count == 1
        prune_version()
    with pytest.raises(RefusedError, match="was pruned"):
        await cache.handle_download(request)
    response.release_body()
    assert ledger.notify.call_count == (0 if release_number is None else 1)
