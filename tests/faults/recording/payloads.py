"""Payloads that the checks can regenerate from a seed.

Every value is plus or minus `magnitude`, so that all payloads of one magnitude have the same norm
and differ only in staleness, and so that each encoding represents them exactly.
"""

import hashlib
import itertools
import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from tests.faults.history import Update

DEFAULT_MAGNITUDE = 2.0**-10


def generate_signs(seed: int, size: int) -> NDArray[np.int8]:
    random_bytes = hashlib.shake_128(seed.to_bytes(8, "little")).digest(math.ceil(size / 8))
    return np.unpackbits(np.frombuffer(random_bytes, np.uint8), count=size).view(np.int8) * 2 - 1


def encode_payload(update: Update, tensor_sizes: Sequence[int]) -> bytes:
    """Return the body of `update`, including its defect if the body has one."""
    if update.payload:
        return update.payload
    signs = generate_signs(update.seed, sum(tensor_sizes))
    if dtype := {"int8": "i1", "int16": "<i2"}.get(update.encoding):
        scale = np.array(update.magnitude, "<f4").tobytes()
        tensors = np.split(signs, list(itertools.accumulate(tensor_sizes[:-1])))
        return b"".join(scale + tensor.astype(dtype).tobytes() for tensor in tensors)
    values = signs.astype("<f4" if update.encoding == "float32" else "<f2")
    values *= update.magnitude
    if update.defect == "non_finite":
        values[update.seed % len(values)] = (np.nan, np.inf, -np.inf)[update.seed % 3]
    return (values[:-1] if update.defect == "wrong_length" else values).tobytes()
