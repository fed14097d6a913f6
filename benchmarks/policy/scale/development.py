"""The learning problems on which a policy may be tuned."""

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
from benchmarks.policy.scale.graph import Code, Graph, Layer, Value
from benchmarks.policy.scale.problem import Problem


def _build_autoencoder(graph: Graph) -> Value:
    code = graph.apply_network("glorot", graph.row, 128, 24, leak=0.1)
    outputs = graph.apply_network("glorot", code, 128, 96, leak=0.1)
    return graph.compute_squared_error(outputs, graph.row)


def _generate_forecasts(sample: Sample) -> Array:
    """The targets are 32 readings of a day, and the inputs the other 64."""
    return generate_profiles(sample)[..., np.argsort(np.arange(96) % 48 >= 32, kind="stable")]


def _build_forecaster(graph: Graph) -> Value:
    outputs = graph.apply_network("he", graph.row[:64], 96, 96, 32)
    return graph.compute_squared_error(outputs, graph.row[64:])


def _generate_regression(sample: Sample) -> Array:
    inputs = generate_features(sample, 32)
    return join_columns(inputs, apply_teacher(inputs, 48, 48, 8) + 0.1 * sample.draw_row_noise(8))


def _build_residual(graph: Graph) -> Value:
    state = graph.apply_network("torch", graph.row[:32], 48)
    for _ in range(2):
        hidden = graph.apply_layer_norm(state, graph.add_tensor(np.ones(48)))
        hidden = graph.apply_swish(graph.apply_network("torch", hidden, 64), 1.702)
        state = graph.add_values(state, graph.apply_network("torch", hidden, 48))
    return graph.compute_squared_error(graph.apply_network("torch", state, 8), graph.row[32:])


def _generate_tokens(sample: Sample) -> Array:
    tokens = sample.draw_tokens(160, 3)
    embedded = draw_normal(default_rng(19), 160, 12)[tokens].reshape(*sample.shape, 36)
    return join_columns(tokens, sample.draw_softmax_labels(5 * apply_teacher(embedded, 64, 160)))


def _build_tokens(graph: Graph) -> Value:
    table = graph.add_normal_tensor(1, 160, 24)
    embedded = np.concatenate([graph.read_row(table, slot) for slot in graph.row[:3, None]])
    logits = graph.apply_network("torch", embedded, 96, 160)
    return graph.compute_cross_entropy(logits, graph.row[3:])


def _generate_waveforms(sample: Sample) -> Array:
    """A row has one of 12 waveforms at a random offset. The minority has four of its own."""
    templates = np.pad(draw_normal(default_rng(23), 12, 16) * np.hanning(16), ((0, 0), (48, 48)))
    known = range(6, 12) if sample.is_minority else range(8)
    choices = sample.generator.choice(known, (sample.household_count, 4))
    labels = np.take_along_axis(choices, sample.generator.integers(4, size=sample.shape), 1)
    labels = labels[..., None]
    signals = templates[labels, sample.generator.integers(49, size=labels.shape) + np.arange(64)]
    signals *= 1.5 * np.exp(0.3 * sample.draw_household_noise(1))
    noise = sample.draw_row_noise(64)
    return join_columns(signals + 0.45 * noise + 0.08 * noise.cumsum(-1), labels)


def _build_convolution(graph: Graph) -> Value:
    features = graph.apply_convolution("he", graph.row[:64, None], 16, 8, 4)
    features = graph.apply_convolution("he", features, 32, 3, 2)
    logits = graph.apply_network("he", features.ravel(), 48, 12)
    return graph.compute_cross_entropy(logits, graph.row[64:])


def _generate_softmax(sample: Sample) -> Array:
    """The features are correlated, uncentred and unequally scaled."""
    latent = generate_features(sample, 24)
    scales = np.exp(0.7 * draw_normal(default_rng(29), 192))
    inputs = scales * np.maximum(apply_teacher(latent, 192) + 0.3, 0)
    return join_columns(inputs, sample.draw_softmax_labels(5 * apply_teacher(latent, 40, 64)))


def _build_softmax(graph: Graph) -> Value:
    logits = graph.apply_network("zero", graph.row[:-1], 64)
    return graph.compute_cross_entropy(logits, graph.row[-1:])


