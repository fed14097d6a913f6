"""Rounds the inference weights themselves, if `scheduling.inference_encoding` is "float16".

Their compact form is then exact, so validators, the hook, every device and an export have the same
model. A policy's average moves by less than the spacing of float16, so its unrounded weights are
kept in the policy state, under a key that the policy never sees. Replay repeats all of this.
"""

from dataclasses import replace

import numpy as np

from fedpace.aggregation.checkpoint import Checkpoint
from fedpace.aggregation.continuation import get_served_weights
from fedpace.aggregation.selection import Selection
from fedpace.model.compact import MAX_RELATIVE_ERROR, get_download_encoding
from fedpace.model.encoding import round_vector
from fedpace.model.schema import ModelSchema, Vector

_UNROUNDED_KEY = "fedpace.rounding.inference"


def round_inference(selection: Selection, parent: Checkpoint, checkpoint: Checkpoint) -> Checkpoint:
    """Return `checkpoint` as it is published. Held weights keep their bits."""
    exact, policy = checkpoint.inference, checkpoint.policy
    if not selection.settings.scheduling.is_inference_rounded or _lacks_losses(selection):
        return checkpoint
    if np.array_equal(exact, get_served_weights(parent)):
        return checkpoint
    if policy is not None:
        policy = replace(policy, state=policy.state | {_UNROUNDED_KEY: exact})
    return replace(checkpoint, inference=_round_vector(selection.schema, exact), policy=policy)


def restore_inference(selection: Selection, parent: Checkpoint) -> Checkpoint:
    """Return `parent` with the unrounded inference weights, unless they have been replaced."""
    if parent.policy is None or _UNROUNDED_KEY not in parent.policy.state:
        return parent
    state = dict(parent.policy.state)
    exact = state.pop(_UNROUNDED_KEY)
    parent = replace(parent, policy=replace(parent.policy, state=state))
    if not np.array_equal(_round_vector(selection.schema, exact), parent.inference):
        return parent
    return replace(parent, inference=exact, served=get_served_weights(parent))


def _lacks_losses(selection: Selection) -> bool:
    """Return whether the gate has only slopes, which miss the rounding of a frozen value."""
    if not selection.is_gated or selection.is_validated or selection.settings.evaluation.hook:
        return False
    has_loss = np.isfinite(selection.get_applied_rows()["training_loss"])
    return 2 * int(np.count_nonzero(has_loss)) <= len(has_loss)


def _round_vector(schema: ModelSchema, weights: Vector) -> Vector:
    """Return `weights` unchanged if a tensor leaves the range of float16."""
    rounded = round_vector(schema, weights, get_download_encoding(schema))
    errors, tensors = schema.split_vector(rounded - weights), schema.split_vector(weights)
    is_in_range = all(
        np.abs(errors[name]).max(initial=0) <= MAX_RELATIVE_ERROR * np.abs(tensor).max(initial=0)
        for name, tensor in tensors.items()
    )
    return rounded if is_in_range else weights
