"""Which form of a model a device downloads, and how it encodes an update."""

from typing import Any, Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedpace.errors import InputError
from fedpace.model.encoding import Encoding, decode_vector, encode_vector, get_tensor_encoding
from fedpace.model.schema import ModelSchema, TensorSpec, Vector
from fedpace.protocol.messages import CheckIn

WeightsKind = Literal["training", "inference"]

_MINIMUM_FLOAT16_MAGNITUDE = 2.0**-17  # 128 steps of a subnormal float16.


class WeightsOffer(NamedTuple):
    """`digest` identifies the float32 weights, and `payload_digest` the bytes at `path`."""

    version: int
    digest: str
    path: str
    encoding: Encoding
    payload_digest: str
    payload_length: int


def create_float32_offer(kind: WeightsKind, version: int, digest: str, length: int) -> WeightsOffer:
    path = f"versions/{version}/{kind}"
    return WeightsOffer(version, digest, path, Encoding.FLOAT32, digest, length)


def select_offer(check_in: CheckIn, kind: WeightsKind | Literal["candidate"]) -> WeightsOffer:
    """Return the shortest form of the weights that `check_in` names."""
    prefix = "" if kind == "training" else f"{kind}_"
    version, digest, encoding, compact_digest, compact_length = (
        getattr(check_in, prefix + name)
        for name in ("version", "digest", "compact_encoding", "compact_digest", "compact_length")
    )
    if version is None or digest is None:
        raise InputError("check_in has no candidate, because it requests no validation")
    offer = create_float32_offer(
        "training" if kind == "training" else "inference", version, digest, check_in.length
    )
    if encoding and compact_digest and compact_length:
        offer = offer._replace(
            encoding=parse_encoding(encoding),
            payload_digest=compact_digest,
            payload_length=compact_length,
        )
    elif check_in.upload_encoding is None and check_in.inference_interval_seconds is None:
        return offer  # The node may lack content-addressed paths.
    return offer._replace(path=f"weights/{version}/{offer.payload_digest}")


def parse_encoding(encoding: Encoding | str) -> Encoding:
    try:
        return Encoding[encoding.upper()] if isinstance(encoding, str) else Encoding(encoding)
    except (KeyError, ValueError):
        names = ", ".join(member.name.lower() for member in Encoding)
        raise InputError(f"encoding must be one of {names}, got {encoding!r}") from None


def needs_schema(encoding: Encoding) -> bool:
    """Whether the layout depends on tensor boundaries."""
    return encoding not in (Encoding.FLOAT32, Encoding.FLOAT16)


def create_flat_schema(value_count: int) -> ModelSchema:
    return ModelSchema((TensorSpec("values", (value_count,)),))


def convert_delta(delta: NDArray[Any]) -> Vector:
    """Return `delta` as flat float32. An integer encoding's scale would underflow in float16."""
    if not np.can_cast(delta.dtype, np.float32, "same_kind"):
        raise InputError(f"delta must hold real numbers, got dtype={delta.dtype}")
    with np.errstate(over="ignore"):
        return delta.astype(np.float32, copy=False).ravel()


def is_below_range(schema: ModelSchema, delta: Vector, encoding: Encoding) -> bool:
    """Return whether even the largest value that `encoding` rounds would keep under seven bits."""
    tensors = zip(schema.tensors, schema.split_vector(delta).values(), strict=True)
    magnitudes = [
        np.abs(values).max()
        for tensor, values in tensors
        if get_tensor_encoding(tensor, encoding) != Encoding.FLOAT32
    ]
    is_float16 = encoding in (Encoding.FLOAT16, Encoding.MIXED_FLOAT16)
    minimum = _MINIMUM_FLOAT16_MAGNITUDE if is_float16 else np.finfo(np.float32).smallest_normal
    return bool(0 < np.max(magnitudes, initial=0) < minimum)


def encode_recommended(
    schema: ModelSchema, delta: Vector, encoding: Encoding
) -> tuple[bytes, Encoding]:
    """Return the payload and its encoding, which is FLOAT32 if `encoding` cannot hold a value."""
    if (
        encoding != Encoding.FLOAT32
        and np.isfinite(delta).all()
        and not is_below_range(schema, delta, encoding)
    ):
        with np.errstate(over="ignore"):
            payload = encode_vector(schema, delta, encoding)
        if np.isfinite(decode_vector(schema, payload, encoding)).all():
            return payload, encoding
    return encode_vector(schema, delta), Encoding.FLOAT32
