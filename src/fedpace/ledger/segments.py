"""The two records of stored uploads: SegmentRecord, and BatchRecord with its headers as columns.

A segment's identifier is its record's sequence number, plus its index in the record above bit 48.
"""

import math
import operator
from collections.abc import Iterator, Sequence

import numpy as np

from fedpace.ledger.records import BatchRecord, Extent, SegmentRecord, UpdateHeader
from fedpace.ledger.rows import Rows

Segment = tuple[Extent, list[UpdateHeader]]

# UpdateHeader without `device_id` and `role_norms`. A `training_loss` of None is NaN.
HEADER_DTYPE = np.dtype(
    [
        ("base_version", "<i8"),
        ("digest", "V32"),
        ("sample_count", "<u4"),
        ("training_loss", "<f8"),
        ("norm", "<f8"),
        ("encoding", "u1"),
        ("offset", "<u4"),
        ("work_fraction", "<f4"),
        ("downloaded_bytes", "<i8"),
    ]
)
# Below this many headers, a loop is faster than NumPy; see journal/columnar-records.md.
MINIMUM_COLUMN_LENGTH = 16

_INDEX_SHIFT = 48
# Both are well within the log's limit on a record, and the second within an identifier's bits.
_MAX_BATCH_BYTES = 1_000_000
_MAX_SEGMENT_COUNT = 1000
_get_header_fields = operator.attrgetter(*HEADER_DTYPE.names or ())


def build_segment_records(
    node: str,
    incarnation: int,
    time_seconds: float,
    segments: Sequence[Segment],
) -> list[SegmentRecord | BatchRecord]:
    """Return as few records as possible, with the segments in their order.

    A record is valid or invalid as a whole. Its `get_extents` names its segments.
    """
    records: list[SegmentRecord | BatchRecord] = []
    for group in _group_segments(segments):
        extents, headers = [item[0] for item in group], [row for item in group for row in item[1]]
        if len(group) == 1 and len(headers) < MINIMUM_COLUMN_LENGTH:
            records.append(SegmentRecord(node, incarnation, time_seconds, extents[0], headers))
            continue
        role_norms = [header.role_norms for header in headers]
        records.append(
            BatchRecord(
                node,
                incarnation,
                time_seconds,
                extents,
                header_counts=[len(item[1]) for item in group],
                device_ids=[header.device_id for header in headers],
                headers=np.array(list(map(_get_header_fields, headers)), HEADER_DTYPE).tobytes(),
                role_norms=role_norms if any(role_norms) else [],
            )
        )
    return records


def list_segments(record: SegmentRecord | BatchRecord, sequence: int) -> dict[int, Segment]:
    """Return the segments of the record with `sequence`, by their identifiers."""
    if isinstance(record, SegmentRecord):
        return {sequence: (record.extent, record.headers)}
    rows = decode_headers(record).tolist()
    if record.role_norms:
        rows = [(*row, norms) for row, norms in zip(rows, record.role_norms, strict=True)]
    headers = [
        UpdateHeader(device_id, version, digest, count, None if math.isnan(loss) else loss, *others)
        for device_id, (version, digest, count, loss, *others) in zip(
            record.device_ids, rows, strict=True
        )
    ]
    segments, start = {}, 0
    for index, (extent, count) in enumerate(zip(record.extents, record.header_counts, strict=True)):
        segments[get_segment_id(sequence, index)] = extent, headers[start : start + count]
        start += count
    return segments


def decode_headers(record: BatchRecord) -> Rows:
    return np.frombuffer(record.headers, HEADER_DTYPE)


def get_segment_id(sequence: int, index: int) -> int:
    return sequence + (index << _INDEX_SHIFT)


def get_record_sequence(segment_id: int) -> int:
    return segment_id & ((1 << _INDEX_SHIFT) - 1)


def _group_segments(segments: Sequence[Segment]) -> Iterator[list[Segment]]:
    group: list[Segment] = []
    group_bytes = 0
    for segment in segments:
        device_ids = "".join([header.device_id for header in segment[1]]).encode()
        # MessagePack adds up to 3 bytes to each string.
        segment_bytes = len(device_ids) + len(segment[1]) * (HEADER_DTYPE.itemsize + 3)
        segment_bytes += len(repr(segment[0]))
        is_full = group_bytes + segment_bytes > _MAX_BATCH_BYTES or len(group) == _MAX_SEGMENT_COUNT
        if group and is_full:
            yield group
            group, group_bytes = [], 0
        group.append(segment)
        group_bytes += segment_bytes
    if group:
        yield group
