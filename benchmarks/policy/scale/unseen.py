"""Problems that judge a policy. Their author had not read it, and no policy is tuned on them.

Each local rate is the result of `benchmarks.policy.scale.calibration`.
"""

import math
from collections.abc import Callable, Sequence
from itertools import pairwise

import numpy as np
from numpy.random import default_rng

from benchmarks.policy.scale.data import Array, Sample, apply_teacher, draw_normal, join_columns
from benchmarks.policy.scale.graph import Code, Graph, Value
from benchmarks.policy.scale.problem import Problem

_READING_DEVIATION = 0.15
_QUANTILES = (0.1, 0.5, 0.9)
# The parent of each bus. Bus 0 is connected to the transformer.
_PARENTS = (None, 0, 1, 2, 1, 4, 0, 6)


def _add_shared_network(graph: Graph, scheme: str, *sizes: int) -> Callable[[Value], Value]:
    """Return a function that applies the same new layers, with a SiLU between each two."""
    layers = [graph.add_layer(scheme, output, size) for size, output in pairwise(sizes)]

    def apply_layers(value: Value) -> Value:
        for index, layer in enumerate(layers):
            value = graph.apply_layer(layer, graph.apply_swish(value, 1) if index else value)
        return value

    return apply_layers


def _add_all_values(graph: Graph, values: Sequence[Value]) -> Value:
    total = values[0]
    for value in values[1:]:
        total = graph.add_values(total, value)
    return total


def _draw_uniform(sample: Sample, low: float, high: float, *shape: int) -> Array:
    return low + (high - low) * sample.generator.random((*sample.shape, *shape), np.float32)


def _draw_routine(sample: Sample, length: int, seed: int) -> Array:
    """Return a smooth periodic curve per household: its class's curve plus its own deviation."""
    orders = np.arange(1, 5)[:, None]
    angles = 2 * np.pi * orders * np.arange(length) / length
    basis = np.vstack([np.cos(angles) / orders, np.sin(angles) / orders], dtype=np.float32)
    shared = draw_normal(default_rng([seed, sample.is_minority, 0]), 8)
    own = draw_normal(default_rng([seed, sample.class_index, 1]), 8)
    return (0.3 * shared + 0.2 * own + 0.15 * sample.draw_household_noise(8)) @ basis


def _generate_daily_loads(sample: Sample) -> Array:
    """A row is a day of 48 log readings: a routine, heating, and three appliances' cycles."""
    slots, constants = np.arange(48, dtype=np.float32), default_rng([41, sample.class_index])
    loads = np.exp(_draw_routine(sample, 48, 41) + 0.25 * sample.draw_row_noise(1))
    coldness = np.maximum(sample.draw_row_noise(1) + 0.5 * np.cos((slots - 8) * math.pi / 24), 0)
    loads += (0.9 if sample.is_minority else 0.2) * coldness
    for start, duration, power in constants.uniform((10, 1.5, 1), (44, 5, 4), (3, 3)).tolist():
        centers = start + 2 * sample.draw_household_noise(1) + 2.5 * sample.draw_row_noise(1)
        is_used = _draw_uniform(sample, 0, 1, 1) < 0.6
        loads += power * is_used / (1 + np.square(np.square((slots - centers) / duration)))
    return np.log(loads) - 0.5 + _READING_DEVIATION * sample.draw_row_noise(48)


def _build_meter_anomaly(graph: Graph) -> Value:
    """A RealNVP flow. The loss is the negative log-likelihood, less that of the reading noise."""
    state, log_scales = graph.row.copy(), []
    for period, phase in ((1, 0), (1, 1), (2, 0), (2, 1)):
        is_fixed = np.arange(48) // period % 2 == phase
        hidden = graph.apply_relu(graph.apply_network("torch", state[is_fixed], 80, 80))
        outputs = graph.apply_network("zero", hidden, 48)
        log_scales.append(graph.apply_tanh(outputs[:24]))
        shifted = graph.add_values(state[~is_fixed], outputs[24:])
        scales = graph.map_values(Code.EXP, log_scales[-1])
        state[~is_fixed] = graph.multiply_values(shifted, scales)
    energy = graph.sum_values(graph.multiply_values(state, state), 0.5)
    total = graph.add_values(energy, graph.sum_values(_add_all_values(graph, log_scales)), -1)
    return graph.map_values(Code.AFFINE, total, 1 / 48, -0.5 - math.log(_READING_DEVIATION))


