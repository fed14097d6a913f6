"""Assigns each new extent a file, an offset and holders."""

import math
import secrets
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass, field

from fedpace.extents.config import StorageConfig
from fedpace.extents.names import FileKind, FileName
from fedpace.ledger.records import Extent
from fedpace.transport.buffers import round_up_to_block

# These are deleted one by one, so each extent gets its own file.
_SINGLE_EXTENT_KINDS = ("state", "snapshot")
_PLACEMENT_CHECK_SECONDS = 1.0
# An extent whose record has not been applied by then no longer keeps its file from being closed.
COMMIT_TIMEOUT_SECONDS = 5.0


@dataclass
class OpenFile:
    name: str
    number: int
    holders: tuple[str, ...]
    start_time: float
    check_time: float
    size: int = 0
    is_abandoned: bool = False


@dataclass
class _Outstanding:
    """The extents of one payload file that a record may still come to refer to."""

    number: int
    # By offset: when the append returned, or None while it runs.
    finish_times: dict[int, float | None] = field(default_factory=dict)


class FileAllocator:
    """Serves one incarnation of a writer, in one process.

    Each process of a node has its own, and its own token in the names. The ledger process sets the
    number from which all of them continue, and closes only the numbers that all have left.
    """

    def __init__(
        self,
        writer: str,
        incarnation: int,
        config: StorageConfig,
        choose_holders: Callable[[FileKind], tuple[str, ...]],
    ) -> None:
        self.incarnation = incarnation
        self._writer, self._config, self._choose_holders = writer, config, choose_holders
        self.token = secrets.token_hex(4)
        self._next_number = self._closed_number = 0
        self.minimum_number = self.unused_payload_number = 0
        self.max_closed_number: int = sys.maxsize  # What the node's other processes allow.
        self._max_age_seconds = config.max_file_age_seconds
        self._open_files: dict[FileKind, OpenFile] = {}
        self._outstanding: dict[str, _Outstanding] = {}  # By file name, oldest first.

    def allocate_range(self, kind: FileKind, length: int) -> tuple[OpenFile, int]:
        """Return the file and offset. Call `finish_range` when the write has ended."""
        file = self._open_files.get(kind)
        if file is None or self._is_finished(file) or self._has_better_holders(kind, file):
            file = self._start_file(kind)
        offset, file.size = file.size, file.size + round_up_to_block(max(length, 1))
        if kind == "payload":
            self._outstanding[file.name].finish_times[offset] = None
        return file, offset

    def finish_range(self, file: OpenFile, offset: int, *, is_written: bool) -> None:
        """A delegate may have committed the extent's record already; see `Delegation`."""
        outstanding = self._outstanding.get(file.name)
        if outstanding is not None and offset in outstanding.finish_times:
            if is_written:
                outstanding.finish_times[offset] = time.monotonic()
            else:
                del outstanding.finish_times[offset]

    def observe_extent(self, extent: Extent) -> None:
        if outstanding := self._outstanding.get(extent.file_name):
            outstanding.finish_times.pop(extent.offset, None)

    def has_finished_file(self, kind: FileKind) -> bool:
        """Return whether the last file of this kind exists and takes no more extents."""
        return kind in self._open_files and self._is_finished(self._open_files[kind])

    def skip_numbers(self, minimum_number: int) -> None:
        """Start no more files below `minimum_number`, so that an idle process delays no closing."""
        self.minimum_number = max(self.minimum_number, minimum_number)
        self._next_number = max(self._next_number, minimum_number)

    def finish_lagging_file(self, worker_count: int) -> None:
        """Finish the open payload file once the node has started over `worker_count` later ones.

        It would keep them all from being closed. With a lower limit, the processes would finish
        each other's files endlessly.
        """
        file = self._open_files.get("payload")
        if file is not None and self.minimum_number - (file.number + 1) > worker_count:
            del self._open_files["payload"]

    def set_erasure_age(self, erase_after_seconds: float) -> None:
        """Finish files sooner if erasure, which deletes whole files, needs it. 0: it is off."""
        limit_seconds = erase_after_seconds / 4 or math.inf
        self._max_age_seconds = min(self._config.max_file_age_seconds, limit_seconds)

    def close_payload_files(self) -> int:
        """Return the number below which no payload file is written or awaits a record."""
        open_file = self._open_files.get("payload")
        if open_file is not None and self._is_finished(open_file):
            del self._open_files["payload"]
            open_file = None
        oldest_time = time.monotonic() - COMMIT_TIMEOUT_SECONDS
        for name, outstanding in list(self._outstanding.items()):
            if (open_file is not None and name == open_file.name) or any(
                finish_time is None or finish_time > oldest_time
                for finish_time in outstanding.finish_times.values()
            ):
                return min(outstanding.number, self.max_closed_number)
            del self._outstanding[name]
            self._closed_number = outstanding.number + 1
        return min(max(self._closed_number, self.minimum_number), self.max_closed_number)

    def _is_finished(self, file: OpenFile) -> bool:
        return (
            file.is_abandoned
            or file.size >= self._config.max_file_bytes
            or time.monotonic() - file.start_time >= self._max_age_seconds
        )

    def _has_better_holders(self, kind: FileKind, file: OpenFile) -> bool:
        now = time.monotonic()
        if now - file.check_time < _PLACEMENT_CHECK_SECONDS:
            return False
        file.check_time = now
        return set(self._choose_holders(kind)) != set(file.holders)

    def _start_file(self, kind: FileKind) -> OpenFile:
        if kind == "payload":
            self.close_payload_files()  # Bounds `_outstanding` where nothing else calls it.
        name = FileName(kind, self._writer, self.incarnation, self.token, self._next_number)
        self._next_number += 1
        now = time.monotonic()
        file = OpenFile(str(name), name.number, self._choose_holders(kind), now, now)
        if kind not in _SINGLE_EXTENT_KINDS:
            self._open_files[kind] = file
        if kind == "payload":
            self._outstanding[file.name] = _Outstanding(file.number)
            self.unused_payload_number = file.number + 1
        return file


class Reservation:
    """The range of one extent, which a repetition of its failed write overwrites."""

    def __init__(self) -> None:
        self._range: tuple[OpenFile, int] | None = None

    def get_range(
        self, allocator: FileAllocator, kind: FileKind, length: int
    ) -> tuple[OpenFile, int]:
        # A file that its only holder has abandoned may never become writable again.
        if self._range is None or (
            self._range[0].is_abandoned and len(self._range[0].holders) == 1
        ):
            self._range = allocator.allocate_range(kind, length)
        return self._range

    def release_range(self) -> None:
        self._range = None
