"""Reads and extends a stopped member's Raft log, which is etcd's write-ahead log (WAL).

A WAL file is a series of frames: a 64-bit word with the record's length in its low 56 bits and
the padding's length above, then a protobuf record of (type, CRC, data). The CRC-32C runs over the
data of all records so far. Like etcd, the reader ends at the first frame that is zero or torn.
"""

import itertools
import os
import struct
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

import google_crc32c
import msgspec

from fedpace.log.etcd.protobuf import decode_fields, encode_fields
from fedpace.log.etcd.raft_log import MEMBERSHIP_ENTRY, Entry, LogTail

_METADATA, _ENTRY, _HARD_STATE, _CRC, _SNAPSHOT = range(1, 6)
_FRAME_HEADER = struct.Struct("<Q")
_LENGTH_MASK = (1 << 56) - 1


class WalState(msgspec.Struct):
    cluster_id: int = 0
    member_id: int = 0
    # Raft's order of logs: the (term, index) of the last entry.
    position: tuple[int, int] = (0, 0)
    commit_index: int = 0
    # The last entry that changes the membership, or 0.
    membership_index: int = 0
    # The last snapshot in the files that were read, or 0.
    snapshot_index: int = 0
    # The highest term that the member has recorded.
    term: int = 0
    # The log ends at a torn or damaged record, after which it may have had more entries.
    has_invalid_record: bool = False
    # That record has a valid CRC and a wrong type. etcd would accept it, so it must not start.
    has_wrong_type: bool = False


class _Reader:
    def __init__(self, *, keeps_entries: bool, is_first_file: bool) -> None:
        self.state = WalState()
        # No entry follows index -1, so the first entry of a later file becomes the base.
        self.tail = LogTail((0, 0) if is_first_file else (0, -1))
        self.vote = self.crc = 0
        self.end_path, self.end_offset = Path(), 0
        self._keeps_entries = keeps_entries
        self._snapshot_position = (0, 0)

    def read_files(self, paths: Sequence[Path]) -> None:
        try:
            for path in paths:
                self._read_file(path)
        except (LookupError, TypeError, ValueError, struct.error):
            self.state.has_invalid_record = True

    def _read_file(self, path: Path) -> None:
        self.end_path, self.end_offset = path, 0
        for frame, end_offset in _split_frames(path.read_bytes()):
            record = decode_fields(frame)
            data = record.get(3, b"")
            if record[1] != _CRC or data:
                if google_crc32c.extend(self.crc, data) != record[2]:
                    raise ValueError(f"the record before offset={end_offset} fails its CRC")
                try:
                    self._apply_record(record[1], decode_fields(data))
                except (LookupError, TypeError, ValueError):
                    self.state.has_wrong_type = True
                    raise
            self.crc, self.end_offset = record[2], end_offset

    def _apply_record(self, record_type: int, fields: dict[int, Any]) -> None:
        """The CRC does not cover `record_type`, so the fields must fit it."""
        state = self.state
        if record_type == _ENTRY and fields[1] <= MEMBERSHIP_ENTRY and fields[2]:
            # An entry replaces all earlier ones from its index on.
            state.position = (fields[2], fields[3])
            if fields[1] == MEMBERSHIP_ENTRY:
                state.membership_index = fields[3]
            elif fields[3] <= state.membership_index:
                state.membership_index = 0
            if self._keeps_entries:
                self.tail.add_entry(Entry(fields[2], fields[3], fields[1], fields.get(4, b"")))
        elif (
            record_type == _HARD_STATE
            and list(map(type, fields.values())) == [int] * 3
            and fields[1]
        ):
            state.term, self.vote, state.commit_index = fields[1], fields[2], fields[3]
        elif record_type == _SNAPSHOT and isinstance(fields.get(3, b""), bytes):
            self._snapshot_position = (fields[2], fields[1])
        elif record_type == _METADATA and len(fields) == 2 and state.member_id in (0, fields[1]):
            state.member_id, state.cluster_id = fields[1], fields[2]
        else:
            raise ValueError(f"the fields {list(fields)} do not fit record_type={record_type}")
        # etcd ignores a snapshot from the leader until a hard state has committed it.
        if state.snapshot_index < self._snapshot_position[1] <= state.commit_index:
            state.snapshot_index = self._snapshot_position[1]
            if self._snapshot_position > state.position:
                state.position = self._snapshot_position
                self.tail = LogTail(state.position)


