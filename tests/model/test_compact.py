import numpy as np
import pytest

from fedpace.model.compact import get_upload_encoding, round_weights
from fedpace.model.encoding import Encoding, round_vector
from fedpace.model.schema import ModelSchema, TensorSpec

SCHEMA = ModelSchema((TensorSpec("kernel", (32,)), TensorSpec("bias", (32,))))
VALUES = np.random.default_rng(0).standard_normal(64).astype(np.float32)


def scale_bias(factor):
    return VALUES * np.repeat(np.float32([1, factor]), 32)


def test_weights_are_rounded_only_within_the_tolerance():
    error = np.linalg.norm(VALUES.astype(np.float16) - VALUES)
    assert round_weights(SCHEMA, VALUES, 1.01 * error).payload == VALUES.astype("<f2").tobytes()
    assert round_weights(SCHEMA, VALUES, 0.99 * error) is None


@pytest.mark.parametrize("factor", [1e-6, 1e5])
def test_tensor_outside_the_range_of_float16_is_not_rounded(factor):
    assert round_weights(SCHEMA, scale_bias(factor), 1e30) is None


@pytest.mark.parametrize("factor", [1e-30, 1e30])
def test_upload_keeps_each_tensor_at_its_own_scale(factor):
    decoded = round_vector(SCHEMA, scale_bias(factor), get_upload_encoding(SCHEMA, "int16"))
    np.testing.assert_allclose(decoded[:32], VALUES[:32], atol=1e-4)
    np.testing.assert_allclose(decoded[32:] / factor, VALUES[32:], atol=1e-4)


def test_model_of_scalars_is_uploaded_in_float32():
    assert get_upload_encoding(ModelSchema((TensorSpec("gain", ()),)), "int8") == Encoding.FLOAT32
