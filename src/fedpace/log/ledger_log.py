"""The ordered, durable log of ledger records. SQLite and etcd implement it."""

from collections.abc import AsyncGenerator
from typing import NamedTuple, Protocol

from fedpace.errors import FedpaceError

MAX_RECORD_BYTES = 1_400_000


class TrimmedError(FedpaceError):
    """The requested records were trimmed; the manifest leads to their replacement."""


class Manifest(NamedTuple):
    """The root of the sealed history. Records up to `sequence` are no longer in the log."""

    sequence: int
    data: bytes


class LedgerLog(Protocol):
    """Records are opaque bytes with consecutive sequence numbers.

    Every method but `follow_records` finishes within a few seconds or raises UnavailableError.
    Stored bytes that fail their checksum raise CorruptionError.
    """

    async def initialize_log(self, manifest: Manifest) -> None:
        """Create the log, whose first record is `manifest.sequence + 1`, unless it exists."""

    async def append_record(self, record: bytes) -> int:
        """Return the record's sequence number once it is durable.

        After UnavailableError the record may or may not be in the log, now or later. An
        implementation may retry, so the record may also be in the log more than once; the
        result is then the sequence number of one of the copies.
        """

    async def read_head(self) -> int:
        """Return a sequence number at or after every append that finished before this call."""

    def follow_records(self, after_sequence: int) -> AsyncGenerator[list[bytes], None]:
        """Yield consecutive records from `after_sequence + 1` on, in batches of bounded size.

        It waits for new records, outlasts a lost quorum, and never skips or repeats a record.
        It raises TrimmedError when the next record is no longer in the log.
        """

    async def read_manifest(self) -> Manifest | None:
        """Return the current manifest, or None if the log was never initialized."""

    async def trim_records(self, manifest: Manifest) -> None:
        """Atomically store `manifest` and delete the records that it covers, if it is newer."""

    async def close(self) -> None: ...
