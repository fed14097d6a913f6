"""Operations and losses that only the held-out families use."""

import numpy as np

from benchmarks.policy.suite.autodiff import Array, Variable, record_operation
from benchmarks.policy.suite.losses import compute_softmax


def apply_softmax(inputs: Variable) -> Variable:
    outputs = compute_softmax(inputs.value)

    def compute_gradient(gradient: Array) -> Array:
        return outputs * (gradient - (gradient * outputs).sum(-1, keepdims=True))

    return record_operation(outputs, (inputs, compute_gradient))


def apply_sine(inputs: Variable) -> Variable:
    return record_operation(
        np.sin(inputs.value), (inputs, lambda gradient: gradient * np.cos(inputs.value))
    )


def apply_exponential(inputs: Variable) -> Variable:
    outputs = np.exp(inputs.value)
    return record_operation(outputs, (inputs, lambda gradient: gradient * outputs))


def normalize_length(inputs: Variable) -> Variable:
    scale = 1 / np.sqrt((inputs.value * inputs.value).sum(-1, keepdims=True) + 1e-6)
    outputs = inputs.value * scale

    def compute_gradient(gradient: Array) -> Array:
        return scale * (gradient - outputs * (gradient * outputs).sum(-1, keepdims=True))

    return record_operation(outputs, (inputs, compute_gradient))


def _limit_exponent(values: Array, limit: float) -> tuple[Array, Array]:
    """Return exp(values) continued by its tangent above `limit`, and its derivative."""
    slopes = np.exp(np.minimum(values, limit))
    return slopes * (1 + np.maximum(values - limit, 0)), slopes


def compute_poisson_deviance(outputs: Array, targets: Array) -> tuple[Array, Array]:
    rates, slopes = _limit_exponent(outputs, 4.0)
    losses = rates - targets + targets * (np.log(np.maximum(targets, 1)) - outputs)
    return losses.mean(-1), (slopes - targets) / outputs.shape[-1]


def compute_survival_loss(outputs: Array, targets: Array) -> tuple[Array, Array]:
    """Piecewise-constant log-hazards. `targets` holds each interval's exposure, then its event."""
    exposures, events = np.split(targets, 2, axis=-1)
    hazards, slopes = _limit_exponent(outputs, 2.0)
    return (hazards * exposures - events * outputs).sum(-1), slopes * exposures - events


def compute_margin_loss(outputs: Array, targets: Array) -> tuple[Array, Array]:
    """The mean hinge loss of each wrong candidate's score against the right one's."""
    is_label = targets[..., None] == np.arange(outputs.shape[-1])
    margins = 1 + outputs - (outputs * is_label).sum(-1, keepdims=True)
    slopes = ((margins > 0) & ~is_label).astype(outputs.dtype) / (outputs.shape[-1] - 1)
    return (slopes * margins).sum(-1), slopes - is_label * slopes.sum(-1, keepdims=True)
