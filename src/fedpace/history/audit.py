"""Lists the attributions in a history: who changed the installation or read devices' data."""

import hashlib
from collections import OrderedDict
from collections.abc import AsyncIterator, Hashable

import msgspec

from fedpace.history.reader import EncodedRecords, HistorySource, iterate_record_batches_backward
from fedpace.ledger.records import Attribution, CredentialsRecord, Seal, decode_record, decode_value

# The nodes that receive the retries of one request attribute them within this time.
_RETRY_WINDOW_SECONDS = 600.0


class _AnyRecord(msgspec.Struct):
    """Decoding skips every other field, so it copies no headers."""

    attribution: Attribution | None = None


def list_attributions(records: EncodedRecords) -> list[Attribution]:
    attributions = (decode_value(data, _AnyRecord).attribution for _, data in records)
    return [attribution for attribution in attributions if attribution is not None]


async def iterate_attributions(source: HistorySource) -> AsyncIterator[Attribution]:
    """Yield the newest first. Neither pruning nor erasure deletes any.

    A revocation or a read is valid at any `control_epoch`, so a repeated append or request can log
    it again. Only the oldest copy has an effect, and only that one is listed.
    """
    # Newest first. An older copy may yet replace them.
    recent = OrderedDict[Hashable, Attribution]()
    async for records in iterate_record_batches_backward(
        source, lambda entry: not isinstance(entry, Seal) or entry.has_attributions
    ):
        for _, data in reversed(records):
            if (attribution := decode_value(data, _AnyRecord).attribution) is None:
                continue
            last_seconds = attribution.wall_seconds + _RETRY_WINDOW_SECONDS
            while recent and recent[key := next(iter(recent))].wall_seconds > last_seconds:
                yield recent.pop(key)
            recent.pop(key := _build_request_key(data, attribution), None)
            recent[key] = attribution
    for attribution in recent.values():
        yield attribution


def _build_request_key(data: bytes, attribution: Attribution) -> Hashable:
    """Return what the copies of one request share. Each revocation has a random identifier."""
    if not isinstance(record := decode_record(data), CredentialsRecord):
        return hashlib.sha256(data).digest()
    generations = frozenset(record.minimum_generations.items())
    return attribution.actor, record.current_key_id, record.minimum_key_id, generations
