import math
import struct

import numpy as np
import pytest

from fedpace.errors import InputError
from fedpace.model.encoding import (
    Encoding,
    compute_payload_norm,
    decode_vector,
    encode_vector,
    get_payload_length,
)
from fedpace.model.schema import ModelSchema, TensorSpec

SCHEMA = ModelSchema((TensorSpec("kernel", (1, 2)), TensorSpec("bias", ())))
VECTOR = np.float32([63.5, -1.0, 0.0])


@pytest.mark.parametrize(
    ("encoding", "expected"),
    [
        (Encoding.FLOAT32, struct.pack("<3f", 63.5, -1, 0)),
        (Encoding.FLOAT16, struct.pack("<3e", 63.5, -1, 0)),
        (Encoding.INT8, struct.pack("<fbbfb", 0.5, 127, -2, 0, 0)),
    ],
)
def test_encoding_has_the_documented_bytes(encoding, expected):
    assert encode_vector(SCHEMA, VECTOR, encoding) == expected
    assert get_payload_length(SCHEMA, encoding) == len(expected)
    assert decode_vector(SCHEMA, expected, encoding).tolist() == VECTOR.tolist()


@pytest.mark.parametrize(
    ("encoding", "expected"),
    [
        (Encoding.MIXED_FLOAT16, struct.pack("<2e2fe", 63.5, -1, 2**-40, 2**40, 0)),
        (Encoding.MIXED_INT8, struct.pack("<fbb2ffb", 0.5, 127, -2, 2**-40, 2**40, 0, 0)),
    ],
)
def test_mixed_encoding_keeps_running_statistics_in_float32(encoding, expected):
    kernel, bias = SCHEMA.tensors
    schema = ModelSchema((kernel, TensorSpec("variance", (2,), "variance"), bias))
    vector = np.float32([63.5, -1, 2**-40, 2**40, 0])
    assert encode_vector(schema, vector, encoding) == expected
    assert get_payload_length(schema, encoding) == len(expected)
    assert decode_vector(schema, expected, encoding).tolist() == vector.tolist()


@pytest.mark.parametrize("value", [1e-25, 1e18, 3e38])
def test_norm_of_extreme_finite_values_is_finite_and_positive(value):
    assert compute_payload_norm(np.full(4, value, np.float32)) == pytest.approx(
        2 * value, rel=1e-6, abs=0
    )


@pytest.mark.parametrize("value", [math.nan, math.inf, -math.inf])
def test_norm_reveals_a_non_finite_value(value):
    assert not math.isfinite(compute_payload_norm(np.float32([1, value])))


def test_schema_refuses_repeated_names():
    with pytest.raises(InputError, match="unique"):
        ModelSchema((TensorSpec("bias", (1,)), TensorSpec("bias", (2,))))


def test_int16_has_the_documented_bytes():
    vector, expected = (
        np.float32([32767 / 4, -0.5, 0]),
        struct.pack("<fhhfh", 0.25, 32767, -2, 0, 0),
    )
    assert encode_vector(SCHEMA, vector, Encoding.INT16) == expected
    assert decode_vector(SCHEMA, expected, Encoding.INT16).tolist() == vector.tolist()
