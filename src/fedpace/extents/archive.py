"""Extents in a directory or an S3-compatible bucket.

An object holds one byte range of one file, and is named FILE/START-END-CHECKSUM. Bytes between
its extents are zeros. Names depend only on content, so any node may repeat any upload.
"""

import asyncio
import contextlib
import os
import re
import secrets
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar, cast
from urllib.parse import parse_qsl

from obstore.store import LocalStore, S3Store

from fedpace.errors import InputError, UnavailableError
from fedpace.extents.checksum import compute_checksum
from fedpace.extents.runs import ByteRange, Span
from fedpace.ledger.records import Extent, Member
from fedpace.runtime.durability import replace_file, sync_path
from fedpace.runtime.failpoints import reach_failpoint

if TYPE_CHECKING:
    from obstore.store import S3Config

_Result = TypeVar("_Result")
_Verifier = Callable[[memoryview], Awaitable[bool]]

_OBJECT_PATTERN = re.compile(r"[^/]+/([0-9]+)-[0-9]+-[0-9a-f]+")
# An object's name, or that of the temporary file of an interrupted `_replace_file`.
_DELETABLE_PATTERN = re.compile(r"\.?([0-9]+)-([0-9]+)-[0-9a-f]+(\.[0-9a-f]+)?")
_OWNER_PATTERN = re.compile(r"owner-([^-]+)-(.+)")
_BUCKET_PATTERN = re.compile(r"[A-Za-z0-9._-]+")
_PREFIX_PATTERN = re.compile(r"(/[A-Za-z0-9_=-][A-Za-z0-9._=-]*)*/?")
_PARAMETER_PATTERNS = {
    "endpoint": re.compile(r"https?://([A-Za-z0-9.-]+|\[[0-9A-Fa-f:]+\])(:[0-9]{1,5})?/?"),
    "region": re.compile(r"[A-Za-z0-9_-]+"),
}
_TIMEOUT_SECONDS = 600.0
_CONCURRENT_PART_COUNT = 12  # obstore's default.
_MAX_CACHED_LISTING_COUNT = 256
_CREDENTIAL_VARIABLES = ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY")


def validate_archive_url(url: str) -> None:
    """Raise InputError unless `url` is an absolute path or s3://BUCKET/PREFIX?endpoint=&region=."""
    if not Path(url).is_absolute():
        _parse_s3_url(url)


def _parse_s3_url(url: str) -> tuple[str, str, dict[str, str]]:
    """Return the bucket, the prefix and the parameters."""
    location, _, query = url.partition("?")
    bucket, separator, prefix = location[len("s3://") :].partition("/")
    if not (
        location.lower().startswith("s3://")
        and _BUCKET_PATTERN.fullmatch(bucket)
        and _PREFIX_PATTERN.fullmatch(separator + prefix)
    ):
        raise InputError(
            "archive_url must be an absolute directory, or s3://BUCKET/PREFIX of letters, digits "
            f"and ._-, got {url!r}"
        )
    parameters = dict(parse_qsl(query, keep_blank_values=True))
    for name, value in parameters.items():
        if name not in _PARAMETER_PATTERNS or not _PARAMETER_PATTERNS[name].fullmatch(value):
            raise InputError(
                f"archive_url has an unknown or invalid parameter {name!r}; "
                "expected endpoint=http[s]://HOST[:PORT] or region=NAME"
            )
    return bucket, prefix.strip("/"), parameters


class MissingArchiveError(UnavailableError):
    """The directory or the bucket does not exist."""


