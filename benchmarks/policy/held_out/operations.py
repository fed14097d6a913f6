"""Operations and losses that only the held-out families use."""

import math

import numpy as np

from benchmarks.policy.suite.autodiff import Array, Variable, record_operation


def _compute_softmax(values: Array) -> Array:
    exponentials = np.exp(values - values.max(-1, keepdims=True))
    return exponentials / exponentials.sum(-1, keepdims=True)


def apply_softmax(inputs: Variable) -> Variable:
    outputs = _compute_softmax(inputs.value)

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


def compute_mixture_loss(outputs: Array, targets: Array) -> tuple[Array, Array]:
    """The negative log-likelihood of a Gaussian mixture: logits, means and raw deviations."""
    logits, means, raw_deviations = np.split(outputs, 3, axis=-1)
    deviations = 0.05 + np.logaddexp(raw_deviations, 0)
    shares, scores = _compute_softmax(logits), (targets - means) / deviations
    joint = logits - 0.5 * scores * scores - np.log(deviations)
    losses = np.logaddexp.reduce(logits, -1) - np.logaddexp.reduce(joint, -1)
    posterior, slopes = _compute_softmax(joint), 0.5 + 0.5 * np.tanh(0.5 * raw_deviations)
    gradients = [
        shares - posterior,
        -posterior * scores / deviations,
        posterior * (1 - scores * scores) / deviations * slopes,
    ]
    return losses + 0.5 * math.log(2 * math.pi), np.concatenate(gradients, -1)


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
