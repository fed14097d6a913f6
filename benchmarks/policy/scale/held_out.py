"""The learning problems on which no policy may be tuned. Run them once, for a final figure."""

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
from benchmarks.policy.scale.graph import Code, Graph, Layer, Tensor, Value
from benchmarks.policy.scale.problem import Problem


def _generate_segments(sample: Sample) -> Array:
    return np.roll(generate_profiles(sample), 40, -1)


def _build_recurrent(graph: Graph) -> Value:
    """A gated recurrent network reads five segments of a day and predicts the sixth."""
    *segments, targets = np.split(graph.row, 6)
    layer, state = graph.add_layer("glorot", 128, 80), graph.map_values(Code.AFFINE, graph.row, 0)
    state = state[:64]
    for segment in segments:
        gate, candidate = np.split(graph.apply_layer(layer, np.concatenate([segment, state])), 2)
        change = graph.add_values(graph.apply_tanh(candidate), state, -1)
        change = graph.multiply_values(change, graph.map_values(Code.SIGMOID, gate))
        state = graph.add_values(state, change)
    hidden = graph.apply_tanh(graph.apply_network("glorot", state, 48))
    return graph.compute_squared_error(graph.apply_network("glorot", hidden, 16), targets)


def _generate_sequences(sample: Sample) -> Array:
    tokens = sample.draw_tokens(96, 6)
    embedded = draw_normal(default_rng(37), 96, 9)[tokens]
    salient = np.take_along_axis(embedded, embedded[..., :5, :1].argmax(2, keepdims=True), 2)
    inputs = np.concatenate([salient[:, :, 0, 1:], embedded[:, :, 5, 1:]], -1)
    return join_columns(tokens, sample.draw_softmax_labels(5 * apply_teacher(inputs, 40, 48)))


def _build_attention(graph: Graph) -> Value:
    """The model is one block with four heads, and a single query over six tokens."""
    table = graph.add_normal_tensor(0.02, 96, 40)
    positions = graph.read_tensor(graph.add_normal_tensor(0.02, 6, 40))
    gain, layer = graph.add_tensor(np.ones(40)), graph.add_layer("small", 120, 40)
    embedded = [
        graph.add_values(graph.read_row(table, token), position)
        for token, position in zip(graph.row[:6, None], positions, strict=True)
    ]
    projected = [graph.apply_layer(layer, graph.apply_layer_norm(x, gain)) for x in embedded]
    heads = []
    for queries, keys, values in np.reshape(projected, (6, 3, 4, 10)).transpose(2, 1, 0, 3):
        products = [graph.multiply_values(queries[-1], key) for key in keys]
        scores = np.concatenate([graph.sum_values(item, 10**-0.5) for item in products])
        shares = graph.apply_softmax(scores)
        heads += [graph.sum_values(graph.multiply_values(column, shares)) for column in values.T]
    state = graph.add_values(embedded[-1], np.concatenate(heads))
    hidden = graph.apply_layer_norm(state, graph.add_tensor(np.ones(40)))
    hidden = graph.apply_swish(graph.apply_network("small", hidden, 80), 1.702)
    state = graph.add_values(state, graph.apply_network("small", hidden, 40))
    return graph.compute_cross_entropy(graph.apply_network("small", state, 48), graph.row[6:])


def _generate_mixtures(sample: Sample) -> Array:
    inputs = generate_features(sample, 40, decay=0.9)
    means, spreads = np.split(apply_teacher(inputs, 64, 32, 12), 2, -1)
    return join_columns(inputs, means + 0.15 * np.exp(spreads) * sample.draw_row_noise(6))


def _build_experts(graph: Graph) -> Value:
    """The model is a mixture density network whose four experts share 3-D tensors."""
    inputs, targets = graph.row[:40], graph.row[40:]
    shares = graph.apply_softmax(graph.apply_network("torch", inputs, 4))
    stacks = graph.add_normal_tensor(40**-0.5, 4, 96, 40), graph.add_normal_tensor(0.03, 4, 12, 96)
    scores = []
    for expert in range(4):
        first, second = (
            Layer(Tensor(offset + expert * shape[1] * shape[2], shape[1:]))
            for offset, shape in stacks
        )
        hidden = graph.apply_swish(graph.apply_layer(first, inputs), 1)
        means, spreads = np.split(graph.apply_layer(second, hidden), 2)
        softplus = graph.map_values(Code.LOG, graph.map_values(Code.SIGMOID, spreads, -1))
        deviations = graph.map_values(Code.AFFINE, softplus, -1, 0.05)
        errors = graph.add_values(targets, means, -1)
        errors = graph.multiply_values(errors, graph.invert_values(deviations))
        squares = graph.multiply_values(errors, errors)
        terms = graph.add_values(graph.map_values(Code.LOG, deviations), squares, 0.5)
        scores.append(graph.sum_values(terms, -1))
    logits = graph.add_values(np.concatenate(scores), graph.map_values(Code.LOG, shares))
    # The cross-entropy of label 0, plus that label's logit, is the log of the summed likelihoods.
    entropy = graph.compute_cross_entropy(logits, graph.map_values(Code.AFFINE, inputs[:1], 0))
    return graph.map_values(Code.AFFINE, graph.add_values(entropy, logits[:1]), -1 / 6, 2)


PROBLEMS = {
    "recurrent": Problem(_generate_segments, _build_recurrent, 0.1, 2, optimizer="momentum"),
    "attention": Problem(_generate_sequences, _build_attention, 1e-3, 2, optimizer="adam"),
    "experts": Problem(
        _generate_mixtures, _build_experts, 0.01, 2, 24, pretraining_step_count=1200
    ),
}