def _generate_ratings(sample: Sample) -> Array:
    users, items = sample.draw_tokens(500, 1), sample.draw_tokens(400, 1)
    left, right = draw_normal(default_rng(31), 2, 500, 32) * np.arange(1, 33) ** -0.5
    ratings = (left @ right.T)[users, items] + 0.2 * sample.draw_row_noise(1)
    return join_columns(users, items, ratings)


def _build_factorization(graph: Graph) -> Value:
    """The updates are sparse, and the two tables start near a saddle point."""
    user = graph.read_row(graph.add_normal_tensor(0.02, 500, 20), graph.row[:1])
    item = graph.read_row(graph.add_normal_tensor(0.02, 400, 20), graph.row[1:2])
    product = graph.sum_values(graph.multiply_values(user, item))
    return graph.compute_squared_error(product, graph.row[2:])


def _generate_spectra(sample: Sample) -> Array:
    """A machine condition is a series of harmonics and sidebands at a multiple of the shaft speed.

    Pretraining covers a narrow range of speeds, as a test rig does.
    """
    constants, bins = default_rng(2027), np.arange(128)
    speeds, table = np.geomspace(4.5, 8, 400)[:, None], np.zeros((16, 400, 128), np.float32)
    for condition, spectra in enumerate(table):
        peaks = [(1.0, 1.0), (2.0, 0.6)]
        order, spacing = constants.uniform(2.2, 5.5), constants.choice([0, 0.4, 1])
        for harmonic in range(1, 5 if condition else 1):
            height = constants.uniform(0.5, 1)
            peaks.append((harmonic * order, height))
            if spacing:
                peaks += [(harmonic * order + sign * spacing, height / 2) for sign in (-1, 1)]
        for multiple, height in peaks:
            spectra += height * np.exp(-0.5 * ((bins - multiple * speeds) / 0.8) ** 2)
    bounds = (260, 380) if sample.is_minority else (20, 260)
    bounds = (100, 180) if sample.is_pretraining else bounds
    speed_indexes = sample.generator.integers(*bounds, (sample.household_count, 1))
    speed_indexes = speed_indexes + sample.generator.integers(-20, 20, sample.shape)
    basis = 0.15 * np.cos(np.outer(range(6), bins) * np.pi / 128, dtype=np.float32)
    gains = np.exp(sample.draw_household_noise(6) @ basis)
    gains = gains * (1.2 + 1.8 * sample.generator.random((*sample.shape, 1), np.float32))
    noise = sample.draw_household_noise(6) @ basis + 0.35 * sample.draw_row_noise(128) - 0.2
    labels = sample.draw_labels(sample.draw_label_shares(0.3, 16) + 0.7 * (np.arange(16) == 0))
    return join_columns(gains * table[labels[..., 0], speed_indexes] + noise, labels)


def _build_bearing(graph: Graph) -> Value:
    def normalize_value(value: Value) -> Value:
        gain, bias = graph.add_tensor(np.ones(64)), graph.add_tensor(np.zeros(64))
        return graph.apply_layer_norm(value, gain, bias)

    state = graph.apply_network("he", graph.row[:-1], 64)
    for _ in range(2):
        state = graph.add_values(state, graph.apply_network("he", normalize_value(state), 96, 64))
    logits = graph.apply_network("he", normalize_value(state), 16)
    return graph.compute_cross_entropy(logits, graph.row[-1:])


def _generate_commands(sample: Sample) -> Array:
    """A command is four phonemes in eight frames. The minority has an accent."""
    constants = default_rng(2027)
    phonemes, accent = 0.6 * draw_normal(constants, 14, 20), draw_normal(constants, 14, 20)
    phonemes = 0.7 * phonemes + 0.43 * accent if sample.is_minority else phonemes
    commands, basis = constants.integers(14, size=(64, 4)), 0.06 * draw_normal(constants, 6, 400)
    scale, count = 0.5 if sample.is_pretraining else 1.0, sample.household_count
    distortions = phonemes @ (sample.draw_household_noise(6) @ basis).reshape(count, 20, 20)
    voices = phonemes + scale * (distortions + 0.6 * sample.draw_household_noise(20))
    labels = sample.draw_labels(sample.draw_label_shares(0.2, 64))
    positions = sample.generator.uniform(0.4, 0.65, labels.shape) * np.arange(8)
    positions = np.minimum(positions + sample.generator.uniform(-0.3, 0.8, labels.shape), 3)
    frames = voices[np.arange(count)[:, None, None], commands[labels, positions.astype(int)]]
    deviations = scale * sample.generator.uniform(0.5, 1, (count, 1, 1)).astype(np.float32)
    noise = deviations * sample.draw_row_noise(160)
    return join_columns(frames.reshape(noise.shape) + noise, labels)


