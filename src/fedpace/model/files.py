"""Import and export: between a model file and a schema with its flat float32 vector."""

import fnmatch
from collections.abc import Container, Iterable, Mapping
from pathlib import Path
from typing import Any, NamedTuple, cast, get_args

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedpace.errors import InputError
from fedpace.model import containers
from fedpace.model.c_header import format_c_header
from fedpace.model.containers import StoredTensor
from fedpace.model.encoding import round_to_half
from fedpace.model.named_roles import infer_named_roles
from fedpace.model.positional_roles import infer_positional_roles
from fedpace.model.schema import ModelSchema, TensorRole, TensorSpec, Vector, join_tensors

EXPORT_SUFFIXES = (".safetensors", ".npz", ".h")

# safetensors reorders tensors, so an exported file records their order and roles here.
_ROLES_METADATA_KEY = "fedpace.roles"
_ADVICE_BY_SUFFIXES = {
    (".pt", ".pth", ".bin", ".ckpt"): (
        "save a PyTorch model with "
        "safetensors.torch.save_file(model.state_dict(), 'model.safetensors')"
    ),
    (".keras", ".h5", ".hdf5", ".pb"): (
        "save a Keras model with np.savez('model.npz', **{w.path: w.numpy() for w in "
        "model.weights}), or with w.name before Keras 3"
    ),
    (".tflite",): (
        "a TensorFlow Lite (LiteRT) file may hold fused or quantized weights, so save the Keras "
        "model that it was converted from, with np.savez('model.npz', *model.get_weights())"
    ),
    (".onnx",): (
        "save an ONNX model with np.savez('model.npz', **{t.name: onnx.numpy_helper.to_array(t) "
        "for t in model.graph.initializer})"
    ),
    (".msgpack",): (
        "save Flax variables with "
        "np.savez('model.npz', **flax.traverse_util.flatten_dict(variables, sep='/'))"
    ),
}
_GENERAL_ADVICE = "save the model's arrays with np.savez('model.npz', name=array, ...)"


class ModelFile(NamedTuple):
    schema: ModelSchema
    weights: Vector
    metadata: dict[str, str]  # Of a safetensors file, without the keys that an export writes.


def parse_roles(assignments: Iterable[str]) -> dict[str, TensorRole]:
    """Return the `roles` argument of `load_model`, given PATTERN=ROLE strings."""
    roles = {}
    for assignment in assignments:
        pattern, _, role = assignment.rpartition("=")
        pattern, role = pattern.strip(), role.strip().lower()
        if not pattern or role not in get_args(TensorRole):
            raise InputError(
                f"expected PATTERN=ROLE with ROLE one of {', '.join(get_args(TensorRole))}, "
                f"got {assignment!r}"
            )
        roles[pattern] = cast(TensorRole, role)
    return roles


def load_model(
    path: Path | str, roles: Mapping[str, TensorRole] | None = None
) -> tuple[ModelSchema, Vector]:
    """Read a .safetensors or .npz file.

    `roles` maps tensor names or glob patterns to roles that replace the inferred ones. The last
    match applies.
    """
    return read_model_file(Path(path), roles)[:2]


def read_model_file(path: Path, roles: Mapping[str, TensorRole] | None = None) -> ModelFile:
    """Return what `load_model` does, and the file's metadata."""
    try:
        tensors, metadata = _read_tensors(path)
        recorded_roles = _read_recorded_roles(metadata, tensors)
        assigned_roles = dict(recorded_roles)
        for pattern, role in (roles or {}).items():
            names = [pattern] if pattern in tensors else fnmatch.filter(tensors, pattern)
            if not names:
                raise InputError(f"pattern {pattern!r} matches none of {list(tensors)}")
            assigned_roles |= dict.fromkeys(names, role)
        inferred_roles = infer_named_roles(tensors, assigned_roles)
        inferred_roles |= infer_positional_roles(tensors, assigned_roles)
        # The union has the recorded order, and the last operand's values.
        all_roles = recorded_roles | inferred_roles | assigned_roles
        schema = ModelSchema(
            tuple(
                TensorSpec(name, tensors[name].values.shape, role, tensors[name].dtype)
                for name, role in all_roles.items()
            )
        )
        weights = join_tensors(
            [_import_values(tensor, tensors[tensor.name].values) for tensor in schema.tensors]
        )
        kept_keys = [key for key in metadata if not key.startswith("fedpace.")]
        return ModelFile(schema, weights, {key: metadata[key] for key in kept_keys})
    except OSError as error:
        raise InputError(f"cannot read model file {path}: {error.strerror or error}") from None
    except InputError as error:
        raise InputError(f"model file {path}: {error}") from None