class Archive:
    """Every method raises UnavailableError when the archive does not answer."""

    def __init__(self, url: str) -> None:
        self.url = url
        self._directory = Path(url)  # Unused for a bucket.
        self._store: LocalStore | S3Store | None = None
        # By file name: each object's path, start and length.
        self._listings: dict[str, list[tuple[str, int, int]]] = {}
        # Its own threads, so that a hung network file system blocks no other user of threads.
        self._threads = ThreadPoolExecutor(4, "archive")

    async def write_range(
        self, file_name: str, start: int, data: memoryview, *, is_sequential: bool = False
    ) -> None:
        """Store bytes of a file durably, and read them back.

        `is_sequential` uploads the parts on one connection, which takes less of a full link.
        """
        checksum = await self._run_blocking(compute_checksum, data)
        path = f"{file_name}/{start:012d}-{start + len(data):012d}-{checksum:016x}"
        async with self._open_store() as store:
            if isinstance(store, LocalStore):
                await self._run_blocking(_replace_file, Path(store.prefix or self.url), path, data)
            else:
                part_count = 1 if is_sequential else _CONCURRENT_PART_COUNT
                await store.put_async(path, data, max_concurrency=part_count)
            reach_failpoint("archive.after_upload")
            is_intact = await self._is_object_intact(store, path)
        if not is_intact:
            raise UnavailableError(f"archive_url={self.url} returned other bytes for {path}")

    async def write_owner_marker(self, installation_id: str, process_name: str) -> None:
        """Assign the files of one process to an installation."""
        content = memoryview(installation_id.encode())
        await self.write_range(f"owner-{installation_id}-{process_name}", 0, content)

    async def write_incarnation_marker(self, member: Member, incarnation: int) -> None:
        file_name, content = self._build_incarnation_marker(member, incarnation)
        await self.write_range(file_name, 0, memoryview(content))

    async def has_incarnation_marker(self, member: Member, incarnation: int) -> bool:
        """Return whether that incarnation of `member` has written to this storage."""
        file_name, content = self._build_incarnation_marker(member, incarnation)
        marker = Extent(file_name, 0, len(content), compute_checksum(content), ())
        return await self.read_extent(marker) is not None

    def _build_incarnation_marker(self, member: Member, incarnation: int) -> tuple[str, bytes]:
        """The content has the host, since an import can reuse an incarnation's number."""
        return f"marker-{member.name}-{incarnation}", f"{member.host} {self.url}".encode()

    @contextlib.asynccontextmanager
    async def write_probe(self) -> AsyncIterator[Extent]:
        """Yield a temporary object, which no earlier copy of this storage can have."""
        file_name, content = f"probe-{secrets.token_hex(8)}", memoryview(b"probe")
        try:
            await self.write_range(file_name, 0, content)
            yield Extent(file_name, 0, len(content), compute_checksum(content), ())
        except UnavailableError:
            await self._delete_probe(file_name)
            raise
        await self._delete_probe(file_name)  # Not after a cancellation, which must not wait.

    async def _delete_probe(self, file_name: str) -> None:
        with contextlib.suppress(UnavailableError):  # A bucket may allow no deletion.
            await self.delete_objects(file_name, lambda _start, _end: True)

    async def delete_objects(self, file_name: str, is_selected: Callable[[int, int], bool]) -> None:
        """Delete the file's objects for whose start and end offsets `is_selected` holds."""

        def is_deleted(name: str) -> bool:
            match = _DELETABLE_PATTERN.fullmatch(name)
            return match is not None and is_selected(int(match[1]), int(match[2]))

        async with self._open_store() as store:
            self._listings.pop(file_name, None)
            if isinstance(store, LocalStore):
                directory = Path(store.prefix or self.url) / file_name
                await self._run_blocking(_delete_files, directory, is_deleted)
                return
            for entry in await store.list(file_name).collect_async():
                if is_deleted(entry["path"].partition("/")[2]):
                    await store.delete_async(entry["path"])

    async def list_files(self, is_old: Callable[[float], bool]) -> dict[str, list[int]]:
        """Map each file to the starts of its objects whose modification time `is_old`."""
        files: dict[str, list[int]] = {}
        async with self._open_store() as store:
            async for page in store.list():
                for entry in page:
                    file_name, _, name = entry["path"].partition("/")
                    starts = files.setdefault(file_name, [])
                    match = _DELETABLE_PATTERN.fullmatch(name)
                    if match and is_old(entry["last_modified"].timestamp()):
                        starts.append(int(match[1]))
        return files

    async def list_spans(self, file_name: str) -> list[Span]:
        """Return the range of each of the file's objects."""
        async with self._open_store() as store:
            objects = await _list_objects(store, file_name)
        return [Span(file_name, start, length, ()) for _, start, length in objects]

    async def has_object(self, span: Span) -> bool:
        """Return whether an object holds exactly this range, and has the checksum in its name."""
        async with self._open_store() as store:
            for path, start, length in await _list_objects(store, span.file_name):
                is_same_range = (start, length) == (span.offset, span.length)
                # The listing worked, so an error may be a bad sector, which an upload replaces.
                with contextlib.suppress(Exception):
                    if is_same_range and await self._is_object_intact(store, path):
                        return True
        return False

    async def _is_object_intact(self, store: LocalStore | S3Store, path: str) -> bool:
        data = memoryview(await (await store.get_async(path)).bytes_async())
        return await self._run_blocking(compute_checksum, data) == int(path.rpartition("-")[2], 16)

    async def has_larger_object(self, extent: Extent) -> bool:
        """Return whether an object holds this extent and other bytes."""
        async with self._open_store() as store:
            objects = await _list_objects(store, extent.file_name)
        return any(
            start <= extent.offset <= start + length - extent.length and length > extent.length
            for _, start, length in objects
        )

    def has_served_file(self, file_name: str) -> bool:
        """Return whether a recent read found objects of this file."""
        return file_name in self._listings

    async def read_extent(self, extent: Extent) -> memoryview | None:
        """Return the verified bytes, or None if the archive has no good copy."""

        async def has_checksum(data: memoryview) -> bool:
            return await self._run_blocking(compute_checksum, data) == extent.checksum

        return await self._read_range(extent, has_checksum)

    async def read_span(self, span: Span) -> memoryview | None:
        """Return unverified bytes, or None if no object covers the whole span."""
        return await self._read_range(span, None)

    async def _read_range(self, extent: ByteRange, verify: _Verifier | None) -> memoryview | None:
        async with self._open_store() as store:
            if self.has_served_file(extent.file_name):
                try:
                    objects = self._listings[extent.file_name]
                    if (
                        data := await self._read_objects(store, objects, extent, verify)
                    ) is not None:
                        return data
                except Exception as error:  # An object may be shorter than its cached length.
                    self._listings.pop(extent.file_name, None)
                    if not isinstance(error, FileNotFoundError):
                        raise
            objects = await _list_objects(store, extent.file_name)
            if len(self._listings) >= _MAX_CACHED_LISTING_COUNT:
                self._listings.clear()
            self._listings.pop(extent.file_name, None)
            if (data := await self._read_objects(store, objects, extent, verify)) is not None:
                self._listings[extent.file_name] = objects
            return data

    async def _read_objects(
        self,
        store: LocalStore | S3Store,
        objects: list[tuple[str, int, int]],
        extent: ByteRange,
        verify: _Verifier | None,
    ) -> memoryview | None:
        failure = None
        for path, object_start, object_length in objects:
            start = extent.offset - object_start
            if start >= 0 and start + extent.length <= object_length:
                try:
                    data = await store.get_range_async(path, start=start, length=extent.length)
                except Exception as error:  # Another object may have the same bytes.
                    failure = error
                    continue
                if verify is None or await verify(memoryview(data)):
                    return memoryview(data)
        if failure is not None:
            raise failure
        return None

    def _run_blocking(
        self, function: Callable[..., _Result], *arguments: object
    ) -> asyncio.Future[_Result]:
        return asyncio.get_running_loop().run_in_executor(self._threads, function, *arguments)

    @contextlib.asynccontextmanager
    async def _open_store(self) -> AsyncIterator[LocalStore | S3Store]:
        try:
            async with asyncio.timeout(_TIMEOUT_SECONDS):
                # A LocalStore resolves symbolic links once, and an operator can repoint them.
                if self._store is None or (
                    isinstance(self._store, LocalStore)
                    and await self._run_blocking(self._directory.resolve) != self._store.prefix
                ):
                    self._store = await self._run_blocking(_create_store, self.url)
                if isinstance(self._store, LocalStore):
                    # A missing directory usually means a missing mount. obstore would create it.
                    await self._run_blocking(os.stat, self._store.prefix)
                yield self._store
        # obstore reports some bad settings as a Rust panic, whose class cannot be imported.
        # Letting it through would stop every node, since `archive_url` is a logged setting.
        except Exception as error:
            cause = _describe_error(error) or f"timeout_seconds={_TIMEOUT_SECONDS} passed"
            is_missing = "NoSuchBucket" in cause or isinstance(error, FileNotFoundError)
            error_type = MissingArchiveError if is_missing else UnavailableError
            raise error_type(f"archive_url={self.url} failed: {cause}") from error


