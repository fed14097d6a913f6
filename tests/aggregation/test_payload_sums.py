"""Sums from encoded payloads have the bits of sums from decoded vectors."""

import numpy as np
import pytest

from fedpace.aggregation import payload_sums
from fedpace.aggregation.segments import SegmentTask, sum_segments
from fedpace.aggregation.sums import quantize_by_role, quantize_weights, sum_updates
from fedpace.ledger.records import Extent
from fedpace.model.encoding import (
    Encoding,
    compute_payload_norm,
    compute_role_norms,
    decode_vector,
    encode_vector,
    list_tensor_layouts,
)
from fedpace.model.schema import ModelSchema, TensorSpec

_SIZES = {"a": 5001, "b": 3, "statistic": 7, "variance": 2, "constant": 5, "c": 1}
SCHEMA = ModelSchema(
    tuple(
        TensorSpec(name, (size,), role=name if len(name) > 1 else "parameter")
        for name, size in _SIZES.items()
    )
)
UPDATE_COUNT = 240


def create_payload(generator, encoding, exponent):
    is_half = encoding in (Encoding.FLOAT16, Encoding.MIXED_FLOAT16)
    exponents = exponent + np.repeat(generator.uniform(-4, 0, len(_SIZES)), list(_SIZES.values()))
    values = generator.uniform(-1, 1, SCHEMA.size) * 10 ** exponents.clip(max=4 if is_half else 38)
    payload = bytearray(encode_vector(SCHEMA, values.astype(np.float32), encoding))
    layout = list_tensor_layouts(SCHEMA, encoding)[1]
    if layout.scale_offset is not None and generator.random() < 0.3:
        # Zeros are valid with any finite scale.
        data = np.float32(-3e38).tobytes() + bytes(layout.size * layout.dtype.itemsize)
        payload[layout.scale_offset : layout.scale_offset + len(data)] = data
    return bytes(payload)


@pytest.mark.parametrize("exponent", [-41, -36, -3, 0, 20, 36])
@pytest.mark.parametrize("has_roles", [False, True])
@pytest.mark.parametrize("max_block_bytes", [1 << 18, 1 << 30])
def test_totals_equal_those_of_decoded_updates(exponent, has_roles, max_block_bytes, monkeypatch):
    monkeypatch.setattr(payload_sums, "_MAX_BLOCK_BYTES", max_block_bytes)
    generator = np.random.default_rng(exponent + 100)
    encodings = np.repeat(generator.permutation([*Encoding, Encoding.INT16] * 6), 5).tolist()
    payloads = [create_payload(generator, encoding, exponent) for encoding in encodings]
    vectors = np.array(list(map(decode_vector, [SCHEMA] * UPDATE_COUNT, payloads, encodings)))
    weights = generator.standard_normal((3, UPDATE_COUNT))
    if has_roles:
        norms = np.array([compute_role_norms(SCHEMA, vector) for vector in vectors]).T
        fixed_point = quantize_by_role(SCHEMA, weights, norms[0], weights[0], norms[1])
    else:
        fixed_point = quantize_weights(weights, np.array(list(map(compute_payload_norm, vectors))))
    tasks, segments = [], {}
    for sequence, indexes in enumerate(np.split(np.arange(UPDATE_COUNT), [1, 8, 30, 130])):
        segment, offsets = b"", []
        for index in indexes:
            segment += b"\xff" * int(generator.choice([0, 0, 0, 3]))  # An update that is left out.
            offsets.append(len(segment))
            segment += payloads[index]
        segments[extent := Extent("file", sequence, len(segment), 0, ())] = segment
        columns = (
            [encodings[index] for index in indexes],
            fixed_point.update_shifts[indexes].tolist(),
            fixed_point.integers.T[indexes].tolist(),
            fixed_point.buffers.statistic_shifts[indexes].tolist() if has_roles else [],
        )
        tasks.append(SegmentTask(sequence, extent, offsets, *columns))
    del segments[tasks[1].extent]
    vectors[1:8] = 0
    expected = sum_updates(
        vectors, fixed_point.update_shifts, fixed_point.integers, SCHEMA.size, fixed_point.buffers
    )
    totals, unreadable_sequences = sum_segments(SCHEMA, tasks, segments.get)
    assert expected.any() or exponent < -38
    assert np.array_equal(totals, expected.ravel())
    assert unreadable_sequences == [1]
