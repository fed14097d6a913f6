"""Named arrays in safetensors and .npz files."""

import io
import zipfile
from collections.abc import Mapping
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import safetensors
from numpy.typing import NDArray

from fedpace.errors import InputError

# Uncompressed. A device model is 200 KB; this allows 250 million float32 values.
MAX_MODEL_FILE_BYTES = 1 << 30

_DTYPE_BY_SAFETENSORS_CODE = {
    "BOOL": "bool",
    "BF16": "bfloat16",
    **{f"F{bit_count}": f"float{bit_count}" for bit_count in (16, 32, 64)},
    **{f"I{bit_count}": f"int{bit_count}" for bit_count in (8, 16, 32, 64)},
    **{f"U{bit_count}": f"uint{bit_count}" for bit_count in (8, 16, 32, 64)},
}


class StoredTensor(NamedTuple):
    """NumPy has no bfloat16, so for that `dtype` the values are float32."""

    dtype: str
    values: NDArray[Any]


def read_safetensors(path: Path) -> tuple[dict[str, StoredTensor], dict[str, str]]:
    """Return the tensors in the order of their names, and the file's metadata."""
    _validate_size(path.stat().st_size)
    try:
        entries = dict(safetensors.deserialize(path.read_bytes()))  # type: ignore[no-untyped-call]
        with safetensors.safe_open(path, "numpy") as file:
            metadata = file.metadata() or {}
        return {name: _decode_entry(name, entries[name]) for name in sorted(entries)}, metadata
    except (safetensors.SafetensorError, ValueError) as error:
        raise InputError(f"not a valid safetensors file: {error}") from None


def _decode_entry(name: str, entry: Mapping[str, Any]) -> StoredTensor:
    dtype = _DTYPE_BY_SAFETENSORS_CODE.get(entry["dtype"], entry["dtype"])
    _validate_dtype(name, dtype)
    values: NDArray[Any]
    if dtype == "bfloat16":
        values = (np.frombuffer(entry["data"], "<u2").astype(np.uint32) << 16).view(np.float32)
    else:
        values = np.frombuffer(entry["data"], np.dtype(dtype).newbyteorder("<"))
    return StoredTensor(dtype, values.reshape(entry["shape"]))


def encode_safetensors(tensors: Mapping[str, StoredTensor], metadata: dict[str, str]) -> bytes:
    # The specifications hold raw pointers; `arrays` keeps their memory alive.
    arrays = {name: _encode_values(tensor) for name, tensor in tensors.items()}
    specifications = {
        name: safetensors.TensorSpec(
            dtype=tensor.dtype,
            shape=tensor.values.shape,
            data_ptr=arrays[name].ctypes.data,
            data_len=arrays[name].nbytes,
        )
        for name, tensor in tensors.items()
    }
    return safetensors.serialize(specifications, metadata)


def _encode_values(tensor: StoredTensor) -> NDArray[Any]:
    if tensor.dtype == "bfloat16":
        return (tensor.values.ravel().view(np.uint32) >> 16).astype("<u2")
    return np.ascontiguousarray(tensor.values, tensor.values.dtype.newbyteorder("<"))


def read_npz(path: Path) -> dict[str, StoredTensor]:
    """Return the tensors in the order of the archive. Pickled objects are refused."""
    with path.open("rb") as file:
        try:
            with zipfile.ZipFile(file) as archive:
                _validate_size(sum(member.file_size for member in archive.infolist()))
                arrays = {
                    name.removesuffix(".npy"): np.lib.format.read_array(archive.open(name))
                    for name in archive.namelist()
                }
        except InputError:
            raise
        # On damaged input, zipfile, its decompressors and NumPy's header parser raise more than
        # ten unrelated exception types.
        except Exception as error:
            if "allow_pickle" in str(error):
                raise InputError(
                    "it holds pickled objects, which can run code when they are loaded; save "
                    "plain arrays with np.savez(path, *arrays), where Flower's "
                    "parameters_to_ndarrays(parameters) returns the arrays"
                ) from None
            raise InputError(f"not a valid .npz file of numeric arrays: {error}") from None
    for name, values in arrays.items():
        _validate_dtype(name, values.dtype.name)
    return {name: StoredTensor(values.dtype.name, values) for name, values in arrays.items()}


def encode_npz(tensors: Mapping[str, StoredTensor]) -> bytes:
    # Not np.savez, which takes tensors named "file" or "allow_pickle" for its own parameters.
    buffer = io.BytesIO()
    with zipfile.ZipFile(buffer, "w") as archive:
        for name, tensor in tensors.items():
            with archive.open(zipfile.ZipInfo(f"{name}.npy"), "w") as member:
                np.lib.format.write_array(member, tensor.values)
    return buffer.getvalue()


def _validate_size(byte_count: int) -> None:
    if byte_count > MAX_MODEL_FILE_BYTES:
        raise InputError(f"{byte_count} bytes exceed the limit of {MAX_MODEL_FILE_BYTES}")


def _validate_dtype(name: str, dtype: str) -> None:
    if dtype not in _DTYPE_BY_SAFETENSORS_CODE.values():
        raise InputError(
            f"tensor {name!r} has dtype={dtype}; the supported dtypes are "
            + ", ".join(_DTYPE_BY_SAFETENSORS_CODE.values())
        )