async def _list_objects(store: LocalStore | S3Store, file_name: str) -> list[tuple[str, int, int]]:
    """Return each object's path, start and length."""
    return [
        (entry["path"], int(match[1]), entry["size"])
        for entry in await store.list(file_name).collect_async()
        if (match := _OBJECT_PATTERN.fullmatch(entry["path"]))
    ]


def build_marker(archive: Archive, node_name: str) -> Extent:
    """A marker holds the URL, so that one copied from an earlier archive names its origin."""
    content = archive.url.encode()
    return Extent(f"marker-{node_name}", 0, len(content), compute_checksum(content), ())


def list_marked_owners(file_names: Iterable[str]) -> dict[str, str]:
    """Map the process name in each owner marker among `file_names` to its installation."""
    matches = filter(None, map(_OWNER_PATTERN.fullmatch, file_names))
    return {match[2]: match[1] for match in matches}


def _describe_error(error: Exception) -> str:
    """Return one line, with the code and message of an S3 response but not its signed request."""
    text = str(error)
    summary = re.split(r"\n|<\?xml|<Error>", text, maxsplit=1)[0]
    details = (re.search(f"<{tag}>([^<]{{1,500}})", text) for tag in ("Code", "Message"))
    return " ".join(" ".join([summary, ": ".join(match[1] for match in details if match)]).split())


