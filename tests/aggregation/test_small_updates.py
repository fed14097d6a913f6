"""An applied update changes the model, however large the others are."""

import pytest

from fedpace.model.schema import ModelSchema, TensorSpec
from tests.support.core import MemoryCoordinator


def test_small_updates_count_beside_a_huge_one():
    coordinator = MemoryCoordinator()
    coordinator.upload_updates(
        ("huge", 0, [6e5, 0, 0, 0]), ("small", 0, [0, 3e-4, 0, 0]), ("tiny", 0, [0, 0, 3e-14, 0])
    )
    coordinator.publish_version()
    expected = pytest.approx([2e5, 1e-4, 1e-14, 0], rel=1e-5, abs=0)
    assert coordinator.read_checkpoint().training == expected


@pytest.mark.parametrize("role", ["variance", "constant"])
def test_parameters_keep_their_precision_beside_a_huge_buffer(role):
    schema = ModelSchema((TensorSpec("buffer", (1,), role), TensorSpec("weight", (2,))))
    coordinator = MemoryCoordinator(schema=schema)
    coordinator.upload_updates(("meter", 0, [9e5, 3e-4, -1e-5]))
    coordinator.publish_version()
    expected = [9e5 * (role == "variance"), 3e-4, -1e-5]
    assert coordinator.read_checkpoint().training == pytest.approx(expected, rel=1e-5, abs=0)
