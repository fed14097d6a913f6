"""Reverse-mode differentiation of NumPy expressions whose leading axis is the job."""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]
Link = tuple["Variable", Callable[[Array], Array]]
Tape = list[tuple["Variable", tuple[Link, ...]]]


class Variable:
    """A value and its gradient. A variable without a `tape` is a constant."""

    __slots__ = ("gradient", "tape", "value")

    def __init__(self, value: Array, tape: Tape | None = None) -> None:
        self.value, self.tape = value, tape
        self.gradient: Array | None = None

    @property
    def shape(self) -> tuple[int, ...]:
        return self.value.shape

    def __add__(self, other: "Variable") -> "Variable":
        return record_operation(self.value + other.value, (self, _copy), (other, _copy))

    def __sub__(self, other: "Variable") -> "Variable":
        return record_operation(self.value - other.value, (self, _copy), (other, np.negative))

    def __mul__(self, other: "Variable | float") -> "Variable":
        if not isinstance(other, Variable):
            return record_operation(self.value * other, (self, lambda gradient: gradient * other))
        return record_operation(
            self.value * other.value,
            (self, lambda gradient: gradient * other.value),
            (other, lambda gradient: gradient * self.value),
        )

    def __matmul__(self, other: "Variable") -> "Variable":
        return record_operation(
            self.value @ other.value,
            (self, lambda gradient: gradient @ other.value.mT),
            (other, lambda gradient: self.value.mT @ gradient),
        )

    def __getitem__(self, index: Any) -> "Variable":
        """`index` must not select an element twice."""

        def scatter_gradient(gradient: Array) -> Array:
            total = np.zeros_like(self.value)
            total[index] = gradient
            return total

        return record_operation(self.value[index], (self, scatter_gradient))

    def reshape(self, *shape: int) -> "Variable":
        return record_operation(
            self.value.reshape(shape), (self, lambda gradient: gradient.reshape(self.shape))
        )

    def swap_axes(self, first: int, second: int) -> "Variable":
        return record_operation(
            self.value.swapaxes(first, second),
            (self, lambda gradient: gradient.swapaxes(first, second)),
        )

    def sum(self, axis: int) -> "Variable":
        length = self.shape[axis]
        return record_operation(
            self.value.sum(axis),
            (self, lambda gradient: np.expand_dims(gradient, axis).repeat(length, axis)),
        )

    def mean(self, axis: int) -> "Variable":
        return self.sum(axis) * (1 / self.shape[axis])


def _copy(gradient: Array) -> Array:
    return gradient  # Gradients are never modified in place, so they can share memory.


def record_operation(value: Array, *links: Link) -> Variable:
    """Each link is an operand, and the map from the result's gradient to that operand's."""
    for operand, _ in links:
        if operand.tape is not None:
            result = Variable(value, operand.tape)
            operand.tape.append((result, links))
            return result
    return Variable(value)


def propagate_gradient(output: Variable, gradient: Array) -> None:
    """Set `gradient` on every variable that `output` depends on, and empty the tape."""
    output.gradient, tape = gradient, output.tape
    while tape:
        result, links = tape.pop()
        if result.gradient is None:
            continue
        for operand, compute_gradient in links:
            if operand.tape is None:
                continue
            part, shape = compute_gradient(result.gradient), operand.value.shape
            if part.shape != shape:  # Broadcast operands have the result's number of axes.
                axes = tuple(axis for axis, length in enumerate(shape) if length == 1)
                part = part.sum(axes, keepdims=True)
            operand.gradient = part if operand.gradient is None else operand.gradient + part


