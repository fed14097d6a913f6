"""The held-out architectures. Each function draws one problem from `random`."""

from random import Random

from benchmarks.policy.held_out import operations, populations
from benchmarks.policy.suite import autodiff, losses
from benchmarks.policy.suite.autodiff import Variable, apply_relu, apply_silu, apply_tanh
from benchmarks.policy.suite.case import Problem
from benchmarks.policy.suite.families import draw_data_conditions, draw_initialization
from benchmarks.policy.suite.network import Initialization, Network, Scope
from benchmarks.policy.suite.populations import RegimePopulation
from benchmarks.policy.suite.task import Pretraining


def build_transformer(random: Random, initialization: Initialization) -> Problem:
    """One attention block predicts the next event, with tied input and output embeddings."""
    population, width = populations.EventLogs(draw_data_conditions(random)), 16
    length, event_count = population.length, population.event_count

    def forward(scope: Scope, events: Variable) -> Variable:
        positions = scope.get_tensor("positions", (length, width), "embedding")
        hidden = scope.apply_embedding("events", events.value, event_count, width)
        hidden = hidden + positions.reshape(-1, 1, length, width)
        keys = scope.apply_linear("key", hidden, width, has_bias=False)
        last = hidden[:, :, -1:]
        scores = scope.apply_linear("query", last, width) @ keys.swap_axes(2, 3) * width**-0.5
        context = scope.apply_linear("value", operations.apply_softmax(scores) @ hidden, width)
        last = scope.apply_layer_norm("norm", last + context)
        branch = apply_relu(scope.apply_linear("up", last, 2 * width))
        last = (last + scope.apply_linear("down", branch, width))[:, :, 0]
        table = scope.get_tensor("events.weight", (event_count, width), "embedding")
        return autodiff.apply_affine(last, table)

    network = Network(forward, losses.compute_cross_entropy, (length,), initialization)
    return Problem(network, population, 2, 512)


def build_graph_network(random: Random) -> Problem:
    population = populations.Feeders(draw_data_conditions(random))
    count = population.feature_count

    def forward(scope: Scope, graphs: Variable) -> Variable:
        hidden, adjacency = graphs[..., :count], graphs[..., count:]
        for index in range(2):
            features = autodiff.concatenate_features([hidden, adjacency @ hidden])
            hidden = apply_relu(scope.apply_linear(f"layer{index}", features, 20))
        return scope.apply_linear("output", hidden, 1)[..., 0]

    shape = (population.node_count, count + population.node_count)
    network = Network(forward, losses.compute_squared_error, shape, draw_initialization(random))
    return Problem(network, population, 3, 256)


def build_experts(random: Random) -> Problem:
    population = RegimePopulation(draw_data_conditions(random), 6, 4, sharpness=25)

    def forward(scope: Scope, inputs: Variable) -> Variable:
        rows = inputs.shape[:2]
        gates = scope.apply_linear("gate", apply_silu(scope.apply_linear("router", inputs, 16)), 10)
        experts = scope.apply_linear("experts", inputs, 40).reshape(*rows, 10, 4)
        return (operations.apply_softmax(gates).reshape(*rows, 1, 10) @ experts)[:, :, 0]

    network = Network(forward, losses.compute_huber_loss, (10,), draw_initialization(random))
    return Problem(network, population, 4)


def build_siamese(random: Random, has_margin: bool) -> Problem:
    """Scores are cosine similarities of shared encodings, with a learned temperature."""
    population = populations.Signatures(draw_data_conditions(random))

    def forward(scope: Scope, views: Variable) -> Variable:
        hidden = apply_relu(scope.apply_linear("hidden", views, 32))
        codes = operations.normalize_length(scope.apply_linear("code", hidden, 8))
        scale = operations.apply_exponential(scope.get_tensor("logit_scale", (1,), "ones"))
        return (codes[:, :, 1:] * codes[:, :, :1]).sum(-1) * scale.reshape(-1, 1, 1)

    loss = operations.compute_margin_loss if has_margin else losses.compute_cross_entropy
    network = Network(forward, loss, population.shape, draw_initialization(random))
    return Problem(network, population, 3, 512)


