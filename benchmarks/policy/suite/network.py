"""Turns a forward function into a model: its tensors, their initialization and their gradients."""

import math
from collections.abc import Callable
from typing import Literal, NamedTuple, Protocol

import numpy as np

from benchmarks.policy.suite import autodiff
from benchmarks.policy.suite.autodiff import Array, Tape, Variable
from benchmarks.policy.suite.losses import Loss
from fedpace.model.schema import ModelSchema, Shape, TensorRole, TensorSpec, Vector, join_tensors

# "pytorch" is the default of torch.nn, and "small" is N(0, 0.02).
Initialization = Literal["pytorch", "he", "glorot", "small", "zeros"]
TensorKind = Literal["weight", "bias", "embedding", "zeros", "ones"]
# The training in which a tensor changes: a frozen backbone in "pretraining", an adapter in "fleet".
Phase = Literal["pretraining", "fleet", "both"]

_BATCH_NORM_MOMENTUM = 0.1


class Model(Protocol):
    """`weights` has one row per job; `inputs` and `targets` start with the axes (job, row)."""

    schema: ModelSchema

    def create_weights(self, generator: np.random.Generator) -> Vector: ...

    def compute_losses(self, weights: Array, inputs: Array, targets: Array) -> Array:
        """Return each row's loss in inference mode."""

    def compute_gradients(
        self, weights: Array, inputs: Array, targets: Array, row_weights: Array, phase: Phase
    ) -> tuple[Array, Array]:
        """Return the row losses and their weighted sum's gradient; update running statistics."""


class _Tensor(NamedTuple):
    spec: TensorSpec
    kind: TensorKind
    fan_in: int
    phase: Phase
    columns: slice


class Scope:
    """The layers of one forward pass. The first pass, without `weights`, declares the tensors."""

    def __init__(
        self, tensors: dict[str, _Tensor], weights: Array | None, phase: Phase | None = None
    ) -> None:
        self._tensors, self._weights, self._phase = tensors, weights, phase
        self._tape: Tape = []
        self.variables: dict[str, Variable] = {}

    def get_tensor(
        self,
        name: str,
        shape: Shape,
        kind: TensorKind,
        *,
        fan_in: int = 1,
        role: TensorRole = "parameter",
        phase: Phase = "both",
    ) -> Variable:
        if name not in self.variables:
            if self._weights is None:
                start = sum(tensor.spec.size for tensor in self._tensors.values())
                spec, columns = (
                    TensorSpec(name, shape, role),
                    slice(start, start + math.prod(shape)),
                )
                self._tensors[name] = _Tensor(spec, kind, fan_in, phase, columns)
                value = np.ones((1, *shape), np.float32)
            else:
                value = self._weights[:, self._tensors[name].columns].reshape(-1, *shape)
            is_trained = self._phase is not None and phase in ("both", self._phase)
            self.variables[name] = Variable(value, self._tape if is_trained else None)
        return self.variables[name]

    def apply_linear(
        self,
        name: str,
        inputs: Variable,
        width: int,
        *,
        has_bias: bool = True,
        kind: TensorKind = "weight",
        input_shape: Shape | None = None,
        role: TensorRole = "parameter",
        phase: Phase = "both",
    ) -> Variable:
        options = {"fan_in": inputs.shape[-1], "role": role, "phase": phase}
        shape = (width, *(input_shape or inputs.shape[-1:]))
        weight = self.get_tensor(f"{name}.weight", shape, kind, **options)
        bias = self.get_tensor(f"{name}.bias", (width,), "bias", **options) if has_bias else None
        return autodiff.apply_affine(inputs, weight, bias)

    def apply_convolution(
        self, name: str, inputs: Variable, width: int, size: int, stride: int
    ) -> Variable:
        """`inputs` has the axes (job, row, position, channel)."""
        windows = autodiff.extract_windows(inputs, size, stride)
        return self.apply_linear(name, windows, width, input_shape=(size, inputs.shape[-1]))

    def apply_embedding(self, name: str, indexes: Array, row_count: int, width: int) -> Variable:
        table = self.get_tensor(f"{name}.weight", (row_count, width), "embedding")
        return autodiff.look_up_rows(table, indexes)

    def apply_layer_norm(self, name: str, inputs: Variable) -> Variable:
        return self._apply_gain(name, autodiff.standardize_axis(inputs, -1))

    def apply_batch_norm(self, name: str, inputs: Variable) -> Variable:
        """`inputs` has the axes (job, row, feature)."""
        shape = inputs.shape[-1:]
        mean = self.get_tensor(f"{name}.running_mean", shape, "zeros", role="statistic").value
        variance = self.get_tensor(f"{name}.running_var", shape, "ones", role="variance").value
        if self._phase is None:
            scale = 1 / np.sqrt(variance[:, None] + 1e-5)
            return self._apply_gain(name, Variable((inputs.value - mean[:, None]) * scale))
        mean += _BATCH_NORM_MOMENTUM * (inputs.value.mean(1) - mean)
        variance += _BATCH_NORM_MOMENTUM * (inputs.value.var(1, ddof=1) - variance)
        return self._apply_gain(name, autodiff.standardize_axis(inputs, 1))

    def _apply_gain(self, name: str, inputs: Variable) -> Variable:
        shape = inputs.shape[-1:]
        broadcast_shape = (-1, *[1] * (len(inputs.shape) - 2), *shape)
        gain = self.get_tensor(f"{name}.weight", shape, "ones").reshape(*broadcast_shape)
        bias = self.get_tensor(f"{name}.bias", shape, "zeros").reshape(*broadcast_shape)
        return inputs * gain + bias