def _replace_file(root: Path, object_path: str, data: memoryview) -> None:
    """obstore renames without an fsync, so a repeated upload could destroy the only copy."""
    path = root / object_path
    path.parent.mkdir(exist_ok=True)
    replace_file(path, data)
    sync_path(root)


def _delete_files(directory: Path, is_deleted: Callable[[str], bool]) -> None:
    if not directory.exists():
        return
    for path in directory.iterdir():
        if is_deleted(path.name):
            path.unlink(missing_ok=True)
    sync_path(directory)
    with contextlib.suppress(OSError):  # It has other objects.
        directory.rmdir()


def _create_store(url: str) -> LocalStore | S3Store:
    if Path(url).is_absolute():
        return LocalStore(Path(url).resolve(strict=True))
    # Credentials come only from the environment. Without them obstore would query the cloud's
    # instance metadata address, which an installation outside that cloud must never contact.
    for name in _CREDENTIAL_VARIABLES:
        if not re.fullmatch(r"[!-~]+", os.environ.get(name, "")):
            raise InputError(f"{name} must be set, without spaces or line breaks")
    bucket, prefix, parameters = _parse_s3_url(url)
    # obstore prefers this variable to the configured endpoint, unlike every other one.
    if "endpoint" in parameters and "AWS_ENDPOINT_URL_S3" in os.environ:
        raise InputError("unset AWS_ENDPOINT_URL_S3, which would replace the URL's endpoint")
    return S3Store(
        bucket,
        prefix=prefix or None,
        # A bucket with Object Lock refuses a put that has no checksum header.
        # Some stores lack DeleteObjects, through which obstore would delete even a single key.
        config=cast(
            "S3Config",
            {**parameters, "checksum_algorithm": "SHA256", "disable_bulk_delete": True},
        ),
        client_options={
            "allow_http": parameters.get("endpoint", "").startswith("http://"),
            "timeout": timedelta(seconds=120),
        },
        retry_config={"max_retries": 2, "retry_timeout": timedelta(seconds=10)},
    )
