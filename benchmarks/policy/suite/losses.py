"""Each loss maps outputs (job, row, column) and targets to row losses and their gradients."""

import math
from collections.abc import Callable

import numpy as np

from benchmarks.policy.suite.autodiff import Array

Loss = Callable[[Array, Array], tuple[Array, Array]]


def compute_softmax(values: Array) -> Array:
    exponentials = np.exp(values - values.max(-1, keepdims=True))
    return exponentials / exponentials.sum(-1, keepdims=True)


def compute_squared_error(outputs: Array, targets: Array) -> tuple[Array, Array]:
    errors, count = outputs - targets, outputs.shape[-1]
    return np.einsum("jrc,jrc->jr", errors, errors) / count, errors * (2 / count)


def compute_absolute_error(outputs: Array, targets: Array) -> tuple[Array, Array]:
    errors = outputs - targets
    return np.abs(errors).mean(-1), np.sign(errors) / outputs.shape[-1]


def compute_huber_loss(outputs: Array, targets: Array) -> tuple[Array, Array]:
    errors = outputs - targets
    slopes = errors.clip(-1, 1)
    return (slopes * (errors - 0.5 * slopes)).mean(-1), slopes / outputs.shape[-1]


def compute_pinball_loss(outputs: Array, targets: Array) -> tuple[Array, Array]:
    """The minimum is at the 0.8 quantile."""
    errors = outputs - targets
    slopes = (errors > 0).astype(outputs.dtype) - 0.8
    return (slopes * errors).mean(-1), slopes / outputs.shape[-1]


def compute_cross_entropy(outputs: Array, targets: Array) -> tuple[Array, Array]:
    """`targets` holds one label per row."""
    shifted = outputs - outputs.max(-1, keepdims=True)
    exponentials = np.exp(shifted)
    totals = np.einsum("jrc->jr", exponentials)
    is_label = targets[..., None] == np.arange(outputs.shape[-1])
    losses = np.log(totals) - shifted[is_label].reshape(totals.shape)
    return losses, exponentials / totals[..., None] - is_label


def compute_binary_cross_entropy(outputs: Array, targets: Array) -> tuple[Array, Array]:
    losses = np.maximum(outputs, 0) + np.log1p(np.exp(-np.abs(outputs))) - outputs * targets
    return losses.mean(-1), (0.5 + 0.5 * np.tanh(0.5 * outputs) - targets) / outputs.shape[-1]


def compute_mixture_loss(outputs: Array, targets: Array) -> tuple[Array, Array]:
    """The negative log-likelihood of a Gaussian mixture: logits, means and raw deviations."""
    logits, means, raw_deviations = np.split(outputs, 3, axis=-1)
    deviations = 0.05 + np.logaddexp(raw_deviations, 0)
    shares, scores = compute_softmax(logits), (targets - means) / deviations
    joint = logits - 0.5 * scores * scores - np.log(deviations)
    losses = np.logaddexp.reduce(logits, -1) - np.logaddexp.reduce(joint, -1)
    posterior, slopes = compute_softmax(joint), 0.5 + 0.5 * np.tanh(0.5 * raw_deviations)
    gradients = [
        shares - posterior,
        -posterior * scores / deviations,
        posterior * (1 - scores * scores) / deviations * slopes,
    ]
    return losses + 0.5 * math.log(2 * math.pi), np.concatenate(gradients, -1)
