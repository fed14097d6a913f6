"""The recent path of the training weights, as a few straight segments that lengthen with age."""

from typing import NamedTuple

import numpy as np

from fedpace.model.arithmetic import Float64Array, sum_rows
from fedpace.model.schema import Shape, Vector
from fedpace.policy.two_loop.clock import find_redundant_knot
from fedpace.policy.two_loop.storage import ByteVector, get_rows_shape, join_rows, split_rows
from fedpace.policy.two_loop.threads import map_parts

_MAX_SEGMENT_COUNT = 12
_CHUNK_ROW_COUNT = 256  # The totals of a chunk stay in the cache.


class Trajectory(NamedTuple):
    times: Float64Array  # Of the segments' ends, in training seconds. The last is the present.
    segments: tuple[ByteVector, ...] = ()  # The change of the weights between two of `times`.


def extend_trajectory(
    trajectory: Trajectory,
    change: Vector,
    shapes: tuple[Shape, ...],
    now_seconds: float,
    max_age_seconds: float,
) -> Trajectory:
    times = np.append(trajectory.times, now_seconds)
    segments = [*trajectory.segments, ByteVector.from_rows(split_rows(change, shapes))]
    if len(segments) > _MAX_SEGMENT_COUNT:
        if now_seconds - times[1] > max_age_seconds:
            return Trajectory(times[1:], tuple(segments[1:]))
        index = find_redundant_knot(times)
        merged = segments[index - 1].to_rows() + segments[index].to_rows()
        segments[index - 1 : index + 1] = [ByteVector.from_rows(merged)]
        times = np.delete(times, index)
    return Trajectory(times, tuple(segments))


def sum_base_offsets(
    trajectory: Trajectory,
    base_times: Float64Array,
    weights: Float64Array,
    shapes: tuple[Shape, ...],
) -> Vector:
    """Return, for each row of `weights`, the weighted sum of (base model - current model)."""
    times, totals = trajectory.times, np.zeros((len(weights), *get_rows_shape(shapes)), np.float32)
    # This is the part of each segment that is later than each update's base model.
    shares = np.clip((times[1:] - base_times[:, None]) / np.diff(times), 0, 1)
    coefficients = sum_rows(shares[:, :, None] * weights.T[:, None]).astype(np.float32)

    def sum_chunk(start: int) -> None:
        part = slice(start, start + _CHUNK_ROW_COUNT)
        for segment, column in zip(trajectory.segments, coefficients, strict=True):
            totals[:, part] -= column[:, None, None] * segment.to_rows(part)

    map_parts(sum_chunk, range(0, totals.shape[1], _CHUNK_ROW_COUNT), totals[0].size)
    return np.array(map_parts(lambda total: join_rows(total, shapes), totals, totals[0].size))
