"""Finds what is still usable in a history that has lost extents."""

from collections.abc import Sequence
from contextlib import suppress

from fedpace.errors import CorruptionError
from fedpace.history.device_names import read_device_ids
from fedpace.history.reader import (
    EncodedRecords,
    History,
    HistorySource,
    decode_records,
    group_seals,
    read_sealed_records,
    read_sealed_state,
    replay_record,
    require_content,
)
from fedpace.ledger.records import Seal, SealEntry, SealRecord, StoredWeights
from fedpace.ledger.snapshot import decode_snapshot_metadata
from fedpace.ledger.state import LedgerState


async def salvage_state(
    source: HistorySource, seal: Seal, later_records: EncodedRecords
) -> LedgerState:
    """Return the state at `seal`, or else at a seal in `later_records`.

    If the snapshot of `seal` is damaged, the state is recomputed from an earlier one.
    """
    try:
        return await read_sealed_state(source.read_extent, seal)
    except CorruptionError:
        with suppress(CorruptionError):
            seals = [*await _list_earlier_seals(source, seal), seal]
            history = History(seals, [], seal.version, None, 0)
            return await source._replace(history=history).read_final_state()
        for _, record in decode_records(later_records):
            if isinstance(record, SealRecord) and record.seal.sequence > seal.sequence:
                with suppress(CorruptionError):
                    return await read_sealed_state(source.read_extent, record.seal)
        raise


async def _list_earlier_seals(source: HistorySource, seal: Seal) -> Sequence[SealEntry]:
    """Without the snapshot's metadata, only the record of the previous seal leads further."""
    with suppress(CorruptionError):
        return list(
            decode_snapshot_metadata(await source.read_extent(seal.snapshot_metadata)).seals
        )
    return [
        record.seal
        for _, record in await read_sealed_records(source.read_extent, seal)
        if isinstance(record, SealRecord) and record.seal.sequence == seal.previous_sequence
    ][-1:]


async def find_replayable_seal(source: HistorySource) -> Seal | None:
    """Return the oldest unpruned seal whose snapshot and later records are all intact."""
    seals, pruned_sequence = [], source.history.pruned_sequence
    unpruned_seals = source.open_seal_index().iterate_seals(
        lambda entry: entry.sequence >= pruned_sequence, is_newest_first=True
    )
    with suppress(CorruptionError):
        async for group in group_seals(unpruned_seals):
            contents = await source.read_extents([seal.records for seal in group])
            for seal, content in zip(group, contents, strict=True):
                seals.append(seal)
                require_content(seal.records, content)
    for seal in reversed(seals):
        with suppress(CorruptionError):
            state = await read_sealed_state(source.read_extent, seal)
            await read_device_ids(source, state.metadata.segments)
            return seal
    return None


async def find_served_weights(source: HistorySource) -> tuple[int, StoredWeights] | None:
    """Return the last version that was served, is intact and was not undone, with its weights."""
    if (seal := await find_replayable_seal(source)) is None:
        return None
    state = await read_sealed_state(source.read_extent, seal)
    served = {state.inference_version: state.inference}
    async for sequence, record in source.read_records(state):
        previous_version = state.version
        replay_record(state, sequence, record)
        restored_version = state.get_current_entry().restored_version
        if state.version != previous_version and restored_version is not None:
            served = {key: value for key, value in served.items() if key <= restored_version}
        served[state.inference_version] = state.inference
    for version, weights in reversed(served.items()):
        with suppress(CorruptionError):
            await source.read_extent(weights.extent)
            return version, weights
    return None
