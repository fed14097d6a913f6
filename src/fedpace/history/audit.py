"""Lists the attributions in a history: who changed the installation or read devices' data."""

from collections.abc import AsyncIterator

import msgspec

from fedpace.history.reader import EncodedRecords, HistorySource
from fedpace.ledger.records import Attribution, Seal, decode_value


class _AnyRecord(msgspec.Struct):
    """Decoding skips every other field, so it copies no headers."""

    attribution: Attribution | None = None


def list_attributions(records: EncodedRecords) -> list[Attribution]:
    attributions = (decode_value(data, _AnyRecord).attribution for _, data in records)
    return [attribution for attribution in attributions if attribution is not None]


async def iterate_attributions(source: HistorySource) -> AsyncIterator[Attribution]:
    """Yield the newest first. Neither pruning nor erasure deletes any."""
    for attribution in reversed(list_attributions(source.history.records)):
        yield attribution
    async for seal in source.open_seal_index().iterate_seals(
        lambda entry: not isinstance(entry, Seal) or entry.has_attributions, is_newest_first=True
    ):
        records = decode_value(await source.read_extent(seal.records), EncodedRecords)
        for attribution in reversed(list_attributions(records)):
            yield attribution
