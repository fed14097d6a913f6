"""The default policy on degenerate inputs: every step must succeed and stay finite."""

import math

import msgspec
import numpy as np
import pytest

from fedpace.aggregation.checkpoint import SavedPolicy, decode_policy, encode_policy
from fedpace.ledger.settings import MAX_UPDATES_PER_VERSION
from fedpace.policy.interface import PolicySpec
from tests.policy.driver import PolicyDriver

LAYOUTS = {
    "scalar": [()],
    "vector": [(64,)],
    "long_vector": [(3000,)],
    "dense_with_biases": [(12, 9), (9,), (9, 1), (1,)],
    "convolution": [(8, 3, 3, 3), (8,), (8,), (10, 8), (10,)],
    "tiled": [(300, 20), (3000, 2)],
}


@pytest.fixture(params=["fedpace-2", "fedpace-3", "fedpace-4"])
def name(request):
    return request.param


def create_driver(name, shapes, scale=1.0, **options):
    size = sum(map(math.prod, shapes))
    parameters = scale * np.random.default_rng(0).normal(size=size)
    return PolicyDriver(name, parameters, shapes=shapes, **options)


def check_finite(driver, result):
    for array in (result.parameters, result.inference_parameters, *result.state.values()):
        assert np.isfinite(array).all()
    assert np.isfinite(driver.weights.astype(np.float32)).all()
    assert np.isfinite(msgspec.structs.astuple(result.pace)).all()
    assert result.parameters.dtype == result.inference_parameters.dtype == np.float32


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("weight_scale", [0.0, 1.0])
def test_extreme_headers_leave_everything_finite(name, layout, weight_scale):
    driver = create_driver(name, LAYOUTS[layout], weight_scale, max_staleness=1_000_000)
    generator = np.random.default_rng(1)
    for _ in range(40):
        count = generator.choice([1, 2, 20])
        scales = generator.choice(
            [0, 1e-30, 1e-18, 1e-3, 1, 1e4], (generator.choice([1, count]), 1)
        )
        result = driver.apply_updates(
            scales * generator.normal(1, 1, (count, len(driver.parameters))),
            generator.choice([0, 1, 30, 1_000_000], count),
            elapsed_seconds=generator.choice([0, 1, 1e9]),
            delay_seconds=generator.choice([0, 5, 1e10], count),
            gap_seconds=generator.choice([np.nan, 0, 300, 1e10], count),
            training_loss=generator.choice([np.nan, -1, 0, 1e-320, 1, 1e308], count),
            # The ledger's float32 rounds a tiny fraction to 0.
            work_fraction=np.resize([0, 1e-9, 1], count) if name == "fedpace-4" else 1.0,
        )
        check_finite(driver, result)


@pytest.mark.parametrize("layout", LAYOUTS)
def test_zero_updates_leave_model_unchanged(name, layout):
    driver = create_driver(name, LAYOUTS[layout])
    initial = driver.parameters
    for _ in range(5):
        result = driver.apply_updates(np.zeros((3, len(initial))), staleness=[0, 0, 1])
        check_finite(driver, result)
    assert result.parameters.tobytes() == result.inference_parameters.tobytes() == initial.tobytes()


def test_frozen_tensor_stays_unchanged(name):
    driver, generator = create_driver(name, [(10, 10), (10, 10)]), np.random.default_rng(1)
    initial = driver.parameters
    for version in range(30):
        updates = generator.normal(1, 1, (8, 200)) * (np.arange(200) >= 100)
        driver.apply_updates(updates, generator.integers(version + 1, size=8))
    assert (driver.parameters[:100] == initial[:100]).all()
    assert (driver.parameters[100:] != initial[100:]).all()


@pytest.mark.parametrize("divergence_guard", [True, False])
def test_largest_version_is_applied(name, divergence_guard):
    """With the guard, `fedpace-3` takes no optimizer step in its first version."""
    driver = create_driver(name, [(4,)], divergence_guard=divergence_guard)
    updates = np.random.default_rng(1).normal(1, 1, (MAX_UPDATES_PER_VERSION, 4))
    check_finite(driver, driver.apply_updates(updates))
    assert driver.weights[0].sum() == pytest.approx(1.15 if name == "fedpace-4" else 1)


def test_step_from_stored_state_gives_same_bits(name):
    drivers = [create_driver(name, LAYOUTS["convolution"]) for _ in range(2)]
    generator = np.random.default_rng(1)
    for version in range(40):
        updates = generator.normal(1, 1, (6, len(drivers[0].parameters)))
        staleness = generator.integers(version + 1, size=6)
        results = [driver.apply_updates(updates, staleness) for driver in drivers]
        stored = encode_policy(SavedPolicy(PolicySpec(), drivers[1].state))
        drivers[1].state = decode_policy(stored).state
        assert results[0].parameters.tobytes() == results[1].parameters.tobytes()
        assert results[0].pace == results[1].pace


@pytest.mark.parametrize("divergence_guard", [True, False])
@pytest.mark.parametrize("name", ["fedpace-2", "fedpace-3"])
def test_state_is_logarithmic_in_bound(name, divergence_guard):
    driver = create_driver(name, [(1000,)], max_staleness=256, divergence_guard=divergence_guard)
    generator = np.random.default_rng(1)
    for _ in range(600):
        driver.apply_updates(generator.normal(size=(1, 1000)))
    # Two snapshots per octave of age, ten other vectors, and six for the serving windows.
    vector_count = 2 * 8 + 10 + (6 if name == "fedpace-3" and divergence_guard else 0)
    assert sum(array.size for array in driver.state.values()) < (vector_count + 1) * 1000
