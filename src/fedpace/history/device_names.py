"""Finds the identifiers of the devices in a segment. The state holds only their hashes."""

from collections.abc import Iterable

from fedpace.history.reader import EncodedRecords, HistorySource
from fedpace.ledger.records import BatchRecord, Record, SegmentRecord, decode_record, decode_value
from fedpace.ledger.segments import get_record_sequence, list_segments

# The device identifier of each payload offset, by the segment's identifier.
DeviceIds = dict[int, dict[int, str]]


def get_device_ids(record: Record, sequence: int) -> DeviceIds:
    if not isinstance(record, SegmentRecord | BatchRecord):
        return {}
    return {
        segment_id: {header.offset: header.device_id for header in headers}
        for segment_id, (_, headers) in list_segments(record, sequence).items()
    }


async def read_device_ids(source: HistorySource, segment_ids: Iterable[int]) -> DeviceIds:
    """Read only the seals that hold the segments' records."""
    sequences, device_ids = set(map(get_record_sequence, segment_ids)), DeviceIds()

    def search_records(records: EncodedRecords) -> None:
        for sequence, data in records:
            if sequence in sequences:
                device_ids.update(get_device_ids(decode_record(data), sequence))
                sequences.remove(sequence)

    search_records(source.history.records)
    if sequences:
        async for seal in source.open_seal_index().iterate_seals_after(min(sequences) - 1):
            if min(sequences) <= seal.sequence:
                search_records(decode_value(await source.read_extent(seal.records), EncodedRecords))
            if not sequences:
                break
    return device_ids