def _build_keyword(graph: Graph) -> Value:
    """The model is a gated recurrent unit."""
    input_layer = graph.add_layer("glorot", 192, 20)
    blocks = np.linalg.qr(draw_normal(graph.generator, 3, 64, 64))[0]
    recurrent_layer = Layer(graph.add_tensor(np.vstack(blocks)))
    state = graph.map_values(Code.AFFINE, graph.row[:64], 0)
    for frame in np.split(graph.row[:-1], 8):
        projected = graph.apply_layer(input_layer, frame)
        recurrent = graph.apply_layer(recurrent_layer, state)
        gates = graph.map_values(Code.SIGMOID, graph.add_values(projected[:128], recurrent[:128]))
        reset = graph.multiply_values(gates[:64], recurrent[128:])
        candidate = graph.apply_tanh(graph.add_values(projected[128:], reset))
        retained = graph.multiply_values(gates[64:], graph.add_values(state, candidate, -1))
        state = graph.add_values(candidate, retained)
    return graph.compute_cross_entropy(graph.apply_network("glorot", state, 64), graph.row[-1:])


def _generate_appliances(sample: Sample) -> Array:
    """The targets are 12 appliances' energy in five periods. Only the minority has the last 3."""
    constants, cycles = default_rng(2027), np.zeros((12, 64, 64), np.float32)
    for cycle in cycles:
        levels = constants.uniform(3, 7) * constants.permutation([1, 1, *constants.random(4) * 0.8])
        knots = np.linspace(-1, constants.uniform(6, 13), 8)
        cycle[:] = np.interp(np.arange(64) - np.arange(-4, 60)[:, None], knots, [0, *levels, 0])
    energies = cycles[..., 12:52].reshape(12, 64, 5, 8).mean(-1)
    usage = sample.draw_label_shares(0.5, 12) * np.repeat([1, 4 * sample.is_minority], [9, 3])
    loads = 0.4 * generate_profiles(sample)[..., 24:88] + 0.3 * sample.draw_row_noise(64)
    targets = np.zeros((*sample.shape, 5, 12), np.float32)
    for _ in range(3):
        labels, power = sample.draw_labels(usage), np.exp(0.12 * sample.draw_household_noise(1))
        index = labels[..., 0], sample.generator.integers(64, size=sample.shape)
        loads += power * cycles[index]
        targets += (power * energies[index])[..., None] * (labels == np.arange(12))[..., None, :]
    return join_columns((loads - 1.5) / 2, 2 * targets.reshape(*sample.shape, 60))


def _build_appliance(graph: Graph) -> Value:
    features = graph.apply_convolution("torch", graph.row[:64, None], 24, 8, 4)
    features = graph.apply_convolution("torch", features, 56, 3, 2)
    features = graph.apply_convolution("torch", features, 56, 3, 1)
    head = graph.add_layer("torch", 12, 56)
    outputs = np.concatenate([graph.apply_layer(head, position) for position in features])
    return graph.compute_squared_error(outputs, graph.row[64:])


PROBLEMS = {
    "autoencoder": Problem(generate_profiles, _build_autoencoder, 0.3, 4),
    "forecaster": Problem(
        _generate_forecasts, _build_forecaster, 0.03, 3, pretraining_step_count=1000
    ),
    "residual": Problem(_generate_regression, _build_residual, 5e-4, 3, optimizer="adam"),
    "tokens": Problem(_generate_tokens, _build_tokens, 0.2, 2, 32),
    "convolution": Problem(_generate_waveforms, _build_convolution, 0.02, 2),
    "softmax": Problem(_generate_softmax, _build_softmax, 0.02, 2, 32),
    "factorization": Problem(_generate_ratings, _build_factorization, 0.5, 2, 32),
    "bearing": Problem(
        _generate_spectra, _build_bearing, 1e-3, 3, 12, "adam", pretraining_step_count=250
    ),
    "keyword": Problem(
        _generate_commands, _build_keyword, 0.1, 2, max_gradient_norm=5, pretraining_step_count=250
    ),
    "appliance": Problem(_generate_appliances, _build_appliance, 0.05, 2, 12, "momentum"),
}
