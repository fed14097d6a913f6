"""Import and export of model files."""

import contextlib
import json
import shutil
import struct
import subprocess
import zipfile

import numpy as np
import pytest
import safetensors.numpy
from hypothesis import given, settings
from hypothesis import strategies as st

from fedpace.errors import InputError
from fedpace.model import containers
from fedpace.model.encoding import compute_digest
from fedpace.model.files import load_model, parse_roles, read_model_file, save_model
from fedpace.model.named_roles import infer_role
from fedpace.model.schema import ModelSchema, TensorSpec

ARRAYS = {
    "linear.weight": np.array([[1, 2, 3], [4, 5, 6]], np.float32),
    "linear.bias": np.array([0.5, -0.25], np.float16),
    "norm.running_mean": np.array([0.125, 8], np.float64),
    "norm.running_var": np.array([1, 2], np.float32),
    "norm.num_batches_tracked": np.array(7, np.int64),
    "mask": np.array([True, False]),
}
SUFFIXES = [".npz", ".safetensors"]


def write_arrays(path, arrays):
    if path.suffix.lower() == ".npz":
        with path.open("wb") as file:
            np.savez_compressed(file, **arrays)
    else:
        safetensors.numpy.save_file(arrays, path)
    return path


def read_arrays(path):
    return dict(np.load(path)) if path.suffix == ".npz" else safetensors.numpy.load_file(path)


def write_raw_safetensors(path, code, shape, data):
    header = json.dumps({"w": {"dtype": code, "shape": shape, "data_offsets": [0, len(data)]}})
    path.write_bytes(struct.pack("<Q", len(header)) + header.encode() + data)
    return path


@pytest.mark.parametrize("input_suffix", [*SUFFIXES, ".NPZ"])
@pytest.mark.parametrize("output_suffix", SUFFIXES)
def test_export_restores_names_shapes_dtypes_and_values(tmp_path, input_suffix, output_suffix):
    schema, weights = load_model(write_arrays(tmp_path / f"in{input_suffix}", ARRAYS))
    output_path = tmp_path / f"out{output_suffix}"
    save_model(output_path, schema, weights)
    exported = read_arrays(output_path)
    assert exported.keys() == ARRAYS.keys()
    for name, expected in ARRAYS.items():
        np.testing.assert_array_equal(exported[name], expected, strict=True)
    reloaded_schema, reloaded_weights = load_model(output_path)
    assert reloaded_schema == schema
    assert reloaded_weights.tobytes() == weights.tobytes()


def test_big_endian_column_major_array_becomes_row_major(tmp_path):
    array = np.asfortranarray(np.array([[1, 2], [3, 4]], ">f4"))
    schema, weights = load_model(write_arrays(tmp_path / "model.npz", {"w": array}))
    assert weights.tolist() == [1, 2, 3, 4]
    assert schema.tensors == (TensorSpec("w", (2, 2)),)


@pytest.mark.parametrize(
    ("name", "dtype", "expected_role"),
    [
        ("features.1.running_mean", "float32", "statistic"),
        ("running_var", "float16", "variance"),
        ("batch_normalization/moving_variance:0", "float32", "variance"),
        ("BatchNorm/Moving_Mean", "bfloat16", "statistic"),
        ("batch_stats/BatchNorm_0/var", "float32", "variance"),
        ("encoder.mean", "float32", "parameter"),
        ("running_mean.weight", "float32", "parameter"),
        ("bn1_running_var", "float32", "variance"),
        ("bn1-moving_mean", "float32", "statistic"),
        ("batch_stats_bn1_var", "float32", "variance"),
        ("bn1_running_var_scale", "float32", "parameter"),
        ("position_ids", "int64", "constant"),
        ("mask", "bool", "constant"),
    ],
)
def test_role_is_inferred_from_name_and_dtype(name, dtype, expected_role):
    assert infer_role(name, dtype) == expected_role


def test_overridden_roles_survive_a_safetensors_export(tmp_path):
    roles = parse_roles(["linear.* = Constant", "linear.bias=parameter"])
    schema, weights = load_model(write_arrays(tmp_path / "in.npz", ARRAYS), roles)
    assert [tensor.role for tensor in schema.tensors[:3]] == ["constant", "parameter", "statistic"]
    save_model(tmp_path / "out.safetensors", schema, weights)
    assert load_model(tmp_path / "out.safetensors")[0] == schema


