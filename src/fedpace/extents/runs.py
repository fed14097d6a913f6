"""Neighbouring extents of one file, which can be checked and transferred together."""

import math
from collections.abc import Iterable, Iterator, Sequence
from typing import TypeVar

import msgspec

from fedpace.extents.checksum import compute_checksum
from fedpace.ledger.records import Extent
from fedpace.transport.buffers import BLOCK_BYTES

# One request takes 50 ms at 40 MB/s, so a working peer shows progress before a read is hedged.
MAX_READ_BYTES = 2 << 20
_MAX_READ_GAP_BYTES = 64 << 10


class Span(msgspec.Struct, frozen=True, array_like=True, gc=False, forbid_unknown_fields=True):
    """A byte range that covers extents. It has no checksum, so its reader verifies each extent."""

    file_name: str
    offset: int
    length: int
    holders: tuple[str, ...]


ByteRange = Extent | Span
_Range = TypeVar("_Range", bound=ByteRange)
# For each of several spans, the start and end offsets of the parts that one node has.
StoredRanges = list[list[tuple[int, int]]]


def group_into_runs(
    extents: Iterable[_Range], *, max_run_bytes: float, max_gap_bytes: int
) -> Iterator[list[_Range]]:
    """Yield extents that lie close together in one file, in the order of their offsets."""
    run: list[_Range] = []
    end = 0  # Of the run. A span can contain later items.
    for extent in sorted(extents, key=lambda item: (item.file_name, item.offset)):
        if run and (
            extent.file_name != run[0].file_name
            or extent.offset + extent.length - run[0].offset > max_run_bytes
            or extent.offset - end > max_gap_bytes
        ):
            yield run
            run, end = [], 0
        run.append(extent)
        end = max(end, extent.offset + extent.length)
    if run:
        yield run


def split_into_reads(
    extents: Iterable[Extent], max_bytes: int = MAX_READ_BYTES
) -> Iterator[list[Extent]]:
    """Yield runs that suit one read each. Only a run of one extent can exceed `max_bytes`."""
    return group_into_runs(extents, max_run_bytes=max_bytes, max_gap_bytes=_MAX_READ_GAP_BYTES)


def split_into_contiguous_runs(extents: Iterable[_Range]) -> Iterator[list[_Range]]:
    """Yield runs with less than a block between extents: for whole extents, only their padding."""
    return group_into_runs(extents, max_run_bytes=math.inf, max_gap_bytes=BLOCK_BYTES - 1)


def build_span(run: Sequence[ByteRange]) -> Span:
    length = max(extent.offset + extent.length for extent in run) - run[0].offset
    return Span(run[0].file_name, run[0].offset, length, run[0].holders)


def extract_verified_extents(run: Sequence[Extent], data: memoryview) -> dict[Extent, memoryview]:
    """Return the extents that have their checksum in `data`, the bytes of the run's span."""
    contents = {item: data[item.offset - run[0].offset :][: item.length] for item in run}
    return {
        item: part for item, part in contents.items() if compute_checksum(part) == item.checksum
    }
