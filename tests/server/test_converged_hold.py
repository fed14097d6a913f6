"""The problems of a fleet whose pretrained model is at its optimum."""

import pytest

from fedpace.model.schema import TensorSpec
from fedpace.monitoring.hold import find_hold_problems
from tests.policy.properties.fleets import ControlledFleet
from tests.policy.properties.quadratic_task import QuadraticTask


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="noisy training looks like slightly harmful training"
)
def test_model_at_its_optimum_is_not_reported_as_held():
    tensors = [TensorSpec("weight", (16,))]
    fleet = ControlledFleet(QuadraticTask(0, "loss", tensors=tensors, distance=0.0))
    for _ in range(20):
        fleet.run_ticks(100)
        assert not list(find_hold_problems(fleet.state))
