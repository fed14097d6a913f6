"""Finds normalization statistics in a file whose tensors have numbers instead of names.

Flower passes `state_dict().values()` or Keras's `get_weights()` as a list. Both keep a layer's
mean directly before its variance, and PyTorch follows them with an integer batch counter.
"""

import re
from collections.abc import Container, Mapping, Sequence
from itertools import groupby, pairwise

from fedpace.errors import InputError
from fedpace.model.containers import StoredTensor
from fedpace.model.schema import Shape, TensorRole

_POSITIONAL_NAME = re.compile(r"(\D*)(\d{1,9})")


def infer_positional_roles(
    tensors: Mapping[str, StoredTensor], assigned_names: Container[str]
) -> dict[str, TensorRole]:
    """Return the certain roles. Raise InputError for a likely variance without an assigned role."""
    matches = [match for name in tensors if (match := _POSITIONAL_NAME.fullmatch(name))]
    if len(matches) < len(tensors) or len({match[1] for match in matches}) != 1:
        return {}
    names = [match[0] for match in sorted(matches, key=lambda match: int(match[2]))]
    successors = dict(pairwise(names))
    roles: dict[str, TensorRole] = {}
    uncertain_pairs = []
    for shape, group in groupby(names, lambda name: _get_vector_shape(tensors[name])):
        run = list(group)
        if shape is None or len(run) < 2:
            continue
        if run[-1] in successors and _is_counter(tensors[successors[run[-1]]]):
            roles |= {run[-2]: "statistic", run[-1]: "variance"}
            continue
        uncertain_pairs += [
            (run[index - 1], run[index])
            for index in _find_variance_indexes([tensors[name] for name in run])
            if run[index] not in assigned_names
        ]
    if uncertain_pairs:
        options = " ".join(
            f"--role {mean}=statistic --role {variance}=variance"
            for mean, variance in uncertain_pairs
        )
        raise InputError(
            "the tensors have no names, and some may be batch-normalization statistics, which "
            f"must not be trained as parameters. If they are, pass {options}; if not, pass "
            + " ".join(f"--role {variance}=parameter" for _, variance in uncertain_pairs)
        )
    return {name: role for name, role in roles.items() if name not in assigned_names}


def _find_variance_indexes(run: Sequence[StoredTensor]) -> list[int]:
    """Return the last likely variance, and those of the pairs directly before its own.

    A Keras layer lists its trainable tensors first, so the pairs of its sublayers can be adjacent.
    """
    is_positive = [(item.values >= 0).all() and item.values.any() for item in run]
    # Layer normalization has a positive scale too, but after one bias and before its shift.
    indexes = [index for index in range(min(2, len(run) - 1), len(run)) if is_positive[index]][-1:]
    while indexes and indexes[0] >= 3 and is_positive[indexes[0] - 2]:
        indexes.insert(0, indexes[0] - 2)
    return indexes


def _get_vector_shape(tensor: StoredTensor) -> Shape | None:
    return tensor.values.shape if "float" in tensor.dtype and tensor.values.ndim == 1 else None


def _is_counter(tensor: StoredTensor) -> bool:
    return "int" in tensor.dtype and tensor.values.size == 1