def _generate_net_loads(sample: Sample) -> Array:
    """A row is today's net load, two days' weather, the season, and tomorrow's net load.

    Pretraining covers only the summer.
    """
    hours = np.arange(24, dtype=np.float32)
    season = _draw_uniform(sample, 0.4 if sample.is_pretraining else -1, 1, 1)
    noon = 12 + 1.2 * sample.draw_household_noise(1)
    capacity = (1.2, 3, 1.8, 2.2, 1.5, 3.5)[sample.class_index]
    capacities = capacity * np.exp(0.3 * sample.draw_household_noise(1))
    clear_sky = np.maximum(1 - np.square((hours - noon) / (6 + 2 * season)), 0) * (1 + 0.3 * season)
    routine = np.exp(_draw_routine(sample, 24, 43))
    heating = (0.7 if sample.is_minority else 0.15) * np.exp(0.3 * sample.draw_household_noise(1))
    interpolation = np.maximum(1 - np.abs(hours * 7 / 23 - np.arange(8, dtype="f")[:, None]), 0)
    loads, weather = [], []
    for _ in range(2):
        clouds = sample.draw_row_noise(1) + 0.8 * sample.draw_row_noise(8)
        temperature = season + 0.5 * sample.draw_row_noise(1)
        sunshine = 1 / (1 + np.exp(1.5 * (clouds + 0.15 * sample.draw_row_noise(8)) - 0.7))
        generation = capacities * np.minimum(clear_sky * (sunshine @ interpolation), 0.8)
        coldness = np.maximum(0.4 * np.cos((hours - 4) * math.pi / 12) + 0.3 - temperature, 0)
        demand = (routine + heating * coldness) * np.exp(0.06 * sample.draw_row_noise(24))
        loads.append(demand - generation - 0.7)
        weather += [clouds, temperature]
    return join_columns(loads[0], *weather, season, loads[1])


def _build_solar_quantiles(graph: Graph) -> Value:
    """Three N-BEATS blocks with covariates, and the pinball loss."""
    residual, covariates, targets = np.split(graph.row, [24, 43])
    forecasts = []
    for index in range(3):
        hidden = graph.apply_network("torch", np.concatenate([residual, covariates]), 64, 64)
        hidden = graph.apply_relu(hidden)
        forecasts.append(graph.apply_network("torch", hidden, 24 * len(_QUANTILES)))
        if index < 2:
            residual = graph.add_values(residual, graph.apply_network("torch", hidden, 24), -1)
    losses, outputs = [], np.split(_add_all_values(graph, forecasts), len(_QUANTILES))
    for quantile, forecast in zip(_QUANTILES, outputs, strict=True):
        errors = graph.add_values(forecast, targets, -1)
        losses.append(graph.add_values(graph.apply_relu(errors), errors, -quantile))
    return graph.sum_values(_add_all_values(graph, losses), 1 / 24)


def _generate_thefts(sample: Sample) -> Array:
    """A row is four weeks of six-hourly loads and a label.

    A meter injects one of five manipulations into a quarter of its rows, from a random day on.
    Vacations and weather change honest rows too.
    """
    slots = np.arange(112, dtype=np.float32)
    logs = np.tile(_draw_routine(sample, 4, 47), 28) + 0.5 * np.tile(
        _draw_routine(sample, 28, 53), 4
    )
    weather = np.repeat(sample.draw_row_noise(28).cumsum(-1), 4, -1)
    logs = logs + (0.05 if sample.is_minority else 0.02) * weather
    loads = np.exp(logs + 0.15 * sample.draw_row_noise(112))
    is_absent = np.abs(slots - _draw_uniform(sample, -200, 300, 1)) < _draw_uniform(
        sample, 4, 16, 1
    )
    loads = np.where(is_absent, 0.3 * np.sqrt(loads), loads)
    severity, means = _draw_uniform(sample, 0.4, 0.8, 1), loads.mean(-1, keepdims=True)
    manipulations = (
        loads * severity,
        np.minimum(loads, 1.3 * severity * means),
        loads * (1 - (1 - severity) * _draw_uniform(sample, 0, 2, 112).clip(0, 1.5)),
        np.where(slots % 4 == np.floor(_draw_uniform(sample, 0, 4, 1)), severity * loads, loads),
        np.roll(loads, 2, -1),
    )
    labels = _draw_uniform(sample, 0, 1, 1) < 0.25
    kinds = sample.draw_labels(sample.draw_label_shares(1, len(manipulations)))
    is_active = labels & (slots > _draw_uniform(sample, 28, 84, 1))
    loads = np.where(is_active, np.choose(kinds, manipulations), loads)
    return join_columns(2 * (loads / loads.mean(-1, keepdims=True) - 1), labels.astype(int))


