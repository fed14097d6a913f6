"""How far a version's compact downloads may be from its weights, and their check in replay."""

import numpy as np
from numpy.typing import ArrayLike

from fedpace.ledger.records import StoredWeights
from fedpace.model.compact import get_download_encoding
from fedpace.model.encoding import compute_digest, compute_payload_norm, encode_vector, round_vector
from fedpace.model.schema import ModelSchema, Vector, split_tensors
from fedpace.policy.interface import UpdateBatch

# Stable local training changes its update by at most the change of its starting point, so this
# bounds an update's relative error. See journal/compact-transfers.md.
_UPDATE_NORM_SHARE = 0.25
# One tensor's share of an update is a noisy estimate. Its limit is still below its update's norm,
# so that the updates which a rounding error causes cannot justify that error.
_TENSOR_TOLERANCE_RATIO = 2.0


def compute_rounding_tolerance(
    batch: UpdateBatch, weighted_sum: Vector, parameter_sum: Vector
) -> float:
    """Return a share of the norm that a whole job's update typically has in the parameters.

    Before format 3, `batch.norm` also covers running statistics, which can be thousands of times
    larger. The parameters' part of it is estimated from `weighted_sum`, which has the same tensors.
    """
    parameter_share = compute_payload_norm(parameter_sum) / (
        compute_payload_norm(weighted_sum) or 1
    )
    norms = np.sort(batch.norm / batch.work_fraction)
    return _UPDATE_NORM_SHARE * parameter_share * float(norms[(len(norms) - 1) // 2])


def is_every_tensor_within_tolerance(
    schema: ModelSchema, weights: Vector, parameter_sum: Vector, tolerance: float
) -> bool:
    """Divide `tolerance` as `parameter_sum` is divided: a sensitive tensor has small updates."""
    errors = round_vector(schema, weights, get_download_encoding(schema)) - weights
    limit = _TENSOR_TOLERANCE_RATIO * tolerance / (compute_payload_norm(parameter_sum) or 1)
    error_tensors, sum_tensors = (
        split_tensors(vector, schema.parameter_shapes)
        for vector in (errors[schema.get_mask("parameter")], parameter_sum)
    )
    return all(
        compute_payload_norm(error.ravel()) <= limit * compute_payload_norm(total.ravel())
        for error, total in zip(error_tensors, sum_tensors, strict=True)
    )


def is_rounding_exact(schema: ModelSchema, weights: Vector, is_checked: ArrayLike = True) -> bool:
    """Return whether the compact form of `weights` keeps each value for which `is_checked`."""
    rounded = round_vector(schema, weights, get_download_encoding(schema))
    return not np.logical_and(rounded != weights, is_checked).any()


def remove_inexact_form(
    schema: ModelSchema, weights: Vector, stored: StoredWeights
) -> StoredWeights:
    """Validators, the hook, every device and an export must have the same served model."""
    if stored.compact and not is_rounding_exact(schema, weights):
        return StoredWeights(stored.digest, stored.extent)
    return stored


def compare_compact_form(
    schema: ModelSchema, weights: Vector, stored: StoredWeights
) -> tuple[bytes, bytes]:
    """Return the computed and the logged digest of the compact form; both empty without one."""
    if stored.compact is None:
        return b"", b""
    payload = encode_vector(schema, weights, stored.compact.encoding)
    return compute_digest(payload), stored.compact.digest
