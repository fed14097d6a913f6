"""A step's summation, split into one task per segment so that any holder can do its share.

The totals are flat: the weighted sums, then one slot for each of the step's sketches. Only the
holder that sums an update fills its slot, so adding the holders' totals also collects the sketches.
"""

from collections.abc import Callable, Iterator, Sequence
from itertools import accumulate, groupby, pairwise

import msgspec
import numpy as np
from numpy.typing import ArrayLike

from fedpace.aggregation.payload_sums import PayloadRun, sum_payloads
from fedpace.aggregation.step import StepPlan
from fedpace.aggregation.sums import IntegerArray
from fedpace.ledger.records import Extent
from fedpace.model.encoding import ByteBuffer, decode_vector, get_payload_length
from fedpace.model.schema import ModelSchema
from fedpace.serving.census.sketch import SKETCH_SIZE, compute_sketch

# The totals, and the sequences of the unreadable segments.
SumResult = tuple[IntegerArray, list[int]]


class SegmentTask(msgspec.Struct, frozen=True, array_like=True):
    """The lists have one element per applied update of the segment."""

    sequence: int
    extent: Extent
    offsets: list[int]
    encodings: list[int]
    update_shifts: list[int]
    integers: list[list[int]]
    statistic_shifts: list[int] = []  # Empty without a `BufferScaling`.
    sketch_slots: dict[int, int] = {}  # By the offset of the payload.
    sketch_count: int = 0  # Of the whole step.


def build_segment_tasks(plan: StepPlan) -> list[SegmentTask]:
    sequences = plan.rows["segment"]
    offsets, encodings = plan.rows["offset"].tolist(), plan.rows["encoding"].tolist()
    shifts, integers = plan.fixed_point.update_shifts.tolist(), plan.fixed_point.integers.T.tolist()
    buffers = plan.fixed_point.buffers
    statistic_shifts = buffers.statistic_shifts.tolist() if buffers else []
    boundaries = [0, *(np.flatnonzero(np.diff(sequences)) + 1).tolist(), len(sequences)]
    sketched_indexes = plan.selection.find_sketched_indexes().tolist()
    slots: dict[int, dict[int, int]] = {}
    for slot, index in enumerate(sketched_indexes):
        slots.setdefault(int(sequences[index]), {})[offsets[index]] = slot
    tasks = []
    for start, stop in pairwise(boundaries):
        sequence, rows = int(sequences[start]), slice(start, stop)
        columns = offsets[rows], encodings[rows], shifts[rows], integers[rows]
        extent = plan.selection.segments[sequence]
        sketches = slots.get(sequence, {}), len(sketched_indexes)
        tasks.append(SegmentTask(sequence, extent, *columns, statistic_shifts[rows], *sketches))
    return tasks


def slice_payload(
    schema: ModelSchema, segment: ByteBuffer, offset: int, encoding: int
) -> memoryview:
    return memoryview(segment)[offset : offset + get_payload_length(schema, encoding)]


def join_totals(sums: IntegerArray, sketches: ArrayLike) -> IntegerArray:
    values = np.asarray(sketches, np.int64).ravel()
    return np.concatenate([sums.ravel(), values]) if len(values) else sums.ravel()


def sum_segments(
    schema: ModelSchema,
    tasks: Sequence[SegmentTask],
    read_segment: Callable[[Extent], ByteBuffer | None],
) -> SumResult:
    """Sum one or more tasks, reading one segment at a time. An unreadable one adds nothing."""
    unreadable_sequences = []
    sketches = np.zeros((tasks[0].sketch_count, SKETCH_SIZE), np.int64)

    def generate_runs() -> Iterator[PayloadRun]:
        first_indexes = accumulate((len(task.offsets) for task in tasks), initial=0)
        for task, first_index in zip(tasks, first_indexes, strict=False):
            segment = read_segment(task.extent)
            if segment is None:
                unreadable_sequences.append(task.sequence)
                continue
            yield from _split_into_runs(schema, task, segment, first_index)
            for offset, slot in task.sketch_slots.items():
                encoding = task.encodings[task.offsets.index(offset)]
                payload = slice_payload(schema, segment, offset, encoding)
                sketches[slot] = compute_sketch(schema, decode_vector(schema, payload, encoding))

    shifts = np.array([shift for task in tasks for shift in task.update_shifts], np.int64)
    integers = np.array([column for task in tasks for column in task.integers], np.int64).T
    values = [shift for task in tasks for shift in task.statistic_shifts]
    statistic_shifts = np.array(values, np.int64) if values else None
    totals = sum_payloads(schema, generate_runs(), shifts, integers, statistic_shifts)
    return join_totals(totals, sketches), unreadable_sequences


def _split_into_runs(
    schema: ModelSchema, task: SegmentTask, segment: ByteBuffer, first_index: int
) -> Iterator[PayloadRun]:
    lengths = {encoding: get_payload_length(schema, encoding) for encoding in set(task.encodings)}
    # Within a run, the offset minus the index times the length is constant.
    keys = (
        (offset - index * lengths[encoding], encoding)
        for index, (offset, encoding) in enumerate(zip(task.offsets, task.encodings, strict=True))
    )
    index = 0
    for (_, encoding), items in groupby(keys):
        count = len(list(items))
        data = np.frombuffer(segment, np.uint8, count * lengths[encoding], task.offsets[index])
        yield PayloadRun(first_index + index, encoding, data.reshape(count, -1), len(segment))
        index += count
