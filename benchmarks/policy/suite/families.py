"""The development families. Each function draws one problem from `random`."""

from random import Random

import numpy as np

from benchmarks.policy.suite import autodiff, losses, populations
from benchmarks.policy.suite.autodiff import Variable, apply_relu, apply_sigmoid, apply_tanh
from benchmarks.policy.suite.case import Problem
from benchmarks.policy.suite.conditions import draw_log_uniform
from benchmarks.policy.suite.households import HouseholdPopulation
from benchmarks.policy.suite.network import Initialization, Network, Scope
from benchmarks.policy.suite.populations import DataConditions
from benchmarks.policy.suite.task import Population, Pretraining

_REGRESSION_LOSSES = (
    losses.compute_squared_error,
    losses.compute_squared_error,
    losses.compute_huber_loss,
    losses.compute_absolute_error,
    losses.compute_pinball_loss,
)
_ACTIVATIONS = (apply_relu, apply_relu, apply_tanh, autodiff.apply_silu)


def draw_data_conditions(random: Random) -> DataConditions:
    return DataConditions(
        np.random.default_rng(random.getrandbits(32)),
        scale=random.choice([0.2, 1.0, 1.0, 1.0, 4.0]),
        noise=draw_log_uniform(random, 0.15, 0.6),
        skew=draw_log_uniform(random, 0.2, 1.2),
    )


def draw_initialization(random: Random) -> Initialization:
    return random.choice(["pytorch", "pytorch", "he", "glorot", "small"])


def _get_loss(random: Random, kind: str) -> losses.Loss:
    if kind == "real":
        return random.choice(_REGRESSION_LOSSES)
    if kind == "binary":
        return losses.compute_binary_cross_entropy
    return losses.compute_cross_entropy


def _draw_table(
    random: Random, kind: str, feature_count: int, hidden_count: int, output_count: int
) -> tuple[Population, losses.Loss]:
    """`kind` is "clusters" or a kind of target."""
    generator, scale, noise, skew = draw_data_conditions(random)
    condition_number = draw_log_uniform(random, *((2, 10) if hidden_count else (10, 100)))
    sensors = populations.Sensors(generator, feature_count, scale, condition_number)
    population: Population
    if kind == "clusters":
        shape = (output_count, 6, feature_count)
        population = populations.ClusterPopulation(generator, sensors, shape, noise, skew)
    else:
        shape = (feature_count, hidden_count, output_count)
        target_scale = random.choice([0.3, 1, 1, 5] if hidden_count else [0.1, 1, 10, 30])
        population = populations.TeacherPopulation(
            generator, sensors, shape, kind, noise, skew, target_scale
        )
    return population, _get_loss(random, kind)


def build_linear(random: Random, kind: str, initialization: Initialization) -> Problem:
    feature_count, output_count = random.choice([32, 48, 64]), random.choice([4, 8])
    population, loss = _draw_table(random, kind, feature_count, 0, output_count)

    def forward(scope: Scope, inputs: Variable) -> Variable:
        return scope.apply_linear("output", inputs, output_count)

    return Problem(Network(forward, loss, (feature_count,), initialization), population)


def build_perceptron(
    random: Random,
    kind: str,
    normalization: str | None = None,
    initialization: Initialization | None = None,
) -> Problem:
    output_count = random.choice([1, 4]) if kind in ("real", "binary") else 9
    population, loss = _draw_table(random, kind, 16, 16, output_count)
    widths = random.choice([(48,), (32, 32), (32, 16)] if normalization else [(64,), (32, 32)])
    activate = random.choice(_ACTIVATIONS)

    def forward(scope: Scope, hidden: Variable) -> Variable:
        for index, width in enumerate(widths):
            hidden = scope.apply_linear(f"hidden{index}", hidden, width)
            if normalization == "layer":
                hidden = scope.apply_layer_norm(f"norm{index}", hidden)
            elif normalization == "batch":
                hidden = scope.apply_batch_norm(f"norm{index}", hidden)
            hidden = activate(hidden)
        return scope.apply_linear("output", hidden, output_count)

    network = Network(forward, loss, (16,), initialization or draw_initialization(random))
    if normalization == "batch":
        pretraining = Pretraining(device_count=200, drift=-0.7)
        return Problem(network, population, 3, pretraining=pretraining, min_batch_size=16)
    return Problem(network, population, 3 if normalization else 5)


def build_residual(random: Random, kind: str) -> Problem:
    output_count = 4 if kind in ("real", "binary") else 9
    population, loss = _draw_table(random, kind, 16, 16, output_count)
    block_count, last_kind = random.choice([2, 3]), random.choice(["weight", "zeros"])

    def forward(scope: Scope, inputs: Variable) -> Variable:
        hidden = scope.apply_linear("input", inputs, 16)
        for index in range(block_count):
            branch = apply_relu(scope.apply_linear(f"block{index}.up", hidden, 24))
            hidden = hidden + scope.apply_linear(f"block{index}.down", branch, 16, kind=last_kind)
        return scope.apply_linear("output", hidden, output_count)

    return Problem(Network(forward, loss, (16,), draw_initialization(random)), population, 3)


def build_convolutional(random: Random, is_pooled: bool) -> Problem:
    generator, scale, noise, skew = draw_data_conditions(random)
    population = populations.MotifPopulation(generator, 6, scale, noise, skew)

    def forward(scope: Scope, inputs: Variable) -> Variable:
        hidden = apply_relu(scope.apply_convolution("first", inputs, 12, 5, 2))
        hidden = apply_relu(scope.apply_convolution("second", hidden, 16, 4, 2))
        features = hidden.mean(2) if is_pooled else hidden.reshape(*hidden.shape[:2], -1)
        return scope.apply_linear("output", features, 6)

    loss, initialization = losses.compute_cross_entropy, draw_initialization(random)
    return Problem(Network(forward, loss, population.shape, initialization), population, 3, 384)


