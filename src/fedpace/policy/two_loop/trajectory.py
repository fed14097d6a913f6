"""The recent path of the training weights, as a few straight segments that lengthen with age."""

from typing import NamedTuple

import numpy as np

from fedpace.model.arithmetic import Float64Array, sum_rows
from fedpace.model.schema import Vector
from fedpace.policy.two_loop.clock import find_redundant_knot
from fedpace.policy.two_loop.storage import ByteVector

_MAX_SEGMENT_COUNT = 12
_CHUNK_SIZE = 1 << 15  # The totals of a chunk stay in the cache.


class Trajectory(NamedTuple):
    times: Float64Array  # Of the segments' ends, in training seconds. The last is the present.
    segments: tuple[ByteVector, ...] = ()  # The change of the weights between two of `times`.


def extend_trajectory(
    trajectory: Trajectory, change: Vector, now_seconds: float, max_age_seconds: float
) -> Trajectory:
    times = np.append(trajectory.times, now_seconds)
    segments = [*trajectory.segments, ByteVector.from_vector(change)]
    if len(segments) > _MAX_SEGMENT_COUNT:
        if now_seconds - times[1] > max_age_seconds:
            return Trajectory(times[1:], tuple(segments[1:]))
        index = find_redundant_knot(times)
        merged = segments[index - 1].to_vector() + segments[index].to_vector()
        segments[index - 1 : index + 1] = [ByteVector.from_vector(merged)]
        times = np.delete(times, index)
    return Trajectory(times, tuple(segments))


def sum_base_offsets(
    trajectory: Trajectory, base_times: Float64Array, weights: Float64Array, size: int
) -> Vector:
    """Return, for each row of `weights`, the weighted sum of (base model - current model)."""
    times, totals = trajectory.times, np.zeros((len(weights), size), np.float32)
    # This is the part of each segment that is later than each update's base model.
    shares = np.clip((times[1:] - base_times[:, None]) / np.diff(times), 0, 1)
    coefficients = sum_rows(shares[:, :, None] * weights.T[:, None]).astype(np.float32)
    for start in range(0, size, _CHUNK_SIZE):
        chunk = totals[:, start : start + _CHUNK_SIZE]
        for segment, column in zip(trajectory.segments, coefficients, strict=True):
            chunk -= column[:, None] * segment.to_vector(start, _CHUNK_SIZE)
    return totals
