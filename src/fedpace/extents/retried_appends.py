"""Lets an operation that writes extents and then a record be retried in constant disk space.

Garbage collection cannot help while it fails: only a later record closes its files.
"""

from collections import Counter, defaultdict
from collections.abc import Sequence
from typing import Protocol

from fedpace.extents.allocation import Reservation
from fedpace.extents.checksum import compute_checksum
from fedpace.extents.names import FileKind
from fedpace.extents.writer import ExtentWriter
from fedpace.ledger.records import Extent
from fedpace.model.encoding import ByteBuffer

_Content = tuple[FileKind, tuple[int, ...]]  # With the checksum of each part.
_Key = tuple[_Content, int]  # With its count so far in the attempt.


class ExtentAppender(Protocol):
    async def append(self, kind: FileKind, parts: Sequence[ByteBuffer]) -> Extent: ...


class RetriedAppends:
    """A repeated append returns its earlier extent, or overwrites the range of its failed write.

    Discard it once the record has been applied or has become obsolete, since its files may then be
    deleted.
    """

    def __init__(self, writer: ExtentWriter) -> None:
        self._writer = writer
        self._extents: dict[_Key, Extent] = {}
        self._reservations: defaultdict[_Key, Reservation] = defaultdict(Reservation)
        self._counts: Counter[_Content] = Counter()

    def start_attempt(self) -> None:
        self._counts.clear()

    async def append(self, kind: FileKind, parts: Sequence[ByteBuffer]) -> Extent:
        content = kind, tuple(map(compute_checksum, parts))
        self._counts[content] += 1
        key = content, self._counts[content]
        if key not in self._extents:
            self._extents[key] = await self._writer.append(kind, parts, self._reservations[key])
        return self._extents[key]
