"""How far a version's compact downloads may be from its weights, and their check in replay."""

import numpy as np
from numpy.typing import ArrayLike

from fedpace.aggregation.checkpoint import Checkpoint
from fedpace.aggregation.continuation import get_served_weights
from fedpace.aggregation.selection import Selection
from fedpace.ledger.records import StoredWeights
from fedpace.ledger.rounding_trial import RoundingLimit
from fedpace.model.arithmetic import Float64Array, compute_norm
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


def select_tolerance(
    selection: Selection,
    parent: Checkpoint,
    training: Vector,
    batch: UpdateBatch,
    weights: Float64Array,
    sums: Vector,
) -> float:
    """Return the norm of the rounding error that the new `training` weights may have.

    `sums` start with those of the policy's `weights`. Replay does not repeat this choice.
    """
    schema, is_parameter = selection.schema, selection.schema.get_mask("parameter")
    total = sums[0]
    errors = round_vector(schema, training, get_download_encoding(schema)) - training
    is_protected: ArrayLike = False
    # Reports on the served weights are the reference for others, so those are never rounded.
    if np.array_equal(training, get_served_weights(parent)):
        is_protected = True
    elif selection.rounding_limit is RoundingLimit.UNCHANGED:
        is_protected = (total == 0) & (training == parent.training)
    elif selection.rounding_limit is RoundingLimit.SMALL:
        sizes = _estimate_update_sizes(weights, sums)
        is_protected = (sizes > 0) & (sizes < np.abs(errors))
    elif selection.rounding_limit is RoundingLimit.BELOW_ERROR:
        is_protected = ~(np.abs(total) >= np.abs(errors))
    if np.logical_and(errors != 0, is_protected).any():
        return 0.0
    # The ledger stores a `work_fraction` as a float32, which can round it to 0.
    norms = np.sort(batch.norm / np.maximum(batch.work_fraction, np.finfo(np.float32).tiny))
    tolerance = _UPDATE_NORM_SHARE * float(norms[(len(norms) - 1) // 2])
    errors, total = errors[is_parameter], total[is_parameter]
    return tolerance if _is_every_tensor_within_tolerance(schema, errors, total, tolerance) else 0.0


def _estimate_update_sizes(weights: Float64Array, sums: Vector) -> Vector:
    """Return the magnitude of each value in one update. One sum alone can be near 0 by chance."""
    sizes: Vector = np.zeros_like(sums[0])
    for row, total in zip(weights, sums, strict=False):
        if norm := np.float32(compute_norm(row)):
            np.maximum(sizes, np.abs(total) / norm, out=sizes)
    return sizes


def _is_every_tensor_within_tolerance(
    schema: ModelSchema, errors: Vector, total: Vector, tolerance: float
) -> bool:
    """Divide `tolerance` as `total` is divided: a sensitive or frozen tensor has small updates."""
    limit = _TENSOR_TOLERANCE_RATIO * tolerance / (compute_payload_norm(total) or 1)
    tensors = (split_tensors(vector, schema.parameter_shapes) for vector in (errors, total))
    return all(
        compute_payload_norm(error.ravel()) <= limit * compute_payload_norm(part.ravel())
        for error, part in zip(*tensors, strict=True)
    )


def remove_inexact_form(
    schema: ModelSchema, weights: Vector, stored: StoredWeights
) -> StoredWeights:
    """Validators, the hook, every device and an export must have the same served model."""
    encoding = get_download_encoding(schema)
    if stored.compact and not np.array_equal(round_vector(schema, weights, encoding), weights):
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
