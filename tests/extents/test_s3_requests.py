"""What the archive sends to, and reports from, a mock S3 server on loopback."""

import base64
import contextlib
import hashlib
import os

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as MockServer

from fedpace.errors import UnavailableError
from fedpace.extents.archive import Archive

_ERROR_BODY = """<?xml version="1.0" encoding="UTF-8"?>
<Error>
  <Code>InvalidAccessKeyId</Code><Message>The key does
  not exist.</Message><CanonicalRequest>signed text</CanonicalRequest>
</Error>"""
_LISTING_BODY = """<ListBucketResult><Contents>
  <Key>a/0-1-ab</Key><Size>1</Size><LastModified>2020-01-01T00:00:00Z</LastModified>
</Contents></ListBucketResult>"""


@contextlib.asynccontextmanager
async def open_archive(monkeypatch, handle_request):
    application = web.Application()
    application.router.add_route("*", "/{path:.*}", handle_request)
    async with MockServer(application) as server:
        endpoint = f"http://127.0.0.1:{server.port}"
        for name in list(os.environ):
            if name.startswith("AWS_") or name.lower().endswith("_proxy"):
                monkeypatch.delenv(name)
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", "key")
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "secret")
        monkeypatch.setenv("AWS_METADATA_ENDPOINT", endpoint)
        yield Archive(f"s3://history?endpoint={endpoint}")


@pytest.mark.parametrize("status", [400, 403, 404])
async def test_put_has_a_checksum_and_its_error_keeps_the_code(monkeypatch, status):
    checksums = []

    async def refuse_request(request):
        checksums.append(request.headers.get("x-amz-checksum-sha256"))
        return web.Response(status=status, text=_ERROR_BODY)

    async with open_archive(monkeypatch, refuse_request) as archive:
        with pytest.raises(
            UnavailableError, match=r"InvalidAccessKeyId: The key does not exist\.$"
        ):
            await archive.write_range("a", 0, memoryview(b"x"))
    assert checksums == [base64.b64encode(hashlib.sha256(b"x").digest()).decode()]


async def test_deletion_needs_no_bulk_request(monkeypatch):
    deleted_paths = []

    async def handle_request(request):
        if request.method == "DELETE":
            deleted_paths.append(request.path)
            return web.Response(status=204)
        if request.method == "GET":
            return web.Response(text=_LISTING_BODY)
        return web.Response(status=400, text="<Error><Code>NotImplemented</Code></Error>")

    async with open_archive(monkeypatch, handle_request) as archive:
        await archive.delete_objects("a", lambda _start, _end: True)
    assert deleted_paths == ["/history/a/0-1-ab"]