def test_unknown_role_or_unmatched_pattern_is_refused(tmp_path):
    with pytest.raises(InputError, match="got 'w=frozen'"):
        parse_roles(["w=frozen"])
    with pytest.raises(InputError, match=r"pattern 'head\*' matches none"):
        load_model(write_arrays(tmp_path / "in.npz", ARRAYS), {"head*": "constant"})


def test_bfloat16_is_imported_exactly_and_rounded_to_even_on_export(tmp_path):
    path = write_raw_safetensors(tmp_path / "m.safetensors", "BF16", [2], b"\x80\x3f\x20\xc0")
    schema, weights = load_model(path)
    assert weights.tolist() == [1.0, -2.5]
    # The spacing of bfloat16 above 1 is 2**-7, so both values are ties.
    save_model(path, schema, np.array([1 + 2**-8, 1 + 3 * 2**-8], np.float32))
    assert load_model(path)[0] == schema
    assert load_model(path)[1].tolist() == [1.0, 1 + 2**-6]


@pytest.mark.parametrize(
    ("arrays", "message"),
    [
        ({"w": np.array([np.nan])}, "'w' has a value that is not finite"),
        ({"w": np.ones(1), "mask": np.array([0, -np.inf])}, "'mask' .* omit it from the file"),
        ({"w": np.array([1e300])}, "'w' has a value that is not finite"),
        ({"w": np.ones(1), "count": np.array(2**24 + 1)}, "'count' has an integer"),
        ({"w": np.ones(1), "running_var": -np.ones(1)}, "negative value"),
        ({"w": np.ones(1, np.complex64)}, "dtype=complex64"),
        ({"w": np.array([{}], object)}, r"pickled objects.* np\.savez"),
        ({"w": np.ones((0, 3))}, "'w' is empty"),
        ({"count": np.array(1)}, "at least one tensor with role='parameter'"),
        ({}, "at least one tensor"),
    ],
)
def test_unusable_tensors_are_refused_with_the_cause(tmp_path, arrays, message):
    with pytest.raises(InputError, match=message):
        load_model(write_arrays(tmp_path / "model.npz", arrays))


def test_unusable_files_are_refused_with_the_cause(tmp_path, monkeypatch):
    with pytest.raises(InputError, match="No such file"):
        load_model(tmp_path / "missing.npz")
    with pytest.raises(InputError, match=r"safetensors\.torch\.save_file"):
        load_model(tmp_path / "model.pt")
    with pytest.raises(InputError, match="dtype=F8_E4M3"):
        load_model(write_raw_safetensors(tmp_path / "m.safetensors", "F8_E4M3", [1], b"\0"))
    monkeypatch.setattr(containers, "MAX_MODEL_FILE_BYTES", 1000)
    compressed_path = write_arrays(tmp_path / "large.npz", {"w": np.zeros(1000)})
    assert compressed_path.stat().st_size < 1000
    with pytest.raises(InputError, match="exceed the limit of 1000"):
        load_model(compressed_path)


@pytest.mark.parametrize(("dtype", "value"), [("float16", 1e5), ("uint8", -1), ("bool", 2)])
def test_export_refuses_values_outside_the_original_dtype(tmp_path, dtype, value):
    schema = ModelSchema((TensorSpec("w", (1,), dtype=dtype),))
    with pytest.raises(InputError, match=f"dtype={dtype} cannot represent"):
        save_model(tmp_path / "out.npz", schema, np.array([value], np.float32))


@pytest.mark.parametrize("target", [*SUFFIXES, ".npy"])
@settings(max_examples=300, deadline=None, derandomize=True)
@given(data=st.data())
def test_damaged_file_loads_or_raises_input_error(tmp_path_factory, target, data):
    path = tmp_path_factory.getbasetemp() / f"damaged{target}".replace(".npy", ".npz")
    content = bytearray(write_arrays(path, ARRAYS).read_bytes())
    if target == ".npy":  # Inside a valid archive, so that the CRC does not hide the parser.
        content = bytearray(zipfile.Path(path, "linear.weight.npy").read_bytes())
    for _ in range(data.draw(st.integers(1, 3))):
        index = data.draw(st.integers(0, len(content)))
        replacement = data.draw(st.binary(max_size=2) | st.sampled_from([b"9", b"-", b"0,"]))
        content[index : index + data.draw(st.sampled_from([len(replacement), 1000]))] = replacement
    path.write_bytes(content)
    if target == ".npy":
        with zipfile.ZipFile(path, "w") as archive:
            archive.writestr("w.npy", bytes(content))
    with contextlib.suppress(InputError):
        schema, weights = load_model(path)
        assert weights.shape == (schema.size,)
        assert np.isfinite(weights).all()


