"""The totals of `sums.sum_updates`, bit for bit, from payloads that are never decoded whole.

A tile of columns passes from its wire encoding to the totals within the L2 cache. See
journal/cycle-cpu.md.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedpace.aggregation.sums import BLOCK_SIZE, IntegerArray, compute_scales
from fedpace.model.encoding import TensorLayout, list_tensor_layouts
from fedpace.model.schema import ModelSchema, Vector

# Values per call, in float32 and again in float64.
_TILE_SIZE = 1 << 16
# Of the segments that a block keeps in memory.
_MAX_BLOCK_BYTES = 128 << 20
# NumPy copies the rows of a matrix through its buffer if several of them fit.
_BUFFER_SIZE = 512
_MAX_FLOAT32 = np.finfo(np.float32).max


class PayloadRun(NamedTuple):
    """Adjacent payloads, which belong to consecutive updates."""

    first_index: int
    encoding: int
    payloads: NDArray[np.uint8]  # One per row.
    segment_length: int


def sum_payloads(
    schema: ModelSchema,
    runs: Iterable[PayloadRun],
    update_shifts: IntegerArray,
    integers: IntegerArray,
    statistic_shifts: IntegerArray | None = None,
) -> IntegerArray:
    """An update in no run adds nothing. `statistic_shifts` are those of a `BufferScaling`."""
    totals = np.zeros((len(integers), schema.size), np.int64)
    update_scales = compute_scales(update_shifts)
    statistic_scales = (
        update_scales if statistic_shifts is None else compute_scales(statistic_shifts)
    )
    layouts: dict[int, list[TensorLayout]] = {}
    for block in _generate_blocks(runs):
        if (encoding := block[0].encoding) not in layouts:
            layouts[encoding] = _merge_layouts(list_tensor_layouts(schema, encoding))
        indexes = np.array(
            [run.first_index + row for run in block for row in range(len(run.payloads))]
        )
        weights = integers[:, indexes].astype(np.float64)
        with np.errstate(over="ignore"):  # It also restores the buffer size.
            np.setbufsize(_BUFFER_SIZE)
            for layout in layouts[encoding]:
                if layout.role != "constant" or statistic_shifts is None:
                    scales = update_scales if layout.role == "parameter" else statistic_scales
                    _add_tensor(totals, block, layout, scales[indexes, None], weights)
    return totals


def _generate_blocks(runs: Iterable[PayloadRun]) -> Iterator[list[PayloadRun]]:
    """Yield runs of one encoding, with at most BLOCK_SIZE payloads in total."""
    blocks = defaultdict[int, list[PayloadRun]](list)
    row_counts, byte_count = defaultdict[int, int](int), 0
    for index, encoding, payloads, segment_length in runs:
        while count := min(len(payloads), BLOCK_SIZE - row_counts[encoding]):
            blocks[encoding].append(PayloadRun(index, encoding, payloads[:count], segment_length))
            index, payloads = index + count, payloads[count:]
            row_counts[encoding] += count
            byte_count += segment_length
            if row_counts[encoding] == BLOCK_SIZE or byte_count >= _MAX_BLOCK_BYTES:
                row_counts[encoding] = 0
                byte_count -= sum(run.segment_length for run in blocks[encoding])
                yield blocks.pop(encoding)
    yield from blocks.values()


def _merge_layouts(layouts: list[TensorLayout]) -> list[TensorLayout]:
    """Join adjacent floating-point tensors of one role, which then need fewer calls."""
    merged = layouts[:1]
    for layout in layouts[1:]:
        last = merged[-1]
        if layout.scale_offset is None and (layout.role, layout.dtype) == (last.role, last.dtype):
            merged[-1] = replace(last, size=last.size + layout.size)
        else:
            merged.append(layout)
    return merged


def _add_tensor(
    totals: IntegerArray,
    block: list[PayloadRun],
    layout: TensorLayout,
    scales: Vector,
    weights: NDArray[np.float64],
) -> None:
    if layout.scale_offset is not None:
        columns = slice(layout.scale_offset, layout.offset)
        tensor_scales = np.concatenate([run.payloads[:, columns] for run in block]).view("<f4")
        # `scales` are powers of two, so one multiplication by this product rounds as two do. It
        # overflows only for a tensor of zeros, and underflows only where all values round to 0.
        scales = np.clip(scales * tensor_scales, -_MAX_FLOAT32, _MAX_FLOAT32)
    columns = slice(layout.offset, layout.offset + layout.size * layout.dtype.itemsize)
    parts = [run.payloads[:, columns].view(layout.dtype) for run in block]
    totals = totals[:, layout.start : layout.start + layout.size]
    column_count = _TILE_SIZE // max(weights.shape)
    for column in range(0, layout.size, column_count):
        columns = slice(column, column + column_count)
        tile = np.concatenate([part[:, columns] for part in parts], dtype=np.float32)
        tile *= scales
        np.rint(tile, out=tile)
        # A ufunc that casts does so through its buffer, at half the speed of `astype`.
        sums = totals[:, columns]
        sums += (weights @ tile.astype(np.float64)).astype(np.int64)
