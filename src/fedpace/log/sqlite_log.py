"""The ledger log of an embedded node: one SQLite database, written by one process.

One thread runs every statement, so no fsync blocks the event loop. Appends that arrive during a
commit share the next one. The head and the last batch stay in memory, so `read_head` and a
follower that keeps up do no I/O.
"""

import asyncio
import os
import sqlite3
from collections.abc import AsyncGenerator, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import TypeVar

from fedpace.errors import CorruptionError, FedpaceError, InvariantError, UnavailableError
from fedpace.log.ledger_log import LedgerLog, Manifest, TrimmedError
from fedpace.log.log_encoding import (
    add_checksum,
    decode_manifest,
    encode_manifest,
    validate_record_size,
    verify_checksum,
)
from fedpace.runtime.durability import rewrite_file

_Result = TypeVar("_Result")

_TIMEOUT_SECONDS = 8.0
_MAX_COMMIT_RECORDS = 256
_MAX_READ_RECORDS = 1024
_MAX_READ_BYTES = 4 << 20
_SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA fullfsync = ON;
PRAGMA cell_size_check = ON;
CREATE TABLE IF NOT EXISTS records (sequence INTEGER PRIMARY KEY, value BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS manifest (id INTEGER PRIMARY KEY CHECK (id = 0), value BLOB NOT NULL);
"""


def _select_manifest(connection: sqlite3.Connection) -> Manifest | None:
    if not connection.execute("PRAGMA table_info(manifest)").fetchall():
        return None
    row = connection.execute("SELECT value FROM manifest").fetchone()
    return None if row is None else decode_manifest(row[0])


def _select_head(connection: sqlite3.Connection) -> int | None:
    if (manifest := _select_manifest(connection)) is None:
        return None
    (last,) = connection.execute("SELECT max(sequence) FROM records").fetchone()
    return max(manifest.sequence, last or 0)


def read_committed_head(path: Path) -> int:
    """Return a lower bound of the head that the database at `path` had, from its second file."""
    try:
        value = Path(f"{path}-head").read_bytes()
        return int.from_bytes(verify_checksum(value, f"{path}-head"), "little")
    except (CorruptionError, FileNotFoundError):
        return 0  # Never written, or torn by a power loss.


class _Database:
    """The blocking half of the log. `head` is None until the log is initialized.

    SQLite treats a corrupt frame of its write-ahead log as the end of that log, and so drops the
    later commits silently. To detect this, the head is also written to a second file after each
    commit. That file needs no fsync: it may be behind the database, but is never ahead of it.

    The connection is read-only until the first write, so a refused start changes no content. A
    read-write connection overwrites the frames after any damage with its first commit. When it
    closes, it copies the frames before the damage into the database and deletes the log.
    """

    def __init__(self, path: Path, *, is_read_only: bool) -> None:
        self._path, self._is_read_only = path, is_read_only
        self._wal_path = path.with_name(f"{path.name}-wal")
        self._head_path = path.with_name(f"{path.name}-head")
        self._connection: sqlite3.Connection | None = None
        self._head_descriptor = -1  # Open while the connection is writable.
        self.head: int | None = None

    def get_connection(self) -> sqlite3.Connection:
        if self._connection is None:
            self._rewrite_wal()
            return self._adopt_connection(self._connect_read_only())
        return self._connection

    def _get_writable_connection(self) -> sqlite3.Connection:
        if self._is_read_only:
            raise InvariantError(f"{self._path} was opened with is_read_only=True")
        if self._connection is not None and self._head_descriptor >= 0:
            return self._connection
        if read_committed_head(self._path):
            self.get_connection()  # Verifies the head.
        else:
            self._rewrite_wal()
        self.close()
        self._path.parent.mkdir(parents=True, exist_ok=True)
        self._connection = sqlite3.connect(self._path, isolation_level=None)
        self._connection.executescript(_SCHEMA)
        self._head_descriptor = os.open(self._head_path, os.O_WRONLY | os.O_CREAT, 0o600)
        return self._adopt_connection(self._connection)

    def _rewrite_wal(self) -> None:
        """A new connection recovers every commit in the page cache, even one whose fsync failed.

        The database needs no rewrite: SQLite repeats a checkpoint that failed.
        """
        if not self._is_read_only and self._wal_path.exists():
            rewrite_file(self._wal_path)

    def _connect_read_only(self) -> sqlite3.Connection:
        # Even a read-only connection deletes the log of an empty database.
        if not self._path.exists() or self._path.stat().st_size == 0:
            return sqlite3.connect(":memory:")
        # Only an immutable connection creates no write-ahead log, but it ignores an existing one.
        query = "mode=ro" if self._wal_path.exists() else "mode=ro&immutable=1"
        return sqlite3.connect(f"{self._path.absolute().as_uri()}?{query}", uri=True)

    def _adopt_connection(self, connection: sqlite3.Connection) -> sqlite3.Connection:
        self._connection = connection
        try:
            head = _select_head(connection)
            self._verify_head(head, read_committed_head(self._path))
        except BaseException:
            self.close()
            raise
        self.head = head
        return connection

    def _verify_head(self, head: int | None, committed_head: int) -> None:
        if (head or 0) < committed_head:
            raise CorruptionError(
                f"{self._path} ends at record {head or 0}, "
                f"but record {committed_head} was committed"
            )

    def read_manifest(self) -> Manifest | None:
        return _select_manifest(self.get_connection())

    def initialize_log(self, manifest: Manifest) -> None:
        if _select_manifest(self._get_writable_connection()) is None:
            self._store_manifest(manifest)
            self.head = manifest.sequence

    def trim_records(self, manifest: Manifest) -> None:
        current = self.read_manifest()
        if self.head is None or manifest.sequence > self.head:
            raise InvariantError(f"cannot trim to sequence={manifest.sequence}: head={self.head}")
        if current is None or manifest.sequence > current.sequence:
            self._store_manifest(manifest)

    def _store_manifest(self, manifest: Manifest) -> None:
        with self._get_writable_connection() as connection:
            connection.execute("BEGIN IMMEDIATE")
            connection.execute("REPLACE INTO manifest VALUES (0, ?)", (encode_manifest(manifest),))
            connection.execute("DELETE FROM records WHERE sequence <= ?", (manifest.sequence,))

    def append_records(self, records: list[bytes]) -> int:
        """Commit `records` and return the sequence number of the first."""
        connection = self._get_writable_connection()
        if self.head is None:
            raise UnavailableError(f"the ledger in {self._path} is not initialized")
        first_sequence = self.head + 1
        parameters: list[int | bytes] = []
        for sequence, record in enumerate(records, first_sequence):
            parameters += (sequence, add_checksum(record, seed=sequence))
        # One statement is one transaction. Each further statement would release the GIL several
        # times, and wait for a busy event loop to return it.
        connection.execute(
            "INSERT INTO records VALUES " + ",".join(["(?,?)"] * len(records)), parameters
        )
        self.head += len(records)
        os.pwrite(self._head_descriptor, add_checksum(self.head.to_bytes(8, "little")), 0)
        return first_sequence

    def read_records(self, first_sequence: int) -> list[bytes]:
        """Return at least one record, given that `first_sequence` is at most the head."""
        records: list[bytes] = []
        byte_count = 0
        query = "SELECT value FROM records WHERE sequence >= ? ORDER BY sequence LIMIT ?"
        manifest = self.read_manifest()
        if manifest is not None and first_sequence <= manifest.sequence:
            raise TrimmedError(f"record {first_sequence} was trimmed (up to {manifest.sequence})")
        cursor = self.get_connection().execute(query, (first_sequence, _MAX_READ_RECORDS))
        with closing(cursor):
            for sequence, (value,) in enumerate(cursor, first_sequence):
                description = f"record {sequence} of {self._path}"
                try:
                    records.append(verify_checksum(value, description, seed=sequence))
                except CorruptionError:
                    if records:
                        break  # A recovery needs these. The next read raises.
                    raise
                byte_count += len(value)
                if byte_count >= _MAX_READ_BYTES:
                    break
        if not records:
            raise CorruptionError(f"record {first_sequence} is missing from {self._path}")
        return records

    def run_operation(self, operation: Callable[[], _Result]) -> _Result:
        try:
            return operation()
        except (sqlite3.Error, OSError) as error:
            # The outcome of a failed commit is unknown. Reopening reads the head again.
            self.close()
            primary_code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_IOERR) & 0xFF
            if primary_code in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB):
                raise CorruptionError(f"{self._path} is corrupt: {error}") from error
            raise UnavailableError(f"cannot use {self._path}: {error}") from error

    def close(self) -> None:
        connection, self._connection = self._connection, None
        if self._head_descriptor >= 0:
            os.close(self._head_descriptor)
            self._head_descriptor = -1
        if connection is not None:
            connection.close()


class SqliteLog(LedgerLog):
    """With `is_read_only` it writes nothing, and may return records that are not durable."""

    def __init__(self, path: Path, *, is_read_only: bool = False) -> None:
        self._path = path
        self._database = _Database(path, is_read_only=is_read_only)
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="sqlite-log")
        self._queue: list[tuple[bytes, asyncio.Future[int]]] = []
        self._commit_task: asyncio.Task[None] | None = None
        self._last_batch: tuple[int, list[bytes]] = (0, [])
        self._head_changed = asyncio.Event()
        self._is_closed = False

    async def initialize_log(self, manifest: Manifest) -> None:
        await self._run_with_timeout(lambda: self._database.initialize_log(manifest))

    async def append_record(self, record: bytes) -> int:
        validate_record_size(record)
        future: asyncio.Future[int] = asyncio.get_running_loop().create_future()
        self._queue.append((record, future))
        if self._commit_task is None:
            self._commit_task = asyncio.create_task(self._commit_queue())
        return await self._wait_with_timeout(future)

    async def read_head(self) -> int:
        if self._database.head is None:
            await self._run_with_timeout(self._database.get_connection)
        if self._database.head is None:
            raise UnavailableError(f"the ledger in {self._path} is not initialized")
        return self._database.head

    async def follow_records(self, after_sequence: int) -> AsyncGenerator[list[bytes], None]:
        while not self._is_closed:
            first_sequence, records = self._last_batch
            try:
                if first_sequence != after_sequence + 1:
                    if await self.read_head() <= after_sequence:
                        self._head_changed.clear()
                        await self._head_changed.wait()
                        continue
                    records = await self._read_records(after_sequence + 1)
            except UnavailableError:
                await asyncio.sleep(0.1)
                continue
            after_sequence += len(records)
            yield list(records)

    async def read_manifest(self) -> Manifest | None:
        return await self._run_with_timeout(self._database.read_manifest)

    async def trim_records(self, manifest: Manifest) -> None:
        await self._run_with_timeout(lambda: self._database.trim_records(manifest))
        if self._last_batch[0] <= manifest.sequence:
            self._last_batch = (0, [])

    async def close(self) -> None:
        if self._is_closed:
            return
        while self._commit_task is not None:
            await self._commit_task
        closed = self._submit_operation(self._database.close)
        self._is_closed = True
        self._head_changed.set()
        self._executor.shutdown(wait=False)
        await closed

    async def _read_records(self, first_sequence: int) -> list[bytes]:
        return await self._run_with_timeout(lambda: self._database.read_records(first_sequence))

    async def _commit_queue(self) -> None:
        try:
            while self._queue:
                batch = self._queue[:_MAX_COMMIT_RECORDS]
                del self._queue[:_MAX_COMMIT_RECORDS]
                await self._commit_batch(batch)
        finally:
            self._commit_task = None

    async def _commit_batch(self, batch: list[tuple[bytes, asyncio.Future[int]]]) -> None:
        records = [record for record, _ in batch]
        try:
            first_sequence = await self._submit_operation(
                lambda: self._database.append_records(records)
            )
        except FedpaceError as error:
            for _, future in batch:
                if not future.done():
                    future.set_exception(error)
        else:
            self._last_batch = (first_sequence, records)
            for sequence, (_, future) in enumerate(batch, first_sequence):
                if not future.done():
                    future.set_result(sequence)
        self._head_changed.set()

    def _submit_operation(self, operation: Callable[[], _Result]) -> asyncio.Future[_Result]:
        if self._is_closed:
            raise UnavailableError(f"the ledger in {self._path} is closed")
        loop = asyncio.get_running_loop()
        return loop.run_in_executor(self._executor, self._database.run_operation, operation)

    async def _run_with_timeout(self, operation: Callable[[], _Result]) -> _Result:
        return await self._wait_with_timeout(self._submit_operation(operation))

    async def _wait_with_timeout(self, future: asyncio.Future[_Result]) -> _Result:
        try:
            async with asyncio.timeout(_TIMEOUT_SECONDS):
                return await future
        except TimeoutError:
            raise UnavailableError(
                f"the disk of {self._path} did not answer within {_TIMEOUT_SECONDS} s"
            ) from None