@pytest.mark.external
def test_compiled_c_header_has_the_exact_weights_and_names(tmp_path):
    name = 'a"b\\c */ ??/ é\n1'
    schema = ModelSchema((TensorSpec(name, (2, 3)), TensorSpec("count", (), "constant")))
    weights = np.array([0.1, -0.0, 1e-45, 3.4e38, 1, 0, 1 + 2**-8], np.float32)
    save_model(tmp_path / "model.h", schema, weights, version=2**40)
    (tmp_path / "main.c").write_text(
        '#include <stdio.h>\n#include "model.h"\nint main(void) {\n'
        "fwrite(fedpace_model_weights, sizeof fedpace_model_weights, 1, stdout);\n"
        'printf("%s %s %u %.0f", fedpace_model_tensors[0].name, FEDPACE_MODEL_DIGEST,\n'
        "(unsigned)fedpace_model_tensors[1].offset, (double)FEDPACE_MODEL_VERSION);\n}\n"
    )
    compiler = shutil.which("cc") or pytest.fail("this test needs a C compiler named cc")
    flags = ["-std=c99", "-pedantic", "-Wall", "-Werror"]
    subprocess.run([compiler, *flags, "main.c", "-o", "main"], cwd=tmp_path, check=True)
    text = f"{name} {compute_digest(weights.tobytes()).hex()} 6 {2**40}"
    assert subprocess.check_output(tmp_path / "main") == weights.tobytes() + text.encode()


MATRIX, SIGNED, ONES = np.ones((2, 2)), np.array([0.5, -0.5]), np.ones(2)


@pytest.mark.parametrize(("suffix", "prefix"), [(".npz", "arr_"), (".safetensors", "")])
def test_positional_pytorch_statistics_get_their_roles(tmp_path, suffix, prefix):
    affine_layer = [MATRIX, SIGNED, ONES, SIGNED, SIGNED, ONES, np.array(3)]
    arrays = [*affine_layer, MATRIX, SIGNED, ONES, np.array(3), MATRIX, SIGNED]
    named_arrays = {f"{prefix}{index}": array for index, array in enumerate(arrays)}
    schema, _ = load_model(write_arrays(tmp_path / f"model{suffix}", named_arrays))
    roles = {tensor.name: tensor.role for tensor in schema.tensors}
    statistics = ["statistic", "variance", "constant"]
    expected = [*4 * ["parameter"], *statistics, "parameter", *statistics, *2 * ["parameter"]]
    assert [roles[name] for name in named_arrays] == expected


def test_positional_keras_statistics_need_explicit_roles(tmp_path):
    np.savez(path := tmp_path / "model.npz", MATRIX, SIGNED, ONES, SIGNED, ONES, ONES, MATRIX)
    with pytest.raises(InputError, match="--role arr_4=statistic --role arr_5=variance"):
        load_model(path)
    schema, _ = load_model(path, {"arr_4": "statistic", "arr_5": "variance"})
    assert [tensor.role for tensor in schema.tensors[4:6]] == ["statistic", "variance"]
    assert len(load_model(path, {"arr_5": "parameter"})[0].parameter_shapes) == 7


def test_positional_layer_normalization_stays_trainable(tmp_path):
    np.savez(path := tmp_path / "model.npz", MATRIX, SIGNED, ONES, 0 * ONES, MATRIX, SIGNED)
    assert len(load_model(path)[0].parameter_shapes) == 6


@pytest.mark.parametrize(
    ("suffix", "advice"),
    [(".tflite", "LiteRT"), (".H5", "Keras"), (".onnx", "ONNX"), (".x", "savez")],
)
def test_other_format_is_refused_with_advice_for_it(tmp_path, suffix, advice):
    with pytest.raises(InputError, match=advice):
        load_model(tmp_path / f"model{suffix}")


