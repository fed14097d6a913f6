"""The encodings that check-in offers, and the test of whether float16 suits a set of weights.

The coordinator keeps and updates float32 weights, so an update below the rounding error still
accumulates. Rounding moves only the point at which a device trains or predicts.
"""

from functools import partial
from typing import NamedTuple

import numpy as np

from fedpace.model.encoding import (
    Encoding,
    compute_payload_norm,
    decode_vector,
    encode_vector,
    get_payload_length,
)
from fedpace.model.schema import ModelSchema, Vector

# A normal float16 is within 2^-11 of its value. A larger error means underflow or overflow.
MAX_RELATIVE_ERROR = 2.0**-11
EXACT_TOLERANCE = 1e-300  # For `round_weights`: it admits only a compact form without any error.


class RoundedWeights(NamedTuple):
    encoding: Encoding
    payload: bytes
    decoded: Vector


def get_upload_encoding(schema: ModelSchema, name: str) -> Encoding:
    """Return the encoding `name` for the parameters, unless its scales make a tiny model longer."""
    encoding = Encoding[(name if _has_only_parameters(schema) else f"mixed_{name}").upper()]
    return min(Encoding.FLOAT32, encoding, key=partial(get_payload_length, schema))


def get_download_encoding(schema: ModelSchema) -> Encoding:
    return Encoding.FLOAT16 if _has_only_parameters(schema) else Encoding.MIXED_FLOAT16


def round_weights(schema: ModelSchema, weights: Vector, tolerance: float) -> RoundedWeights | None:
    """Return the compact form of `weights`, or None if devices need float32.

    They do if the norm of the rounding error exceeds `tolerance`, or if a tensor leaves the range
    of float16. The result may depend on the CPU, so the ledger logs it.
    """
    if not tolerance:
        return None
    encoding = get_download_encoding(schema)
    with np.errstate(over="ignore"):
        payload = encode_vector(schema, weights, encoding)
    decoded = decode_vector(schema, payload, encoding)
    error, start = decoded - weights, 0
    if not compute_payload_norm(error) <= tolerance:
        return None
    for tensor in schema.tensors:
        part = slice(start, start := start + tensor.size)
        limit = MAX_RELATIVE_ERROR * compute_payload_norm(weights[part])
        if compute_payload_norm(error[part]) > limit:
            return None
    return RoundedWeights(encoding, payload, decoded)


def _has_only_parameters(schema: ModelSchema) -> bool:
    return len(schema.parameter_shapes) == len(schema.tensors)
