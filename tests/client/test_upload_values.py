"""A client uploads the change that training produced, whatever its dtype and magnitude."""

from types import SimpleNamespace

import numpy as np
import pytest

from fedpace.client.device import AsyncDeviceClient, Model
from fedpace.client.flower import _Adapter
from fedpace.client.job import Job, TrainingResult
from fedpace.errors import InputError
from fedpace.model.encoding import HALF_DTYPES, Encoding, decode_vector, round_to_half
from fedpace.model.schema import ModelSchema, TensorSpec

SCHEMA = ModelSchema(
    (TensorSpec("weight", (4,), dtype="float16"), TensorSpec("mean", (2,), "statistic"))
)
DIRECTION = np.array([1, -1, 0.5, 0, 1, -0.25])
BASE_WEIGHTS = np.full(SCHEMA.size, 1.0003, np.float32)  # float16 rounds this to 1.


async def upload_delta(delta, recommended_encoding, **options):
    """Return the values that a node would decode."""

    async def decode_payload(_, payload, *, encoding, **__):
        return decode_vector(SCHEMA, payload, encoding)

    client = AsyncDeviceClient("http://localhost", "model", "meter", "secret", schema=SCHEMA)
    client.upload_payload = decode_payload
    base = Model(0, "", BASE_WEIGHTS, recommended_encoding.name.lower())
    return await client.upload_update(base, delta, sample_count=1, **options)


@pytest.mark.parametrize("encoding", list(Encoding), ids=lambda encoding: encoding.name)
@pytest.mark.parametrize("dtype", ["float16", "float32", "float64", ">f4"])
async def test_float_delta_survives_the_recommended_encoding(dtype, encoding):
    for magnitude in (0, 1e-42, 1e-30, 1e-8, 5e-4, 1, 6e4, 1e30, 3.4e38, 1e300, np.inf, np.nan):
        with np.errstate(all="ignore"):
            delta = (magnitude * DIRECTION).astype(dtype)
            expected = delta.astype(np.float32).astype(np.float64)
        values = await upload_delta(delta, encoding)
        if np.isfinite(expected).all():
            assert np.abs(values - expected).max() <= np.abs(expected).max() / 200, magnitude
        else:
            assert not np.isfinite(values).all(), magnitude


@pytest.mark.parametrize("encoding", list(Encoding), ids=lambda encoding: encoding.name)
async def test_integer_delta_survives_the_recommended_encoding(encoding):
    delta = np.array([-128, 0, 0, 1, 0, 5], np.int8)
    np.testing.assert_allclose(await upload_delta(delta, encoding), delta, atol=0.51)


async def test_delta_that_cannot_be_sent_is_an_error():
    with pytest.raises(InputError, match="underflows encoding=float16"):
        await upload_delta(1e-8 * DIRECTION, Encoding.FLOAT32, encoding="float16")
    with pytest.raises(InputError, match="dtype=complex128"):
        await upload_delta(1j * DIRECTION, Encoding.FLOAT32)


def test_half_precision_network_without_a_change_has_no_delta():
    tensors = SCHEMA.split_vector(BASE_WEIGHTS.astype(np.float16))
    assert not TrainingResult(tensors).compute_delta(SCHEMA, BASE_WEIGHTS).any()


@pytest.mark.external
def test_pytorch_bfloat16_result_has_only_its_own_change():
    import torch

    network = torch.tensor(BASE_WEIGHTS, dtype=torch.bfloat16) + 0.5
    result = TrainingResult({"weight": network[:4], "mean": network[4:]})
    network += 1
    np.testing.assert_array_equal(result.compute_delta(SCHEMA, BASE_WEIGHTS), 0.5)


def test_result_is_unaffected_by_the_next_job_on_the_same_network():
    network = BASE_WEIGHTS.copy()
    result = TrainingResult(SCHEMA.split_vector(network))
    network += 1
    assert not result.compute_delta(SCHEMA, BASE_WEIGHTS).any()


