"""A seal's spans: the byte ranges of the payloads and models that its records refer to.

Contiguous extents are merged, so a seal has about one span per file. The walk at a start and
garbage collection read these instead of decoding every record.
"""

from collections.abc import Iterable

from fedpace.errors import CorruptionError, FedpaceError
from fedpace.extents.runs import ByteRange, Span, build_span, split_into_contiguous_runs
from fedpace.history.reader import EncodedRecords, decode_records, read_sealed_records
from fedpace.history.retention import iterate_history_extents
from fedpace.history.seal_index import ReadExtentFunction
from fedpace.ledger.records import Extent, Record, Seal, decode_value, encode_value


async def encode_spans(records: EncodedRecords) -> bytes:
    return encode_value(await build_spans(decode_records(records)))


async def build_spans(
    records: Iterable[tuple[int, Record]], earlier_spans: Iterable[Span] = ()
) -> list[Span]:
    """Each batch is merged first, since sorting all extents at once would block the event loop."""
    spans = list(earlier_spans)
    async for batch in iterate_history_extents(records):
        spans += map(build_span, split_into_contiguous_runs(batch))
    return list(map(build_span, split_into_contiguous_runs(spans)))


async def read_spans(read_extent: ReadExtentFunction, seal: Seal) -> list[Span] | None:
    """Return None if the spans are unreadable. The caller then reads the seal's records."""
    try:
        return decode_value(await read_extent(seal.spans), list[Span])
    except FedpaceError:
        return None


async def read_prunable_extents(read_extent: ReadExtentFunction, seal: Seal) -> set[Extent]:
    """Return the seal's payloads, models and snapshot."""
    extents = _get_snapshot_extents(seal)
    async for batch in iterate_history_extents(await read_sealed_records(read_extent, seal)):
        extents.update(batch)
    return extents


async def read_prunable_ranges(read_extent: ReadExtentFunction, seal: Seal) -> list[ByteRange]:
    """Return ranges that cover `read_prunable_extents`, if possible without reading the records.

    A seal that has lost both its spans and its records must not block the others.
    """
    if (spans := await read_spans(read_extent, seal)) is not None:
        return [*_get_snapshot_extents(seal), *spans]
    try:
        return [*await read_prunable_extents(read_extent, seal)]
    except CorruptionError:
        return [*_get_snapshot_extents(seal)]


def _get_snapshot_extents(seal: Seal) -> set[Extent]:
    return set(seal.get_extents()).difference(seal.get_ledger_extents())