@pytest.mark.parametrize("metadata", [None, {"format": "flax", "license": "mit"}])
def test_export_keeps_metadata_and_always_has_a_format(tmp_path, metadata):
    safetensors.numpy.save_file(ARRAYS, path := tmp_path / "model.safetensors", metadata)
    model = read_model_file(path)
    save_model(path, model.schema, model.weights, metadata=model.metadata)
    assert read_model_file(path).metadata == (metadata or {"format": "pt"})


def test_adjacent_positional_statistics_are_all_named(tmp_path):
    layer = [MATRIX, SIGNED, ONES, SIGNED]
    np.savez(path := tmp_path / "model.npz", *layer, *layer, SIGNED, ONES, SIGNED, ONES)
    roles = {"arr_10": "statistic", "arr_11": "variance"}
    for assigned_roles in ({}, roles):
        with pytest.raises(InputError, match="pass --role arr_8=statistic --role arr_9=variance"):
            load_model(path, assigned_roles)
    schema, _ = load_model(path, roles | {"arr_8": "statistic", "arr_9": "variance"})
    assert len(schema.parameter_shapes) == 8


def create_layer(pattern, **arrays):
    return {"dense.kernel": MATRIX} | {pattern.format(key): array for key, array in arrays.items()}


@pytest.mark.parametrize(
    "arrays",
    [
        create_layer("norm/{}", bias=SIGNED, scale=ONES, mean=SIGNED, var=ONES),
        create_layer("layers.0.{}.value", bias=SIGNED, mean=SIGNED, var=ONES),
        create_layer("normalization/{}:0", count=np.array(0), mean=SIGNED, variance=ONES),
        create_layer("norm/{}", gamma=ONES, beta=SIGNED, moving_mean=SIGNED, moving_variance=ONES),
        create_layer("norm.{}", weight=ONES, bias=SIGNED, running_mean=SIGNED, running_var=ONES),
    ],
    ids=["nnx", "nnx_without_scale", "keras_normalization", "keras", "pytorch"],
)
def test_normalization_layers_of_the_frameworks_need_no_roles(tmp_path, arrays):
    schema, _ = load_model(write_arrays(tmp_path / "model.npz", arrays))
    assert [tensor.role for tensor in schema.tensors[-2:]] == ["statistic", "variance"]


@pytest.mark.parametrize(
    "arrays",
    [
        create_layer("norm/{}", mean=SIGNED, var=ONES),
        create_layer("norm.{}", weight=ONES, bias=SIGNED, _mean=SIGNED, _variance=ONES),
        create_layer("norm.{}", weight=ONES, bias=SIGNED, mu=SIGNED, sigma2=ONES),
        create_layer("norm_{}", gamma=ONES, beta=SIGNED, m=SIGNED, v=ONES),
        create_layer("norm.{}", rollingMean=SIGNED, runningStd=ONES),
        create_layer("norm/~/{}/average", mean_ema=0 * ONES, var_ema=0 * ONES),
    ],
    ids=["bare", "paddle", "symbols", "flat", "camel_case", "haiku"],
)
def test_possible_statistics_need_explicit_roles(tmp_path, arrays):
    path, (*_, mean, variance) = write_arrays(tmp_path / "model.npz", arrays), arrays
    with pytest.raises(InputError, match=f"--role '?{mean}=ROLE'? --role '?{variance}=ROLE"):
        load_model(path)
    schema, _ = load_model(path, {mean: "statistic", variance: "variance"})
    assert [tensor.role for tensor in schema.tensors[-2:]] == ["statistic", "variance"]
    assert len(load_model(path, {"*": "parameter"})[0].parameter_shapes) == len(arrays)


@pytest.mark.parametrize(
    "arrays",
    [
        create_layer("fc_var.{}", weight=MATRIX, bias=0 * ONES),
        create_layer("posterior.{}", mean=SIGNED, log_var=0 * ONES),
        create_layer("input.{}", mean=ONES, std=ONES),
        create_layer("lstm.{}", bias_ih=ONES, bias_hh=ONES, weight_ih=MATRIX, weight_hh=MATRIX),
        create_layer("ema.{}", cls_token=ONES),
    ],
)
def test_ordinary_parameters_need_no_roles(tmp_path, arrays):
    schema, _ = load_model(write_arrays(tmp_path / "model.npz", arrays))
    assert len(schema.parameter_shapes) == len(arrays)