def build_recurrent(random: Random, kind: str, is_gated: bool) -> Problem:
    generator, scale, noise, skew = draw_data_conditions(random)
    population = populations.DynamicsPopulation(generator, 4, kind, scale, noise, skew)
    width = 16 if is_gated else 24

    def forward(scope: Scope, inputs: Variable) -> Variable:
        state = Variable(np.zeros((*inputs.shape[:2], width), inputs.value.dtype))
        for step in range(inputs.shape[2]):
            features = autodiff.concatenate_features([inputs[:, :, step], state])
            candidate = apply_tanh(scope.apply_linear("cell", features, width))
            if is_gated:
                gate = apply_sigmoid(scope.apply_linear("gate", features, width))
                candidate = state + gate * (candidate - state)
            state = candidate
        return scope.apply_linear("output", state, 4)

    loss, initialization = _get_loss(random, kind), draw_initialization(random)
    network = Network(forward, loss, population.shape, initialization)
    return Problem(network, population, 2, 384, Pretraining(device_count=60, drift=-0.4))


def build_token_classifier(random: Random, initialization: Initialization) -> Problem:
    generator, _, noise, skew = draw_data_conditions(random)
    population = populations.TokenPopulation(generator, (300, 5, 6), "label", noise, skew)

    def forward(scope: Scope, tokens: Variable) -> Variable:
        features = scope.apply_embedding("tokens", tokens.value, 300, 8).mean(2)
        return scope.apply_linear("output", features, 6)

    return Problem(
        Network(forward, losses.compute_cross_entropy, (5,), initialization), population, 4
    )


def build_factorization(random: Random, kind: str, initialization: Initialization) -> Problem:
    generator, _, noise, skew = draw_data_conditions(random)
    population = populations.TokenPopulation(generator, (160, 2, 1), kind, noise, skew)

    def forward(scope: Scope, tokens: Variable) -> Variable:
        left = scope.apply_embedding("left", tokens.value[:, :, :1], 160, 6)
        right = scope.apply_embedding("right", tokens.value[:, :, 1:], 160, 6)
        return (left * right).sum(-1)

    network = Network(forward, _get_loss(random, kind), (2,), initialization)
    return Problem(network, population, 4, pretraining=Pretraining(device_count=300, drift=-0.5))


def build_adapter(random: Random, kind: str, is_low_rank: bool, is_declared: bool) -> Problem:
    """The backbone is frozen. With `is_declared`, the schema says so."""
    output_count = 4 if kind in ("real", "binary") else 9
    population, loss = _draw_table(random, kind, 16, 16, output_count)
    frozen = {"phase": "pretraining", "role": "constant" if is_declared else "parameter"}
    added = {"phase": "fleet", "has_bias": False}

    def apply_layer(scope: Scope, name: str, inputs: Variable, width: int) -> Variable:
        outputs = scope.apply_linear(name, inputs, width, **frozen)
        branch = scope.apply_linear(f"{name}.down", inputs if is_low_rank else outputs, 4, **added)
        branch = branch if is_low_rank else apply_tanh(branch)
        return outputs + scope.apply_linear(f"{name}.up", branch, width, kind="zeros", **added)

    def forward(scope: Scope, inputs: Variable) -> Variable:
        hidden = apply_relu(apply_layer(scope, "hidden", inputs, 48))
        return apply_layer(scope, "output", hidden, output_count)

    pretraining = Pretraining(device_count=200, drift=-random.choice([0.5, 0.9]))
    return Problem(Network(forward, loss, (16,), "pytorch"), population, 4, pretraining=pretraining)


def build_mixture_density(random: Random) -> Problem:
    population = populations.RegimePopulation(draw_data_conditions(random), 3, 1, sharpness=2.5)

    def forward(scope: Scope, inputs: Variable) -> Variable:
        hidden = apply_tanh(scope.apply_linear("hidden", inputs, 32))
        return scope.apply_linear("output", autodiff.concatenate_features([inputs, hidden]), 12)

    loss, initialization = losses.compute_mixture_loss, draw_initialization(random)
    network = Network(forward, loss, (10,), initialization)
    return Problem(network, population, 4, pretraining=Pretraining(device_count=100, drift=-0.4))


def build_household_network(random: Random, is_forecast: bool) -> Problem:
    population = HouseholdPopulation("next_day" if is_forecast else "same_day", not is_forecast)
    widths = (32,) if is_forecast else (32, 8, 32)

    def forward(scope: Scope, hidden: Variable) -> Variable:
        for index, width in enumerate(widths):
            hidden = scope.apply_linear(f"hidden{index}", hidden, width)
            hidden = hidden if width == 8 else apply_relu(hidden)
        return scope.apply_linear("output", hidden, 24)

    loss = losses.compute_pinball_loss if is_forecast else losses.compute_squared_error
    network = Network(forward, loss, (24,), "pytorch")
    return Problem(network, population, 4, pretraining=Pretraining(device_count=5))


def build_torch_autoencoder(random: Random) -> Problem:
    from benchmarks.policy.suite.torch_model import TorchAutoencoder  # torch is optional.

    population = HouseholdPopulation("same_day", is_logarithmic=True)
    return Problem(TorchAutoencoder(), population, 2, 384, Pretraining(device_count=20))
