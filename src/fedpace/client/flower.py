"""Runs a Flower `NumPyClient` as a device. This module does not import Flower."""

import functools
import re
from collections import defaultdict
from collections.abc import Mapping, Sequence
from contextlib import suppress
from typing import Any, Protocol, Unpack

from numpy.typing import NDArray

from fedpace.client.device import DeviceClient
from fedpace.client.job import Job, TrainingResult
from fedpace.client.runner import DeviceSummary, RunOptions, Tensors, run_device
from fedpace.errors import InputError, UnavailableError
from fedpace.model.encoding import HALF_DTYPES
from fedpace.model.schema import ModelSchema, Shape
from fedpace.protocol.messages import Feature

# As `np.savez(path, *arrays)` names them, or a dictionary of `enumerate(arrays)`.
_POSITIONAL_NAME = re.compile(r"(?:arr_)?(\d{1,9})")

_Arrays = list[NDArray[Any]]
_Metrics = dict[str, Any]


class NumPyClient(Protocol):
    def get_parameters(self, config: _Metrics) -> _Arrays: ...

    def fit(self, parameters: _Arrays, config: _Metrics) -> tuple[_Arrays, int, _Metrics]: ...

    def evaluate(self, parameters: _Arrays, config: _Metrics) -> tuple[float, int, _Metrics]: ...


def run_flower_client(
    client: DeviceClient,
    flower_client: NumPyClient,
    *,
    config: Mapping[str, Any] | None = None,
    tensor_names: Sequence[str] | None = None,
    should_validate: bool = True,
    loss_metric: str | None = None,
    **options: Unpack[RunOptions],
) -> DeviceSummary:
    """Call `run_device` with `fit` as the training function, and `evaluate` for validation.

    `config` is passed to both. `tensor_names` gives the order of Flower's arrays, unless the
    schema's names are their indexes. Set `should_validate=False` if `evaluate` uses training rows.
    `loss_metric` names the metric of `fit` that holds the loss before training, if there is one.
    """
    # `NumPyClient.to_client()`, which a `client_fn` returns, keeps the original here.
    flower_client = getattr(flower_client, "numpy_client", flower_client)

    @functools.cache
    def get_adapter() -> _Adapter:
        return _Adapter(flower_client, client.get_schema(), config or {}, tensor_names, loss_metric)

    def validate(tensors: Tensors) -> tuple[float, int]:
        return get_adapter().validate(tensors)

    # Wrong shapes are reported at once, or after an outage, which `run_device` outlasts.
    with suppress(UnavailableError):
        get_adapter()
    # Flower's own `evaluate` is a placeholder that scores no rows.
    has_evaluate = not flower_client.evaluate.__module__.startswith("flwr.")
    # `fit` knows no deadline.
    options.setdefault("features", [Feature.COMPACT, Feature.CONFIGURATION])
    return run_device(
        client,
        lambda job: get_adapter().train(job),
        validate if should_validate and has_evaluate else None,
        **options,
    )


def _derive_order(schema: ModelSchema) -> list[str]:
    """Return the names in the order of Flower's arrays, if a wrong order cannot go unnoticed."""
    names = [tensor.name for tensor in schema.tensors]
    indexes = {name: int(match[1]) for name in names if (match := _POSITIONAL_NAME.fullmatch(name))}
    if len(indexes) == len(names):
        return sorted(names, key=indexes.__getitem__)
    names_by_shape: dict[Shape, list[str]] = defaultdict(list)
    for tensor in schema.tensors:
        names_by_shape[tensor.shape].append(tensor.name)
    for shape, group in names_by_shape.items():
        if len(group) > 1:
            raise InputError(
                f"Flower's arrays have no names, and the tensors {group[0]!r} and {group[1]!r} "
                f"both have shape={shape}; pass tensor_names in the order of get_parameters, "
                "such as list(network.state_dict())"
            )
    return names


class _Adapter:
    def __init__(
        self,
        flower_client: NumPyClient,
        schema: ModelSchema,
        config: Mapping[str, Any],
        tensor_names: Sequence[str] | None,
        loss_metric: str | None,
    ) -> None:
        self._client, self._config, self._loss_metric = flower_client, config, loss_metric
        tensors = {tensor.name: tensor for tensor in schema.tensors}
        names = _derive_order(schema) if tensor_names is None else list(tensor_names)
        if sorted(names) != sorted(tensors):
            raise InputError(f"tensor_names must be an order of {list(tensors)}, got {names}")
        self._tensors = [tensors[name] for name in names]
        if arrays := flower_client.get_parameters(dict(config)):
            self._check_shapes("get_parameters", arrays)

    def train(self, job: Job) -> TrainingResult | None:
        arrays, sample_count, metrics = self._client.fit(
            self._list_arrays(job.tensors), {**self._config, **job.configuration}
        )
        if sample_count == 0:  # Flower's own `fit` returns no arrays either.
            return None
        self._check_shapes("fit", arrays)
        if self._loss_metric is not None and self._loss_metric not in metrics:
            raise InputError(f"loss_metric={self._loss_metric!r} is not among {list(metrics)}")
        return TrainingResult(
            {tensor.name: array for tensor, array in zip(self._tensors, arrays, strict=True)},
            training_loss=None if self._loss_metric is None else metrics[self._loss_metric],
            sample_count=sample_count,
        )

    def validate(self, tensors: Tensors) -> tuple[float, int]:
        loss, row_count, _ = self._client.evaluate(self._list_arrays(tensors), dict(self._config))
        return loss, row_count

    def _list_arrays(self, tensors: Tensors) -> _Arrays:
        """Return the arrays in their original dtypes, or in float32 if those would round them.

        `fit` would otherwise return the rounding error as part of its change.
        """
        return [
            tensors[tensor.name].astype("float32" if tensor.dtype in HALF_DTYPES else tensor.dtype)
            for tensor in self._tensors
        ]

    def _check_shapes(self, method_name: str, arrays: _Arrays) -> None:
        shapes = [tuple(array.shape) for array in arrays]
        if shapes != (expected_shapes := [tensor.shape for tensor in self._tensors]):
            raise InputError(
                f"{method_name} returned arrays with shapes {shapes}, expected {expected_shapes}; "
                "if only the order differs, pass tensor_names=list(network.state_dict())"
            )
