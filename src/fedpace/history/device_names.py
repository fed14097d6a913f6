"""Finds the identifiers of the devices in a segment. The state holds only their hashes."""

from collections.abc import AsyncIterator, Iterable

from fedpace.history.reader import EncodedRecords, HistorySource
from fedpace.ledger.records import BatchRecord, Record, Seal, SegmentRecord, decode_record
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

    async def iterate_holding_seals(descending_sequences: list[int]) -> AsyncIterator[Seal]:
        index = source.open_seal_index()
        async for seal in index.iterate_seals_after(descending_sequences[-1] - 1):
            if descending_sequences[-1] <= seal.sequence:
                yield seal
            while descending_sequences[-1] <= seal.sequence:
                descending_sequences.pop()
                if not descending_sequences:
                    return

    search_records(source.history.records)
    if sequences:
        seals = iterate_holding_seals(sorted(sequences, reverse=True))
        async for group in source.iterate_record_groups(seals):
            for _, records in group:
                search_records(records)
    return device_ids