def test_tensor_without_a_numpy_form_names_the_remedy():
    class Bfloat16Tensor:
        def __array__(self, *_, **__):
            raise TypeError("Got unsupported ScalarType BFloat16")

    with pytest.raises(InputError, match=r"'weight'.*BFloat16.*float32"):
        TrainingResult({"weight": Bfloat16Tensor()}).compute_delta(SCHEMA, BASE_WEIGHTS)


def test_flower_update_of_a_float16_model_has_no_rounding_error():
    flower_client = SimpleNamespace(
        get_parameters=lambda _: [],
        fit=lambda arrays, _: ([array.astype(np.float32) + 2e-4 for array in arrays], 1, {}),
    )
    adapter = _Adapter(flower_client, SCHEMA, {}, None, None)
    result = adapter.train(Job(SCHEMA.split_vector(BASE_WEIGHTS.copy()), 0))
    np.testing.assert_allclose(result.compute_delta(SCHEMA, BASE_WEIGHTS), 2e-4, rtol=1e-3)


def test_half_precision_network_that_returns_float32_has_no_delta():
    tensors = SCHEMA.split_vector(BASE_WEIGHTS.astype(np.float16).astype(np.float32))
    assert not TrainingResult(tensors).compute_delta(SCHEMA, BASE_WEIGHTS).any()


@pytest.mark.parametrize("result_dtype", ["float32", "float64"])
@pytest.mark.parametrize("is_in_schema", [False, True])
@pytest.mark.parametrize("dtype", HALF_DTYPES)
def test_widened_result_has_only_its_own_change(dtype, is_in_schema, result_dtype):
    schema = ModelSchema(
        (TensorSpec("weight", (200,), dtype=dtype if is_in_schema else "float32"),)
    )
    base, step = np.random.default_rng(0).normal(size=(2, 200)).astype(np.float32)
    start = round_to_half(base, dtype)
    trained = round_to_half(start + step / 1000, dtype)
    result = TrainingResult({"weight": trained.astype(result_dtype)})
    np.testing.assert_array_equal(result.compute_delta(schema, base), trained - start)


@pytest.mark.parametrize("dtype", [*HALF_DTYPES, "float32"])
def test_float32_training_is_compared_with_the_exact_base(dtype):
    schema = ModelSchema((TensorSpec("weight", (200,), dtype=dtype),))
    base, step = np.random.default_rng(0).normal(size=(2, 200)).astype(np.float32)
    results = [base, base + step / 1000] + [np.zeros_like(base)] * (dtype == "float32")
    for trained in results:
        delta = TrainingResult({"weight": trained}).compute_delta(schema, base)
        np.testing.assert_array_equal(delta, trained - base)


@pytest.mark.parametrize("schema_dtype", ["float32", *HALF_DTYPES])
@pytest.mark.parametrize("dtype", HALF_DTYPES)
def test_network_shows_the_dtype_of_a_tensor_whose_values_all_changed(dtype, schema_dtype):
    shapes = {"weight": (100,), "bias": (2,)}
    schema = ModelSchema(
        tuple(TensorSpec(name, shape, dtype=schema_dtype) for name, shape in shapes.items())
    )
    base = np.random.default_rng(0).uniform(1, 1.4, schema.size).astype(np.float32)
    expected_delta = np.float32([0] * 100 + [0.5] * 2)
    tensors = schema.split_vector(round_to_half(base, dtype) + expected_delta)
    delta = TrainingResult(tensors).compute_delta(schema, base)
    np.testing.assert_array_equal(delta, expected_delta)


def test_frozen_layer_shows_a_half_dtype_that_is_neither_the_file_nor_the_majority():
    schema = ModelSchema(
        (TensorSpec("frozen", (20,), dtype="float16"), TensorSpec("head", (30,), dtype="float16"))
    )
    base = np.random.default_rng(0).normal(size=50).astype(np.float16).astype(np.float32)
    result = TrainingResult(
        {"frozen": round_to_half(base[:20], "bfloat16"), "head": base[20:] + 0.01}
    )
    assert not result.compute_delta(schema, base)[:20].any()