Forward = Callable[[Scope, Variable], Variable]


class Network:
    """A `Model`. `input_shape` is that of one row."""

    def __init__(
        self, forward: Forward, loss: Loss, input_shape: Shape, initialization: Initialization
    ) -> None:
        self._forward, self._loss, self._initialization = forward, loss, initialization
        self._tensors: dict[str, _Tensor] = {}
        forward(Scope(self._tensors, None), Variable(np.zeros((1, 2, *input_shape), np.float32)))
        self.schema = ModelSchema(tuple(tensor.spec for tensor in self._tensors.values()))

    def create_weights(self, generator: np.random.Generator) -> Vector:
        return join_tensors(self._draw_tensor(item, generator) for item in self._tensors.values())

    def compute_losses(self, weights: Array, inputs: Array, targets: Array) -> Array:
        outputs = self._forward(Scope(self._tensors, weights), Variable(inputs))
        return self._loss(outputs.value, targets)[0]

    def compute_gradients(
        self, weights: Array, inputs: Array, targets: Array, row_weights: Array, phase: Phase
    ) -> tuple[Array, Array]:
        scope = Scope(self._tensors, weights, phase)
        outputs = self._forward(scope, Variable(inputs))
        losses, output_gradients = self._loss(outputs.value, targets)
        autodiff.propagate_gradient(outputs, output_gradients * row_weights[..., None])
        gradients = np.zeros_like(weights)
        for name, variable in scope.variables.items():
            if variable.gradient is not None:
                columns = self._tensors[name].columns
                gradients[:, columns] = variable.gradient.reshape(len(weights), -1)
        return losses, gradients

    def _draw_tensor(self, tensor: _Tensor, generator: np.random.Generator) -> Array:
        shape, fan_in = tensor.spec.shape, tensor.fan_in
        match tensor.kind, self._initialization:
            case "ones", _:
                return np.ones(shape)
            case "weight" | "bias", "pytorch":
                return generator.uniform(-1, 1, shape) / math.sqrt(fan_in)
            case ("zeros" | "bias", _) | (_, "zeros"):
                return np.zeros(shape)
            case _, "small":
                deviation = 0.02
            case "embedding", _:
                deviation = 1.0 if self._initialization == "pytorch" else 0.1
            case _, "he":
                deviation = math.sqrt(2 / fan_in)
            case _:
                deviation = math.sqrt(2 / (fan_in + shape[0]))
        return generator.normal(0, deviation, shape)