def read_wal_state(wal_directory: Path) -> WalState | None:
    """Return the state of the log, or None if it has no readable entry."""
    state = _read_wal(wal_directory).state
    return state if state.member_id and state.position > (0, 0) else None


def read_tail(wal_directory: Path, is_sufficient: Callable[[LogTail], bool]) -> LogTail:
    """Return the last entries, from as few files as `is_sufficient` accepts, or else from all."""
    return _read_wal(wal_directory, is_sufficient).tail


def write_commit_index(wal_directory: Path, commit_index: int) -> None:
    """Append a hard state with `commit_index`. Every later leader must have that entry."""
    reader = _read_wal(wal_directory)
    _append_records(reader, reader.state.position[0], commit_index, [])


def append_tail(wal_directory: Path, tail: LogTail) -> None:
    """Add the entries of a newer log as a Raft follower would, unless its base is missing here.

    Entries that are present are not written again, so an interruption loses none of them.
    """
    reader = _read_wal(wal_directory, lambda _: True)
    commit_index = reader.state.commit_index

    def has_entry(term: int, index: int) -> bool:
        return index <= commit_index or reader.tail.get_term(index) == term

    entries = list(itertools.dropwhile(lambda item: has_entry(item.term, item.index), tail.entries))
    if entries and has_entry(*tail.base):
        _append_records(reader, entries[-1].term, commit_index, entries)


def _read_wal(
    wal_directory: Path, is_sufficient: Callable[[LogTail], bool] | None = None
) -> _Reader:
    """Read as few of the last files as hold every entry from the commit index on."""
    paths = sorted(wal_directory.glob("*-*.wal"))
    reader = _Reader(keeps_entries=False, is_first_file=False)
    for first in reversed(range(len(paths))):
        first_index = int(paths[first].stem.partition("-")[2], 16)
        reader = _Reader(keeps_entries=is_sufficient is not None, is_first_file=first_index == 0)
        reader.read_files(paths[first:])
        if reader.state.commit_index >= first_index and (
            is_sufficient is None or is_sufficient(reader.tail)
        ):
            break
    return reader


def _append_records(
    reader: _Reader, term: int, commit_index: int, entries: Sequence[Entry]
) -> None:
    """Append a hard state and then `entries`, so that no entry exceeds the stored term."""
    vote = reader.vote if term <= reader.state.term else 0
    records: list[tuple[int, dict[int, int | bytes]]] = [
        (_HARD_STATE, {1: max(term, reader.state.term), 2: vote, 3: commit_index})
    ]
    records += [
        (_ENTRY, {1: item.entry_type, 2: item.term, 3: item.index, 4: item.data})
        for item in entries
    ]
    with reader.end_path.open("r+b") as file:
        file_bytes = file.seek(0, os.SEEK_END)
        # Zero what a torn write left behind the last record, keeping the preallocated size.
        file.truncate(reader.end_offset)
        file.truncate(file_bytes)
        file.seek(reader.end_offset)
        crc = reader.crc
        for record_type, fields in records:
            data = encode_fields(fields)
            crc = google_crc32c.extend(crc, data)
            file.write(_encode_frame(encode_fields({1: record_type, 2: crc, 3: data})))
        file.flush()
        os.fsync(file.fileno())


def _encode_frame(record: bytes) -> bytes:
    padding = -len(record) % 8
    header = len(record) | ((0x80 | padding) << 56 if padding else 0)
    return _FRAME_HEADER.pack(header) + record + bytes(padding)


def _split_frames(data: bytes) -> Iterator[tuple[bytes, int]]:
    offset = 0
    while offset < len(data) and (header := _FRAME_HEADER.unpack_from(data, offset)[0]):
        start = offset + _FRAME_HEADER.size
        end = start + (header & _LENGTH_MASK)
        offset = end + (header >> 56 & 7)
        if offset > len(data):
            raise ValueError(f"the frame at offset={start} is truncated")
        yield data[start:end], offset
