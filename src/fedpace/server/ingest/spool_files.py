"""The files of partial uploads, which every process of a node reads and writes by name.

Nothing here is acknowledged, so nothing is fsynced and a restart discards it all. A key includes
the payload's digest, so concurrent writers of one key write the same bytes. A file never has a
hole, so its size is the length of the prefix that it holds.
"""

import asyncio
import errno
import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from fedpace.errors import UnavailableError
from fedpace.model.encoding import ByteBuffer


class SpoolFiles:
    """One thread runs the operations in order, so a hung disk never blocks the event loop."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._thread = ThreadPoolExecutor(1, "spool")

    def delete_all_files(self) -> asyncio.Future[None]:
        return asyncio.wrap_future(self._thread.submit(shutil.rmtree, self._directory, True))

    def delete_file(self, key: str) -> asyncio.Future[None]:
        """The deletion proceeds whether or not the caller awaits it."""
        return asyncio.wrap_future(self._thread.submit(self._delete_file, key))

    def list_keys(self) -> asyncio.Future[list[str]]:
        return asyncio.wrap_future(self._thread.submit(self._list_keys))

    def read_bytes(self, key: str) -> asyncio.Future[bytes]:
        """Return the bytes held for `key`; after a read error, none."""
        return asyncio.wrap_future(self._thread.submit(self._read_bytes, key))

    def write_bytes(self, key: str, offset: int, data: ByteBuffer) -> asyncio.Future[int]:
        """Store `data` at `offset`, unless that would leave a gap. Return the held length."""
        return asyncio.wrap_future(self._thread.submit(self._write_bytes, key, offset, data))

    def _delete_file(self, key: str) -> None:
        with suppress(OSError):
            os.unlink(f"{self._directory}/{key}")

    def _list_keys(self) -> list[str]:
        with suppress(OSError):
            return os.listdir(self._directory)
        return []

    def _read_bytes(self, key: str) -> bytes:
        with suppress(OSError), open(f"{self._directory}/{key}", "rb", buffering=0) as file:
            return file.readall()
        return b""

    def _write_bytes(self, key: str, offset: int, data: ByteBuffer) -> int:
        try:
            if (descriptor := self._open_file(key, creates_file=offset == 0)) is None:
                return 0
            try:
                if offset > (length := os.lseek(descriptor, 0, os.SEEK_END)):
                    return length
                if os.pwrite(descriptor, data, offset) < len(data):
                    raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
                return max(length, offset + len(data))
            finally:
                os.close(descriptor)
        except OSError as error:
            self._delete_file(key)
            raise UnavailableError(f"cannot spool the upload: {error.strerror}") from error

    def _open_file(self, key: str, *, creates_file: bool) -> int | None:
        path, flags = f"{self._directory}/{key}", os.O_WRONLY | (os.O_CREAT * creates_file)
        with suppress(FileNotFoundError):
            return os.open(path, flags, 0o600)
        if not creates_file:
            return None
        self._directory.mkdir(exist_ok=True)
        return os.open(path, flags, 0o600)
