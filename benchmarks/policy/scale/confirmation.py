"""Problems that confirm a gain on the development problems. No constant is searched on them."""

import numpy as np
from numpy.random import default_rng

from benchmarks.policy.scale.data import (
    Array,
    Sample,
    apply_teacher,
    draw_normal,
    generate_features,
    generate_profiles,
    join_columns,
)
from benchmarks.policy.scale.graph import Code, Graph, Value
from benchmarks.policy.scale.problem import Problem


def _generate_readings(sample: Sample) -> Array:
    """The 16 targets have a noise that grows with their size."""
    profiles = generate_profiles(sample)
    targets = profiles[..., 3::6] * (1 + 0.2 * sample.draw_row_noise(16))
    return join_columns(profiles[..., ::2] + 0.1 * sample.draw_row_noise(48), targets)


def _build_density(graph: Graph) -> Value:
    """The loss is a Gaussian's negative log-likelihood, plus a constant that keeps it positive."""
    hidden = graph.row[:48]
    for _ in range(3):
        hidden = graph.apply_tanh(graph.apply_network("glorot", hidden, 72))
    outputs = graph.apply_network("torch", hidden, 32)
    errors = graph.add_values(outputs[:16], graph.row[48:], -1)
    variances = graph.map_values(Code.AFFINE, graph.map_values(Code.EXP, outputs[16:]), 1, 1e-3)
    squares = graph.multiply_values(errors, errors)
    scaled = graph.multiply_values(squares, graph.invert_values(variances))
    terms = graph.add_values(scaled, graph.map_values(Code.LOG, variances))
    return graph.map_values(Code.AFFINE, graph.sum_values(terms, 1 / 32), 1, 3)


def _generate_clicks(sample: Sample) -> Array:
    tokens, features = sample.draw_tokens(300, 4), generate_features(sample, 12)
    embedded = draw_normal(default_rng(37), 300, 4)[tokens].reshape(*sample.shape, 16)
    logits = 6 * apply_teacher(np.concatenate([embedded, features], -1), 32, 4)
    return join_columns(tokens, features, sample.draw_softmax_labels(logits))


def _build_clicks(graph: Graph) -> Value:
    """Four small embedding tables and some dense features feed a cross network."""
    tables = [graph.add_normal_tensor(0.05, 300, 8) for _ in range(4)]
    parts = [graph.read_row(table, graph.row[n : n + 1]) for n, table in enumerate(tables)]
    state = inputs = np.concatenate([*parts, graph.row[4:-1]])
    for _ in range(2):
        crossed = graph.multiply_values(inputs, graph.apply_network("torch", state, 44))
        state = graph.add_values(state, crossed)
    return graph.compute_cross_entropy(graph.apply_network("torch", state, 64, 4), graph.row[-1:])


def _generate_clusters(sample: Sample) -> Array:
    """Each of 24 labels has 8 clusters, which a random network distorts."""
    labels = sample.draw_labels(sample.draw_label_shares(0.5, 24))
    centers = draw_normal(default_rng(41), 24, 8, 16)
    latent = centers[labels[..., 0], sample.generator.integers(8, size=sample.shape)]
    latent = 0.7 * latent + 0.4 * generate_features(sample, 16)
    inputs = 2 * apply_teacher(latent, 64, 48) + 0.2 * sample.draw_row_noise(48)
    return join_columns(inputs, labels)


def _build_gated(graph: Graph) -> Value:
    """Residual blocks of gated linear units, with a normalization after each."""
    state = graph.apply_network("small", graph.row[:-1], 40)
    for _ in range(3):
        hidden = graph.apply_network("small", state, 96)
        hidden = graph.multiply_values(graph.apply_swish(hidden[:48], 1), hidden[48:])
        state = graph.add_values(state, graph.apply_network("small", hidden, 40))
        state = graph.apply_layer_norm(state, graph.add_tensor(np.ones(40)))
    return graph.compute_cross_entropy(graph.apply_network("small", state, 24), graph.row[-1:])


def _build_deep(graph: Graph) -> Value:
    logits = graph.apply_network("he", graph.row[:-1], *[48] * 6, 24)
    return graph.compute_cross_entropy(logits, graph.row[-1:])


PROBLEMS = {
    "density": Problem(_generate_readings, _build_density, 0.01, 4, 16, "momentum", 1.0),
    "clicks": Problem(_generate_clicks, _build_clicks, 0.05, 2, 32),
    "gated": Problem(_generate_clusters, _build_gated, 1e-3, 4, optimizer="adam"),
    "deep": Problem(_generate_clusters, _build_deep, 0.02, 8, 8, pretraining_step_count=200),
}
