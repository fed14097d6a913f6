"""A value that no update has changed keeps its bits, even if it is -0.0."""

import numpy as np
import pytest

from fedpace.ledger.settings import Settings
from fedpace.model.schema import ModelSchema, TensorSpec
from fedpace.policy.interface import PolicySpec
from tests.support.virtual_fleet import VirtualFleet


@pytest.mark.parametrize("policy_name", ["fedpace", "fedbuff", "fedasync"])
@pytest.mark.parametrize("role", ["constant", "parameter", "statistic"])
def test_unchanged_negative_zero_keeps_its_sign(policy_name, role):
    tensors = [("fixed", role), ("weights", "parameter"), ("mean", "statistic")]
    schema = ModelSchema(tuple(TensorSpec(name, (2,), role=role) for name, role in tensors))
    initial = np.float32([-0.0, 0.0, 0, 0, 0, 0])

    def train(_, weights):
        return 0.1 * (1 - weights) * [0, 0, 1, 1, 1, 1], float(np.mean((1 - weights[2:]) ** 2))

    settings = Settings(policy=PolicySpec(policy_name))
    fleet = VirtualFleet(schema, initial, train, np.full(30, 30.0), settings)
    fleet.run_until(3600)
    entries = fleet.state.versions.values()
    models = [fleet.read_weights(item) for e in entries for item in (e.training, e.inference)]
    assert models[-1][2] > 0
    assert {model[:2].tobytes() for model in models} == {initial[:2].tobytes()}
