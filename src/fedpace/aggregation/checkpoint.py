"""What the next step needs from a version, and its stored form."""

from dataclasses import dataclass, field

import msgspec
import numpy as np

from fedpace.ledger.records import decode_value, encode_value
from fedpace.model.schema import Vector
from fedpace.policy.interface import PolicySpec, PolicyState


@dataclass(frozen=True)
class SavedPolicy:
    """`state` belongs to the policy `spec`; see `fedpace.aggregation.continuation`."""

    spec: PolicySpec
    state: PolicyState
    is_rolled_back: bool = False  # A rollback has replaced the model since the state's last step.


@dataclass(frozen=True)
class Checkpoint:
    training: Vector
    inference: Vector  # The same object as `training` where the policy has no separate weights.
    policy: SavedPolicy | None = None
    # The weights of `Selection.served`, if a hook or the gate withheld `inference`. Not stored.
    served: Vector | None = None
    # By digest: the two models that a trial of probes compares. Not stored either.
    trial_weights: dict[bytes, Vector] = field(default_factory=dict)


class StoredArray(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    dtype: str
    shape: tuple[int, ...]
    data: memoryview


class StoredPolicy(msgspec.Struct, forbid_unknown_fields=True):
    spec: PolicySpec
    arrays: dict[str, StoredArray]
    is_rolled_back: bool = False


def encode_policy(policy: SavedPolicy) -> bytes:
    arrays = {
        name: StoredArray(array.dtype.str, array.shape, array.ravel().view(np.uint8).data)
        for name, array in policy.state.items()
    }
    return encode_value(StoredPolicy(policy.spec, arrays, policy.is_rolled_back))


def decode_policy(data: bytes | memoryview) -> SavedPolicy:
    stored = decode_value(data, StoredPolicy)
    # The copy aligns each array.
    state = {
        name: np.frombuffer(array.data, array.dtype).reshape(array.shape).copy()
        for name, array in stored.arrays.items()
    }
    return SavedPolicy(stored.spec, state, stored.is_rolled_back)
