"""Neighbouring extents of one file, which can be transferred together."""

from collections.abc import Iterable, Iterator, Sequence

import msgspec

from fedpace.ledger.records import Extent
from fedpace.storage.extents.checksum import NO_CHECKSUM


def group_into_runs(
    extents: Iterable[Extent], *, max_run_bytes: int, max_gap_bytes: int
) -> Iterator[list[Extent]]:
    """Yield extents that lie close together in one file, in the order of their offsets."""
    run: list[Extent] = []
    for extent in sorted(extents, key=lambda item: (item.file_name, item.offset)):
        if run and (
            extent.file_name != run[0].file_name
            or extent.offset + extent.length - run[0].offset > max_run_bytes
            or extent.offset - (run[-1].offset + run[-1].length) > max_gap_bytes
        ):
            yield run
            run = []
        run.append(extent)
    if run:
        yield run


def build_span(run: Sequence[Extent]) -> Extent:
    """Return the range that covers `run`. Its reader must verify each extent within it."""
    length = max(extent.offset + extent.length for extent in run) - run[0].offset
    return msgspec.structs.replace(run[0], length=length, checksum=NO_CHECKSUM)
