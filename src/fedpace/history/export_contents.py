"""Which extents an export holds, and the check that it still has them."""

import asyncio
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator
from typing import NamedTuple

from fedpace.errors import CorruptionError
from fedpace.extents.local import describe_extent
from fedpace.history.reader import (
    MAX_GROUP_SIZE,
    HistorySource,
    decode_records,
    group_extents,
    read_sealed_state,
)
from fedpace.history.retention import (
    exclude_policy_states,
    iterate_history_extents,
    list_live_extents,
)
from fedpace.history.salvage import find_replayable_seal
from fedpace.history.seal_index import open_intact_seal_index
from fedpace.ledger.records import Extent, Record, Seal
from fedpace.ledger.seal_pages import SharedExtentFilter
from fedpace.ledger.snapshot import decode_snapshot_metadata
from fedpace.ledger.state import LedgerState, Metadata

_MAX_CONCURRENT_GROUPS = 8
# Each request waits for one or two read barriers, so many seals share one round of requests.
_BATCH_EXTENT_COUNT = _MAX_CONCURRENT_GROUPS * MAX_GROUP_SIZE
_BATCH_BYTES = 64 << 20
_ADVICE = "copy the export again, or write a new one"

_Batch = tuple[int, list[Extent]]
_Copies = dict[Extent, bytes | memoryview]


async def iterate_exported_extents(
    source: HistorySource, copy: HistorySource | None = None
) -> AsyncIterator[_Batch]:
    """Yield the version reached and further extents. The current policy state is not among them.

    If the caller adds each batch to `copy` before it takes the next, the records are read there.
    """
    start_seal = await source.find_start_seal()
    async for batch in _merge_batches(_iterate_seal_extents(source, start_seal)):
        yield batch
    if source.history.has_payloads:
        async for batch in _merge_batches(_iterate_record_extents(copy or source, start_seal)):
            yield batch


async def _iterate_seal_extents(source: HistorySource, start_seal: Seal) -> AsyncIterator[_Batch]:
    history = source.history
    if history.has_payloads:
        metadata = decode_snapshot_metadata(await source.read_extent(start_seal.snapshot_metadata))
    else:
        metadata = (await source.read_final_state()).metadata
    yield start_seal.version, _list_required_extents(metadata)
    # A damaged page is yielded before it is read, so the caller counts it as missing.
    index, shared_filter = (
        open_intact_seal_index(history.seals, source.read_extent),
        SharedExtentFilter(),
    )
    async for entry in index.iterate_entries(lambda _: True):
        yield start_seal.version, shared_filter.list_new_extents(entry, start_seal.sequence)


async def _iterate_record_extents(source: HistorySource, start_seal: Seal) -> AsyncIterator[_Batch]:
    seals = source.open_seal_index().iterate_seals_after(start_seal.sequence)
    async for group in source.iterate_record_groups(seals):
        for seal, records in group:
            yield seal.version, await _list_extents(decode_records(records))
    yield source.history.version, await _list_extents(decode_records(source.history.records))


async def _merge_batches(batches: AsyncIterator[_Batch]) -> AsyncIterator[_Batch]:
    version, extents, byte_count = 0, list[Extent](), 0
    async for version, new_extents in batches:
        extents += new_extents
        byte_count += sum(extent.length for extent in new_extents)
        if len(extents) >= _BATCH_EXTENT_COUNT or byte_count >= _BATCH_BYTES:
            yield version, extents
            extents, byte_count = [], 0
    yield version, extents


