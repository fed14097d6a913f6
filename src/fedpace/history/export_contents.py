"""Which extents an export holds, and the check that it still has them."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator

from fedpace.errors import CorruptionError
from fedpace.extents.local import describe_extent
from fedpace.history.reader import (
    HistorySource,
    decode_records,
    group_extents,
    read_sealed_records,
)
from fedpace.history.retention import (
    exclude_policy_states,
    iterate_history_extents,
    list_live_extents,
)
from fedpace.ledger.records import Extent, Record
from fedpace.ledger.seal_pages import list_kept_extents
from fedpace.ledger.snapshot import decode_snapshot_metadata
from fedpace.ledger.state import LedgerState, Metadata

_MAX_CONCURRENT_GROUPS = 8
_ADVICE = "copy the export again, or write a new one"

_Copies = dict[Extent, bytes | memoryview]


async def iterate_exported_extents(
    source: HistorySource,
) -> AsyncIterator[tuple[int, list[Extent]]]:
    """Yield the version reached and further extents. The current policy state is not among them."""
    history, start_seal = source.history, await source.find_start_seal()
    if history.has_payloads:
        metadata = decode_snapshot_metadata(await source.read_extent(start_seal.snapshot_metadata))
    else:
        metadata = (await source.read_final_state()).metadata
    yield start_seal.version, _list_required_extents(metadata)
    async for entry in source.open_seal_index().iterate_entries(lambda _: True):
        yield start_seal.version, list_kept_extents(entry, start_seal.sequence)
    if history.has_payloads:
        async for seal in source.open_seal_index().iterate_seals_after(start_seal.sequence):
            yield (
                seal.version,
                await _list_extents(await read_sealed_records(source.read_extent, seal)),
            )
        yield history.version, await _list_extents(decode_records(history.records))


async def read_in_groups(
    source: HistorySource,
    extents: Iterable[Extent],
    consume_copies: Callable[[_Copies], Awaitable[None]] | None = None,
) -> set[Extent]:
    """Read `extents` with bounded memory, and return those that have no intact copy."""
    groups = group_extents(dict.fromkeys(extents), lambda extent: extent)
    missing_extents: set[Extent] = set()

    async def read_remaining_groups() -> None:
        for group in groups:
            pairs = zip(group, await source.read_extents(group), strict=True)
            copies = {extent: content for extent, content in pairs if content is not None}
            missing_extents.update(extent for extent in group if extent not in copies)
            if consume_copies is not None:
                await consume_copies(copies)

    await asyncio.gather(*(read_remaining_groups() for _ in range(_MAX_CONCURRENT_GROUPS)))
    return missing_extents


async def read_importable_state(export: HistorySource) -> LedgerState:
    try:
        return await export.read_final_state()
    except CorruptionError as error:
        raise CorruptionError(f"the export's ledger is damaged: {error}; {_ADVICE}") from error


async def check_export(export: HistorySource, state: LedgerState, *, allow_missing: bool) -> bool:
    """Read the whole export, whose final state is `state`. Return whether it has a policy state.

    It is refused if it lacks the current models. Without `allow_missing`, it is also refused if it
    has lost anything since it was written.
    """
    history, metadata = export.history, state.metadata
    model_extents = set(_list_required_extents(metadata)).difference(metadata.segments.values())
    if missing := await read_in_groups(export, model_extents):
        raise CorruptionError(
            f"the export lacks the current model: {_describe_first(missing)}; {_ADVICE}"
        )
    policy_states = [history.policy_state] if history.policy_state else []
    missing = await read_in_groups(export, policy_states)
    has_policy_state = bool(policy_states) and not missing
    if allow_missing:
        return has_policy_state
    async for _, extents in iterate_exported_extents(export):
        missing |= await read_in_groups(export, extents)
    if len(missing) > history.missing_extent_count:
        raise CorruptionError(
            f"the export has lost {len(missing) - history.missing_extent_count} extents since it "
            f"was written: {_describe_first(missing)}; {_ADVICE}. If this is the only copy, "
            "--allow-missing imports the rest"
        )
    return has_policy_state


def _describe_first(extents: set[Extent]) -> str:
    extent = min(extents, key=lambda item: (item.file_name, item.offset))
    return f"{describe_extent(extent)} is missing, truncated or corrupt"


def _list_required_extents(metadata: Metadata) -> list[Extent]:
    return exclude_policy_states(list_live_extents(metadata))


async def _list_extents(records: Iterator[tuple[int, Record]]) -> list[Extent]:
    return [extent async for batch in iterate_history_extents(records) for extent in batch]