def _build_theft(graph: Graph) -> Value:
    """An MLP-Mixer with one token per week, and the focal loss with an exponent of 2."""
    embed_week = _add_shared_network(graph, "glorot", 28, 40)
    tokens = np.array([embed_week(week) for week in np.split(graph.row[:-1], 4)])
    for _ in range(2):
        for sizes in ((4, 8, 4), (40, 80, 40)):
            mix_values = _add_shared_network(graph, "glorot", *sizes)
            gain = graph.add_tensor(np.ones(40))
            normalized = np.array([graph.apply_layer_norm(token, gain) for token in tokens])
            if sizes[0] == len(tokens):
                changes = np.array([mix_values(channel) for channel in normalized.T]).T
            else:
                changes = np.array([mix_values(token) for token in normalized])
            tokens = graph.add_values(tokens.ravel(), changes.ravel()).reshape(tokens.shape)
    pooled = graph.apply_layer_norm(
        _add_all_values(graph, list(tokens)), graph.add_tensor(np.ones(40))
    )
    entropy = graph.compute_cross_entropy(graph.apply_network("small", pooled, 2), graph.row[-1:])
    probability = graph.map_values(Code.EXP, graph.map_values(Code.AFFINE, entropy, -1))
    error = graph.map_values(Code.AFFINE, probability, -1, 1)
    return graph.multiply_values(graph.multiply_values(error, error), entropy)


def _generate_battery_racks(sample: Sample) -> Array:
    """A row has the telemetry of 8 modules and the site, then 12 at-risk and 12 failure flags.

    The weakest module decides the hazard, and the observation ends at a random quarter.
    """
    offsets = draw_normal(default_rng([59, sample.class_index]), 2, 8)
    site = 0.6 * offsets[0] + 0.7 * sample.draw_household_noise(8) + 0.3 * sample.draw_row_noise(8)
    modules = 0.4 * offsets[1] + 0.4 * sample.draw_household_noise(1, 8)
    modules = modules + 0.5 * sample.draw_row_noise(1, 8) + 0.6 * sample.draw_row_noise(8, 8)
    conditions = np.concatenate([modules, np.broadcast_to(site[..., None, :], modules.shape)], -1)
    wear = apply_teacher(conditions.reshape(-1, 16), 24, 2).reshape(*sample.shape, 8, 2)
    quarters = np.arange(12, dtype=np.float32)
    logits = 4 * wear[..., 0].max(-1, keepdims=True) - 8
    logits = logits + 0.35 * quarters * np.exp(0.7 * wear[..., 1].mean(-1, keepdims=True))
    failures = _draw_uniform(sample, 0, 1, 12) < 1 / (1 + np.exp(-logits))
    is_at_risk = (failures.cumsum(-1) == failures) & (quarters < _draw_uniform(sample, 3, 20, 1))
    flags = np.concatenate([is_at_risk, is_at_risk & failures], -1).astype(np.int8)
    return join_columns(modules.reshape(*sample.shape, 64), site, flags)


