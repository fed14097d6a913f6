"""Finds normalization statistics by the conventions of PyTorch, Keras and Flax.

A tensor that looks like a running statistic, and follows none of them, is ambiguous: the policy
would train it as a parameter, and could make a variance negative.
"""

import re
import shlex
from collections import defaultdict
from collections.abc import Container, Mapping

from fedpace.errors import InputError
from fedpace.model.containers import StoredTensor
from fedpace.model.schema import TensorRole

# The names that PyTorch, Keras (with TensorFlow's ":0") and Flax Linen give to the statistics.
_STATISTIC_NAME = re.compile(
    r"(?:(?:running|moving)_|batch_stats(?:[./_].*)?[./_])(mean|var|variance)(?::\d+)?$",
    re.IGNORECASE,
)
# TensorFlow appends an output index to a variable's name, and Flax NNX an attribute.
_VARIABLE_SUFFIX = re.compile(r"(?::\d+|[./](?:raw_)?value)$")
_TRAINABLE_WORDS = frozenset({"weight", "kernel", "bias", "scale", "gamma", "beta", "offset"})
_AVERAGE_WORDS = frozenset({"running", "moving", "rolling", "ema"})
_VARIANCE_WORDS = frozenset({"var", "variance"})
_NORMALIZATION_TENSOR_COUNT = 4  # Scale, shift, mean and variance.

_Layer = dict[str, str]  # The names of a layer's tensors, by their last component.


def infer_role(name: str, dtype: str) -> TensorRole:
    """Return the role that a tensor's name and dtype give without its layer."""
    if "float" not in dtype:
        return "constant"
    if match := _STATISTIC_NAME.search(name):
        return "statistic" if match[1].lower() == "mean" else "variance"
    return "parameter"


def infer_named_roles(
    tensors: Mapping[str, StoredTensor], assigned_names: Container[str]
) -> dict[str, TensorRole]:
    """Return every tensor's role. Raise InputError for an ambiguous one without an assignment."""
    roles = {name: infer_role(name, tensor.dtype) for name, tensor in tensors.items()}
    ambiguous_names = []
    for layer in _group_layers(tensors):
        roles |= _infer_layer_roles(layer, tensors)
        parameters = {key: name for key, name in layer.items() if roles[name] == "parameter"}
        ambiguous_names += [
            name
            for name in _find_possible_statistics(parameters, tensors)
            if name not in assigned_names
        ]
    if ambiguous_names:
        raise InputError(
            f"the role of {len(ambiguous_names)} tensors is ambiguous: they may be running "
            "statistics, which must not be trained as parameters. Pass "
            + " ".join(f"--role {shlex.quote(f'{name}=ROLE')}" for name in ambiguous_names[:8])
            + (" and so on, or glob patterns," if ambiguous_names[8:] else "")
            + " with ROLE statistic for a running mean, variance for a running variance, "
            "constant for a fixed value, or parameter for a trained one"
        )
    return roles


def _group_layers(tensors: Mapping[str, StoredTensor]) -> list[_Layer]:
    layers: dict[str, _Layer] = defaultdict(dict)
    for name in tensors:
        path = _VARIABLE_SUFFIX.sub("", name).replace(".", "/")
        layer_name, _, key = path.rpartition("/" if "/" in path else "_")
        layers[layer_name][key] = name
    return list(layers.values())


def _infer_layer_roles(layer: _Layer, tensors: Mapping[str, StoredTensor]) -> dict[str, TensorRole]:
    """Recognize Flax NNX's BatchNorm and Keras's Normalization by their complete set of tensors."""
    other_keys = layer.keys() - {"mean", "var"}
    if {"mean", "var"} < layer.keys() and other_keys <= {"scale", "bias"}:
        mean, variance = layer["mean"], layer["var"]
    elif layer.keys() == {"mean", "variance", "count"}:
        mean, variance = layer["mean"], layer["variance"]
    else:
        return {}
    is_pair = tensors[mean].values.shape == tensors[variance].values.shape
    if not is_pair or not _can_be_variance(tensors[variance]):
        return {}
    return {mean: "statistic", variance: "variance"}


def _find_possible_statistics(layer: _Layer, tensors: Mapping[str, StoredTensor]) -> list[str]:
    words = {name: _split_words(name) for name in layer.values()}
    names = [name for name in layer.values() if _TRAINABLE_WORDS.isdisjoint(words[name][-1:])]
    members = [tensors[name].values for name in layer.values()]
    # Whatever its names, a layer of four equal vectors with a positive one may be a batch
    # normalization. Numbered tensors outside a layer are left to `positional_roles`.
    if (
        len(members) == _NORMALIZATION_TENSOR_COUNT
        and all(values.ndim == 1 and values.shape == members[0].shape for values in members)
        and any((tensors[name].values > 0).all() for name in names)
        and not all(re.fullmatch(r"(arr_)?\d+", name) for name in names)
    ):
        return names
    has_variance = any(_is_named_as_variance(words[name], tensors[name]) for name in names)
    return [
        name
        for name in names
        if _is_named_as_variance(words[name], tensors[name])
        or not _AVERAGE_WORDS.isdisjoint(words[name])
        or (has_variance and "mean" in words[name])
    ]


def _split_words(name: str) -> list[str]:
    """Return the words of the last component, after those of an average that is a submodule."""
    *parents, key = re.split(r"[./]", _VARIABLE_SUFFIX.sub("", name))
    # Haiku has `var_ema/average`. In `ema.cls_token`, the whole model is the average.
    text = f"{parents[-1]}_{key}" if parents and key in ("average", "hidden") else key
    return [word.lower() for word in re.findall(r"[A-Z]?[a-z]+|[A-Z]+(?![a-z])", text)]


def _is_named_as_variance(words: list[str], tensor: StoredTensor) -> bool:
    return not _VARIANCE_WORDS.isdisjoint(words) and "log" not in words and _can_be_variance(tensor)


def _can_be_variance(tensor: StoredTensor) -> bool:
    return "float" in tensor.dtype and bool((tensor.values >= 0).all())
