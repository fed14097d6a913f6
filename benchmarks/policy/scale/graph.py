"""Builds the program that `kernel.c` runs: the loss of one row, as a function of the weights.

A value is an array of slot numbers, so NumPy's slicing and concatenation apply to it. The first
slots hold the row, and the last holds the loss.
"""

import math
from enum import IntEnum
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

Value = NDArray[np.int64]
Code = IntEnum(
    "Code",
    "DENSE EMBED PARAMETER TAKE ADD MULTIPLY SUM CROSS_ENTROPY "
    "AFFINE RELU SIGMOID EXP LOG INVERSE_ROOT",
    start=0,
)
_INSTRUCTION_DTYPE = np.dtype("i4,i4,i4,i4,i4,i4,i4,f4,f4")


class Tensor(NamedTuple):
    offset: int  # In the flat weights.
    shape: tuple[int, ...]


class Layer(NamedTuple):
    weight: Tensor  # Outputs first.
    bias: Tensor | None = None


class Graph:
    def __init__(self, row_width: int, seed: int) -> None:
        self.row = np.arange(row_width)
        self.slot_count, self.tensors = row_width, list[NDArray[np.float32]]()
        self.indexes: list[int] = []
        self.generator = np.random.default_rng([3, seed])
        self._instructions: list[tuple[float, ...]] = []

    def encode_instructions(self) -> NDArray[np.void]:
        return np.array(self._instructions, _INSTRUCTION_DTYPE)

    def add_tensor(self, values: NDArray[np.floating]) -> Tensor:
        tensor = Tensor(sum(item.size for item in self.tensors), values.shape)
        self.tensors.append(values.astype(np.float32))
        return tensor

    def add_normal_tensor(self, deviation: float, *shape: int) -> Tensor:
        return self.add_tensor(deviation * self.generator.standard_normal(shape, np.float32))

    def add_layer(self, scheme: str, output_size: int, *input_shape: int) -> Layer:
        input_size = math.prod(input_shape)
        variances = {
            "glorot": 2 / (input_size + output_size),
            "he": 2 / input_size,
            "torch": 1 / (3 * input_size),
            "small": 0.02**2,
            "zero": 0.0,
        }
        weight = self.add_normal_tensor(math.sqrt(variances[scheme]), output_size, *input_shape)
        return Layer(weight, self.add_tensor(np.zeros(output_size)))

    def apply_layer(self, layer: Layer, value: Value) -> Value:
        bias_offset = layer.bias.offset if layer.bias else -1
        return self._emit(
            Code.DENSE, layer.weight.shape[0], value, layer.weight.offset, bias_offset
        )

    def apply_network(self, scheme: str, value: Value, *sizes: int, leak: float = 0.0) -> Value:
        """Apply new layers of the given output `sizes`, with a ReLU between each two."""
        for index, (input_size, output_size) in enumerate(pairwise((len(value), *sizes))):
            value = self.apply_relu(value, leak) if index else value
            value = self.apply_layer(self.add_layer(scheme, output_size, input_size), value)
        return value

    def apply_convolution(
        self, scheme: str, value: Value, channel_count: int, kernel_size: int, stride: int
    ) -> Value:
        """Apply a new layer and a ReLU to `value`, whose axes are the position and the channel."""
        layer = self.add_layer(scheme, channel_count, value.shape[1], kernel_size)
        windows = np.lib.stride_tricks.sliding_window_view(value, kernel_size, 0)[::stride]
        return np.array([self.apply_relu(self.apply_layer(layer, w.ravel())) for w in windows])

    def read_row(self, table: Tensor, index: Value) -> Value:
        return self._emit(Code.EMBED, table.shape[1], index, table.offset)

    def read_tensor(self, tensor: Tensor) -> Value:
        slots = self._emit(Code.PARAMETER, math.prod(tensor.shape), self.row, tensor.offset)
        return slots.reshape(tensor.shape)

    def add_values(self, left: Value, right: Value, factor: float = 1.0) -> Value:
        """Return left + factor * right. Here and in `multiply_values`, `right` may be a scalar."""
        start = self._make_contiguous(right)
        return self._emit(Code.ADD, len(left), left, start, len(right) > 1, factor)

    def multiply_values(self, left: Value, right: Value) -> Value:
        start = self._make_contiguous(right)
        return self._emit(Code.MULTIPLY, len(left), left, start, len(right) > 1)

    def sum_values(self, value: Value, factor: float = 1.0) -> Value:
        return self._emit(Code.SUM, 1, value, factor=factor)

    def map_values(
        self, code: Code, value: Value, factor: float = 1.0, constant: float = 0.0
    ) -> Value:
        return self._emit(code, len(value), value, factor=factor, constant=constant)

    def apply_relu(self, value: Value, leak: float = 0.0) -> Value:
        return self.map_values(Code.RELU, value, leak)

    def apply_tanh(self, value: Value) -> Value:
        return self.map_values(Code.AFFINE, self.map_values(Code.SIGMOID, value, 2), 2, -1)

    def apply_swish(self, value: Value, slope: float) -> Value:
        """A `slope` of 1 gives SiLU, and 1.702 approximates GELU."""
        return self.multiply_values(value, self.map_values(Code.SIGMOID, value, slope))

    def invert_values(self, value: Value) -> Value:
        root = self.map_values(Code.INVERSE_ROOT, value)
        return self.multiply_values(root, root)

    def apply_softmax(self, value: Value) -> Value:
        powers = self.map_values(Code.EXP, self._subtract_mean(value))
        return self.multiply_values(powers, self.invert_values(self.sum_values(powers)))

    def apply_layer_norm(self, value: Value, gain: Tensor, bias: Tensor | None = None) -> Value:
        value = self._subtract_mean(value)
        variance = self.sum_values(self.multiply_values(value, value), 1 / len(value))
        scale = self.map_values(Code.INVERSE_ROOT, variance, constant=1e-5)
        value = self.multiply_values(self.multiply_values(value, scale), self.read_tensor(gain))
        return self.add_values(value, self.read_tensor(bias)) if bias else value

    def compute_cross_entropy(self, logits: Value, label: Value) -> Value:
        return self._emit(Code.CROSS_ENTROPY, 1, logits, int(label[0]))

    def compute_squared_error(self, outputs: Value, targets: Value) -> Value:
        errors = self.add_values(outputs, targets, -1)
        return self.sum_values(self.multiply_values(errors, errors), 1 / len(errors))

    def _subtract_mean(self, value: Value) -> Value:
        return self.add_values(value, self.sum_values(value, -1 / len(value)))

    def _make_contiguous(self, value: Value) -> int:
        """Return the first of consecutive slots that hold `value`."""
        if (np.diff(value) == 1).all():
            return int(value[0])
        self.indexes += value.tolist()
        return int(self._emit(Code.TAKE, len(value), self.row, len(self.indexes) - len(value))[0])

    def _emit(
        self,
        code: Code,
        size: int,
        value: Value,
        operand: int = 0,
        second_operand: int = 0,
        factor: float = 0.0,
        constant: float = 0.0,
    ) -> Value:
        start = self._make_contiguous(value)
        fields = self.slot_count, size, start, len(value), operand, second_operand, factor, constant
        self._instructions.append((code, *fields))
        self.slot_count += size
        return np.arange(self.slot_count - size, self.slot_count)