async def read_in_groups(
    source: HistorySource,
    extents: Iterable[Extent],
    consume_copies: Callable[[_Copies], Awaitable[None]] | None = None,
) -> set[Extent]:
    """Read `extents` with bounded memory, and return those that have no intact copy."""
    # Neighbours in a file then share a group, which a node reads as one span.
    ordered_extents = sorted(set(extents), key=lambda item: (item.file_name, item.offset))
    groups = group_extents(ordered_extents, lambda extent: extent)
    missing_extents: set[Extent] = set()

    async def read_remaining_groups() -> None:
        for group in groups:
            pairs = zip(group, await source.read_extents(group), strict=True)
            copies = {extent: content for extent, content in pairs if content is not None}
            missing_extents.update(extent for extent in group if extent not in copies)
            if consume_copies is not None:
                await consume_copies(copies)

    tasks = [asyncio.create_task(read_remaining_groups()) for _ in range(_MAX_CONCURRENT_GROUPS)]
    try:
        await asyncio.gather(*tasks)
    finally:  # The caller may continue after an error.
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    return missing_extents


async def read_importable_state(export: HistorySource) -> LedgerState:
    try:
        return await export.read_final_state()
    except CorruptionError as error:
        raise CorruptionError(f"the export's ledger is damaged: {error}; {_ADVICE}") from error


class ExportCheck(NamedTuple):
    has_policy_state: bool
    missing_extents: set[Extent]
    # Where replay can start. None if it cannot: the export has no payloads, or is too damaged.
    start_seal: Seal | None


async def check_export(
    export: HistorySource, state: LedgerState, *, allow_missing: bool
) -> ExportCheck:
    """Read the whole export, whose final state is `state`.

    Without `allow_missing`, it is refused if it has lost anything since it was written.
    """
    history = export.history
    policy_states = [history.policy_state] if history.policy_state else []
    missing = await read_in_groups(
        export, [*policy_states, *_list_required_extents(state.metadata)]
    )

    async def read_all_extents(source: HistorySource) -> None:
        async for _, extents in iterate_exported_extents(source):
            missing.update(await read_in_groups(source, extents))

    start_seal: Seal | None
    try:
        start_seal = await export.find_start_seal()
        await read_sealed_state(export.read_extent, start_seal)
        await read_all_extents(export)
    except CorruptionError as error:
        if not allow_missing:
            raise _create_loss_error(f"part of its ledger since it was written: {error}") from error
        if (start_seal := await find_replayable_seal(export)) is not None:
            await read_all_extents(export.skip_to_sequence(start_seal.sequence))
    if not allow_missing and (lost_count := len(missing) - history.missing_extent_count) > 0:
        raise _create_loss_error(
            f"{lost_count} extents since it was written: {_describe_first(missing)}"
        )
    has_policy_state = bool(policy_states) and missing.isdisjoint(policy_states)
    return ExportCheck(has_policy_state, missing, start_seal if history.has_payloads else None)


async def check_current_models(export: HistorySource, extents: Iterable[Extent]) -> None:
    if missing := await read_in_groups(export, extents):
        raise CorruptionError(
            f"the export lacks the current model: {_describe_first(missing)}; {_ADVICE}. If this "
            "is the only copy, --allow-missing with --next-version continues from the last served "
            "model that is intact, if there is one"
        )


def describe_extent_counts(extents: Iterable[Extent]) -> str:
    """Return text such as `2 model, 1 payload`."""
    counts = Counter(extent.file_name.partition("-")[0] for extent in extents)
    return ", ".join(f"{count:,} {kind}" for kind, count in sorted(counts.items()))


def _create_loss_error(loss: str) -> CorruptionError:
    return CorruptionError(
        f"the export has lost {loss}; {_ADVICE}. If this is the only copy, "
        "`fedpace import --allow-missing` imports the rest"
    )


def _describe_first(extents: set[Extent]) -> str:
    extent = min(extents, key=lambda item: (item.file_name, item.offset))
    return f"{describe_extent(extent)} is missing, truncated or corrupt"


def _list_required_extents(metadata: Metadata) -> list[Extent]:
    return exclude_policy_states(list_live_extents(metadata))


async def _list_extents(records: Iterator[tuple[int, Record]]) -> list[Extent]:
    return [extent async for batch in iterate_history_extents(records) for extent in batch]
