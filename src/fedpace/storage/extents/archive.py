"""Extents in a directory or an S3-compatible bucket.

An object holds one byte range of one file, and is named FILE/START-END-CHECKSUM. Bytes between
its extents are zeros. Names depend only on content, so any node may repeat any upload.
"""

import asyncio
import contextlib
import os
import re
from collections.abc import Iterator
from datetime import timedelta
from pathlib import Path
from typing import TYPE_CHECKING, cast
from urllib.parse import parse_qsl, urlsplit

from obstore.exceptions import BaseError
from obstore.store import LocalStore, S3Store

from fedpace.errors import InputError, UnavailableError
from fedpace.ledger.records import Extent
from fedpace.storage.extents.checksum import compute_checksum
from fedpace.storage.extents.local import sync_path
from fedpace.storage.failpoints import reach_failpoint

if TYPE_CHECKING:
    from obstore.store import S3Config

_OBJECT_PATTERN = re.compile(r"[^/]+/([0-9]+)-[0-9]+-[0-9a-f]+")
_URL_PARAMETERS = ("endpoint", "region")
_CREDENTIAL_VARIABLES = ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY")


def validate_archive_url(url: str) -> None:
    """Raise InputError unless `url` is an absolute path or s3://BUCKET/PREFIX?endpoint=&region=."""
    if Path(url).is_absolute():
        return
    parts = urlsplit(url)
    if parts.scheme != "s3" or not parts.netloc or "@" in parts.netloc:
        raise InputError(
            f"archive_url must be an absolute directory or s3://BUCKET/PREFIX, got {url!r}"
        )
    for name, _ in parse_qsl(parts.query, keep_blank_values=True):
        if name not in _URL_PARAMETERS:
            raise InputError(
                f"archive_url has the parameter {name!r}; expected one of {_URL_PARAMETERS}"
            )


class Archive:
    """Every method raises UnavailableError when the archive does not answer."""

    def __init__(self, url: str) -> None:
        self.url = url
        self._store: LocalStore | S3Store | None = None

    async def write_range(self, file_name: str, start: int, data: memoryview) -> None:
        """Store bytes of a file durably, and read them back."""
        checksum = await asyncio.to_thread(compute_checksum, data)
        path = f"{file_name}/{start:012d}-{start + len(data):012d}-{checksum:016x}"
        with self._open_store() as store:
            await store.put_async(path, data)
            if isinstance(store, LocalStore):
                # obstore renames the file into place without an fsync.
                root = Path(store.prefix or self.url)
                for synced_path in (root / path, root / file_name, root):
                    await asyncio.to_thread(sync_path, synced_path)
            reach_failpoint("archive.after_upload")
            stored = await (await store.get_async(path)).bytes_async()
        if await asyncio.to_thread(compute_checksum, memoryview(stored)) != checksum:
            raise UnavailableError(f"archive_url={self.url} returned other bytes for {path}")

    async def read_extent(self, extent: Extent) -> memoryview | None:
        """Return the verified bytes, or None if the archive has no good copy."""
        with self._open_store() as store:
            for entry in await store.list(extent.file_name).collect_async():
                if (match := _OBJECT_PATTERN.fullmatch(entry["path"])) is None:
                    continue
                start = extent.offset - int(match[1])
                if start >= 0 and start + extent.length <= entry["size"]:
                    data = memoryview(
                        await store.get_range_async(
                            entry["path"], start=start, length=extent.length
                        )
                    )
                    if await asyncio.to_thread(compute_checksum, data) == extent.checksum:
                        return data
        return None

    @contextlib.contextmanager
    def _open_store(self) -> Iterator[LocalStore | S3Store]:
        try:
            if self._store is None:
                self._store = _create_store(self.url)
            yield self._store
        except (BaseError, OSError, InputError) as error:
            cause = str(error).partition("\n")[0]
            raise UnavailableError(f"archive_url={self.url} failed: {cause}") from error


def _create_store(url: str) -> LocalStore | S3Store:
    validate_archive_url(url)
    if Path(url).is_absolute():
        # It is not created: a missing directory usually means that a mount is missing.
        return LocalStore(url)
    # Credentials come only from the environment. Without them obstore would query the cloud's
    # instance metadata address, which an installation outside that cloud must never contact.
    if not all(os.environ.get(name) for name in _CREDENTIAL_VARIABLES):
        raise InputError(f"{' and '.join(_CREDENTIAL_VARIABLES)} must be set")
    parts = urlsplit(url)
    parameters = dict(parse_qsl(parts.query))
    return S3Store(
        parts.netloc,
        prefix=parts.path.strip("/") or None,
        config=cast("S3Config", parameters),
        client_options={
            "allow_http": parameters.get("endpoint", "").startswith("http://"),
            "timeout": timedelta(seconds=120),
        },
        retry_config={"max_retries": 2, "retry_timeout": timedelta(seconds=10)},
    )