def _read_tensors(path: Path) -> tuple[dict[str, StoredTensor], dict[str, str]]:
    suffix = path.suffix.lower()
    if suffix == ".safetensors":
        return containers.read_safetensors(path)
    if suffix == ".npz":
        return containers.read_npz(path), {}
    advice = (text for suffixes, text in _ADVICE_BY_SUFFIXES.items() if suffix in suffixes)
    raise InputError(f"the name must end in .safetensors or .npz; {next(advice, _GENERAL_ADVICE)}")


def _read_recorded_roles(metadata: dict[str, str], names: Container[str]) -> dict[str, TensorRole]:
    try:
        recorded = msgspec.json.decode(
            metadata.get(_ROLES_METADATA_KEY, "{}"), type=dict[str, TensorRole]
        )
    except msgspec.DecodeError as error:
        raise InputError(f"metadata {_ROLES_METADATA_KEY!r} is invalid: {error}") from None
    return {name: role for name, role in recorded.items() if name in names}


def _import_values(tensor: TensorSpec, values: NDArray[Any]) -> Vector:
    with np.errstate(over="ignore", invalid="ignore"):
        converted = values.astype(np.float32)
        if not np.isfinite(converted).all():
            raise InputError(
                f"tensor {tensor.name!r} has a value that is not finite in float32. If it is a "
                "fixed buffer, such as an attention mask, omit it from the file, as PyTorch does "
                "with register_buffer(..., persistent=False), and let the devices create it"
            )
        if values.dtype.kind in "iu" and (converted.astype(values.dtype) != values).any():
            raise InputError(
                f"tensor {tensor.name!r} has an integer that float32 cannot represent; "
                f"every integer up to {2**24} is allowed"
            )
    if tensor.role == "variance" and (converted < 0).any():
        raise InputError(f"tensor {tensor.name!r} has role='variance' and a negative value")
    return converted


def validate_export_path(path: Path) -> None:
    if path.suffix.lower() not in EXPORT_SUFFIXES:
        raise InputError(f"the output name must end in {', '.join(EXPORT_SUFFIXES)}, got {path}")


def save_model(
    path: Path | str,
    schema: ModelSchema,
    weights: Vector,
    *,
    version: int = 0,
    metadata: Mapping[str, str] | None = None,
) -> None:
    """Write a .safetensors or .npz file in the original dtypes, or a float32 C header (.h).

    Only a safetensors file has `metadata`.
    """
    path = Path(path)
    validate_export_path(path)
    if weights.shape != (schema.size,):
        raise InputError(f"weights has shape={weights.shape}, expected ({schema.size},)")
    if path.suffix.lower() == ".h":
        content = format_c_header(schema, weights, version).encode()
    else:
        views = schema.split_vector(weights)
        tensors = {
            tensor.name: StoredTensor(tensor.dtype, _export_values(tensor, views[tensor.name]))
            for tensor in schema.tensors
        }
        if path.suffix.lower() == ".npz":
            content = containers.encode_npz(tensors)
        else:
            roles = msgspec.json.encode({tensor.name: tensor.role for tensor in schema.tensors})
            own_metadata = {_ROLES_METADATA_KEY: roles.decode(), "fedpace.version": str(version)}
            # transformers takes a file without metadata as "pt", but refuses one without `format`.
            content = containers.encode_safetensors(
                tensors, {"format": "pt", **(metadata or {}), **own_metadata}
            )
    try:
        path.write_bytes(content)
    except OSError as error:
        raise InputError(f"cannot write model file {path}: {error.strerror}") from None


def _export_values(tensor: TensorSpec, values: Vector) -> NDArray[Any]:
    flat = values.ravel()
    converted: NDArray[Any]
    with np.errstate(over="ignore", invalid="ignore"):
        if tensor.dtype == "bfloat16":
            converted = round_to_half(flat, tensor.dtype)
            is_in_range = np.isfinite(converted).all()
        elif "float" in tensor.dtype:
            converted = flat.astype(tensor.dtype)
            is_in_range = np.isfinite(converted).all()
        else:
            converted = np.rint(flat).astype(tensor.dtype)
            is_in_range = (converted == np.rint(flat)).all()
    if not is_in_range:
        raise InputError(
            f"tensor {tensor.name!r} has values from {flat.min()} to {flat.max()}, "
            f"which dtype={tensor.dtype} cannot represent"
        )
    return converted.reshape(tensor.shape)