def _build_battery_survival(graph: Graph) -> Value:
    """A Deep Sets model, and the negative log-likelihood of a censored discrete-time hazard."""
    modules, site, is_at_risk, failures = np.split(graph.row, [64, 72, 84])
    encode_module = _add_shared_network(graph, "he", 16, 48, 48)
    codes = [encode_module(np.concatenate([module, site])) for module in np.split(modules, 8)]
    largest = codes[0]
    for code in codes[1:]:
        largest = graph.add_values(largest, graph.apply_relu(graph.add_values(code, largest, -1)))
    mean = graph.map_values(Code.AFFINE, _add_all_values(graph, codes), 1 / len(codes))
    logits = graph.apply_network("glorot", np.concatenate([largest, mean, site]), 128, 64, 12)
    odds = graph.map_values(Code.EXP, logits)
    softplus = graph.map_values(Code.LOG, graph.map_values(Code.AFFINE, odds, 1, 1))
    exposure = graph.multiply_values(softplus, is_at_risk)
    return graph.sum_values(graph.add_values(exposure, graph.multiply_values(logits, failures), -1))


def _generate_power_flows(sample: Sample) -> Array:
    """A row has each bus's three loads, power factor and line impedance, then its three voltages.

    The targets come from an unbalanced power flow, with heavy-tailed measurement errors. The
    minority has long rural lines. Pretraining uses a planning model, whose phases are uncoupled.
    """
    bus_count = len(_PARENTS)
    paths = np.eye(bus_count, dtype=np.complex64)  # Nonzero if the column's line feeds the row.
    for bus, parent in enumerate(_PARENTS):
        paths[bus] += 0 if parent is None else paths[parent]
    lengths = np.exp(0.4 * sample.draw_household_noise(bus_count, 1) + 0.5 * sample.is_minority)
    reactances = (0.7 if sample.is_minority else 0.3) * np.exp(
        0.2 * sample.draw_household_noise(1, 1)
    )
    exports = (0.2, 1.5, 0.3, 0.5, 0.2, 0.8)[sample.class_index] * _draw_uniform(sample, 0, 1, 1, 1)
    powers = 0.5 * sample.draw_household_noise(bus_count, 3) + 0.6 * sample.draw_row_noise(
        bus_count, 3
    )
    powers = np.minimum(0.6 * np.exp(powers), 3) - exports * _draw_uniform(
        sample, 0, 2, bus_count, 3
    )
    reactive_shares = _draw_uniform(sample, -0.1, 0.6, bus_count, 1)
    rotations = np.exp(-2j * np.pi * np.arange(3) / 3).astype(np.complex64)
    impedances, voltages = 0.004 * lengths * (1 + 1j * reactances), rotations
    for _ in range(2):
        currents = paths.T @ np.conj(powers * (1 + 1j * reactive_shares) / voltages)
        currents += 0 if sample.is_pretraining else 0.6 * currents.sum(-1, keepdims=True)
        voltages = rotations - paths @ (impedances * currents)
    errors = 0.02 * sample.generator.standard_t(3, voltages.shape)
    lines = np.broadcast_arrays(
        3 * reactive_shares - 0.75, lengths - 1.2, lengths * reactances - 0.5
    )
    inputs = np.concatenate([powers - 0.4, *lines], -1)
    targets = 25 * (1 - np.abs(voltages)) + errors
    return join_columns(*(part.reshape(*sample.shape, -1) for part in (inputs, targets)))


def _build_feeder_voltage(graph: Graph) -> Value:
    """A graph network with a pass to the root and one to the leaves, and the pseudo-Huber loss."""
    buses = np.split(graph.row[:48], len(_PARENTS))
    pass_upward = _add_shared_network(graph, "glorot", 6 + 32, 64, 32)
    pass_downward = _add_shared_network(graph, "glorot", 6 + 64, 80, 32)
    zeros = graph.map_values(Code.AFFINE, graph.row[:32], 0)
    upward, downward = dict[int, Value](), dict[int | None, Value]({None: zeros})
    for bus in reversed(range(len(buses))):
        children = [upward[child] for child, parent in enumerate(_PARENTS) if parent == bus]
        total = _add_all_values(graph, children or [zeros])
        upward[bus] = graph.add_values(total, pass_upward(np.concatenate([buses[bus], total])))
    for bus, parent in enumerate(_PARENTS):
        change = pass_downward(np.concatenate([buses[bus], upward[bus], downward[parent]]))
        downward[bus] = graph.add_values(downward[parent], change)
    read_voltages = _add_shared_network(graph, "glorot", 32, 3)
    outputs = np.concatenate([read_voltages(downward[bus]) for bus in range(len(buses))])
    errors = graph.add_values(outputs, graph.row[48:], -1)
    squares = graph.map_values(Code.AFFINE, graph.multiply_values(errors, errors), 1, 0.25**2)
    roots = graph.multiply_values(squares, graph.map_values(Code.INVERSE_ROOT, squares))
    return graph.map_values(Code.AFFINE, graph.sum_values(roots), 1 / len(roots), -0.25)


