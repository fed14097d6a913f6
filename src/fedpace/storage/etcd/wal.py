"""Reads where a stopped member's Raft log ends, from etcd's write-ahead log (WAL).

A WAL file is a series of frames: a 64-bit word with the record's length in its low 56 bits and
the padding's length above, then a protobuf record of (type, CRC, data). The CRC-32C runs over the
data of all records so far. Like etcd, the reader ends at the first frame that is zero or torn.
"""

import os
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import google_crc32c
import msgspec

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


class _Reader:
    def __init__(self) -> None:
        self.state = WalState()
        self.term = self.vote = self.crc = 0
        self.end_path, self.end_offset = Path(), 0
        self._snapshot_position = (0, 0)

    def read_file(self, path: Path) -> bool:
        """Return whether the file ends without an invalid record."""
        self.end_path, self.end_offset = path, 0
        try:
            for frame, end_offset in _split_frames(path.read_bytes()):
                record = _decode_fields(frame)
                data = record.get(3, b"")
                if record[1] != _CRC:
                    if google_crc32c.extend(self.crc, data) != record[2]:
                        return False
                    self._apply_record(record[1], _decode_fields(data))
                self.crc, self.end_offset = record[2], end_offset
        except (LookupError, TypeError, ValueError, struct.error):
            return False
        return True

    def _apply_record(self, record_type: int, fields: dict[int, Any]) -> None:
        state = self.state
        if record_type == _ENTRY:
            # An entry replaces all earlier ones from its index on.
            state.position = (fields[2], fields[3])
            if fields[1]:
                state.membership_index = fields[3]
            elif fields[3] <= state.membership_index:
                state.membership_index = 0
        elif record_type == _HARD_STATE:
            self.term, self.vote, state.commit_index = fields[1], fields[2], fields[3]
        elif record_type == _SNAPSHOT:
            self._snapshot_position = (fields[2], fields[1])
        elif record_type == _METADATA:
            state.member_id, state.cluster_id = fields[1], fields[2]
        # etcd ignores a snapshot from the leader until a hard state has committed it.
        if state.snapshot_index < self._snapshot_position[1] <= state.commit_index:
            state.snapshot_index = self._snapshot_position[1]
            state.position = max(state.position, self._snapshot_position)


def read_wal_state(wal_directory: Path) -> WalState | None:
    """Return the state of the log, or None if it has no readable entry."""
    state = _read_wal(wal_directory).state
    return state if state.member_id and state.position > (0, 0) else None


def write_commit_index(wal_directory: Path, commit_index: int) -> None:
    """Append a hard state with `commit_index`. Every later leader must have that entry."""
    reader = _read_wal(wal_directory)
    term = max(reader.term, reader.state.position[0])
    data = _encode_integers(term, reader.vote if term == reader.term else 0, commit_index)
    crc = google_crc32c.extend(reader.crc, data)
    record = _encode_integers(_HARD_STATE, crc) + bytes([3 << 3 | 2, len(data)]) + data
    padding = -len(record) % 8
    header = len(record) | ((0x80 | padding) << 56 if padding else 0)
    with reader.end_path.open("r+b") as file:
        file_bytes = file.seek(0, os.SEEK_END)
        # Zero what a torn write left behind the last record, keeping the preallocated size.
        file.truncate(reader.end_offset)
        file.truncate(file_bytes)
        file.seek(reader.end_offset)
        file.write(_FRAME_HEADER.pack(header) + record + bytes(padding))
        file.flush()
        os.fsync(file.fileno())


def _read_wal(wal_directory: Path) -> _Reader:
    """Read as few of the last files as hold every entry from the commit index on."""
    paths = sorted(wal_directory.glob("*-*.wal"))
    reader = _Reader()
    for first in reversed(range(len(paths))):
        reader = _Reader()
        for path in paths[first:]:
            if not reader.read_file(path):
                break
        first_index = int(paths[first].stem.partition("-")[2], 16)
        if reader.state.commit_index >= first_index:
            break
    return reader


def _split_frames(data: bytes) -> Iterator[tuple[bytes, int]]:
    offset = 0
    while offset < len(data) and (header := _FRAME_HEADER.unpack_from(data, offset)[0]):
        start = offset + _FRAME_HEADER.size
        end = start + (header & _LENGTH_MASK)
        offset = end + (header >> 56 & 7)
        if offset > len(data):
            raise ValueError(f"the frame at offset={start} is truncated")
        yield data[start:end], offset


def _decode_fields(data: bytes) -> dict[int, Any]:
    """Return a protobuf message's varint and bytes fields by number. All numbers are below 16."""
    fields: dict[int, Any] = {}
    offset, size = 0, len(data)
    while offset < size:
        tag, byte = data[offset], data[offset + 1]
        offset += 2
        value, shift = byte & 0x7F, 7
        while byte & 0x80:
            if shift > 63:
                raise ValueError(f"the varint before offset={offset} exceeds 64 bits")
            byte = data[offset]
            offset += 1
            value |= (byte & 0x7F) << shift
            shift += 7
        if tag & 7 == 2:
            fields[tag >> 3] = data[offset : offset + value]
            offset += value
        else:
            fields[tag >> 3] = value
    return fields


def _encode_integers(*values: int) -> bytes:
    """Return a protobuf message whose fields 1, 2, ... are `values`."""
    data = bytearray()
    for number, value in enumerate(values, 1):
        data.append(number << 3)
        while value > 0x7F:
            data.append(value & 0x7F | 0x80)
            value >>= 7
        data.append(value)
    return bytes(data)