def apply_affine(inputs: Variable, weight: Variable, bias: Variable | None = None) -> Variable:
    """Return inputs @ weight.T + bias, for a weight of shape (job, output, ...)."""
    job_count, output_count = weight.shape[:2]
    matrix = weight.value.reshape(job_count, output_count, -1)
    rows = inputs.value.reshape(job_count, -1, inputs.shape[-1])
    outputs = rows @ matrix.mT
    shape = outputs.shape
    links: list[Link] = [
        (inputs, lambda gradient: (gradient.reshape(shape) @ matrix).reshape(inputs.shape)),
        (weight, lambda gradient: (gradient.reshape(shape).mT @ rows).reshape(weight.shape)),
    ]
    if bias is not None:
        outputs += bias.value[:, None]
        links.append((bias, lambda gradient: np.einsum("jro->jo", gradient.reshape(shape))))
    return record_operation(outputs.reshape(*inputs.shape[:-1], output_count), *links)


def apply_relu(inputs: Variable) -> Variable:
    outputs = np.maximum(inputs.value, 0)
    return record_operation(outputs, (inputs, lambda gradient: gradient * (outputs > 0)))


def apply_tanh(inputs: Variable) -> Variable:
    outputs = np.tanh(inputs.value)
    return record_operation(outputs, (inputs, lambda gradient: gradient * (1 - outputs * outputs)))


def apply_sigmoid(inputs: Variable) -> Variable:
    outputs = 0.5 + 0.5 * np.tanh(0.5 * inputs.value)
    return record_operation(outputs, (inputs, lambda gradient: gradient * outputs * (1 - outputs)))


def apply_silu(inputs: Variable) -> Variable:
    return inputs * apply_sigmoid(inputs)


def standardize_axis(inputs: Variable, axis: int) -> Variable:
    """Return `inputs` with zero mean and unit variance along `axis`."""

    def compute_mean(values: Array) -> Array:
        return np.add.reduce(values, axis, keepdims=True) / values.shape[axis]

    centered = inputs.value - compute_mean(inputs.value)
    scale = 1 / np.sqrt(compute_mean(centered * centered) + 1e-5)
    outputs = centered * scale

    def compute_gradient(gradient: Array) -> Array:
        projection = outputs * compute_mean(gradient * outputs)
        return scale * (gradient - compute_mean(gradient) - projection)

    return record_operation(outputs, (inputs, compute_gradient))


def look_up_rows(table: Variable, indexes: Array) -> Variable:
    """Return table[job, indexes[job]], for a table of shape (job, row, column)."""
    job_count, row_count, column_count = table.shape
    offsets = row_count * np.arange(job_count).reshape(-1, *[1] * (indexes.ndim - 1))
    rows = indexes.astype(np.intp) + offsets

    def scatter_gradient(gradient: Array) -> Array:
        elements = rows[..., None] * column_count + np.arange(column_count)
        total = np.bincount(elements.ravel(), gradient.ravel(), table.value.size)
        return total.astype(gradient.dtype).reshape(table.shape)

    outputs = table.value.reshape(-1, column_count).take(rows, axis=0)
    return record_operation(outputs, (table, scatter_gradient))


def extract_windows(inputs: Variable, size: int, stride: int) -> Variable:
    """Map (job, row, position, channel) to (job, row, window, size * channel)."""
    count = (inputs.shape[2] - size) // stride + 1
    positions = stride * np.arange(count)[:, None] + np.arange(size)
    windows = inputs.value.take(positions, axis=2)

    def scatter_gradient(gradient: Array) -> Array:
        total, parts = np.zeros_like(inputs.value), gradient.reshape(windows.shape)
        for offset in range(size):
            total[:, :, offset : offset + stride * count : stride] += parts[:, :, :, offset]
        return total

    return record_operation(windows.reshape(*windows.shape[:3], -1), (inputs, scatter_gradient))


def concatenate_features(parts: Sequence[Variable]) -> Variable:
    links: list[Link] = []
    start = 0
    for part in parts:
        columns = slice(start, start + part.shape[-1])
        links.append((part, lambda gradient, columns=columns: gradient[..., columns]))
        start = columns.stop
    return record_operation(np.concatenate([part.value for part in parts], -1), *links)
