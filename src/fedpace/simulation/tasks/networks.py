"""Small networks whose gradients are computed for a stack of devices at once.

A stack has the device as its first axis: weights (devices, size), inputs (devices, rows, width).
Each device's result comes from its own BLAS calls, so the stacking does not change any bit.
"""

import math
from collections.abc import Callable, Sequence
from itertools import pairwise
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from fedpace.model.schema import TensorSpec

Array = NDArray[Any]
# Maps outputs and targets to each device's mean loss, and overwrites the outputs with the
# loss's gradient times the third argument.
LossFunction = Callable[[Array, Array, float], Array]

NEGATIVE_SLOPE = 0.125


class Network(Protocol):
    tensors: list[TensorSpec]

    def predict(self, weights: Array, inputs: Array) -> Array:
        """Return the outputs of one model for inputs of shape (..., rows, width)."""

    def compute_gradients(
        self, weights: Array, inputs: Array, targets: Array, scale: float, gradients: Array
    ) -> Array:
        """Write `scale` times each device's gradient to `gradients`, and return the losses."""


def differentiate_squared_error(outputs: Array, targets: Array, scale: float) -> Array:
    outputs -= targets
    residuals = outputs.reshape(len(outputs), -1)
    losses: Array = np.vecdot(residuals, residuals) / residuals.shape[1]
    outputs *= 2 * scale / residuals.shape[1]
    return losses


def compute_log_probabilities(outputs: Array) -> Array:
    shifted = outputs - outputs.max(axis=-1, keepdims=True)
    result: Array = shifted - np.log(np.exp(shifted).sum(axis=-1, keepdims=True))
    return result


def differentiate_cross_entropy(outputs: Array, targets: Array, scale: float) -> Array:
    """`targets` are one-hot rows."""
    log_probabilities, row_count = compute_log_probabilities(outputs), outputs.shape[1]
    np.exp(log_probabilities, out=outputs)
    outputs -= targets
    outputs *= scale / row_count
    shape = (len(outputs), -1)
    losses: Array = np.vecdot(log_probabilities.reshape(shape), targets.reshape(shape))
    losses /= -row_count
    return losses


def create_layer_tensors(name: str, weight_shape: tuple[int, ...]) -> list[TensorSpec]:
    """Return a weight whose last axis is the output, and its bias."""
    return [
        TensorSpec(f"{name}.weight", weight_shape),
        TensorSpec(f"{name}.bias", weight_shape[-1:]),
    ]


def initialize_tensor(tensor: TensorSpec, generator: np.random.Generator) -> Array:
    """Return Glorot-normal weights, or a zero bias."""
    if len(tensor.shape) == 1:
        return np.zeros(tensor.shape)
    fan_sum = math.prod(tensor.shape[:-1]) + tensor.shape[-1]
    return generator.normal(0, math.sqrt(2 / fan_sum), tensor.shape)


def apply_leaky_relu(values: Array) -> None:
    np.maximum(values, NEGATIVE_SLOPE * values, out=values)


def backpropagate_leaky_relu(errors: Array, activations: Array) -> None:
    slopes = (activations > 0).astype(errors.dtype)
    errors *= np.maximum(slopes, NEGATIVE_SLOPE, out=slopes)


def split_layers(stack: Array, shapes: Sequence[tuple[int, int]]) -> list[tuple[Array, Array]]:
    """Return views of each layer's weight matrices, of the given shapes, and of its biases."""
    layers, start = [], 0
    for input_size, output_size in shapes:
        stop = start + (input_size + 1) * output_size
        matrix = stack[:, start:stop].reshape(-1, input_size + 1, output_size)
        layers.append((matrix[:, :-1], matrix[:, -1:]))
        start = stop
    return layers


class DenseNetwork:
    """Fully connected layers, with a leaky ReLU after each but the last and `linear_layers`."""

    def __init__(
        self, sizes: Sequence[int], loss_function: LossFunction, linear_layers: Sequence[int] = ()
    ) -> None:
        self._shapes, self._loss_function = list(pairwise(sizes)), loss_function
        self._nonlinear_layers = set(range(len(self._shapes) - 1)) - set(linear_layers)
        self.tensors = [
            tensor
            for index, shape in enumerate(self._shapes)
            for tensor in create_layer_tensors(f"dense{index}", shape)
        ]

    def predict(self, weights: Array, inputs: Array) -> Array:
        stacked = split_layers(weights[None], self._shapes)
        layers = [(weight[0], bias[0]) for weight, bias in stacked]
        return self._compute_activations(layers, inputs)[-1]

    def compute_gradients(
        self,
        weights: Array,
        inputs: Array,
        targets: Array,
        scale: float,
        gradients: Array,
        input_errors: Array | None = None,
    ) -> Array:
        """Also writes the gradient with respect to `inputs` to `input_errors`, if given."""
        layers = split_layers(weights, self._shapes)
        layer_gradients = split_layers(gradients, self._shapes)
        *activations, errors = self._compute_activations(layers, inputs)
        losses = self._loss_function(errors, targets, scale)
        ones = np.ones((1, inputs.shape[1]), inputs.dtype)
        for index in reversed(range(len(layers))):
            weight_gradient, bias_gradient = layer_gradients[index]
            np.matmul(activations[index].mT, errors, out=weight_gradient)
            np.matmul(ones, errors, out=bias_gradient)
            if index > 0:
                errors = errors @ layers[index][0].mT
                if index - 1 in self._nonlinear_layers:
                    backpropagate_leaky_relu(errors, activations[index])
            elif input_errors is not None:
                np.matmul(errors, layers[0][0].mT, out=input_errors)
        return losses

    def _compute_activations(self, layers: list[tuple[Array, Array]], inputs: Array) -> list[Array]:
        activations = [inputs]
        for index, (weight, bias) in enumerate(layers):
            outputs = activations[-1] @ weight
            outputs += bias
            if index in self._nonlinear_layers:
                apply_leaky_relu(outputs)
            activations.append(outputs)
        return activations
