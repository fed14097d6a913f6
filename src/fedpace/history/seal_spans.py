"""A seal's spans: the byte ranges of the payloads and models that its records refer to.

Contiguous extents are merged, so a seal has about one span per file. The walk at a start and
garbage collection read these instead of decoding every record.
"""

from fedpace.errors import FedpaceError
from fedpace.extents.runs import Span, build_span, split_into_contiguous_runs
from fedpace.history.reader import EncodedRecords, decode_records
from fedpace.history.retention import iterate_history_extents
from fedpace.history.seal_index import ReadExtentFunction
from fedpace.ledger.records import Extent, Seal, decode_value, encode_value


async def encode_spans(records: EncodedRecords) -> bytes:
    extents: set[Extent] = set()
    async for batch in iterate_history_extents(decode_records(records)):
        extents.update(batch)
    return encode_value([build_span(run) for run in split_into_contiguous_runs(extents)])


async def read_spans(read_extent: ReadExtentFunction, seal: Seal) -> list[Span] | None:
    """Return None if the spans are unreadable. The caller then reads the seal's records."""
    try:
        return decode_value(await read_extent(seal.spans), list[Span])
    except FedpaceError:
        return None
