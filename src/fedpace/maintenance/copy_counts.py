"""Counts how much of the retained history has how few copies on reachable nodes.

Nodes report which byte ranges their files have, without reading them. Corrupt copies are left to
the scrubber.
"""

import asyncio
import math
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from itertools import pairwise

from fedpace.errors import FedpaceError
from fedpace.extents.placement import COPY_COUNT
from fedpace.extents.runs import Span, build_span
from fedpace.extents.store import ExtentStore
from fedpace.history.reader import LedgerView
from fedpace.history.retention import (
    RetainedSet,
    Retention,
    get_retention_start_sequence,
)
from fedpace.history.seal_spans import build_spans, read_spans
from fedpace.ledger.records import Seal
from fedpace.ledger.seal_pages import SharedExtentFilter
from fedpace.protocol.storage_status import CopyCounts

# The newest extents' last copies are still in flight, or about to be fetched.
_SETTLE_SECONDS = 2.0
_BATCH_SPAN_COUNT = 512

# A span, with the sequence at which pruning or archiving lets the nodes delete it.
_RetainedSpan = tuple[float, Span]


class UnsealedSpans:
    """The spans of the records after the last seal. Repeated counts decode each record once."""

    def __init__(self) -> None:
        self._spans: list[Span] = []
        self._sequence, self._seal_sequence = 0, -1

    async def list_spans(self, retained: RetainedSet) -> list[Span]:
        seal_sequence = retained.history.seals[-1].sequence
        is_current = seal_sequence == self._seal_sequence
        spans, sequence = (self._spans, self._sequence) if is_current else ([], 0)
        spans = await build_spans(retained.decode_unsealed_records(sequence), spans)
        self._spans, self._sequence, self._seal_sequence = spans, retained.sequence, seal_sequence
        return spans


async def count_copies(
    store: ExtentStore,
    ledger: LedgerView,
    is_reachable: Callable[[str], bool],
    unsealed_spans: UnsealedSpans | None = None,
) -> CopyCounts:
    retention = Retention(store, ledger)
    retained = retention.capture_retained_set()
    await asyncio.sleep(_SETTLE_SECONDS)
    # By sequence, then by the numbers of copies and of domains.
    byte_counts: defaultdict[float, Counter[tuple[int, int]]] = defaultdict(Counter)

    async def count_batch(batch: list[_RetainedSpan]) -> None:
        domains = store.locations.placement.domains
        stored_ranges = await _query_stored_ranges(store, [span for _, span in batch], is_reachable)
        for sequence, span in batch:
            for length, names in _split_by_holders(span, stored_ranges[span]):
                byte_counts[sequence][len(names), domains.count_domains(names)] += length

    batch: list[_RetainedSpan] = []
    with suppress(FedpaceError):  # An unreadable page of seals has been counted itself.
        async for item in _iterate_spans(store, retained, unsealed_spans or UnsealedSpans()):
            batch.append(item)
            if len(batch) == _BATCH_SPAN_COUNT:
                await count_batch(batch)
                batch = []
    await count_batch(batch)
    # What the nodes were allowed to delete meanwhile is not missing.
    await ledger.run_read_barrier()
    start_sequence = get_retention_start_sequence(ledger.state.metadata)
    bytes_by_copy_count, single_domain_bytes = [0] * (COPY_COUNT + 1), 0
    for sequence, counts in byte_counts.items():
        for (copy_count, domain_count), length in counts.items():
            if sequence > start_sequence:
                bytes_by_copy_count[min(copy_count, COPY_COUNT)] += length
                single_domain_bytes += length * (domain_count == 1)
    return CopyCounts(bytes_by_copy_count, single_domain_bytes)


async def _iterate_spans(
    store: ExtentStore, retained: RetainedSet, unsealed_spans: UnsealedSpans
) -> AsyncIterator[_RetainedSpan]:
    for span in await unsealed_spans.list_spans(retained):
        yield retained.history.seals[-1].sequence + 1, span
    shared_filter = SharedExtentFilter()
    async for entry in retained.seals.iterate_entries(lambda _: True, is_newest_first=True):
        ledger_extents = set(entry.get_ledger_extents())
        for extent in ledger_extents:
            yield math.inf, build_span([extent])
        if isinstance(entry, Seal) and entry.sequence > retained.retention_start_sequence:
            for extent in (
                set(shared_filter.list_new_extents(entry, entry.sequence)) - ledger_extents
            ):
                yield entry.sequence, build_span([extent])
            for span in await read_spans(store.read, entry) or ():
                yield entry.sequence, span


async def _query_stored_ranges(
    store: ExtentStore, spans: list[Span], is_reachable: Callable[[str], bool]
) -> dict[Span, dict[str, list[tuple[int, int]]]]:
    """Return for each span, by node, the parts of it that the node has."""
    placement = store.locations.placement
    names = set(filter(is_reachable, placement.members))
    stored_ranges: dict[Span, dict[str, list[tuple[int, int]]]] = {span: {} for span in spans}

    async def query_node(name: str, node_spans: list[Span]) -> None:
        with suppress(FedpaceError):
            results = await store.list_stored_ranges(name, node_spans)
            for span, ranges in zip(node_spans, results, strict=True):
                stored_ranges[span][name] = ranges

    async def query_nodes(names_by_span: Mapping[Span, set[str]]) -> None:
        requests = defaultdict[str, list[Span]](list)
        for span, span_names in names_by_span.items():
            for name in span_names:
                requests[name].append(span)
        await asyncio.gather(*map(query_node, requests, requests.values()))

    holders = {span: names.intersection(placement.get_holders(span)) for span in spans}
    await query_nodes(holders)
    # A node that is leaving, or that stood in for an absent one, is no holder but has copies.
    await query_nodes(
        {
            span: names - holders[span]
            for span, ranges in stored_ranges.items()
            if any(len(part) < COPY_COUNT for _, part in _split_by_holders(span, ranges))
        }
    )
    return stored_ranges


def _split_by_holders(
    span: Span, stored_ranges: Mapping[str, Sequence[tuple[int, int]]]
) -> Iterator[tuple[int, set[str]]]:
    """Yield the length of each part of `span`, and the nodes that have that part."""
    toggled_names: defaultdict[int, set[str]] = defaultdict(set)
    for name, ranges in stored_ranges.items():
        for start, end in ranges:
            toggled_names[start] ^= {name}
            toggled_names[end] ^= {name}
    names: set[str] = set()
    for start, end in pairwise(sorted({span.offset, span.offset + span.length, *toggled_names})):
        names = names ^ toggled_names[start]
        yield end - start, names
