"""The presence, role and unit of a tensor that is not trained do not affect the others."""

import numpy as np
import pytest

from fedpace.ledger.settings import Settings
from fedpace.model.schema import ModelSchema, TensorSpec
from fedpace.policy.interface import PolicySpec
from tests.support.record_clock import BlockingRecordClock

BUFFER_SIZE, DEVICE_COUNT = 5, 20
DEFAULT_POLICY = Settings().resolve_defaults().policy


def train_parameters(seed, policy, role=None, unit=1.0):
    """Return the trained values after 20 versions. Only a buffer's own delta depends on `unit`.

    Under the gate, they are the served ones, after 20 further versions for its probes.
    """
    is_gated = policy == DEFAULT_POLICY
    generator, buffer_generator = np.random.default_rng(seed), np.random.default_rng(0)
    shape = tuple(generator.integers(3, 12, 2).tolist())
    initial, optimum = generator.normal(0, 0.3, (2, shape[0] * shape[1]))
    tensors = [
        TensorSpec("weight", shape),
        *[TensorSpec("buffer", (BUFFER_SIZE,), role)] * bool(role),
    ]
    schema, size = ModelSchema(tuple(tensors)), len(initial)
    weights = np.append(initial, np.full(schema.size - size, unit)).astype(np.float32)
    coordinator = BlockingRecordClock(Settings(policy, max_update_norm=1e30), schema, weights)
    for version in range(40 if is_gated else 20):
        for index in range(DEVICE_COUNT * is_gated):
            coordinator.start_job(f"meter-{index}")
        errors = optimum - coordinator.read_checkpoint().training[:size]
        updates = 0.05 * generator.normal(errors, 0.1, (DEVICE_COUNT, size))
        buffers = unit * buffer_generator.lognormal(0, 1, (DEVICE_COUNT, schema.size - size))
        rows = np.hstack([updates, buffers * (role != "parameter")])
        coordinator.upload_updates(*((f"meter-{i}", version, row) for i, row in enumerate(rows)))
        coordinator.publish_version()
    trained = coordinator.read_checkpoint().training[:size]
    if is_gated:
        assert coordinator.state.metadata.serving.is_gated
        trained = coordinator.read_served_weights()[:size]
    assert np.linalg.norm(trained - optimum) < 0.8 * np.linalg.norm(initial - optimum)
    return trained


@pytest.mark.parametrize(
    "policy",
    [PolicySpec("fedbuff"), PolicySpec("fedpace-4", {"divergence_guard": False}), DEFAULT_POLICY],
)
@pytest.mark.parametrize("seed", range(4))
@pytest.mark.filterwarnings("error::RuntimeWarning")  # An overflowing sum differs between CPUs.
def test_buffer_does_not_change_how_the_parameters_learn(seed, policy):
    expected = train_parameters(seed, policy)
    for role in ("parameter", "constant", "statistic", "variance"):
        unit = 10.0 ** np.random.default_rng([seed, len(role)]).uniform(-3, 9)
        np.testing.assert_allclose(train_parameters(seed, policy, role, unit), expected, atol=1e-4)