def _generate_current_triplets(sample: Sample) -> Array:
    """A row has two current cycles of one appliance, and one of another in the same household.

    A cycle has an unknown phase, and other loads leak into it. The catalogue has 24 families of 16
    models, and only the minority has the last 8 families. Pretraining uses laboratory recordings.
    """
    constants, orders = default_rng(61), np.arange(1, 12, dtype=np.float32)
    parts = draw_normal(constants, 24, 1, 11, 2) + 0.5 * draw_normal(constants, 24, 16, 11, 2)
    catalogue = parts.view(np.complex64).reshape(-1, 11) * orders**-0.7
    catalogue /= np.linalg.norm(catalogue, axis=-1, keepdims=True)
    first_family = 8 if sample.is_minority else 0
    families = first_family + sample.generator.integers(16, size=(sample.household_count, 3))
    owned = 16 * families.repeat(3, 1) + sample.generator.integers(16, size=(len(families), 9))
    anchors = sample.generator.integers(9, size=sample.shape)
    negatives = (anchors + sample.generator.integers(1, 9, sample.shape)) % 9
    basis = np.exp(2j * np.pi * orders[:, None] * np.arange(40) / 40).astype(np.complex64)
    interference = 0.3 if sample.is_pretraining else 1.0
    cycles = []
    for indexes in (anchors, anchors, negatives):
        harmonics = catalogue[np.take_along_axis(owned, indexes, 1)]
        leakage = catalogue[sample.generator.integers(len(catalogue), size=sample.shape)]
        harmonics += interference * _draw_uniform(sample, 0, 0.5, 1) * leakage
        phases = 0.5 * interference * sample.draw_row_noise(1) + 0.2 * sample.draw_household_noise(
            1
        )
        cycle = (harmonics * np.exp(1j * phases * orders) @ basis).real
        cycles.append(1.4 * cycle + 0.15 * interference * sample.draw_row_noise(40))
    return join_columns(*cycles)


def _build_load_signature(graph: Graph) -> Value:
    """A Siamese encoder onto the unit sphere, and the triplet loss with a margin of 0.5."""
    encode_cycle, codes = _add_shared_network(graph, "he", 40, 128, 112, 32), []
    for cycle in np.split(graph.row, 3):
        code = encode_cycle(cycle)
        square = graph.sum_values(graph.multiply_values(code, code))
        scale = graph.map_values(Code.INVERSE_ROOT, square, constant=1e-6)
        codes.append(graph.multiply_values(code, scale))
    anchor, positive, negative = codes
    gap = graph.sum_values(graph.multiply_values(anchor, graph.add_values(negative, positive, -1)))
    return graph.apply_relu(graph.map_values(Code.AFFINE, gap, 2, 0.5))


PROBLEMS = {
    "meter_anomaly": Problem(
        _generate_daily_loads, _build_meter_anomaly, 0.3, 4, max_gradient_norm=5, row_count=32
    ),
    "solar_quantiles": Problem(
        _generate_net_loads,
        _build_solar_quantiles,
        0.1,
        5,
        pretraining_step_count=600,
        row_count=90,
    ),
    "theft": Problem(_generate_thefts, _build_theft, 0.1, 3, optimizer="momentum", row_count=24),
    "battery_survival": Problem(
        _generate_battery_racks, _build_battery_survival, 0.3, 2, 8, "momentum", row_count=8
    ),
    "feeder_voltage": Problem(
        _generate_power_flows,
        _build_feeder_voltage,
        0.0003,
        3,
        optimizer="adam",
        pretraining_step_count=400,
        row_count=192,
    ),
    "load_signature": Problem(
        _generate_current_triplets,
        _build_load_signature,
        3e-3,
        3,
        optimizer="adam",
        pretraining_step_count=400,
        row_count=48,
    ),
}