def build_cross_network(random: Random, is_censored: bool) -> Problem:
    """Explicit feature crosses predict log-rates."""
    population = populations.Failures(draw_data_conditions(random), is_censored)

    def forward(scope: Scope, inputs: Variable) -> Variable:
        first = hidden = apply_tanh(scope.apply_linear("input", inputs, 20))
        for index in range(2):
            hidden = hidden + first * scope.apply_linear(f"cross{index}", hidden, 20)
        return scope.apply_linear("output", hidden, population.interval_count)

    loss = operations.compute_survival_loss if is_censored else operations.compute_poisson_deviance
    return Problem(Network(forward, loss, (16,), draw_initialization(random)), population, 3)


def build_differential_equation(random: Random) -> Problem:
    """Euler steps of a physical decay, with one constant per zone, plus a learned correction."""
    population = populations.Buildings(draw_data_conditions(random))
    count = population.zone_count

    def forward(scope: Scope, rows: Variable) -> Variable:
        decay = operations.apply_exponential(scope.get_tensor("log_decay", (count,), "zeros"))
        state, states, decay = rows[:, :, 0], [], decay.reshape(-1, 1, count) * 0.1
        for step in range(population.step_count):
            features = autodiff.concatenate_features([state, rows[:, :, 1 + step]])
            hidden = apply_tanh(scope.apply_linear("hidden", features, 24))
            state = state - decay * state + scope.apply_linear("output", hidden, count)
            states.append(state)
        return autodiff.concatenate_features(states)

    shape = (1 + population.step_count, count)
    network = Network(forward, losses.compute_squared_error, shape, draw_initialization(random))
    return Problem(network, population, 2, 384)


def build_coordinate_network(random: Random) -> Problem:
    """Sine activations map a position to the field, with a high frequency in the first layer."""
    population = populations.Terrain(draw_data_conditions(random))

    def forward(scope: Scope, positions: Variable) -> Variable:
        hidden = operations.apply_sine(scope.apply_linear("first", positions, 32) * 6.0)
        hidden = operations.apply_sine(scope.apply_linear("second", hidden, 32))
        return scope.apply_linear("output", hidden, 2)

    return Problem(Network(forward, losses.compute_squared_error, (2,), "pytorch"), population, 5)


def build_radial_basis_network(random: Random) -> Problem:
    """Gaussian kernels with learned centers and widths give a score, and thresholds grade it."""
    population, kernel_count = populations.Inspections(draw_data_conditions(random)), 32
    feature_count, threshold_count = population.feature_count, len(population.thresholds)

    def forward(scope: Scope, inputs: Variable) -> Variable:
        centers = scope.get_tensor("centers", (kernel_count, feature_count), "embedding")
        log_precisions = scope.get_tensor("log_precisions", (kernel_count,), "zeros")
        thresholds = scope.get_tensor("thresholds", (threshold_count,), "zeros")
        squared_distances = (
            (inputs * inputs).sum(-1).reshape(*inputs.shape[:2], 1)
            + (centers * centers).sum(-1).reshape(-1, 1, kernel_count)
            - autodiff.apply_affine(inputs, centers) * 2.0
        )
        precisions = operations.apply_exponential(log_precisions).reshape(-1, 1, kernel_count)
        kernels = operations.apply_exponential(squared_distances * precisions * -0.25)
        scores = scope.apply_linear("score", kernels, 1, has_bias=False)
        return scores - thresholds.reshape(-1, 1, threshold_count)

    network = Network(forward, losses.compute_binary_cross_entropy, (feature_count,), "pytorch")
    return Problem(network, population, 4, pretraining=Pretraining(device_count=100, drift=-0.6))
